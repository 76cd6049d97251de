//! Work that would block an agent: reading, writing, merging rows, building a model and planning moves.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidewarp_catalog::files::{self, Stored, Written};
use tidewarp_checkpoint::{
    Address, CheckpointId, Completeness, Contents, CutId, EpochId, FileId, Flaws, Headway, HistoryId,
    Manifest, Parcel, PieceId, PieceKind, PieceStore, RunId, Spool, StopReason, Storage, StoreError, Tidied,
    Tombstones, Unbounded,
};
use tidewarp_coordinator::{ModelInfo, ModelOrder, Plan, PlanRequest};
use tidewarp_kernel::Catalog;
use tidewarp_messages::{DiskFault, Inventory, ToAgent, ToCoordinator};
use tidewarp_model::TileId;

use crate::long_tasks::Watcher;
use crate::mender::{Handful, Purpose};
use crate::scrubber::{Readings, Scrub};
use crate::{AgentOutput, Merge, state_piece};

/// A disk is trusted again only with room to spare beyond the write that it refused.
const SPARE_BYTES: usize = 1 << 20;
/// Surplus pieces are held in memory until their removal stands. A handful ends with the piece that passes either limit.
const PIECES_IN_A_HANDFUL: usize = 32;
const BYTES_IN_A_HANDFUL: usize = 4 << 20;

pub struct BlockingTask {
    epoch: EpochId,
    task: Task,
    headway: Headway,
    purpose: Option<Purpose>,
}

/// Each kind of task has threads of its own, so that none waits for a thread behind the others.
#[derive(Clone, Copy, PartialEq)]
pub enum TaskKind {
    /// Their delay would be held against the disk.
    Write,
    /// A repair's reading of many pieces, which may take minutes, and which no run waits for.
    Check,
    Other,
}

#[derive(Clone)]
pub struct TaskResult {
    pub(crate) epoch: EpochId,
    pub(crate) output: TaskOutput,
    pub(crate) bytes_written: Option<usize>,
    /// The run whose manifest it was to write, whether or not it could.
    pub(crate) manifest_of: Option<RunId>,
    /// If it is for a repair, and not for the epoch.
    pub(crate) purpose: Option<Purpose>,
}

pub(crate) enum Task {
    KeepEpoch,
    Scrub(Scrub),
    /// It ends early once its epoch's member is gone.
    TakeInventory(HistoryId, Weak<()>),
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
        /// The machine that has asked for each.
        tiles: BTreeMap<TileId, Address>,
    },
    MakeState {
        history: HistoryId,
        cut: CutId,
        tiles: Vec<(TileId, Parcel)>,
    },
    MakePart(Merge),
    Keep {
        piece: PieceId,
        bytes: Parcel,
    },
    KeepManifest(Arc<Manifest>),
    Tidy {
        manifest: Arc<Manifest>,
        completeness: Completeness,
    },
    List(RunId),
    Vouch {
        pieces: Vec<PieceId>,
        /// Whether to read even those that this process has found intact before.
        is_thorough: bool,
    },
    /// Reads the first few of these surplus pieces.
    TakeInHand(Vec<PieceId>),
    /// In this order, until the time comes or one will not go.
    Remove {
        pieces: Vec<PieceId>,
        expires: Duration,
    },
    PutBack(Vec<(PieceId, Parcel)>),
    Discard(HistoryId),
    TestDisk {
        /// The size of the write that it has refused, if it has a fault.
        bytes: Option<usize>,
        /// Saved files to read, if it has a fault or is suspected of one.
        samples: Vec<FileId>,
    },
    KeepCatalog {
        stored: Box<Stored>,
        runs: BTreeSet<RunId>,
        has_room: bool,
    },
    RemoveDeleted(Tombstones),
}

