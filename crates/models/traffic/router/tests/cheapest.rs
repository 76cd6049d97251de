//! The search against one that remembers the last three links of every way, and knows nothing of histories.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use tidewarp_model::hash::mix;
use tidewarp_router::{Arc, Journey, Landmarks, NEVER, Road, Roadmap, Search, Start, Tariff, Tree, Window};
use tidewarp_traffic::rules::{Ban, Class, Classes, Hours, Penalty, Rulebook, Rules, Toll};

const INTERSECTIONS: u32 = 12;

/// With loops, parallel links, a centroid, and bans of one to four links that overlap.
fn tangle(seed: u64) -> (Vec<Road>, Rules) {
    let mut draws = (0..).map(|draw| mix(seed << 32 | draw));
    let mut below = |bound: usize| draws.next().unwrap() as usize % bound;
    let mut roads: Vec<Road> = Vec::new();
    for link in 0..36 {
        let [from, to] = [(); 2].map(|()| below(INTERSECTIONS as usize) as u32);
        let exit = roads.iter().filter(|road| road.from == from).count() as u16;
        let arc =
            Arc { to, empty_ms: 1000 * (1 + below(9) as u32), straight_on: 0, enters_centroid: to == 0 };
        roads.push(Road { link, from, exit, arc });
    }
    let class = |value| Class { value_of_time: Some(value), ..Class::named("car") };
    let mut rules = Rules { classes: vec![class(3600.0), class(1800.0)], ..Rules::default() };
    for _ in 0..70 {
        let (mut links, hours) = (vec![below(roads.len()) as u32], Hours::ALWAYS);
        for _ in 0..[0, 1, 1, 1, 2, 2, 2, 3, 3][below(9)] {
            let at = roads[links[links.len() - 1] as usize].arc.to;
            let exits = Vec::from_iter(roads.iter().filter(|road| road.from == at));
            links.extend(exits.get(below(exits.len().max(1))).map(|road| road.link));
        }
        let classes = [Classes::ALL, Classes::from_iter([0]), Classes::from_iter([1])][below(3)];
        match (&links[..], below(2)) {
            (&[link], 0) => rules.tolls.push(Toll::new(link, classes, hours, below(9) as f64)),
            (&[from, to], 0) => rules.penalties.push(Penalty { links: [from, to], classes, hours, ms: 4000 }),
            _ => rules.bans.push(Ban { links, classes, hours }),
        }
    }
    (roads, rules)
}

/// The least cost of every ending that a way can have.
fn endings(roads: &[Road], rules: &Rules, origin: u32, class: u8) -> HashMap<Vec<u32>, u32> {
    let (mut settled, mut open) = (HashMap::new(), BinaryHeap::from([Reverse((0, Vec::<u32>::new()))]));
    while let Some(Reverse((cost, behind))) = open.pop() {
        let at = behind.last().map_or(origin, |&link| roads[link as usize].arc.to);
        if settled.contains_key(&behind) {
            continue;
        }
        settled.insert(behind.clone(), cost);
        for road in roads.iter().filter(|road| road.from == at && (at != 0 || behind.is_empty())) {
            let way = [&behind[..], &[road.link]].concat();
            let applies = |links: &[u32], classes: Classes| way.ends_with(links) && classes.has(class);
            let tolls = rules.tolls.iter().filter(|toll| applies(&[toll.link], toll.classes));
            let tolls: u32 = tolls.map(|toll| toll.price as u32 * 1000 * (1 + u32::from(class))).sum();
            let penalties = rules.penalties.iter().filter(|penalty| applies(&penalty.links, penalty.classes));
            let cost = cost + road.arc.empty_ms + tolls + penalties.map(|penalty| penalty.ms).sum::<u32>();
            if !rules.bans.iter().any(|ban| applies(&ban.links, ban.classes)) {
                open.push(Reverse((cost, way[way.len().saturating_sub(3)..].into())));
            }
        }
    }
    settled
}

