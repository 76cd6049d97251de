//! One vehicle in ten, on links with a tenth of the capacity, against what all of them would do.

use tidewarp_traffic::{Sample, Signal};

use crate::assert_near;
use crate::output::Output;
use crate::roads::{Roads, STORAGE};

const MINUTE: u64 = 60_000;

/// The headways are those of the real links.
fn tenth_of_chain(headways_ms: &[u32]) -> Roads {
    let mut roads = Roads::chain(&Vec::from_iter(headways_ms.iter().map(|ms| 10 * ms)));
    roads.sample = Sample::of(0.1);
    roads
}

fn exits_in_second_hour(output: &Output, link: u32) -> f64 {
    output.exits(link).into_iter().filter(|&time| time >= 60 * MINUTE).count() as f64
}

#[test]
fn two_vehicles_that_meet_by_chance_do_not_wait() {
    let mut roads = tenth_of_chain(&[2000; 3]);
    (0..2).for_each(|_| roads.add_stream(50, 2 * MINUTE, 0..3));
    assert!(roads.run(&[]).trips.iter().all(|row| row.finished && row.delay_ms == 0));
}

#[test]
fn a_bottleneck_passes_its_capacity_whatever_narrows_it() {
    let mut roads = tenth_of_chain(&[1000, 2000, 1000]);
    roads.add_stream(700, 10_000, 0..3);
    assert_near(exits_in_second_hour(&roads.run(&[]), 1), 180.0, 1.0);

    let mut narrowed = roads.clone();
    narrowed.add_incident(1, 0..180 * MINUTE, 0.25);
    assert_near(exits_in_second_hour(&narrowed.run(&[]), 1), 45.0, 1.0);

    roads.links[1].signal = Some(Signal { cycle_s: 60, offset_s: 0, green_s: 24 });
    let output = roads.run(&[]);
    assert_near(exits_in_second_hour(&output, 1), 180.0 * 24.0 / 60.0, 1.0);
    assert!(output.exits(1).iter().all(|time| time % MINUTE < 24_000));
}

/// Those that start count as 900 real vehicles an hour, against the road's 1,800.
#[test]
fn trips_that_start_get_no_more_of_a_full_link_than_the_real_ones() {
    let mut roads = tenth_of_chain(&[2000, 4000]);
    roads.add_stream(300, 10_000, 0..2);
    roads.add_stream(300, 10_000, 1..2);
    assert_near(exits_in_second_hour(&roads.run(&[]), 0), 90.0 * 2.0 / 3.0, 1.0);
}

#[test]
fn a_queue_that_moves_is_not_taken_for_gridlock() {
    let mut roads = tenth_of_chain(&[2000, 15_000]);
    roads.add_stream(100, 20_000, 0..2);
    assert_eq!(roads.run(&["queues.stuck=2m"]).forced_releases, 0);
}

/// Of the 210 real vehicles that fill the link, the sample has 21, give or take 4.3.
#[test]
fn a_link_has_room_for_a_chance_excess() {
    let mut roads = tenth_of_chain(&[2000; 2]);
    roads.add_stream(50, 1000, 0..2);
    roads.add_incident(1, 0..180 * MINUTE, 0.0);
    let output = roads.run(&[]);
    assert_eq!(
        output.trips.iter().filter(|row| row.delay_ms < row.time - row.depart).count() as u64,
        STORAGE + 4
    );
}
