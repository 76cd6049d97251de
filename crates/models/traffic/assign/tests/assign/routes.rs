//! The router, against a plain time-dependent Dijkstra. `benchmarks/check-gap.py` does the same for any study.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidewarp_assign::{
    Equilibrium, Graph, Journey, Landmarks, Loading, Plans, Router, Rule, Runner, Search, Start, TravelTimes,
    Walks, judged_loading,
};
use tidewarp_model::ColumnKind::{U32, U64};
use tidewarp_model::{EarlierRun, LpId, Table, Time};
use tidewarp_router::{Atlas, Entrances, Fan, Hierarchy, Wish, contract};
use tidewarp_traffic::City;

use crate::rig::{Memory, town};

/// The router for the town's first loading, and the plans that were driven.
fn jammed_town() -> (Router, Plans) {
    let mut memory = Memory::default();
    let mut study = Equilibrium::start(&mut memory, &town(&["end=08:40"]), Rule::Saving).unwrap();
    let first = study.iterate(&mut memory, study.damping(1)).unwrap().clone();
    let graph = Graph::new(&memory.model::<Loading<City>>(&study.full_loading(&first)).network.roads);
    let plans = Plans::read(&memory.runs().named(&first.plans.id), 0..graph.intersections());
    (Router { times: TravelTimes::read(&memory.runs().named(&first.loading.id), &graph), graph }, plans)
}

/// The arrival and the route. Of equal arrivals, that by the lower arc wins.
fn dijkstra(
    Router { graph, times }: &Router,
    [origin, destination]: [LpId; 2],
    depart: Time,
) -> (Time, Vec<u32>) {
    let mut settled = vec![None; graph.intersections() as usize];
    let mut open = BinaryHeap::from([Reverse((depart, 0, origin, origin))]);
    loop {
        let Reverse((now, arc, previous, mut at)) = open.pop().unwrap();
        if settled[at as usize].is_some() {
            continue;
        }
        settled[at as usize] = Some((arc, previous));
        if at == destination {
            let back = std::iter::from_fn(|| {
                settled[at as usize].filter(|_| at != origin).inspect(|step| at = step.1)
            });
            return (now, back.map(|(arc, _)| arc).collect::<Vec<_>>().into_iter().rev().collect());
        }
        for id in graph.leaving(at).filter(|&id| graph.arc(id).empty_ms != u32::MAX) {
            let entered = now + if at == origin { times.origin_wait_ms(id, now).into() } else { 0 };
            let travel_ms = times.delayed_ms(id, entered).unwrap_or(graph.arc(id).empty_ms);
            open.push(Reverse((entered + Time::from(travel_ms), id, at, graph.arc(id).to)));
        }
    }
}

#[test]
fn the_router_finds_dijkstras_routes_and_a_limit_hides_only_slower_ones() {
    let (router, plans) = jammed_town();
    let (landmarks, mut search, mut trips, mut faster) =
        (Landmarks::new(&router.graph), Search::default(), 0, 0);
    for origin in 0..router.graph.intersections() {
        for plan in plans.from(origin) {
            let (ends, depart) = ([origin, plan.route.destination], plan.time);
            let (arrival, route) = dijkstra(&router, ends, depart);
            let start = Start::new(origin, 0, depart);
            let cost_ms = |route: Vec<_>| router.reach(start, route).map(|reach| reach.cost_ms);
            let best_ms = (arrival - depart) as u32;
            for (limit_ms, found) in
                [(best_ms, None), (best_ms + 1, Some(best_ms)), (u32::MAX, Some(best_ms))]
            {
                assert_eq!(
                    router.cheapest(
                        &mut search,
                        &landmarks,
                        Journey { start, goal: ends[1], last: None },
                        limit_ms
                    ),
                    found,
                    "trip {}",
                    plan.trip
                );
                assert!(found.is_none() || search.route(ends[1]) == route, "trip {}", plan.trip);
            }
            assert_eq!(cost_ms(route), Some(best_ms));
            trips += 1;
            faster += u32::from(cost_ms(router.graph.follow(origin, plan, &plans).collect()) > Some(best_ms));
        }
    }
    assert!(trips >= 10_000 && faster > trips / 4, "{faster} of {trips}");
}

