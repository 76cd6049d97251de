//! Figures become trips, by the roles of their column and their labels.

use std::collections::{BTreeSet, HashMap};

use super::Survey;
use super::listing::Listed;
use crate::formats::demand_tables::columns::Says;
use crate::formats::demand_tables::figures::{Line, NO_LABEL};
use crate::formats::demand_tables::labels::Subject;
use crate::formats::demand_tables::volumes::Volume;
use crate::formats::table::Table;
use crate::listed_trips::ListedTrip;
use crate::notes::Notes;
use crate::od_table::{Group, OdTable};
use crate::problem::Result;
use crate::reading::{Meaning, Role};

impl Survey<'_> {
    /// The column of classes comes before the heading, and that before the mode. A truck stays one.
    fn class_of<'s>(&self, classes: &'s [String]) -> Option<&'s String> {
        classes
            .iter()
            .find(|class| self.file.modes.meaning(class) == Some(Meaning::Trucks))
            .or(classes.first())
    }

    pub fn load(
        mut self,
        table: &Table,
        has_twins: bool,
        says: &mut Says,
        trips: &mut OdTable,
        notes: &mut Notes,
    ) -> Result<()> {
        let (mut groups, mut used, mut classes) = (Vec::new(), BTreeSet::new(), HashMap::new());
        let axes = self.axes.len();
        let mut order = Vec::from_iter(0..=axes);
        order.sort_by_key(|&at| {
            self.axes.get(at).map_or(1, |it| if it.subject == Subject::Mode { 2 } else { 0 })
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
            let persons = roles.iter().find_map(|role| role.persons_per_vehicle);
            let stated = Vec::from_iter(roles.iter().filter_map(|role| role.class.clone()));
            let class = match classes.get(&stated) {
                Some(&class) => class,
                None => {
                    let place = entries.first().map_or(table.heading_place(), |entry| entry.place.clone());
                    let class = self
                        .class_of(&stated)
                        .map(|name| self.file.class_named(name, trips, &place))
                        .transpose()?;
                    *classes.entry(stated).or_insert(class)
                }
            };
            let named = roles.iter().find_map(|role| role.period.clone());
            let time = named
                .map(|name| self.departures.of_period(&name, &table.heading_place()))
                .transpose()?
                .or(own);
            used.extend(time);
            groups.push((class.or(trips.group().class), time, persons.unwrap_or(1.0)));
        }
        for ((time, names), _) in self.stated.iter().filter(|(_, has_trips)| !**has_trips) {
            let entries = order.iter().filter_map(|&axis| self.entry(axis, *names.get(axis)?));
            let roles = entries.map(|entry| entry.role.vehicles().filter(|it| it.total_of.is_empty()));
            let Some(roles) = roles.collect::<Option<Vec<_>>>() else { continue };
            let stated = Vec::from_iter(roles.iter().filter_map(|role| role.class.clone()));
            let named = roles.iter().find_map(|role| role.period.clone());
            says.zeros.push([self.class_of(&stated).cloned(), named.or(time.clone())]);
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
            let listed = self.listing.as_ref().map(|listing| listing.at(figure.line));
            // A party that shares no ride with others has one vehicle.
            let party = listed.as_ref().filter(|_| persons > 1.0).map_or(1.0, |listed| listed.party);
            let vehicles = figure.volume * party / persons;
            trips.add_to(group, figure.ends, vehicles, &Line(&self.file.path, figure.line))?;
            if let Some(Listed { ids, ends, .. }) = listed {
                let (class, period) = trips.describe(group);
                notes.reading.listed.add(ListedTrip { ids, ends, class, period, vehicles });
            }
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
            rates.push((period, table.hours_of_rate(Some(*at)).or(table.is_titled_hourly().then_some(1.0))));
        }
        // A unit that is written only once may be meant for every column.
        let first = rates.iter().find_map(|rate| rate.1);
        Ok(rates.into_iter().filter_map(|(period, hours)| Some((period, hours.or(first)?))).collect())
    }
}
