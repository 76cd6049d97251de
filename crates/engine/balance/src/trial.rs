//! Switches and a trace for trials on a cluster.

use std::io::Write;

use crate::WorkerLoad;
use crate::placement::topology::Topology;

pub fn number(name: &str, usual: f64) -> f64 {
    std::env::var(format!("TIDEWARP_TRIAL_{name}")).ok().and_then(|it| it.parse().ok()).unwrap_or(usual)
}

pub struct Knobs {
    pub spending: f64,
    pub power: f64,
    pub most_links: usize,
    pub reach: f64,
    pub loan_ms: f64,
    pub belief: f64,
    pub sort: f64,
    pub life: f64,
    pub fixed: f64,
    pub steady: f64,
    pub taker: f64,
    pub wary: f64,
    pub bear: f64,
    pub order: f64,
}

pub static KNOBS: std::sync::LazyLock<Knobs> = std::sync::LazyLock::new(|| Knobs {
    spending: number("SPENDING", 0.5),
    power: number("POWER", 16.0),
    most_links: number("LINKS", 11.0) as usize,
    reach: number("REACH", 0.75),
    loan_ms: number("LOAN_MS", 150.0),
    belief: number("BELIEF", 0.45),
    sort: number("SORT", 1.0),
    life: number("LIFE", 8.0),
    order: number("ORDER", -1.0),
    wary: number("WARY", 4.0),
    bear: number("BEAR", 0.15),
    steady: number("STEADY", 0.65),
    taker: number("TAKER", 0.9),
    fixed: number("FIXED", 0.1),
});

pub fn trace(line: impl FnOnce() -> String) {
    let Ok(path) = std::env::var("TIDEWARP_TRIAL_TRACE") else { return };
    if let Ok(mut file) = std::fs::OpenOptions::new().append(true).create(true).open(path) {
        _ = file.write_all((line() + "\n").as_bytes());
    }
}

pub fn trace_loads(topology: &Topology, loads: &[WorkerLoad], left: u64) {
    trace(|| {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
        let mut line = format!("L {now} {left} {} {}", loads[0].virtual_span, loads[0].host.wall_ns / 1000);
        for workers in &topology.machines {
            let loads = &loads[workers.clone()];
            let sum = |of: &dyn Fn(&WorkerLoad) -> u64| loads.iter().map(of).sum::<u64>();
            let most = |of: &dyn Fn(&WorkerLoad) -> u64| loads.iter().map(of).max().unwrap_or(0);
            let committed = |it: &WorkerLoad| it.tiles.iter().map(|it| it.committed_ns).sum::<u64>() / 100_000;
            let figures = [
                sum(&|it| it.tiles.len() as u64),
                sum(&|it| it.tiles.iter().map(|it| it.committed_events).sum()) / 100,
                sum(&committed),
                sum(&|it| it.tiles.iter().map(|it| it.executed_ns).sum()) / 100_000,
                sum(&|it| it.host.cpu_ns) / 100_000,
                sum(&|it| it.host.busy_ns) / 100_000,
                loads[0].host.machine_idle_ns / 100_000,
                most(&committed),
                most(&|it| it.host.busy_ns) / 100_000,
                sum(&|it| it.tiles.iter().map(|it| it.bytes).sum()) / 100_000,
            ];
            line += &format!(" {}", figures.map(|it| it.to_string()).join(","));
        }
        line
    });
}
