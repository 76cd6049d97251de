//! A movement's capacity follows from its own lanes and the plan in force.

use tidewarp_traffic::rules::{Class, Classes, Green, Hours, Movement, Narrows, Rules, SignalPlan};

use crate::drawn::{Dice, MINUTE, run};
use crate::roads::{DRIVE_MS, Roads};

/// A link of so many lanes, each with a headway of 2.4 s, and three wide exits.
fn approach(lanes: u32) -> Roads {
    let mut roads = Roads::chain(&[2400 / lanes]);
    (roads.links[0].lanes, roads.links[0].storage) = (lanes as f32, 100_000);
    (2..5).for_each(|to| roads.add_link(1, to, 100));
    roads
}

fn plan(hours: Hours, movements: impl Into<Vec<Movement>>) -> SignalPlan {
    SignalPlan { hours, cycle_ms: MINUTE, offset_ms: 0, movements: movements.into() }
}

#[test]
fn a_saturated_group_passes_its_lanes_times_their_flow_times_its_share_of_green() {
    for seed in 0..40 {
        let dice = Dice::new(seed);
        let lanes = 2 + dice.below(3);
        let (mut roads, mut rules, mut expected) = (approach(lanes), Rules::default(), Vec::new());
        (1..4).for_each(|exit| roads.add_stream(1500, 1, [0, exit]));
        for from in [0, 12 * MINUTE, 24 * MINUTE] {
            // In headways of one lane. The second and third exits share a green, and between them so many lanes.
            let (left, through) = (3 + dice.below(4), 8 + dice.below(10));
            let (bays, used) =
                (dice.pick(&[None, Some(1), Some(2)]), dice.pick(&[None, Some(2), Some(lanes)]));
            let movement =
                |exit: u32, lanes: Option<std::ops::Range<u32>>, start_ms: u32, headways: u32| Movement {
                    lane_set: lanes.clone().into_iter().flatten().map(|lane| 1 << lane).sum(),
                    ..Movement::new(
                        [0, exit],
                        lanes.map(|it| it.len() as f64),
                        vec![Green { start_ms, length_ms: 2400 * headways }],
                    )
                };
            let movements = [
                movement(1, bays.map(|bays| 8..8 + bays), 1000, left),
                movement(2, used.map(|used| 0..used - dice.below(2)), 17_000, through),
                movement(3, used.map(|used| used - 1..used), 17_000, through),
            ];
            rules.signal_plans.push(plan(Hours { from, to: from + 12 * MINUTE }, movements));
            expected.push((
                from,
                [
                    bays.unwrap_or(1.max(lanes - used.unwrap_or(lanes))) * left,
                    used.unwrap_or(lanes) * through,
                ],
            ));
        }
        let output = run(&roads, &rules);
        for (from, in_a_cycle) in expected {
            let span = u64::from(from + MINUTE)..u64::from(from + 11 * MINUTE);
            let left = output.trips.iter().filter(|trip| span.contains(&(trip.time - DRIVE_MS)));
            let counts = [true, false]
                .map(|turns| left.clone().filter(|it| (it.destination == 2) == turns).count() as u32);
            assert_eq!(counts, in_a_cycle.map(|vehicles| 10 * vehicles), "seed {seed}");
        }
    }
}

#[test]
fn stating_the_lanes_that_a_movement_has_anyway_changes_no_row() {
    for seed in 0..100 {
        let dice = Dice::new(seed);
        let (roads, mut rules) = dice.junction();
        rules.signal_plans.push(dice.plan(Hours::ALWAYS));
        rules.variations.push(dice.variation(0, Hours { from: 3 * MINUTE, to: 9 * MINUTE }));
        let (plain, all) = (run(&roads, &rules), rules.signal_plans[0].movements.clone());
        for movement in rules.signal_plans[0].movements.iter_mut().filter(|_| dice.below(2) == 0) {
            let mut beside = all.iter().filter(|other| other.links[0] == movement.links[0]);
            let has_most_green =
                beside.all(|other| other.greens[0].length_ms <= movement.greens[0].length_ms);
            movement.lanes =
                Some(if has_most_green { roads.links[movement.links[0] as usize].lanes.into() } else { 1.0 });
        }
        assert!(plain.events == run(&roads, &rules).events, "seed {seed}");
    }
}

