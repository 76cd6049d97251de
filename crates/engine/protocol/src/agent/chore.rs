//! Work that would block an agent: reading, writing, merging rows and building a model.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewarp_checkpoint::{
    Address, CheckpointId, Disk, Manifest, PieceId, PieceKind, PieceStore, RunId, StoreError,
};
use tidewarp_format::{SCENARIO, STATE};
use tidewarp_kernel::Catalog;
use tidewarp_model::{ModelSpec, Scenario, Table, TileGeometry, TileId};
use tidewarp_rows::{Block, Key};

use crate::{AgentOutput, Inventory, ToAgent, ToCoordinator};

/// A disk is trusted again only with room to spare beyond the write that it refused.
const SPARE_BYTES: usize = 1 << 20;

pub struct BlockingTask {
    epoch: u64,
    task: Task,
}

pub struct TaskResult {
    pub(super) epoch: u64,
    pub(super) outcome: TaskOutput,
}

pub(crate) enum Task {
    Gather {
        run: RunId,
    },
    ModelInfo(Scenario),
    ReadManifest {
        run: RunId,
        id: CheckpointId,
    },
    ReadScenario(PieceId),
    ReadPiece {
        piece: PieceId,
        to: Address,
    },
    ReadTiles {
        piece: PieceId,
        tiles: Vec<TileId>,
        to: Address,
    },
    MakeState {
        run: RunId,
        born: CheckpointId,
        tiles: Vec<(TileId, Bytes)>,
    },
    MakePart {
        run: RunId,
        born: CheckpointId,
        order: u32,
        table: Table,
        keys: Range<Key>,
        sources: Vec<Vec<Block>>,
    },
    Keep {
        piece: PieceId,
        bytes: Bytes,
    },
    KeepManifest(Arc<Manifest>),
    Tidy(Arc<Manifest>),
    TrySpace {
        bytes: usize,
    },
}

#[derive(Clone)]
pub(crate) struct ModelInfo {
    pub spec: ModelSpec,
    pub map: TileGeometry,
}

pub(super) enum TaskOutput {
    Nothing,
    Gathered {
        run: RunId,
        inventory: Inventory,
    },
    Surveyed(Result<ModelInfo, String>),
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
        id: CheckpointId,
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
        AgentOutput::BlockingTask(BlockingTask { epoch, task: self })
    }
}

impl BlockingTask {
    pub fn run(self, disk: &dyn Disk, catalog: &Catalog) -> TaskResult {
        let outcome = perform(self.task, self.epoch, PieceStore(disk), catalog);
        TaskResult {
            epoch: self.epoch,
            outcome: outcome.unwrap_or_else(|error| TaskOutput::Trouble(error.to_string())),
        }
    }
}

fn perform(
    task: Task,
    epoch: u64,
    store: PieceStore,
    catalog: &Catalog,
) -> Result<TaskOutput, Box<dyn std::error::Error>> {
    Ok(match task {
        Task::Gather { run } => TaskOutput::Gathered { run, inventory: take_stock(store, epoch, run) },
        Task::ModelInfo(scenario) => TaskOutput::Surveyed(match catalog(&scenario) {
            Ok(simulation) => Ok(ModelInfo { spec: simulation.spec(), map: simulation.map() }),
            Err(error) => Err(error.to_string()),
        }),
        Task::ReadManifest { run, id } => {
            TaskOutput::ForCoordinator(ToCoordinator::Manifest(Arc::new(store.manifest(run, id)?)))
        }
        Task::ReadScenario(piece) => TaskOutput::ForCoordinator(ToCoordinator::Scenario(
            SCENARIO.decode(&store.piece(piece)?).map_err(|unreadable| unreadable.named(piece))?,
        )),
        Task::ReadPiece { piece, to } => {
            TaskOutput::ForAgent(to, ToAgent::Keep { piece, bytes: store.piece(piece)? })
        }
        Task::ReadTiles { piece, mut tiles, to } => {
            tiles.sort_unstable();
            let bytes = store.piece(piece)?;
            let saved: Vec<(TileId, &[u8])> =
                STATE.unpack(&bytes).map_err(|unreadable| unreadable.named(piece))?;
            let wanted = saved.into_iter().filter(|(tile, _)| tiles.binary_search(tile).is_ok());
            TaskOutput::ForAgent(
                to,
                ToAgent::Tiles(wanted.map(|(tile, state)| (tile, bytes.slice_ref(state))).collect()),
            )
        }
        Task::MakeState { run, born, tiles } => {
            let bytes = Bytes::from(STATE.pack(&tiles));
            let piece = PieceId::of(run, born, PieceKind::State, &bytes);
            TaskOutput::Made { piece, bytes, news: ToCoordinator::StateMade(piece) }
        }
        Task::MakePart { run, born, order, table, keys, sources } => {
            let tidewarp_rows::Part { parquet, digest } = tidewarp_rows::assemble(&table, &sources, keys)?;
            let piece = PieceId::of(run, born, PieceKind::Part, &parquet);
            let news = ToCoordinator::PartMade { order, piece, bytes: parquet.len() as u64, digest };
            TaskOutput::Made { piece, bytes: parquet, news }
        }
        Task::Keep { piece, bytes } if !piece.matches(&bytes) => {
            TaskOutput::Trouble(format!("{piece} came damaged"))
        }
        Task::Keep { piece, bytes } => written(
            store.keep_piece(piece, &bytes),
            bytes.len(),
            TaskOutput::ForCoordinator(ToCoordinator::Kept(piece)),
        ),
        Task::KeepManifest(manifest) => written(
            store.keep_manifest(&manifest),
            0,
            TaskOutput::ManifestKept { run: manifest.run, id: manifest.id },
        ),
        Task::Tidy(manifest) => store.tidy(&manifest).map(|()| TaskOutput::Nothing)?,
        Task::TrySpace { bytes } => {
            store.try_space(2 * bytes + SPARE_BYTES).map_or(TaskOutput::Nothing, |()| TaskOutput::SpaceFound)
        }
    })
}

fn written(result: io::Result<()>, bytes: usize, success: TaskOutput) -> TaskOutput {
    result.map_or_else(|error| TaskOutput::DiskFault { reason: error.to_string(), bytes }, |()| success)
}

/// Reads every file of the run. A damaged one is left out, so that the coordinator has it copied again.
fn take_stock(store: PieceStore, epoch: u64, run: RunId) -> Inventory {
    let mut inventory = Inventory {
        disk_fault: store.keep_epoch(epoch).err().map(|error| error.to_string()),
        ..Inventory::default()
    };
    let contents = store.contents().unwrap_or_else(|error| {
        inventory.disk_fault = Some(error.to_string());
        Default::default()
    });
    let is_intact =
        |read: Result<(), StoreError>| read.inspect_err(|error| tracing::warn!(%error, "unreadable")).is_ok();
    let manifests = contents.manifests.into_iter().filter(|&(of, _)| of == run).map(|(_, id)| id);
    inventory.manifests.extend(manifests.filter(|&id| is_intact(store.manifest(run, id).map(drop))));
    let pieces = contents.pieces.into_iter().filter(|piece| piece.run == run);
    inventory.pieces.extend(pieces.filter(|&piece| is_intact(store.piece(piece).map(drop))));
    inventory
}
