//! A table of trips on its way in. Its figures are gathered here, under the file's own names. Then `roles` settles
//! what those mean, and only then does `loading` make trips of them, by their roles alone.

mod companions;
mod expansion;
mod listing;
mod loading;
mod places;
mod roles;
mod single_trips;

use rustc_hash::FxHashMap;

use super::DemandFile;
use super::arrivals;
use super::departures::{Clock, Departures};
use super::figures::{Axis, Figures, NO_LABEL};
use super::labels::{Counted, Subject};
use super::other_columns::OtherColumns;
use super::volumes::{self, Volume};
use crate::formats::table::{Column, Table};
use crate::notes::{Kind, Notes, file_name};
use crate::od_table::OdTable;
use crate::options::Options;
use crate::problem::Result;
use crate::reading::{Entry, Reading, Role, lists, names, words_of};
use companions::Companions;
use expansion::Expansion;
use listing::Listing;
use places::Places;
use single_trips::Identities;

/// A table with so many rows, and a volume of 1 in each, is a list of trips.
const LEAST_ROWS_OF_ONES: usize = 8;

pub struct Survey<'a> {
    file: &'a DemandFile,
    options: &'a Options,
    columns: Vec<Entry>,
    ends: [Column; 2],
    departures: Departures<'a>,
    /// That of the times is the last, and has no entries until all are known.
    axes: Vec<Axis>,
    pub volumes: Vec<Volume>,
    /// If no column counts trips, each row is one, or as many as this says.
    weight: Column,
    expansion: Expansion,
    companions: Companions,
    places: Places,
    /// Only a list of trips with ids has one.
    listing: Option<Listing>,
    identities: Option<Identities>,
    counted: Counted,
    pub lists_trips: bool,
    /// Whether a column of trips has a figure other than 1.
    has_volumes: bool,
    /// For a project's table: by a time as it is written and the other labels, with the column last, whether any row has trips.
    stated: FxHashMap<(Option<String>, Vec<u32>), bool>,
    pub figures: Figures,
}

