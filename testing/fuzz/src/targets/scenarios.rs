//! Scenarios, which reach agents from any holder of the token.

use std::sync::Arc;
use std::time::Duration;

use tidewarp_kernel::{Allowance, Simulation, Sweep};
use tidewarp_model::{Model, Scenario};
use tidewarp_phold::Phold;
use tidewarp_traffic::SyntheticTraffic;

/// Parts a scenario's text from each of its overrides.
const OVERRIDE: &str = "\n--set ";

pub fn samples() -> Vec<Vec<u8>> {
    let phold = include_str!("../../../../scenarios/phold.toml");
    let town = include_str!("../../../../scenarios/small.toml");
    let city = ["city.intersections=400", "city.aspect=1.5", "city.short_links=0.1", "demand.trips=3000"];
    let rest = ["output.bin=5m", "output.tables=[trips, events]", "queues.stuck=30s"];
    let samples = [
        vec![phold],
        vec![phold, "phold.lps=12", "seed=3"],
        vec![town],
        [&[town][..], &city, &rest].concat(),
    ];
    samples.map(|parts| parts.join(OVERRIDE).into()).into()
}

/// What passes the checks must also get through the first moments of a run, on one tile.
pub fn run(input: &[u8]) -> bool {
    let text = String::from_utf8_lossy(input);
    let parts: Vec<&str> = text.split(OVERRIDE).collect();
    let Ok(scenario) = Scenario::new("fuzz.toml", parts[0], &parts[1..]) else { return false };
    let Some(simulation) = build::<Phold>(&scenario).or_else(|| build::<SyntheticTraffic>(&scenario)) else {
        return false;
    };
    let spec = simulation.spec();
    assert!(spec.lps > 0 && spec.start <= spec.end && spec.typical_delay > 0, "{spec:?}");
    if asks_for_much_work(&scenario) || spec.tiles() > 10_000 {
        return true;
    }
    let mut kernel = simulation.kernel(0, (0..spec.tiles()).map(|tile| tile.min(1)).collect());
    kernel.create(0, &mut Duration::default);
    let horizon = kernel.next_time().saturating_add(spec.typical_delay).min(spec.end);
    kernel.sweep(Sweep::up_to(horizon, spec.typical_delay), Allowance::UNLIMITED, &mut Duration::default);
    assert_eq!(kernel.cut(horizon, &mut Duration::default).sums.fault, None);
    true
}

fn build<M: Model>(scenario: &Scenario) -> Option<Arc<dyn Simulation>> {
    Some(Arc::new(M::accepts(scenario).then(|| M::from_scenario(scenario))?.ok()?))
}

/// Such a scenario is slow by right, which is a matter for the memory budget and for `cancel`.
fn asks_for_much_work(scenario: &Scenario) -> bool {
    let root = scenario.root().expect("the model has read it");
    let amounts =
        [("phold", "work_ns", 100), ("phold", "start_events", 100), ("demand", "trips", 1_000_000_u64)];
    amounts.iter().any(|&(table, key, most)| root.get(table).get(key).or(0).integer(0..=most).is_err())
}
