//! The kernel alone on one core, with no sockets, saving or output: for profiling its inner loop.
//!
//!     cargo run --release -p tidewarp-kernel --example one_core -- SCENARIO STEP [KEY=VALUE...]

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewarp_kernel::{Allowance, Simulation, Sweep};
use tidewarp_model::{Model, Scenario};
use tidewarp_phold::Phold;
use tidewarp_traffic::SyntheticTraffic;

/// About how far GVT lags in a real run, and how often it is cut.
const LAG_STEPS: u64 = 3;
const CUT_STEPS: u64 = 150;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, path, step, overrides @ ..] = &arguments[..] else {
        return Err("give a scenario and a step".into());
    };
    let (scenario, step) = (Scenario::load(path.as_ref(), overrides)?, step.parse::<u64>()?);
    let simulation: Arc<dyn Simulation> = match Phold::accepts(&scenario) {
        true => Arc::new(Phold::from_scenario(&scenario)?),
        false => Arc::new(SyntheticTraffic::from_scenario(&scenario)?),
    };
    let (spec, began) = (simulation.spec(), Instant::now());
    let mut kernel = simulation.kernel(0, vec![0; spec.tiles() as usize]);
    (0..spec.tiles()).for_each(|tile| kernel.create(tile, &mut Duration::default));
    // For counting instructions under Valgrind, where every event would seem slow.
    let is_frozen = std::env::var_os("FROZEN").is_some();
    let (built, mut cutting) = (began.elapsed(), Duration::ZERO);
    for (steps, from) in (1..).zip((spec.start..spec.end).step_by(step as usize)) {
        kernel.sweep(
            Sweep { horizon: (from + step).min(spec.end), step, limit: spec.end },
            Allowance::UNLIMITED,
            &mut || if is_frozen { Duration::ZERO } else { began.elapsed() },
        );
        let gvt = from.saturating_sub(LAG_STEPS * step);
        if steps % CUT_STEPS == 0 {
            let before = Instant::now();
            kernel.cut(gvt, &mut Duration::default);
            cutting += before.elapsed();
        }
        kernel.commit(gvt);
    }
    let (running, activity) = (began.elapsed() - built - cutting, kernel.take_activity());
    let sums = kernel.cut(spec.end + 1, &mut Duration::default).sums;
    println!(
        "{} events, digest {:016x}, {:.1} ns each, efficiency {:.3}; building {built:.2?}, cutting {cutting:.2?}",
        sums.events,
        sums.event_digest,
        running.as_nanos() as f64 / sums.events as f64,
        sums.events as f64 / activity.executed as f64,
    );
    Ok(())
}
