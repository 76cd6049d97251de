//! Which epoch came last. A new record may use numbers again, so between two records only what disks show can tell.

use std::collections::{BTreeMap, BTreeSet};

use tidewarp_checkpoint::{EpochId, Lineage, ManifestSummary, RunId};

/// Pairs of records, of which the first is known to have come before the second.
#[derive(Default)]
pub struct Succession(BTreeSet<(Lineage, Lineage)>);

impl Succession {
    /// These are known to have come in this order.
    pub fn note(&mut self, epochs: impl IntoIterator<Item = EpochId>) {
        let lineages = Vec::from_iter(epochs.into_iter().map(|epoch| epoch.lineage));
        self.0.extend(lineages.windows(2).filter(|pair| pair[0] != pair[1]).map(|pair| (pair[0], pair[1])));
    }

    /// A run's submission came before all the records that have saved it again.
    pub fn note_run(&mut self, manifest: &ManifestSummary) {
        self.0.extend(manifest.later_records().map(|later| (manifest.submitted_in.lineage, later)));
    }

    /// Of runs with the epochs of their submissions, those that no other is known to follow.
    pub fn latest(&self, runs: impl IntoIterator<Item = (RunId, EpochId)>) -> Vec<RunId> {
        let by_number = BTreeSet::from_iter(runs.into_iter().map(|(run, epoch)| (epoch, run)));
        let last_of_each = BTreeMap::from_iter(by_number.into_iter().map(|it| (it.0.lineage, it)));
        let is_followed = |epoch| last_of_each.values().any(|&(other, _)| self.is_before(epoch, other));
        last_of_each.values().filter(|&&(epoch, _)| !is_followed(epoch)).map(|&(_, run)| run).collect()
    }

    fn is_before(&self, one: EpochId, other: EpochId) -> bool {
        if one.lineage == other.lineage {
            return one < other;
        }
        self.leads_to(one.lineage, other.lineage) && !self.leads_to(other.lineage, one.lineage)
    }

    fn leads_to(&self, first: Lineage, last: Lineage) -> bool {
        let (mut reached, mut open) = (BTreeSet::new(), vec![first]);
        while let Some(lineage) = open.pop() {
            let next = self.0.iter().filter(|(before, _)| *before == lineage).map(|&(_, after)| after);
            open.extend(next.filter(|&after| reached.insert(after)));
        }
        reached.contains(&last)
    }
}
