//! Work that would block an agent: reading, writing, merging rows, building a model and planning moves.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tidewarp_checkpoint::{
    Address, CheckpointId, Completeness, CutId, EpochId, FileId, HistoryId, Manifest, PieceId, PieceKind,
    PieceStore, RunId, StopReason, Storage, TombstoneDigest, Tombstones,
};
use tidewarp_format::{SCENARIO, STATE};
use tidewarp_kernel::Catalog;
use tidewarp_model::{Scenario, TileId};

use crate::agent::Merge;
use crate::coordinator::planning::{Plan, PlanRequest};
use crate::model_info::{ModelInfo, ModelOrder};
use crate::{AgentOutput, Inventory, ToAgent, ToCoordinator};

/// A disk is trusted again only with room to spare beyond the write that it refused.
const SPARE_BYTES: usize = 1 << 20;

pub struct BlockingTask {
    epoch: EpochId,
    task: Task,
}

#[derive(Clone)]
pub struct TaskResult {
    pub(crate) epoch: EpochId,
    pub(crate) output: TaskOutput,
    pub(crate) bytes_written: Option<usize>,
    /// The run whose manifest it was to write, whether or not it could.
    pub(crate) manifest_of: Option<RunId>,
}

pub(crate) enum Task {
    KeepEpoch,
    /// See [`PieceStore::scrub`].
    Scrub {
        files: Vec<FileId>,
        unread: Vec<FileId>,
        bytes: usize,
    },
    TakeInventory(HistoryId),
    Plan(PlanRequest),
    BuildModel(ModelOrder),
    ReadManifest {
        run: RunId,
        id: CheckpointId,
    },
    /// For the coordinator.
    ReadScenario(PieceId),
    /// For the machine's own workers.
    LoadScenario(PieceId),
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
        history: HistoryId,
        cut: CutId,
        tiles: Vec<(TileId, Bytes)>,
    },
    MakePart(Merge),
    Keep {
        piece: PieceId,
        bytes: Bytes,
    },
    KeepManifest(Arc<Manifest>),
    Tidy {
        manifest: Arc<Manifest>,
        completeness: Completeness,
    },
    TrySpace {
        bytes: usize,
    },
    Delete(Tombstones),
}

#[derive(Clone)]
pub(crate) enum TaskOutput {
    Nothing,
    Scrubbed {
        bad: Vec<FileId>,
        unread: Vec<FileId>,
        tombstones: TombstoneDigest,
    },
    EpochKept(Result<(), String>),
    Inventory {
        inventory: Inventory,
        manifests: Vec<Manifest>,
    },
    Plan(Plan),
    ModelInfo(Result<ModelInfo, StopReason>),
    Scenario(Scenario),
    ForCoordinator(ToCoordinator),
    ForAgent(Address, ToAgent),
    /// A new piece for the copyset to keep, and the news of it for the coordinator.
    Made {
        piece: PieceId,
        bytes: Bytes,
        news: ToCoordinator,
    },
    ManifestKept(Arc<Manifest>),
    Tidied {
        run: RunId,
        removed: Vec<CheckpointId>,
    },
    DiskFault {
        reason: String,
        bytes: usize,
    },
    SpaceFound,
    /// Of the tombstones that are now on the disk, unless it failed.
    Deleted(Option<TombstoneDigest>),
    Trouble(String),
}

impl TaskResult {
    /// See [`BlockingTask::model_order`].
    pub fn of_model(epoch: EpochId, built: Result<ModelInfo, StopReason>) -> Self {
        Self { epoch, output: TaskOutput::ModelInfo(built), bytes_written: None, manifest_of: None }
    }

    /// Whether it is the balancer's, which fits only the epoch's own workers.
    pub fn is_plan(&self) -> bool {
        matches!(self.output, TaskOutput::Plan(_))
    }
}

impl TaskOutput {
    /// The run of which the task has put a file on the disk.
    pub fn run_written(&self) -> Option<RunId> {
        match self {
            Self::ForCoordinator(ToCoordinator::Kept(piece)) => Some(piece.history.run),
            Self::ManifestKept(manifest) => Some(manifest.run()),
            _ => None,
        }
    }
}

impl Task {
    pub fn for_epoch(self, epoch: EpochId) -> AgentOutput {
        AgentOutput::BlockingTask(BlockingTask { epoch, task: self })
    }
}

impl BlockingTask {
    pub fn is_plan(&self) -> bool {
        matches!(self.task, Task::Plan(_))
    }

    /// A model may be built elsewhere instead, and that may be given up once the agent no longer coordinates the epoch.
    pub fn model_order(&self) -> Option<(EpochId, &ModelOrder)> {
        if let Task::BuildModel(order) = &self.task { Some((self.epoch, order)) } else { None }
    }

    /// Roughly. `None` if it does not change the disk.
    pub fn bytes_to_write(&self) -> Option<usize> {
        match &self.task {
            Task::Keep { bytes, .. } => Some(bytes.len()),
            Task::TrySpace { bytes } => Some(2 * bytes),
            Task::KeepEpoch | Task::KeepManifest(_) | Task::Tidy { .. } | Task::Delete(_) => Some(0),
            _ => None,
        }
    }

