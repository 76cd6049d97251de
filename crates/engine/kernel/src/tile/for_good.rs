//! Running the events at GVT so that they cannot be undone, for a tick or a call that would otherwise not fit.
//!
//! Every delay is at least a tick, so those events and their anti-messages have all come. Taken in order, each is certain.

use std::collections::{BTreeMap, VecDeque};

use tidewarp_model::{ChangedCells, Effects, Envelope, LpId, Memory, Model, Phase, Table, TileId};

use super::{KEPT_BYTES, Scratch, Tile};
use crate::Clock;
use crate::agenda::Place;
use crate::batch::{pack, unpack};
use crate::compression::Compressor;
use crate::cut::Fault;
use crate::pending::Pending;
use crate::stint::Stint;

const PORTION_BYTES: usize = 1 << 20;
/// The rest of what a call may take is left for those of its messages that stay with this worker.
const BACKLOGS_IN_AN_ALLOWANCE: usize = 3;

/// Gives the rows to the clock if there are enough, and says whether it did.
pub fn offer_rows(rows: &mut [Vec<u64>], clock: &mut dyn Clock) -> bool {
    let are_enough = bytes(rows) >= PORTION_BYTES;
    if are_enough {
        clock.take_rows(rows);
    }
    are_enough
}

fn bytes(rows: &[Vec<u64>]) -> usize {
    rows.iter().map(|rows| size_of_val(&**rows)).sum()
}

/// The order in which a worker's tiles are run in one tick. An LP's rows must leave with no other's between them.
#[derive(Default)]
pub struct Turns {
    /// No other runs until it is done, or has given way.
    pub current: Option<TileId>,
    pub allows_large_calls: bool,
    /// Each with the rows that the call's LP has made so far, and the bytes of them all.
    have_given_way: BTreeMap<TileId, Vec<Vec<u64>>>,
    row_bytes: usize,
    /// The last LP of which some rows may have left.
    last_sent: Option<LpId>,
}

impl Turns {
    pub fn has_begun(&self, tile: TileId) -> bool {
        self.current == Some(tile) || self.have_given_way.contains_key(&tile)
    }

    pub fn is_waiting(&self, tile: TileId) -> bool {
        !self.allows_large_calls && self.have_given_way.contains_key(&tile)
    }

    /// Before its first large call, a tile lets the others go first, here and on every worker. Their events then make room for
    /// its messages.
    fn give_way(&mut self, tile: TileId, lp: LpId, rows: &mut [Vec<u64>], tables: &[Table]) -> bool {
        if self.allows_large_calls || self.last_sent == Some(lp) || self.row_bytes >= PORTION_BYTES {
            return false;
        }
        let take_own = |(rows, table): (&mut Vec<u64>, &Table)| {
            let own = rows.rchunks_exact(table.width()).take_while(|row| row[1] == lp.into()).count();
            rows.split_off(rows.len() - own * table.width())
        };
        let own = Vec::from_iter(rows.iter_mut().zip(tables).map(take_own));
        (self.current, self.row_bytes) = (None, self.row_bytes + bytes(&own));
        self.have_given_way.insert(tile, own);
        true
    }

    pub(super) fn resume(&mut self, tile: TileId, rows: &mut Vec<Vec<u64>>) {
        if let Some(earlier) = self.have_given_way.remove(&tile) {
            *rows = earlier;
        }
    }
}

/// The messages of a call that has sent many. They cannot leave while it runs, so they wait packed. Those that have no room
/// are dropped, and made again by putting its LP back as it was and running the call again, once the others have gone.
pub(super) struct Backlog<M: Model> {
    portions: VecDeque<Box<[u8]>>,
    /// How many portions the call has made in this run, and how many have been kept in all its runs.
    made: usize,
    kept: usize,
    room: usize,
    /// As it was before the call. If that has no room, every message is kept.
    lp: Option<LpCopy<M>>,
    compressor: Compressor,
}

struct LpCopy<M: Model> {
    state: M::State,
    cells: ChangedCells<M::Cell>,
    queues: Vec<VecDeque<M::Item>>,
}

fn queue_bytes<M: Model>(lp: &Memory<M>) -> usize {
    size_of_val(&**lp.queues) + lp.queues.iter().map(VecDeque::len).sum::<usize>() * size_of::<M::Item>()
}

