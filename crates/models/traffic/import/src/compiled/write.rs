//! Writing the compiled form.

use std::collections::HashMap;
use std::hash::Hash;

use bytemuck::{bytes_of, cast_slice};
use rayon::prelude::*;
use serde::Serialize;
use tidewarp_traffic::MAX_DEGREE;
use tidewarp_traffic::rules::Rules;
use xxhash_rust::xxh3::xxh3_64;

use super::partition::partition;
use super::{Header, IntersectionRecord, LinkRecord, MAGIC, SECTIONS, VERSION, put_varint, step_bits};
use crate::demand::{Demand, Period, Trip};
use crate::labels::{IntersectionLabel, StoredLabels};
use crate::layout::Layout;
use crate::roads::Roads;
use crate::zoning::Zoning;

/// The file for a network whose trips all have routes, or the limit that it passes.
pub fn compile(roads: &Roads, demand: &Demand) -> Result<Vec<u8>, String> {
    let graph = Graph::number(roads)?;
    let mut trips: Vec<&Trip> = demand.trips.iter().collect();
    trips.par_sort_by_key(|trip| (graph.lps[trip.journey.origin], trip.period, trip.journey));
    let encode = |node: &usize| {
        let before = |lp| trips.partition_point(|trip| graph.lps[trip.journey.origin] < lp);
        let own = &trips[before(graph.lps[*node])..before(graph.lps[*node] + 1)];
        let route =
            |trip: &&Trip| &demand.routes[trip.route.expect("trips without a route were skipped")][..];
        let batches = own.chunk_by(|a, b| (a.period, a.journey) == (b.period, b.journey));
        let put = |bytes: &mut Vec<u8>, links: &[usize]| {
            let exits_at = |at: u32| graph.leaving[graph.layout.order[at as usize]].into();
            put_route(bytes, graph.lps[*node], links.iter().map(|&link| graph.records[link]), exits_at);
        };
        (
            own.len() as u32,
            Streams::of_origin(batches.map(|batch| (batch[0].period, batch.iter().map(route))), put),
        )
    };
    let origins: Vec<(u32, Streams)> = graph.layout.order.par_iter().map(encode).collect();

    let mut trips_by_link = vec![0; graph.records.len()];
    let routes = trips.iter().filter_map(|trip| Some(&demand.routes[trip.route?]));
    routes.flatten().for_each(|&link| trips_by_link[link] += 1);
    let tiles = partition(graph.lps.len(), &graph.records, &trips_by_link)?;
    let mut tile_members: Vec<u32> = (0..tiles.len() as u32).collect();
    tile_members.sort_by_key(|&lp| tiles[lp as usize]);

    let mut streams = Streams::default();
    let mut intersections = Vec::new();
    let mut next = IntersectionRecord::default();
    for (&node, (own_trips, own)) in graph.layout.order.iter().zip(origins) {
        let location = graph.layout.locations[node].map(|x| x as f32);
        intersections.push(IntersectionRecord {
            location,
            centroid: roads.nodes[node].centroid.into(),
            tile: tiles[graph.lps[node] as usize],
            ..next
        });
        streams.append(own)?;
        next.first_link += u32::from(graph.entering[node]);
        next.first_exit += u32::from(graph.leaving[node]);
        next.first_trip += own_trips;
        [next.departures, next.routes] = streams.ends();
    }
    intersections.push(next);

    let links: Vec<LinkRecord> = graph.link_order.iter().map(|&link| graph.records[link]).collect();
    let mut exits: Vec<u32> = (0..links.len() as u32).collect();
    exits.sort_by_key(|&link| links[link as usize].from);

    let in_order = || graph.link_order.iter().map(|&link| &roads.links[link]);
    let link_ids: Vec<&str> = in_order().map(|link| link.id.as_str()).collect();
    let types = Vec::from_iter(in_order().map(|link| link.facility_type.as_str()));
    let has_types = types.iter().any(|name| !name.is_empty());
    let link_ids = if has_types { compress(&(link_ids, types)) } else { compress(&link_ids) };
    let label = |&node: &usize| IntersectionLabel {
        id: roads.nodes[node].id.clone(),
        position: roads.nodes[node].position,
    };
    let labels = StoredLabels {
        crs: roads.crs.clone(),
        intersections: graph.layout.order.iter().map(label).collect(),
        shapes: in_order().map(|link| link.shape.clone()).collect(),
        streets: in_order().map(|link| link.street.clone()).collect(),
        first_nodes: Vec::new(),
        legs: trips.iter().filter_map(|trip| Some(demand.legs[trip.leg?].clone())).collect(),
    };
    let (mut rules, mut numbers) = (roads.rules.clone(), vec![0; links.len()]);
    graph.link_order.iter().zip(0..).for_each(|(&link, number)| numbers[link] = number);
    rules.links_mut().for_each(|link| *link = numbers[*link as usize]);
    let classes =
        Vec::from_iter(trips.iter().filter(|_| rules.classes.len() > 1).map(|trip| trip.journey.class));
    let sections = [
        cast_slice(&intersections),
        cast_slice(&links),
        cast_slice(&exits),
        cast_slice(&tile_members),
        &streams.departures,
        &streams.routes,
        &link_ids,
        &labels_section(&labels, &demand.zoning.renumbered(&graph.lps, &trips)),
    ];
    let rules = rules_section(&rules);
    let departure_links =
        Vec::from_iter(trips.iter().filter_map(|trip| Some(numbers[demand.departure_links[trip.leg?]])));
    let unrouted = super::Unrouted::all(&demand.unrouted, roads, &graph.lps);
    Ok(seal(sections, [&rules, &classes, cast_slice(&departure_links), cast_slice(&unrouted)]))
}

