//! The placements and planners, judged by a cost model.

mod balancing;
mod cost_model;
mod foresight;
mod loans;
mod memory;
mod placement;
mod remembering;

use tidewarp_model::TileGeometry;
use tidewarp_settings::{Metric, Placement, Settings};

fn starting(placement: Placement) -> Settings {
    Settings { placement, ..Settings::default() }
}

fn fixed(placement: Placement) -> Settings {
    Settings { balancer: Metric::None, ..starting(placement) }
}

fn without_map(tiles: usize) -> TileGeometry {
    TileGeometry { sizes: vec![64; tiles], positions: None, borders: Vec::new() }
}
