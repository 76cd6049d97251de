//! Where a run that has been found belongs in the record's list, which is oldest first.

use std::collections::BTreeSet;

use tidewarp_checkpoint::{EpochId, Lineage, ManifestSummary};

use crate::roster::Roster;
use crate::{Entry, Record};

/// When a run was submitted. A new record may use the numbers of epochs again.
struct Age {
    submitted_in: EpochId,
    submitted_at_ms: u64,
    /// The records that the run is known to have come before.
    precedes: BTreeSet<Lineage>,
}

impl Age {
    fn of(entry: &Entry, roster: &Roster, present: Lineage) -> Self {
        let found = || roster.manifests(entry.run()).filter(|it| it.history == entry.history);
        let submitted_in = found().next().map_or(entry.decided_in, |it| it.submitted_in);
        let later = found().flat_map(ManifestSummary::later_records).chain([present]);
        let submitted_at_ms = found().next().map_or(u64::MAX, |it| it.submitted_at_ms);
        Self {
            submitted_in,
            submitted_at_ms,
            precedes: later.filter(|_| submitted_in.lineage != present).collect(),
        }
    }

    fn is_surely_before(&self, other: &Self) -> bool {
        self.precedes.contains(&other.submitted_in.lineage)
    }

    /// Between two records that nothing orders, the clocks decide.
    fn seems_before(&self, other: &Self) -> bool {
        let has_other_record = self.submitted_in.lineage != other.submitted_in.lineage;
        let date = |age: &Self| (has_other_record.then_some(age.submitted_at_ms), age.submitted_in);
        date(self) < date(other) && !other.is_surely_before(self)
    }
}

/// Moves each entry from this position on ahead of those that were submitted after it.
pub fn put_in_place(record: &mut Record, roster: &Roster, first_new: usize) {
    if first_new == record.runs.len() {
        return;
    }
    let mut ages = Vec::from_iter(record.runs.iter().map(|entry| Age::of(entry, roster, record.lineage())));
    for from in first_new..ages.len() {
        let age = &ages[from];
        let latest = ages[..from].iter().position(|other| age.is_surely_before(other)).unwrap_or(from);
        let to = ages[..latest].iter().rposition(|other| !age.seems_before(other)).map_or(0, |at| at + 1);
        ages[to..=from].rotate_right(1);
        record.runs[to..=from].rotate_right(1);
    }
}
