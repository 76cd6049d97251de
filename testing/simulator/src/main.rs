//! Runs a range of seeds, or tells the story of one seed or one case.

use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use tidewarp_simulator::{Campaign, Case, try_seed};

/// Runs Tidewarp's protocols and kernel under simulated faults.
#[derive(Parser)]
struct Options {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// Default: one for each core.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Give up after this many seeds have failed.
    #[arg(long, default_value_t = 20)]
    most_failures: usize,
    /// Run only this seed, and print all that happens.
    #[arg(long, value_name = "SEED")]
    replay: Option<u64>,
    /// Print this seed's plan and faults as a case, to be kept in `testing/simulator/cases`.
    #[arg(long, value_name = "SEED")]
    capture: Option<u64>,
    /// Run only this case, and print all that happens.
    #[arg(long, value_name = "FILE")]
    case: Option<PathBuf>,
    /// Which attempt at the case.
    #[arg(long, default_value_t = 0)]
    attempt: u64,
}

fn main() -> ExitCode {
    let options = Options::parse();
    let has_passed = if let Some(seed) = options.replay {
        try_seed(seed, true).is_ok()
    } else if let Some(seed) = options.capture {
        println!("{}", Case::capture(seed).to_text());
        true
    } else if let Some(file) = &options.case {
        let text = std::fs::read_to_string(file).expect("the case can be read");
        let case = Case::parse(&text).expect("the case is well formed");
        let rest = case.attempt(options.attempt, true);
        println!("of the case's path, these were not reached: {rest:?}");
        rest.is_empty()
    } else {
        run_campaign(&options)
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_campaign(options: &Options) -> bool {
    // The report gives each failure, and a replay shows where it arose.
    std::panic::set_hook(Box::new(|_| {}));
    let threads = options.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let (began, seeds) = (Instant::now(), options.from..options.from + options.seeds);
    let campaign = Campaign::run(seeds, threads, options.most_failures);
    println!("{campaign}, in {:.0?} on {threads} threads", began.elapsed());
    campaign.failures.is_empty()
}
