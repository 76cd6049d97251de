//! The lists of hosts that a folder has served under, and the empty files that say so.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewarp_catalog::files::is_catalogs;
use tidewarp_checkpoint::{ClusterId, Lineup};

pub(super) const LABEL: &str = "cluster-";
const GENERATION: &str = "generation-";
/// Releases up to `9ef12375` gave a cluster a new id with its new hosts, and named the last one so.
pub(super) const HEIR_OF: &str = "heir-of-";
/// They kept its deletions under this name, and let those ids be used again.
pub(super) const DELETED_BY: &str = "tombstones-of-";

/// A cluster from one change of its hosts, or of its etcd, to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Generation {
    pub number: u32,
    /// Agents work together, and believe a record, only within one of these.
    pub id: ClusterId,
    pub cluster: ClusterId,
}

impl Generation {
    fn first(id: ClusterId) -> Self {
        Self { number: 0, id, cluster: id }
    }

    pub(super) fn mark(self) -> String {
        let Self { number, id, cluster } = self;
        if number == 0 { format!("{LABEL}{id}") } else { format!("{GENERATION}{number}-{id}-{cluster}") }
    }

    pub(super) fn parse(name: &str) -> Option<Self> {
        if let Some(id) = name.strip_prefix(LABEL) {
            return ClusterId::parse(id).map(Self::first);
        }
        let mut words = name.strip_prefix(GENERATION)?.split('-');
        let (number, id) = (words.next()?.parse().ok()?, ClusterId::parse(words.next()?)?);
        Some(Self { number, id, cluster: ClusterId::parse(words.next()?)? }).filter(|it| it.mark() == name)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Descent {
    pub latest: Generation,
    earlier: BTreeSet<Generation>,
    /// The ids that it had before those, under releases that changed them.
    formers: BTreeSet<ClusterId>,
}

impl Descent {
    pub(crate) fn first(lineup: Lineup) -> Self {
        Self {
            latest: Generation::first(lineup.first_id()),
            earlier: BTreeSet::new(),
            formers: BTreeSet::new(),
        }
    }

    /// It takes the runs that are submitted while the hosts wait for one of their number, and then joins whichever
    /// generation they prove to be.
    pub(crate) fn interim(lineup: Lineup) -> Self {
        Self::first(lineup).then(lineup, true)
    }

    /// Of any list of hosts. No other generation has the hosts of the one before it.
    pub(super) fn is_interim(&self) -> bool {
        let Generation { number, id, cluster } = self.latest;
        number == 1 && id != cluster && id.shares_hosts_with(cluster)
    }

    pub(super) fn read(names: &[String]) -> Option<Self> {
        let mut earlier = BTreeSet::from_iter(names.iter().filter_map(|name| Generation::parse(name)));
        let parents =
            Vec::from_iter(names.iter().filter_map(|it| ClusterId::parse(it.strip_prefix(HEIR_OF)?)));
        // In an object store those releases renamed a label in two steps.
        for &parent in &parents {
            if earlier.iter().filter(|it| it.number == 0).count() > 1 {
                earlier.remove(&Generation::first(parent));
            }
        }
        let formers = parents.into_iter().chain(names.iter().filter_map(|name| deleter(name)));
        let formers = formers.filter(|&id| earlier.iter().all(|it| it.id != id)).collect();
        Some(Self { latest: earlier.pop_last()?, earlier, formers })
    }

    /// Unless `is_continued`, the old hosts may be carrying on, so this is a cluster of its own: an *offshoot*.
    pub(crate) fn then(&self, lineup: Lineup, is_continued: bool) -> Self {
        let (mut next, id) = (self.clone(), lineup.id_after(self.latest.id));
        let cluster = if is_continued { self.latest.cluster } else { id };
        next.earlier.insert(self.latest);
        Self { latest: Generation { number: self.latest.number + 1, id, cluster }, ..next }
    }

    pub(crate) fn ancestors(&self) -> impl Iterator<Item = ClusterId> {
        self.earlier.iter().map(|it| it.id).chain(self.formers.iter().copied())
    }

    pub(crate) fn follows(&self, other: &Self) -> bool {
        self.ancestors().any(|id| id == other.latest.id)
    }

    /// Whether one stems from the other, or both from a third.
    pub(crate) fn is_related_to(&self, other: &Self) -> bool {
        self.follows(other)
            || other.follows(self)
            || self.ancestors().any(|id| other.ancestors().any(|it| it == id))
    }

    /// Whether it is a later generation of the same cluster.
    pub(crate) fn continues(&self, other: &Self) -> bool {
        self.latest.cluster == other.latest.cluster && self.follows(other)
    }

    pub(super) fn was_formerly(&self, other: &Self) -> bool {
        self.formers.contains(&other.latest.id)
    }

    pub(super) fn has_had(&self, lineup: Lineup) -> bool {
        self.earlier.iter().any(|it| it.cluster == self.latest.cluster && lineup.has(it.id))
    }

    /// The cluster that it is an offshoot of.
    pub(super) fn parent(&self) -> Option<ClusterId> {
        self.earlier.iter().map(|it| it.cluster).rfind(|&it| it != self.latest.cluster)
    }

    /// Oldest first.
    pub(super) fn marks(&self) -> Vec<String> {
        self.earlier.iter().chain([&self.latest]).map(|it| it.mark()).collect()
    }
}

/// On a full disk, the files of a catalog were renamed to [`DELETED_BY`], the id, a dot and the old name.
pub(super) fn deleter(name: &str) -> Option<ClusterId> {
    let rest = name.strip_prefix(DELETED_BY)?;
    ClusterId::parse(rest.split_once('.').filter(|(_, old)| is_catalogs(old)).map_or(rest, |(id, _)| id))
}
