//! What the names of a table's figures mean, once all its rows have been seen.

use std::collections::BTreeMap;

use super::Survey;
use crate::formats::demand_tables::columns::Says;
use crate::formats::demand_tables::figures::Axis;
use crate::formats::demand_tables::labels::{self, Counted, Subject, is_listed_as};
use crate::formats::demand_tables::volumes::Volume;
use crate::formats::modes::Modes;
use crate::formats::table::Table;
use crate::problem::{Place, Result};
use crate::reading::{Entry, Hours, Reading, Role, Scope, claims};

/// Each label is compared with every other.
const MOST_LABELS: usize = 256;

impl Survey<'_> {
    fn entries_of<'s>(&'s self, names: &'s [u32]) -> impl DoubleEndedIterator<Item = &'s Entry> + Clone {
        names.iter().enumerate().filter_map(|(axis, &name)| self.entry(axis, name))
    }

    pub fn settle_labels(&mut self, table: &Table) -> Result<Says> {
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
        // Plain numbers headed `time` are how long the trips take.
        if let Some(at) = self.departures.column.filter(|&at| !says.when && !self.columns[at].is_stated) {
            self.columns[at].role = Role::Ignored;
        }
        let is_of_vehicles = |axis: &Axis| !matches!(axis.subject, Subject::Other | Subject::Time);
        let has_listed = Vec::from_iter(
            self.axes
                .iter()
                .map(|axis| is_of_vehicles(axis) && axis.entries.iter().any(|it| is_listed(&it.name))),
        );
        let lists_any = has_listed.contains(&true) || says.modes.iter().any(|mode| is_listed(mode));
        let headings = table.unique_labels();
        let stated = statement.place_among(&statement.binding(&statement.labels, &headings), &headings)?;
        for (axis, has_listed) in self.axes.iter_mut().zip(has_listed) {
            axis.state(stated[axis.at].as_ref(), statement)?;
            if is_of_vehicles(axis) && axis.entries.len() > MOST_LABELS {
                let problem = format!(
                    "`{}` has {} different labels, which are too many for modes or classes",
                    headings[axis.at],
                    axis.entries.len()
                );
                return Err(table
                    .heading_place()
                    .error(problem, "merge them, or state the column as \"ignored\" in demand.toml"));
            } else if is_of_vehicles(axis) {
                // Where --modes names classes, a column of modes leaves none of them out.
                let driven = |label: &str| {
                    (!self.options.modes.is_empty()).then(|| is_listed(label) || (lists_any && !has_listed))
                };
                labels::settle(&mut axis.entries, axis.subject, self.counted, self.file, driven);
                for entry in &mut axis.entries {
                    if let (Role::Vehicles(vehicles), Some((name, persons))) =
                        (&mut entry.role, self.options.occupancy_of(&entry.name))
                        && (!entry.is_stated || vehicles.persons_per_vehicle == Some(*persons))
                    {
                        (vehicles.persons_per_vehicle, entry.doubt, entry.is_stated) =
                            (Some(*persons), None, true);
                        says.occupied.push(name.clone());
                    }
                }
                if self.companions.exist && axis.subject == Subject::Mode && self.counted == Counted::Persons
                {
                    fill_vehicles(&mut axis.entries, modes, &mut says);
                }
                labels::doubt_years(&mut axis.entries);
                says.modes.extend(axis.entries.iter().map(|entry| entry.name.clone()));
                says.class = true;
            }
        }
        if !self.lists_trips {
            self.doubt_shared_columns();
        }
        self.add_up();
        self.expansion.doubt(&mut self.columns);
        Ok(says)
    }

    /// Modes may have a column each.
    fn doubt_shared_columns(&mut self) {
        let is_open =
            |it: &&Volume| !it.is_tentative && !it.title.counts_persons && self.file.column.is_none();
        let name = |it: &Volume| Some((it.at, it.title.scope.vehicles.clone()?));
        let names = BTreeMap::from_iter(self.volumes.iter().filter(is_open).filter_map(name));
        let named = self.columns.iter_mut().enumerate().filter_map(|(at, it)| Some((it, names.get(&at)?)));
        labels::share_cars(&mut Vec::from_iter(named), self.counted, false, &self.file.modes);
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

    pub fn check_sums(&mut self, says: &mut Says) -> Result<Vec<String>> {
        let (mut guesses, statement) = (Vec::new(), &self.file.statement);
        let is_stated = |entry: &Entry| {
            entry.is_stated && entry.role.vehicles().is_some_and(|it| !it.total_of.is_empty())
        };
        let mut scopes = vec![Scope::default(); self.columns.len()];
        self.volumes.iter().for_each(|volume| scopes[volume.at] = volume.title.scope.clone());
        says.when |= self.columns.iter().any(|it| it.role.vehicles().is_some_and(|it| it.period.is_some()));
        let own = claims(&self.columns, &scopes, statement)?;
        guesses.extend(self.figures.check_sums(self.axes.len(), &mut self.columns, &own));
        let is_a_list = self.has_a_row_for_each_trip();
        for (at, Axis { subject, entries, .. }) in self.axes.iter_mut().enumerate() {
            let scopes = match subject {
                _ if is_a_list && !entries.iter().any(is_stated) => continue,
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

    pub fn reading(&self) -> Reading {
        let labels = self.axes.iter().map(|axis| (self.columns[axis.at].name.clone(), axis.entries.clone()));
        Reading { columns: self.columns.clone(), labels: labels.collect() }
    }
}

/// Gives ActivitySim's modes the occupancies of its own examples, where nothing else gives any.
fn fill_vehicles(entries: &mut [Entry], modes: &Modes, says: &mut Says) {
    let has_riders = entries.iter().any(|entry| modes.name(&entry.name).has("riders"));
    for entry in entries {
        let is_open = !entry.is_stated && !has_riders && !modes.defines(&entry.name);
        let usual = labels::usual_occupancy(entry).filter(|_| is_open);
        let Role::Vehicles(vehicles) = &mut entry.role else { continue };
        says.usual_occupancies.extend(usual.map(|persons| format!("{}={persons}", entry.name)));
        vehicles.persons_per_vehicle = usual.or(vehicles.persons_per_vehicle);
        let own = vehicles.persons_per_vehicle.filter(|_| !modes.defines(&entry.name));
        says.occupancies.extend(own.map(|persons| (entry.name.clone(), persons)));
    }
}
