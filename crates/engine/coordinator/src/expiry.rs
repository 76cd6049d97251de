//! Ages finished runs, and deletes those that are older than the operator keeps them.
//!
//! An age grows only by time for which a coordinator has itself seen the run finished. No wall clock has a part in it.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_catalog::{Detail, Entry, Grounds, Item, Retention, Stamp};
use tidewarp_checkpoint::RunId;

use super::{Census, Coordinator};

/// The runs are looked over, and their ages written down, about so often in the time for which they are kept.
const LOOKS: u32 = 1024;
const WRITES: u32 = 32;
const LOOK_INTERVALS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];
const MOST_CHANGES_AT_ONCE: usize = 256;

pub struct Expiry {
    /// See [`tidewarp_messages::AgentConfig::keep`].
    keep: Option<Duration>,
    next_look: Duration,
    /// A run that has been decided anew may have finished anew.
    sightings: BTreeMap<(RunId, Stamp), Sighting>,
}

/// When this coordinator first saw a run finished, and the age that it had then.
#[derive(Clone, Copy)]
struct Sighting {
    at: Duration,
    age: Duration,
}

impl Expiry {
    pub fn new(keep: Option<Duration>) -> Self {
        Self { keep, next_look: Duration::ZERO, sightings: BTreeMap::new() }
    }
}

impl Coordinator {
    /// Only a hold that has been placed and ended shows that such a study is over.
    fn may_serve_an_earlier_study(&self, entry: &Entry) -> bool {
        let by_manifest = self.roster.manifests(entry.run()).next().map(|it| it.is_of_an_earlier_study);
        // With no manifest in reach, any run of an earlier release may be one. Their entries note no patience.
        !entry.decisions.has_been_held() && by_manifest.unwrap_or_else(|| entry.patience().is_none())
    }

    pub(super) fn expire(&mut self, now: Duration) {
        let Some(keep) = self.expiry.keep.filter(|_| now >= self.expiry.next_look && self.record.has_room())
        else {
            return;
        };
        // A machine that is unheard may know of a hold, and no deletion can be undone.
        let may_delete = self.record.census == Census::Complete;
        let has_expired = |age| may_delete && age >= keep;
        let (earlier, mut due) = (std::mem::take(&mut self.expiry.sightings), Vec::new());
        for entry in self.record.runs.items().filter_map(Item::entry) {
            let Some(Retention::Aged(written)) = entry.retention() else { continue };
            // A hold may fail just when it is most needed, as while the run lacks machines for its copies.
            if entry.decisions.awaits_hold() || self.may_serve_an_earlier_study(entry) {
                continue;
            }
            let key = (entry.run(), entry.decided);
            let first = earlier.get(&key).copied().unwrap_or(Sighting { at: now, age: written });
            self.expiry.sightings.insert(key, first);
            let watched = now.saturating_sub(first.at);
            let age = first.age.saturating_add(watched);
            // A coordinator that is lost, however soon, takes little more than half of what it has counted with it.
            if has_expired(age)
                || (written < keep && age.saturating_sub(written) > (watched / 2).min(keep / WRITES))
            {
                due.push((entry, age));
            }
        }
        let [shortest, longest] = LOOK_INTERVALS;
        let is_behind = due.len() > MOST_CHANGES_AT_ONCE;
        self.expiry.next_look =
            now + if is_behind { shortest } else { (keep / LOOKS).clamp(shortest, longest) };
        due.sort_by_key(|&(_, age)| !has_expired(age));
        let due =
            Vec::from_iter(due.into_iter().take(MOST_CHANGES_AT_ONCE).map(|(it, age)| (it.clone(), age)));
        for (entry, age) in due {
            if !has_expired(age) {
                let detail = Detail::Kept { retention: Retention::Aged(age), patience: entry.patience() };
                self.record.push(Entry { detail, ..entry }.into());
            } else if self.delete_on(entry.run(), Grounds::Age).is_ok() {
                tracing::info!(run = %entry.run(), "deleting a finished run that is older than --keep");
            }
        }
    }
}
