//! Six kernels that take turns on one core and correct each other, as a cluster's workers do. Every run does the same work.
//!
//!     cargo run --release -p tidewarp-kernel --example six_workers -- SCENARIO STEP [KEY=VALUE...]

use std::collections::VecDeque;
use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use tidewarp_kernel::{Allowance, Simulation, Sweep};
use tidewarp_model::hash::mix;
use tidewarp_model::{Model, Scenario, Time};
use tidewarp_traffic::SyntheticTraffic;

const WORKERS: usize = 6;
const TILES_IN_A_CELL: u32 = 4;
/// As on a hundred machines: the steps by which a worker may lead, the turns by which GVT is stale, and those between cuts.
const LEAD: Time = 5;
const STALE_TURNS: usize = 20;
const CUT_TURNS: u64 = 200;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, path, step, overrides @ ..] = &arguments[..] else {
        return Err("give a scenario and a step".into());
    };
    let (scenario, step) = (Scenario::load(path.as_ref(), overrides)?, step.parse::<Time>()?);
    let simulation: Arc<dyn Simulation> = Arc::new(SyntheticTraffic::from_scenario(&scenario)?);
    let (spec, began) = (simulation.spec(), Instant::now());
    let clock = &mut || began.elapsed();
    let owners = Vec::from_iter((0..spec.tiles()).map(|tile| tile / TILES_IN_A_CELL % WORKERS as u32));
    let mut kernels: [_; WORKERS] =
        std::array::from_fn(|worker| simulation.clone().kernel(worker as u32, owners.clone()));
    kernels.iter_mut().for_each(|kernel| kernel.share_core(true));
    (0..).zip(&owners).for_each(|(tile, &owner)| kernels[owner as usize].create(tile, clock));
    let (mut frontiers, mut gvts) = ([spec.start / step * step; WORKERS], VecDeque::from([0; STALE_TURNS]));
    let (mut frame_bytes, mut state_bytes, mut cuts) = (0, 0, 0);
    for turn in 1.. {
        let (earliest, mut batches) =
            (kernels.iter().map(|it| it.next_time()).min().unwrap_or(0), Vec::new());
        if earliest >= spec.end {
            break;
        }
        for (worker, (kernel, frontier)) in (0..).zip(kernels.iter_mut().zip(&mut frontiers)) {
            // Now and then a worker is held up.
            if !mix(turn << 8 | worker).is_multiple_of(4) {
                *frontier = (*frontier + step).min((earliest / step + LEAD) * step).min(spec.end);
                let sweep = Sweep { horizon: *frontier, step, limit: (*frontier + step).min(spec.end) };
                kernel.sweep(sweep, Allowance::UNLIMITED, clock);
                batches.extend(kernel.take_batches());
            }
        }
        for batch in batches {
            frame_bytes += batch.events.len();
            kernels[batch.to as usize].receive(&batch.events)?;
        }
        gvts.push_back(earliest);
        let gvt = gvts.pop_front().unwrap_or(0);
        for kernel in &mut kernels {
            if turn % CUT_TURNS == 0 {
                state_bytes += kernel.cut(gvt, clock).tiles.iter().map(|it| it.1.len()).sum::<usize>();
                cuts += 1;
            }
            kernel.commit(gvt);
        }
    }
    let (mut events, mut digest, mut executed, mut remote) = (0, 0_u64, 0, 0);
    for kernel in &mut kernels {
        let (activity, sums) = (kernel.take_activity(), kernel.cut(spec.end + 1, clock).sums);
        (events, digest) = (events + sums.events, digest.wrapping_add(sums.event_digest));
        (executed, remote) = (executed + activity.executed, remote + activity.remote_messages);
    }
    println!(
        "{events} events, digest {digest:016x}, efficiency {:.3}; {remote} sent away in {frame_bytes} bytes; \
         {} cuts of {:.1} bytes an LP",
        events as f64 / executed as f64,
        cuts / WORKERS,
        (state_bytes * WORKERS) as f64 / cuts as f64 / f64::from(spec.lps),
    );
    Ok(())
}