impl<'a> Survey<'a> {
    pub fn new(
        table: &mut Table,
        reading: Reading,
        file: &'a DemandFile,
        options: &'a Options,
        notes: &mut Notes,
    ) -> Result<Self> {
        let mut columns = reading.columns;
        let mut ends =
            table.required_keys(["origin", "destination"].map(|key| (key, names(key))), "demand.toml")?;
        if ends.iter().flatten().all(|&at| !columns[at].is_stated) {
            ends = places::of_one_kind(table, ends);
        }
        let mut departures = Departures::find(table, &ends, file, options);
        let [mode, class, trip] = ["mode", "class", "trip_id"].map(|key| table.column(names(key)));
        let mut axes = Vec::new();
        let sample_rate = table.column(names("sample_rate"));
        let is_of_agents = ["agent_type", "mode_type"].contains(&table.heading(class));
        let headings = table.unique_labels();
        for name in file.statement.binding(&file.statement.labels, &headings).keys() {
            let at = Some(file.statement.find(name, &headings)?)
                .filter(|&at| ![mode, class, departures.column].contains(&Some(at)));
            axes.extend(at.and_then(|at| table.take(at)).map(|at| Axis::new(at, Subject::Other)));
        }
        if trip.is_some() {
            (0..headings.len()).for_each(|at| {
                _ = names("trip_id").contains(&table.heading(Some(at))).then(|| table.take(at))
            });
        }
        let weighs = |&at: &usize| {
            names("weight").contains(&table.heading(Some(at)))
                && (columns[at].is_stated || !table.is_a_mass(at))
        };
        let is_weighted = (0..headings.len()).any(|at| weighs(&at));
        let mut volumes = volumes::find(table, &mut columns, file, options, trip.is_some())?;
        volumes.retain(|volume| {
            trip.is_none() || !is_weighted || columns[volume.at].is_stated || file.column.is_some()
        });
        let has_modes =
            mode.is_some() || volumes.iter().any(|it| !it.is_tentative && it.title.mode.is_some());
        let subject = match () {
            () if has_modes => Subject::ClassOfDriven,
            () if is_of_agents => Subject::Agent,
            () => Subject::Class,
        };
        axes.extend(class.map(|at| Axis::new(at, subject)));
        axes.extend(mode.map(|at| Axis::new(at, Subject::Mode)));
        axes.extend(departures.column.map(|at| Axis::new(at, Subject::Time)));

        let lacks_volumes = volumes.iter().all(|volume| volume.is_tentative);
        let weight = (lacks_volumes && is_weighted).then(|| table.column(names("weight"))).flatten();
        // Under `hour` or `start` there may as well be many trips to a row, so unknown columns are asked about.
        let has_moments = departures.are_moments() && (weight.is_some() || !volumes::may_count(table));
        let lists_trips = (trip.is_some() && file.column.is_none()) || (lacks_volumes && has_moments);
        if lacks_volumes
            && (weight.is_some() || trip.is_some() || (lists_trips && departures.key == "depart"))
        {
            volumes.drain(..).for_each(|it| {
                columns[it.at] = Entry::new(&headings[it.at], Role::Ignored, table.heading_place())
            });
        }
        if lists_trips {
            departures.expect_single_trips();
        }
        if let Some((start, end)) = departures.column.zip(departures.end) {
            let volume = volumes.iter().find(|it| !it.is_tentative).map(|it| it.at);
            let rows = arrivals::Rows { are_listed: lists_trips, volume, are_weighted: weight.is_some() };
            let (label, name) = (table.label(end), file_name(&file.path));
            if arrivals::are_in(table, [start, end], rows) {
                notes.remark(format!(
                    "`{label}` of {name} is passed over, as the time at which a trip arrives"
                ));
                departures.end = None;
            } else if lists_trips && volume.is_none() {
                notes.guess(format!("the trips of each row of {name} leave until its `{label}`, since those times are round (state it as \"ignored\" in demand.toml)"));
            }
        }
        if let Some(at) = weight {
            volumes.push(Volume { at, title: Default::default(), is_tentative: false });
        }
        let counts_vehicles = |&Volume { at, .. }: &Volume| {
            lists("count of vehicles", table.heading(Some(at)))
                || words_of(table.label(at)).iter().skip(1).any(|word| lists("count of vehicles", word))
                    && lists("volume", table.heading(Some(at)))
        };
        let counted = match () {
            () if volumes.iter().any(counts_vehicles) => Counted::Vehicles,
            () if table.heading(mode).starts_with("trip_mode") => Counted::Persons,
            () if table.headings().any(|it| it.split('_').any(|word| word == "person")) => {
                Counted::PerhapsPersons
            }
            () => Counted::Unknown,
        };
        let is_scaled = file.scale.or(options.demand_scale).is_some_and(|scale| scale != 1.0);
        let expansion = Expansion::new(&columns, sample_rate, weight, !lacks_volumes || is_scaled);
        let is_multiplied = !lacks_volumes || is_scaled || is_weighted;
        let companions = Companions::beside(&file.path, table, is_multiplied, notes)?;
        let places =
            if companions.exist { Places::of(&file.path, table, ends, notes)? } else { Places::default() };
        if companions.exist {
            departures.expect_numbered_periods(companions::last_period(&file.path, &departures)?);
        }
        let listing = trip.filter(|_| lists_trips).map(|trip| Listing::new(table, trip, ends));
        let identities = (lists_trips && !companions.exist).then(|| Identities::of(table)).flatten();
        let keys = [
            ("sample_rate", sample_rate),
            ("origin", ends[0]),
            ("destination", ends[1]),
            ("mode", mode),
            ("class", class),
            ("trip_id", trip),
        ];
        let times = [(departures.key, departures.column), ("end", departures.end), ("weight", weight)];
        for (key, at) in keys.into_iter().chain(times) {
            at.into_iter().for_each(|at| columns[at].role = Role::Key(key.into()));
        }
        Ok(Self {
            file,
            options,
            columns,
            ends,
            departures,
            axes,
            volumes,
            weight,
            expansion,
            companions,
            places,
            listing,
            identities,
            counted,
            lists_trips,
            has_volumes: false,
            stated: FxHashMap::default(),
            figures: Figures::default(),
        })
    }

