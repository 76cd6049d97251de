//! Events and tiles: between workers, and in checkpoints.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tidewarp_format::STATE;
use tidewarp_kernel::compression::{Compressor, decompress};
use tidewarp_kernel::{Allowance, Kernel, Simulation, Sweep};
use tidewarp_messages::encode;
use tidewarp_model::{Model, Scenario, TileId};
use tidewarp_traffic::SyntheticTraffic;
use tidewarp_worker::Frame;

const TOWN: &str = r#"model = "traffic"
seed = 1
start = "07:00"
end = "07:10"
city = { intersections = 64, rivers = 0 }
demand = { trips = 400, mean_links = 4, profile = [["07:00", 1.0], ["07:10", 1.0]] }"#;

/// Traffic, because its LPs have cells and queues as well as state.
static MODEL: LazyLock<Arc<dyn Simulation>> = LazyLock::new(|| {
    let scenario = Scenario::new("town.toml", TOWN, &[""; 0]).expect("the sample is valid");
    Arc::new(SyntheticTraffic::from_scenario(&scenario).expect("the sample is valid"))
});

/// Worker 0, which owns the even tiles and has none yet.
fn empty_kernel() -> Box<dyn Kernel> {
    MODEL.clone().kernel(0, (0..MODEL.spec().tiles()).map(|tile| tile % 2).collect())
}

struct Samples {
    events: Vec<u8>,
    saved: Vec<(TileId, Vec<u8>)>,
    /// With their history.
    live: Vec<Vec<u8>>,
}

fn samples() -> Samples {
    let (mut kernel, spec) = (empty_kernel(), MODEL.spec());
    let own = || (0..spec.tiles()).step_by(2).take(3);
    own().for_each(|tile| kernel.create(tile, &mut Duration::default));
    let sweep = Sweep::up_to(spec.start + 120_000, spec.typical_delay);
    kernel.sweep(sweep, Allowance::UNLIMITED, &mut Duration::default);
    let events = kernel.take_batches().remove(0).events;
    let saved = kernel.cut(spec.start + 60_000, &mut Duration::default).tiles;
    own().for_each(|tile| kernel.assign(tile, 1));
    Samples { events, saved, live: kernel.release().into_iter().map(|tile| tile.bytes).collect() }
}

pub fn frames() -> Vec<Vec<u8>> {
    let Samples { events, live, .. } = samples();
    let frame = |events, tiles| {
        encode(&Frame {
            epoch: 0,
            sequence: 0,
            colour: 1,
            clock: 9,
            sent_us: 0,
            terms: Default::default(),
            events,
            tiles,
            fragment: &[],
        })
    };
    vec![frame(&events, Vec::new()), frame(&[], vec![&live[0]]), frame(&events, vec![&live[1], &live[2]])]
}

pub fn frame(input: &[u8]) -> bool {
    let Ok(frame) = postcard::from_bytes::<Frame>(input) else { return false };
    let mut kernel = empty_kernel();
    kernel.create(MODEL.spec().tiles() - 1, &mut Duration::default);
    frame.tiles.iter().all(|tile| kernel.adopt(tile, &mut Duration::default).is_ok())
        && kernel.receive(frame.events).is_ok()
}

pub fn tiles() -> Vec<Vec<u8>> {
    let Samples { saved, live, .. } = samples();
    let compressed = saved.into_iter().map(|(_, tile)| tile).chain(live);
    compressed.map(|tile| decompress(&tile).expect("the tile is sound")).collect()
}

/// A tile that is accepted must also be fit to pass on.
pub fn tile(input: &[u8]) -> bool {
    let mut kernel = empty_kernel();
    let accepted = kernel.adopt(&Compressor::default().compress(input), &mut Duration::default).is_ok();
    (0..MODEL.spec().tiles()).for_each(|tile| kernel.assign(tile, 1));
    for tile in kernel.release() {
        empty_kernel().adopt(&tile.bytes, &mut Duration::default).expect("what we encode decodes");
    }
    accepted
}

pub fn state_pieces() -> Vec<Vec<u8>> {
    vec![STATE.pack(&samples().saved)]
}

pub fn state_piece(input: &[u8]) -> bool {
    let Ok(tiles) = STATE.unpack::<Vec<(TileId, &[u8])>>(input) else { return false };
    let mut kernel = empty_kernel();
    tiles.iter().all(|(_, tile)| kernel.adopt(tile, &mut Duration::default).is_ok())
}
