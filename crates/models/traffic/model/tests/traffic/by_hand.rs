//! The queue model against results that can be worked out on paper, with credits batched and not.

use tidewarp_traffic::Signal;

use crate::assert_near;
use crate::output::Output;
use crate::roads::{DRIVE_MS, Roads, STORAGE, WAVE_MS};

const MINUTE: u64 = 60_000;

fn both_ways(roads: &Roads) -> [Output; 2] {
    ["queues.batch_credits=true", "queues.batch_credits=false"].map(|setting| roads.run(&[setting]))
}

fn count_in(times: &[u64], span: std::ops::Range<u64>) -> u64 {
    times.iter().filter(|time| span.contains(time)).count() as u64
}

#[test]
fn a_stream_at_capacity_is_not_delayed() {
    let mut roads = Roads::chain(&[2000; 10]);
    roads.add_stream(500, 2000, 0..10);
    for output in both_ways(&roads) {
        for row in &output.trips {
            assert_eq!(
                (row.time - row.depart, row.links, row.distance_m, row.delay_ms),
                (10 * DRIVE_MS, 10, 1500, 0)
            );
        }
        assert!(output.link_stats.iter().all(|row| row.mean_travel_ms == DRIVE_MS && row.max_queue == 0));
    }
}

/// Vehicles come every 3 s and leave every 5 s, so each waits 2 s longer than the one before, wherever in
/// the chain the queue happens to stand.
#[test]
fn delay_at_a_bottleneck_grows_by_the_difference_of_the_headways() {
    let mut roads = Roads::chain(&[2000, 2000, 2000, 5000, 2000]);
    roads.add_stream(300, 3000, 0..5);
    for output in both_ways(&roads) {
        for row in &output.trips {
            assert_eq!(
                (row.delay_ms, row.time - row.depart),
                (2000 * row.trip, 5 * DRIVE_MS + 2000 * row.trip)
            );
        }
        assert!(output.link_stats.iter().all(|row| row.max_queue <= STORAGE));
    }
}

/// The back of a standing queue moves at flow / (jam density - density). With a vehicle every 4 s, 2.5 are on
/// a link that holds 21, so each link takes (21 - 2.5) * 4 s = 74 s to fill.
#[test]
fn a_queue_grows_backwards_at_the_speed_of_its_shock_wave() {
    let mut roads = Roads::chain(&[2000; 30]);
    roads.add_stream(1000, 4000, 0..30);
    roads.add_incident(29, 10 * MINUTE..60 * MINUTE, 0.0);
    for output in both_ways(&roads) {
        let stop =
            |link| output.exits(link).into_iter().filter(|&time| time < 60 * MINUTE).max().unwrap() as f64;
        assert_near((stop(5) - stop(25)) / 20.0, 74_000.0, 200.0);
    }
}

#[test]
fn a_closed_link_lets_nobody_in_or_out_and_its_queue_starts_again_at_the_wave_speed() {
    let (closure, reopening) = (5 * MINUTE, 30 * MINUTE);
    let mut roads = Roads::chain(&[2000; 10]);
    roads.add_stream(600, 4000, 0..10);
    roads.add_incident(8, closure..reopening, 0.0);
    for output in both_ways(&roads) {
        assert_eq!([7, 8].map(|link| count_in(&output.exits(link), closure..reopening)), [0, 0]);
        for link in 0..8 {
            let restart = output.exits(link).into_iter().find(|&time| time >= reopening);
            assert_eq!(restart, Some(reopening + u64::from(7 - link) * WAVE_MS));
        }
        let standing = |link| {
            count_in(&output.exits(link - 1), 0..reopening) - count_in(&output.exits(link), 0..reopening)
        };
        assert!((1..8).all(|link| standing(link) == STORAGE));
        assert_eq!(count_in(&output.exits(7), reopening..reopening + 10 * MINUTE), 300);
        assert_eq!(output.trips_finished, 600);
    }
}

#[test]
fn nobody_is_forced_through_a_closure() {
    let mut roads = Roads::chain(&[2000; 3]);
    roads.add_stream(100, 4000, 0..3);
    roads.add_stream(5, 4000, 1..3);
    roads.add_incident(1, 0..180 * MINUTE, 0.0);
    let output = roads.run(&["queues.stuck=10s"]);
    assert_eq!((output.traversals, output.forced_releases), (0, 0));
    assert!(output.trips.iter().all(|row| !row.finished && row.time == 120 * MINUTE));
    let on_the_road = output.trips.iter().filter(|row| row.delay_ms == row.time - row.depart - DRIVE_MS);
    assert_eq!(on_the_road.count() as u64, STORAGE);
}

#[test]
fn overlapping_incidents_multiply() {
    let mut roads = Roads::chain(&[2000; 3]);
    roads.add_stream(1500, 2000, 0..3);
    roads.add_incident(1, 10 * MINUTE..30 * MINUTE, 0.5);
    roads.add_incident(1, 20 * MINUTE..40 * MINUTE, 0.4);
    for output in both_ways(&roads) {
        for (from, capacity) in [(10, 0.5), (20, 0.2), (30, 0.4), (40, 1.0)] {
            let passed = count_in(&output.exits(1), from * MINUTE..(from + 10) * MINUTE);
            assert_near(passed as f64, 300.0 * capacity, 1.0);
        }
    }
}

/// In 27 s of green, vehicles cross after 0, 2, ..., 26 s.
#[test]
fn a_signal_passes_its_green_time_over_the_headway() {
    let mut roads = Roads::chain(&[2000; 4]);
    roads.links[2].signal = Some(Signal { cycle_s: 60, offset_s: 10, green_s: 27 });
    roads.links[2].storage = 40;
    roads.add_stream(700, 2000, 0..4);
    for output in both_ways(&roads) {
        let exits = output.exits(2);
        assert!(exits.iter().all(|time| (10_000..37_000).contains(&(time % MINUTE))));
        assert!((1..49).all(|minute| count_in(&exits, minute * MINUTE..(minute + 1) * MINUTE) == 14));
    }
}

