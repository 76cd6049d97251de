//! Each rule of the road against a result that can be worked out on paper.

use tidewarp_traffic::Sample;
use tidewarp_traffic::rules::{
    Ban, Class, Classes, Green, Hours, Movement, Penalty, Rulebook, Rules, SignalPlan, Toll, Variation, lift,
};

use crate::assert_near;
use crate::output::Output;
use crate::roads::{DRIVE_MS, Roads, STORAGE};

const MINUTE: u32 = 60_000;

/// With credits batched and not.
fn runs(mut roads: Roads, rules: Rules) -> [Output; 2] {
    roads.set_rules(rules);
    ["queues.batch_credits=true", "queues.batch_credits=false"].map(|setting| roads.run(&[setting]))
}

/// Even trips are cars, and odd ones trucks.
fn with_trucks(size: f64) -> Rules {
    Rules { classes: vec![Class::named("car"), Class { size, ..Class::named("truck") }], ..Rules::default() }
}

/// Each movement with the start and the length of its one green, in seconds.
fn plan(cycle_s: u32, offset_s: u32, movements: &[([u32; 2], [u32; 2])]) -> SignalPlan {
    let movement = |&(links, [start, length]): &(_, [u32; 2])| {
        Movement::new(links, None, vec![Green { start_ms: 1000 * start, length_ms: 1000 * length }])
    };
    let movements = movements.iter().map(movement).collect();
    SignalPlan { hours: Hours::ALWAYS, cycle_ms: 1000 * cycle_s, offset_ms: 1000 * offset_s, movements }
}

#[test]
fn a_vehicle_takes_its_size_in_headways() {
    for size in [0.5, 2.0, 2.5] {
        let mut roads = Roads::chain(&[500, 4000, 500]);
        roads.add_stream(200, 1000, 0..3);
        for output in runs(roads, with_trucks(size)) {
            for (pair, leader) in output.exits(1).windows(2).zip([1.0, size].into_iter().cycle()) {
                assert_eq!((pair[1] - pair[0]) as f64, 4000.0 * leader);
            }
        }
    }
}

#[test]
fn a_link_holds_its_places_over_the_mean_size_and_follows_its_lanes() {
    for (size, lanes, held) in
        [(1.0, 1.0, STORAGE), (2.0, 1.0, 14), (5.0, 1.0, 8), (1.0, 0.5, 10), (1.0, 2.0, 42)]
    {
        // Nobody leaves the second link for half an hour. Nine places can carry its capacity.
        let mut roads = Roads::chain(&[2000, 5000, 2000]);
        roads.add_stream(100, 2000, 0..3);
        roads.add_incident(2, 0..30 * u64::from(MINUTE), 0.0);
        let variations = vec![Variation { lanes, ..Variation::of(1, Hours { from: 0, to: 40 * MINUTE }) }];
        for output in runs(roads, Rules { variations, ..with_trucks(size) }) {
            let entered = output.exits(0).into_iter().filter(|&time| time < 30 * u64::from(MINUTE)).count();
            assert_eq!((entered as u64, output.trips_finished), (held, 100), "{size} {lanes}");
        }
    }
}

#[test]
fn tolls_are_paid_by_their_classes_in_their_hours_and_each_class_has_its_totals() {
    let mut roads = Roads::chain(&[2000; 3]);
    roads.add_stream(100, 10_000, 0..3);
    let trucks = Classes::from_iter([1]);
    // Trip `n` enters the second link after `10 * (n + 1)` seconds, so trips 5 to 10 meet these hours.
    let hours = Hours { from: MINUTE, to: 2 * MINUTE };
    let tolls = vec![Toll::new(0, trucks, Hours::ALWAYS, 0.125), Toll::new(1, Classes::ALL, hours, 2.0)];
    let bans = vec![Ban { links: vec![0, 1], classes: trucks, hours }];
    for output in runs(roads, Rules { tolls, bans, ..with_trucks(1.0) }) {
        let totals = |names: [&str; 3]| names.map(|name| output.totals[name]);
        assert_eq!(totals(["car.toll_cents", "truck.toll_cents", "toll_cents"]), [600, 600 + 625, 1825]);
        assert_eq!(
            totals(["truck.trips_finished", "truck.travel_ms", "truck.distance_m"]),
            [50, 150 * DRIVE_MS, 50 * 450]
        );
        assert_eq!(output.totals["bans_broken"], 3);
    }
}

