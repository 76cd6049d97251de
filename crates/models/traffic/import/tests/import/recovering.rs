//! A known demand is thinned, and all its trips are then recovered.

use std::collections::BTreeMap;

use tidewarp_import::{AllTrips, ImportedTrips};
use tidewarp_model::Scenario;
use tidewarp_model::hash::mix;

use crate::rig::{Files, Import};

/// Each zone lies on a spoke of one hub. Each row of the demand has its own period.
fn star(zones: u64, demand: &str) -> Files {
    let nodes = (1..=zones).map(|zone| format!("{zone},{},1000\n", 100 * zone));
    let links = (1..=zones).map(|zone| format!("in{zone},{zone},0,1000,4\nout{zone},0,{zone},1000,4\n"));
    Files::new("gmns")
        .with("node.csv", format!("node_id,x_coord,y_coord\n0,0,0\n{}", String::from_iter(nodes)))
        .with(
            "link.csv",
            format!("link_id,from_node_id,to_node_id,length,lanes\n{}", String::from_iter(links)),
        )
        .with("demand.csv", format!("origin,destination,trips,time_period\n{demand}"))
}

/// Two hours in quarters, of which two in a row have five times the trips.
fn peaked([from, to]: [u64; 2], usual: u64, peak: u64) -> String {
    let clock = |quarter: u64| format!("{:02}{:02}", 7 + quarter / 4, quarter % 4 * 15);
    String::from_iter((0..8).map(|quarter| {
        let trips = if (peak..peak + 2).contains(&quarter) { 5 * usual } else { usual };
        format!("{from},{to},{trips},{}_{}\n", clock(quarter), clock(quarter + 1))
    }))
}

/// The share of the trips that would have to move to another quarter of an hour, to make two demands alike.
fn misplaced(scenarios: [&Scenario; 2], by_origin: bool) -> f64 {
    let (mut excess, mut all) = (BTreeMap::<_, f64>::new(), 0.0);
    for (scenario, sign) in scenarios.into_iter().zip([1.0, -1.0]) {
        for trip in ImportedTrips::of(scenario).unwrap().all {
            *excess.entry((by_origin.then_some(trip.origin), trip.depart / 900_000)).or_default() += sign;
            all += 1.0;
        }
    }
    excess.values().map(|it| it.abs()).sum::<f64>() / all
}

#[test]
fn clones_have_the_peaks_of_the_whole_demand_and_of_its_busy_pairs() {
    for seed in 0..12 {
        let (peak, has_busy_pairs) = (|of: u64| mix(8 * seed + of) % 7, seed % 2 == 0);
        let pairs = (1..=12).flat_map(|from| (1..=12).map(move |to| [from, to])).filter(|[a, b]| a != b);
        let demand = match has_busy_pairs {
            true => peaked([1, 2], 200, peak(0)) + &peaked([3, 4], 300, peak(1)),
            false => pairs.map(|pair| peaked(pair, 3, peak(0))).collect(),
        };
        let (files, share) = (star(12, &demand), ["0.05", "0.1", "0.3"][mix(seed) as usize % 3]);
        let sample = files.import(&["--sample", share]).scenario("");
        let mut clones = AllTrips::of(&sample, None).unwrap().unwrap().scenario;
        let whole = files.import(&[]).scenario("");
        let now = misplaced([&whole, &clones], has_busy_pairs);
        clones.overrides.push("queues.edition=4".into());
        let once = misplaced([&whole, &clones], has_busy_pairs);
        println!("{seed}: {once:.3} to {now:.3}");
        assert!(now < 0.03 && once > 0.05, "{seed}: {once} to {now}");
    }
}

#[test]
fn a_whole_table_serves_only_the_sample_that_was_thinned_from_it() {
    let import = |usual, peak| star(2, &peaked([1, 2], usual, peak)).import(&["--sample", "0.5"]);
    let imports = [import(100, 0), import(140, 0), import(100, 4)];
    let whole = |import: &Import| AllTrips::load(&import.scenario("")).unwrap().map(Into::into);
    for (one, other) in (0..3).flat_map(|one| (0..3).map(move |other| (one, other))) {
        let all = AllTrips::of(&imports[one].scenario(""), whole(&imports[other])).unwrap().unwrap();
        assert_eq!(all.are_clones, one != other, "{one} {other}");
    }
}

