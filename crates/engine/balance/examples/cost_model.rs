//! Every placement and the balancer under the cost model: `cargo run --release -p tidewarp-balance --example cost_model`.
//!
//! A cell gives the run's seconds, then the tiles moved and a machine's neighbours. The last column is the default's second run.

#[path = "../tests/policy/cost_model/mod.rs"]
mod cost_model;

use cost_model::{CostModel, LoadPattern};
use tidewarp_settings::{Metric, Placement, Settings};

fn policies() -> Vec<(&'static str, Settings)> {
    let usual = Settings::default;
    let fixed = |placement| Settings { placement, balancer: Metric::None, ..usual() };
    vec![
        ("fixed compact", fixed(Placement::Compact)),
        ("fixed scatter", fixed(Placement::Scatter)),
        ("default", usual()),
        ("with cells of 3", Settings { cell: Some(3), ..usual() }),
        ("from compact", Settings { placement: Placement::Compact, ..usual() }),
    ]
}

fn main() {
    let names: Vec<_> = policies().iter().map(|policy| policy.0).collect();
    println!("| case | {} | again |\n|---|---|{}", names.join(" | "), "---|".repeat(names.len()));
    for (place, base) in [
        ("cluster", CostModel::cluster()),
        ("large tiles", CostModel { side: 89, ..CostModel::cluster() }),
        ("one host", CostModel::one_host()),
    ] {
        let (even, unequal) =
            (CostModel { load_pattern: LoadPattern::Even, ..base }, CostModel { least_speed: 0.43, ..base });
        let cases = [
            ("morning", base),
            ("even load", even),
            ("even load, very noisy", CostModel { noise: 0.25, ..even }),
            ("jumping spot", CostModel { load_pattern: LoadPattern::Jumpy, ..base }),
            ("morning, a tenth slowed", CostModel { slowed: true, ..base }),
            ("morning, speeds 0.43 to 1", unequal),
            ("the same, a tenth slowed", CostModel { slowed: true, ..unequal }),
        ];
        for (name, case) in cases {
            let cell = |(_, settings): &(_, Settings)| case.run(settings).summary();
            let again = case.run_on(case.run(&Settings::default()).hosts, &Settings::default()).summary();
            println!(
                "| {place}: {name} | {} | {again} |",
                policies().iter().map(cell).collect::<Vec<_>>().join(" | ")
            );
        }
    }

    println!();
    let crowded = CostModel { workers_each: 100, ..CostModel::cluster() };
    let large = CostModel { side: 559, machines: 400, work_s: 5000.0, ..CostModel::cluster() };
    for case in [CostModel::one_host(), CostModel::cluster(), crowded, large] {
        let outcome = CostModel { least_speed: 0.43, ..case }.run(&Settings::default());
        let (tiles, workers) = (case.side * case.side, case.machines * case.workers_each);
        let (each, most) = (outcome.planning / outcome.rounds as u32, outcome.most_moves);
        println!("{tiles} tiles, {workers} workers: {each:.1?} for a plan, of at most {most} moves");
    }
}
