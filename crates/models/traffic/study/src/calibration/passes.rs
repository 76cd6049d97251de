//! Which counts each trip is part of, on its route in a loading.

use std::cell::RefCell;
use std::collections::HashMap;

use anyhow::Result;
use tidewarp::{EarlierRun, Model, Scenario, Time};
use tidewarp_assign::{ArcId, Graph, Iteration, Loading, Plans, Router, Runner, Start};
use tidewarp_import::{Imported, ImportedTrips};
use tidewarp_traffic::link_stats_table;

use super::{InRound, counted_loading};
use crate::counts::{Counts, Volumes};
use crate::names::roads_of;

/// For each of the study's trips, what the last copy of it did.
pub struct Driven {
    /// The counts that it passed.
    pub passes: Vec<Box<[u32]>>,
    /// The exits of its route.
    pub routes: Vec<Box<[u16]>>,
}

/// Reads a round's routes into `driven`.
/// `parents` has the trip that each of the round's copies. Gives the vehicles that the round has for each count.
pub fn read(
    runner: &mut InRound,
    (scenario, parents): &(Scenario, Vec<u32>),
    last: &Iteration,
    counts: &Counts,
    trips: &ImportedTrips,
    driven: &mut Driven,
) -> Result<Vec<f64>> {
    let roads = roads_of(scenario)?;
    let loading = counted_loading(scenario, last, roads.bin_ms);
    let counted = runner.run("counts", loading.clone(), &[&last.plans])?;
    let (check_stop, chain) = (runner.0.chain.stop_check(), &mut runner.0.chain);
    let mut volumes = Volumes::new(counts);
    chain.fetch(&counted.id)?.read(&link_stats_table(), EarlierRun::ALL_ROWS, |row| volumes.add(row));

    let graph = Graph::new(&Loading::<Imported>::from_scenario(&loading)?.network.roads);
    let router = Router::read(&chain.fetch(&last.loading.id)?, graph);
    let plans = Plans::read(&chain.fetch(&last.plans.id)?, 0..roads.intersections);
    let mut on_link = HashMap::<u32, Vec<u32>>::new();
    for (count, number) in counts.all.iter().zip(0..) {
        count.links.iter().for_each(|&link| on_link.entry(link).or_default().push(number));
    }
    let on_arc =
        Vec::from_iter((0..router.graph.arcs() as ArcId).map(|arc| on_link.get(&router.graph.link(arc))));

    // For each count: the trips of its class, and of all, that the routes' times put there.
    let mut routed = vec![[0.0_f64; 2]; counts.all.len()];
    for (origin, plan) in
        (0..roads.intersections).flat_map(|lp| plans.from(lp).iter().map(move |plan| (lp, plan)))
    {
        check_stop()?;
        let (parent, arcs) =
            (parents[plan.trip as usize] as usize, Vec::from_iter(router.graph.follow(origin, plan, &plans)));
        let (trip, mut own) = (&trips.all[parent], Vec::new());
        for (arc, left) in leavings(&router, Start::new(origin, trip.class, plan.time), &arcs) {
            for &number in on_arc[arc as usize].into_iter().flatten() {
                let (count, [of_class, of_all]) =
                    (&counts.all[number as usize], &mut routed[number as usize]);
                if count.covers(left) && roads.span.contains(&left) {
                    own.extend(count.classes.has(trip.class).then_some(number));
                    (*of_class, *of_all) =
                        (*of_class + f64::from(count.classes.has(trip.class)), *of_all + 1.0);
                }
            }
        }
        driven.passes[parent] = own.into();
        let tails = [origin].into_iter().chain(arcs.iter().map(|&arc| router.graph.arc(arc).to));
        driven.routes[parent] =
            arcs.iter().zip(tails).map(|(arc, tail)| (arc - router.graph.arc_id(tail, 0)) as u16).collect();
    }
    [&counted, &last.loading, &last.plans].iter().try_for_each(|run| chain.keep_only_here(&run.id))?;
    // A link's rows do not tell classes apart.
    let share = |[of_class, of_all]: [f64; 2]| if of_all > 0.0 { of_class / of_all } else { 1.0 };
    Ok(volumes.by_count().into_iter().zip(routed).map(|(volume, routed)| volume * share(routed)).collect())
}

/// When a trip leaves each link of its route.
fn leavings(router: &Router, start: Start, arcs: &[ArcId]) -> Vec<(ArcId, Time)> {
    let left = RefCell::new(Vec::with_capacity(arcs.len()));
    let clock = |arc, elapsed_ms| {
        let elapsed_ms = router.after(arc, start.depart, elapsed_ms);
        left.borrow_mut().push((arc, start.depart + Time::from(elapsed_ms)));
        elapsed_ms
    };
    router.graph.cost_of(Start { caution_ms: 0, ..start }, arcs.iter().copied(), clock);
    let mut left = left.into_inner();
    // One who is delayed into a ban drives on.
    for &arc in &arcs[left.len()..] {
        let elapsed_ms = left.last().map_or(0, |&(_, time)| (time - start.depart) as u32);
        left.push((arc, start.depart + Time::from(router.after(arc, start.depart, elapsed_ms))));
    }
    left
}
