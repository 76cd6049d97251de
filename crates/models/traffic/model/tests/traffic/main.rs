//! The queue model against hand calculations, and the synthetic city against what its keys ask for.

mod by_hand;
mod demand;
mod drawn;
mod in_force;
mod mornings;
mod output;
mod refusals;
mod roads;
mod rules;
mod samples;
mod speculation;
mod stop_lines;
mod streets;

use tidewarp_model::{Model, Scenario, ScenarioError};
use tidewarp_traffic::SyntheticTraffic;

const SMALL: &str = include_str!("../../../../../../scenarios/small.toml");

/// An hour in a city of 20,000 intersections with no trips, and these changes.
fn plain_city(overrides: &[impl AsRef<str>]) -> SyntheticTraffic {
    let text = "model = 'traffic'\nseed = 1\nstart = '07:00'\nend = '08:00'\n\
                city.intersections = 20_000\ndemand.trips = 0";
    read(text, overrides).unwrap()
}

fn read(text: &str, overrides: &[impl AsRef<str>]) -> Result<SyntheticTraffic, ScenarioError> {
    SyntheticTraffic::from_scenario(&Scenario::new("city.toml", text, overrides)?)
}

#[track_caller]
fn assert_near(measured: f64, expected: f64, tolerance: f64) {
    assert!((measured - expected).abs() <= tolerance, "{measured} is not within {tolerance} of {expected}");
}