#[test]
fn nobody_gains_by_entering_later_and_no_link_is_faster_than_when_empty() {
    let (Router { graph, times }, _) = jammed_town();
    let (mut longest_ms, mut longest_wait_ms) = (0, 0);
    for arc in 0..graph.arcs() as u32 {
        let moments = || (6 * 3_600_000..11 * 3_600_000).step_by(7919);
        let travel_ms = |entered| times.delayed_ms(arc, entered).unwrap_or(graph.arc(arc).empty_ms);
        assert!(moments().map(|entered| entered + Time::from(travel_ms(entered))).is_sorted(), "arc {arc}");
        assert!(
            moments().map(|depart| depart + Time::from(times.origin_wait_ms(arc, depart))).is_sorted(),
            "arc {arc}"
        );
        assert!(moments().all(|entered| travel_ms(entered) >= graph.arc(arc).empty_ms), "arc {arc}");
        longest_ms =
            moments().filter_map(|entered| times.delayed_ms(arc, entered)).fold(longest_ms, u32::max);
        longest_wait_ms =
            moments().map(|depart| times.origin_wait_ms(arc, depart)).fold(longest_wait_ms, u32::max);
    }
    // The closure lasts 20 minutes, in which its links let nobody out.
    assert!(longest_ms > 600_000 && longest_wait_ms > 600_000, "{longest_ms}, {longest_wait_ms}");
}

#[test]
fn a_fan_finds_nearly_all_the_savings_whatever_it_was_asked_before() {
    let (router, plans) = jammed_town();
    let graph = &router.graph;
    let entrances = Entrances::new(graph);
    let hops = contract(graph.first_legs(&entrances, 0..graph.intersections(), |_| true).legs, |_| true).hops;
    let hierarchy =
        Hierarchy::of_hops(graph.intersections(), |add| hops.iter().for_each(|it| add(it.0, it.1)));
    let atlas = Atlas { entrances, hierarchy };
    let (mut fan, mut possible_ms, mut found_ms) = (Fan::default(), 0, 0);
    for origin in 0..graph.intersections() {
        let walks = Walks::of_plans(graph, plans.from(origin).iter().map(|plan| (origin, plan)), &plans);
        for (number, plan) in plans.from(origin).iter().enumerate() {
            let (own, goal) = (walks.route(number), plan.route.destination);
            assert!(graph.follow(origin, plan, &plans).eq(own.iter().copied()));
            let start = Start::new(origin, 0, plan.time);
            let cost_ms = |route: &[u32]| router.reach(start, route.iter().copied()).unwrap().cost_ms;
            let (limit_ms, empty_ms) = (cost_ms(own), own.iter().map(|&arc| graph.arc(arc).empty_ms).sum());
            let wish = Wish { origin, goal, empty_ms, delay_ms: limit_ms - empty_ms, limit_ms };
            let ask = |fan: &mut Fan| fan.candidate(&atlas, wish, |arc, ms| router.after(arc, plan.time, ms));
            let other = ask(&mut fan);
            assert!(plan.trip % 8 > 0 || other == ask(&mut Fan::default()), "trip {}", plan.trip);
            if let Some(other) = other {
                let step = |at, &arc: &u32| graph.leaving(at).contains(&arc).then(|| graph.arc(arc).to);
                assert_eq!(other.iter().try_fold(origin, step), Some(goal));
                found_ms += u64::from(limit_ms.saturating_sub(cost_ms(&other)));
            }
            possible_ms += plan.time + u64::from(limit_ms) - dijkstra(&router, [origin, goal], plan.time).0;
        }
    }
    assert!(possible_ms > 100_000_000 && 10 * found_ms > 9 * possible_ms, "{found_ms} of {possible_ms}");
}

