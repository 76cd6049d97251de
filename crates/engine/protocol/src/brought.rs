//! Runs that a disk has brought from another cluster, or from this one under other hosts.
//!
//! Such a run may have the id of one that was saved here, or may have been deleted behind the disk's back. Any host may be
//! the only one to know. So it is entered in the record only once all have been heard, and have been asked.

use std::collections::{BTreeMap, BTreeSet};

use tidewarp_checkpoint::{Address, HistoryId, Lineage, ManifestSummary, RunId};

/// Stands for a cluster that a disk has left.
pub type FormerCluster = u64;

/// The manifests on a disk that this cluster has not made its own.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Brought {
    /// The records that saved them, each with the clusters whose deletions hold for them.
    pub lineages: BTreeMap<Lineage, Vec<FormerCluster>>,
    /// Those whose ids turned out to be taken.
    pub shadowed: BTreeSet<HistoryId>,
}

impl Brought {
    /// See [`ManifestSummary::brought_from`].
    pub fn origins(&self, manifest: &ManifestSummary) -> Option<Vec<FormerCluster>> {
        let from = self.lineages.get(&manifest.id.epoch.lineage).cloned();
        from.or(self.shadowed.contains(&manifest.history).then(Vec::new))
    }
}

/// Which of these runs had these clusters deleted, as far as the disks of these machines know?
#[derive(Clone, Debug)]
pub struct Inquiry {
    pub runs: BTreeSet<RunId>,
    pub clusters: BTreeSet<FormerCluster>,
    pub machines: Vec<Address>,
}

/// The answer to an [`Inquiry`].
#[derive(Clone, Debug, Default)]
pub struct Findings {
    pub runs: BTreeSet<RunId>,
    pub deleted: BTreeSet<(FormerCluster, RunId)>,
}
