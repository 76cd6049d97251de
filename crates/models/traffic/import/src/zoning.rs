//! The zones of a demand model, as skims must give them back: all of them, in its order.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use tidewarp_model::LpId;

use crate::demand::Trip;
use crate::od_table::Zone;
use crate::roads::{Roads, id_order};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Zoning {
    pub zones: Vec<ZoneLabel>,
    /// The name of the OMX lookup that gave their ids.
    pub lookup: Option<String>,
    /// By trip: the positions of the zones that it leaves and goes to. It is kept only if some zones share a node.
    #[serde(skip)]
    pub(crate) of_trips: Vec<[u32; 2]>,
}

/// Tells which zones a trip joins.
#[derive(Default)]
pub struct TripZones {
    of_trips: Vec<[u32; 2]>,
    /// `None` for an intersection that is in several.
    at: HashMap<LpId, Option<u32>>,
}

impl TripZones {
    /// Positions in [`Zoning::zones`], for the trip with this number and these ends. Its clones have the same.
    pub fn of(&self, trip: u32, ends: [LpId; 2]) -> [Option<u32>; 2] {
        match (trip as usize).checked_rem(self.of_trips.len()).filter(|_| trip < crate::FIRST_ADDED_TRIP) {
            Some(original) => self.of_trips[original].map(Some),
            None => ends.map(|end| self.only_one_at(end)),
        }
    }

    /// `None` for an intersection that is in no zone, or in several.
    pub fn only_one_at(&self, intersection: LpId) -> Option<u32> {
        self.at.get(&intersection).copied().flatten()
    }

    pub fn shares_a_node(&self, zone: &ZoneLabel) -> bool {
        zone.intersections.iter().any(|&intersection| self.only_one_at(intersection).is_none())
    }

    /// If not, trips at a shared node have no zone. That is so before version 10 of the compiled file.
    pub fn are_listed(&self) -> bool {
        !self.of_trips.is_empty()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ZoneLabel {
    pub id: String,
    /// Where its trips start and end, in equal shares. None for a matrix's zone that the network lacks.
    pub intersections: Vec<LpId>,
}

/// The order in which a matrix or a list gives its zones.
#[derive(Default)]
pub struct ZoneOrder {
    pub ids: Vec<String>,
    pub lookup: Option<String>,
}

impl Zoning {
    pub fn trip_zones(&self) -> TripZones {
        let mut at = HashMap::new();
        for (zone, number) in self.zones.iter().zip(0..) {
            for &intersection in &zone.intersections {
                at.entry(intersection).or_insert(Some(number)).take_if(|other| *other != number);
            }
        }
        TripZones { of_trips: self.of_trips.clone(), at }
    }

    /// `named` are the positions of the zones that the tables name. Intersections are numbered as the roads' nodes.
    pub(crate) fn of(zones: Vec<Zone>, named: &HashSet<u32>, order: ZoneOrder, roads: &Roads) -> Self {
        let is_node = |zone: &Zone| matches!(zone.nodes[..], [node] if roads.nodes[node].id == zone.id);
        let is_declared = |zone: &Zone| {
            let node = &roads.nodes[zone.nodes[0]];
            node.centroid || node.zone.as_ref() == Some(&zone.id)
        };
        let is_wanted = |(zone, at): &(Zone, u32)| named.contains(at) || !is_node(zone) || is_declared(zone);
        let mut zones = Vec::from_iter(zones.into_iter().zip(0..).filter(is_wanted).map(|(zone, _)| zone));
        let mut ids = HashSet::<_>::from_iter(zones.iter().map(|zone| zone.id.clone()));
        if zones.iter().all(is_node) {
            let centroids = Zone::for_each_node(roads).into_iter().filter(is_declared);
            zones.extend(centroids.filter(|zone| ids.insert(zone.id.clone())));
        }
        // The file of nodes has an order of zones only if it has one row for each.
        if zones.iter().all(|zone| zone.nodes.len() == 1 && is_declared(zone)) {
            zones.sort_by_key(|zone| roads.row_of(zone.nodes[0]));
        } else {
            zones.sort_by(|one, other| id_order(&one.id).cmp(&id_order(&other.id)));
        }
        let absent = order.ids.iter().filter(|id| ids.insert(id.to_string()));
        zones.extend(absent.map(|id| Zone { id: id.clone(), nodes: Vec::new() }));
        let ranks = HashMap::<_, _>::from_iter(order.ids.iter().zip(0..));
        zones.sort_by_key(|zone| ranks.get(&zone.id).copied().unwrap_or(usize::MAX));
        let label = |Zone { id, nodes }| ZoneLabel {
            id,
            intersections: nodes.into_iter().map(|node| node as LpId).collect(),
        };
        Self { zones: zones.into_iter().map(label).collect(), lookup: order.lookup, of_trips: Vec::new() }
    }

    /// The same zones, on the intersections that `lps` gives for each node, and for these trips. Those of a zone are in order.
    pub(crate) fn renumbered(&self, lps: &[LpId], trips: &[&Trip]) -> Self {
        let mut zones = self.zones.clone();
        for ZoneLabel { intersections, .. } in &mut zones {
            intersections.iter_mut().for_each(|node| *node = lps[*node as usize]);
            intersections.sort_unstable();
        }
        let mut zoning = Self { zones, lookup: self.lookup.clone(), of_trips: Vec::new() };
        if zoning.trip_zones().at.values().any(Option::is_none) {
            let batches = trips.chunk_by(|a, b| (a.period, a.journey) == (b.period, b.journey));
            zoning.of_trips = batches.flat_map(in_turns).collect();
        }
        zoning
    }

    /// For a compiled file that has one node for each zone, and no order.
    pub(crate) fn of_first_nodes(mut zones: Vec<(String, LpId)>) -> Self {
        zones.sort_by_key(|(id, _)| id.parse::<i64>().ok());
        let label = |(id, intersection)| ZoneLabel { id, intersections: vec![intersection] };
        Self { zones: zones.into_iter().map(label).collect(), ..Self::default() }
    }
}

/// The zones of trips that are otherwise alike. They leave one after another, so each pair is spread evenly among them.
fn in_turns(batch: &[&Trip]) -> Vec<[u32; 2]> {
    let mut pairs = Vec::from_iter(batch.iter().filter_map(|trip| trip.zones));
    pairs.sort_unstable();
    let mut placed = Vec::new();
    for alike in pairs.chunk_by(|one, next| one == next) {
        placed.extend((0..alike.len()).map(|place| ((place as f64 + 0.5) / alike.len() as f64, alike[0])));
    }
    placed.sort_by(|one, other| one.0.total_cmp(&other.0));
    placed.into_iter().map(|(_, pair)| pair).collect()
}
