//! A chain's runs as the inputs of a run outside it.

use tidewarp_model::Scenario;
use tidewarp_results::Folder;

use crate::Chain;
use crate::record::Record;

impl Chain<'_> {
    /// Adds to a scenario the tables of runs that the chain in this folder has fetched.
    pub fn with_runs_of(folder: &Folder, ids: &[&str], mut scenario: Scenario) -> anyhow::Result<Scenario> {
        let record = Record::load(folder)?;
        for id in ids {
            scenario.files.extend(record.runs[record.position(id)?].read(folder)?);
        }
        Ok(scenario)
    }
}
