//! Iterations of only the trips near jams, against the raw tables and against iterations of all trips.

use std::collections::{BTreeMap, BTreeSet};

use tidewarp_assign::{Damping, Equilibrium, FinishedRun, Graph, Loading, Plans, Rule, WHOLE_STEP};
use tidewarp_model::{EarlierRun, LpId};
use tidewarp_traffic::{City, delay_tables};

use crate::rig::{Memory, town};

/// A third of the trips come near it.
const ONE_JAM: [&str; 10] = [
    "city.intersections=10000",
    "demand.trips=40000",
    "demand.mean_links=10",
    "demand.hotspot.0.radius=0.001",
    "demand.hotspot.0.path.0.x=0.75",
    "demand.hotspot.0.path.0.y=0.55",
    "demand.hotspot.0.path.0.share=0.15",
    "demand.hotspot.0.path.1.share=0.15",
    "demand.hotspot.1.path.0.share=0",
    "incident.0.radius=0.02",
];

fn damping(storage_percent: u32, keeps_to_jams: bool) -> Damping {
    Damping { step: 6 * WHOLE_STEP, storage_percent, eases_if_locked: false, keeps_to_jams }
}

/// Lets go of runs as a study does, so that a later run fails if it reads one.
fn iterate(study: &mut Equilibrium, memory: &mut Memory, damping: Damping) {
    study.iterate(memory, damping).unwrap();
    study.spent().into_iter().for_each(|run| memory.forget(run));
}

/// By trip, the intersections of its route.
fn routes(memory: &Memory, graph: &Graph, run: &FinishedRun) -> BTreeMap<u32, Vec<LpId>> {
    let plans = &Plans::read(&memory.runs().named(&run.id), 0..graph.intersections());
    let from = |origin| {
        plans.from(origin).iter().map(move |plan| {
            let onward = graph.follow(origin, plan, plans).map(|arc| graph.arc(arc).to);
            (plan.trip, [origin].into_iter().chain(onward).collect())
        })
    };
    (0..graph.intersections()).flat_map(from).collect()
}

#[test]
fn the_trips_near_jams_come_down_the_ladder_alone_and_end_where_all_would() {
    for draw in 0..std::env::var("DRAWS").map_or(1, |draws| draws.parse().unwrap()) {
        let seed = format!("seed={draw}");
        let scenario = town(&[&[&*seed], &ONE_JAM[..]].concat());
        let mut memory = Memory::default();
        let mut study = Equilibrium::start(&mut memory, &scenario, Rule::Saving).unwrap();
        (0..2).for_each(|_| iterate(&mut study, &mut memory, damping(800, false)));
        let (mut of_all, mut plainly, whole) = (study.clone(), memory.clone(), study.iterations[1].clone());
        let graph = Graph::new(&memory.model::<Loading<City>>(&study.full_loading(&whole)).network.roads);
        let (before, mut jammed) = (routes(&memory, &graph, study.plans()), BTreeSet::new());
        memory.runs().named(&whole.loading.id).read(&delay_tables()[0], EarlierRun::ALL_ROWS, |row| {
            let arc = graph.arc(graph.arc_id(row[2] as LpId, row[3] as u16));
            jammed.extend((row[5] > u64::from(arc.empty_ms) + 180_000).then_some(arc.to));
        });

        for storage_percent in [300, 130, 100] {
            iterate(&mut study, &mut memory, damping(storage_percent, true));
            iterate(&mut of_all, &mut plainly, damping(storage_percent, false));
            let [own, right] = [&study, &of_all].map(|it| it.iterations.last().unwrap());
            assert!(!own.is_of_the_real_network() && own.traversals < right.traversals / 2, "draw {draw}");
            assert_eq!((own.trips, own.unfinished), (right.trips, right.unfinished), "draw {draw}");
            assert!((own.vehicle_hours() / right.vehicle_hours() - 1.0).abs() < 0.005, "draw {draw}");
        }
        let forks = memory.forks_in(&study.iterations[4].loading.id, 1);
        assert!(jammed.iter().all(|&at| forks.contains(&at.into())), "draw {draw}");
        let near = routes(&memory, &graph, study.plans());
        let left_out = || before.iter().filter(|(trip, _)| !near.contains_key(trip));
        assert!(!jammed.is_empty() && left_out().flat_map(|it| it.1).all(|at| !jammed.contains(at)));
        assert!(near.iter().any(|(trip, route)| before[trip] != *route), "draw {draw}");

        iterate(&mut study, &mut memory, damping(100, false));
        iterate(&mut of_all, &mut plainly, damping(100, false));
        let [own, right] = [&study, &of_all].map(|it| it.iterations.last().unwrap());
        let expected = BTreeMap::from_iter(left_out().chain(&near).map(|(&trip, it)| (trip, it.clone())));
        assert!(routes(&memory, &graph, own.first_plans()) == expected, "draw {draw}");
        assert!(own.is_of_the_real_network());
        assert!((own.vehicle_hours() / right.vehicle_hours() - 1.0).abs() < 0.005, "draw {draw}");
        let held = [own.first_plans(), &own.plans, &own.loading, own.next_plans()].map(|run| run.id.clone());
        assert_eq!(memory.held(), held.into(), "draw {draw}");
    }
}
