//! What a deletion knew of its run, which decides whether it holds for another cluster's run with that id.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::HistoryId;

use crate::{Decisions, Entry, Stamp};

/// Why a run was deleted. Within its own cluster that makes no difference.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Grounds {
    /// An earlier release noted none, and a full disk has no room for them.
    Unknown,
    /// That was by `--keep`, which is no word on how long another cluster keeps the run.
    Age,
    Command(Arc<Witness>),
}

/// One submission, and the commands that it had had at some moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Witness {
    pub history: HistoryId,
    submitted: Stamp,
    is_held: bool,
    decisions: Decisions,
}

impl Witness {
    pub fn of(entry: &Entry) -> Self {
        let mut decisions = entry.decisions.clone();
        decisions.leave_tuning_to_manifests();
        Self { history: entry.history, submitted: entry.submitted, is_held: entry.is_held(), decisions }
    }

    /// Whether the entry is of the same submission, and has had no other command. A deletion at that moment then supersedes it.
    pub fn covers(&self, entry: &Entry) -> bool {
        let mut both = self.decisions.clone();
        both.merge(&entry.decisions);
        // An entry that was made from manifests shows a hold without its command.
        let has_unseen_hold = entry.is_held() && entry.decisions.is_held().is_none() && !self.is_held;
        (self.history, self.submitted) == (entry.history, entry.submitted)
            && both == self.decisions
            && entry.decisions.notes_reminders()
            && !has_unseen_hold
    }
}
