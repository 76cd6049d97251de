//! `routes/`: every trip with the links that it drove. Its parts are made on all cores.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use arrow_array::builder::{Int64Builder, ListBuilder};
use rayon::prelude::*;
use tidewarp::{EarlierRun, LpId, Time};
use tidewarp_assign::{Graph, Plans, Walks};
use tidewarp_results::{Writer, part_name};

use super::parquet_file::{Columns, column, encode_numbers};

/// A part ends with the first block of origins that brings it to so many routes.
const ORIGINS_IN_A_BLOCK: u32 = 64;
const ROUTES_IN_A_PART: usize = 500_000;
const ORIGINS_COUNTED_AT_A_TIME: u32 = 64 * ORIGINS_IN_A_BLOCK;

/// What the plans hold, in brief.
pub struct Census {
    /// The origins of each part.
    parts: Vec<Range<LpId>>,
    /// Those in which trips depart, counted from the start.
    pub minutes: BTreeSet<Time>,
}

impl Census {
    pub fn of(plans: &EarlierRun, intersections: u32, start: Time) -> Self {
        let count = |origins: Range<LpId>| {
            let (plans, mut minutes) = (Plans::read(plans, origins.clone()), BTreeSet::new());
            for origin in origins.clone() {
                let mut own = Vec::from_iter(
                    plans.from(origin).iter().map(|it| it.time.saturating_sub(start) / 60_000),
                );
                own.dedup();
                minutes.extend(own);
            }
            let trips = |block: Range<LpId>| (block.end, block.map(|it| plans.from(it).len()).sum::<usize>());
            (Vec::from_iter(blocks(origins, ORIGINS_IN_A_BLOCK).map(trips)), minutes)
        };
        let shares = Vec::from_iter(blocks(0..intersections, ORIGINS_COUNTED_AT_A_TIME));
        let (counts, minutes): (Vec<_>, Vec<_>) = shares.into_par_iter().map(count).unzip();
        let (mut parts, mut first, mut routes) = (Vec::new(), 0, 0);
        for (end, trips) in counts.into_iter().flatten() {
            routes += trips;
            if routes >= ROUTES_IN_A_PART || end == intersections {
                parts.push(first..end);
                (first, routes) = (end, 0);
            }
        }
        Self { parts, minutes: minutes.into_iter().flatten().collect() }
    }
}

pub fn write_routes(folder: &Writer, graph: &Graph, plans: &EarlierRun, census: &Census) -> Result<()> {
    // The first part makes their folder.
    let folder = Mutex::new(folder);
    census.parts.par_iter().with_max_len(1).enumerate().try_for_each(|(number, origins)| {
        let batches =
            blocks(origins.clone(), ORIGINS_IN_A_BLOCK).map(|block| routes_from(block, graph, plans));
        let (name, parquet) = (Path::new("routes").join(part_name(number)), encode_numbers(batches)?);
        Ok(folder.lock().expect("writing does not panic").write(name, &parquet)?)
    })
}

fn routes_from(origins: Range<LpId>, graph: &Graph, plans: &EarlierRun) -> Columns {
    let plans = Plans::read(plans, origins.clone());
    let trips =
        Vec::from_iter(origins.flat_map(|origin| plans.from(origin).iter().map(move |plan| (origin, plan))));
    let (walks, mut links) = (Walks::of_plans(graph, trips.iter().copied(), &plans), Vec::new());
    let all = (0..trips.len()).map(|number| walks.route(number).len()).sum();
    let mut routes = ListBuilder::with_capacity(Int64Builder::with_capacity(all), trips.len());
    for number in 0..trips.len() {
        links.clear();
        links.extend(walks.route(number).iter().map(|&arc| i64::from(graph.link(arc))));
        routes.values().append_slice(&links);
        routes.append(true);
    }
    vec![
        column("trip", &trips, |(_, plan)| plan.trip),
        column("origin", &trips, |&(origin, _)| origin),
        column("destination", &trips, |(_, plan)| plan.route.destination),
        column("depart", &trips, |(_, plan)| plan.time as i64),
        ("links", Arc::new(routes.finish()) as _),
    ]
}

fn blocks(all: Range<LpId>, size: u32) -> impl Iterator<Item = Range<LpId>> {
    all.clone().step_by(size as usize).map(move |first| first..all.end.min(first.saturating_add(size)))
}
