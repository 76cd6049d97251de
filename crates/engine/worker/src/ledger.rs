//! A worker's channels to others: numbered frames, the clocks that ride on them, and their counts for GVT.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::Pacing;
use tidewarp_kernel::{Batch, Released, Sweep};
use tidewarp_messages::Report;
use tidewarp_model::{Time, WorkerId};

use super::WorkerOutput;
use super::shares::{Shares, Terms};

/// After this many flushes with no events for it, a neighbour is told not to wait for this worker any more.
const QUIET_FLUSHES: u32 = 16;
/// At most this many workers wait on its clock. In a model with no locality it sends to all, and a few of them, chosen
/// by chance, are enough to keep everyone in step.
const MOST_NEIGHBOURS: usize = 16;
/// Events that were sent this many steps before the horizon wake their receiver.
const URGENT_STEPS: Time = 4;
/// More of tiles than this goes in further frames, so that the buffers on their way stay small.
const FRAME_BYTES: usize = 1 << 20;
/// No fewer than a frame has besides its events and tiles.
const HEADER_BYTES: usize = 64;

#[derive(Debug, Serialize, Deserialize)]
pub struct Frame<'a> {
    /// The epoch's number. Each epoch has channels of its own, so a frame of another shows a fault in those.
    pub epoch: u32,
    /// Counts the channel's frames, from 0.
    pub sequence: u64,
    pub colour: u64,
    /// The time of the sender's next event, or `Time::MAX` if it is not to be waited for.
    pub clock: Time,
    /// By the coordinator's clock.
    pub sent_us: u64,
    pub terms: Terms,
    #[serde(serialize_with = "as_bytes")]
    pub events: &'a [u8],
    #[serde(borrow, serialize_with = "as_list_of_bytes")]
    pub tiles: Vec<&'a [u8]>,
    /// The next bytes of a tile that is too large for one frame. Its last bytes are the channel's next tile.
    #[serde(serialize_with = "as_bytes")]
    pub fragment: &'a [u8],
}

/// What a frame carries.
#[derive(Default)]
struct Load<'a> {
    events: &'a [u8],
    tiles: Vec<&'a [u8]>,
    fragment: &'a [u8],
}

/// Left to itself, serde would write a slice one byte at a time.
fn as_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

fn as_list_of_bytes<S: serde::Serializer>(list: &[&[u8]], serializer: S) -> Result<S::Ok, S::Error> {
    #[derive(Serialize)]
    struct Item<'a>(#[serde(serialize_with = "as_bytes")] &'a [u8]);
    serializer.collect_seq(list.iter().map(|bytes| Item(bytes)))
}

#[derive(Clone)]
struct Channel {
    frames_sent: u64,
    frames_received: u64,
    clock_told: Time,
    clock_heard: Time,
    quiet_flushes: u32,
}

impl Default for Channel {
    fn default() -> Self {
        Self {
            frames_sent: 0,
            frames_received: 0,
            clock_told: Time::MAX,
            clock_heard: Time::MAX,
            quiet_flushes: 0,
        }
    }
}

pub struct FrameLedger {
    epoch: u32,
    pacing: Pacing,
    /// By worker.
    channels: Vec<Channel>,
    /// The workers that wait on this one's clock, and those on whose clocks it waits.
    told: Vec<WorkerId>,
    heard: Vec<WorkerId>,
    /// The next report's account of frames. Its round is the one after the present colour.
    account: Report,
    /// Whether a tile has come from a worker that was a round ahead.
    early_tiles: bool,
    /// For the frames that are sent next.
    pub now_us: u64,
    pub shares: Shares,
    /// Frames that have overtaken others, by sender and sequence. Until they are accepted, they count as in flight.
    waiting: BTreeMap<(WorkerId, u64), Vec<u8>>,
    /// By sender: what has come of a tile. Its last frame is still in flight, and so holds GVT back.
    fragments: BTreeMap<WorkerId, Vec<u8>>,
}

