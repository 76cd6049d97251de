//! Running the events at GVT so that they cannot be undone, for a tick or a call that would otherwise not fit.
//!
//! Every delay is at least a tick, so those events and their anti-messages have all come. Taken in order, each is certain.

use std::collections::VecDeque;

use tidewarp_model::{Effects, Model, Phase};

use super::{KEPT_BYTES, Scratch, Tile};
use crate::Clock;
use crate::batch::{pack, unpack};
use crate::compression::Compressor;
use crate::cut::Fault;
use crate::envelope::Envelope;
use crate::pending::{Key, Pending, Slot, Stored};
use crate::stint::Stint;

const PORTION_BYTES: usize = 1 << 20;

/// Gives the rows to the clock, if there are enough.
pub(super) fn offer_rows<M: Model>(effects: &mut Effects<M>, clock: &mut dyn Clock) {
    if effects.rows.iter().map(|rows| size_of_val(&**rows)).sum::<usize>() >= PORTION_BYTES {
        clock.take_rows(&mut effects.rows);
    }
}

/// The messages of a call that has sent many. They cannot leave while it runs, so they wait packed.
#[derive(Default)]
pub(super) struct Backlog {
    portions: VecDeque<Box<[u8]>>,
    compressor: Compressor,
}

impl Backlog {
    fn offer_messages<M: Model>(&mut self, effects: &mut Effects<M>) {
        if size_of_val(&*effects.sent) >= KEPT_BYTES {
            let mut events: Vec<_> = effects.sent.drain(..).map(|sent| Envelope::new(&sent)).collect();
            let packed = pack(
                bytemuck::cast_slice_mut(&mut events),
                size_of::<Envelope<M::Event>>(),
                &mut self.compressor,
            );
            self.portions.push_back(packed.into());
        }
    }
}

impl<M: Model> Tile<M> {
    /// An event stays pending until its backlog has gone. So it holds GVT, and is the next to be taken.
    #[cold]
    pub(super) fn take_for_good(&mut self, slot: Slot, scratch: &mut Scratch<M>, stint: &mut Stint) {
        let (event, undone_before) = (self.pending.get(slot).envelope(), scratch.activity.undone);
        let key = Key { time: event.time, slot };
        if let Some(portion) = scratch.backlog.portions.pop_front() {
            self.dispatch_packed(&portion, scratch, stint);
        } else {
            // An LP's rows of one tick must all leave in the same way, so it begins the tick again.
            self.roll_back(event.lp, |done| done.time >= event.time, scratch, stint);
            if scratch.activity.undone > undone_before {
                return self.pending.file(key);
            }
            if !self.handle_straggler(slot, scratch, stint) {
                return;
            }
            self.run_for_good(slot, scratch, stint);
            self.dispatch_sent(scratch);
        }
        if scratch.backlog.portions.is_empty() { self.pending.vacate(slot) } else { self.pending.file(key) }
    }

    fn run_for_good(&mut self, slot: Slot, scratch: &mut Scratch<M>, stint: &mut Stint) {
        let Scratch { model, effects, spare_journal, final_rows, backlog, activity, .. } = scratch;
        let event = self.pending.get(slot);
        let (time, lp) = (event.time, event.lp);
        stint.clock.note_lp(lp);
        let take = |effects: &mut _| {
            offer_rows(effects, stint.clock);
            backlog.offer_messages(effects);
        };
        std::mem::swap(final_rows, &mut effects.rows);
        let memory = self.lps.memory(lp, &self.constants);
        memory.run_for_good(Phase::Event, time, spare_journal, effects, take, |context| {
            model.handle(context, &event.payload)
        });
        std::mem::swap(final_rows, &mut effects.rows);
        (effects.sent_sum, effects.row_bytes) = (0, 0);
        if let Some(reason) = effects.fault.take() {
            // The run will stop, and may have no room for them.
            backlog.portions.clear();
            self.faults.push(Fault { time, lp, reason });
        }
        self.sums.event_fingerprints = self.sums.event_fingerprints.wrapping_add(event.fingerprint);
        self.sums.events += 1;
        activity.executed += 1;
        stint.count_event(effects.sent.len() * Pending::<M::Event>::EVENT_BYTES);
    }

    fn dispatch_packed(&mut self, portion: &[u8], scratch: &mut Scratch<M>, stint: &mut Stint) {
        let bytes = unpack(portion, size_of::<Envelope<M::Event>>()).expect("it was packed here");
        let events: &[Envelope<M::Event>] = bytemuck::cast_slice(&bytes);
        for stored in events.iter().map(|&event| Stored::from(event)) {
            self.sums.sent_fingerprints = self.sums.sent_fingerprints.wrapping_add(stored.fingerprint);
            self.dispatch(stored.lp, || stored, &mut scratch.outgoing);
        }
        stint.count_event(events.len() * Pending::<M::Event>::EVENT_BYTES);
    }
}