impl<M: Model> Backlog<M> {
    pub fn new() -> Self {
        Self {
            portions: VecDeque::new(),
            made: 0,
            kept: 0,
            room: 0,
            lp: None,
            compressor: Compressor::default(),
        }
    }

    fn begin_run(&mut self, stint: &Stint) {
        let room = if self.lp.is_some() { stint.call_bytes / BACKLOGS_IN_AN_ALLOWANCE } else { usize::MAX };
        (self.made, self.room) = (0, room.max(1));
    }

    fn offer_messages(&mut self, effects: &mut Effects<M>) {
        if size_of_val(&*effects.sent) < KEPT_BYTES {
            return;
        }
        if self.made == self.kept && self.room > 0 {
            let packed = pack(
                bytemuck::cast_slice_mut(&mut effects.sent),
                size_of::<Envelope<M::Event>>(),
                &mut self.compressor,
            );
            (self.kept, self.room) = (self.kept + 1, self.room.saturating_sub(packed.len()));
            self.portions.push_back(packed.into());
        }
        self.made += 1;
        effects.sent.clear();
    }

    /// A call that changes too much to be put back keeps all its messages, unless it is too late for that.
    fn weigh_changes(&mut self, effects: &mut Effects<M>, most_bytes: usize) {
        if effects
            .changed_cells
            .take_if(|cells| self.made == self.kept && cells.bytes() > most_bytes)
            .is_some()
        {
            (self.lp, self.room) = (None, usize::MAX);
        }
    }

    fn is_empty(&self) -> bool {
        self.portions.is_empty() && self.kept == self.made
    }

    fn clear(&mut self) {
        self.portions.clear();
        (self.made, self.kept, self.lp) = (0, 0, None);
    }
}

impl<M: Model> Tile<M> {
    /// An event stays pending until its backlog has gone. So it holds GVT, and is the next to be taken.
    #[cold]
    pub(super) fn take_for_good(&mut self, place: Place, scratch: &mut Scratch<M>, stint: &mut Stint) {
        let (event, undone_before) = (scratch.effects.sent[place.position as usize], scratch.activity.undone);
        if let Some(portion) = scratch.backlog.portions.pop_front() {
            let bytes = unpack(&portion, size_of::<Envelope<M::Event>>()).expect("it was packed here");
            self.send_for_good(bytemuck::cast_slice(&bytes), &mut scratch.outgoing, stint);
        } else if !scratch.backlog.is_empty() {
            self.refill_backlog(event, scratch, stint);
        } else {
            // An LP's rows of one tick must all leave in the same way, so it begins the tick again.
            self.roll_back(event.lp, |done| done.time >= event.time, scratch, stint);
            if scratch.activity.undone > undone_before
                || !self.handle_straggler(place, scratch, stint)
                || !self.run_for_good(event, scratch, stint)
            {
                return;
            }
        }
        if scratch.backlog.is_empty() {
            scratch.backlog.clear();
            scratch.agenda.batch.pop();
        }
    }

    /// Says whether the event has run. If not, the tile has given way to the others.
    fn run_for_good(
        &mut self,
        event: Envelope<M::Event>,
        scratch: &mut Scratch<M>,
        stint: &mut Stint,
    ) -> bool {
        let Envelope { time, lp, .. } = event;
        stint.clock.note_lp(lp);
        if !self.run_if_small(event, KEPT_BYTES, scratch) {
            let rows = &mut scratch.final_effects.rows;
            if scratch.turns.give_way(self.id, lp, rows, &scratch.spec.tables) {
                stint.clock.take_rows(rows);
                stint.spend(usize::MAX);
                return false;
            }
            self.run_large(event, scratch, stint);
            scratch.turns.last_sent = Some(lp);
        }
        let Scratch { final_effects: effects, backlog, turns, activity, outgoing, .. } = scratch;
        if offer_rows(&mut effects.rows, stint.clock) {
            turns.last_sent = Some(lp);
        }
        (effects.sent_sum, effects.row_bytes) = (0, 0);
        if let Some(reason) = effects.fault.take() {
            // The run will stop, and may have no room for them.
            backlog.clear();
            self.faults.push(Fault { time, lp, reason });
        }
        self.sums.event_fingerprints = self.sums.event_fingerprints.wrapping_add(event.fingerprint());
        self.sums.events += 1;
        self.queue_changes += self.lps.ids.len() + 1;
        activity.executed += 1;
        self.send_for_good(&effects.sent, outgoing, stint);
        effects.sent.clear();
        true
    }

