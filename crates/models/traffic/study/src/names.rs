//! From the user's ids to a network's links.

use std::collections::HashMap;

use anyhow::{Context, Result};
use tidewarp::Scenario;
use tidewarp_report::Roads;
use tidewarp_traffic::Link;

pub fn roads_of(scenario: &Scenario) -> Result<Roads> {
    Roads::of(scenario)?.context("route choice needs a scenario with `model = \"traffic\"`")
}

/// The links that bear each of these ids. That is two for a road that its files give as one row.
pub fn links_named(roads: &Roads, ids: impl IntoIterator<Item = String>) -> HashMap<String, Vec<Link>> {
    let mut named: HashMap<_, _> = ids.into_iter().map(|id| (id, Vec::new())).collect();
    for link in roads.links() {
        named.entry(roads.link_id(link.id)).and_modify(|links| links.push(link));
    }
    named
}

/// What a network's capacities and storage are multiplied by, because its trips are a sample.
pub fn sample_factors(scenario: &Scenario) -> Result<[f64; 2]> {
    let network = scenario.root()?.get("network");
    let factor = |key| network.get(key).or(1.0).number(f64::MIN_POSITIVE..=f64::MAX);
    Ok([factor("flow_factor")?, factor("storage_factor")?])
}
