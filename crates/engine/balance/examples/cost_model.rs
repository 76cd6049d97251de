//! Every placement and planner under the cost model: `cargo run --release -p tidewarp-balance --example cost_model`.
//!
//! A cell gives the run's seconds, then the tiles moved and a worker's neighbours on other machines.

#[path = "../tests/cost_model/mod.rs"]
mod cost_model;

use cost_model::{CostModel, LoadPattern};
use tidewarp_balance::{Metric, Placement, Planner};

const POLICIES: [(&str, Placement, Metric, Planner); 4] = [
    ("fixed compact", Placement::Compact, Metric::None, Planner::Shift),
    ("fixed scatter", Placement::Scatter, Metric::None, Planner::Shift),
    ("shift", Placement::Auto, Metric::Committed, Planner::Shift),
    ("shift from compact", Placement::Compact, Metric::Committed, Planner::Shift),
];

fn main() {
    println!(
        "| case | {} |\n|---|{}",
        POLICIES.map(|policy| policy.0).join(" | "),
        "---|".repeat(POLICIES.len())
    );
    for (place, base) in [("one host", CostModel::one_host()), ("cluster", CostModel::cluster())] {
        let cases = [
            ("morning", base.clone()),
            ("even load", CostModel { load_pattern: LoadPattern::Even, ..base.clone() }),
            (
                "even load, very noisy",
                CostModel { load_pattern: LoadPattern::Even, noise: 0.25, ..base.clone() },
            ),
            ("jumping spot", CostModel { load_pattern: LoadPattern::Jumpy, ..base.clone() }),
            ("morning, a tenth slowed", CostModel { slowed: true, ..base.clone() }),
            ("morning, speeds 0.5 to 1", CostModel { least_speed: 0.5, ..base.clone() }),
        ];
        for (name, case) in cases {
            let cells = POLICIES.map(|(_, placement, metric, planner)| {
                let outcome = case.run(placement, metric, planner);
                format!("{:.2} s, {}, {:.1}", outcome.seconds, outcome.moves, outcome.remote_neighbours)
            });
            println!("| {place}: {name} | {} |", cells.join(" | "));
        }
    }

    println!();
    let large = CostModel { side: 559, machines: 400, work_s: 9000.0, ..CostModel::cluster() };
    for case in [CostModel::one_host(), CostModel::cluster(), large] {
        for planner in [Planner::Shift, Planner::Auto] {
            let outcome =
                CostModel { least_speed: 0.5, ..case }.run(Placement::Auto, Metric::Committed, planner);
            let (tiles, workers) = (case.side * case.side, case.machines * case.workers_each);
            let each = outcome.planning / outcome.rounds as u32;
            println!("{planner}, {tiles} tiles, {workers} workers: {each:.1?} to plan a round");
        }
    }
}