#[test]
fn reweighting_rounds_once_for_each_pair_of_zones() {
    let nodes = (1..=36).map(|node| format!("n{node},{},1000,{}\n", 10 * node, 1 + node % 6));
    let links = (1..=36).map(|node| format!("in{node},n{node},hub,1000\nout{node},hub,n{node},1000\n"));
    let pairs = (1..=6)
        .flat_map(|from| (1..=6).filter(move |&to| to != from).map(move |to| format!("{from},{to},10\n")));
    let files = Files::new("gmns")
        .with("node.csv", format!("node_id,x_coord,y_coord,zone_id\nhub,0,0,\n{}", String::from_iter(nodes)))
        .with("link.csv", format!("link_id,from_node_id,to_node_id,length\n{}", String::from_iter(links)))
        .with("demand.csv", format!("o_zone_id,d_zone_id,volume\n{}", String::from_iter(pairs)));
    let trips = ImportedTrips::of(&files.import(&[]).scenario("")).unwrap();
    for seed in 0..20 {
        let factor = |zones: [Option<u32>; 2]| {
            0.5 + (mix(100 * seed + u64::from(6 * zones[0].unwrap() + zones[1].unwrap())) % 100) as f64
                / 100.0
        };
        let factors = Vec::from_iter(trips.all.iter().map(|trip| factor(trip.zones)));
        let mut by_pair = BTreeMap::<_, f64>::new();
        for trip in ImportedTrips::of(&trips.reweighted(&factors, &[], 1.0).unwrap().0).unwrap().all {
            *by_pair.entry(trip.zones).or_default() += 1.0;
        }
        assert_eq!(by_pair.len(), 30);
        assert!(by_pair.iter().all(|(&zones, trips)| (trips - 10.0 * factor(zones)).abs() <= 1.0), "{seed}");
    }
}

#[test]
fn a_crowd_of_sparse_pairs_gives_a_steady_road_no_peak() {
    let crowd = String::from_iter((4..204).map(|home| format!("3,{home},30,0745_0800\n")));
    let files = star(204, &format!("1,2,3200,0700_0900\n{crowd}"));
    let clones =
        AllTrips::of(&files.import(&["--sample", "0.1"]).scenario(""), None).unwrap().unwrap().scenario;
    let share = misplaced([&files.import(&[]).scenario(""), &clones], true);
    assert!(share < 0.03, "{share}");
}

/// Tables and plans, sparse pairs and busy ones: each has its own trips' profile, with or without the other origins.
#[test]
fn every_pairs_clones_keep_its_own_quarters_whatever_leaves_elsewhere() {
    for seed in 0..12 {
        let (each, are_plans) = ([3, 10, 100][seed as usize % 3], seed % 2 == 0);
        let row = |row: u64| {
            let draw = |of: u64, choices: u64| mix(mix(seed) ^ (8 * row + of)) % choices;
            let (from, quarter) = (1 + row / 40, if row < 40 { draw(0, 8) } else { 3 });
            let (to, minute) = (4 + draw(1, 1 + 3 * seed), 15 * quarter);
            let clock = |minute: u64| format!("{:02}:{:02}", 7 + minute / 60, minute % 60);
            match are_plans {
                true => format!("{from},{to},{}\n", clock(minute + draw(2, 15))),
                false => format!("{from},{to},{},{}-{}\n", 1 + draw(2, 3), clock(minute), clock(minute + 15)),
            }
        };
        let quarters = |rows: u64, clones: u64, weight: u64| {
            let headings = if are_plans { "depart" } else { "trips,time_period" };
            let demand = format!("origin,destination,{headings}\n{}", String::from_iter((0..rows).map(row)));
            let mut scenario = star(40, "").with("demand.csv", demand).import(&[]).scenario("");
            let own = ImportedTrips::of(&scenario).unwrap().all;
            let late_or_early =
                Vec::from_iter(own.iter().filter(|it| it.depart / 900_000 != 31).map(|it| it.origin));
            scenario.overrides.push(format!("network.clones={clones}"));
            let mut counts = BTreeMap::<_, u64>::new();
            for trip in ImportedTrips::of(&scenario).unwrap().all {
                // The first origin's plans leave at random, so their quarters differ only by chance.
                let is_steady = are_plans && late_or_early.contains(&trip.origin);
                let bin = trip.depart / if is_steady { 1_800_000 } else { 900_000 };
                *counts.entry((trip.origin, trip.destination, bin)).or_default() += weight;
            }
            counts
        };
        for rows in [40, 120] {
            assert_eq!(quarters(rows, each, 1), quarters(rows, 1, each), "{seed}");
        }
    }
}