/// The roads under the numbers that the model uses.
struct Graph {
    layout: Layout,
    /// By node: its number, and the count of links in and out.
    lps: Vec<u32>,
    entering: Vec<u16>,
    leaving: Vec<u16>,
    /// The links in the order of their numbers.
    link_order: Vec<usize>,
    /// In the order of [`Roads::links`].
    records: Vec<LinkRecord>,
}

impl Graph {
    fn number(roads: &Roads) -> Result<Self, String> {
        let layout = Layout::of(roads);
        let mut lps = vec![0; roads.nodes.len()];
        (0..).zip(&layout.order).for_each(|(lp, &node)| lps[node] = lp);
        let mut link_order: Vec<usize> = (0..roads.links.len()).collect();
        link_order.sort_by_key(|&link| {
            let link = &roads.links[link];
            (lps[link.to], lps[link.from], &link.id)
        });

        let (mut entering, mut leaving) = (vec![0; lps.len()], vec![0; lps.len()]);
        let take_place = |counts: &mut [u16], node: usize| {
            counts[node] += 1;
            let crowded = || format!("node `{}` has over {MAX_DEGREE} links", roads.nodes[node].id);
            (usize::from(counts[node]) <= MAX_DEGREE).then_some(counts[node] - 1).ok_or_else(crowded)
        };
        let mut records = vec![bytemuck::Zeroable::zeroed(); link_order.len()];
        for &number in &link_order {
            let link = &roads.links[number];
            records[number] = LinkRecord {
                from: lps[link.from],
                to: lps[link.to],
                exit: take_place(&mut leaving, link.from)?,
                approach: take_place(&mut entering, link.to)?,
                length_m: link.length_m as f32,
                free_flow_ms: (link.free_flow_s * 1000.0).round() as u32,
                capacity: link.capacity as f32,
                lanes: link.lanes as f32,
                signal: link
                    .signal
                    .map_or([0; 3], |signal| [signal.cycle_s, signal.offset_s, signal.green_s]),
                barred: roads.is_unwanted(link).into(),
            };
        }
        Ok(Self { layout, lps, entering, leaving, link_order, records })
    }
}

#[derive(Default)]
pub(super) struct Streams {
    pub departures: Vec<u8>,
    pub routes: Vec<u8>,
}

impl Streams {
    /// Each batch has its period and its trips' routes, and `put` writes one of those.
    pub fn of_origin<Route: Copy + Hash + Eq>(
        batches: impl Iterator<Item = (Period, impl ExactSizeIterator<Item = Route>)>,
        put: impl Fn(&mut Vec<u8>, Route),
    ) -> Self {
        let (mut streams, mut previous) = (Self::default(), 0);
        let mut written = HashMap::new();
        for (Period { start, length }, routes) in batches {
            for value in [start - previous, length, routes.len() as u32] {
                put_varint(&mut streams.departures, value);
            }
            previous = start;
            for route in routes {
                let position = *written.entry(route).or_insert_with(|| {
                    let position = streams.routes.len();
                    put(&mut streams.routes, route);
                    position
                });
                put_varint(&mut streams.departures, position as u32);
            }
        }
        streams
    }

    pub fn append(&mut self, other: Self) -> Result<(), String> {
        self.departures.extend(other.departures);
        self.routes.extend(other.routes);
        // A vehicle counts its way through the routes in bits, and has 32 to count with.
        let fits = self.routes.len() <= u32::MAX as usize / 8 && self.departures.len() <= u32::MAX as usize;
        fits.then_some(()).ok_or_else(|| "the routes pass 512 MiB".into())
    }

    pub fn ends(&self) -> [u32; 2] {
        [self.departures.len() as u32, self.routes.len() as u32]
    }
}

pub(super) fn put_route(
    bytes: &mut Vec<u8>,
    origin: u32,
    links: impl Iterator<Item = LinkRecord> + Clone,
    exits_at: impl Fn(u32) -> u32,
) {
    let destination = links.clone().last().map_or(origin, |last| last.to);
    put_varint(bytes, destination);
    let (mut pending, mut bits) = (0_u32, 0);
    for (at, step) in links.map(|link| (link.from, link.exit + 1)).chain([(destination, 0)]) {
        pending |= u32::from(step) << bits;
        bits += step_bits(exits_at(at));
        while bits >= 8 {
            bytes.push(pending as u8);
            (pending, bits) = (pending >> 8, bits - 8);
        }
    }
    bytes.extend((bits > 0).then_some(pending as u8));
}

pub(super) fn rules_section(rules: &Rules) -> Vec<u8> {
    if *rules == Rules::default() { Vec::new() } else { compress(rules) }
}

pub(super) fn labels_section(labels: &StoredLabels, zoning: &Zoning) -> Vec<u8> {
    compress(&(labels, zoning, &zoning.of_trips))
}

fn compress(value: &impl Serialize) -> Vec<u8> {
    lz4_flex::compress_prepend_size(&postcard::to_stdvec(value).expect("writing to memory cannot fail"))
}

pub(super) fn seal(sections: [&[u8]; SECTIONS], later: [&[u8]; 4]) -> Vec<u8> {
    let mut body = sections.concat();
    for section in later {
        body.extend((section.len() as u64).to_le_bytes());
        body.extend(section);
    }
    let section_bytes = sections.map(|section| section.len() as u64);
    [bytes_of(&Header { magic: MAGIC, version: VERSION, checksum: xxh3_64(&body), section_bytes }), &body]
        .concat()
}
