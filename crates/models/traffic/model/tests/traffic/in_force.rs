//! A link behaves as a plain one with the figures of the moment.

use tidewarp_traffic::rules::{Class, Classes, Hours, Penalty, Rules, Variation};

use crate::drawn::{Dice, MINUTE, run};
use crate::roads::{DRIVE_MS, Roads, STORAGE};

#[test]
fn rules_for_other_hours_or_for_nobody_change_no_row() {
    for seed in 0..150 {
        let dice = Dice::new(seed);
        let (mut roads, mut rules) = dice.junction();
        roads.put_off_trips((10 * MINUTE).into());
        let busy = Hours { from: 5 * MINUTE, to: 1500 * MINUTE };
        rules.extend(dice.rules(dice.pick(&[Hours::ALWAYS, busy])));
        let plain = run(&roads, &rules);
        for [from, to] in [[0, 4], [1520, 1600], [3000, 3100]] {
            rules.extend(dice.rules(Hours { from: from * MINUTE, to: to * MINUTE }));
        }
        rules.penalties.push(dice.penalty([6, 2], Hours::ALWAYS));
        rules
            .penalties
            .push(Penalty { classes: Classes::from_iter([5]), ..dice.penalty([0, 3], Hours::ALWAYS) });
        let ruled = run(&roads, &rules);
        assert!(plain.events == ruled.events && plain.trips == ruled.trips, "seed {seed}");
        assert_eq!(plain.link_stats, ruled.link_stats, "seed {seed}");
    }
}

#[test]
fn a_variation_that_spans_the_traffic_is_the_edited_link() {
    for seed in 0..150 {
        let dice = Dice::new(seed);
        let (mut roads, mut rules) = dice.junction();
        roads.put_off_trips((10 * MINUTE).into());
        rules.extend(Rules { variations: Vec::new(), ..dice.rules(Hours::ALWAYS) });
        // A sample's mean headways are rounded before a factor applies, so these must come out whole.
        let movements = rules.signal_plans.iter_mut().flat_map(|plan| &mut plan.movements);
        for green in movements.flat_map(|it| &mut it.greens).filter(|_| roads.sample.is_some()) {
            green.length_ms = if green.length_ms < 24_000 { 15_000 } else { 30_000 };
        }
        let (mut edited, mut varied) = (roads.clone(), rules.clone());
        for link in &mut edited.links {
            let variation = dice.variation(link.id, Hours { from: 5 * MINUTE, to: 1500 * MINUTE });
            link.headway_ms = (f64::from(link.headway_ms) / variation.capacity) as u32;
            link.free_flow_ms = (f64::from(link.free_flow_ms) / variation.speed) as u32;
            link.storage = (f64::from(link.storage) * variation.lanes) as u32;
            link.lanes *= variation.lanes as f32;
            varied.variations.push(variation);
        }
        let (plain, ruled) = (run(&edited, &rules), run(&roads, &varied));
        assert_eq!(
            plain.events.iter().zip(&ruled.events).find(|(one, other)| one != other),
            None,
            "seed {seed}"
        );
        assert_eq!(plain.link_stats, ruled.link_stats, "seed {seed}");
    }
}

#[test]
fn a_penalty_that_is_served_leaves_a_link_no_more_room() {
    let mut roads = Roads::chain(&[2000; 3]);
    roads.add_stream(50, 30_000, 0..3);
    roads.add_incident(2, 0..30 * u64::from(MINUTE), 0.0);
    let penalties = vec![Penalty { links: [0, 1], classes: Classes::ALL, hours: Hours::ALWAYS, ms: 25_000 }];
    let entered = run(&roads, &Rules { penalties, ..Rules::default() }).exits(0);
    assert_eq!(entered.iter().filter(|&&time| time < 30 * u64::from(MINUTE)).count() as u64, STORAGE);
}

#[test]
fn a_truck_owes_headways_of_the_capacity_in_force() {
    let mut roads = Roads::chain(&[2000]);
    roads.add_stream(3, 1000, [0]);
    let variations = vec![Variation { capacity: 0.002, ..Variation::of(0, Hours { from: 0, to: MINUTE }) }];
    let classes = vec![Class { size: 3.0, ..Class::named("truck") }];
    let left = run(&roads, &Rules { classes, variations, ..Rules::default() }).exits(0);
    assert_eq!(left, [DRIVE_MS, 60_000, 66_000]);
}

#[test]
fn places_that_are_kept_for_a_batch_do_not_fill_a_link_that_narrows() {
    let mut roads = Roads::chain(&[8000]);
    roads.links[0].storage = 200;
    roads.add_stream(60, 60_000, [0]);
    let variations =
        vec![Variation { lanes: 0.1, ..Variation::of(0, Hours { from: 40 * MINUTE, to: 90 * MINUTE }) }];
    assert!(
        run(&roads, &Rules { variations, ..Rules::default() }).trips.iter().all(|trip| trip.delay_ms == 0)
    );
}

#[test]
fn a_jammed_link_lends_no_room_and_passes_its_capacity_again_once_it_clears() {
    for (penalty_ms, jammed_headway_ms) in [(25_000, 40_000), (60_000, 20_000), (120_000, 50_000)] {
        let mut roads = Roads::chain(&[2000; 2]);
        roads.add_stream(1800, 2000, 0..2);
        roads.add_incident(1, 0..90 * u64::from(MINUTE), 2000.0 / jammed_headway_ms as f64);
        let penalty = Penalty { links: [0, 1], classes: Classes::ALL, hours: Hours::ALWAYS, ms: penalty_ms };
        let output = run(&roads, &Rules { penalties: vec![penalty], ..Rules::default() });
        let by = |link, minute: u64| output.exits(link).partition_point(|&it| it < minute * 60_000) as u64;
        // The link's own places, and one for each vehicle that has yet to serve its penalty.
        let most = STORAGE + u64::from(penalty_ms).div_ceil(jammed_headway_ms);
        for minute in 60..90 {
            let held = by(0, minute) - by(1, minute);
            assert!((STORAGE - 2..=most).contains(&held), "{penalty_ms}: {held} at {minute}");
        }
        // The first who enter once it has cleared have their penalty to serve.
        let lost = 30 * 30 - (by(1, 120) - by(1, 90));
        assert!(lost <= u64::from(penalty_ms) / 2000, "{penalty_ms}: {lost}");
    }
}
