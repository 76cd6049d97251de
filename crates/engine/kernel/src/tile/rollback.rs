//! Rolling a tile's LPs back.

use tidewarp_model::{LpId, Model, Phase, Time};

use super::{Scratch, Tile};
use crate::envelope::Envelope;
use crate::history::Entry;
use crate::pending::{Slot, Stored};

impl<M: Model> Tile<M> {
    /// Undoes all work at or after a time.
    pub fn retreat(&mut self, time: Time, scratch: &mut Scratch<M>) {
        std::mem::swap(&mut self.rows, &mut scratch.effects.rows);
        for lp in self.lps.ids.iter() {
            self.roll_back(lp, |done| done.time >= time, scratch);
        }
        std::mem::swap(&mut self.rows, &mut scratch.effects.rows);
    }

    /// Deals with anti-messages and stragglers, and says whether the event is still to be executed.
    #[cold]
    pub(super) fn handle_straggler(&mut self, slot: Slot, scratch: &mut Scratch<M>) -> bool {
        let survives = self.roll_back_for(self.pending.get(slot).envelope(), scratch);
        if !survives {
            self.pending.vacate(slot);
        }
        survives
    }

    fn roll_back_for(&mut self, event: Envelope<M::Event>, scratch: &mut Scratch<M>) -> bool {
        if let Some(orphan) = self.orphans.iter().rposition(|orphan| orphan.cancels(&event)) {
            self.orphans.swap_remove(orphan);
            return false;
        }
        // If the event was never executed, or has been sent again unchanged, then nothing needs undoing.
        if let Some(slot) = scratch.due_events.peek()
            && event.cancels(&self.pending.get(slot).envelope())
        {
            scratch.due_events.pop();
            self.pending.vacate(slot);
            return false;
        }
        // An anti-message sorts before its event, so that comes back to the due events too, and finds the orphan.
        self.roll_back(event.lp, |done| *done > event, scratch);
        if event.is_anti() {
            self.orphans.push(event);
        }
        !event.is_anti()
    }

    fn roll_back(
        &mut self,
        lp: LpId,
        is_wrong: impl Fn(&Envelope<M::Event>) -> bool,
        scratch: &mut Scratch<M>,
    ) {
        let undone_before = scratch.activity.undone;
        let index = self.lps.index(lp);
        while let Some((done, changes)) = scratch.history.pop_newest_if(self.lps.chain(index), &is_wrong) {
            self.lps.restore(lp, done.state_before, changes);
            self.revoke_effects(&done, scratch);
            self.sums.take_back({ done.event }.fingerprint(), done.sent_sum);
            self.dispatch(lp, || done.event.into(), &mut scratch.outgoing);
            scratch.activity.undone += 1;
        }
        scratch.activity.rollbacks += u64::from(scratch.activity.undone > undone_before);
    }

    /// Cancels an undone event's messages, rows and fault. They are found by running it once more, which costs
    /// less than recording them for the many events that are never undone.
    fn revoke_effects(&mut self, done: &Entry<M>, scratch: &mut Scratch<M>) {
        let Envelope { time, lp, payload, .. } = done.event;
        let Scratch { model, spec, effects, spare_journal: journal, row_lengths: lengths, .. } = scratch;
        lengths.clear();
        lengths.extend(effects.rows.iter().map(Vec::len));
        let memory = self.lps.memory(lp, &self.constants);
        memory.run(Phase::Event, time, journal, effects, |context| model.handle(context, &payload));
        self.lps.restore(lp, done.state_before, journal.all());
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
            let anti = Stored::new(Envelope::new(&sent).anti(), sent.fingerprint);
            self.dispatch(sent.to, || anti, &mut scratch.outgoing);
            scratch.activity.anti_messages += 1;
        }
        scratch.effects.sent_sum = 0;
    }
}

fn remove_last_rows(rows: &mut Vec<u64>, width: usize, lp: LpId, count: usize) {
    for _ in 0..count {
        if let Some(row) = rows.chunks_exact(width).rposition(|row| row[1] == u64::from(lp)) {
            rows.drain(row * width..(row + 1) * width);
        }
    }
}