#[derive(Clone)]
pub(crate) enum TaskOutput {
    Scrubbed {
        flaws: Flaws,
        readings: Readings,
        /// See [`Readings::oldest`].
        oldest: Duration,
        /// Of the files that were in doubt, those that are intact.
        pieces: Vec<PieceId>,
        manifests: Vec<Manifest>,
        bad_segments: Vec<String>,
    },
    EpochKept(Result<(), String>),
    Inventory {
        inventory: Inventory,
        /// `None` if the disk could not be listed.
        reading: Option<(Vec<Manifest>, Flaws)>,
    },
    Plan(Plan),
    ModelInfo(Result<ModelInfo, StopReason>),
    Scenario(Parcel),
    ForCoordinator(ToCoordinator),
    ForAgent(Address, ToAgent),
    Tiles(BTreeMap<Address, Vec<(TileId, Parcel)>>),
    /// A new piece for the copyset to keep, and the news of it for the coordinator.
    Made {
        piece: PieceId,
        bytes: Parcel,
        news: ToCoordinator,
    },
    ManifestKept(Arc<Manifest>),
    Listed(Contents),
    Vouched {
        intact: Vec<PieceId>,
        flawed: Vec<PieceId>,
    },
    InHand {
        handful: Handful,
        /// Those whose reads failed.
        unread: Vec<PieceId>,
    },
    Removed(Vec<PieceId>),
    PutBack(Vec<PieceId>),
    Tidied {
        run: RunId,
        tidied: Tidied,
    },
    DiskFault {
        fault: DiskFault,
        bytes: usize,
    },
    DiskTested(Result<(), DiskFault>),
    CatalogKept(Written),
    DeletedRemoved {
        /// All of them, if their files could not be listed.
        left: Tombstones,
    },
    Trouble(String),
}

impl TaskResult {
    /// See [`BlockingTask::model_order`].
    pub fn of_model(epoch: EpochId, built: Result<ModelInfo, StopReason>) -> Self {
        Self {
            epoch,
            output: TaskOutput::ModelInfo(built),
            bytes_written: None,
            manifest_of: None,
            purpose: None,
        }
    }

    /// The manifest that a repair has put on the disk.
    pub fn restatement(&self) -> Option<&Arc<Manifest>> {
        if let (TaskOutput::ManifestKept(manifest), Some(_)) = (&self.output, &self.purpose) {
            Some(manifest)
        } else {
            None
        }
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
        AgentOutput::BlockingTask(BlockingTask {
            epoch,
            task: self,
            headway: Headway::default(),
            purpose: None,
        })
    }

