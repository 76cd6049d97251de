//! Would a checkpoint be cheaper if it held only what has changed since the last one? See `journal/cheap-checkpoints.md`.
//!
//!     cargo run --release -p tidewarp-kernel --example changes -- SCENARIO MINUTES [KEY=VALUE...]

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lz4_flex::block::{compress as lz4, compress_with_dict};
use tidewarp_kernel::compression::{Compressor, decompress};
use tidewarp_kernel::{Allowance, Simulation, Sweep};
use tidewarp_model::{Model, Scenario};
use tidewarp_traffic::SyntheticTraffic;

const STEP: u64 = 15_000;

/// How many bytes it takes to save a tile, given its state now and at the last cut.
type Way = fn(&[u8], &[u8]) -> usize;

const WAYS: [(&str, Way); 7] = [
    ("uncompressed", |now, _| now.len()),
    ("whole", |now, _| compress(now).len()),
    ("whole, LZ4", |now, _| lz4(now).len()),
    ("whole, both", |now, _| lz4(&compress(now)).len()),
    ("changed tiles", |now, last| if now == last { 0 } else { compress(now).len() }),
    ("LZ4, with the last cut as its dictionary", |now, last| compress_with_dict(now, last).len()),
    ("difference from last cut", |now, last| {
        let mut difference = now.to_vec();
        difference.iter_mut().zip(last).for_each(|(byte, last)| *byte ^= last);
        compress(&difference).len()
    }),
];

fn compress(state: &[u8]) -> Vec<u8> {
    Compressor::default().compress(state)
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, path, minutes, overrides @ ..] = &arguments[..] else {
        return Err("give a scenario, and the virtual minutes between cuts".into());
    };
    let (scenario, interval) = (Scenario::load(path.as_ref(), overrides)?, minutes.parse::<u64>()? * 60_000);
    let simulation: Arc<dyn Simulation> = Arc::new(SyntheticTraffic::from_scenario(&scenario)?);
    let spec = simulation.spec();
    let mut kernel = simulation.kernel(0, vec![0; spec.tiles() as usize]);
    (0..spec.tiles()).for_each(|tile| kernel.create(tile, &mut Duration::default));
    let mut last_cut = vec![Vec::new(); spec.tiles() as usize];
    let mut costs = [(0, Duration::ZERO); WAYS.len()];
    for horizon in (spec.start + STEP..spec.end).step_by(STEP as usize) {
        kernel.sweep(Sweep::up_to(horizon, STEP), Allowance::UNLIMITED, &mut || Duration::ZERO);
        if (horizon - spec.start).is_multiple_of(interval) {
            for (tile, bytes) in kernel.cut(horizon, &mut Duration::default).tiles {
                let state = decompress(&bytes)?;
                for ((_, way), (bytes, time)) in WAYS.iter().zip(&mut costs) {
                    let began = Instant::now();
                    *bytes += way(&state, &last_cut[tile as usize]);
                    *time += began.elapsed();
                }
                last_cut[tile as usize] = state;
            }
        }
        kernel.commit(horizon);
    }
    let saved_lps = ((spec.end - spec.start - 1) / interval * u64::from(spec.lps)) as f64;
    for ((name, _), (bytes, time)) in WAYS.iter().zip(costs) {
        let (bytes, ns) = (bytes as f64 / saved_lps, time.as_nanos() as f64 / saved_lps);
        println!("{name}: {bytes:.0} bytes and {ns:.0} ns for an LP in a cut");
    }
    Ok(())
}
