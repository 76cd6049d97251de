//! The generated trips.

use tidewarp_traffic::{City, Network};

use crate::streets::{SHAPES, departures, shape_overrides};
use crate::{SMALL, assert_near, plain_city, read};

const HOUR: u64 = 3_600_000;

/// The mean and the standard deviation.
fn moments(values: &[f64]) -> (f64, f64) {
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    (mean, (values.iter().map(|value| (value - mean).powi(2)).sum::<f64>() / values.len() as f64).sqrt())
}

#[test]
fn exactly_the_trips_asked_for_depart_in_order_in_any_shape() {
    for (shape, trips) in SHAPES.into_iter().zip([1, 7, 1000, 12_345].into_iter().cycle()) {
        let mut overrides = shape_overrides(shape);
        overrides.push(format!("demand.trips={trips}"));
        let departures = departures(&read(SMALL, &overrides).unwrap().network);
        assert!(departures.is_sorted_by_key(|(origin, departure)| (*origin, departure.time)));
        assert!(departures.iter().all(|(_, departure)| (7 * HOUR..17 * HOUR / 2).contains(&departure.time)));
        let mut numbers: Vec<u32> = departures.iter().map(|(_, departure)| departure.trip).collect();
        numbers.sort_unstable();
        assert!(numbers.into_iter().eq(0..trips), "{shape:?}");
    }
}

#[test]
fn departures_do_not_depend_on_how_the_city_is_tiled() {
    let model = read(SMALL, &["demand.trips=20000"]).unwrap();
    let (city, spec) = (&model.network, tidewarp_model::Model::spec(&model));
    let ranges = (0..city.intersections() - 37).step_by(37).map(|first| (first..first + 37).into());
    let whole = city.guide(&(0..city.intersections()).into());
    for lps in ranges.chain((0..spec.tiles()).map(|tile| spec.lps_of(&model, tile))) {
        let part = city.guide(&lps);
        for (origin, index) in lps.iter().flat_map(|origin| (0..4).map(move |index| (origin, index))) {
            assert_eq!(city.departure(&part, origin, index), city.departure(&whole, origin, index));
        }
    }
}

/// The rate rises from 1 at the start to 2 at half past, and is then 0.
#[test]
fn departures_follow_the_part_of_the_profile_inside_the_run() {
    let city = plain_city(&["demand.trips=60000", "demand.profile=[['06:30', 0], ['07:30', 2]]"]).network;
    let mut quarters = [0.0; 4];
    departures(&city)
        .iter()
        .for_each(|(_, departure)| quarters[((departure.time - 7 * HOUR) * 4 / HOUR) as usize] += 1.0);
    assert_near(quarters[0], 25_000.0, 400.0);
    assert_eq!(quarters[0] + quarters[1], 60_000.0);
}

fn city_with_spot(role: &str, radius: f64, path: &str) -> City {
    let spot = format!("demand.hotspot=[{{ role = '{role}', radius = {radius}, path = [{path}] }}]");
    plain_city(&["city.intersections=40000", "demand.trips=40000", "demand.mean_links=25", &spot]).network
}

#[test]
fn a_hot_spot_has_its_share_its_radius_and_its_path() {
    let path =
        "{ at = '07:00', x = 0.3, y = 0.6, share = 0.2 }, { at = '08:00', x = 0.7, y = 0.6, share = 0.6 }";
    for role in ["origin", "destination"] {
        let city = city_with_spot(role, 0.05, path);
        assert_eq!(city.hot_spot_trips()[0], 0..16_000);
        let (mut progress, mut offsets, mut blocks) = (Vec::new(), [Vec::new(), Vec::new()], Vec::new());
        for (origin, departure) in
            departures(&city).into_iter().filter(|(_, departure)| departure.trip < 16_000)
        {
            let [from, to] = [origin, city.destination(departure.route)].map(|lp| city.location(lp));
            let (end, part) =
                (if role == "origin" { from } else { to }, (departure.time - 7 * HOUR) as f64 / HOUR as f64);
            offsets[0].push(end[0] / city.size_m()[0] - (0.3 + 0.4 * part));
            offsets[1].push(end[1] / city.size_m()[1] - 0.6);
            progress.push(part);
            blocks.push(((from[0] - to[0]).abs() + (from[1] - to[1]).abs()) / 210.0);
        }
        for (mean, deviation) in offsets.map(|offsets| moments(&offsets)) {
            assert_near(mean, 0.0, 0.002);
            assert_near(deviation, 0.05, 0.002);
        }
        assert_near(moments(&progress).0, 7.0 / 12.0, 0.01);
        // Lengths are set so that the edges shorten the whole city's mean to 25. These trips are far from them.
        assert_near(moments(&blocks).0, 26.5, 1.0);
    }
}

/// Half a normal curve has its mean at 0.8 standard deviations.
#[test]
fn a_hot_spot_in_a_corner_is_reflected() {
    let path = "{ at = '07:00', x = 0, y = 1, share = 1 }, { at = '08:00', x = 0, y = 1, share = 1 }";
    let city = city_with_spot("origin", 0.1, path);
    let origins: Vec<[f64; 2]> = departures(&city).iter().map(|(origin, _)| city.location(*origin)).collect();
    for (axis, mean) in [(0, 0.08), (1, 0.92)] {
        let fractions: Vec<f64> = origins.iter().map(|origin| origin[axis] / city.size_m()[axis]).collect();
        assert_near(moments(&fractions).0, mean, 0.003);
    }
}

#[test]
fn hot_spots_may_be_points_or_wider_than_the_city_and_may_jump() {
    let path = "{ at = '07:00', x = 0, y = 0, share = 1 }, { at = '07:00:01', x = 1, y = 1, share = 1 }, \
                { at = '09:00', x = 1, y = 1, share = 0 }";
    for (role, radius) in [("origin", 0.0), ("destination", 0.0), ("origin", 50.0), ("destination", 50.0)] {
        let city = city_with_spot(role, radius, path);
        let departures = departures(&city);
        assert_eq!(departures.len(), 40_000);
        assert!(departures.iter().all(|(_, departure)| city.destination(departure.route) < 40_000));
    }
}

#[test]
fn a_hot_spot_with_one_point_stays_there_all_through_the_run() {
    let city = city_with_spot("origin", 0.05, "{ at = '07:20', x = 0.3, y = 0.6, share = 0.5 }");
    assert_eq!(city.hot_spot_trips()[0], 0..20_000);
}

#[test]
fn a_hot_spot_of_origins_reaches_a_last_band_that_stops_short() {
    for (count, x) in [(1500, 0.2), (1500, 0.95), (5000, 0.1), (5003, 0.65)] {
        let north = |role: &str| {
            let path = ["07:00", "08:00"]
                .map(|at| format!("{{ at = '{at}', x = {x}, y = 0.98, share = 1 }}"))
                .join(", ");
            let spot = format!("demand.hotspot=[{{ role = '{role}', radius = 0.01, path = [{path}] }}]");
            let size = format!("city.intersections={count}");
            let city =
                plain_city(&[&size, "city.aspect=1.0", "demand.trips=2000", "demand.mean_links=10", &spot])
                    .network;
            let ends = departures(&city)
                .into_iter()
                .map(|(lp, it)| if role == "origin" { lp } else { city.destination(it.route) });
            let norths = Vec::from_iter(ends.map(|lp| city.location(lp)[1]));
            assert_eq!(norths.len(), 2000);
            moments(&norths).0
        };
        assert_near(north("origin"), north("destination"), 100.0);
    }
}
