//! What an acknowledged cancel is owed: until a user asks for the run again, no disk that shows the cancel sees it go on.

use std::collections::BTreeSet;

use tidewarp_checkpoint::{CheckpointId, EpochId, RunId, manifest_name};
use tidewarp_messages::Command;

use super::{RUN, World};
use crate::Mark;

/// A cancel is the last of a run's commands to have reached an agent.
#[derive(Default)]
pub struct StopWish {
    /// These manifests show it, and are none until it is acknowledged.
    shown_by: BTreeSet<CheckpointId>,
}

impl World<'_> {
    /// Called as a command reaches an agent, which may be long after it was sent.
    pub(super) fn note_wish(&mut self, command: &Command) {
        match *command {
            Command::Cancel { run, .. } => _ = self.checker.stop_wishes.entry(run).or_default(),
            Command::Resume { run, .. } => {
                self.checker.stop_wishes.remove(&run);
                self.checker.may_be_resumed.insert(run);
            }
            Command::Submit { history, .. } if self.register.entry_of(history.run).is_none() => {
                self.checker.stop_wishes.remove(&history.run);
            }
            _ => {}
        }
    }

    pub(super) fn note_acknowledged_cancel(&mut self, run: RunId) {
        if let Some(StopWish { shown_by }) = self.checker.stop_wishes.get_mut(&run) {
            shown_by.extend(self.register.entry_of(run).map(|entry| entry.settled));
            self.mark_times(Mark::CancelConfirmed, (run == RUN).into());
        }
    }

    /// The operator gives one command at a time, so none can overtake the latest. It can only seem so if the record has been
    /// lost since the command was dated.
    pub(super) fn check_overtaken(&self, command: &Command) {
        let (Command::Cancel { after, .. } | Command::Resume { after, .. }) = command else { unreachable!() };
        let is_same_record = self.register.record.as_ref().is_some_and(|it| it.lineage() == after.lineage);
        assert!(!is_same_record || self.has_rival_command(), "the latest command was refused as overtaken");
    }

    /// Called as an epoch begins. If a member shows the cancel, it may only repair the run, and must pass the cancel on.
    pub(super) fn check_cancel_holds(&mut self, epoch: EpochId, has_work: bool) {
        let (run, since) = (self.checker.run_of_epoch[&epoch], self.checker.epochs_up_to(epoch));
        let Some(StopWish { shown_by }) = self.checker.stop_wishes.get_mut(&run) else { return };
        let mut disks = self.checker.members[&epoch].iter().map(|&member| &self.machines[member].disk);
        let is_shown =
            disks.any(|disk| shown_by.iter().any(|&id| disk.has_held(&manifest_name(run, id), since)));
        if is_shown {
            assert!(!has_work, "a cancelled run goes again, though a member's disk shows the cancel");
            shown_by.insert(CheckpointId { epoch, sequence: 0 });
        }
    }
}
