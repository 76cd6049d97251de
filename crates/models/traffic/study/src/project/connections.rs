//! The trips that the import skipped for want of a route, and that a project gives one.

use anyhow::Result;
use rayon::prelude::*;
use tidewarp::Scenario;
use tidewarp_assign::{Changes, Graph, Roads, Search, Start};
use tidewarp_import::{Imported, Provenance, Unrouted};
use tidewarp_traffic::rules::ClassId;
use tidewarp_traffic::{Network, Settings};

/// In real trips.
pub fn connected_trips(scenario: &Scenario, changes: &Changes) -> Result<u64> {
    if !Imported::accepts(scenario) {
        return Ok(0);
    }
    let roads_with = |changes: &Changes| {
        let mut scenario = scenario.clone();
        scenario.overrides.push(super::as_override(changes)?);
        let root = scenario.root()?;
        anyhow::Ok(Roads::<Imported>::read(&root, &Settings::read(&root)?)?)
    };
    let with_project = with_a_way(&roads_with(changes)?);
    let without = if with_project > 0 { with_a_way(&roads_with(&Changes::new())?) } else { 0 };
    Ok(crate::study::expanded(with_project.saturating_sub(without), Provenance::of(scenario)?.expansion()))
}

fn with_a_way(roads: &Roads<Imported>) -> u64 {
    let unrouted = roads.base.unrouted();
    if unrouted.is_empty() {
        return 0;
    }
    let (graph, outset) = (Graph::new(roads), |it: &Unrouted| (it.origin, it.class, it.depart));
    let count = |search: &mut Search, alike: &[Unrouted]| {
        let (origin, class, depart) = outset(&alike[0]);
        let clock = |arc, elapsed_ms: u32| elapsed_ms.saturating_add(graph.arc(arc).empty_ms);
        graph.cheapest_to_all(search, Start::new(origin, class as ClassId, depart.into()), clock);
        let has_way =
            |it: &&Unrouted| it.goals.iter().all(|&goal| goal == origin || search.reach(goal).is_some());
        alike.iter().filter(has_way).map(|it| u64::from(it.trips)).sum::<u64>()
    };
    unrouted.par_chunk_by(|one, next| outset(one) == outset(next)).map_init(Search::default, count).sum()
}
