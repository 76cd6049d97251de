//! Work that would block an agent: reading, writing, merging rows and building a model.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewarp_balance::Map;
use tidewarp_checkpoint::{Address, Disk, Manifest, PieceId, PieceKind, RunId, Shelf, Stamp, StoreError};
use tidewarp_kernel::Catalog;
use tidewarp_model::{Outline, Scenario, Table, TileId};
use tidewarp_rows::{Block, Key};

use crate::{AgentOutput, Stock, ToAgent, ToCoordinator, encode};

/// A disk is trusted again only with room to spare beyond the write that it refused.
const SPARE_BYTES: usize = 1 << 20;

pub struct Chore {
    epoch: u64,
    task: Task,
}

pub struct ChoreResult {
    pub(super) epoch: u64,
    pub(super) outcome: Yield,
}

pub(crate) enum Task {
    Gather { run: RunId },
    Survey(Scenario),
    ReadManifest { run: RunId, stamp: Stamp },
    ReadScenario(PieceId),
    ReadPiece { piece: PieceId, to: Address },
    ReadTiles { piece: PieceId, tiles: Vec<TileId>, to: Address },
    MakeState { run: RunId, born: Stamp, tiles: Vec<(TileId, Bytes)> },
    MakePart { run: RunId, born: Stamp, order: u32, table: Table, keys: Range<Key>, sources: Vec<Vec<Block>> },
    Keep { piece: PieceId, bytes: Bytes },
    KeepManifest(Arc<Manifest>),
    Tidy(Arc<Manifest>),
    TrySpace { bytes: usize },
}

#[derive(Clone)]
pub(crate) struct Survey {
    pub outline: Outline,
    pub map: Map,
}

pub(super) enum Yield {
    Nothing,
    Gathered {
        run: RunId,
        stock: Stock,
    },
    Surveyed(Result<Survey, String>),
    ForCoordinator(ToCoordinator),
    ForAgent(Address, ToAgent),
    /// A new piece for the copyset to keep, and the news of it for the coordinator.
    Made {
        piece: PieceId,
        bytes: Bytes,
        news: ToCoordinator,
    },
    ManifestKept {
        run: RunId,
        stamp: Stamp,
    },
    DiskFault {
        reason: String,
        bytes: usize,
    },
    SpaceFound,
    Trouble(String),
}

impl Task {
    pub fn for_epoch(self, epoch: u64) -> AgentOutput {
        AgentOutput::Chore(Chore { epoch, task: self })
    }
}

impl Chore {
    pub fn run(self, disk: &dyn Disk, catalog: &Catalog) -> ChoreResult {
        let outcome = perform(self.task, self.epoch, Shelf(disk), catalog);
        ChoreResult {
            epoch: self.epoch,
            outcome: outcome.unwrap_or_else(|error| Yield::Trouble(error.to_string())),
        }
    }
}

fn perform(
    task: Task,
    epoch: u64,
    shelf: Shelf,
    catalog: &Catalog,
) -> Result<Yield, Box<dyn std::error::Error>> {
    Ok(match task {
        Task::Gather { run } => Yield::Gathered { run, stock: take_stock(shelf, epoch, run) },
        Task::Survey(scenario) => Yield::Surveyed(match catalog(&scenario) {
            Ok(simulation) => Ok(Survey { outline: simulation.outline(), map: simulation.map() }),
            Err(error) => Err(error.to_string()),
        }),
        Task::ReadManifest { run, stamp } => {
            Yield::ForCoordinator(ToCoordinator::Manifest(Arc::new(shelf.manifest(run, stamp)?)))
        }
        Task::ReadScenario(piece) => {
            Yield::ForCoordinator(ToCoordinator::Scenario(postcard::from_bytes(&shelf.piece(piece)?)?))
        }
        Task::ReadPiece { piece, to } => {
            Yield::ForAgent(to, ToAgent::Keep { piece, bytes: shelf.piece(piece)? })
        }
        Task::ReadTiles { piece, mut tiles, to } => {
            tiles.sort_unstable();
            let bytes = shelf.piece(piece)?;
            let saved: Vec<(TileId, &[u8])> = postcard::from_bytes(&bytes)?;
            let wanted = saved.into_iter().filter(|(tile, _)| tiles.binary_search(tile).is_ok());
            Yield::ForAgent(
                to,
                ToAgent::Tiles(wanted.map(|(tile, state)| (tile, bytes.slice_ref(state))).collect()),
            )
        }
        Task::MakeState { run, born, tiles } => {
            let bytes = Bytes::from(encode(&tiles));
            let piece = PieceId::of(run, born, PieceKind::State, &bytes);
            Yield::Made { piece, bytes, news: ToCoordinator::StateMade(piece) }
        }
        Task::MakePart { run, born, order, table, keys, sources } => {
            let tidewarp_rows::Part { parquet, digest } = tidewarp_rows::assemble(&table, &sources, keys)?;
            let piece = PieceId::of(run, born, PieceKind::Part, &parquet);
            let news = ToCoordinator::PartMade { order, piece, bytes: parquet.len() as u64, digest };
            Yield::Made { piece, bytes: parquet, news }
        }
        Task::Keep { piece, bytes } if !piece.matches(&bytes) => {
            Yield::Trouble(format!("{piece} came damaged"))
        }
        Task::Keep { piece, bytes } => written(
            shelf.keep_piece(piece, &bytes),
            bytes.len(),
            Yield::ForCoordinator(ToCoordinator::Kept(piece)),
        ),
        Task::KeepManifest(manifest) => written(
            shelf.keep_manifest(&manifest),
            0,
            Yield::ManifestKept { run: manifest.run, stamp: manifest.stamp },
        ),
        Task::Tidy(manifest) => shelf.tidy(&manifest).map(|()| Yield::Nothing)?,
        Task::TrySpace { bytes } => {
            shelf.try_space(2 * bytes + SPARE_BYTES).map_or(Yield::Nothing, |()| Yield::SpaceFound)
        }
    })
}

fn written(result: io::Result<()>, bytes: usize, success: Yield) -> Yield {
    result.map_or_else(|error| Yield::DiskFault { reason: error.to_string(), bytes }, |()| success)
}

/// Reads every file of the run. A damaged one is left out, so that the coordinator has it copied again.
fn take_stock(shelf: Shelf, epoch: u64, run: RunId) -> Stock {
    let mut stock = Stock {
        disk_fault: shelf.keep_epoch(epoch).err().map(|error| error.to_string()),
        ..Stock::default()
    };
    let contents = shelf.contents().unwrap_or_else(|error| {
        stock.disk_fault = Some(error.to_string());
        Default::default()
    });
    let is_intact =
        |read: Result<(), StoreError>| read.inspect_err(|error| tracing::warn!(%error, "unreadable")).is_ok();
    let manifests = contents.manifests.into_iter().filter(|&(of, _)| of == run).map(|(_, stamp)| stamp);
    stock.manifests.extend(manifests.filter(|&stamp| is_intact(shelf.manifest(run, stamp).map(drop))));
    let pieces = contents.pieces.into_iter().filter(|piece| piece.run == run);
    stock.pieces.extend(pieces.filter(|&piece| is_intact(shelf.piece(piece).map(drop))));
    stock
}
