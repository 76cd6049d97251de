//! What a machine holds besides its own cluster's files.

use tidewarp_checkpoint::{ClusterId, RunId};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Provenance {
    /// The cluster that this one was, under an earlier list of hosts.
    pub parent: Option<ClusterId>,
    /// Runs that are this cluster's if theirs proves to be the parent. No list of runs is complete until that is known.
    pub undecided: Vec<RunId>,
    /// Whether there are runs that wait for an operator to adopt them.
    pub has_foreign_runs: bool,
}
