//! From the user's ids to a network's links.

use std::collections::HashMap;

use anyhow::{Context, Result};
use tidewarp::Scenario;
use tidewarp_import::{BadName, find_links};
use tidewarp_report::Roads;
use tidewarp_traffic::Link;

pub fn roads_of(scenario: &Scenario) -> Result<Roads> {
    Roads::of(scenario)?.context("route choice needs a scenario with `model = \"traffic\"`")
}

/// The link that each of these names stands for, or the two directions of a road.
pub fn links_named(
    roads: &Roads,
    names: impl IntoIterator<Item = String>,
) -> HashMap<String, Result<Vec<Link>, BadName>> {
    let links = roads.links().map(|link| (link, roads.link_id(link.id), [link.from, link.to]));
    find_links(names, links, |lp| roads.intersection_name(lp))
}

/// What a network's capacities and storage are multiplied by, because its trips are a sample.
pub fn sample_factors(scenario: &Scenario) -> Result<[f64; 2]> {
    let network = scenario.root()?.get("network");
    let factor = |key| network.get(key).or(1.0).number(f64::MIN_POSITIVE..=f64::MAX);
    Ok([factor("flow_factor")?, factor("storage_factor")?])
}
