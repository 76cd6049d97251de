//! What an acknowledged cancel is owed: until a user asks for the run again, no disk that shows the cancel sees it go on.

use tidewarp_catalog::{Cancels, Date};
use tidewarp_checkpoint::{EpochId, RunId};
use tidewarp_coordinator::Record;
use tidewarp_messages::Command;

use super::{RUN, World};
use crate::Mark;

/// A cancel has reached an agent, and since then no resumption that could lift it.
#[derive(Default)]
pub struct StopWish {
    /// When it was dated, once it has been acknowledged.
    after: Option<Date>,
}

impl World<'_> {
    /// Called as a command reaches an agent, which may be long after it was sent.
    pub(super) fn note_wish(&mut self, command: &Command) {
        match *command {
            Command::Cancel { run, .. } => _ = self.checker.stop_wishes.entry(run).or_default(),
            Command::Resume { run, after, .. } => {
                let cancel = self.checker.stop_wishes.get(&run).and_then(|wish| wish.after);
                if cancel.is_none_or(|it| self.register.place_of(it) < self.register.place_of(after)) {
                    self.checker.stop_wishes.remove(&run);
                }
                self.checker.may_be_resumed.insert(run);
            }
            Command::Submit { history, .. } if self.register.entry_of(history.run).is_none() => {
                self.checker.stop_wishes.remove(&history.run);
            }
            _ => {}
        }
    }

    pub(super) fn note_acknowledged_cancel(&mut self, run: RunId, after: Date) {
        if let Some(wish) = self.checker.stop_wishes.get_mut(&run) {
            wish.after = Some(after);
            self.mark_times(Mark::CancelConfirmed, (run == RUN).into());
        }
    }

    /// The operator gives one command at a time, so none can overtake the latest. It can only seem so if the record has been
    /// lost since the command was dated.
    pub(super) fn check_overtaken(&self, command: &Command) {
        let (Command::Cancel { after, .. } | Command::Resume { after, .. }) = command else { unreachable!() };
        let is_same_record = self.register.has_dated(*after);
        assert!(!is_same_record || self.has_rival_command(), "the latest command was refused as overtaken");
    }

    /// Called as a swap takes effect. A cancel may be lifted but never dropped, not even by a finish, which may yet be lost.
    pub(super) fn check_cancels_stay(&self, record: &Record) {
        let before = self.register.record.iter().filter(|old| old.lineage() == record.lineage());
        for old in before.flat_map(|old| old.runs.entries()) {
            let is_dropped = record.entry(old.run()).is_some_and(|new| {
                let mut both = old.cancels.clone();
                both.merge(&new.cancels);
                both != new.cancels
            });
            assert!(!is_dropped, "the record has dropped a cancel of run {}", old.run());
        }
    }

    /// By the true order of the records, which no agent knows.
    pub(super) fn has_cancel_since(&self, cancels: &Cancels, date: Date) -> bool {
        let lineages = || self.checker.lineages.iter();
        let first = lineages().find(|(it, _)| date.is_of(**it)).map(|(_, born)| born);
        lineages().any(|(&lineage, born)| Some(born) >= first && cancels.are_newer_than(date, lineage))
    }

    /// Called as an epoch begins. If a member had the cancel when it enrolled, the epoch may only repair the run.
    pub(super) fn check_cancel_holds(&mut self, epoch: EpochId, has_work: bool) {
        let (run, since) = (self.checker.run_of_epoch[&epoch], self.checker.epochs_up_to(epoch));
        let Some(after) = self.checker.stop_wishes.get(&run).and_then(|wish| wish.after) else { return };
        let mut catalogs =
            self.checker.members[&epoch].iter().map(|&it| self.machines[it].disk.catalog_before(since));
        let is_shown = catalogs
            .any(|it| it.entry(run).is_some_and(|entry| self.has_cancel_since(&entry.cancels, after)));
        assert!(
            !is_shown || !has_work,
            "a cancelled run goes again, though a member's disk shows the cancel"
        );
    }
}
