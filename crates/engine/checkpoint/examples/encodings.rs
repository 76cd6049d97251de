//! Times the encodings of a manifest as large as the main job's, made by enlarging any saved one.
//!
//!     cargo run --release -p tidewarp-checkpoint --example encodings -- FILE.manifest

use std::hint::black_box;
use std::time::Instant;

use tidewarp_checkpoint::{Manifest, Share, StatePiece};
use tidewarp_format::MANIFEST;

const MACHINES: u32 = 100;
const WORKERS_EACH: u32 = 4;
const TILES: u32 = 30_000;
const PARTS: usize = 500;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let path = std::env::args().nth(1).ok_or("name a manifest")?;
    let manifest = enlarge(MANIFEST.decode(&std::fs::read(path)?)?);
    let (cbor, postcard) = (MANIFEST.encode(&manifest), MANIFEST.pack(&manifest));
    println!("encoding     bytes  write us  read us");
    let (write, read) = (time(|| MANIFEST.encode(&manifest)), time(|| MANIFEST.decode::<Manifest>(&cbor)));
    println!("CBOR     {:9} {write:9} {read:8}", cbor.len());
    let (write, read) = (time(|| MANIFEST.pack(&manifest)), time(|| MANIFEST.unpack::<Manifest>(&postcard)));
    println!("postcard {:9} {write:9} {read:8}", postcard.len());
    let machine = manifest.scenario.holders[0].clone();
    println!("a machine's share takes {} µs to work out", time(|| Share::of(&manifest, &machine)));
    Ok(())
}

fn enlarge(mut manifest: Manifest) -> Manifest {
    let address = |machine| format!("machine-{machine:03}:7400").into();
    let mut part = manifest.parts[0][0].clone();
    part.piece.holders = (0..2).map(address).collect();
    let tiles = |worker| (worker..TILES).step_by((MACHINES * WORKERS_EACH) as usize).collect();
    let of_machine = |machine| StatePiece {
        piece: part.piece.clone(),
        machine: address(machine),
        tiles_by_worker: (0..WORKERS_EACH).map(|worker| tiles(machine * WORKERS_EACH + worker)).collect(),
    };
    manifest.state = (0..MACHINES).map(of_machine).collect();
    manifest.scenario.holders = (0..MACHINES).map(address).collect();
    manifest.parts[0] = vec![part; PARTS];
    manifest
}

/// The median of 201, in microseconds.
fn time<T>(work: impl Fn() -> T) -> u128 {
    let once = |_| {
        let began = Instant::now();
        black_box(work());
        began.elapsed().as_micros()
    };
    let mut times: Vec<_> = (0..201).map(once).collect();
    times.sort_unstable();
    times[100]
}
