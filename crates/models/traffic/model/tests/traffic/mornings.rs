//! Whole runs in the synthetic city.

use std::collections::BTreeMap;

use tidewarp_model::hash::mix;

use crate::output::Output;
use crate::streets::{SHAPES, shape_overrides};
use crate::{SMALL, plain_city, read};

/// A crowded village, in which queues reach back across many links.
const CROWDED: [&str; 3] = ["city.intersections=600", "demand.trips=60000", "end=08:20"];

fn run(overrides: &[&str]) -> Output {
    Output::of(&read(SMALL, overrides).unwrap())
}

#[test]
fn no_vehicle_is_lost_in_any_shape() {
    for shape in SHAPES {
        let mut overrides = shape_overrides(shape);
        overrides.extend(["demand.trips=3000".into(), "end=07:50".into()]);
        let output = Output::of(&read(SMALL, &overrides).unwrap());
        output.assert_no_vehicle_lost(3000);
        assert!((1..3000).contains(&output.trips_finished), "{shape:?}");
    }
}

#[test]
fn no_vehicle_is_lost_in_gridlock() {
    let output = run(&["city.intersections=150", "demand.trips=150000", "queues.stuck=30s"]);
    output.assert_no_vehicle_lost(150_000);
    assert!(output.forced_releases > 100 && output.trips_finished < 120_000);
}

#[test]
fn a_city_without_trips_has_no_events() {
    let output = Output::of(&plain_city(&["demand.profile=[]"]));
    assert_eq!((output.events_handled, output.trips.len(), output.link_stats.len()), (0, 0, 0));
}

#[test]
fn the_choice_of_output_does_not_change_the_traffic() {
    let usual = run(&CROWDED);
    for setting in ["output.tables=[trips]", "output.tables=[events, trips]", "output.bin=7s"] {
        let output = run(&[&CROWDED[..], &[setting]].concat());
        assert!(output.trips == usual.trips && output.traversals == usual.traversals, "{setting}");
    }
}

#[test]
fn link_stats_sum_up_the_events_by_bin() {
    let (start, end, bin) = (7 * 3_600_000, 500 * 60_000, 7 * 60_000);
    let output = run(&[&CROWDED[..], &["output.tables=[link_stats, events]", "output.bin=7m"]].concat());
    let mut volumes = BTreeMap::new();
    for row in &output.events {
        *volumes.entry(((row.time + bin - (row.time - start) % bin).min(end), row.link)).or_insert(0) += 1;
    }
    assert!(output.link_stats.iter().map(|row| ((row.time, row.link), row.volume)).eq(volumes));
    assert!(output.link_stats == run(&[&CROWDED[..], &["output.bin=7m"]].concat()).link_stats);
}

#[test]
fn an_incident_closes_the_links_in_its_circle() {
    let closure = "incident=[{ from = '07:00', to = '07:30', x = 0.5, y = 0.5, radius = 2, capacity = 0 }]";
    let output = run(&["city.intersections=400", "demand.trips=2000", "output.tables=[events]", closure]);
    assert!(output.events[0].time > 450 * 60_000);
    assert_eq!(output.trips_finished, 2000);
}

/// The main job's digest is pinned, and takes too long to check here. Whatever changes this one changes that.
#[test]
fn the_output_of_a_small_main_job_is_pinned() {
    let text = include_str!("../../../../../../scenarios/tidewater.toml");
    let model = read(text, &["city.intersections=6000", "demand.trips=150000"]).unwrap();
    let (outcome, tables) = tidewarp_sequential::run(&model).unwrap();
    let rows = tables.iter().flatten().fold(0, |hash, word| mix(hash ^ word));
    assert_eq!(format!("{rows:016x} {:016x}", outcome.event_digest), "1718ffaab953b300 d516dd2baebbb624");
}
