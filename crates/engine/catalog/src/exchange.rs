//! How heartbeats bring an agent's copy and the coordinator's to the same items.
//!
//! Usually they carry only a digest, and the latest changes. If the digests still differ, the agent sends one for each
//! bucket. The coordinator answers with its items in some buckets that differ, and the agent with what those lack.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{Lineage, RunId};

use crate::table::key;
use crate::{Catalog, Item};

/// About 100 kB.
const PAGE: usize = 1024;

/// A copy at this position has all that the catalog had when the record had this revision.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Position {
    pub lineage: Lineage,
    pub revision: u64,
    /// Of the coordinator that said so, and that then had all that the copy had.
    pub term: u64,
}

impl Position {
    pub fn has_reached(self, lineage: Lineage, revision: u64) -> bool {
        self.lineage == lineage && self.revision >= revision
    }
}

/// From an agent.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub digest: u64,
    pub position: Option<Position>,
    /// The runs whose changes its disk has yet to take. `None` if they are too many to name.
    pub unwritten: Option<Vec<RunId>>,
    /// Whether its last write failed.
    pub is_failing: bool,
    /// The digest of each bucket, while the copies differ.
    pub buckets: Vec<u64>,
    pub offer: Vec<Item>,
}

impl Report {
    /// Whether the disk shows what the record said of a run at this revision.
    pub fn has_written(&self, run: RunId, lineage: Lineage, revision: u64) -> bool {
        self.position.is_some_and(|it| it.has_reached(lineage, revision))
            && self.unwritten.as_ref().is_some_and(|runs| !runs.contains(&run))
    }
}

/// From the coordinator.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct News {
    pub digest: u64,
    /// That of a copy with this digest. `None` while the coordinator's own may lack something.
    pub position: Option<Position>,
    /// The least revision from which a copy can answer.
    pub floor: u64,
    pub recent: Vec<Item>,
    pub comparison: Comparison,
    /// Whether a client waits for the next report.
    pub is_awaited: bool,
}

/// All the coordinator's items in some buckets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Comparison {
    buckets: Vec<u8>,
    pub items: Vec<Item>,
}

impl Comparison {
    /// The first page of the buckets whose digests are not `theirs`. Those of the runs that are about to change are left for
    /// later, or the two sides would compare them again and again.
    pub fn of(catalog: &Catalog, theirs: &[u64], changing: impl IntoIterator<Item = RunId>) -> Self {
        let waiting = BTreeSet::from_iter(
            changing.into_iter().take_while(|_| !theirs.is_empty()).map(|run| key(run).0),
        );
        let mut page = Self::default();
        for ((bucket, own), other) in (0..=u8::MAX).zip(*catalog.digests).zip(theirs) {
            if own != *other && !waiting.contains(&bucket) && page.items.len() < PAGE {
                page.buckets.push(bucket);
                page.items.extend(catalog.bucket(bucket).cloned());
            }
        }
        page
    }
}

/// An agent's copy.
#[derive(Clone, Debug, Default)]
pub struct Replica {
    pub catalog: Catalog,
    pub position: Option<Position>,
    is_comparing: bool,
    offer: Vec<Item>,
}

impl Replica {
    pub fn new(catalog: Catalog, position: Option<Position>) -> Self {
        Self { catalog, position, ..Self::default() }
    }

    /// Takes items that the coordinator may never have seen, and names the runs of those that were news.
    pub fn gain<'a>(&mut self, items: impl Iterator<Item = &'a Item>) -> Vec<RunId> {
        let changed = self.merge(items);
        self.position.take_if(|_| !changed.is_empty());
        changed
    }

    /// Names the runs that have changed, and says whether the comparison has come a step further.
    pub fn take(&mut self, news: &News) -> (Vec<RunId>, bool) {
        let Comparison { buckets, items } = &news.comparison;
        let changed = self.merge(news.recent.iter().chain(items));
        let theirs = Catalog::from_iter(items.iter().cloned());
        let own = buckets.iter().flat_map(|&bucket| self.catalog.bucket(bucket));
        self.offer = own.filter(|&it| theirs.get(it.run()) != Some(it)).take(PAGE).cloned().collect();
        let is_level = self.catalog.digest() == news.digest;
        let was_comparing = std::mem::replace(&mut self.is_comparing, !is_level);
        if is_level {
            self.position = news.position.or(self.position);
        }
        (changed, was_comparing != self.is_comparing || !buckets.is_empty())
    }

    pub fn report(&mut self, unwritten: Option<Vec<RunId>>, is_failing: bool) -> Report {
        Report {
            digest: self.catalog.digest(),
            position: self.position,
            unwritten,
            is_failing,
            buckets: if self.is_comparing { self.catalog.digests.to_vec() } else { Vec::new() },
            offer: std::mem::take(&mut self.offer),
        }
    }

    fn merge<'a>(&mut self, items: impl Iterator<Item = &'a Item>) -> Vec<RunId> {
        items.filter(|item| self.catalog.merge(item)).map(Item::run).collect()
    }
}