/// A vehicle every 6 s meets 30 s of red: those at 0, 6, ..., 24 s into it leave at 30, 32, ..., 38 s, and
/// those at 30, 36 and 42 s leave at 40, 42 and 44 s. That is 128 s of waiting for the ten in a cycle.
#[test]
fn a_light_stream_waits_at_a_signal_as_the_textbook_says() {
    let mut roads = Roads::chain(&[2000; 2]);
    roads.links[0].signal = Some(Signal { cycle_s: 60, offset_s: 40, green_s: 30 });
    roads.add_stream(100, 6000, 0..2);
    for output in both_ways(&roads) {
        assert_eq!(output.trips.iter().map(|row| row.delay_ms).sum::<u64>(), 10 * 128_000);
        let row = output.link_stats.iter().find(|row| row.link == 0).unwrap();
        assert_eq!((row.volume, row.mean_travel_ms, row.max_queue), (100, DRIVE_MS + 12_800, 5));
    }
}

#[test]
fn merging_queues_share_a_full_link_by_their_capacities() {
    let mut roads = Roads::chain(&[1000, 8000, 2000]);
    roads.add_link(4, 1, 3000);
    roads.add_stream(1000, 2000, [0, 1, 2]);
    roads.add_stream(1000, 2000, [3, 1, 2]);
    for output in both_ways(&roads) {
        let [wide, narrow] = [0, 3].map(|link| count_in(&output.exits(link), 20 * MINUTE..100 * MINUTE));
        assert_eq!(wide + narrow, 600);
        assert_near(wide as f64, 450.0, 2.0);
    }
}

#[test]
fn a_blocked_turn_holds_up_those_behind_it() {
    let mut roads = Roads::chain(&[2000; 2]);
    roads.add_link(1, 3, 2000);
    roads.add_incident(1, 0..10 * MINUTE, 0.0);
    roads.add_stream(1, 0, [0, 1]);
    roads.add_stream(3, 1000, [0, 2]);
    for output in both_ways(&roads) {
        assert_eq!(output.exits(0), [0, 2000, 4000, 6000].map(|later| 10 * MINUTE + later));
    }
}

#[test]
fn gridlock_lasts_unless_vehicles_are_forced() {
    let mut roads = Roads::chain(&[2000; 3]);
    roads.add_link(3, 0, 2000);
    (0..4).for_each(|first| roads.add_stream(30, 100, (first..first + 3).map(|link| link % 4)));
    let locked = roads.run(&[]);
    assert_eq!((locked.trips_finished, locked.forced_releases), (0, 0));
    let forced = roads.run(&["queues.stuck=20s"]);
    assert_eq!(forced.trips_finished, 120);
    assert!(forced.forced_releases > 0);
    assert_eq!(forced.events[0].time, DRIVE_MS + 20_000);
}

#[test]
fn light_traffic_takes_little_more_than_one_event_a_link() {
    let mut roads = Roads::chain(&[2000; 50]);
    roads.add_stream(100, 20_000, 0..50);
    let [batched, single] =
        both_ways(&roads).map(|output| output.events_handled as f64 / output.traversals as f64);
    assert_near(batched, 1.2, 0.1);
    assert_near(single, 2.0, 0.1);
}

/// Cells keep times in 32 bits, which wrap at 1193:02:47 while this queue stands.
#[test]
fn a_bottleneck_delays_alike_across_two_to_the_32_milliseconds() {
    let mut roads = Roads::chain(&[2000, 5000, 2000]);
    roads.add_stream(300, 3000, 0..3);
    roads.put_off_trips(1193 * 60 * MINUTE);
    for row in roads.run(&["end=1194:00"]).trips {
        assert_eq!((row.delay_ms, row.depart), (2000 * row.trip, 1193 * 60 * MINUTE + 3000 * row.trip));
    }
}

/// As at any other bottleneck, each waits 2 s longer than the one before, even if the link is its whole trip.
#[test]
fn the_last_link_of_a_trip_has_its_capacity() {
    for headways_ms in [&[2000, 2000, 5000][..], &[5000]] {
        let mut roads = Roads::chain(headways_ms);
        roads.add_stream(300, 3000, 0..headways_ms.len() as u32);
        for output in both_ways(&roads) {
            assert!(output.trips.iter().all(|row| row.finished && row.delay_ms == 2000 * row.trip));
        }
    }
}

#[test]
fn trips_that_end_share_a_links_capacity_with_those_that_go_on() {
    let mut roads = Roads::chain(&[4000, 2000]);
    roads.add_stream(200, 4000, 0..1);
    roads.add_stream(200, 4000, 0..2);
    for output in both_ways(&roads) {
        assert!(output.exits(0).windows(2).all(|pair| pair[1] - pair[0] == 4000));
    }
}

#[test]
fn batches_let_nobody_onto_a_full_link_sooner() {
    for (times, headway_ms) in [(3, 4000), (6, 5000), (12, 7000), (20, 4500)] {
        let mut roads = Roads::chain(&[1000, headway_ms, 2000]);
        let long = &mut roads.links[1];
        for figure in [&mut long.free_flow_ms, &mut long.wave_ms, &mut long.storage] {
            *figure *= times;
        }
        roads.add_stream(700, 2000, 0..3);
        let [batched, single] = both_ways(&roads).map(|output| output.exits(0));
        assert!(batched.iter().zip(&single).all(|(batched, single)| batched >= single), "{times}");
    }
}