impl FrameLedger {
    pub fn new(epoch: u32, pacing: Pacing, workers: usize, share_bytes: usize) -> Self {
        Self {
            epoch,
            pacing,
            channels: vec![Channel::default(); workers],
            told: Vec::new(),
            heard: Vec::new(),
            account: Report::empty(1),
            early_tiles: false,
            now_us: 0,
            shares: Shares::new(share_bytes, workers),
            waiting: BTreeMap::new(),
            fragments: BTreeMap::new(),
        }
    }

    pub fn round(&self) -> u64 {
        self.account.round - 1
    }

    /// Changes colour, and gives the account of the old one.
    pub fn begin_round(&mut self, round: u64) -> Report {
        std::mem::replace(&mut self.account, Report::empty(round + 1))
    }

    pub fn take_early_tiles(&mut self) -> bool {
        std::mem::take(&mut self.early_tiles)
    }

    pub fn slowest_neighbour(&self) -> Option<WorkerId> {
        self.heard.iter().copied().min_by_key(|&from| self.channels[from as usize].clock_heard)
    }

    pub fn slowest_clock(&self) -> Time {
        self.slowest_neighbour().map_or(Time::MAX, |from| self.channels[from as usize].clock_heard)
    }

    /// Whether some neighbour is being held back by a clock that is out of date.
    pub fn owes_clock(&self, clock: Time, step: Time) -> bool {
        self.told.iter().any(|&to| self.channels[to as usize].clock_told / step < clock / step)
    }

