//! From the user's ids to a network's links.

use std::collections::HashMap;

use anyhow::{Context, Result};
use tidewarp::{LpId, Scenario};
use tidewarp_import::{BadName, LinkNames, NamedLinks};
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
    let named = Named { roads, links: roads.links().collect() };
    let index = LinkNames::of(&named);
    let find = |name: String| {
        let places = index.find(&name, &named);
        (name, places.map(|places| places.into_iter().map(|place| named.links[place]).collect()))
    };
    names.into_iter().map(find).collect()
}

struct Named<'a> {
    roads: &'a Roads,
    links: Vec<Link>,
}

impl NamedLinks for Named<'_> {
    fn count(&self) -> usize {
        self.links.len()
    }

    fn id_and_ends(&self, place: usize) -> (String, [LpId; 2]) {
        let link = &self.links[place];
        (self.roads.link_id(link.id), [link.from, link.to])
    }

    fn node_id(&self, node: LpId) -> String {
        self.roads.intersection_name(node)
    }
}

/// What a network's capacities and storage are multiplied by, because its trips are a sample.
pub fn sample_factors(scenario: &Scenario) -> Result<[f64; 2]> {
    let network = scenario.root()?.get("network");
    let factor = |key| network.get(key).or(1.0).number(f64::MIN_POSITIVE..=f64::MAX);
    Ok([factor("flow_factor")?, factor("storage_factor")?])
}
