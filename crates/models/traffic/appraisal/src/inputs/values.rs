//! `values.csv`: what each class's time and distance are worth.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use tidewarp_import::{InputError, Located, Place, Table};

use super::{ALL, Distance, amount_in, by_distance, each_row, listing, name_in, too_late, year_in};
use crate::Warnings;
use crate::series::{Series, Year};

pub struct Values {
    place: Place,
    /// That of the running costs.
    pub distance: Distance,
    /// By name, in lower case.
    pub classes: BTreeMap<String, ClassValues>,
}

#[derive(Default)]
pub struct ClassValues {
    pub person_hour: Series,
    pub occupancy: Series,
    pub running: Series,
}

impl Values {
    pub fn read(file: &Path, opening_year: Year, warnings: &mut Warnings) -> Result<Self, InputError> {
        let (mut table, place) = (Table::open(file, &["class"], None)?, Place::whole(file));
        let [class, year, person_hour, occupancy] =
            table.required_columns([&["class"], &["year"], &["value_per_person_hour"], &["occupancy"]])?;
        let (running, distance) = by_distance(&mut table, "cost_per")?;
        let mut classes = BTreeMap::<_, ClassValues>::new();
        each_row(&mut table, warnings, |row| {
            let (own, year) =
                (classes.entry(name_in(row, class)?.to_lowercase()).or_default(), year_in(row, year)?);
            if amount_in(row, occupancy)? == 0.0 {
                return Err(
                    row.wrong(occupancy, "write the persons in a vehicle, with its driver, such as 1.25")
                );
            }
            let columns = [
                (&mut own.person_hour, person_hour),
                (&mut own.occupancy, occupancy),
                (&mut own.running, running),
            ];
            for (series, column) in columns {
                if series.0.insert(year, amount_in(row, column)?).is_some() {
                    return Err(row.error("another row has this class and year", "keep one of them"));
                }
            }
            Ok(())
        })?;
        for (name, own) in &classes {
            if let Some(first) = own.person_hour.begins_after(opening_year) {
                return Err(too_late(&place, &format!("the values of `{name}`"), first, opening_year));
            }
        }
        Ok(Self { place, distance, classes })
    }

    pub fn of(&self, class: &str) -> Result<&ClassValues, InputError> {
        self.classes.get(&class.to_lowercase()).or(self.classes.get(ALL)).ok_or_else(|| {
            let problem =
                format!("no row is for the class `{class}`, but only for {}", listing(self.classes.keys()));
            self.place.clone().error(problem, "add one for it, or one for `all`")
        })
    }

    pub fn has_running_costs(&self) -> bool {
        self.classes.values().any(|class| class.running.0.values().any(|&cost| cost > 0.0))
    }

    /// A misspelt class would get the values for `all`.
    pub fn check_names(&self, driven: &BTreeSet<String>) -> Result<(), InputError> {
        let strays =
            Vec::from_iter(self.classes.keys().filter(|&name| name != ALL && !driven.contains(name)));
        if strays.is_empty() || driven.iter().all(|name| self.classes.contains_key(name)) {
            return Ok(());
        }
        let problem = format!("no run has the class {}, but only {}", listing(strays), listing(driven));
        Err(self.place.clone().error(problem, "rename those rows, or delete them"))
    }
}
