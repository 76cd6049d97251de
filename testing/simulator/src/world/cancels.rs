//! What an acknowledged cancel is owed: until a user asks for the run again, no disk that shows the cancel sees it go on.

use std::collections::BTreeSet;

use tidewarp_checkpoint::{CheckpointId, EpochId, manifest_name};
use tidewarp_protocol::Command;

use super::{RUN, World};
use crate::Mark;

#[derive(Default)]
pub enum Wish {
    #[default]
    Go,
    /// A cancel is the last command to have reached an agent. The manifests show it, and are none until it is acknowledged.
    Stop { shown_by: BTreeSet<CheckpointId> },
}

impl World<'_> {
    /// Called as a command reaches an agent, which may be long after it was sent.
    pub(super) fn note_wish(&mut self, command: &Command) {
        match (command, &self.checker.wish) {
            (Command::Cancel { run: RUN, .. }, Wish::Go) => {
                self.checker.wish = Wish::Stop { shown_by: BTreeSet::new() }
            }
            (Command::Resume { run: RUN, .. }, _) => {
                (self.checker.wish, self.checker.may_be_resumed) = (Wish::Go, true)
            }
            (Command::Submit { history, .. }, _) if history.run == RUN && self.register.entry().is_none() => {
                self.checker.wish = Wish::Go
            }
            _ => {}
        }
    }

    pub(super) fn note_acknowledged_cancel(&mut self) {
        if let Wish::Stop { shown_by } = &mut self.checker.wish {
            shown_by.extend(self.register.entry().map(|entry| entry.settled));
            self.mark(Mark::CancelConfirmed);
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
        let since = self.checker.epochs_up_to(epoch);
        let Wish::Stop { shown_by } = &mut self.checker.wish else { return };
        let mut disks = self.checker.members[&epoch].iter().map(|&member| &self.machines[member].disk);
        let is_shown =
            disks.any(|disk| shown_by.iter().any(|&id| disk.has_held(&manifest_name(RUN, id), since)));
        if is_shown && self.checker.run_of_epoch[&epoch] == RUN {
            assert!(!has_work, "a cancelled run goes again, though a member's disk shows the cancel");
            shown_by.insert(CheckpointId { epoch, sequence: 0 });
        }
    }
}
