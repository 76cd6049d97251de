//! What passes between a worker, its agent, and the process around it.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewarp_balance::HostSample;
use tidewarp_checkpoint::{Address, EpochId, Parcel, Settings};
use tidewarp_kernel::{Clock, CutSums, Stowed};
use tidewarp_messages::{Blocks, Cargo, Report};
use tidewarp_model::{Pulse, Scenario, Table, TileId, Time, WorkerId};

/// All that a fresh worker needs to begin.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub epoch: EpochId,
    pub worker: WorkerId,
    /// Its position among its machine's workers.
    pub slot: u32,
    pub scenario: Scenario,
    #[serde(with = "tidewarp_format::tolerant")]
    pub settings: Settings,
    pub gvt: Time,
    /// Each machine and its number of workers. A computer's head stands for it here, and its siblings have none.
    pub machines: Vec<(Address, u32)>,
    /// The workers that other agents run on the same cores, though not as one machine with this one.
    pub workers_beside: u32,
    pub siblings: Option<Siblings>,
    pub owners: Vec<WorkerId>,
    /// `None` at the start of a run.
    pub saved_tiles: Option<Vec<Parcel>>,
    /// See [`tidewarp_messages::Work::is_wary`].
    pub is_wary: bool,
}

/// For a machine whose workers belong to several agents. Its head has the first of them, the shared memory and the relay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Siblings {
    pub head: Address,
    /// Which process that is.
    pub incarnation: u64,
    /// Those of this worker's own agent.
    pub workers: Range<WorkerId>,
}

impl Assignment {
    /// The workers of the same agent, this one among them.
    pub fn agents_workers(&self) -> Range<WorkerId> {
        self.siblings.as_ref().map_or_else(|| self.local_workers(), |it| it.workers.clone())
    }

    /// Unless this worker's own agent has the relay.
    pub fn other_head(&self) -> Option<&Siblings> {
        self.siblings.as_ref().filter(|it| it.workers.start != self.local_workers().start)
    }

    /// The threads that keep this machine's cores busy. If there are more of them than cores, frames wait for a batch.
    /// Among many machines the relay's packets take as much time as a worker's events: see `journal/where-time-goes.md`.
    pub fn busy_threads(&self) -> usize {
        let machines = self.machines.iter().filter(|(_, workers)| *workers > 0).count();
        self.local_workers().len()
            + self.workers_beside as usize
            + usize::from(machines >= Settings::MANY_MACHINES)
    }

    /// The workers on the same machine, this one among them.
    pub fn local_workers(&self) -> Range<WorkerId> {
        let first = self.worker - self.slot;
        let mut ends =
            self.machines.iter().scan(0, |end, (_, workers)| Some(*end + workers).inspect(|sum| *end = *sum));
        first..ends.find(|&end| end > self.worker).unwrap_or(first)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    Ready,
    Report(Report),
    Cut(WorkerCut),
    /// The worker cannot go on in this epoch.
    Trouble(String),
    RelayFailed(crate::RelayFailure),
    /// An earlier run that the model reads is gone, so no worker could go on in any epoch.
    InputGone(String),
    /// The system has killed the worker for want of memory.
    OutOfMemory,
    /// Its tiles are far too large, so it has not built them all.
    NoRoom(String),
    /// By table, some of the rows of the next cut.
    Rows(Vec<Blocks>),
    /// The first tiles of the cut in hand, which the worker has no room to keep.
    Tiles(Vec<(TileId, Parcel)>),
    /// The next bytes of a tile that is too large to hold even by itself. They all follow those that the cut has of it.
    TileEnd(TileId, Parcel),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerCut {
    pub tiles: Vec<(TileId, Parcel)>,
    /// By table.
    pub rows: Vec<Blocks>,
    pub sums: CutSums,
    /// To copy out the state.
    pub took: Duration,
}

#[expect(clippy::large_enum_variant, reason = "outputs are taken as soon as they are made")]
pub enum WorkerOutput {
    /// A frame must arrive once, and is never sent again. It may overtake others.
    Frame {
        to: WorkerId,
        bytes: Vec<u8>,
        /// Whether it should wake a worker that is waiting for some other one.
        is_urgent: bool,
    },
    Notice(Notice),
}

/// How long the process may sleep if no input comes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rest {
    None,
    Until(Duration),
    UntilInput,
    /// It has work, but gives way to its siblings. Only polls and urgent frames need wake it meanwhile.
    UntilTurn,
}

/// A moment, by [`Host::now`] and by the processor time that the worker has had.
#[derive(Clone, Copy, Default)]
pub struct Stamp {
    pub wall: Duration,
    pub cpu: Duration,
}

/// What a worker needs to know of its process and machine.
pub trait Host {
    fn now(&mut self) -> Duration;
    /// See [`Clock::glance`].
    fn glance(&mut self) -> Duration {
        self.now()
    }
    /// Where the agent sees which call into the model is running, in case it never returns.
    fn pulse(&self) -> Option<&Pulse> {
        None
    }
    /// Sends a notice to the agent now, and returns when it no longer takes any of the worker's memory.
    fn send_now(&mut self, notice: Notice);
    /// Puts bytes on the machine's disk, if that takes them.
    fn stow(&mut self, bytes: Vec<u8>) -> Parcel {
        bytes.into()
    }
    fn stamp(&mut self) -> Stamp;
    /// When it was last given cause to run after a sleep, though it may have had to wait for a core.
    fn woken_at(&mut self) -> Stamp;
    /// Whether a worker at this position may run now, by [`crate::last_turn`].
    fn take_turn(&mut self, position: Time) -> bool;
    /// Amounts since the previous call.
    fn sample(&mut self) -> HostSample;
    /// At present, and at the peak.
    fn resident_bytes(&mut self) -> (u64, u64);
    /// What the machine has, or its control group allows.
    fn machine_bytes(&mut self) -> Option<u64> {
        None
    }
    fn release_free_memory(&mut self);
    /// Unsent or unparsed.
    fn buffered_bytes(&mut self) -> u64;
}

/// The host, for one call into the kernel.
pub(super) struct HostClock<'a, H: Host>(pub &'a mut H);