/// The rush is a table of five-minute periods, plans from one place, or plans from many.
#[test]
fn clones_keep_a_rush_of_ten_minutes_wherever_it_lies() {
    for (form, each) in [(0, 20), (0, 100), (1, 20), (1, 100), (2, 20), (2, 100)] {
        for first in [0, 5, 10] {
            let row = |row: u64| {
                let (minute, start) = (first + row / 3, first + row / 15 * 5);
                match form {
                    0 => format!("{},40,1,07:{start:02}-07:{:02}\n", row + 1, start + 5),
                    1 => format!("1,40,07:{minute:02}\n"),
                    _ => format!("{},40,07:{minute:02}\n", row + 1),
                }
            };
            let headings = if form == 0 { "trips,time_period" } else { "depart" };
            let demand = format!("origin,destination,{headings}\n{}", String::from_iter((0..30).map(row)));
            let mut scenario = star(40, "").with("demand.csv", demand).import(&[]).scenario("");
            scenario.overrides.push(format!("network.clones={each}"));
            let mut counts = BTreeMap::<_, u64>::new();
            for trip in ImportedTrips::of(&scenario).unwrap().all {
                *counts.entry(trip.depart / 300_000 * 5 - 420).or_default() += 1;
            }
            assert!(counts.keys().eq(&[first, first + 5]), "{form} {each}: {counts:?}");
            assert!(counts.values().all(|count| count.abs_diff(15 * each) < 2 * each), "{counts:?}");
        }
    }
}

/// Twenty trips an hour become 400, on a road that passes 50 in five minutes. Others may have a peak elsewhere.
#[test]
fn clones_of_a_steady_flow_seldom_overload_a_road_that_has_room() {
    for others in [0, 1000] {
        let mut excess = 0;
        for seed in 0..20 {
            let draw = |trip: u64, seconds: u64| mix(10_000 * seed + trip) % seconds;
            let steady = (0..20)
                .map(|trip| ("1,2", if seed == 0 { 180 * trip } else { mix(100 * seed + trip) % 3600 }));
            let peak = (0..others).map(|trip| ("3,4", draw(trip + 100, 1800) + draw(trip + 5000, 1800)));
            let rows =
                steady.chain(peak).map(|(pair, it)| format!("{pair},07:{:02}:{:02}\n", it / 60, it % 60));
            let demand = format!("origin,destination,depart\n{}", String::from_iter(rows));
            let mut scenario = star(4, "").with("demand.csv", demand).import(&[]).scenario("");
            scenario.overrides.push("network.clones=20".into());
            let mut counts = BTreeMap::<_, [u64; 12]>::new();
            for trip in ImportedTrips::of(&scenario).unwrap().all {
                counts.entry(trip.origin).or_default()[trip.depart as usize / 300_000 - 84] += 1;
            }
            let own = counts.values().find(|it| it.iter().sum::<u64>() == 400).unwrap();
            excess += own.iter().map(|count| count.saturating_sub(50)).sum::<u64>();
        }
        assert!(excess < 8000 / 50, "{excess} of 8,000 trips, beside {others}");
    }
}

#[test]
fn clones_keep_a_rush_of_small_origins() {
    let rush = (0..120).map(|trip| format!("{},{},07:{:02}\n", 1 + trip / 4, 31 + trip % 40, mix(trip) % 15));
    let demand = format!("origin,destination,depart\n1,2,08:00\n{}", String::from_iter(rush));
    let mut scenario = star(70, "").with("demand.csv", demand).import(&[]).scenario("");
    scenario.overrides.push("network.clones=10".into());
    let trips = ImportedTrips::of(&scenario).unwrap().all;
    assert_eq!(trips.iter().filter(|trip| trip.depart / 900_000 == 28).count(), 1200);
}

/// The hours for which trips that come to a bridge at these seconds wait, if it passes one in two seconds.
fn hours_at_a_bridge(mut seconds: Vec<f64>) -> f64 {
    seconds.sort_by(f64::total_cmp);
    let (mut free, mut waited) = (0.0_f64, 0.0);
    for second in seconds {
        (waited, free) = (waited + (free - second).max(0.0), free.max(second) + 2.0);
    }
    waited / 3600.0
}

