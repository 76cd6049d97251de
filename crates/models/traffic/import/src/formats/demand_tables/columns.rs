//! A table with a row for each pair of zones, or for each trip. GMNS leaves it unspecified, so it goes under many
//! headings. Its figures are gathered, its [`Reading`] is settled, and only then are they loaded, by their roles alone.

use std::collections::BTreeSet;

use super::departures::Departures;
use super::figures::{Axis, Figures, Line, NO_LABEL};
use super::labels::{self, Subject, is_listed_as};
use super::other_columns::OtherColumns;
use super::volumes::{self, Volume};
use super::{DemandFile, square};
use crate::formats::input::Input;
use crate::formats::table::{Column, Table};
use crate::notes::{Kind, Notes, file_name};
use crate::od_table::{Group, OdTable};
use crate::options::Options;
use crate::problem::{Located, Place, Result};
use crate::reading::{Entry, Hours, Meaning, Reading, Role, Scope, Vehicles, claims, names};

const KEYS: [&str; 10] =
    ["origin", "destination", "mode", "class", "period", "depart", "start", "end", "trip_id", "weight"];
/// With more times than this, a reading lists only those that are not simply loaded.
const MOST_TIMES_LISTED: usize = 24;

/// What a table's own columns say of each row.
#[derive(Default)]
pub struct Says {
    pub when: bool,
    pub class: bool,
    /// The names that `--modes` may have.
    pub modes: Vec<String>,
    pub repeated_pairs: Option<usize>,
    pub reading: Option<Reading>,
}

pub fn read(
    file: &DemandFile,
    files: &[DemandFile],
    options: &Options,
    trips: &mut OdTable,
    notes: &mut Notes,
) -> Result<Says> {
    let mut table = Table::of_import(&file.path, names("origin"), notes)?;
    if file.path.is_file() && !table.headings().any(|it| names("destination").contains(&it)) {
        refuse_other_formats(file)?;
    }
    let reading = Reading::of_columns(&mut table, &file.statement, &KEYS, "")?;
    let has_a_volume = table.headings().any(|it| it != "total" && names("volume").contains(&it));
    if !has_a_volume && file.statement.columns.is_empty() && square::fits(&table) {
        if file.column.is_some() || !file.statement.labels.is_empty() {
            return Err(table
                .heading_place()
                .error("`column` or `labels` would have no effect on a matrix", "leave it out"));
        }
        return square::read(table, trips).map(|()| Says::default());
    }
    let mut survey = Survey::new(&mut table, reading, file, options)?;
    let mut others = OtherColumns::of(&table);
    survey.gather(&mut table, &mut others, trips, notes)?;
    let mut says = survey.settle_labels(&table)?;
    let has_twins = !survey.lists_trips && survey.figures.repeated_pairs(|_| true) > 0;
    let guesses = survey.check_sums(&mut says)?;
    let mut reading = survey.reading();
    others.doubt(&mut reading, &table, &says, has_twins, &file.modes);
    reading.settle(|statement| file.draft(files, &statement))?;
    if !survey.lists_trips && survey.volumes.iter().all(|volume| volume.is_tentative) {
        let fix = "add a column headed volume or trips, or name it as `column` in demand.toml";
        return Err(table.heading_place().error("there is no column volume", fix));
    }
    let name = file_name(&file.path);
    guesses
        .iter()
        .for_each(|guess| notes.guess(format!("in {name}, {guess} (state its role in demand.toml)")));
    let labels = || reading.labels.iter().flat_map(|(_, labels)| labels);
    if labels()
        .any(|it| !it.is_stated && it.role.vehicles().is_some_and(|it| it.persons_per_vehicle.is_some()))
    {
        notes.guess(format!(
            "the rows of {name} are taken for persons' trips, so those of a shared ride make one car together \
             (state their roles in demand.toml)"
        ));
    }
    survey.load(&table, has_twins, &mut says, trips, notes)?;
    Ok(Says { reading: Some(reading), ..says })
}

/// Visum's matrices begin with a line such as `$O;D3` or `$VMR`.
fn refuse_other_formats(file: &DemandFile) -> Result<()> {
    let mut input = Input::open(&file.path)?;
    if input.advance()? && ["$O", "$V", "$S", "$E"].iter().any(|start| input.text().starts_with(start)) {
        return Err(input.error(
            "this is one of Visum's text formats, which are not read",
            "save the matrix as OMX or CSV",
        ));
    }
    Ok(())
}

struct Survey<'a> {
    file: &'a DemandFile,
    options: &'a Options,
    columns: Vec<Entry>,
    ends: [Column; 2],
    departures: Departures<'a>,
    /// That of the times is the last, and has no entries until all are known.
    axes: Vec<Axis>,
    volumes: Vec<Volume>,
    /// If no column counts trips, each row is one, or as many as this says.
    weight: Column,
    lists_trips: bool,
    figures: Figures,
}

