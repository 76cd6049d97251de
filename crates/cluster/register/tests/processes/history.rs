//! What the clients saw, and whether one linearizable register could have shown it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// The same clock in every process.
pub fn now() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Count {
    /// When the count began from an empty record, which tells one etcd's from another's.
    pub born: Duration,
    pub value: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Observation {
    pub began: Duration,
    pub ended: Duration,
    pub count: Count,
    pub written: bool,
}

/// Returns how many times the record began from nothing.
pub fn check(observations: &[Observation]) -> usize {
    let mut written = BTreeSet::new();
    for write in observations.iter().filter(|observation| observation.written) {
        assert!(written.insert(write.count), "two swaps won against the same value: {write:?}");
    }
    let mut by_end = observations.to_vec();
    by_end.sort_by_key(|observation| observation.ended);
    let mut highest_by = BTreeMap::new();
    let mut highest = None;
    for observation in by_end {
        if let Some((_, &earlier)) = highest_by.range(..observation.began).next_back() {
            assert!(Some(observation.count) >= earlier, "{observation:?} began after {earlier:?} was seen");
        }
        highest = highest.max(Some(observation.count));
        highest_by.insert(observation.ended, highest);
    }
    observations.iter().map(|observation| observation.count.born).collect::<BTreeSet<_>>().len()
}
