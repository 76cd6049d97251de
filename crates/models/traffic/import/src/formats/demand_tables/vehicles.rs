//! Which rows of a table are vehicles on the road, and of what class.

use std::collections::{BTreeMap, HashMap};

use tidewarp_traffic::rules::ClassId;

use super::DemandFile;
use crate::formats::modes::{Meaning, may_name_riders};
use crate::formats::table::{Column, Table};
use crate::notes::{Notes, file_name};
use crate::od_table::OdTable;
use crate::options::Options;
use crate::problem::{Errors, InputError, Located, Result};

/// How persons travel, and what vehicles are.
const MODES: [&str; 7] =
    ["trip_mode", "mode", "modes", "transport_mode", "main_mode", "travel_mode", "mode_name"];
const CLASSES: [&str; 9] = [
    "class",
    "vehicle_class",
    "veh_class",
    "user_class",
    "vehicle_type",
    "veh_type",
    "agent_type",
    "mode_type",
    "use",
];
/// These may name modes as well as classes.
const AGENTS: [&str; 2] = ["agent_type", "mode_type"];

/// A class, or `None` for a mode that is not driven; and the vehicles that one trip makes.
type Kind = (Option<ClassId>, f64);

pub struct Vehicles<'a> {
    file: &'a DemandFile,
    mode: Column,
    class: Column,
    /// The modes that the user says are driven.
    driven: &'a [String],
    /// By a row's mode, and then by its class.
    known: HashMap<String, HashMap<String, Kind>>,
    unknown_modes: BTreeMap<String, InputError>,
}

impl<'a> Vehicles<'a> {
    pub fn find(table: &mut Table, file: &'a DemandFile, options: &'a Options) -> Self {
        let [mode, class] = [&MODES[..], &CLASSES].map(|names| {
            table
                .column(names)
                .or_else(|| names.iter().find_map(|name| table.column(&[&format!("{name}_name")])))
        });
        Self {
            file,
            mode,
            class,
            driven: &options.modes,
            known: HashMap::new(),
            unknown_modes: BTreeMap::new(),
        }
    }

    pub fn are_given(&self) -> bool {
        self.mode.or(self.class).is_some()
    }

    pub fn name_in<'row>(&self, row: &'row Table) -> Option<&'row str> {
        row.id(self.class).or(row.id(self.mode))
    }

    /// `heading` is the mode of a column of trips, if it has one.
    pub fn of(&mut self, row: &Table, heading: Option<&str>, trips: &mut OdTable) -> Result<Kind> {
        let mode = match heading {
            None if self.mode.is_some() => row.required_id(self.mode)?,
            heading => heading.unwrap_or_default(),
        };
        let class = row.id(self.class).unwrap_or_default();
        if mode.is_empty() && class.is_empty() {
            return Ok((trips.group().class, 1.0));
        }
        if let Some(&kind) = self.known.get(mode).and_then(|classes| classes.get(class)) {
            return Ok(kind);
        }
        let kind = self.work_out(row, (mode, heading.is_some()), class, trips)?;
        self.known.entry(mode.into()).or_default().insert(class.into(), kind);
        Ok(kind)
    }

    fn work_out(
        &mut self,
        row: &Table,
        (mode, is_a_heading): (&str, bool),
        class: &str,
        trips: &mut OdTable,
    ) -> Result<Kind> {
        let modes = &self.file.modes;
        // Whatever else a row says of its trucks, they are driven. A heading may be of their loads or their share.
        let of_trucks = modes
            .meaning(mode)
            .filter(|&it| it == Meaning::Trucks && !is_a_heading && !may_name_riders(mode));
        let is_driven = match modes.of_travel(mode).or(of_trucks) {
            _ if !self.driven.is_empty() => {
                self.driven.iter().any(|name| modes.are_alike(name, mode) || modes.are_alike(name, class))
            }
            _ if mode.is_empty() && AGENTS.contains(&row.heading(self.class)) => match modes.is_driven(class)
            {
                None if class.parse::<char>().is_ok() || modes.defines(class) => self.doubt(class, row),
                is_driven => is_driven != Some(false),
            },
            _ if mode.is_empty() => modes.meaning(class) != Some(Meaning::NoTraffic) || class.len() == 1,
            // Beside drivers, passengers make no further cars.
            _ if mode.eq_ignore_ascii_case("passenger") => modes.defines(mode),
            Some(meaning) => ![Meaning::NoTraffic, Meaning::Buses].contains(&meaning),
            None => {
                modes.is_driven(mode).filter(|_| modes.defines(mode)).unwrap_or_else(|| self.doubt(mode, row))
            }
        };
        if !is_driven {
            return Ok((None, 1.0));
        }
        let listed = self.file.class.as_deref().unwrap_or_default();
        let is_truck = |name| modes.meaning(name) == Some(Meaning::Trucks);
        let names = if modes.meaning(listed) == Some(Meaning::Cars) || (is_truck(mode) && !is_truck(listed)) {
            [class, mode, listed]
        } else {
            [class, listed, mode]
        };
        let name = names.into_iter().find(|name| !name.is_empty()).unwrap_or_default().to_lowercase();
        let class = self.file.class_named(name.trim_end_matches('.'), trips, row)?;
        // An activity-based model lists the trip of each person in a car.
        let shares_a_car = row.heading(self.mode).starts_with(MODES[0])
            && matches!(modes.meaning(mode), Some(Meaning::Pools(_)));
        let persons = modes.class(mode).ok().filter(|_| shares_a_car && self.driven.is_empty());
        Ok((Some(class), 1.0 / persons.map_or(1.0, |pool| pool.occupancy.max(1.0))))
    }

    /// The table will be refused, so the rows of this mode are not driven.
    fn doubt(&mut self, mode: &str, row: &Table) -> bool {
        let problem = format!("cannot tell whether trips by the mode `{mode}` are driven");
        let fix = "list the modes whose trips are vehicles on the road, as in --modes 1,2,taxi";
        self.unknown_modes.entry(mode.into()).or_insert(row.error(problem, fix));
        false
    }

    pub fn finish(self, table: &Table, notes: &mut Notes) -> Result<()> {
        if self.known.values().flat_map(HashMap::values).any(|&(_, each)| each < 1.0) {
            notes.guess(format!(
                "the rows of {} are taken for persons' trips, so those of a shared ride make one car together (--modes)",
                file_name(&table.place().path)
            ));
        }
        let mut errors = Errors::default();
        self.unknown_modes.into_values().for_each(|error| errors.push(error));
        errors.finish()
    }
}
