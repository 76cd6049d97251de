//! The trips that have no route.

use super::Check;
use crate::demand::{Demand, Reason, Skipped};
use crate::notes::Notes;
use crate::problem::{Place, Result};
use crate::roads::Roads;

/// More trips than this share are dropped only if the user accepts it.
const MOST_UNROUTED: f64 = 0.02;

pub struct Routing {
    routed: u64,
    unrouted: u64,
    /// The pair with most trips that have none.
    example: Option<Skipped>,
    /// Says which trips these are, if not the imported ones.
    whose: &'static str,
}

impl Routing {
    pub fn of(demand: &Demand, whose: &'static str) -> Self {
        let rows = || demand.skipped.iter().filter(|row| row.reason == Reason::NoRoute);
        Self {
            routed: demand.trips.len() as u64,
            unrouted: rows().map(|row| row.trips).sum(),
            example: rows().max_by_key(|row| row.trips).cloned(),
            whose,
        }
    }

    pub fn check(&self, roads: &Roads, place: &Place, notes: &mut Notes) -> Result<()> {
        let Self { routed, unrouted, example: Some(Skipped { origin, destination, .. }), whose } = self
        else {
            return Ok(());
        };
        let all = unrouted + routed;
        if *unrouted as f64 > MOST_UNROUTED * all as f64 {
            let problem = format!(
                "{unrouted} of the {all} trips{whose} have no route, such as those from `{origin}` to `{destination}`"
            );
            let mut fix =
                String::from("check that the roads are connected, run both ways and are open to cars");
            if roads.nodes.iter().any(|node| node.centroid) {
                fix += "; if the zones are ordinary junctions that traffic drives through, give --centroids none";
            }
            notes.doubt(Check::Routes, place.clone().error(problem + &notes.links_left_out(), fix))?;
        }
        notes.unused(format!("{unrouted} trips{whose} that have no route"));
        Ok(())
    }
}