#[test]
fn a_penalty_delays_only_those_who_make_its_turn_and_costs_no_capacity() {
    let mut roads = Roads::chain(&[1000, 2000]);
    roads.add_link(1, 3, 2000);
    roads.add_stream(200, 2000, [0, 1]);
    roads.put_off_trips(1000);
    roads.add_stream(200, 2000, [0, 2]);
    let penalties = vec![Penalty { links: [0, 1], classes: Classes::ALL, hours: Hours::ALWAYS, ms: 25_000 }];
    for output in runs(roads, Rules { penalties, ..Rules::default() }) {
        for row in &output.trips {
            let penalty_ms = if row.destination == 2 { 25_000 } else { 0 };
            assert_eq!((row.delay_ms, row.time - row.depart), (penalty_ms, 2 * DRIVE_MS + penalty_ms));
        }
    }
}

#[test]
fn a_lower_speed_applies_to_the_part_of_a_link_that_is_driven_in_its_hours() {
    let mut roads = Roads::chain(&[1000]);
    roads.add_stream(16, 5000, [0]);
    let variations = vec![Variation { speed: 0.5, ..Variation::of(0, Hours { from: 20_000, to: 60_000 }) }];
    let seconds = [10, 10, 10, 15, 20, 20, 20, 20, 20, 17, 15, 12, 10, 10, 10, 10];
    for output in runs(roads, Rules { variations, ..Rules::default() }) {
        let times_ms = Vec::from_iter(output.trips.iter().map(|row| row.time - row.depart));
        assert_eq!(Vec::from_iter(times_ms.iter().map(|ms| ms / 1000)), seconds);
        assert_eq!(output.link_stats[0].mean_travel_ms, times_ms.iter().sum::<u64>() / 16);
    }
}

/// A green of 20 s lets out ten at a headway of 2 s, and one of 6 s three.
#[test]
fn each_movement_leaves_in_its_own_green_and_does_not_hold_up_the_other() {
    let mut roads = Roads::chain(&[2000, 500]);
    roads.add_link(1, 3, 500);
    roads.links[0].storage = 1000;
    roads.add_stream(100, 0, [0, 1]);
    roads.add_stream(100, 0, [0, 2]);
    let signal_plans = vec![plan(60, 15, &[([0, 1], [0, 20]), ([0, 2], [43, 6])])];
    for output in runs(roads, Rules { signal_plans, ..Rules::default() }) {
        for (destination, first_ms, in_a_green) in [(2, 15_000, 10), (3, 58_000, 3)] {
            let left = output
                .trips
                .iter()
                .filter(|row| row.destination == destination)
                .map(|row| row.time - DRIVE_MS);
            let expected =
                (0..100).map(|place| first_ms + 60_000 * (place / in_a_green) + 2000 * (place % in_a_green));
            assert_eq!(Vec::from_iter(left), Vec::from_iter(expected));
        }
        let volumes = output.link_stats.iter().filter(|row| row.link == 0).map(|row| row.volume);
        assert_eq!(Vec::from_iter(volumes), [100 + 43, 45, 12]);
    }
}

