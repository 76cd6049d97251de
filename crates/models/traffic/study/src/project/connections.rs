//! How many of the trips that the import skipped for want of a route get one from a project.

use anyhow::Result;
use rayon::prelude::*;
use tidewarp::Scenario;
use tidewarp_assign::{Changes, Connections};
use tidewarp_import::{Imported, Provenance};
use tidewarp_traffic::Network;

/// In real trips.
pub fn connected_trips(scenario: &Scenario, changes: &Changes) -> Result<u64> {
    if !Imported::accepts(scenario) {
        return Ok(0);
    }
    let mut with_project = scenario.clone();
    with_project.overrides.push(super::as_override(changes)?);
    let connections = Connections::read::<Imported>(&with_project)?;
    let trips = connections.origins().into_par_iter().map(|origin| connections.from(origin).len() as u64);
    Ok(crate::study::expanded(trips.sum(), Provenance::of(scenario)?.expansion()))
}
