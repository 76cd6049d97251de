//! Fans and their hierarchy against a plain Dijkstra, on drawn networks.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidewarp_model::hash::mix;
use tidewarp_router::{Arc, Atlas, Entrances, Fan, Hierarchy, NEVER, Road, Roadmap, Wish, contract};

const INTERSECTIONS: u32 = 300;

/// A ring of one-way links with chords, loops, twins, closed links, many ties and some centroids. Times are whole units.
fn drawn(seed: u64) -> Vec<Road> {
    let mut draws = (0..).map(|draw| mix(seed << 32 | draw));
    let mut below = |bound: u32| (draws.next().unwrap() % u64::from(bound)) as u32;
    let (mut roads, longest) = (Vec::new(), [3, 50, 2000][seed as usize % 3]);
    for from in 0..INTERSECTIONS {
        for exit in 0..below(6) as u16 {
            let to =
                (from + if below(20) == 0 { below(INTERSECTIONS) } else { 290 + below(21) }) % INTERSECTIONS;
            let empty_ms = if below(20) == 0 { NEVER } else { 128 * (1 + below(longest)) };
            let arc =
                Arc { to, empty_ms, straight_on: below(2) as u16, enters_centroid: to.is_multiple_of(23) };
            let joins_centroids = arc.enters_centroid && from % 23 == 0;
            roads.extend((!joins_centroids).then_some(Road { link: roads.len() as u32, from, exit, arc }));
        }
    }
    roads
}

/// In each stage, a district is so many intersections in a row.
fn atlas(map: &Roadmap, sizes: &[u32]) -> Atlas {
    let (entrances, mut hops, mut legs) = (Entrances::new(map), Vec::new(), Vec::new());
    for (stage, &size) in sizes.iter().enumerate() {
        let earlier: Vec<tidewarp_router::Leg> = std::mem::take(&mut legs);
        for first in (0..INTERSECTIONS).step_by(size as usize) {
            let district = first..INTERSECTIONS.min(first + size);
            let is_inside = |at| district.contains(&at);
            let mut own =
                Vec::from_iter(earlier.iter().copied().filter(|it| is_inside(it.from) || is_inside(it.to)));
            if stage == 0 {
                let centroids = map.first_legs(&entrances, district.clone(), is_inside);
                hops.extend(centroids.hops);
                own = centroids.legs;
            }
            let outcome = contract(own, is_inside);
            hops.extend(outcome.hops);
            legs.extend(outcome.legs);
        }
    }
    assert!(legs.is_empty());
    let hierarchy =
        Hierarchy::of_hops(INTERSECTIONS, |add| hops.into_iter().for_each(|(list, hop)| add(list, hop)));
    Atlas { entrances, hierarchy }
}

fn dijkstra(roads: &[Road], origin: u32, link_ms: impl Fn(&Road) -> u32) -> Vec<Option<u32>> {
    let (mut times, mut open) =
        (vec![None; INTERSECTIONS as usize], BinaryHeap::from([Reverse((0, origin))]));
    while let Some(Reverse((ms, at))) = open.pop() {
        if times[at as usize].is_none() {
            times[at as usize] = Some(ms);
            let passes = at == origin || at % 23 != 0;
            let onward = roads.iter().filter(|it| passes && it.from == at && it.arc.empty_ms != NEVER);
            open.extend(onward.map(|it| Reverse((ms + link_ms(it), it.arc.to))));
        }
    }
    times
}

/// Also checks that it is a way from the origin to the goal that passes no centroid.
fn time_of(
    roads: &[Road],
    map: &Roadmap,
    [origin, goal]: [u32; 2],
    route: &[u32],
    link_ms: impl Fn(&Road) -> u32,
) -> u32 {
    let route = Vec::from_iter(route.iter().map(|&arc| &roads[map.link(arc) as usize]));
    assert_eq!(route.iter().try_fold(origin, |at, it| (it.from == at).then_some(it.arc.to)), Some(goal));
    assert!(route.iter().skip(1).all(|it| it.from % 23 != 0));
    route.into_iter().map(link_ms).sum()
}

#[test]
fn the_fastest_routes_are_dijkstras_and_candidates_nearly_so() {
    let (mut counts, mut savings_ms) = ([0; 2], [0_u64; 2]);
    for seed in 0..12 {
        let roads = drawn(seed);
        let (map, mut fan) = (Roadmap::new(INTERSECTIONS, &roads, None), Fan::default());
        let atlas =
            atlas(&map, [&[300][..], &[100, 300], &[30, 70, 170, 300], &[1, 2, 300]][seed as usize % 4]);
        let empty_ms = |road: &Road| road.arc.empty_ms;
        let jammed_ms = |road: &Road| road.arc.empty_ms * if road.link.is_multiple_of(9) { 5 } else { 1 };
        for origin in (0..INTERSECTIONS).map(|it| it * 7 % INTERSECTIONS).step_by(3) {
            let (empty, jammed) = (dijkstra(&roads, origin, empty_ms), dijkstra(&roads, origin, jammed_ms));
            for goal in (0..INTERSECTIONS).filter(|&it| empty[it as usize] < Some(Fan::LONGEST_MS)) {
                let (route, ends) = (fan.fastest(&atlas, origin, goal), [origin, goal]);
                let found = route.as_ref().map(|it| time_of(&roads, &map, ends, it, empty_ms));
                assert_eq!(found, empty[goal as usize], "{seed} {ends:?}");
                counts[usize::from(found.is_some())] += 1;
                let Some((route, empty_ms)) = route.zip(found) else { continue };
                let limit_ms = time_of(&roads, &map, ends, &route, jammed_ms);
                let wish = Wish { origin, goal, empty_ms, delay_ms: limit_ms - empty_ms, limit_ms };
                let other =
                    fan.candidate(&atlas, wish, |arc, ms| ms + jammed_ms(&roads[map.link(arc) as usize]));
                let other_ms = other.map_or(limit_ms, |it| time_of(&roads, &map, ends, &it, jammed_ms));
                savings_ms[0] += u64::from(limit_ms - other_ms);
                savings_ms[1] += u64::from(limit_ms - jammed[goal as usize].unwrap());
            }
        }
    }
    assert!(counts.iter().all(|&count| count > 10_000), "{counts:?}");
    assert!(100 * savings_ms[0] > 95 * savings_ms[1], "{savings_ms:?}");
}
