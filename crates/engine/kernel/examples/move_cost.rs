//! What it costs the kernel to move a tile, by how far the tile has run past GVT.
//!
//!     cargo run --release -p tidewarp-kernel --example move_cost -- SCENARIO [KEY=VALUE...]
//!
//! It runs a city to its end on one core, and then moves a different tenth of the tiles for each lag of GVT.

use std::error::Error;
use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewarp_kernel::compression::decompress;
use tidewarp_kernel::{Allowance, Kernel, Simulation, Sweep};
use tidewarp_model::{Model, Scenario, TileId, Time};
use tidewarp_traffic::SyntheticTraffic;

const STEP: Time = 14_000;
/// In steps. On one machine GVT lags by about the third, and on a hundred by about the second.
const LAGS: [Time; 4] = [32, 16, 4, 0];
/// The rows of this many steps are waiting for a cut, as they are on average in the main job.
const STEPS_SINCE_A_CUT: Time = 50;
const SHARES: usize = 10;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, path, overrides @ ..] = &arguments[..] else { return Err("give a scenario".into()) };
    let scenario = Scenario::load(path.as_ref(), overrides)?;
    let simulation: Arc<dyn Simulation> = Arc::new(SyntheticTraffic::from_scenario(&scenario)?);
    let (tiles, end) = (simulation.spec().tiles(), simulation.spec().end);
    let kernel = |worker| simulation.clone().kernel(worker, vec![0; tiles as usize]);
    let (mut giver, mut taker) = (kernel(0), kernel(1));
    (0..tiles).for_each(|tile| giver.create(tile, &mut Duration::default));
    run(&mut *giver, simulation.spec().start, end);

    println!(
        "for a tile: lag in steps, plain kB, sent kB, us to encode, to decode, to build it new, to copy it"
    );
    for (first, lag) in (0..).zip(LAGS) {
        let chosen: Vec<TileId> = (first..tiles).step_by(SHARES).collect();
        giver.commit(end - lag * STEP);
        chosen.iter().for_each(|&tile| giver.assign(tile, 1));
        let (released, encoding) = timed(|| giver.release());
        let (adopted, decoding) =
            timed(|| released.iter().try_for_each(|tile| taker.adopt(&tile.bytes, &mut Duration::default)));
        adopted?;
        let mut fresh = kernel(2);
        let ((), building) =
            timed(|| chosen.iter().for_each(|&tile| fresh.create(tile, &mut Duration::default)));
        let plain = released.iter().map(|tile| decompress(&tile.bytes)).collect::<Result<Vec<_>, _>>()?;
        let ((), copying) = timed(|| plain.iter().for_each(|bytes| _ = black_box(bytes.clone())));
        let bytes =
            [plain.iter().map(Vec::len).sum(), released.iter().map(|it| it.bytes.len()).sum::<usize>()];
        let [plain, sent] = bytes.map(|bytes| bytes / 1000 / chosen.len());
        let times = [encoding, decoding, building, copying].map(|it| it.as_micros() / chosen.len() as u128);
        println!("{lag:3} {plain:5} {sent:5} {times:5?}");
    }
    Ok(())
}

/// Leaves the history of the longest lag.
fn run(kernel: &mut dyn Kernel, start: Time, end: Time) {
    for from in (start..end).step_by(STEP as usize) {
        let sweep = Sweep { horizon: (from + STEP).min(end), step: STEP, limit: end };
        kernel.sweep(sweep, Allowance::UNLIMITED, &mut Duration::default);
        let gvt = from.saturating_sub(LAGS[0] * STEP);
        if gvt > start && ((end - gvt) / STEP).is_multiple_of(STEPS_SINCE_A_CUT) {
            kernel.cut(gvt, &mut Duration::default);
        }
        kernel.commit(gvt);
    }
}

fn timed<T>(act: impl FnOnce() -> T) -> (T, Duration) {
    let began = Instant::now();
    (act(), began.elapsed())
}
