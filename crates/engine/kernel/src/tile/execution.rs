//! Running a tile's events forwards.

use std::time::Duration;

use tidewarp_model::{LpId, Model, Phase, Time};

use super::{Scratch, Tile};
use crate::Sweep;
use crate::cut::Fault;
use crate::envelope::Envelope;
use crate::history::{Entry, History};
use crate::pending::{Key, Pending, Slot, Stored};
use crate::stint::Stint;

/// A visit ends after this many events beyond those that were due, since its history can only be dropped whole.
const MOST_EXTRA_EVENTS: usize = 4096;
/// Events that have been sent are passed on, and counted, once there are this many.
const MOST_SENT_IN_A_RUN: usize = 256;
/// A visit ends after this long, so that the worker can answer its polls.
const LONGEST_VISIT: Duration = Duration::from_millis(2);
/// The next visit must put the due events in order again. So if they are many, a visit may do more, and take longer for each.
const MANY_EVENTS: usize = 1024;
const TIME_FOR_A_DUE_EVENT: Duration = Duration::from_nanos(400);
const LONGEST_CROWDED_VISIT: Duration = Duration::from_millis(200);
/// After a visit whose events took this long each, the clock is watched closely for some more.
const SLOW_EVENT_NS: f64 = 10_000.0;
const WARY_VISITS: u8 = 8;
/// A visit that takes this much longer than usual was interrupted by another process, and is not charged for it.
const INTERRUPTION_FACTOR: f64 = 3.0;
const INTERRUPTION_NS: f64 = 20_000.0;

/// What a visit did, for [`Tile::leave`].
pub struct Visited {
    latest: Time,
    executed: u64,
    undone: u64,
    is_for_good: bool,
}

impl<M: Model> Tile<M> {
    /// Runs the events before the horizon, or as many as the stint allows.
    pub fn visit(
        &mut self,
        sweep: Sweep,
        began: Duration,
        scratch: &mut Scratch<M>,
        stint: &mut Stint,
    ) -> Visited {
        let before = scratch.activity;
        self.pending.make_due(sweep);
        self.pending.empty_inbox();
        let horizon = self.pending.limit_due(sweep);
        scratch.due_events.start(self.pending.earliest(), horizon);
        self.prefetched = 0;
        let due = self.pending.due().len();
        let (enough, most_sent) =
            (before.executed + (due + MOST_EXTRA_EVENTS) as u64, stint.most_sent.max(due / 8));
        self.admit_due(scratch);
        let deadline = match due {
            ..MANY_EVENTS => began + LONGEST_VISIT,
            _ => {
                stint.clock.glance()
                    + (TIME_FOR_A_DUE_EVENT * due as u32).clamp(LONGEST_VISIT, LONGEST_CROWDED_VISIT)
            }
        };
        stint.watch(deadline, self.slow_visits > 0);
        let mut latest = 0;
        if stint.is_for_good {
            scratch.turns.resume(self.id, &mut scratch.final_rows);
        }
        std::mem::swap(&mut self.rows, &mut scratch.effects.rows);
        while let Some(slot) = scratch.due_events.pop() {
            if stint.is_for_good {
                self.take_for_good(slot, scratch, stint);
            } else if self.is_plain(slot) || self.handle_straggler(slot, scratch, stint) {
                latest = latest.max(self.run_from(slot, scratch, stint));
                self.dispatch_sent(scratch);
                if scratch.effects.is_broken_off {
                    self.put_off(scratch, stint);
                }
            }
            if stint.is_over() || scratch.activity.executed >= enough || scratch.outgoing.len() > most_sent {
                let pending = &mut self.pending;
                scratch.due_events.drain(|slot| pending.file(Key { time: pending.get(slot).time, slot }));
                break;
            }
            self.admit_due(scratch);
        }
        std::mem::swap(&mut self.rows, &mut scratch.effects.rows);
        if stint.is_for_good && self.pending.earliest() >= sweep.horizon {
            stint.clock.take_rows(&mut scratch.final_rows);
        }
        let (executed, undone) =
            (scratch.activity.executed - before.executed, scratch.activity.undone - before.undone);
        Visited { latest, executed, undone, is_for_good: stint.is_for_good }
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
    fn run_from(&mut self, mut slot: Slot, scratch: &mut Scratch<M>, stint: &mut Stint) -> Time {
        let Scratch { model, history, effects, due_events, lines, .. } = scratch;
        let (model, first) = (&**model, history.position());
        // The next event may be one that a rollback has made due, or the one that an orphan is waiting for.
        let is_alone = !self.pending.due().is_empty() || !self.orphans.is_empty();
        effects.earliest_sent = if is_alone { 0 } else { Time::MAX };
        effects.most_bytes = stint.call_bytes;
        let mut event = self.pending.get(slot);
        let mut index = self.lps.index(event.lp);
        let latest = loop {
            lines.advance();
            stint.begin_event(event.lp);
            let time = event.time;
            self.sums.event_fingerprints = self.sums.event_fingerprints.wrapping_add(event.fingerprint);
            let (chain, memory) = self.lps.open(index, event.lp, &self.constants);
            let (entry, journal) = history.begin(chain, event.envelope());
            entry.state_before = *memory.state;
            let journal_bytes = journal.used_bytes();
            memory.run(Phase::Event, time, journal, effects, |context| model.handle(context, &event.payload));
            let history_bytes = size_of::<Entry<M>>() + journal.used_bytes() - journal_bytes;
            history.end(std::mem::take(&mut effects.sent_sum));
            if effects.fault.is_some() {
                self.faults.extend(effects.fault.take().map(|reason| Fault { time, lp: event.lp, reason }));
                stint.spend(if effects.is_broken_off { usize::MAX } else { 0 });
            }
            self.pending.vacate(slot);

            let bytes = history_bytes + std::mem::take(&mut effects.row_bytes);
            if stint.count_event(bytes) || effects.sent.len() >= MOST_SENT_IN_A_RUN {
                break time;
            }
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
        let executed = history.position() - first;
        history.count_growth(first, effects.sent.len() as i64 - executed as i64);
        stint.spend(effects.sent.len() * Pending::<M::Event>::EVENT_BYTES);
        self.sums.events += executed;
        scratch.activity.executed += executed;
        latest
    }

    #[inline(never)]
    pub(super) fn dispatch_sent(&mut self, scratch: &mut Scratch<M>) {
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
        self.slow_visits = match took_ns > SLOW_EVENT_NS * handled {
            true => WARY_VISITS,
            false => self.slow_visits.saturating_sub((visited.executed > 0).into()),
        };
        if meter.usual_ns_per_event == 0.0 {
            meter.usual_ns_per_event = took_ns / handled;
        }
        let believable = INTERRUPTION_FACTOR * meter.usual_ns_per_event * handled + INTERRUPTION_NS;
        let ns = took_ns.min(believable);
        meter.usual_ns_per_event += (ns / handled - meter.usual_ns_per_event) / 4.0;
        meter.executed_ns += ns as u64;
        meter.executed_events += visited.executed;
        if visited.is_for_good {
            meter.committed_ns += (ns / handled * visited.executed as f64) as u64;
            meter.committed_events += visited.executed;
        }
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
