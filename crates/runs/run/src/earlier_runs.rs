//! Where a model's [`tidewarp_model::EarlierRun`] finds its parts outside a worker: among the scenario's own files.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidewarp_checkpoint::RunId;
use tidewarp_model::{EarlierRuns, RowSource, Scenario, Selection, Table};
use tidewarp_rows::AttachedRuns;

const NOT_YET: &str = "a model may not read while it is built";

pub fn earlier_runs(files: BTreeMap<String, Bytes>) -> EarlierRuns {
    EarlierRuns(Some(Arc::new(AttachedRuns::new(files))))
}

/// Lets a model be run from the scenario of a results folder, which holds all that it reads.
pub fn with_attached_runs(scenario: Scenario) -> Scenario {
    Scenario { earlier_runs: earlier_runs(scenario.files.clone()), ..scenario }
}

/// The words in a scenario's settings that are spelt like a run's id.
pub fn ids_named_in(scenario: &Scenario) -> impl Iterator<Item = RunId> {
    let texts = scenario.overrides.iter().map(String::as_str).chain([&*scenario.text]);
    let words = texts.flat_map(|text| text.split(|letter: char| !letter.is_ascii_alphanumeric()));
    words.filter_map(|word| word.parse().ok().filter(|id: &RunId| id.to_string() == word))
}

/// Admits only the runs with these ids, and is not for reading.
pub struct OnlyRuns(pub Vec<String>);

impl RowSource for OnlyRuns {
    fn admits(&self, run: &str) -> bool {
        self.0.iter().any(|id| id == run)
    }

    fn has(&self, _: &str, _: &Table) -> Result<bool, String> {
        Err(NOT_YET.into())
    }

    fn fingerprint(&self, _: &str) -> Result<u128, String> {
        Err(NOT_YET.into())
    }

    fn read(&self, _: &str, _: &Table, _: Selection, _: &mut dyn FnMut(&[u64])) -> Result<(), String> {
        Err(NOT_YET.into())
    }
}
