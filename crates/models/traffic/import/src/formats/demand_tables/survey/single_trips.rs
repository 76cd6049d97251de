//! What may show that a row of a list is more than one vehicle's trip, or less.

use std::hash::BuildHasher;

use rayon::prelude::*;
use rustc_hash::FxBuildHasher;

use super::Survey;
use crate::formats::demand_tables::other_columns::OtherColumns;
use crate::formats::demand_tables::volumes::{names_trips, role};
use crate::formats::table::{Column, Table};
use crate::problem::Result;
use crate::reading::{Headings, Reading, Role, Sense, lists, words_of};

/// Ids that are numbered within a household repeat by chance, though in fewer rows than this.
const CHANCE: f64 = 0.02;

/// For each row, which vehicle or trip it is of.
pub struct Identities {
    at: usize,
    /// The id may be numbered within that of this column.
    owner: Column,
    /// Each row's line, and a hash of its ids.
    rows: Vec<(u32, u64)>,
}

impl Identities {
    pub fn of(table: &Table) -> Option<Self> {
        let headed = |name| table.headings().position(|heading| heading == name);
        let (at, owner) = match headed("vehicle_id") {
            Some(vehicle) => (vehicle, headed("household_id")),
            None => (headed("trip_id")?, headed("person_id").or(headed("agent_id"))),
        };
        Some(Self { at, owner, rows: Vec::new() })
    }

    pub fn add(&mut self, row: &Table) {
        if let Some(id) = row.id(Some(self.at)).filter(|id| !id.starts_with('-')) {
            self.rows.push((row.line() as u32, FxBuildHasher.hash_one((id, row.id(self.owner)))));
        }
    }

    fn at(&self, line: u32) -> Option<u64> {
        self.rows.binary_search_by_key(&line, |row| row.0).ok().map(|at| self.rows[at].1)
    }
}

impl Survey<'_> {
    /// Asks about each column of figures that may say how many trips a row has.
    pub fn doubt_counts(&self, reading: &mut Reading, table: &mut Table, others: &OtherColumns) {
        let headings = Headings { modes: &self.file.modes, periods: &self.file.periods };
        let open = others.with_figures().filter(|&at| reading.columns[at].doubt.is_none());
        let titles = Vec::from_iter(open.map(|at| (at, headings.title(table, at))));
        // In a list of persons' trips, `vehicles` and `age` describe the person.
        let is_of_persons = table.headings().any(|it| ["person_id", "household_id", "tour_id"].contains(&it));
        let has_modes = table.headings().any(|it| it == "trip_mode");
        let unknown = titles.iter().filter(|(_, title)| title.sense == Sense::Unknown).count();
        let is_coarse = !is_of_persons && self.clock().is_coarse;
        let look_summed = is_coarse
            && !titles.is_empty()
            && others.unexplained_twins(table, &self.figures.some_twins()).is_empty();
        let is_the_one_unknown = unknown == 1 || self.listing.is_none();
        for (at, title) in titles {
            let label = table.label(at);
            let may_count = match title.sense {
                _ if lists("party", label) || (has_modes && lists("of a tour", label)) => false,
                _ if is_of_persons => lists("may count", label),
                Sense::Measure => {
                    look_summed && ["pcu", "pce", "average", "mean"].contains(&table.heading(Some(at)))
                }
                _ if title.counts_persons => look_summed,
                _ if names_trips(label) || lists("volume", label) => true,
                Sense::Trips | Sense::Unclear(_) => is_coarse,
                Sense::Unknown => {
                    look_summed
                        && is_the_one_unknown
                        && !words_of(label).iter().any(|word| lists("parts of the trips", word))
                }
            };
            if may_count {
                let entry = &mut reading.columns[at];
                entry.role =
                    if title.sense == Sense::Unknown { Role::VEHICLES } else { role(&title, self.file) };
                entry.doubt =
                    Some(format!("cannot tell whether each row is one trip, or as many as `{label}` says"));
            }
        }
    }

    /// Rows that would each get a vehicle may have the same id, zones and departure.
    pub fn refuse_repeated_ids(&self, table: &Table) -> Result<()> {
        let Some(identities) = self.identities.as_ref().filter(|it| !self.columns[it.at].is_stated) else {
            return Ok(());
        };
        let is_a_vehicle = |names: &Vec<u32>| {
            let mut entries = names.iter().enumerate().filter_map(|(axis, &name)| self.entry(axis, name));
            entries.all(|it| {
                it.role != Role::NotDriven
                    && it.role.vehicles().is_none_or(|it| it.persons_per_vehicle.is_none())
            })
        };
        let are_vehicles = Vec::from_iter(self.figures.kinds.iter().map(is_a_vehicle));
        let driven = self.figures.all.iter().filter(|it| are_vehicles[it.kind as usize]);
        let mut keys =
            Vec::from_iter(driven.filter_map(|it| Some((identities.at(it.line)?, it.kind, it.ends))));
        keys.par_sort_unstable();
        let repeats = keys.windows(2).filter(|pair| pair[0] == pair[1]).count();
        // An id that is the same in every row tells nothing.
        let is_constant = keys.len() > 2 && keys.first().map(|it| it.0) == keys.last().map(|it| it.0);
        if !is_constant
            && self.departures.are_given()
            && !self.has_volumes
            && repeats as f64 > CHANCE * keys.len() as f64
        {
            let id = table.label(identities.at);
            return Err(table.heading_place().error(
                format!("{repeats} rows repeat the `{id}`, zones and departure of another, so they may share its vehicle"),
                "keep one row for each vehicle; or if each row is one, state that column as \"trip_id\" in demand.toml",
            ));
        }
        Ok(())
    }
}