#[test]
fn routes_are_the_cheapest_that_break_no_ban_with_or_without_landmarks() {
    let (mut search, mut counts) = (Search::default(), [0; 2]);
    for seed in 0..100 {
        let (roads, rules) = tangle(seed);
        let map = Roadmap::new(INTERSECTIONS, &roads, Some(&Rulebook::new(rules.clone()).into()));
        let (landmarks, clock) = (Landmarks::new(&map), |arc, ms| ms + map.arc(arc).empty_ms);
        for (origin, class) in (0..INTERSECTIONS).flat_map(|origin| [(origin, 0), (origin, 1)]) {
            let (endings, start) = (endings(&roads, &rules, origin, class), Start::new(origin, class, 0));
            let least = |is_end: &dyn Fn(Option<&Road>) -> bool| {
                let ending =
                    endings.iter().filter(|(way, _)| is_end(way.last().map(|&link| &roads[link as usize])));
                ending.map(|(_, &cost)| cost).min()
            };
            let to_intersections = (0..INTERSECTIONS).map(|goal| {
                (
                    Journey { start, goal, last: None },
                    least(&|road| road.map_or(origin, |road| road.arc.to) == goal),
                )
            });
            let to_links = roads.iter().map(|last| {
                let journey =
                    Journey { start, goal: last.from, last: Some(map.arc_id(last.from, last.exit)) };
                (journey, least(&|road| road.is_some_and(|road| road.link == last.link)))
            });
            map.cheapest_to_all(&mut search, start, clock);
            assert!(to_intersections.clone().all(|(journey, cost)| search.cost_ms(journey.goal) == cost));
            for (journey, cost) in to_intersections.chain(to_links) {
                let [route, unguided] = [&landmarks, &Landmarks::none()].map(|landmarks| {
                    assert_eq!(
                        map.cheapest(&mut search, landmarks, journey, NEVER, clock),
                        cost,
                        "{seed} {journey:?}"
                    );
                    cost.map(|_| journey.route(&search))
                });
                assert_eq!(route, unguided);
                assert_eq!(route.map(|route| map.cost_of(start, route, clock).unwrap().cost_ms), cost);
                counts[usize::from(cost.is_some())] += 1;
            }
        }
    }
    assert!(counts.iter().all(|&count| count > 10_000), "{counts:?}");
}

#[test]
fn a_ban_holds_for_its_hours_with_a_margin_and_for_a_driver_under_way() {
    let road = |link: u32| Road {
        link,
        from: link,
        exit: 0,
        arc: Arc { to: link + 1, empty_ms: 10_000, straight_on: 0, enters_centroid: false },
    };
    let ban = Ban { links: vec![0, 1], classes: Classes::ALL, hours: Hours { from: 100_000, to: 200_000 } };
    let rulebook = Rulebook::new(Rules { bans: vec![ban], ..Rules::default() }).into();
    let (map, clock) = (Roadmap::new(3, &[road(0), road(1)], Some(&rulebook)), |_, ms| ms + 10_000);
    let is_allowed = |depart| map.cost_of(Start::new(0, 0, depart), [0, 1], clock).is_some();
    assert_eq!([29_999, 30_000, 249_999, 250_000].map(is_allowed), [true, false, false, true]);
    let is_allowed =
        |came_by| map.cost_of(Start { came_by, ..Start::new(1, 0, 150_000) }, [1], clock).is_some();
    assert_eq!([None, Some(0)].map(is_allowed), [true, false]);
}

/// The cheapest of all routes with no loop that begin with these arcs.
fn by_trying_all(
    map: &Roadmap,
    journey: Journey,
    route: &mut Vec<u32>,
    clock: &impl Fn(u32, u32) -> u32,
) -> Option<u32> {
    let (cost_ms, last) =
        (map.cost_of(journey.start, route.clone(), clock)?.cost_ms, route.last().map(|&arc| map.arc(arc)));
    let at = last.map_or(journey.start.origin, |arc| arc.to);
    if at == journey.goal
        || last.is_some_and(|arc| arc.enters_centroid)
        || route.iter().any(|&arc| map.tail(arc) == at)
    {
        return (at == journey.goal).then_some(cost_ms);
    }
    let by = |arc| {
        route.push(arc);
        (by_trying_all(map, journey, route, clock), route.pop()).0
    };
    map.leaving(at).filter_map(by).min()
}

#[test]
fn a_dearer_way_is_found_if_it_wins_later() {
    let (mut search, mut misses) = (Search::default(), [0; 2]);
    for (seed, weighs) in (0..100).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (roads, rules) = tangle(seed);
        let rules = Rules { bans: Vec::new(), penalties: Vec::new(), ..rules };
        let mut map = Roadmap::new(INTERSECTIONS, &roads, Some(&Rulebook::new(rules).into()));
        if weighs {
            map.weigh_tolls_against_time();
        }
        // Every third link is a ferry, which leaves every ten minutes.
        let clock = |arc: u32, ms: u32| {
            ms.next_multiple_of(if arc.is_multiple_of(3) { 600_000 } else { 1 }) + map.arc(arc).empty_ms
        };
        let landmarks = Landmarks::new(&map);
        for (origin, goal) in
            (0..INTERSECTIONS.pow(2)).map(|pair| (pair / INTERSECTIONS, pair % INTERSECTIONS))
        {
            let journey = Journey { start: Start::new(origin, 0, 0), goal, last: None };
            let found = map.cheapest(&mut search, &landmarks, journey, NEVER, clock);
            let driven = found.and_then(|_| map.cost_of(journey.start, journey.route(&search), clock));
            map.cheapest_to_all(&mut search, journey.start, clock);
            assert_eq!([driven.map(|it| it.cost_ms), search.cost_ms(goal)], [found; 2]);
            misses[usize::from(weighs)] +=
                u32::from(found != by_trying_all(&map, journey, &mut Vec::new(), &clock));
        }
    }
    assert!(misses[0] > 0 && misses[1] == 0, "{misses:?}");
}

