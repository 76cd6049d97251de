//! Runs a range of seeds, or tells the story of one.

use std::num::NonZero;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use tidewarp_simulator::{Campaign, try_seed};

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
}

fn main() -> ExitCode {
    let options = Options::parse();
    let has_passed = match options.replay {
        Some(seed) => try_seed(seed, true).is_ok(),
        None => {
            // The report gives each failure, and a replay shows where it arose.
            std::panic::set_hook(Box::new(|_| {}));
            let threads =
                options.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
            let (began, seeds) = (Instant::now(), options.from..options.from + options.seeds);
            let campaign = Campaign::run(seeds, threads, options.most_failures);
            println!("{campaign}, in {:.0?} on {threads} threads", began.elapsed());
            campaign.failures.is_empty()
        }
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
