//! What road traffic adds to a results folder.

use tidewarp::report::{ModelReport, Options, Run};
use tidewarp::{Hooks, Scenario};
use tidewarp_import::Labels;

pub struct TrafficHooks;

impl Hooks for TrafficHooks {
    fn label_files(&self, scenario: &Scenario) -> anyhow::Result<Vec<(&'static str, Vec<u8>)>> {
        Ok(Labels::of(scenario)?.iter().flat_map(Labels::tables).collect())
    }

    fn report(&self, run: &Run, options: &Options) -> anyhow::Result<Option<Box<dyn ModelReport>>> {
        tidewarp_report::plan(run, options)
    }
}