fn tree_routes(
    map: &Roadmap,
    class: u8,
    clock: impl Fn(u32, u32) -> u32 + Copy,
    mut check: impl FnMut(Journey, Option<u32>),
) {
    let (window, mut tree) = (Window { class, first: 0, bin_ms: 5000 }, Tree::default());
    let tariff = Tariff::of(window, Tariff::arrays(map, window, clock));
    for goal in 0..INTERSECTIONS {
        tree.grow(map, &tariff, goal);
        for origin in (0..INTERSECTIONS).filter(|&origin| origin != goal) {
            let start = Start::new(origin, class, 0);
            let cost_ms = tree.route(map, &tariff, start, NEVER, &clock).map(|route| {
                let onward = |at, &arc: &u32| (map.tail(arc) == at).then(|| map.arc(arc).to);
                assert_eq!(route.iter().try_fold(origin, onward), Some(goal));
                assert!(route.iter().skip(1).all(|&arc| map.tail(arc) != 0));
                map.cost_of(start, route, clock).unwrap().cost_ms
            });
            assert_eq!(tree.route(map, &tariff, start, cost_ms.unwrap_or(NEVER), &clock), None);
            check(Journey { start, goal, last: None }, cost_ms);
        }
    }
}

#[test]
fn a_tree_gives_the_cheapest_lawful_routes_while_times_stay_the_same() {
    let mut counts = [0; 2];
    for (seed, class) in (100..200).flat_map(|seed| [(seed, 0), (seed, 1)]) {
        let (roads, rules) = tangle(seed);
        let map = Roadmap::new(INTERSECTIONS, &roads, Some(&Rulebook::new(rules.clone()).into()));
        let all = Vec::from_iter((0..INTERSECTIONS).map(|origin| endings(&roads, &rules, origin, class)));
        tree_routes(
            &map,
            class,
            |arc, ms| ms + map.arc(arc).empty_ms,
            |Journey { start, goal, .. }, cost_ms| {
                let arrives =
                    |way: &[u32]| way.last().is_some_and(|&link| roads[link as usize].arc.to == goal);
                let costs = all[start.origin as usize].iter().filter(|(way, _)| arrives(way));
                assert_eq!(cost_ms, costs.map(|(_, &cost)| cost).min(), "{seed} {start:?} {goal}");
                counts[usize::from(cost_ms.is_some())] += 1;
            },
        );
    }
    assert!(counts.iter().all(|&count| count > 3000), "{counts:?}");
}

#[test]
fn a_tree_finds_nearly_all_that_tolls_and_passing_queues_leave_to_save() {
    let (mut search, mut sums_ms) = (Search::default(), [0_u64; 3]);
    for seed in 200..300 {
        let (roads, rules) = tangle(seed);
        let rules = Rules { bans: Vec::new(), penalties: Vec::new(), ..rules };
        let map = Roadmap::new(INTERSECTIONS, &roads, Some(&Rulebook::new(rules).into()));
        // Every other link has a queue that grows to 15 s and is gone again.
        let queue_ms = |arc: u32, ms: u32| 15_000_u32.saturating_sub(ms.abs_diff(arc % 7 * 5000)) * (arc % 2);
        let clock = |arc, ms| ms + map.arc(arc).empty_ms + queue_ms(arc, ms);
        tree_routes(&map, 0, clock, |journey, cost_ms| {
            let best_ms = by_trying_all(&map, journey, &mut Vec::new(), &clock);
            assert_eq!(cost_ms.is_some(), best_ms.is_some());
            let blind = map.cheapest(&mut search, &Landmarks::none(), journey, NEVER, |arc, ms| {
                ms + map.arc(arc).empty_ms
            });
            let blind_ms =
                blind.map(|_| map.cost_of(journey.start, journey.route(&search), clock).unwrap().cost_ms);
            (0..3).for_each(|place| {
                sums_ms[place] += u64::from([best_ms, cost_ms, blind_ms][place].unwrap_or(0))
            });
        });
    }
    let [best_ms, found_ms, blind_ms] = sums_ms;
    assert!(
        blind_ms > best_ms + best_ms / 50 && found_ms < best_ms + (blind_ms - best_ms) / 50,
        "{sums_ms:?}"
    );
}
