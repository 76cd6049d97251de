//! Running a tile's events forwards, and rolling its LPs back.

use std::time::Duration;

use tidewarp_model::{LpId, Model, Phase, Time};

use super::{Scratch, Tile};
use crate::Sweep;
use crate::cut::Fault;
use crate::envelope::Envelope;
use crate::history::Entry;
use crate::lps::Changes;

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
    /// Starts loading what a visit reads first, while another tile has its turn.
    pub fn prefetch_visit(&self) {
        self.history.prefetch_visit();
        self.lps.prefetch_visit();
        self.pending.prefetch_visit();
    }

    /// Runs the events before the horizon.
    pub fn visit(&mut self, sweep: Sweep, scratch: &mut Scratch<M>) -> Visited {
        let before = scratch.activity;
        let mut latest = 0;
        self.pending.take_due(sweep, &mut scratch.due_events);
        // A tile has left the cache since its last visit. Asked for together, its lines come during the sort.
        for event in scratch.due_events.events() {
            self.history.prefetch(self.lps.index(event.lp));
            self.lps.prefetch(&scratch.model, &self.constants, event.lp, &{ event.payload });
        }
        scratch.due_events.sort();
        std::mem::swap(&mut self.rows, &mut scratch.effects.rows);
        for _ in 0..scratch.due_events.len() + MOST_EXTRA_EVENTS {
            let Some(&event) = scratch.due_events.pop() else { break };
            let index = self.lps.index(event.lp);
            let is_plain = !event.is_anti()
                && self.orphans.is_empty()
                && !self.history.may_be_straggler(index, event.time);
            if is_plain || self.handle_straggler(event, sweep.horizon, scratch) {
                latest = event.time;
                self.execute(event, sweep.horizon, scratch);
            }
        }
        std::mem::swap(&mut self.rows, &mut scratch.effects.rows);
        while let Some(&event) = scratch.due_events.pop() {
            self.pending.push(event);
        }
        let after = scratch.activity;
        Visited { latest, executed: after.executed - before.executed, undone: after.undone - before.undone }
    }

    /// Ends a visit. Its cost is shared among its events, and becomes demand only as they commit.
    pub fn leave(&mut self, visited: Visited, took: Duration) {
        let meter = &mut self.meter;
        // Undoing an event runs its handler again, so it costs about as much as executing it did.
        let handled = (visited.executed + visited.undone).max(1) as f64;
        if meter.usual_ns_per_event == 0.0 {
            meter.usual_ns_per_event = took.as_nanos() as f64 / handled;
        }
        let believable = INTERRUPTION_FACTOR * meter.usual_ns_per_event * handled + INTERRUPTION_NS;
        let ns = (took.as_nanos() as f64).min(believable);
        meter.usual_ns_per_event += (ns / handled - meter.usual_ns_per_event) / 4.0;
        meter.executed_ns += ns as u64;
        meter.executed_events += visited.executed;
        self.history.end_visit(visited.latest, (ns / handled) as f32);
    }

    /// Undoes all work at or after a time.
    pub fn retreat(&mut self, time: Time, scratch: &mut Scratch<M>) {
        std::mem::swap(&mut self.rows, &mut scratch.effects.rows);
        for lp in self.lps.ids.iter() {
            self.roll_back(lp, |done| done.time >= time, 0, scratch);
        }
        std::mem::swap(&mut self.rows, &mut scratch.effects.rows);
        self.history.forget_from(time);
    }

    #[inline]
    fn execute(&mut self, event: Envelope<M::Event>, horizon: Time, scratch: &mut Scratch<M>) {
        let Envelope { time, lp, payload, .. } = event;
        let index = self.lps.index(lp);
        let (state_before, journal_start) = (self.lps.states[index], self.history.journal_end());
        let memory = self.lps.memory(lp, &self.constants);
        memory.run(Phase::Event, time, &mut self.history.journal, &mut scratch.effects, |context| {
            scratch.model.handle(context, &payload);
        });
        if let Some(reason) = scratch.effects.fault.take() {
            self.faults.push(Fault { time, lp, reason });
        }
        let mut sent_sum = 0u64;
        while let Some(sent) = scratch.effects.sent.pop() {
            let sent = Envelope::new(time, &sent);
            sent_sum = sent_sum.wrapping_add(sent.fingerprint());
            self.dispatch(sent, horizon, scratch);
        }
        self.history.push(index, event, state_before, journal_start, sent_sum);
        self.sums.events += 1;
        self.sums.event_fingerprints = self.sums.event_fingerprints.wrapping_add(event.fingerprint());
        self.sums.sent_fingerprints = self.sums.sent_fingerprints.wrapping_add(sent_sum);
        scratch.activity.executed += 1;
    }

    #[inline(always)]
    fn dispatch(&mut self, event: Envelope<M::Event>, horizon: Time, scratch: &mut Scratch<M>) {
        if scratch.spec.tile_of(&*scratch.model, event.lp) != self.id {
            scratch.outgoing.push(event);
        } else if event.time < horizon {
            scratch.due_events.push(event);
        } else {
            self.pending.push(event);
        }
    }

    /// Deals with anti-messages and stragglers, and says whether the event is still to be executed.
    #[cold]
    fn handle_straggler(
        &mut self,
        event: Envelope<M::Event>,
        horizon: Time,
        scratch: &mut Scratch<M>,
    ) -> bool {
        if let Some(orphan) = self.orphans.iter().rposition(|orphan| orphan.cancels(&event)) {
            self.orphans.swap_remove(orphan);
            return false;
        }
        // If the event was never executed, or has been sent again unchanged, then nothing needs undoing.
        if scratch.due_events.peek().is_some_and(|next| event.cancels(next)) {
            scratch.due_events.pop();
            return false;
        }
        // An anti-message sorts before its event, so that comes back to the due events too, and finds the orphan.
        self.roll_back(event.lp, |done| *done > event, horizon, scratch);
        if event.is_anti() {
            self.orphans.push(event);
        }
        !event.is_anti()
    }

    fn roll_back(
        &mut self,
        lp: LpId,
        is_wrong: impl Fn(&Envelope<M::Event>) -> bool,
        horizon: Time,
        scratch: &mut Scratch<M>,
    ) {
        let undone_before = scratch.activity.undone;
        while let Some((done, changes)) = self.history.pop_newest_if(self.lps.index(lp), &is_wrong) {
            self.lps.restore(lp, done.state_before, &self.history.journal, changes);
            self.revoke_effects(&done, horizon, scratch);
            self.sums.take_back({ done.event }.fingerprint(), done.sent_sum);
            self.dispatch(done.event, horizon, scratch);
            scratch.activity.undone += 1;
        }
        scratch.activity.rollbacks += u64::from(scratch.activity.undone > undone_before);
    }

    /// Cancels an undone event's messages, rows and fault. They are found by running it once more, which costs
    /// less than recording them for the many events that are never undone.
    fn revoke_effects(&mut self, done: &Entry<M>, horizon: Time, scratch: &mut Scratch<M>) {
        let Envelope { time, lp, payload, .. } = done.event;
        let Scratch { model, spec, effects, spare_journal: journal, row_lengths: lengths, .. } = scratch;
        lengths.clear();
        lengths.extend(effects.rows.iter().map(Vec::len));
        let memory = self.lps.memory(lp, &self.constants);
        memory.run(Phase::Event, time, journal, effects, |context| model.handle(context, &payload));
        let changes = Changes { cells: 0..journal.cells.len(), queues: 0..journal.queues.len() };
        self.lps.restore(lp, done.state_before, journal, changes);
        journal.clear();

        for ((rows, table), &length) in effects.rows.iter_mut().zip(&spec.tables).zip(&*lengths) {
            let emitted = (rows.len() - length) / table.width();
            rows.truncate(length);
            remove_last_rows(rows, table.width(), lp, emitted);
        }
        if effects.fault.take().is_some() {
            self.faults.iter().rposition(|fault| fault.lp == lp).map(|fault| self.faults.remove(fault));
        }
        while let Some(sent) = scratch.effects.sent.pop() {
            self.dispatch(Envelope::new(time, &sent).anti(), horizon, scratch);
            scratch.activity.anti_messages += 1;
        }
    }
}

fn remove_last_rows(rows: &mut Vec<u64>, width: usize, lp: LpId, count: usize) {
    for _ in 0..count {
        if let Some(row) = rows.chunks_exact(width).rposition(|row| row[1] == u64::from(lp)) {
            rows.drain(row * width..(row + 1) * width);
        }
    }
}