impl<'a> Survey<'a> {
    fn new(table: &mut Table, reading: Reading, file: &'a DemandFile, options: &'a Options) -> Result<Self> {
        let mut columns = reading.columns;
        let ends = table.required_columns([names("origin"), names("destination")])?;
        let mut departures = Departures::find(table, &ends, file, options);
        let [mode, class, trip] = ["mode", "class", "trip_id"].map(|key| table.column(names(key)));
        let mut axes = Vec::new();
        let is_of_persons = table.heading(mode).starts_with("trip_mode");
        let is_of_agents = ["agent_type", "mode_type"].contains(&table.heading(class));
        let headings = table.unique_labels();
        for name in file.statement.labels.keys() {
            let at = Some(file.statement.find(name, &headings)?)
                .filter(|&at| ![mode, class, departures.column].contains(&Some(at)));
            axes.extend(at.and_then(|at| table.take(at)).map(|at| Axis::new(at, Subject::Other)));
        }
        if trip.is_some() {
            (0..headings.len()).for_each(|at| {
                _ = names("trip_id").contains(&table.heading(Some(at))).then(|| table.take(at))
            });
        }
        let is_weighted = table.headings().any(|it| names("weight").contains(&it));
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
        axes.extend(
            mode.map(|at| Axis::new(at, if is_of_persons { Subject::PersonsMode } else { Subject::Mode })),
        );
        axes.extend(departures.column.map(|at| Axis::new(at, Subject::Time)));

        let lacks_volumes = volumes.iter().all(|volume| volume.is_tentative);
        let weight = lacks_volumes.then(|| table.column(names("weight"))).flatten();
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
        if let Some(at) = weight {
            volumes.push(Volume { at, title: Default::default(), is_tentative: false });
        }
        let keys = [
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
            lists_trips,
            figures: Figures::default(),
        })
    }

    fn gather(
        &mut self,
        table: &mut Table,
        others: &mut OtherColumns,
        trips: &mut OdTable,
        notes: &mut Notes,
    ) -> Result<()> {
        let ends = self.ends.map(|end| (end, table.heading(end).contains("node")));
        let sure = Vec::from_iter(self.volumes.iter().filter(|volume| !volume.is_tentative));
        sure.iter().for_each(|volume| _ = table.hours_of_rate(Some(volume.at)));
        let may_be_blank = sure.len() > 1
            || sure.iter().any(|it| it.title.mode.is_some() || it.title.scope.period.is_some());
        let (mut names, mut own) = (vec![0; self.axes.len() + 1], Vec::new());
        // For each tentative column, how many more of its cells are figures than text.
        let mut leads = vec![0_i64; self.columns.len()];
        table.each_row(|row| {
            let [origin, destination] = ends.map(|(end, names_nodes)| {
                let id = row.required_id(end)?;
                Ok(if names_nodes { trips.node(id) } else { trips.zone(id) })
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
                volume = if is_tentative { volume } else { figure.max(volume) };
                own.extend((figure > 0.0).then_some((at as u32, figure)));
            }
            others.look_at(row, volume);
            for (axis, name) in self.axes.iter_mut().zip(&mut names) {
                *name = match axis.subject {
                    Subject::Time if own.is_empty() => NO_LABEL,
                    Subject::Time => self.departures.of(row, volume)?.unwrap_or(NO_LABEL),
                    Subject::Mode | Subject::PersonsMode if volume > 0.0 => {
                        row.required_id(Some(axis.at)).map(|_| axis.label(row))?
                    }
                    _ => axis.label(row),
                };
            }
            for &(column, figure) in &own {
                names[self.axes.len()] = column;
                self.figures.add(&names, [origin.clone()?, destination.clone()?], figure, row.line());
            }
            Ok(())
        })?;
        for volume in self.volumes.iter().filter(|volume| volume.is_tentative && leads[volume.at] < 0) {
            let entry = &mut self.columns[volume.at];
            (entry.role, entry.doubt) = (Role::Ignored, None);
        }
        Ok(())
    }

    fn entry(&self, axis: usize, name: u32) -> Option<&Entry> {
        self.axes.get(axis).map_or(&self.columns, |axis| &axis.entries).get(name as usize)
    }

    fn entries_of<'s>(&'s self, names: &'s [u32]) -> impl DoubleEndedIterator<Item = &'s Entry> + Clone {
        names.iter().enumerate().filter_map(|(axis, &name)| self.entry(axis, name))
    }

    fn settle_labels(&mut self, table: &Table) -> Result<Says> {
        let (statement, modes) = (&self.file.statement, &self.file.modes);
        if let Some(axis) = self.axes.last_mut().filter(|axis| axis.subject == Subject::Time) {
            let entry = |(text, _, place): (_, _, &Place)| Entry::new(text, Role::VEHICLES, place.clone());
            axis.entries = self.departures.labels().into_iter().map(entry).collect();
        }
        let is_listed =
            |name: &str| self.options.modes.iter().any(|listed| is_listed_as(listed, name, modes));
        let mut says = Says { when: self.departures.are_given(), ..Says::default() };
        let titles = self
            .volumes
            .iter()
            .filter(|it| self.columns[it.at].role != Role::Ignored && it.title.mode.is_some());
        says.modes.extend(
            titles.flat_map(|it| [Some(self.columns[it.at].name.clone()), it.title.mode.clone()]).flatten(),
        );
        says.class = !says.modes.is_empty() && self.file.column.is_none();
        let is_of_vehicles = |axis: &Axis| !matches!(axis.subject, Subject::Other | Subject::Time);
        let has_listed = Vec::from_iter(
            self.axes
                .iter()
                .map(|axis| is_of_vehicles(axis) && axis.entries.iter().any(|it| is_listed(&it.name))),
        );
        let lists_any = has_listed.contains(&true) || says.modes.iter().any(|mode| is_listed(mode));
        let stated = statement.place_among(&statement.labels, &table.unique_labels())?;
        for (axis, has_listed) in self.axes.iter_mut().zip(has_listed) {
            axis.state(stated[axis.at].as_ref(), statement)?;
            if is_of_vehicles(axis) {
                // Where --modes names classes, a column of modes leaves none of them out.
                let driven = |label: &str| {
                    (!self.options.modes.is_empty()).then(|| is_listed(label) || (lists_any && !has_listed))
                };
                labels::settle(&mut axis.entries, axis.subject, self.file, driven);
                labels::doubt_years(if self.lists_trips { &mut [] } else { &mut axis.entries });
                says.modes.extend(axis.entries.iter().map(|entry| entry.name.clone()));
                says.class = true;
            }
        }
        self.add_up();
        Ok(says)
    }

    /// Gives each entry its total, and forgets the figures that are ignored. A name with no figures is in no doubt.
    fn add_up(&mut self) {
        let counts = |entry: &Entry| entry.role != Role::Ignored;
        for (names, total) in self.figures.kinds.iter().zip(self.figures.totals()) {
            let column = self.columns.get_mut(names[self.axes.len()] as usize);
            let is_of_trips = column.as_deref().is_none_or(counts);
            let labels = self.axes.iter_mut().zip(names).filter(|_| is_of_trips);
            let labels = labels.filter_map(|(axis, &name)| axis.entries.get_mut(name as usize));
            labels.chain(column).for_each(|entry| *entry.total.get_or_insert(0.0) += total);
        }
        for entry in self.axes.iter_mut().flat_map(|axis| &mut axis.entries).chain(&mut self.columns) {
            entry.doubt.take_if(|_| entry.total.is_none());
        }
        for volume in self.volumes.iter().filter(|it| it.is_tentative) {
            let entry = &mut self.columns[volume.at];
            entry.role = if entry.doubt.is_some() { entry.role.clone() } else { Role::Ignored };
        }
        let mut figures = std::mem::take(&mut self.figures);
        figures.retain_kinds(|names| self.entries_of(names).all(counts));
        self.figures = figures;
    }

    fn check_sums(&mut self, says: &mut Says) -> Result<Vec<String>> {
        let (mut guesses, statement) = (Vec::new(), &self.file.statement);
        let is_stated = |entry: &Entry| {
            entry.is_stated && entry.role.vehicles().is_some_and(|it| !it.total_of.is_empty())
        };
        let mut scopes = vec![Scope::default(); self.columns.len()];
        self.volumes.iter().for_each(|volume| scopes[volume.at] = volume.title.scope.clone());
        says.when |= self.columns.iter().any(|it| it.role.vehicles().is_some_and(|it| it.period.is_some()));
        let own = claims(&self.columns, &scopes, statement)?;
        guesses.extend(self.figures.check_sums(self.axes.len(), &mut self.columns, &own));
        for (at, Axis { subject, entries, .. }) in self.axes.iter_mut().enumerate() {
            let scopes = match subject {
                _ if self.lists_trips && !entries.iter().any(is_stated) => continue,
                Subject::Time => Vec::from_iter(
                    self.departures.labels().iter().map(|it| Scope { hours: it.1, ..Scope::default() }),
                ),
                Subject::Other => vec![Scope { hours: Hours::Other, ..Scope::default() }; entries.len()],
                _ => entries
                    .iter()
                    .map(|entry| Scope::of_vehicles(self.file.modes.name(&entry.name)))
                    .collect(),
            };
            let own = claims(entries, &scopes, statement)?;
            guesses.extend(self.figures.check_sums(at, entries, &own));
        }
        Ok(guesses)
    }

    fn reading(&self) -> Reading {
        let labels = self.axes.iter().map(|Axis { at, subject, entries, .. }| {
            let lists_all =
                *subject != Subject::Time || (entries.len() <= MOST_TIMES_LISTED && !self.lists_trips);
            let is_listed = |entry: &&Entry| {
                entry.role != Role::VEHICLES || entry.is_stated || (lists_all && entry.total.is_some())
            };
            (self.columns[*at].name.clone(), Vec::from_iter(entries.iter().filter(is_listed).cloned()))
        });
        Reading { columns: self.columns.clone(), labels: labels.collect() }
    }

    /// The column of classes comes before the heading, and that before the mode. A truck stays one.
    fn class_of<'s>(&self, roles: &[&'s Vehicles]) -> Option<&'s String> {
        let mut classes = roles.iter().filter_map(|role| role.class.as_ref());
        let truck = classes.clone().find(|class| self.file.modes.meaning(class) == Some(Meaning::Trucks));
        truck.or(classes.next())
    }

    fn load(
        mut self,
        table: &Table,
        has_twins: bool,
        says: &mut Says,
        trips: &mut OdTable,
        notes: &mut Notes,
    ) -> Result<()> {
        let (mut groups, mut used) = (Vec::new(), BTreeSet::new());
        let axes = self.axes.len();
        let mut order = Vec::from_iter(0..=axes);
        order.sort_by_key(|&at| {
            self.axes.get(at).map_or(1, |it| {
                if matches!(it.subject, Subject::Mode | Subject::PersonsMode) { 2 } else { 0 }
            })
        });
        for (names, total) in self.figures.kinds.clone().iter().zip(self.figures.totals()) {
            let entries = Vec::from_iter(order.iter().filter_map(|&axis| self.entry(axis, names[axis])));
            let own = names[..axes]
                .last()
                .copied()
                .filter(|&time| self.departures.column.is_some() && time != NO_LABEL);
            if total == 0.0 || entries.iter().any(|entry| entry.role == Role::NotDriven) {
                // Their times may show the unit of the others'.
                used.extend(own.filter(|_| total > 0.0));
                groups.push((None, None, 1.0));
                continue;
            }
            let roles = Vec::from_iter(entries.iter().filter_map(|entry| entry.role.vehicles()));
            let place = entries.first().map_or(table.heading_place(), |entry| entry.place.clone());
            let persons = roles.iter().find_map(|role| role.persons_per_vehicle);
            let class =
                self.class_of(&roles).map(|name| self.file.class_named(name, trips, &place)).transpose()?;
            let named = roles.iter().find_map(|role| role.period.clone());
            let time = named
                .map(|name| self.departures.of_period(&name, &table.heading_place()))
                .transpose()?
                .or(own);
            used.extend(time);
            groups.push((class.or(trips.group().class), time, persons.unwrap_or(1.0)));
        }
        let rates = self.rates(table)?;
        says.when = !used.is_empty();
        let is_driven = |kind: u32| groups[kind as usize].0.is_some();
        says.repeated_pairs = Some(if has_twins { self.figures.repeated_pairs(is_driven) } else { 0 });
        let profiles = self.departures.settle(&used, &rates, trips, notes)?;
        for figure in self.figures.all {
            let (class, time, persons) = groups[figure.kind as usize];
            let group =
                Group { class, profile: time.map_or(trips.group().profile, |time| profiles[time as usize]) };
            trips.add_to(group, figure.ends, figure.volume / persons, &Line(&self.file.path, figure.line))?;
        }
        Ok(())
    }

    /// For each column of vehicles, its period and the hours that its figures are for.
    fn rates(&mut self, table: &Table) -> Result<Vec<(Option<u32>, f64)>> {
        let mut rates = Vec::new();
        for Volume { at, .. } in &self.volumes {
            let period = match &self.columns[*at].role {
                Role::Vehicles(vehicles) if vehicles.total_of.is_empty() => vehicles.period.as_ref(),
                _ if self.weight == Some(*at) => None,
                _ => continue,
            };
            let period =
                period.map(|name| self.departures.of_period(name, &table.heading_place())).transpose()?;
            rates.push((period, table.hours_of_rate(Some(*at))));
        }
        // A unit that is written only once may be meant for every column.
        let first = rates.iter().find_map(|rate| rate.1);
        Ok(rates.into_iter().filter_map(|(period, hours)| Some((period, hours.or(first)?))).collect())
    }
}
