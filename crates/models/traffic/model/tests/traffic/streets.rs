//! The generated streets, and the routes through them.

use std::collections::HashMap;

use tidewarp_model::hash::mix;
use tidewarp_model::{LpId, Model};
use tidewarp_traffic::{City, Departure, Link, Network, RoadClass};

use crate::{assert_near, plain_city};

/// Intersections, aspect and rivers.
pub const SHAPES: [(u32, f64, u32); 14] = [
    (4, 1.0, 2),
    (5, 1.0, 0),
    (7, 100.0, 1),
    (9, 0.01, 0),
    (31, 1.0, 1),
    (100, 1.0, 50),
    (333, 3.0, 2),
    (1023, 1.0, 1),
    (1025, 1.0, 3),
    (1601, 1.0, 0),
    (5003, 20.0, 9),
    (5003, 0.05, 1),
    (20_000, 1.0, 2),
    (70_001, 1.7, 5),
];

pub fn shape_overrides((intersections, aspect, rivers): (u32, f64, u32)) -> Vec<String> {
    vec![
        format!("city.intersections={intersections}"),
        format!("city.aspect={aspect}"),
        format!("city.rivers={rivers}"),
    ]
}

pub fn departures(city: &City) -> Vec<(LpId, Departure<[u32; 2]>)> {
    let all = 0..city.intersections();
    let guide = city.guide(&all.clone().into());
    let from = |origin| {
        (0..).map_while(|index| Some((origin, city.departure(&guide, origin, index)?))).collect::<Vec<_>>()
    };
    all.flat_map(from).collect()
}

/// The links that each trip takes, which must exist and lead to its destination.
pub fn routes(city: &City) -> Vec<Vec<Link>> {
    let exits: HashMap<_, _> = city.all_links().map(|link| ((link.from, link.exit), link)).collect();
    let drive = |(mut at, Departure { mut route, .. })| {
        let mut links = Vec::new();
        while let Some(exit) = city.next_exit(&Default::default(), at, None, &mut route) {
            links.push(exits[&(at, exit)]);
            at = exits[&(at, exit)].to;
            assert!(links.len() < 2 * city.intersections() as usize, "the route goes round in circles");
        }
        assert_eq!(at, city.destination(route));
        links
    };
    departures(city).into_iter().map(drive).collect()
}

fn all_are_reached(intersections: u32, steps: impl Iterator<Item = (LpId, LpId)>) -> bool {
    let mut next = vec![Vec::new(); intersections as usize];
    steps.for_each(|(from, to)| next[from as usize].push(to));
    let (mut reached, mut frontier) = (vec![false; next.len()], vec![0]);
    while let Some(at) = frontier.pop() {
        if !std::mem::replace(&mut reached[at as usize], true) {
            frontier.extend(&next[at as usize]);
        }
    }
    !reached.contains(&false)
}

#[test]
fn every_intersection_reaches_every_other_in_any_shape() {
    for shape in SHAPES {
        let city = plain_city(&shape_overrides(shape)).network;
        assert_eq!(city.intersections(), shape.0);
        assert!(all_are_reached(shape.0, city.all_links().map(|link| (link.from, link.to))), "{shape:?}");
        assert!(all_are_reached(shape.0, city.all_links().map(|link| (link.to, link.from))), "{shape:?}");
        let least = city.all_links().map(|link| link.free_flow_ms.min(link.wave_ms)).min().unwrap();
        assert!(u64::from(least) >= city.least_delay_ms());
    }
}

#[test]
fn short_and_long_routes_arrive_in_any_shape() {
    for (seed, shape) in SHAPES.into_iter().enumerate() {
        for mean_links in [4, 150] {
            let mut overrides = shape_overrides(shape);
            overrides.extend([format!("seed={seed}"), format!("demand.mean_links={mean_links}")]);
            overrides.push(format!("demand.trips={}", 200_000 / (mean_links + 6)));
            assert!(routes(&plain_city(&overrides).network).iter().all(|route| !route.is_empty()));
        }
    }
}

#[test]
fn routes_are_as_long_as_asked_with_a_long_tail() {
    for mean_links in [20.0, 50.0] {
        let city =
            plain_city(&["demand.trips=20000".into(), format!("demand.mean_links={mean_links}")]).network;
        let lengths: Vec<f64> = routes(&city).iter().map(|route| route.len() as f64).collect();
        assert_near(lengths.iter().sum::<f64>() / 20_000.0, mean_links, 0.08 * mean_links);
        assert!(lengths.iter().filter(|&&length| length > 3.0 * mean_links).count() > 200);
    }
}

#[test]
fn both_ends_of_a_link_agree_on_it() {
    let city = plain_city(&["city.rivers=2"]).network;
    let by_id: HashMap<u32, Link> = city.all_links().map(|link| (link.id, link)).collect();
    assert_eq!(by_id.len(), city.all_links().count());
    for lp in (0..500).map(|draw| (mix(draw) % 20_000) as LpId) {
        assert!(city.links(&(lp..lp + 1).into()).iter().all(|link| by_id[&link.id] == *link));
    }
}

