//! What a machine's folders show, besides its own cluster's runs.

use std::collections::BTreeSet;

use tidewarp_checkpoint::{ClusterId, RunId};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Provenance {
    /// Runs of which it has results that this cluster has not taken in, and so cannot copy.
    pub unadopted: Vec<RunId>,
    /// Whether there are runs that wait for an operator to adopt them.
    pub has_foreign_runs: bool,
}

/// An agent's right to the register. It believes only its own generation's record, whichever it may replace.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Title {
    /// The generations before its own.
    pub ancestors: BTreeSet<ClusterId>,
    /// Those that its hosts served before, and that it may yet be joined with.
    pub forerunners: BTreeSet<ClusterId>,
    /// Whether most of the first hosts have just agreed on its generation.
    pub is_confirmed: bool,
    /// Whether nothing shows that its generation is the present one, so that its record may be one that was left behind.
    pub may_be_outdated: bool,
    /// Whether its generation has had its record in this register before.
    pub has_had_record: bool,
}

impl Title {
    /// Whether an agent of the generation `own` may replace a stranger's record, once nobody answers for that.
    pub fn may_reclaim(&self, own: ClusterId, stranger: ClusterId) -> bool {
        self.is_confirmed
            && (self.has_had_record
                || own.shares_hosts_with(stranger)
                || self.forerunners.contains(&stranger))
    }
}
