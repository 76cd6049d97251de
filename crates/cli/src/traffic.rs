//! What road traffic adds to a results folder.

use tidewarp::report::{ModelReport, Options, Run};
use tidewarp::{Hooks, Model, Scenario, Summary};
use tidewarp_import::{ImportedTraffic, Labels, Provenance};

pub struct TrafficHooks;

impl Hooks for TrafficHooks {
    fn label_files(&self, scenario: &Scenario) -> anyhow::Result<Vec<(&'static str, Vec<u8>)>> {
        let files = |labels: Labels| labels.tables().into_iter().chain([labels.provenance.file()]);
        Ok(Labels::of(scenario)?.into_iter().flat_map(files).collect())
    }

    fn report(&self, run: &Run, options: &Options) -> anyhow::Result<Option<Box<dyn ModelReport>>> {
        tidewarp_report::plan(run, options)
    }

    fn warnings(&self, scenario: &Scenario, summary: &Summary) -> Vec<String> {
        let imported =
            ImportedTraffic::accepts(scenario).then(|| ImportedTraffic::from_scenario(scenario).ok());
        let imported = imported.flatten().map(|model| model.network.trips().into());
        let total = |name: &str| summary.model.get(name).and_then(|total| total.as_u64()).unwrap_or(0);
        let of_demand = Provenance::of(scenario).unwrap_or_default().warnings();
        let of_traffic = tidewarp_traffic::warnings(imported.or(summary.rows.get("trips").copied()), total);
        [of_demand, of_traffic].concat()
    }
}
