//! What road traffic adds to a results folder.

use tidewarp::report::{ModelReport, Options, Run};
use tidewarp::{Hooks, Scenario, Summary};
use tidewarp_assign::may_be_by_an_earlier_method;
use tidewarp_import::{Imported, Provenance, TripCounts};
use tidewarp_traffic::Network;

pub struct TrafficHooks;

impl Hooks for TrafficHooks {
    fn label_files(&self, scenario: &Scenario) -> anyhow::Result<Vec<(&'static str, Vec<u8>)>> {
        tidewarp_report::label_files(scenario)
    }

    fn asides(&self, scenario: &Scenario) -> Vec<String> {
        tidewarp_report::asides(scenario)
    }

    fn report(&self, run: &Run, options: &Options) -> anyhow::Result<Option<Box<dyn ModelReport>>> {
        tidewarp_report::plan(run, options)
    }

    fn report_files(&self) -> &'static [&'static str] {
        &[tidewarp_report::LAYER]
    }

    fn caveats(&self, scenario: &Scenario) -> Vec<String> {
        let of_demand = Provenance::of(scenario).unwrap_or_default().warnings();
        [of_demand, TripCounts::of(scenario).unwrap_or_default().warnings()].concat()
    }

    fn earlier_rules(&self, scenario: &Scenario) -> Vec<String> {
        tidewarp_import::earlier_rules(scenario)
    }

    fn warnings(&self, scenario: &Scenario, summary: &Summary) -> Vec<String> {
        let imported = TripCounts::of(scenario);
        let total = |name: &str| summary.model.get(name).and_then(|total| total.as_u64()).unwrap_or(0);
        let trips = imported.map(|trips| trips.within).or(summary.rows.get("trips").copied());
        let interval =
            Provenance::of(scenario).ok().and_then(|it| tidewarp_traffic::sample_interval(it.sample, total));
        tidewarp_traffic::warnings(trips, total).into_iter().chain(interval).collect()
    }

    fn may_be_unrepeatable(&self, scenario: &Scenario) -> bool {
        let has_choice = scenario.root().is_ok_and(|root| root.get("choice").optional().is_some());
        has_choice && may_be_by_an_earlier_method(scenario)
    }
}

/// For the runs of a study that make plans, and have no report or labels.
pub struct PlanningHooks;

impl Hooks for PlanningHooks {
    fn earlier_rules(&self, scenario: &Scenario) -> Vec<String> {
        let is_first = scenario.root().is_ok_and(|root| root.get("first_plans").optional().is_some());
        if is_first && Imported::accepts(scenario) {
            tidewarp_import::earlier_rules(scenario)
        } else {
            Vec::new()
        }
    }

    fn may_be_unrepeatable(&self, scenario: &Scenario) -> bool {
        may_be_by_an_earlier_method(scenario)
    }
}
