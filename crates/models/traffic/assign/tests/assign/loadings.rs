//! Vehicles drive the routes that were planned for them, and iterating brings the gap down.

use std::collections::{BTreeMap, HashMap};

use tidewarp_assign::{
    Admission, BareLoading, ChoosingLoading, Equilibrium, Graph, LinkChange, Loading, Plans, Rule, Runner,
};
use tidewarp_model::{EarlierRun, Model};
use tidewarp_sequential::{Oracle, Sequential};
use tidewarp_traffic::{City, Link, Network, SyntheticTraffic};

use crate::rig::{Memory, town};

#[test]
fn the_first_loading_is_the_plain_run_and_its_total_is_that_of_the_trips() {
    let (mut memory, scenario) = (Memory::default(), town(&["end=08:20"]));
    let mut study = Equilibrium::start(&mut memory, &scenario, Rule::Saving).unwrap();
    let first = study.iterate(&mut memory, study.damping(1)).unwrap().clone();
    let (_, plain) = tidewarp_sequential::run(&SyntheticTraffic::from_scenario(&scenario).unwrap()).unwrap();
    let (_, loaded) =
        tidewarp_sequential::run(&memory.model::<Loading<City>>(&study.full_loading(&first))).unwrap();
    assert!(loaded == plain);

    let trips = || plain[0].chunks(10);
    assert!(first.unfinished > 0);
    assert_eq!(first.unfinished, trips().filter(|trip| trip[9] == 0).count() as u64);
    assert_eq!(first.travel_ms, trips().map(|trip| trip[0] - trip[5]).sum::<u64>());
}

#[test]
fn every_vehicle_drives_its_plan_whether_it_carries_the_route_or_not() {
    let long_trips = [
        "city.intersections=10000",
        "demand.trips=4000",
        "demand.mean_links=90",
        "end=11:00",
        "output.tables=[events]",
    ];
    let mut memory = Memory::default();
    // This rule moves half of the trips at once, and searches find more winding routes than the city gives.
    let mut study = Equilibrium::start(&mut memory, &town(&long_trips), Rule::Msa).unwrap();
    let last =
        [2, 1, 0].map(|left| study.iterate(&mut memory, study.damping(left)).unwrap().clone())[2].clone();
    let (loading, plans) =
        (memory.model::<Loading<City>>(&study.full_loading(&last)), memory.runs().named(&last.plans.id));
    let mut stored_words = 0;
    plans.read(&Plans::tables()[1], EarlierRun::ALL_ROWS, |_| stored_words += 1);
    assert!(stored_words > 50, "{stored_words}");

    let (graph, intersections) = (Graph::new(&loading.network.roads), loading.network.intersections());
    let arcs: HashMap<_, _> = loading
        .network
        .all_links()
        .map(|link| (u64::from(link.id), graph.arc_id(link.from, link.exit)))
        .collect();
    let mut driven = HashMap::<u32, Vec<u32>>::new();
    for event in tidewarp_sequential::run(&loading).unwrap().1[0].chunks(4) {
        driven.entry(event[3] as u32).or_default().push(arcs[&event[2]]);
    }
    let plans = Plans::read(&plans, 0..intersections);
    for (origin, plan) in
        (0..intersections).flat_map(|origin| plans.from(origin).iter().map(move |plan| (origin, plan)))
    {
        let planned: Vec<u32> = graph.follow(origin, plan, &plans).collect();
        assert_eq!(planned.last().map_or(origin, |&arc| graph.arc(arc).to), plan.route.destination);
        assert_eq!(driven.remove(&plan.trip).unwrap_or_default(), planned, "trip {}", plan.trip);
    }
    assert!(driven.is_empty());
}

#[test]
fn both_rules_bring_the_gap_and_the_time_on_the_road_down() {
    for rule in [Rule::Saving, Rule::Msa] {
        let mut memory = Memory::default();
        let mut study = Equilibrium::start(&mut memory, &town(&[]), rule).unwrap();
        for left in (0..25).rev() {
            study.iterate(&mut memory, study.damping(left)).unwrap();
        }
        let [first, .., last] = &study.iterations[..] else { unreachable!() };
        assert!(
            first.gap > 0.2 && last.gap < first.gap / 10.0,
            "{rule:?}: from {} to {}",
            first.gap,
            last.gap
        );
        assert!(
            last.travel_ms < first.travel_ms * 9 / 10 && last.driven_gap().abs() < 0.05,
            "{rule:?}: {last:?}"
        );
    }
}

#[test]
fn the_routes_as_driven_give_the_same_traffic_without_choice() {
    let winding = ["city.intersections=4900", "demand.trips=9000", "demand.mean_links=70", "end=12:00"];
    for overrides in [&[][..], &winding] {
        let mut memory = Memory::default();
        let mut study = Equilibrium::start(&mut memory, &town(overrides), Rule::Saving).unwrap();
        for left in [2, 1, 0] {
            let iteration = study.iterate(&mut memory, study.damping(left)).unwrap().clone();
            assert!(left == 2 || iteration.turns() > 20, "{}", iteration.turns());
            let again = memory.run("again", study.judged_loading(&iteration.plans, 100), &[]).unwrap();
            for (name, total) in again.totals {
                assert_eq!(iteration.loading.totals[&name], total, "{name}, with {left} left");
            }
        }
    }
}