/// Sampled trips between scattered places come to one bridge at these seconds after seven, from up to 15 minutes away. Many
/// more leave steadily elsewhere. Gives the hours that 20 clones of each wait there, under five seeds.
fn waits_of_clones(arrivals: &[u64]) -> [f64; 5] {
    let spokes = (0..arrivals.len() as u64).map(|trip| (trip, 60 * (1 + mix(trip) % 15)));
    let clock = |second: u64| format!("{:02}:{:02}:{:02}", second / 3600, second / 60 % 60, second % 60);
    let (mut nodes, mut links) =
        ("a\nb\nx\ny\n".to_owned(), "bridge,a,b,1000,60,9\nfar,x,y,1000,60,9\n".to_owned());
    let mut demand =
        String::from_iter((0..900).map(|trip| format!("x,y,{}\n", clock(6 * 3600 + mix(trip) % 10_800))));
    for (trip, away) in spokes.clone() {
        nodes += &format!("o{trip}\nd{trip}\n");
        links += &format!("in{trip},o{trip},a,{},60,1\nout{trip},b,d{trip},1000,60,1\n", away / 60 * 1000);
        demand += &format!("o{trip},d{trip},{}\n", clock(7 * 3600 + arrivals[trip as usize] - away));
    }
    let import = Files::new("gmns")
        .with("config.csv", "long_length,speed\nmeter,kph\n")
        .with("node.csv", format!("node_id\n{nodes}"))
        .with("link.csv", format!("link_id,from_node_id,to_node_id,length,free_speed,lanes\n{links}"))
        .with("demand.csv", format!("origin,destination,depart\n{demand}"))
        .import(&[]);
    [1, 2, 3, 4, 5].map(|seed| {
        let mut scenario = import.scenario("");
        scenario.overrides.extend(["network.clones=20".into(), format!("seed={seed}")]);
        let trips = ImportedTrips::of(&scenario).unwrap();
        let arrival = |trip: &tidewarp_import::ImportedTrip| {
            Some(trips.length_m(trip)).filter(|&m| m > 2000.0).map(|m| trip.depart as f64 / 1000.0 + 0.06 * m)
        };
        hours_at_a_bridge(trips.all.iter().filter_map(arrival).collect())
    })
}

/// Thirty trips in ten minutes are 600, which pass in twenty, and so wait for five on average.
#[test]
fn clones_keep_a_rush_that_shows_only_on_a_bridge() {
    [0, 1500, 1790, 3300].into_iter().for_each(assert_the_rush_is_kept);
}

/// Thirty trips cannot tell whether it began at seven or two minutes later. So the seeds differ, which widens a verdict's interval.
#[test]
fn most_seeds_keep_a_rush_that_begins_just_after_the_first_trips() {
    let waits = waits_of_clones(&Vec::from_iter((0..30).map(|trip| 130 + 20 * trip)));
    assert!(waits.iter().filter(|it| (43.0..57.0).contains(*it)).count() >= 3, "{waits:?}");
}

fn assert_the_rush_is_kept(first: u64) {
    let waits = waits_of_clones(&Vec::from_iter((0..30).map(|trip| first + 20 * trip)));
    let mean = waits.iter().sum::<f64>() / 5.0;
    assert!((43.0..57.0).contains(&mean), "the rush is blurred, at {first}: {waits:?}");
}

/// Sixty trips an hour are 1,200, which wait for under an hour in all. Each five minutes taken as they are would give tens.
#[test]
fn clones_of_a_steady_flow_seldom_make_a_rush_on_a_bridge() {
    let draws = (0..12)
        .map(|draw| waits_of_clones(&Vec::from_iter((0..60).map(|trip| mix(1000 * draw + trip) % 3600))));
    let waits = Vec::from_iter(draws.flatten());
    println!("{waits:.0?}");
    assert!(waits.iter().sum::<f64>() < 6.0 * waits.len() as f64, "{waits:?}");
}

#[test]
fn reweighted_trips_keep_the_routes_that_they_are_given() {
    let files = Files::new("gmns")
        .with("node.csv", "node_id,x_coord,y_coord\n1,0,0\n2,1000,0\n")
        .with("link.csv", "link_id,from_node_id,to_node_id,length\nlong,1,2,1200\nshort,1,2,1000\n")
        .with("demand.csv", "origin,destination,trips\n1,2,10\n");
    let trips = ImportedTrips::of(&files.import(&[]).scenario("")).unwrap();
    let metres = |routes: &[Box<[u16]>]| {
        let doubled = ImportedTrips::of(&trips.reweighted(&[2.0; 10], routes, 1.0).unwrap().0).unwrap();
        doubled.all.iter().map(|trip| doubled.length_m(trip)).sum::<f64>()
    };
    // Exits are in the order of their links' ids. An empty route is none.
    let some = [vec![[0].into(); 3], vec![[].into(); 2]].concat();
    assert_eq!([metres(&[]), metres(&some)], [20_000.0, 21_200.0]);
}
