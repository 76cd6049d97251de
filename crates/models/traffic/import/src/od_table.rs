//! How the cells of origin-destination tables become whole trips, whatever their order.

use std::collections::HashMap;

use rayon::prelude::*;
use tidewarp_model::hash::mix;

use crate::demand::{Demand, Journey, Reason, Target, Trip};
use crate::options::Options;
use crate::problem::{InputError, Located, Place, Result};
use crate::profile::Profile;
use crate::roads::{Roads, id_order};
use crate::zoning::{ZoneOrder, Zoning};

/// Far beyond any real demand; it turns a wrong column into an error instead of exhausted memory.
const MOST_TRIPS: f64 = 500e6;
/// Volumes are counted in whole parts of a trip, because sums of fractions depend on their order.
const PARTS: u64 = 1_000_000_000;

pub struct Zone {
    pub id: String,
    /// Where its trips start and end, in equal shares. Never empty.
    pub nodes: Vec<usize>,
}

impl Zone {
    /// Every node, as a zone of its own.
    pub fn for_each_node(roads: &Roads) -> Vec<Self> {
        roads
            .nodes
            .iter()
            .zip(0..)
            .map(|(node, number)| Self { id: node.id.clone(), nodes: vec![number] })
            .collect()
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Cell {
    /// A position among the profiles.
    profile: u32,
    /// The origin and the destination, as [`OdTable::zone`] numbers them.
    ends: [u32; 2],
    parts: u64,
}

/// The sum of any number of tables, under the names that they give their zones.
#[derive(Default)]
pub struct OdTable {
    zones: HashMap<String, u32>,
    /// The names under headings which say that they are nodes. They are numbered along with the zones.
    nodes: HashMap<String, u32>,
    /// For each zone, where it first has any trips.
    first_uses: Vec<Option<Place>>,
    order: ZoneOrder,
    profiles: Vec<Profile>,
    cells: Vec<Cell>,
    /// That of the table being added.
    scale: f64,
    total: f64,
}

impl OdTable {
    /// The cells that follow are multiplied by `scale`, and leave by this profile.
    pub fn begin(&mut self, profile: Profile, scale: f64, options: &Options) {
        self.profiles.push(profile);
        self.scale = scale * options.demand_scale.unwrap_or(1.0) * options.sample.unwrap_or(1.0);
    }

    /// The number for a zone's name.
    pub fn zone(&mut self, id: &str) -> u32 {
        number_for(id, &mut self.zones, &mut self.first_uses)
    }

    /// Skims get the order of the longest such list, and the name of its lookup.
    pub fn order_zones(&mut self, ids: &[String], lookup: Option<&str>) {
        if ids.len() > self.order.ids.len() {
            self.order = ZoneOrder { ids: ids.into(), lookup: lookup.map(String::from) };
        }
    }

    pub fn node(&mut self, id: &str) -> u32 {
        number_for(id, &mut self.nodes, &mut self.first_uses)
    }

    pub fn zone_names(&self) -> impl Iterator<Item = &String> {
        self.zones.keys()
    }

    pub fn node_names(&self) -> impl Iterator<Item = &String> {
        self.nodes.keys()
    }

    pub fn has_trips(&self, zone: &str) -> bool {
        self.zones.get(zone).is_some_and(|&number| self.first_uses[number as usize].is_some())
    }

    /// Overrules the headings, if they all say nodes.
    pub fn take_nodes_for_zones(&mut self) {
        if self.zones.is_empty() {
            self.zones = std::mem::take(&mut self.nodes);
        }
    }

    pub fn add(&mut self, ends: [u32; 2], volume: f64, at: &impl Located) -> Result<()> {
        let trips = volume * self.scale;
        self.total += trips;
        if self.total > MOST_TRIPS {
            let problem = format!("the table passes {MOST_TRIPS} trips here");
            return Err(at.error(problem, "correct the volume, or lower --demand-scale"));
        }
        let parts = (trips * PARTS as f64).round() as u64;
        if parts > 0 {
            for zone in ends {
                self.first_uses[zone as usize].get_or_insert_with(|| at.place());
            }
            self.cells.push(Cell { profile: self.profiles.len() as u32 - 1, ends, parts });
        }
        Ok(())
    }

    /// How many pairs of zones the table being added has more than one cell for.
    pub fn repeated_pairs(&mut self) -> usize {
        let first = self.cells.partition_point(|cell| cell.profile as usize + 1 < self.profiles.len());
        self.cells[first..].par_sort_unstable();
        self.cells[first..].chunk_by(|a, b| a.ends == b.ends).filter(|cells| cells.len() > 1).count()
    }

    /// The zones must be in an order that does not depend on the tables'. `unknown` makes the error for a
    /// name that has trips but is not among them.
    pub fn into_trips(
        mut self,
        mut zones: Vec<Zone>,
        roads: &Roads,
        unknown: impl Fn(Place, &str) -> InputError,
    ) -> Result<Demand> {
        let positions = self.locate(&mut zones, roads);
        let strays =
            self.zones.iter().chain(&self.nodes).filter(|&(_, &number)| positions[number as usize].is_none());
        let strays =
            strays.filter_map(|(id, &number)| Some((number, id, self.first_uses[number as usize].clone()?)));
        if let Some((number, id, place)) = strays.min_by_key(|&(number, ..)| number) {
            return Err(if self.nodes.get(id) == Some(&number) {
                place.error(
                    format!("no node has the node_id `{id}`"),
                    "correct the node, or the column's heading",
                )
            } else {
                unknown(place, id)
            });
        }

        let mut profiles = self.profiles.clone();
        profiles.sort();
        let ranks =
            Vec::from_iter(self.profiles.iter().map(|own| profiles.partition_point(|other| other < own)));
        for cell in &mut self.cells {
            cell.profile = ranks[cell.profile as usize] as u32;
            cell.ends = cell.ends.map(|zone| positions[zone as usize].expect("strays were refused"));
        }
        self.cells.par_sort_unstable();
        let mut demand = whole_trips(&self.cells, &zones, &profiles);
        demand.zoning = Zoning::of(zones, &positions.into_iter().flatten().collect(), self.order, roads);
        Ok(demand)
    }

    /// The position of each name among the zones. A node that is no zone of its own becomes one.
    fn locate(&self, zones: &mut Vec<Zone>, roads: &Roads) -> Vec<Option<u32>> {
        let known: HashMap<String, u32> = zones.iter().map(|zone| zone.id.clone()).zip(0..).collect();
        let mut positions = vec![None; self.first_uses.len()];
        self.zones.iter().for_each(|(id, &number)| positions[number as usize] = known.get(id).copied());
        let mut nodes =
            Vec::from_iter(self.nodes.iter().filter_map(|(id, &number)| Some((id, number, roads.node(id)?))));
        nodes.sort_by_key(|&(id, ..)| id_order(id));
        for (id, number, node) in nodes {
            let own = known.get(id).copied().filter(|&position| zones[position as usize].nodes == [node]);
            positions[number as usize] = own.or_else(|| {
                let id = if known.contains_key(id) { format!("node {id}") } else { id.clone() };
                zones.push(Zone { id, nodes: vec![node] });
                Some(zones.len() as u32 - 1)
            });
        }
        positions
    }
}

fn number_for(id: &str, numbers: &mut HashMap<String, u32>, first_uses: &mut Vec<Option<Place>>) -> u32 {
    numbers.get(id).copied().unwrap_or_else(|| {
        numbers.insert(id.into(), first_uses.len() as u32);
        first_uses.push(None);
        first_uses.len() as u32 - 1
    })
}

/// The cells are sorted, and their ends are positions among the zones.
fn whole_trips(cells: &[Cell], zones: &[Zone], profiles: &[Profile]) -> Demand {
    let mut demand = Demand::default();
    // Rounding the running total, and not each pair, keeps every origin right to within one trip.
    let mut running_total = PARTS / 2;
    for alike in cells.chunk_by(|a, b| (a.profile, a.ends) == (b.profile, b.ends)) {
        let first = running_total / PARTS;
        running_total += alike.iter().map(|cell| cell.parts).sum::<u64>();
        let (numbers, Cell { profile, ends, .. }) = (first..running_total / PARTS, &alike[0]);
        let [origin, destination] = ends.map(|zone| &zones[zone as usize]);
        if ends[0] != ends[1] {
            demand.trips.extend(numbers.map(|number| {
                let pick = |zone: &Zone, draw: u64| zone.nodes[(draw % zone.nodes.len() as u64) as usize];
                let target = Target::Node(pick(destination, mix(number)));
                let journey = Journey { origin: pick(origin, number), class: 0, target };
                Trip { period: profiles[*profile as usize].part_of(number), journey, route: None, leg: None }
            }));
        } else if !numbers.is_empty() {
            demand.skip(Reason::SamePlace, [&origin.id, &destination.id], numbers.end - first, None);
        }
    }
    demand
}