#[test]
fn streets_are_irregular_and_ranked() {
    let links: Vec<Link> = plain_city(&["seed=3"]).network.all_links().collect();
    let share = |is_counted: &dyn Fn(&Link) -> bool| {
        links.iter().filter(|link| is_counted(link)).count() as f64 / links.len() as f64
    };
    assert!(share(&|link| (100.0..350.0).contains(&link.length_m)) > 0.93);
    assert!(share(&|link| link.free_flow_ms < 1000) > 0.0);
    assert!(share(&|link| link.class == RoadClass::Freeway) > 0.01);
    assert!(share(&|link| link.class == RoadClass::Arterial && link.signal.is_some()) > 0.04);
    assert!(share(&|link| link.class == RoadClass::Local) > 0.6);

    let ends: std::collections::HashSet<_> = links.iter().map(|link| (link.from, link.to)).collect();
    let one_way = share(&|link| !ends.contains(&(link.to, link.from)));
    let streets = links.len() as f64 * (1.0 + one_way) / 2.0;
    assert!(one_way > 0.04 && streets < 0.95 * 2.0 * 20_000.0);
}

#[test]
fn the_share_of_short_links_is_as_asked() {
    for share in [0.0, 0.05, 0.3] {
        let city = plain_city(&[format!("city.short_links={share}")]).network;
        let short = city.all_links().filter(|link| link.length_m < 30.0).count();
        assert_near(short as f64 / city.all_links().count() as f64, share, 0.1 * share);
    }
}

#[test]
fn only_bridges_cross_a_river() {
    let crossings = |rivers: u32| {
        let city = plain_city(&["city.intersections=16384".into(), format!("city.rivers={rivers}")]).network;
        let is_west = |lp| city.location(lp)[0] < city.size_m()[0] / 2.0;
        let crosses = |link: &Link| link.exit == 0 && link.from / 8 % 128 == 63;
        assert!(city.all_links().filter(crosses).all(|link| is_west(link.from - 8) && !is_west(link.to + 8)));
        city.all_links().filter(crosses).count()
    };
    assert!(crossings(0) > 80);
    assert_eq!(crossings(1), 8);
}

#[test]
fn tiles_lie_in_rows_and_columns_and_no_short_link_leaves_one() {
    let shapes = [(4, 1.0), (5, 0.001), (37, 1.0), (1500, 1.0), (5003, 0.3), (20_011, 2.0), (30_000, 1000.0)];
    for (count, aspect) in shapes {
        let size = [format!("city.intersections={count}"), format!("city.aspect={aspect:?}")];
        let model = plain_city(&[&size[0], &size[1], "city.short_links=0.5"]);
        let spec = model.spec();
        let geometry = spec.geometry(&model);
        assert_eq!(geometry.sizes.iter().sum::<u32>(), count);
        for (tile, &size) in (0..).zip(&geometry.sizes) {
            let lps = spec.lps_of(&model, tile);
            assert!(size > 0 && lps.len() == size as usize);
            assert!(lps.iter().all(|lp| lp < count && spec.tile_of(&model, lp) == tile));
        }
        let borders: std::collections::HashMap<_, _> =
            geometry.borders.iter().map(|border| (border.tiles, border.least_delay)).collect();
        for link in model.network.all_links() {
            let [from, to] = [link.from, link.to].map(|lp| spec.tile_of(&model, lp));
            if from != to {
                let least_delay = borders[&[from.min(to), from.max(to)]];
                assert!(least_delay >= 4000 && u64::from(link.free_flow_ms.min(link.wave_ms)) >= least_delay);
                let [from, to] = [from, to].map(|tile| geometry.positions.as_ref().unwrap()[tile as usize]);
                assert!((from[0] == to[0]) != (from[1] == to[1]));
            }
        }
    }
}

#[test]
fn no_side_street_crosses_a_border_into_an_arterial_but_earlier_runs_keep_their_tiles() {
    let crossings = |edition: &str| {
        let model = plain_city(&["city.intersections=70000", edition]);
        let (spec, links) = (model.spec(), Vec::from_iter(model.network.all_links()));
        let (side_streets, main_roads): (Vec<&Link>, Vec<&Link>) =
            links.iter().partition(|link| link.class == RoadClass::Local);
        let busy = std::collections::HashSet::<_>::from_iter(main_roads.iter().map(|link| link.to));
        let crosses = |link: &&&Link| spec.tile_of(&model, link.from) != spec.tile_of(&model, link.to);
        side_streets.iter().filter(crosses).filter(|link| busy.contains(&link.to)).count()
    };
    assert_eq!(crossings("queues.edition=6"), 0);
    assert!(crossings("queues.edition=5") > 1000);
}

#[test]
fn the_aspect_is_the_width_over_the_height() {
    let [width, height] = plain_city(&["city.aspect=2"]).network.size_m();
    assert_near(width / height, 2.0, 0.1);
}