/// Webster's uniform delay is `red² / (2 * cycle * (1 - flow / saturation))`.
#[test]
fn the_delay_under_a_plan_is_websters_and_a_sample_loses_the_same_capacity() {
    let rules = Rules { signal_plans: vec![plan(90, 0, &[([0, 1], [0, 45])])], ..Rules::default() };
    let mut roads = Roads::chain(&[500, 500]);
    roads.add_stream(2000, 1700, 0..2);
    for output in runs(roads, rules.clone()) {
        let mean_s = output.trips.iter().map(|row| row.delay_ms).sum::<u64>() as f64 / 2e6;
        assert_near(mean_s, 45.0 * 45.0 / (180.0 * (1.0 - 500.0 / 1700.0)), 0.4);
    }
    // One vehicle in 50 of a stop line that passes 900 an hour.
    let mut roads = Roads::chain(&[100_000, 500]);
    roads.sample = Sample::of(0.02);
    roads.add_stream(100, 0, 0..2);
    runs(roads, rules).iter().for_each(|output| assert_near(output.trips_finished as f64, 36.0, 2.0));
}

#[test]
fn a_plan_for_some_hours_takes_over_from_the_usual_one_at_once() {
    let peak =
        SignalPlan { hours: Hours { from: 100_000, to: 210_000 }, ..plan(100, 0, &[([0, 1], [70, 10])]) };
    let signal_plans = vec![plan(60, 0, &[([0, 1], [50, 20]), ([0, 1], [25, 10])]), peak];
    let rulebook = Rulebook::new(Rules { signal_plans, ..Rules::default() });
    let next_green = |second: u64| rulebook.lane_groups(0)[0].lights.next_green(1000 * second) / 1000;
    assert_eq!([0, 9, 10, 34, 35, 95, 179, 180, 215].map(next_green), [0, 9, 25, 34, 50, 170, 179, 210, 230]);
    assert_eq!([0, 150_000].map(|time| rulebook.signal_wait_ms([0, 1], 0, time)), [3750, 40_500]);
}

#[test]
fn a_rule_that_is_lifted_for_some_classes_and_hours_holds_for_the_rest() {
    let mut rules = with_trucks(1.0);
    rules.tolls.push(Toll::new(0, Classes::ALL, Hours { from: 10, to: 40 }, 1e-6));
    lift(&mut rules.tolls, |_| true, Classes::from_iter([1]), Hours { from: 20, to: 30 });
    let rulebook = Rulebook::new(rules);
    let tolls =
        |class| [9, 10, 19, 20, 29, 30, 39, 40].map(|time| rulebook.entry(&[], 0, class, time, 0).toll);
    assert_eq!([0, 1].map(tolls), [[0, 1, 1, 1, 1, 1, 1, 0], [0, 1, 1, 0, 0, 1, 1, 0]]);
}

#[test]
fn a_merge_shares_out_places_whatever_the_size_of_those_who_take_them() {
    let mut errors = Vec::new();
    for (size, headway_ms) in [0.5, 1.5, 2.0, 2.5, 3.0].into_iter().flat_map(|it| [(it, 3000), (it, 7000)]) {
        // The trucks come by a road like that of the cars, by one of half its capacity, or from an origin, which counts as that.
        for (first, trucks_headway_ms, share) in
            [(Some(2), 2000, 0.5), (Some(2), 4000, 1.0 / 3.0), (None, 2000, 1.0 / 3.0)]
        {
            let mut roads = Roads::chain(&[2000, headway_ms]);
            roads.add_link(3, 1, trucks_headway_ms);
            roads.add_stream(1500, 1000, [0, 1]);
            roads.add_stream((1000.0 / size) as u64, 500, first.into_iter().chain([1]));
            roads.trucks_from = first.or(Some(1));
            for output in runs(roads, with_trucks(size)) {
                let is_counted = |time: &u64| (600_000..2_400_000).contains(time);
                let cars = output.exits(0).into_iter().filter(is_counted).count() as f64;
                let all = output.exits(1).into_iter().filter(is_counted).count() as f64;
                let (places, trucks) = (1_800_000.0 / f64::from(headway_ms), size * (all - cars));
                println!("{size} {headway_ms} {first:?} {trucks_headway_ms}: {cars} {trucks}");
                errors.extend([cars / places - (1.0 - share), trucks / places - share].map(f64::abs));
            }
        }
    }
    assert!(errors.iter().all(|&error| error <= 0.04 + 1e-9), "{errors:.3?}");
}