    pub fn gather(
        &mut self,
        table: &mut Table,
        others: &mut OtherColumns,
        trips: &mut OdTable,
        notes: &mut Notes,
    ) -> Result<()> {
        let name_nodes = self.ends.map(|end| table.heading(end).contains("node"));
        let sure = Vec::from_iter(self.volumes.iter().filter(|volume| !volume.is_tentative));
        sure.iter().for_each(|volume| _ = table.hours_of_rate(Some(volume.at)));
        let may_be_blank = sure.len() > 1
            || sure.iter().any(|it| it.title.mode.is_some() || it.title.scope.period.is_some());
        let (mut names, mut own) = (vec![0; self.axes.len() + 1], Vec::new());
        // For each tentative column, how many more of its cells are figures than text.
        let mut leads = vec![0_i64; self.columns.len()];
        if self.companions.exist {
            // Its other columns only describe the trips, unless they name a place.
            let names_a_place =
                |at| ["taz", "maz", "zone"].iter().any(|it| table.heading(Some(at)).contains(it));
            let describing = Vec::from_iter(table.unread_columns().filter(|&at| !names_a_place(at)));
            describing.into_iter().for_each(|at| _ = table.take(at));
        }
        let mode = self.axes.iter().find(|axis| axis.subject == Subject::Mode).map(|axis| axis.at);
        table.each_row(|row| {
            let ids = self.places.ends(row, self.ends, mode);
            let numbers = ids.clone().map(|ids| {
                [0, 1].map(|end| if name_nodes[end] { trips.node(ids[end]) } else { trips.zone(ids[end]) })
            });
            own.clear();
            let mut volume = if sure.is_empty() { 1.0 } else { 0.0 };
            own.extend((sure.is_empty()).then_some((NO_LABEL, 1.0)));
            for &Volume { at, is_tentative, .. } in &self.volumes {
                let figure = match row.text(Some(at)) {
                    Some("-") if may_be_blank || is_tentative => 0.0,
                    Some(_) if is_tentative => {
                        let figure = row.glimpse(at);
                        leads[at] += if figure.is_some() { 1 } else { -1 };
                        figure.unwrap_or(0.0)
                    }
                    Some(_) => row.amount_in(Some(at))?.unwrap_or(0.0),
                    None if may_be_blank || is_tentative => 0.0,
                    None if self.file.may_have_gaps => {
                        notes.tally(
                            Kind::Guess,
                            "rows with no volume, passed over as the settings' own tool does",
                            row,
                        );
                        0.0
                    }
                    None => return Err(row.empty(Some(at))),
                };
                self.has_volumes |= !is_tentative && self.weight.is_none() && figure != 1.0 && figure != 0.0;
                volume = if is_tentative { volume } else { figure.max(volume) };
                own.extend((figure > 0.0).then_some((at as u32, figure)));
            }
            if !own.is_empty() {
                let factor = self.expansion.of(row)? / self.companions.rate(row)?;
                if let Some(listing) = &mut self.listing {
                    listing.add(row, ids?, self.companions.party(row)?);
                }
                self.identities.iter_mut().for_each(|identities| identities.add(row));
                volume *= factor;
                // In a list of trips, a weight is a survey's.
                self.expansion
                    .count(volume, if self.lists_trips && self.weight.is_some() { volume } else { factor });
                own.iter_mut().for_each(|(_, figure)| *figure *= factor);
            }
            others.look_at(row, volume);
            for (axis, name) in self.axes.iter_mut().zip(&mut names) {
                *name = match axis.subject {
                    Subject::Time if own.is_empty() => NO_LABEL,
                    Subject::Time => self.departures.of(row, volume)?.unwrap_or(NO_LABEL),
                    Subject::Mode if volume > 0.0 => {
                        row.required_id(Some(axis.at)).map(|_| axis.label(row))?
                    }
                    _ => axis.label(row),
                };
            }
            for at in sure.iter().map(|it| it.at as u32).filter(|_| self.options.are_inherited) {
                let (start, end) = (row.id(self.departures.column), row.text(self.departures.end));
                let time = start.map(|start| end.map_or(start.into(), |end| format!("{start}-{end}")));
                let label =
                    |(axis, &name): (&Axis, _)| if axis.subject == Subject::Time { NO_LABEL } else { name };
                let labels = self.axes.iter().zip(&names).map(label).chain([at]).collect();
                *self.stated.entry((time, labels)).or_default() |= own.iter().any(|it| it.0 == at);
            }
            for &(column, figure) in &own {
                names[self.axes.len()] = column;
                self.figures.add(&names, numbers.clone()?, figure, row.line());
            }
            Ok(())
        })?;
        table.check_total_rows(&Vec::from_iter(sure.iter().map(|volume| volume.at)))?;
        notes.reading.zeros.are_left_out |= self.lists_trips || self.departures.key == "depart";
        notes.reading.copies = notes.reading.copies.max(self.expansion.copies());
        for volume in self.volumes.iter().filter(|volume| volume.is_tentative && leads[volume.at] < 0) {
            let entry = &mut self.columns[volume.at];
            (entry.role, entry.doubt) = (Role::Ignored, None);
        }
        Ok(())
    }

    pub fn is_activitysims(&self) -> bool {
        self.companions.exist
    }

    /// For ActivitySim's list: whether it has the households' rates, and the persons on each tour.
    pub fn multipliers(&self) -> Option<[bool; 2]> {
        let has_rates = self.expansion.is_given() || self.companions.has_rates();
        self.companions.exist.then_some([has_rates, self.companions.has_parties()])
    }

    pub fn has_micro_zones(&self) -> bool {
        self.places.has_micro_zones()
    }

    pub fn moves_trips(&self) -> bool {
        self.places.move_trips()
    }

    /// Whether each row is taken for one trip, for want of a column that says otherwise.
    pub fn has_single_trips(&self) -> bool {
        self.volumes.iter().all(|volume| volume.is_tentative)
            && !self.expansion.is_given()
            && !self.companions.has_rates()
    }

    /// Whether each row is one trip, or one of a sample, so that no row can be the total or the repeat of others.
    pub fn has_a_row_for_each_trip(&self) -> bool {
        let is_a_list_of_ones = self.volumes.len() == 1 && self.figures.all.len() >= LEAST_ROWS_OF_ONES;
        !self.has_volumes && (self.lists_trips || is_a_list_of_ones)
    }

    pub fn is_weighted(&self) -> bool {
        self.weight.is_some()
    }

    pub fn clock(&self) -> Clock {
        self.departures.clock()
    }

    /// The last axis is that of the columns.
    fn entry(&self, axis: usize, name: u32) -> Option<&Entry> {
        self.axes.get(axis).map_or(&self.columns, |axis| &axis.entries).get(name as usize)
    }
}