/// It takes two million trips for a study to ask for these runs by itself.
#[test]
fn a_hierarchy_that_is_read_from_its_table_gives_the_fastest_first_plans_and_nearly_all_proposals() {
    let mut memory = Memory::default();
    memory.run("hops", town(&["hierarchy={district=20}"]), &[]).unwrap();
    memory.run("first", town(&["first_plans={hierarchy='hops'}"]), &[]).unwrap();
    let scenario =
        judged_loading(&town(&[]), &memory.run("own", town(&["first_plans={}"]), &[]).unwrap(), 100);
    let graph = Graph::new(&memory.model::<Loading<City>>(&scenario).network.roads);
    let [plans, own] =
        ["first", "own"].map(|name| Plans::read(&memory.runs().named(name), 0..graph.intersections()));
    let router = Router { times: TravelTimes::read(&memory.runs().named("own"), &graph), graph };
    let (mut sums_ms, graph) = ([0; 3], &router.graph);
    for origin in 0..graph.intersections() {
        assert_eq!(plans.from(origin).len(), own.from(origin).len());
        for (plan, other) in plans.from(origin).iter().zip(own.from(origin)) {
            let goal = other.route.destination;
            assert_eq!((plan.trip, plan.time, plan.route.destination), (other.trip, other.time, goal));
            assert_eq!(graph.follow(origin, plan, &plans).last().map(|arc| graph.arc(arc).to), Some(goal));
            let empty_ms =
                |route: Vec<u32>| route.iter().map(|&arc| u64::from(graph.arc(arc).empty_ms)).sum::<u64>();
            sums_ms[0] += empty_ms(dijkstra(&router, [origin, goal], 0).1);
            sums_ms[1] += empty_ms(graph.follow(origin, plan, &plans).collect());
            sums_ms[2] += empty_ms(graph.follow(origin, other, &own).collect());
        }
    }
    let [best_ms, first_ms, own_ms] = sums_ms;
    assert!(first_ms < best_ms + best_ms / 10_000 && own_ms > best_ms + best_ms / 50, "{sums_ms:?}");

    memory.run("loading", scenario, &[]).unwrap();
    let keys =
        "plans='own',loading='loading',rule='saving',step=5120,draw=0,desks=1,settles=false,hears_all=false";
    let [alone, by_fans] = ["", ",hierarchy='hops'"].map(|more| {
        let scenario = town(&[&format!("replanning={{{keys},sample_one_in=9{more}}}")]);
        memory.run("replanning", scenario, &[]).unwrap().totals
    });
    assert!(["own_ms", "best_ms", "expected_ms"].iter().all(|&name| alone[name] == by_fans[name]));
    assert!(
        (alone["proposed"] * 9 / 10..alone["proposed"]).contains(&by_fans["proposed"]),
        "{alone:?} {by_fans:?}"
    );
}

/// A study asks for trees only in a large import.
#[test]
fn what_destinations_propose_is_heard_as_if_origins_had() {
    let mut memory = Memory::default();
    let mut study = Equilibrium::start(&mut memory, &town(&[]), Rule::Saving).unwrap();
    study.iterate(&mut memory, study.damping(2)).unwrap();
    assert!(study.iterate(&mut memory, study.damping(1)).unwrap().turns() > 0);
    let keys = "loading='002-loading',rule='saving',step=5120,draw=0,desks=3,settles=false,hears_all=false";
    let [alone, by_trees] = [false, true].map(|has_trees| {
        let own =
            format!("replanning={{{keys},plans='001-admission',sample_one_in=9,has_trees={has_trees}}}");
        let name = format!("trees-{has_trees}");
        let mut totals = memory.run(&name, town(&[&own]), &[]).unwrap().totals;
        let admission = town(&[&format!("admission={{{keys},plans='{name}'}}")]);
        totals.extend(memory.run("admission", admission, &[]).unwrap().totals);
        totals
    });
    assert!(["own_ms", "best_ms", "expected_ms"].iter().all(|&name| alone[name] == by_trees[name]));
    for name in ["proposed", "switched"] {
        assert!(10 * alone[name].abs_diff(by_trees[name]) < alone[name], "{alone:?} {by_trees:?}");
    }

    // Each has the route that its trip drove, and another to the same place.
    let columns = [("trip", U32), ("depart", U64), ("own", U64), ("other", U64), ("origin", U32)];
    let [run, admitted] = ["trees-true", "admission"].map(|name| memory.runs().named(name));
    let graph =
        Graph::new(&memory.model::<Loading<City>>(&study.full_loading(&study.iterations[0])).network.roads);
    let ([driven, next], mut heard) =
        ([&run, &admitted].map(|run| Plans::read(run, 0..graph.intersections())), [0; 2]);
    run.read(&Table::new("proposals_by_destination", &columns), EarlierRun::ALL_ROWS, |row| {
        let &[_, destination, trip, _, own, _, origin] = row else { unreachable!() };
        let [old, new] = [&driven, &next].map(|plans| {
            let plan = plans.from(origin as LpId).iter().find(|plan| u64::from(plan.trip) == trip).unwrap();
            Vec::from_iter(graph.follow(origin as LpId, plan, plans))
        });
        assert!(own == 0 || graph.encode(origin as LpId, old.clone()).words().contains(&own), "trip {trip}");
        assert_eq!(u64::from(graph.arc(new[new.len() - 1]).to), destination, "trip {trip}");
        heard[usize::from(old != new)] += 1;
    });
    assert!(heard.iter().all(|&count| count > 20), "{heard:?}");
}