#[test]
fn nobody_crosses_on_red_as_plans_change_over_standing_queues() {
    for seed in 0..150 {
        let dice = Dice::new(seed);
        let (roads, mut rules) = dice.junction();
        let mut from = 0;
        for _ in 0..8 {
            let to = from + 20_000 + dice.below(4 * MINUTE);
            rules.extend(dice.rules(Hours { from: std::mem::replace(&mut from, to), to }));
        }
        for plan in &mut rules.signal_plans {
            let for_trucks = dice.plan(plan.hours).movements.swap_remove(0);
            plan.movements.push(Movement { classes: Classes::from_iter([1]), ..for_trucks });
        }
        let mut events = run(&roads, &rules).events;
        events.sort_by_key(|row| row.trip);
        for pair in events.windows(2).filter(|pair| pair[0].trip == pair[1].trip && pair[0].link < 2) {
            let (time, turn, class) =
                (pair[0].time, [pair[0].link as u32, pair[1].link as u32], pair[0].trip as u8 % 2);
            let Some(plan) = rules.signal_plans.iter().find(|plan| plan.hours.contains(time)) else {
                continue;
            };
            let own = plan.movements.iter().filter(|it| it.links == turn && it.classes.has(class));
            let is_green = |green: &Green| (time as u32 + MINUTE - green.start_ms) % MINUTE < green.length_ms;
            assert!(own.flat_map(|it| &it.greens).any(is_green), "seed {seed}: {pair:?}");
        }
    }
}

#[test]
fn the_lesser_counts_of_a_narrow_stretch_and_a_stop_line() {
    // The stretch passes 25 a minute. Each of the two lanes at the end passes as many while green, and so does the bay.
    for (through_s, left_s, in_a_minute) in [(24, 0, 20), (48, 0, 25), (18, 12, 20), (36, 12, 25)] {
        let mut roads = approach(2);
        roads.links[0].headway_ms = 2400;
        let greens = [(1, 0, through_s), (2, 45, left_s)].into_iter().filter(|green| green.2 > 0);
        let movements = Vec::from_iter(greens.map(|(exit, start_s, length_s)| {
            roads.add_stream(700, 1, [0, exit]);
            Movement::new(
                [0, exit],
                None,
                vec![Green { start_ms: 1000 * start_s, length_ms: 1000 * length_s }],
            )
        }));
        let narrows =
            vec![Narrows { link: 0, hours: Hours::ALWAYS, lanes_at_end: 1.0, lane_flow_at_end: 2.0 }];
        let rules = Rules { signal_plans: vec![plan(Hours::ALWAYS, movements)], narrows, ..Rules::default() };
        let span = u64::from(5 * MINUTE)..u64::from(25 * MINUTE);
        let left = run(&roads, &rules).exits(0).into_iter().filter(|time| span.contains(time)).count();
        assert!(left.abs_diff(20 * in_a_minute) <= 1, "{through_s} s and {left_s} s: {left}");
    }
}

#[test]
fn an_idle_lane_group_keeps_none_of_its_links_places() {
    let mut roads = Roads::chain(&[1000, 2000, 1000]);
    roads.add_link(2, 4, 1000);
    roads.links[1].storage = 80;
    roads.add_stream(200, 1000, 0..3);
    roads.put_off_trips((10 * MINUTE).into());
    roads.add_stream(9, 60_000, [0, 1, 3]);
    roads.add_incident(2, 0..u64::from(60 * MINUTE), 0.0);
    let movement = |exit, length_ms| Movement::new([1, exit], None, vec![Green { start_ms: 0, length_ms }]);
    let signal_plans = vec![plan(Hours::ALWAYS, [movement(2, 30_000), movement(3, 25_000)])];
    let output = run(&roads, &Rules { signal_plans, classes: vec![Class::named("car")], ..Rules::default() });
    assert_eq!(output.exits(0).into_iter().filter(|&time| time < u64::from(60 * MINUTE)).count(), 9 + 80);
}
