//! The items in memory, by id, by age and by their places in the queue.

use std::collections::BTreeSet;
use std::ops::Bound;

use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};
use tidewarp_checkpoint::{Address, RunId, Tombstones};
use tidewarp_model::hash::mix;

use crate::{Class, Decisions, Entry, Guest, Item, Line, Stamp};

/// Two copies are compared bucket by bucket.
pub(crate) const BUCKETS: usize = 1 << u8::BITS;

/// Where a run stands in the list, which is oldest first.
pub type Place = (Stamp, RunId);
const FIRST_PLACE: Place = (0, RunId(0));
const LAST_PLACE: Place = (Stamp::MAX, RunId(u64::MAX));

/// A clone takes the same short time whatever the size, and so serves as a snapshot.
#[derive(Clone, Debug)]
pub struct Catalog {
    items: RedBlackTreeMapSync<(u8, RunId), Item>,
    by_age: RedBlackTreeSetSync<Place>,
    lines: RedBlackTreeSetSync<(Line, Place)>,
    /// The sum of the fingerprints in each bucket.
    pub(crate) digests: Box<[u64; BUCKETS]>,
}

impl Default for Catalog {
    fn default() -> Self {
        let (items, by_age, lines) = Default::default();
        Self { items, by_age, lines, digests: [0; BUCKETS].into() }
    }
}

impl PartialEq for Catalog {
    fn eq(&self, other: &Self) -> bool {
        self.digests == other.digests
    }
}

pub(crate) fn key(run: RunId) -> (u8, RunId) {
    (mix(run.0) as u8, run)
}

fn place(entry: &Entry) -> Place {
    (entry.submitted, entry.run())
}

impl Catalog {
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn digest(&self) -> u64 {
        self.digests.iter().fold(0, |sum, digest| sum.wrapping_add(*digest))
    }

    pub fn get(&self, run: RunId) -> Option<&Item> {
        self.items.get(&key(run))
    }

    pub fn entry(&self, run: RunId) -> Option<&Entry> {
        self.get(run)?.entry()
    }

    pub fn is_deleted(&self, run: RunId) -> bool {
        matches!(self.get(run), Some(Item::Deleted(..)))
    }

    /// Whether the run is listed, or has been deleted.
    pub fn accounts_for(&self, run: RunId) -> bool {
        matches!(self.get(run), Some(Item::Run(_) | Item::Deleted(..)))
    }

    pub fn decisions(&self, run: RunId) -> Decisions {
        self.get(run).and_then(Item::decisions).cloned().unwrap_or_default()
    }

    pub fn guest(&self, address: &Address) -> Guest {
        match self.get(Guest::key(address)) {
            Some(Item::Guest(guest)) => guest.clone(),
            _ => Guest::stranger(address),
        }
    }

    /// Those that belong. It looks at every item.
    pub fn guests(&self) -> impl Iterator<Item = &Address> {
        self.items().filter_map(|item| match item {
            Item::Guest(guest) if guest.belongs() => Some(&guest.address),
            _ => None,
        })
    }

    pub fn items(&self) -> impl Iterator<Item = &Item> {
        self.items.values()
    }

    pub fn tombstones(&self) -> Tombstones {
        self.items().filter_map(Item::tombstone).collect()
    }

    /// Oldest first.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries_after(None)
    }

    pub fn entries_after(&self, place: Option<Place>) -> impl Iterator<Item = &Entry> {
        let places = self.by_age.range((place.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        places.filter_map(|&(_, run)| self.entry(run))
    }

    /// The runs that are running or queued, oldest first. It looks at them all before it gives one.
    pub fn unfinished(&self) -> impl Iterator<Item = &Entry> {
        let places = BTreeSet::from_iter(self.lines.iter().map(|&(_, place)| place));
        places.into_iter().filter_map(|(_, run)| self.entry(run))
    }

    pub fn has_unfinished(&self) -> bool {
        !self.lines.is_empty()
    }

    /// Oldest first.
    pub fn line(&self, line: Line) -> impl Iterator<Item = &Entry> + use<'_> {
        let places = self.lines.range((line, FIRST_PLACE)..=(line, LAST_PLACE));
        places.filter_map(|&(_, (_, run))| self.entry(run))
    }

    /// Those that have a queued run.
    pub fn queued_classes(&self) -> impl Iterator<Item = Class> {
        let after = |&line: &Line| {
            self.lines.range((Bound::Excluded((line, LAST_PLACE)), Bound::Unbounded)).next().map(|it| it.0)
        };
        std::iter::successors(after(&Line::Unread), after)
            .filter_map(|line| if let Line::Queued(class) = line { Some(class) } else { None })
    }

    pub(crate) fn bucket(&self, bucket: u8) -> impl Iterator<Item = &Item> {
        self.items.range((bucket, RunId(0))..=(bucket, RunId(u64::MAX))).map(|(_, item)| item)
    }

    /// Says whether it was news.
    pub fn merge(&mut self, item: &Item) -> bool {
        let own = self.get(item.run());
        let merged = own.map_or_else(|| item.clone(), |own| own.merge(item));
        let is_news = own != Some(&merged);
        if is_news {
            self.put(merged);
        }
        is_news
    }

    /// Replaces whatever it has of the run. That is for a view of a catalog, since a copy must only merge.
    pub fn put(&mut self, item: Item) {
        let key = key(item.run());
        let digest = &mut self.digests[usize::from(key.0)];
        if let Some(old) = self.items.get(&key) {
            *digest = digest.wrapping_sub(old.fingerprint());
            if let Some(entry) = old.entry() {
                self.by_age.remove_mut(&place(entry));
                for line in Line::all_of(entry).into_iter().flatten() {
                    self.lines.remove_mut(&(line, place(entry)));
                }
            }
        }
        *digest = digest.wrapping_add(item.fingerprint());
        if let Some(entry) = item.entry() {
            self.by_age.insert_mut(place(entry));
            for line in Line::all_of(entry).into_iter().flatten() {
                self.lines.insert_mut((line, place(entry)));
            }
        }
        self.items.insert_mut(key, item);
    }
}

impl FromIterator<Item> for Catalog {
    fn from_iter<I: IntoIterator<Item = Item>>(items: I) -> Self {
        let mut catalog = Self::default();
        for item in items {
            catalog.merge(&item);
        }
        catalog
    }
}