    pub fn for_repair(self, epoch: EpochId, purpose: Purpose) -> AgentOutput {
        AgentOutput::BlockingTask(BlockingTask {
            epoch,
            task: self,
            headway: Headway::default(),
            purpose: Some(purpose),
        })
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

    pub fn changes_catalog(&self) -> bool {
        matches!(self.task, Task::KeepCatalog { .. })
    }

    pub fn changes_disk(&self) -> bool {
        self.bytes_to_write().is_some() || matches!(self.task, Task::RemoveDeleted(_))
    }

    /// Roughly. `None` if it writes nothing, so that how long it takes shows nothing of the disk's health.
    pub fn bytes_to_write(&self) -> Option<usize> {
        match &self.task {
            Task::Keep { bytes, .. } => Some(bytes.len()),
            Task::TestDisk { bytes, .. } => Some(2 * bytes.unwrap_or(0)),
            Task::KeepEpoch | Task::KeepManifest(_) | Task::KeepCatalog { .. } => Some(0),
            Task::PutBack(pieces) => Some(pieces.iter().map(|(_, bytes)| bytes.len()).sum()),
            Task::Tidy { .. } | Task::Remove { .. } | Task::Discard(_) => Some(0),
            _ => None,
        }
    }

    pub fn kind(&self) -> TaskKind {
        match self.task {
            Task::Vouch { .. } | Task::TakeInHand(_) => TaskKind::Check,
            _ if self.bytes_to_write().is_some() => TaskKind::Write,
            _ => TaskKind::Other,
        }
    }

    pub(crate) fn watcher(&self) -> Watcher {
        let is_the_agents_own = matches!(
            self.task,
            Task::Scrub(_) | Task::TestDisk { .. } | Task::KeepCatalog { .. } | Task::RemoveDeleted(_)
        );
        Watcher {
            headway: self.headway.clone(),
            epoch: (!is_the_agents_own && self.purpose.is_none()).then_some(self.epoch),
            kind: self.kind(),
            read_for: self.purpose.clone().filter(|_| self.is_read_for_a_repair()),
            is_scrub: matches!(self.task, Task::Scrub(_)),
        }
    }

    fn is_read_for_a_repair(&self) -> bool {
        self.purpose.is_some() && self.kind() != TaskKind::Write
    }

    /// The run whose manifest it writes.
    pub(crate) fn manifest_of(&self) -> Option<RunId> {
        if let Task::KeepManifest(manifest) = &self.task { Some(manifest.run()) } else { None }
    }

    /// Roughly what it needs while it runs, beyond a few portions.
    pub fn memory_bytes(&self) -> usize {
        if let Task::MakePart(merge) = &self.task { merge.memory_bytes() } else { 0 }
    }

    /// In an instant, and with no bound on the memory.
    pub fn run(self, now: Duration, disk: &dyn Storage, catalog: &Catalog) -> TaskResult {
        self.run_with(&|| now, disk, &Unbounded, catalog)
    }

    /// `clock` is the agent's.
    pub fn run_with(
        self,
        clock: &dyn Fn() -> Duration,
        disk: &dyn Storage,
        spool: &dyn Spool,
        catalog: &Catalog,
    ) -> TaskResult {
        let (bytes_written, manifest_of) = (self.bytes_to_write(), self.manifest_of());
        let tells_its_start = self.is_read_for_a_repair();
        let output = self.headway.watch(|| {
            if tells_its_start {
                Headway::note_step();
            }
            perform(self.task, self.epoch, clock, PieceStore(disk), spool, catalog)
        });
        TaskResult {
            epoch: self.epoch,
            bytes_written,
            manifest_of,
            purpose: self.purpose,
            output: output.unwrap_or_else(|error| TaskOutput::Trouble(error.to_string())),
        }
    }
}

fn perform(
    task: Task,
    epoch: EpochId,
    clock: &dyn Fn() -> Duration,
    store: PieceStore,
    spool: &dyn Spool,
    catalog: &Catalog,
) -> Result<TaskOutput, Box<dyn std::error::Error>> {
    let read =
        |piece| -> Result<_, StoreError> { Ok(store.read_through(piece, |bytes| spool.take_all(bytes))??) };
    Ok(match task {
        Task::KeepEpoch => TaskOutput::EpochKept(store.keep_epoch(epoch).map_err(|error| error.to_string())),
        Task::TakeInventory(history, member) => take_inventory(store, history, &|| member.strong_count() > 0),
        Task::Scrub(scrub) => scrub.perform(store),
        Task::Plan(request) => TaskOutput::Plan(request.perform()),
        Task::BuildModel(ModelOrder { scenario, budget_bytes, .. }) => {
            TaskOutput::ModelInfo(scenario.open().and_then(|it| ModelInfo::build(&it, catalog, budget_bytes)))
        }
        Task::ReadManifest { run, id } => {
            TaskOutput::ForCoordinator(ToCoordinator::Manifest(Arc::new(store.manifest(run, id)?)))
        }
        Task::ReadScenario(piece) => TaskOutput::ForCoordinator(ToCoordinator::Scenario(piece, read(piece)?)),
        Task::LoadScenario(piece) => TaskOutput::Scenario(read(piece)?),
        Task::ReadPiece { piece, to } => {
            TaskOutput::ForAgent(to, ToAgent::Keep { piece, bytes: read(piece)? })
        }
        Task::ReadTiles { piece, tiles } => {
            let is_wanted = |tile| tiles.contains_key(&tile);
            let picked = store.read_through(piece, |bytes| state_piece::pick(bytes, is_wanted, spool))?;
            let mut by_machine = BTreeMap::<_, Vec<_>>::new();
            for (tile, state) in picked.map_err(|error| format!("{piece}: {error}"))? {
                by_machine.entry(tiles[&tile].clone()).or_default().push((tile, state));
            }
            TaskOutput::Tiles(by_machine)
        }
        Task::MakeState { history, cut, tiles } => {
            let bytes = state_piece::pack(tiles);
            let piece = PieceId::of_parcel(history, PieceKind::State(cut), &bytes)?;
            TaskOutput::Made { piece, bytes, news: ToCoordinator::StateMade(piece) }
        }
        Task::MakePart(merge) => {
            let (piece, bytes, news) = merge.perform(store)?;
            TaskOutput::Made { piece, bytes: spool.take_in(&mut &bytes[..], bytes.len())?, news }
        }
        Task::Keep { piece, bytes } if PieceId::of_parcel(piece.history, piece.kind, &bytes)? != piece => {
            TaskOutput::Trouble(format!("{piece} came damaged"))
        }
        Task::Keep { piece, bytes } => match keep(store, piece, &bytes) {
            Ok(()) => TaskOutput::ForCoordinator(ToCoordinator::Kept(piece)),
            Err(fault) => TaskOutput::DiskFault { fault, bytes: bytes.len() },
        },
        Task::KeepManifest(manifest) => match store.keep_manifest(&manifest) {
            Ok(()) => TaskOutput::ManifestKept(manifest),
            Err(error) => TaskOutput::DiskFault { fault: refused(error), bytes: 0 },
        },
        Task::Tidy { manifest, completeness } => TaskOutput::Tidied {
            run: manifest.run(),
            tidied: store
                .tidy(&manifest, completeness)
                .unwrap_or(Tidied { has_failed: true, ..Tidied::default() }),
        },
        Task::List(run) => TaskOutput::Listed(store.contents_of(run)?),
        Task::Vouch { pieces, is_thorough } => {
            let runs = Vec::from_iter(pieces.first().map(|piece| Some(piece.history.run)));
            let listed = BTreeSet::from_iter(store.0.list_of(&runs)?);
            let (intact, flawed) = pieces.into_iter().partition(|&piece| match is_thorough {
                _ if !listed.contains(&piece.to_string()) => false,
                true => store.verify(FileId::Piece(piece)).is_ok(),
                false => store.vouch_for(piece).is_ok(),
            });
            TaskOutput::Vouched { intact, flawed }
        }
        Task::TakeInHand(pieces) => take_in_hand(pieces, read),
        Task::Remove { mut pieces, expires } => {
            // The process may be paused at any point, so the clock is read for each piece.
            let goes = |piece: &&PieceId| clock() < expires && store.remove(&piece.to_string()).is_ok();
            pieces.truncate(pieces.iter().take_while(goes).count());
            TaskOutput::Removed(pieces)
        }
        Task::PutBack(pieces) => put_back(store, pieces),
        Task::Discard(history) => {
            TaskOutput::Tidied { run: history.run, tidied: store.discard(history).unwrap_or_default() }
        }
        Task::KeepCatalog { stored, runs, has_room } => {
            TaskOutput::CatalogKept(files::write_somehow(store.0, &stored, &runs, has_room))
        }
        Task::RemoveDeleted(runs) => {
            TaskOutput::DeletedRemoved { left: store.remove_runs(&runs).unwrap_or(runs) }
        }
        Task::TestDisk { bytes, samples } => TaskOutput::DiskTested(test_disk(store, bytes, &samples)),
    })
}

fn take_in_hand(pieces: Vec<PieceId>, read: impl Fn(PieceId) -> Result<Parcel, StoreError>) -> TaskOutput {
    let (mut handful, mut unread, mut bytes) = (Vec::new(), Vec::new(), 0);
    for piece in pieces.into_iter().take(PIECES_IN_A_HANDFUL) {
        match read(piece) {
            Err(error) if error.leaves_doubt() => unread.push(piece),
            intact => {
                bytes += intact.as_ref().map_or(0, Parcel::len);
                handful.push((piece, intact.ok()));
            }
        }
        if bytes >= BYTES_IN_A_HANDFUL {
            break;
        }
    }
    TaskOutput::InHand { handful, unread }
}

/// One that finds no room does not keep the others out.
fn put_back(store: PieceStore, pieces: Vec<(PieceId, Parcel)>) -> TaskOutput {
    let is_there = |piece: &PieceId| store.verify(FileId::Piece(*piece)).is_ok();
    let gone = pieces.iter().filter(|(piece, _)| !is_there(piece));
    let faults =
        gone.filter_map(|(piece, bytes)| Some((store.keep_parcel(*piece, bytes).err()?, bytes.len())));
    match Vec::from_iter(faults).pop() {
        Some((error, bytes)) => TaskOutput::DiskFault { fault: refused(error), bytes },
        None => TaskOutput::PutBack(pieces.into_iter().map(|(piece, _)| piece).collect()),
    }
}

/// A piece that takes the place of a bad one is read back, since the disk may spoil it again.
fn keep(store: PieceStore, piece: PieceId, bytes: &Parcel) -> Result<(), DiskFault> {
    let was_bad = store.0.last_check(&piece.to_string()) == Some(false);
    store.keep_parcel(piece, bytes).map_err(refused)?;
    if was_bad { store.verify(FileId::Piece(piece)).map(drop).map_err(unreadable) } else { Ok(()) }
}

/// What has just been written may come back from the device's own cache, so only the samples show that the disk gives what it holds.
fn test_disk(store: PieceStore, refused_bytes: Option<usize>, samples: &[FileId]) -> Result<(), DiskFault> {
    let names = samples.iter().map(FileId::to_string).inspect(|name| store.0.evict(name));
    let reads = Vec::from_iter(names.map(|name| store.0.get_start(&name, 1)));
    let errors = reads.iter().filter_map(|it| it.as_ref().err()).filter(|_| reads.iter().all(Result::is_err));
    let failures = Vec::from_iter(errors.filter(|it| it.kind() != io::ErrorKind::NotFound));
    let blame = |refusal| match failures.first() {
        Some(failure) => DiskFault::Unreadable(format!("it can be neither written nor read: {failure}")),
        None => refused(refusal),
    };
    store.try_round_trip().map_err(blame)?.map_err(unreadable)?;
    // One file alone may have a bad sector.
    if let [failure, _, ..] = failures[..] {
        return Err(DiskFault::Unreadable(format!("its saved files cannot be read: {failure}")));
    }
    refused_bytes.map_or(Ok(()), |bytes| store.try_space(2 * bytes + SPARE_BYTES).map_err(refused))
}

fn refused(error: io::Error) -> DiskFault {
    DiskFault::Refused(error.to_string())
}

fn unreadable(error: StoreError) -> DiskFault {
    DiskFault::Unreadable(format!("what was written cannot be read back: {error}"))
}

/// Reads the run's manifests, and any of its pieces that are unchecked. A file that cannot be read is left out, so that the
/// coordinator has it copied again.
fn take_inventory(store: PieceStore, history: HistoryId, is_wanted: &dyn Fn() -> bool) -> TaskOutput {
    let contents = match store.contents_of(history.run) {
        Ok(contents) => contents,
        Err(error) => {
            let disk_fault = Some(DiskFault::Unlistable(error.to_string()));
            return TaskOutput::Inventory {
                inventory: Inventory { disk_fault, ..Inventory::default() },
                reading: None,
            };
        }
    };
    let mut flaws = Flaws::default();
    let ids = contents.manifests.into_iter();
    let manifests: Vec<_> =
        ids.filter_map(|(run, id)| flaws.sift(FileId::Manifest(run, id), store.manifest(run, id))).collect();
    let pieces =
        contents.pieces.into_iter().filter(|piece| piece.history == history).take_while(|_| is_wanted());
    let inventory = Inventory {
        manifests: manifests.iter().map(Manifest::summary).collect(),
        pieces: pieces.filter(|&it| flaws.sift(FileId::Piece(it), store.vouch_for(it)).is_some()).collect(),
        disk_fault: None,
        losses: 0,
        is_exhaustive: flaws.in_doubt.is_empty() && contents.unreadable.is_empty(),
    };
    TaskOutput::Inventory { inventory, reading: Some((manifests, flaws)) }
}

#[cfg(test)]
mod tests;