    /// The run whose manifest it writes.
    pub(crate) fn manifest_of(&self) -> Option<RunId> {
        if let Task::KeepManifest(manifest) = &self.task { Some(manifest.run()) } else { None }
    }

    pub fn run(self, disk: &dyn Storage, catalog: &Catalog) -> TaskResult {
        let (bytes_written, manifest_of) = (self.bytes_to_write(), self.manifest_of());
        let output = perform(self.task, self.epoch, PieceStore(disk), catalog);
        TaskResult {
            epoch: self.epoch,
            bytes_written,
            manifest_of,
            output: output.unwrap_or_else(|error| TaskOutput::Trouble(error.to_string())),
        }
    }
}

fn perform(
    task: Task,
    epoch: EpochId,
    store: PieceStore,
    catalog: &Catalog,
) -> Result<TaskOutput, Box<dyn std::error::Error>> {
    Ok(match task {
        Task::KeepEpoch => TaskOutput::EpochKept(store.keep_epoch(epoch).map_err(|error| error.to_string())),
        Task::TakeInventory(history) => take_inventory(store, history),
        Task::Scrub { files, mut unread, bytes } => {
            let tombstones = store.tombstones().unwrap_or_default().digest();
            TaskOutput::Scrubbed { bad: store.scrub(&files, &mut unread, bytes), unread, tombstones }
        }
        Task::Plan(request) => TaskOutput::Plan(request.perform()),
        Task::BuildModel(ModelOrder { scenario, budget_bytes, .. }) => {
            TaskOutput::ModelInfo(ModelInfo::build(&scenario, catalog, budget_bytes))
        }
        Task::ReadManifest { run, id } => {
            TaskOutput::ForCoordinator(ToCoordinator::Manifest(Arc::new(store.manifest(run, id)?)))
        }
        Task::ReadScenario(piece) => {
            TaskOutput::ForCoordinator(ToCoordinator::Scenario(read_scenario(store, piece)?))
        }
        Task::LoadScenario(piece) => TaskOutput::Scenario(read_scenario(store, piece)?),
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
        Task::MakeState { history, cut, tiles } => {
            let bytes = Bytes::from(STATE.pack(&tiles));
            let piece = PieceId::of(history, PieceKind::State(cut), &bytes);
            TaskOutput::Made { piece, bytes, news: ToCoordinator::StateMade(piece) }
        }
        Task::MakePart(merge) => {
            let (piece, bytes, news) = merge.perform(store)?;
            TaskOutput::Made { piece, bytes, news }
        }
        Task::Keep { piece, bytes } if !piece.matches(&bytes) => {
            TaskOutput::Trouble(format!("{piece} came damaged"))
        }
        Task::Keep { piece, bytes } => written(
            store.keep_piece(piece, &bytes),
            bytes.len(),
            TaskOutput::ForCoordinator(ToCoordinator::Kept(piece)),
        ),
        Task::KeepManifest(manifest) => {
            written(store.keep_manifest(&manifest), 0, TaskOutput::ManifestKept(manifest.clone()))
        }
        Task::Tidy { manifest, completeness } => TaskOutput::Tidied {
            run: manifest.run(),
            removed: store.tidy(&manifest, completeness).unwrap_or_default(),
        },
        Task::Delete(tombstones) => {
            TaskOutput::Deleted(store.delete_runs(&tombstones).ok().map(|()| tombstones.digest()))
        }
        Task::TrySpace { bytes } => {
            store.try_space(2 * bytes + SPARE_BYTES).map_or(TaskOutput::Nothing, |()| TaskOutput::SpaceFound)
        }
    })
}

fn read_scenario(store: PieceStore, piece: PieceId) -> Result<Scenario, Box<dyn std::error::Error>> {
    Ok(SCENARIO.decode(&store.piece(piece)?).map_err(|unreadable| unreadable.named(piece))?)
}

fn written(result: io::Result<()>, bytes: usize, success: TaskOutput) -> TaskOutput {
    result.map_or_else(|error| TaskOutput::DiskFault { reason: error.to_string(), bytes }, |()| success)
}

/// Reads the run's manifests, and any of its pieces that are in doubt. A damaged file is left out, so that the coordinator has it copied again.
fn take_inventory(store: PieceStore, history: HistoryId) -> TaskOutput {
    let mut inventory = Inventory::default();
    let contents = store.contents().unwrap_or_else(|error| {
        inventory.disk_fault = Some(crate::message::DiskFault::Refused(error.to_string()));
        Default::default()
    });
    let ids = contents.manifests.into_iter().filter(|&(run, _)| run == history.run);
    let manifests: Vec<_> = ids.filter_map(|(run, id)| store.manifest(run, id).ok()).collect();
    inventory.manifests = manifests.iter().map(Manifest::summary).collect();
    let pieces = contents.pieces.into_iter().filter(|piece| piece.history == history);
    inventory.pieces = pieces.filter(|&piece| store.vouch_for(piece).is_ok()).collect();
    TaskOutput::Inventory { inventory, manifests }
}

#[cfg(test)]
mod tests;
