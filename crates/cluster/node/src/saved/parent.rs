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
    /// The owner of a folder that was this cluster's until the hosts changed, if the home has no history.
    pub heir: Option<ClusterId>,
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
        let (unheard, mut votes) = (first_hosts.len() - heard().count(), BTreeMap::<_, usize>::new());
        let is_majority = |count| 2 * count > first_hosts.len();
        let support = |cluster| heard().filter(|it| it.parent.or(it.heir) == Some(cluster)).count();
        // The hosts have been changed back, and those that were left out meanwhile still have the cluster's history.
        match heard().filter_map(|origin| origin.heir).max_by_key(|&heir| support(heir)) {
            Some(heir) if is_majority(support(heir)) => return Self::Parent(heir),
            Some(heir) if is_majority(support(heir) + unheard) => return Self::Undecided,
            _ => {}
        }
        if let Some(parent) = heard().filter_map(|origin| origin.parent).max_by_key(|&it| support(it)) {
            return Self::Parent(parent);
        }
        for origin in heard() {
            let clusters = BTreeSet::from_iter(origin.others.iter().map(|&(cluster, _)| cluster));
            clusters.into_iter().for_each(|cluster| *votes.entry(cluster).or_default() += 1);
        }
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