    /// Checks and counts a frame. One that has overtaken another is kept for [`Self::take_waiting`].
    pub fn accept<'a>(&mut self, from: WorkerId, bytes: &'a [u8]) -> Result<Option<Frame<'a>>, &'static str> {
        let frame: Frame = postcard::from_bytes(bytes).map_err(|_| "is garbled")?;
        if frame.epoch != self.epoch {
            return Err("is of another epoch");
        }
        let channel = self.channels.get_mut(from as usize).ok_or("comes from no worker")?;
        if frame.sequence != channel.frames_received {
            let is_new = frame.sequence > channel.frames_received
                && self.waiting.insert((from, frame.sequence), bytes.into()).is_none();
            return if is_new { Ok(None) } else { Err("came twice") };
        }
        channel.frames_received += 1;
        enlist(&mut self.heard, from, std::mem::replace(&mut channel.clock_heard, frame.clock), frame.clock);
        self.account.count_received(frame.colour, 1);
        self.early_tiles |= !frame.tiles.is_empty() && frame.colour > self.round();
        if !frame.fragment.is_empty() {
            self.fragments.entry(from).or_default().extend_from_slice(frame.fragment);
        }
        Ok(Some(frame))
    }

    /// Makes a tile of an accepted frame whole, if it began in earlier ones.
    pub fn complete<'a>(&mut self, from: WorkerId, tile: &'a [u8]) -> Cow<'a, [u8]> {
        let Some(mut whole) = self.fragments.remove(&from) else { return tile.into() };
        whole.extend_from_slice(tile);
        whole.into()
    }

    /// The next frame from a worker, if it has come already.
    pub fn take_waiting(&mut self, from: WorkerId) -> Option<Vec<u8>> {
        self.waiting.remove(&(from, self.channels.get(from as usize)?.frames_received))
    }

    /// Ends a sweep: sends the events, and the new clock to every neighbour that waits on it.
    pub fn flush(
        &mut self,
        batches: Vec<Batch>,
        clock: Time,
        sweep: Sweep,
        outputs: &mut VecDeque<WorkerOutput>,
    ) {
        let step = sweep.step;
        let mut batches = batches.into_iter().peekable();
        while let Some(batch) = batches.next() {
            // Such events are links in a chain of corrections, and GVT waits for each.
            let is_urgent = batch.earliest_sent < sweep.steps_back(URGENT_STEPS);
            self.account.earliest_sent = self.account.earliest_sent.min(batch.earliest_sent);
            let channel = &mut self.channels[batch.to as usize];
            channel.quiet_flushes = 0;
            let has_room = self.told.len() < MOST_NEIGHBOURS || self.pacing == Pacing::LockStep;
            let is_neighbour = channel.clock_told != Time::MAX || has_room;
            let is_last = batches.peek().is_none_or(|next| next.to != batch.to);
            let clock = (is_neighbour && is_last).then_some(clock);
            outputs.push_back(self.frame(
                batch.to,
                clock,
                Load { events: &batch.events, ..Load::default() },
                is_urgent,
            ));
        }
        let mut news = Vec::new();
        for &to in &self.told {
            let channel = &mut self.channels[to as usize];
            if channel.clock_told / step != clock / step {
                channel.quiet_flushes += 1;
                let parts = channel.quiet_flushes > QUIET_FLUSHES && self.pacing != Pacing::LockStep;
                news.push((to, if parts { Time::MAX } else { clock }));
            }
        }
        for (to, clock) in news {
            outputs.push_back(self.frame(to, Some(clock), Load::default(), false));
        }
    }

    pub fn send_terms(
        &mut self,
        to: impl IntoIterator<Item = WorkerId>,
        outputs: &mut VecDeque<WorkerOutput>,
    ) {
        outputs.extend(to.into_iter().map(|to| self.frame(to, None, Load::default(), false)));
    }

    pub fn ship(&mut self, mut tiles: Vec<Released>, outputs: &mut VecDeque<WorkerOutput>) {
        tiles.sort_by_key(|tile| tile.to);
        let mut tiles = tiles.into_iter().peekable();
        while let Some(first) = tiles.next() {
            let (to, early) = (first.to, first.bytes.len().saturating_sub(1) / FRAME_BYTES * FRAME_BYTES);
            for fragment in first.bytes[..early].chunks(FRAME_BYTES) {
                outputs.push_back(self.frame(to, None, Load { fragment, ..Load::default() }, true));
            }
            let (mut bytes, mut load) = (first.bytes.len() - early, vec![first]);
            while let Some(tile) = tiles.next_if(|it| it.to == to && bytes + it.bytes.len() <= FRAME_BYTES) {
                bytes += tile.bytes.len();
                load.push(tile);
            }
            let next_times = load.iter().map(|tile| tile.next_time);
            self.account.earliest_sent = next_times.fold(self.account.earliest_sent, Time::min);
            let mut tiles = Vec::from_iter(load.iter().map(|tile| &tile.bytes[..]));
            tiles[0] = &tiles[0][early..];
            outputs.push_back(self.frame(to, None, Load { tiles, ..Load::default() }, true));
        }
    }

    /// With no `clock`, the last one is repeated.
    fn frame(
        &mut self,
        to: WorkerId,
        clock: Option<Time>,
        Load { events, tiles, fragment }: Load,
        is_urgent: bool,
    ) -> WorkerOutput {
        let colour = self.round();
        let channel = &mut self.channels[to as usize];
        if let Some(clock) = clock {
            enlist(&mut self.told, to, std::mem::replace(&mut channel.clock_told, clock), clock);
        }
        let room = HEADER_BYTES
            + events.len()
            + fragment.len()
            + tiles.iter().map(|tile| size_of::<u64>() + tile.len()).sum::<usize>();
        let frame = Frame {
            epoch: self.epoch,
            sequence: channel.frames_sent,
            colour,
            clock: channel.clock_told,
            sent_us: self.now_us,
            terms: self.shares.terms_for(to),
            events,
            tiles,
            fragment,
        };
        let bytes = postcard::to_io(&frame, Vec::with_capacity(room)).expect("a list takes any bytes");
        channel.frames_sent += 1;
        self.account.sent += 1;
        self.account.counters.frames += 1;
        self.account.counters.frame_bytes += bytes.len() as u64;
        WorkerOutput::Frame { to, bytes, is_urgent }
    }
}

/// Keeps a list of the workers for which a clock is not `Time::MAX`.
fn enlist(list: &mut Vec<WorkerId>, worker: WorkerId, old_clock: Time, new_clock: Time) {
    match (old_clock == Time::MAX, new_clock == Time::MAX) {
        (true, false) => list.push(worker),
        (false, true) => list.retain(|&other| other != worker),
        _ => {}
    }
}