#[test]
fn sparing_choice_turns_fewer_drivers_at_more_forks() {
    let (mut memory, scenario) = (Memory::default(), town(&[]));
    let mut study = Equilibrium::start(&mut memory, &scenario, Rule::Saving).unwrap();
    let first = study.iterate(&mut memory, study.damping(1)).unwrap().clone();
    let [free, sparing] = [false, true].map(|is_sparing| {
        let mut loading = study.judged_loading(&first.plans, 100);
        loading.overrides.push(format!("choice={{yesterday='001-loading',sparing={is_sparing}}}"));
        memory.run("again", loading, &[]).unwrap().totals
    });
    assert!((1..free["turns"]).contains(&sparing["turns"]), "{sparing:?} against {free:?}");
    assert!(sparing["forks"] > free["forks"], "{sparing:?} against {free:?}");
}

#[test]
fn a_loading_that_forgets_keeps_choice_where_an_exit_was_full() {
    let mut memory = Memory::default();
    let mut study = Equilibrium::start(&mut memory, &town(&[]), Rule::Saving).unwrap();
    for left in (0..4).rev() {
        study.iterate(&mut memory, study.damping(left)).unwrap();
    }
    let yesterday = &study.iterations[3].loading.id;
    let [all, kept] = [false, true].map(|forgets| {
        let mut scenario = study.judged_loading(study.plans(), 100);
        scenario.overrides.push(format!("choice={{yesterday='{yesterday}',forgets={forgets}}}"));
        memory.run("today", scenario, &[]).unwrap();
        memory.forks_in("today", 1)
    });
    let full = &all & &memory.forks_in(yesterday, 3);
    assert!(!full.is_empty() && full.is_subset(&kept) && kept.len() < all.len(), "{kept:?} of {all:?}");
}

/// They park beside it, and need none of its usual capacity.
#[test]
fn a_cut_in_capacity_holds_up_the_trips_that_end_on_the_link() {
    const HEADWAY_MS: u32 = 600_000;
    let (mut memory, scenario) = (Memory::default(), town(&["output.tables=[events]"]));
    let mut study = Equilibrium::start(&mut memory, &scenario, Rule::Saving).unwrap();
    let first = study.iterate(&mut memory, study.damping(0)).unwrap().clone();
    let loading = memory.model::<Loading<City>>(&study.full_loading(&first));
    let events = tidewarp_sequential::run(&loading).unwrap().1.remove(0);
    let last_links: BTreeMap<u64, u64> = events.chunks(4).map(|event| (event[3], event[2])).collect();
    let ending_on = |link: &Link| last_links.values().filter(|&&last| last == u64::from(link.id)).count();
    let link = loading.network.all_links().max_by_key(ending_on).unwrap();

    let cut = [(link.id, LinkChange { headway_ms: HEADWAY_MS, ..LinkChange::of(&link) })].into();
    let project = study.branch(&mut memory, "project", &cut).unwrap();
    let loading = memory.model::<Loading<City>>(&project.full_loading(&first));
    let events = tidewarp_sequential::run(&loading).unwrap().1.remove(0);
    let exits =
        Vec::from_iter(events.chunks(4).filter(|event| event[2] == u64::from(link.id)).map(|event| event[0]));
    let least_ms = u64::from(HEADWAY_MS - 2 * link.headway_ms);
    assert!(exits.len() > 3 && exits.windows(2).all(|pair| pair[1] - pair[0] >= least_ms), "{exits:?}");
}

/// A checkpoint can come only between ticks.
#[test]
fn desks_take_turns_and_every_plan_is_written_once() {
    let (mut memory, scenario) = (Memory::default(), town(&[]));
    let mut study = Equilibrium::start(&mut memory, &scenario, Rule::Saving).unwrap();
    let first = study.iterate(&mut memory, study.damping(1)).unwrap().clone();
    let keys = "loading='001-loading',rule='saving',step=5120,draw=0,settles=false,hears_all=true";
    let replanning = format!("replanning={{{keys},desks=23,plans='first-plans',sample_one_in=9}}");
    memory.run("witnessed", town(&[&replanning]), &[]).unwrap();
    let scenario = town(&[&format!("admission={{{keys},desks=23,plans='witnessed'}}")]);
    let (run, mut plans) = (memory.run("shared", scenario.clone(), &[]).unwrap(), 0);
    memory.runs().named("shared").read(&Plans::tables()[0], EarlierRun::ALL_ROWS, |_| plans += 1);
    assert_eq!(plans, first.trips);
    assert!(run.total("switched").unwrap() > first.switched / 2);

    let model = memory.model::<Admission<City>>(&scenario);
    let mut oracle = Oracle::new(&model).unwrap();
    let by_tick = [(); 3].map(|()| {
        let before = oracle.outcome().events;
        assert!(oracle.advance(1).unwrap());
        oracle.outcome().events - before
    });
    assert!(by_tick.iter().all(|sittings| (7 * 32..=8 * 64).contains(sittings)), "{by_tick:?}");
}

#[test]
fn a_bare_loading_has_the_rows_of_the_general_one_and_leaves_projects_to_that() {
    let mut memory = Memory::default();
    let mut study = Equilibrium::start(&mut memory, &town(&[]), Rule::Saving).unwrap();
    let first = study.iterate(&mut memory, study.damping(0)).unwrap().clone();
    for is_sparing in [false, true] {
        let mut scenario = study.judged_loading(&first.plans, 100);
        scenario.overrides.push(format!("choice={{yesterday='{}',sparing={is_sparing}}}", first.loading.id));
        assert!(BareLoading::accepts(&scenario));
        let (outcome, rows) = tidewarp_sequential::run(&memory.model::<BareLoading>(&scenario)).unwrap();
        let general = tidewarp_sequential::run(&memory.model::<ChoosingLoading<City>>(&scenario)).unwrap();
        assert!(outcome.totals == general.0.totals && rows == general.1);
        let turns = &rows[4];
        assert!(!turns.is_empty());
        scenario.overrides.push("project='{}'".into());
        assert!(!BareLoading::accepts(&scenario));
    }
}
