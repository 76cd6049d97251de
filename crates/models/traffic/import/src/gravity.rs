//! Made-up demand for a network that has none: places with more streets exchange more trips, and fewer the
//! longer the drive between them.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use crate::demand::{Demand, Period};
use crate::notes::Notes;
use crate::od_table::{OdTable, Zone};
use crate::options::Options;
use crate::problem::{Place, Result};
use crate::profile::Profile;
use crate::roads::{Link, Roads, bounds};
use crate::routing::Trees;
use crate::stranded::reached_by_all;

/// Each such time on empty roads makes a place less attractive by a factor of e.
const DETERRENCE_S: f64 = 600.0;
/// The map is cut into a grid of zones, with about this many nodes in each, up to a limit.
const NODES_IN_A_ZONE: usize = 12;
const MOST_ZONES_ACROSS: usize = 20;
/// Trips do not start or end on a faster road.
const FASTEST_STREET_KPH: f64 = 85.0;

pub fn demand(trips: f64, roads: &Roads, options: &Options, notes: &mut Notes) -> Result<Demand> {
    let (zones, place) = (zones(roads), Place::whole(&options.path));
    let trees = Trees::new(roads, roads.links.iter().map(Link::empty_s));
    let pulls_from = |origin: &Zone| {
        let seconds = trees.seconds_from(origin.nodes[0]);
        let pull = |other: &Zone| {
            let masses = if other.id == origin.id { 0 } else { origin.nodes.len() * other.nodes.len() };
            masses as f64 * libm::exp(-f64::from(seconds(other.nodes[0])) / DETERRENCE_S)
        };
        Vec::from_iter(zones.iter().map(pull))
    };
    let pulls: Vec<Vec<f64>> = zones.par_iter().map(pulls_from).collect();
    let total: f64 = pulls.iter().flatten().sum();
    if !total.is_normal() {
        let problem =
            "a gravity model needs two connected places, as centroids or as streets with coordinates";
        return Err(place.error(problem, "give a table of trips with --demand"));
    }

    let profile = Profile::new(options.period.unwrap_or(Period::MORNING), &options.profile);
    let mut table = OdTable::default();
    table.begin(
        profile.map_err(|problem| place.clone().error(problem, "correct --profile"))?,
        trips / total,
        options,
    );
    let numbers = Vec::from_iter(zones.iter().map(|zone| table.zone(&zone.id)));
    for (&origin, row) in numbers.iter().zip(&pulls) {
        numbers.iter().zip(row).try_for_each(|(&other, &pull)| table.add([origin, other], pull, &place))?;
    }
    notes.remark(format!(
        "THE DEMAND IS MADE UP, by a gravity model over {} zones. It says nothing of real traffic (--demand)",
        zones.len()
    ));
    table.into_trips(zones, roads, |_, id| unreachable!("zone {id} was made here"))
}

/// The centroids if there are any, and otherwise the squares of a grid.
fn zones(roads: &Roads) -> Vec<Zone> {
    let mut centroids = Zone::for_each_node(roads);
    centroids.retain(|zone| roads.nodes[zone.nodes[0]].centroid);
    if centroids.len() > 1 {
        return centroids;
    }
    let is_street = |link: &&Link| 3.6 * link.length_m <= FASTEST_STREET_KPH * link.free_flow_s;
    let reached = reached_by_all(roads);
    let starts = roads.links.iter().filter(is_street).map(|link| link.from);
    let nodes: BTreeSet<usize> = starts.filter(|&node| reached[node]).collect();
    let placed = || nodes.iter().filter_map(|&node| Some((node, roads.nodes[node].position?)));
    let [low, high] = bounds(placed().map(|(_, position)| position));
    let across = (nodes.len() / NODES_IN_A_ZONE).isqrt().clamp(2, MOST_ZONES_ACROSS);
    let mut squares = BTreeMap::<usize, Vec<usize>>::new();
    for (node, position) in placed() {
        let share = |axis: usize| (position[axis] - low[axis]) / (high[axis] - low[axis]);
        let [column, row] = [0, 1].map(|axis| ((share(axis) * across as f64) as usize).min(across - 1));
        squares.entry(row * across + column).or_default().push(node);
    }
    (1..).zip(squares.into_values()).map(|(id, nodes)| Zone { id: format!("{id}"), nodes }).collect()
}