impl<H: Host> Drop for HostClock<'_, H> {
    fn drop(&mut self) {
        self.0.pulse().inspect(|pulse| pulse.begin_call(None));
    }
}

impl<H: Host> Clock for HostClock<'_, H> {
    fn now(&mut self) -> Duration {
        self.0.now()
    }

    fn glance(&mut self) -> Duration {
        self.0.glance()
    }

    fn time_off(&mut self) -> Duration {
        let Stamp { wall, cpu } = self.0.stamp();
        wall.saturating_sub(cpu)
    }
}

/// The same for work that is done for good, whose rows it sends ahead of the cut.
pub(super) struct RowClock<'a, H: Host> {
    host: HostClock<'a, H>,
    tables: &'a [Table],
    /// Each table's rows, if a cut has had them copied, and the time that it took.
    pub copied: Vec<Blocks>,
    pub copying_took: Duration,
    /// A cut's saved tiles are sent ahead whenever they take more than this.
    pub room_for_tiles: usize,
    saved_bytes: usize,
}

impl<'a, H: Host> RowClock<'a, H> {
    pub fn new(host: &'a mut H, tables: &'a [Table]) -> Self {
        let (copied, copying_took, saved_bytes) = Default::default();
        Self { host: HostClock(host), tables, copied, copying_took, room_for_tiles: usize::MAX, saved_bytes }
    }
}

impl<H: Host> Clock for RowClock<'_, H> {
    fn now(&mut self) -> Duration {
        self.host.now()
    }

    fn glance(&mut self) -> Duration {
        self.host.glance()
    }

    fn time_off(&mut self) -> Duration {
        self.host.time_off()
    }

    fn stow(&mut self, bytes: Vec<u8>) -> Stowed {
        let parcel = self.host.0.stow(bytes);
        Box::new(|| parcel.into_bytes().expect("the disk has lost a large call's messages").into())
    }

    fn copy_rows(&mut self, table: usize, lists: &[&[u64]]) -> bool {
        let began = self.now();
        self.copied.push(tidewarp_rows::encode_lists(self.tables[table].width(), lists).into());
        self.copying_took += self.host.now() - began;
        true
    }

    fn room_for_a_tile(&mut self) -> usize {
        self.room_for_tiles
    }

    fn take_tile_end(&mut self, tile: TileId, bytes: Vec<u8>) {
        self.host.0.send_now(Notice::TileEnd(tile, bytes.into()));
    }

    fn take_tiles(&mut self, tiles: &mut Vec<(TileId, Vec<u8>)>) {
        self.saved_bytes += tiles.last().map_or(0, |(_, bytes)| bytes.len());
        if self.saved_bytes > self.room_for_tiles {
            self.saved_bytes = 0;
            self.host.0.send_now(Notice::Tiles(parcel_up(std::mem::take(tiles))));
        }
    }

    fn take_rows(&mut self, rows: &mut [Vec<u64>]) {
        if rows.iter().any(|rows| !rows.is_empty()) {
            self.host.0.send_now(Notice::Rows(pack(rows.iter_mut().map(std::mem::take), self.tables)));
        }
    }
}

pub(super) fn parcel_up(tiles: Vec<(TileId, Vec<u8>)>) -> Vec<(TileId, Parcel)> {
    tiles.into_iter().map(|(tile, bytes)| (tile, bytes.into())).collect()
}

pub(super) fn pack(rows: impl IntoIterator<Item = Vec<u64>>, tables: &[Table]) -> Vec<Blocks> {
    rows.into_iter()
        .zip(tables)
        .map(|(rows, table)| tidewarp_rows::encode_blocks(table.width(), &rows).into())
        .collect()
}

impl Cargo for Notice {
    fn parcels(&mut self) -> Vec<&mut Parcel> {
        let (tiles, rows) = match self {
            Self::Cut(WorkerCut { tiles, rows, .. }) => (&mut tiles[..], &mut rows[..]),
            Self::Rows(rows) => (&mut [][..], &mut rows[..]),
            Self::Tiles(tiles) => (&mut tiles[..], &mut [][..]),
            Self::TileEnd(_, bytes) => return vec![bytes],
            _ => return Vec::new(),
        };
        let states = tiles.iter_mut().map(|(_, state)| state);
        states.chain(rows.iter_mut().map(|blocks| &mut blocks.bytes)).collect()
    }
}

impl Cargo for Assignment {
    fn parcels(&mut self) -> Vec<&mut Parcel> {
        self.saved_tiles.iter_mut().flatten().collect()
    }
}
