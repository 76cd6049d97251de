//! Running the events at GVT so that they cannot be undone, for a tick or a call that would otherwise not fit.
//!
//! Every delay is at least a tick, so those events and their anti-messages have all come. Taken in order, each is certain.

use std::collections::{BTreeMap, VecDeque};

use tidewarp_model::{Effects, Envelope, LpId, Model, Phase, Table, TileId};

use super::{KEPT_BYTES, Scratch, Tile};
use crate::Clock;
use crate::agenda::Place;
use crate::batch::{pack, unpack};
use crate::cut::Fault;
use crate::pending::Pending;
use crate::stint::{Stint, Stowed};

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

/// The messages of a call that has sent many. They cannot leave while it runs, so they wait packed, and those that have no room
/// are stowed.
#[derive(Default)]
pub(super) struct Backlog {
    portions: VecDeque<Stowed>,
    room: usize,
}

impl Backlog {
    fn offer_messages<M: Model>(&mut self, effects: &mut Effects<M>, clock: &mut dyn Clock) {
        if size_of_val(&*effects.sent) < KEPT_BYTES {
            return;
        }
        let mut packed = pack(bytemuck::cast_slice(&effects.sent), size_of::<Envelope<M::Event>>());
        packed.shrink_to_fit();
        self.room = self.room.saturating_sub(packed.len());
        self.portions.push_back(if self.room > 0 { Box::new(|| packed) } else { clock.stow(packed) });
        effects.sent.clear();
    }
}

impl<M: Model> Tile<M> {
    /// An event stays pending until its backlog has gone. So it holds GVT, and is the next to be taken.
    #[cold]
    pub(super) fn take_for_good(&mut self, place: Place, scratch: &mut Scratch<M>, stint: &mut Stint) {
        let (event, undone_before) = (scratch.effects.sent[place.position as usize], scratch.activity.undone);
        if let Some(portion) = scratch.backlog.portions.pop_front() {
            let bytes = unpack(&portion(), size_of::<Envelope<M::Event>>()).expect("it was packed here");
            self.send_for_good(bytemuck::cast_slice(&bytes), &mut scratch.outgoing, stint);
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
        if scratch.backlog.portions.is_empty() {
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
        let (Envelope { time, lp, .. }, queue_bytes) = (event, self.lps.queue_sums.bytes);
        if !self.run_if_small(event, scratch) {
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
        scratch.row_bytes += effects.row_bytes as i64;
        (effects.sent_sum, effects.row_bytes) = (0, 0);
        if let Some(reason) = effects.fault.take() {
            // The run will stop, and may have no room for them.
            backlog.portions.clear();
            self.faults.add(Fault { time, lp, reason });
        }
        self.sums.add_executed(&event);
        self.sums.events += 1;
        stint.spend(self.lps.queue_sums.bytes.saturating_sub(queue_bytes));
        activity.executed += 1;
        self.send_for_good(&effects.sent, outgoing, stint);
        effects.sent.clear();
        true
    }

    /// A call that proves to be large leaves no trace here, since its tile may have to give way first.
    fn run_if_small(&mut self, event: Envelope<M::Event>, scratch: &mut Scratch<M>) -> bool {
        let Scratch { model, final_effects: effects, spare_journal: journal, .. } = scratch;
        let row_words = Vec::from_iter(effects.rows.iter().map(Vec::len));
        let memory = self.lps.memory(event.lp, &self.constants);
        let state_before = *memory.state;
        effects.most_bytes = KEPT_BYTES;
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
        let Scratch { model, final_effects: effects, spare_journal, backlog, .. } = scratch;
        let memory = self.lps.memory(event.lp, &self.constants);
        backlog.room = stint.call_bytes / BACKLOGS_IN_AN_ALLOWANCE;
        let take = |effects: &mut Effects<M>| {
            offer_rows(&mut effects.rows, stint.clock);
            backlog.offer_messages(effects, stint.clock);
        };
        memory.run_for_good(Phase::Event, event.time, spare_journal, effects, take, |context| {
            model.handle(context, &{ event.payload })
        });
    }

    fn send_for_good(
        &mut self,
        events: &[Envelope<M::Event>],
        outgoing: &mut Vec<Envelope<M::Event>>,
        stint: &mut Stint,
    ) {
        events.iter().for_each(|event| self.sums.add_sent(event.audit_hash()));
        self.dispatch(events, outgoing);
        stint.count_events(1, events.len() * Pending::<M::Event>::EVENT_BYTES);
    }
}
