//! Every placement and planner on paper: `cargo run --release -p tidewarp-balance --example paper`.
//!
//! A cell gives the run's seconds, then the tiles moved and a worker's neighbours on other machines.

#[path = "../tests/paper/mod.rs"]
mod paper;

use paper::{Paper, Weather};
use tidewarp_balance::{Metric, Placement, Planner};

const POLICIES: [(&str, Placement, Metric, Planner); 6] = [
    ("fixed compact", Placement::Compact, Metric::None, Planner::Shift),
    ("fixed scatter", Placement::Scatter, Metric::None, Planner::Shift),
    ("shift", Placement::Auto, Metric::Committed, Planner::Shift),
    ("recut", Placement::Auto, Metric::Committed, Planner::Recut),
    ("shift from compact", Placement::Compact, Metric::Committed, Planner::Shift),
    ("recut from compact", Placement::Compact, Metric::Committed, Planner::Recut),
];

fn main() {
    println!(
        "| case | {} |\n|---|{}",
        POLICIES.map(|policy| policy.0).join(" | "),
        "---|".repeat(POLICIES.len())
    );
    for (place, base) in [("one host", Paper::one_host()), ("cluster", Paper::cluster())] {
        let cases = [
            ("morning", base.clone()),
            ("even load", Paper { weather: Weather::Even, ..base.clone() }),
            ("even load, very noisy", Paper { weather: Weather::Even, noise: 0.25, ..base.clone() }),
            ("jumping spot", Paper { weather: Weather::Jumpy, ..base.clone() }),
            ("morning, a tenth slowed", Paper { slowed: true, ..base.clone() }),
            ("morning, speeds 0.5 to 1", Paper { least_speed: 0.5, ..base.clone() }),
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
    let large = Paper { side: 559, machines: 400, work_s: 9000.0, ..Paper::cluster() };
    for case in [Paper::one_host(), Paper::cluster(), large] {
        for planner in [Planner::Shift, Planner::Recut] {
            let outcome = Paper { least_speed: 0.5, ..case }.run(Placement::Auto, Metric::Committed, planner);
            let (tiles, workers) = (case.side * case.side, case.machines * case.workers_each);
            let each = outcome.planning / outcome.rounds as u32;
            println!("{planner}, {tiles} tiles, {workers} workers: {each:.1?} to plan a round");
        }
    }
}
