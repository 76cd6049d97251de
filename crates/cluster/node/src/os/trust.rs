//! Which objects a scrub need not download: those that the store lists with the ETag that they had when they were last read
//! or written. An ETag does not show decay, so that trust lapses, oldest first and slowly.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use object_store::ObjectMeta;
use object_store::path::Path;

const LEAST_TERM: Duration = Duration::from_hours(24);
/// A tenth of the rate at which a disk is scrubbed, with the same least size of a file.
const BYTES_A_SECOND: f64 = 400e3;
const LEAST_BYTES: u64 = 100_000;
/// Allowance that is not used is kept for this long, which spans several listings.
const LONGEST_CREDIT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Trust {
    objects: BTreeMap<Path, Object>,
    /// When the objects that have lapsed are paid for.
    paid_at: Option<Instant>,
}

struct Object {
    tag: String,
    transferred_at: Instant,
    is_listed_so: bool,
}

impl Trust {
    pub(super) fn note_transfer(&mut self, path: Path, tag: String, now: Instant) {
        self.objects.insert(path, Object { tag, transferred_at: now, is_listed_so: false });
    }

    pub(super) fn note_listing(&mut self, listing: &[ObjectMeta], now: Instant) {
        let mut old = Vec::new();
        for listed in listing {
            let Some(object) = self.objects.get_mut(&listed.location) else { continue };
            object.is_listed_so =
                listed.e_tag.as_ref().is_some_and(|it| it.trim_matches('"') == object.tag.trim_matches('"'));
            if now >= object.transferred_at + LEAST_TERM {
                old.push((object.transferred_at, listed));
            }
        }
        old.sort_by_key(|&(transferred_at, _)| transferred_at);
        let mut paid_at = self.paid_at.max(now.checked_sub(LONGEST_CREDIT)).unwrap_or(now);
        for (_, listed) in old {
            if paid_at > now {
                break;
            }
            self.objects.remove(&listed.location);
            paid_at += Duration::from_secs_f64(listed.size.max(LEAST_BYTES) as f64 / BYTES_A_SECOND);
        }
        self.paid_at = Some(paid_at);
    }

    pub(super) fn forget(&mut self, path: &Path) {
        self.objects.remove(path);
    }

    pub(super) fn covers(&self, path: &Path) -> bool {
        self.objects.get(path).is_some_and(|object| object.is_listed_so)
    }

    /// For how long an object that it covers has gone unread.
    pub(super) fn longest(&self, now: Instant) -> Duration {
        let covered = self.objects.values().filter(|object| object.is_listed_so);
        covered.map(|object| now - object.transferred_at).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The store is too large to be read in a day, so the first objects are old again before the last are reached.
    #[test]
    fn every_object_of_a_large_store_is_read_again_in_its_time_and_no_faster() {
        let (start, mut trust) = (Instant::now(), Trust::default());
        let listing = Vec::from_iter((0..100).map(|number| ObjectMeta {
            location: Path::from(format!("{number}")),
            last_modified: Default::default(),
            size: 1_000_000_000,
            e_tag: Some("e".into()),
            version: None,
        }));
        listing.iter().for_each(|it| trust.note_transfer(it.location.clone(), "e".into(), start));
        let mut reads = 0;
        for seconds in (0..10 * 86_400).step_by(50) {
            let now = start + Duration::from_secs(seconds);
            trust.note_listing(&listing, now);
            assert!(trust.longest(now).as_secs() <= 86_400 + 100 * 2500);
            for object in &listing {
                if !trust.covers(&object.location) {
                    trust.note_transfer(object.location.clone(), "e".into(), now);
                    reads += 1;
                }
            }
            assert!(reads <= seconds.saturating_sub(86_400 - 2600) / 2500, "{reads} in {seconds} s");
        }
    }
}
