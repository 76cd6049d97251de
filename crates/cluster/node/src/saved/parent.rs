//! Whether a cluster is an earlier one under other hosts. This is a pure function of what its first hosts hold.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::ClusterId;

/// What one machine's folders show.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Origin {
    /// The cluster whose folder it has already relabelled.
    pub parent: Option<ClusterId>,
    /// Whether its home shows that this cluster has had runs.
    pub has_history: bool,
    /// The same for each of its other folders that has a label.
    pub others: Vec<(ClusterId, bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Parentage {
    Parent(ClusterId),
    /// Only a host that has already relabelled its folder can overturn this.
    NoParent,
    Undecided,
}

impl Parentage {
    /// There is one answer for each of the first hosts, and `None` if it is unheard. An unheard one may show that the
    /// cluster has a history of its own, so all are waited for.
    pub(crate) fn of(first_hosts: &[Option<Origin>]) -> Self {
        let heard = || first_hosts.iter().flatten();
        if let Some(parent) = heard().find_map(|origin| origin.parent) {
            return Self::Parent(parent);
        }
        let (unheard, mut votes) = (first_hosts.len() - heard().count(), BTreeMap::<_, usize>::new());
        for origin in heard() {
            let clusters = BTreeSet::from_iter(origin.others.iter().map(|&(cluster, _)| cluster));
            clusters.into_iter().for_each(|cluster| *votes.entry(cluster).or_default() += 1);
        }
        let is_majority = |count| 2 * count > first_hosts.len();
        votes.retain(|_, count| is_majority(*count + unheard));
        if heard().any(|origin| origin.has_history) || (votes.is_empty() && !is_majority(unheard)) {
            return Self::NoParent;
        }
        if unheard > 0 {
            return Self::Undecided;
        }
        // A mistyped list of hosts leaves folders too, but no history.
        if votes.len() > 1 {
            votes.retain(|&cluster, _| heard().any(|origin| origin.others.contains(&(cluster, true))));
        }
        match Vec::from_iter(votes.into_keys())[..] {
            [parent] => Self::Parent(parent),
            _ => Self::NoParent,
        }
    }
}