    /// Only a call that proves to be large is worth a copy of its LP. It leaves no trace here.
    fn run_if_small(
        &mut self,
        event: Envelope<M::Event>,
        most_bytes: usize,
        scratch: &mut Scratch<M>,
    ) -> bool {
        let Scratch { model, final_effects: effects, spare_journal: journal, .. } = scratch;
        let row_words = Vec::from_iter(effects.rows.iter().map(Vec::len));
        let memory = self.lps.memory(event.lp, &self.constants);
        let state_before = *memory.state;
        effects.most_bytes = most_bytes;
        memory.run(Phase::Event, event.time, journal, effects, |context| {
            model.handle(context, &{ event.payload })
        });
        let is_large = std::mem::take(&mut effects.is_broken_off);
        if is_large {
            self.lps.restore(event.lp, state_before, journal.all());
            effects.rows.iter_mut().zip(row_words).for_each(|(rows, words)| rows.truncate(words));
            effects.sent.clear();
            (effects.sent_sum, effects.row_bytes, effects.fault) = (0, 0, None);
        }
        journal.clear();
        !is_large
    }

    fn run_large(&mut self, event: Envelope<M::Event>, scratch: &mut Scratch<M>, stint: &mut Stint) {
        let lp_bytes = queue_bytes(&self.lps.memory(event.lp, &self.constants));
        let room = (stint.call_bytes - stint.call_bytes / BACKLOGS_IN_AN_ALLOWANCE).checked_sub(lp_bytes);
        // The copy would take longer than a call that makes less.
        if room.is_some() && lp_bytes > KEPT_BYTES && self.run_if_small(event, lp_bytes, scratch) {
            return;
        }
        let Scratch { model, final_effects: effects, spare_journal, backlog, .. } = scratch;
        let memory = self.lps.memory(event.lp, &self.constants);
        let copy = |_| LpCopy {
            state: *memory.state,
            cells: ChangedCells::default(),
            queues: memory.queues.clone(),
        };
        (backlog.lp, effects.changed_cells) = (room.map(copy), room.map(|_| ChangedCells::default()));
        backlog.begin_run(stint);
        let take = |effects: &mut Effects<M>| {
            offer_rows(&mut effects.rows, stint.clock);
            backlog.weigh_changes(effects, room.unwrap_or(0));
            backlog.offer_messages(effects);
        };
        memory.run_for_good(Phase::Event, event.time, spare_journal, effects, take, |context| {
            model.handle(context, &{ event.payload })
        });
        backlog.lp.iter_mut().zip(effects.changed_cells.take()).for_each(|(lp, cells)| lp.cells = cells);
    }

    fn refill_backlog(&mut self, event: Envelope<M::Event>, scratch: &mut Scratch<M>, stint: &mut Stint) {
        let Scratch { model, spec, final_effects: effects, spare_journal, backlog, .. } = scratch;
        let lp = backlog.lp.as_ref().expect("the call was large");
        let memory = self.lps.memory(event.lp, &self.constants);
        *memory.state = lp.state;
        lp.cells.put_back(memory.cells);
        memory.queues.clone_from(&lp.queues);
        let rows = std::mem::replace(&mut effects.rows, vec![Vec::new(); spec.tables.len()]);
        stint.clock.note_lp(event.lp);
        backlog.begin_run(stint);
        let take = |effects: &mut Effects<M>| {
            effects.rows.iter_mut().for_each(Vec::clear);
            backlog.offer_messages(effects);
        };
        memory.run_for_good(Phase::Event, event.time, spare_journal, effects, take, |context| {
            model.handle(context, &{ event.payload })
        });
        effects.sent.clear();
        (effects.rows, effects.sent_sum, effects.row_bytes, effects.fault) = (rows, 0, 0, None);
        // It may have taken long.
        stint.spend(usize::MAX);
    }

    fn send_for_good(
        &mut self,
        events: &[Envelope<M::Event>],
        outgoing: &mut Vec<Envelope<M::Event>>,
        stint: &mut Stint,
    ) {
        let fingerprints = events.iter().map(Envelope::fingerprint);
        self.sums.sent_fingerprints = fingerprints.fold(self.sums.sent_fingerprints, u64::wrapping_add);
        self.dispatch(events, outgoing);
        stint.count_events(1, events.len() * Pending::<M::Event>::EVENT_BYTES);
    }
}
