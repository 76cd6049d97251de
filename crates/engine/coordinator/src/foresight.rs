//! What the runs of a chain foretell of the next. A study repeats nearly the same few runs, so the work that each tile
//! committed last time says where the next one's will lie. It is only a hint, which a new coordinator does without.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::RunId;
use tidewarp_model::{ModelSpec, RowSource, Scenario, Selection, Table, TileGeometry};

const MOST_RUNS: usize = 256;
/// In all of them, at four bytes each.
const MOST_TILES: usize = 500_000;
const MOST_OVERRIDES: usize = 64;

/// By which one run is found to be like another.
#[derive(Clone, Serialize, Deserialize)]
pub struct Kinship {
    /// Of the scenario's text, the tables and the tiles, which must all be the same.
    family: u64,
    overrides: Vec<u64>,
}

impl Kinship {
    pub fn of(scenario: &Scenario, spec: &ModelSpec, map: &TileGeometry) -> Self {
        let tables = Vec::from_iter(spec.tables.iter().map(|table| &table.name));
        Self {
            family: hash((&*scenario.text, tables, &map.sizes)),
            overrides: scenario.overrides.iter().rev().take(MOST_OVERRIDES).map(hash).collect(),
        }
    }

    fn differences(&self, other: &Self) -> usize {
        let lacking = |one: &Self, other: &Self| {
            one.overrides.iter().filter(|it| !other.overrides.contains(it)).count()
        };
        lacking(self, other) + lacking(other, self)
    }
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

#[derive(Default)]
pub struct Foresight {
    at_work: BTreeMap<RunId, Kinship>,
    /// With the work of each tile. The latest run is first.
    ended: VecDeque<(Kinship, Vec<f32>)>,
}

impl Foresight {
    /// Gives the work of the most alike of the runs that have ended.
    pub fn foretell(&mut self, run: RunId, kinship: Option<&Kinship>) -> Option<Vec<f32>> {
        let kinship = self.at_work.entry(run).insert_entry(kinship?.clone()).into_mut();
        let family = self.ended.iter().filter(|(it, _)| it.family == kinship.family);
        family.min_by_key(|(it, _)| it.differences(kinship)).map(|(_, work)| work.clone())
    }

    pub fn note_end(&mut self, run: RunId, work: &[f32]) {
        let Some(kinship) = self.at_work.remove(&run).filter(|_| !work.is_empty()) else { return };
        self.ended.push_front((kinship, work.into()));
        self.ended.truncate(MOST_RUNS);
        while self.ended.iter().map(|(_, work)| work.len()).sum::<usize>() > MOST_TILES {
            self.ended.pop_back();
        }
    }
}

/// Notices whether a model names an earlier run as it is built. One that names none is in no chain, and starts cold.
#[derive(Default)]
pub struct ChainDetector(AtomicBool);

impl ChainDetector {
    /// The scenario to build the model from.
    pub fn watch(self: &Arc<Self>, scenario: &Scenario) -> Scenario {
        let mut watched = scenario.clone();
        watched.earlier_runs.0.get_or_insert(self.clone());
        watched
    }

    pub fn is_in_a_chain(&self) -> bool {
        self.0.load(Relaxed)
    }
}

const NO_ROWS: &str = "this process has no earlier runs";

impl RowSource for ChainDetector {
    fn admits(&self, _: &str) -> bool {
        self.0.store(true, Relaxed);
        true
    }

    fn has(&self, _: &str, _: &Table) -> Result<bool, String> {
        Err(NO_ROWS.into())
    }

    fn fingerprint(&self, _: &str) -> Result<u128, String> {
        Err(NO_ROWS.into())
    }

    fn read(&self, _: &str, _: &Table, _: Selection, _: &mut dyn FnMut(&[u64])) -> Result<(), String> {
        Err(NO_ROWS.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_alike_run_that_has_ended_foretells_the_next() {
        let mut foresight = Foresight::default();
        let mut run = |number: u64, family, overrides: &[u64]| {
            let kinship = Kinship { family, overrides: overrides.into() };
            let foretold = foresight.foretell(RunId(number), Some(&kinship));
            foresight.note_end(RunId(number), &[number as f32]);
            foretold.map(|work| work[0] as u64)
        };
        assert_eq!(run(1, 7, &[10, 21]), None);
        assert_eq!(run(2, 8, &[10, 22]), None, "it is of another family");
        assert_eq!(run(3, 7, &[11, 23]), Some(1));
        assert_eq!(run(4, 7, &[10, 24]), Some(1), "the third is less alike");
        assert_eq!(run(5, 7, &[10, 25]), Some(4));
    }
}
