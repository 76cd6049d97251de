//! What a machine holds besides its own cluster's files.

use std::collections::BTreeSet;

use tidewarp_checkpoint::{ClusterId, RunId};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Provenance {
    /// The cluster that this one was, under an earlier list of hosts.
    pub parent: Option<ClusterId>,
    /// Runs that are this cluster's if theirs proves to be the parent. No list of runs is complete until that is known.
    pub undecided: Vec<RunId>,
    /// Whether the cluster may have gone on under another id since it last had this one, so that its record is stale.
    pub may_have_been_away: bool,
    /// The ids of runs that were deleted under earlier hosts. No new run may have one.
    pub retired: BTreeSet<RunId>,
    /// Runs of which it has results that this cluster has not taken in, and so cannot copy.
    pub unadopted: Vec<RunId>,
    /// Whether there are runs that wait for an operator to adopt them.
    pub has_foreign_runs: bool,
}
