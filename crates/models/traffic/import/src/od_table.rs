//! How the rows of an origin-destination table become whole trips, whatever their order.

use tidewarp_model::hash::mix;

use crate::demand::{Demand, Journey, Period, Reason, Target, Trip};
use crate::options::Options;
use crate::problem::{Located, Result};

/// Far beyond any real demand; it turns a wrong column into an error instead of exhausted memory.
const MOST_TRIPS: f64 = 500e6;
/// Volumes are counted in whole parts of a trip, because sums of fractions depend on their order.
const PARTS: u64 = 1_000_000_000;

pub struct Zone {
    pub id: String,
    /// Where its trips start and end, in equal shares. Never empty.
    pub nodes: Vec<usize>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Cell {
    period: Period,
    /// The origin's and the destination's positions among the zones.
    ends: [u32; 2],
    parts: u64,
}

pub struct OdTable {
    zones: Vec<Zone>,
    /// For each zone, whether any row names it.
    named: Vec<bool>,
    cells: Vec<Cell>,
    scale: f64,
    total: f64,
}

impl OdTable {
    /// The zones must be in an order that does not depend on the table's.
    pub fn new(zones: Vec<Zone>, options: &Options) -> Self {
        let scale = options.demand_scale.unwrap_or(1.0) * options.sample.unwrap_or(1.0);
        Self { named: vec![false; zones.len()], zones, cells: Vec::new(), scale, total: 0.0 }
    }

    pub fn add(&mut self, ends: [usize; 2], period: Period, volume: f64, at: &impl Located) -> Result<()> {
        let trips = volume * self.scale;
        self.total += trips;
        if self.total > MOST_TRIPS {
            let problem = format!("the table passes {MOST_TRIPS} trips here");
            return Err(at.error(problem, "correct the volume, or lower --demand-scale"));
        }
        ends.iter().for_each(|&zone| self.named[zone] = true);
        let (ends, parts) = (ends.map(|zone| zone as u32), (trips * PARTS as f64).round() as u64);
        self.cells.extend((parts > 0).then_some(Cell { period, ends, parts }));
        Ok(())
    }

    pub fn into_trips(mut self) -> Demand {
        self.cells.sort_unstable();
        let named = self.zones.iter().zip(self.named).filter(|(_, named)| *named);
        let zones = named.map(|(zone, _)| (zone.id.clone(), zone.nodes[0])).collect();
        let mut demand = Demand { zones, ..Demand::default() };
        // Rounding the running total, and not each pair, keeps every origin right to within one trip.
        let mut running_total = PARTS / 2;
        for alike in self.cells.chunk_by(|a, b| (a.period, a.ends) == (b.period, b.ends)) {
            let first = running_total / PARTS;
            running_total += alike.iter().map(|cell| cell.parts).sum::<u64>();
            let (numbers, Cell { period, ends, .. }) = (first..running_total / PARTS, &alike[0]);
            let [origin, destination] = ends.map(|zone| &self.zones[zone as usize]);
            if ends[0] != ends[1] {
                demand.trips.extend(numbers.map(|number| {
                    let pick = |zone: &Zone, draw: u64| zone.nodes[(draw % zone.nodes.len() as u64) as usize];
                    let target = Target::Node(pick(destination, mix(number)));
                    let journey = Journey { origin: pick(origin, number), target };
                    Trip { period: *period, journey, route: None, leg: None }
                }));
            } else if !numbers.is_empty() {
                demand.skip(Reason::SamePlace, [&origin.id, &destination.id], numbers.end - first, None);
            }
        }
        demand
    }
}
