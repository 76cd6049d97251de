//! The trips that have no route.

use std::collections::{BTreeMap, HashMap};

use super::Check;
use crate::demand::{Demand, Reason, Skipped};
use crate::notes::Notes;
use crate::od_table::Cells;
use crate::problem::{Place, Result};
use crate::reach::Reach;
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

    /// For a sample of a table that is too large to route whole. Its cells show which zones no road joins, and only the
    /// sample shows what banned turns cut off.
    pub fn of_cells(demand: &Demand, roads: &Roads, share: f64) -> Option<Self> {
        let cells: Cells = postcard::from_bytes(&demand.cells).ok()?;
        let zones = &demand.zoning.zones;
        let nodes = Vec::from_iter(
            zones.iter().map(|it| Vec::from_iter(it.intersections.iter().map(|&node| node as usize))),
        );
        let (mut reaches, mut cut_off) = (HashMap::new(), BTreeMap::<[u32; 2], f64>::new());
        let mut routed = 0.0;
        for (class, ends, trips) in cells.totals() {
            let reach = reaches.entry(class).or_insert_with(|| Reach::of(roads, class));
            let [from, to] = ends.map(|zone| &nodes[zone as usize]);
            let is_joined = from.iter().any(|&origin| to.iter().any(|&end| reach.joins([origin, end])));
            *if is_joined { &mut routed } else { cut_off.entry(ends).or_default() } += trips / share;
        }
        let (ends, _) = cut_off.iter().max_by(|one, other| one.1.total_cmp(other.1))?;
        let (unrouted, sampled) = (cut_off.values().sum::<f64>(), Self::of(demand, ""));
        let [origin, destination] = ends.map(|zone| zones[zone as usize].id.clone());
        let example =
            Skipped { reason: Reason::NoRoute, origin, destination, trips: 0, person: None, leg: None };
        (unrouted * share > sampled.unrouted as f64 - 1.0).then_some(Self {
            routed: routed.round() as u64,
            unrouted: unrouted.round() as u64,
            example: Some(example),
            whose: " of the whole table",
        })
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
