//! Running a tile's events forwards.

use std::time::Duration;

use tidewarp_model::{LpId, Model, Phase, Time};

use super::{Scratch, Tile};
use crate::Sweep;
use crate::cut::Fault;
use crate::envelope::Envelope;
use crate::history::History;
use crate::pending::{Key, Slot, Stored};

/// A visit ends after this many events beyond those that were due, so that memory is checked in time.
const MOST_EXTRA_EVENTS: usize = 4096;
/// A visit that takes this much longer than usual was interrupted by another process, and is not charged for it.
const INTERRUPTION_FACTOR: f64 = 3.0;
const INTERRUPTION_NS: f64 = 20_000.0;

/// What a visit did, for [`Tile::leave`].
pub struct Visited {
    latest: Time,
    executed: u64,
    undone: u64,
}

impl<M: Model> Tile<M> {
    /// Runs the events before the horizon.
    pub fn visit(&mut self, sweep: Sweep, scratch: &mut Scratch<M>) -> Visited {
        let before = scratch.activity;
        self.pending.make_due(sweep);
        self.pending.empty_inbox();
        scratch.due_events.start(self.pending.earliest(), sweep.horizon);
        self.prefetched = 0;
        let enough = before.executed + (self.pending.due().len() + MOST_EXTRA_EVENTS) as u64;
        let mut latest = 0;
        std::mem::swap(&mut self.rows, &mut scratch.effects.rows);
        while scratch.activity.executed < enough {
            self.admit_due(scratch);
            let Some(slot) = scratch.due_events.pop() else { break };
            if self.is_plain(slot) || self.handle_straggler(slot, scratch) {
                latest = latest.max(self.run_from(slot, scratch));
                self.dispatch_sent(scratch);
            }
        }
        std::mem::swap(&mut self.rows, &mut scratch.effects.rows);
        while let Some(slot) = scratch.due_events.pop() {
            self.pending.file(Key { time: self.pending.get(slot).time, slot });
        }
        let after = scratch.activity;
        Visited { latest, executed: after.executed - before.executed, undone: after.undone - before.undone }
    }

    #[inline(never)]
    fn admit_due(&mut self, scratch: &mut Scratch<M>) {
        self.pending.due().iter().for_each(|&key| scratch.due_events.push(key, &self.pending));
        self.pending.clear_due();
    }

    #[inline(always)]
    fn is_plain(&mut self, slot: Slot) -> bool {
        let event = self.pending.get(slot);
        let chain = self.lps.chain(self.lps.index(event.lp));
        self.orphans.is_empty() && !event.envelope().is_anti() && !chain.may_be_straggler(event.time)
    }

    /// Executes an event and the plain ones after it, and gives the time of the last. What they send is left in the
    /// effects, so that the next event need not wait for it, and the run ends when one of those might be next.
    #[inline(never)]
    fn run_from(&mut self, mut slot: Slot, scratch: &mut Scratch<M>) -> Time {
        let Scratch { model, history, effects, due_events, lines, .. } = scratch;
        let (model, first) = (&**model, history.position());
        // The next event may be one that a rollback has made due, or the one that an orphan is waiting for.
        let is_alone = !self.pending.due().is_empty() || !self.orphans.is_empty();
        effects.earliest_sent = if is_alone { 0 } else { Time::MAX };
        let mut event = self.pending.get(slot);
        let mut index = self.lps.index(event.lp);
        let latest = loop {
            lines.advance();
            let time = event.time;
            self.sums.event_fingerprints = self.sums.event_fingerprints.wrapping_add(event.fingerprint);
            let (chain, memory) = self.lps.open(index, event.lp, &self.constants);
            let (entry, journal) = history.begin(chain, event.envelope());
            entry.state_before = *memory.state;
            memory.run(Phase::Event, time, journal, effects, |context| model.handle(context, &event.payload));
            history.end(std::mem::take(&mut effects.sent_sum));
            if effects.fault.is_some() {
                self.faults.extend(effects.fault.take().map(|reason| Fault { time, lp: event.lp, reason }));
            }
            self.pending.vacate(slot);

            let Some(next) = due_events.pop() else { break time };
            (slot, event) = (next, self.pending.get(next));
            index = self.lps.index(event.lp);
            if event.time >= effects.earliest_sent
                || event.envelope().is_anti()
                || self.lps.chain(index).may_be_straggler(event.time)
            {
                due_events.push(Key { time: event.time, slot }, &self.pending);
                break time;
            }
        };
        self.sums.events += history.position() - first;
        scratch.activity.executed += history.position() - first;
        latest
    }

    #[inline(never)]
    fn dispatch_sent(&mut self, scratch: &mut Scratch<M>) {
        let mut sum = self.sums.sent_fingerprints;
        for sent in &scratch.effects.sent {
            sum = sum.wrapping_add(sent.fingerprint);
            let stored = || Stored::new(Envelope::new(sent), sent.fingerprint);
            self.dispatch(sent.to, stored, &mut scratch.outgoing);
        }
        self.sums.sent_fingerprints = sum;
        scratch.effects.sent.clear();
    }

    /// Ends a visit. Its cost is shared among its events, and becomes demand only as they commit.
    pub fn leave(&mut self, visited: Visited, took: Duration, history: &mut History<M>) {
        let (meter, took_ns) = (&mut self.meter, took.as_nanos() as u64 as f64);
        // Undoing an event runs its handler again, so it costs about as much as executing it did.
        let handled = (visited.executed + visited.undone).max(1) as f64;
        if meter.usual_ns_per_event == 0.0 {
            meter.usual_ns_per_event = took_ns / handled;
        }
        let believable = INTERRUPTION_FACTOR * meter.usual_ns_per_event * handled + INTERRUPTION_NS;
        let ns = took_ns.min(believable);
        meter.usual_ns_per_event += (ns / handled - meter.usual_ns_per_event) / 4.0;
        meter.executed_ns += ns as u64;
        meter.executed_events += visited.executed;
        history.end_visit(self.id, visited.latest, (ns / handled) as f32);
    }

    /// `make` is called once there is a place for the event, so that it is written straight there.
    #[inline(always)]
    pub(super) fn dispatch(
        &mut self,
        to: LpId,
        make: impl FnOnce() -> Stored<M::Event>,
        outgoing: &mut Vec<Envelope<M::Event>>,
    ) {
        if self.lps.ids.contains(to) {
            self.pending.push_with(make)
        } else {
            outgoing.extend(std::iter::once_with(|| make().envelope()))
        }
    }
}
