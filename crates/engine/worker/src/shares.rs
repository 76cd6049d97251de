//! How much of its speculation a worker may put into each other one.
//!
//! Every worker has one share in every other, which among hundreds is very little. So a sender that fills half of what it has asks
//! for more shares, and the receiver grants them from a pool. Nothing but the present traffic decides who gets what, so after a move
//! the new neighbours have their part within a few rounds.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewarp_kernel::Kernel;
use tidewarp_model::WorkerId;

/// Of a receiver's budget: all the other workers' single shares together, and the pool.
pub const SHARES_PERCENT: usize = 10;
const POOL_PERCENT: usize = 15;
/// A sender asks for this many times what it is using.
const MARGIN: usize = 4;
/// It asks for less once it has used no more than half of that for this many rounds, and stops asking after so many such spans.
const QUIET_ROUNDS: u32 = 6;
const QUIET_SPANS: u32 = 12;
/// Light traffic comes in bursts. So all who are asking get up to this many more, out of what nobody needs.
const SPARE_SHARES: u32 = 8;

/// What every frame says of the further shares that its sender needs in its receiver, and of those that it gives that one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Terms {
    pub asked: Option<u32>,
    pub granted: u32,
}

pub struct Shares {
    /// Of one.
    bytes: usize,
    pool: u32,
    /// By receiver.
    requests: BTreeMap<WorkerId, Request>,
    /// By sender.
    grants: BTreeMap<WorkerId, Grant>,
}

#[derive(Default)]
struct Request {
    shares: u32,
    /// The most bytes that have been in use for so many rounds.
    peak: usize,
    rounds: u32,
    quiet_spans: u32,
}

#[derive(Default)]
struct Grant {
    asked: u32,
    granted: u32,
}

impl Shares {
    pub fn new(bytes: usize, workers: usize) -> Self {
        let pool = (workers.saturating_sub(1) * POOL_PERCENT / SHARES_PERCENT) as u32;
        Self { bytes, pool, requests: BTreeMap::new(), grants: BTreeMap::new() }
    }

    pub fn terms_for(&self, to: WorkerId) -> Terms {
        let asked = self.requests.get(&to).map(|it| it.shares);
        Terms { asked, granted: self.grants.get(&to).map_or(0, |it| it.granted) }
    }

    /// Called before events leave for a worker.
    pub fn note_sending(&mut self, to: WorkerId, kernel: &dyn Kernel) {
        let used = kernel.sent_to(to);
        if 2 * used > self.bytes {
            let request = self.requests.entry(to).or_default();
            request.peak = request.peak.max(used);
            if 2 * used / self.bytes > request.shares as usize {
                request.shares = shares_for(used, self.bytes);
            }
        }
    }

    /// Takes the terms of a frame.
    pub fn hear(&mut self, from: WorkerId, terms: Terms, kernel: &mut dyn Kernel) {
        match terms.asked {
            None => _ = self.grants.remove(&from),
            Some(asked) => self.grants.entry(from).or_default().asked = asked,
        }
        if self.requests.contains_key(&from) {
            kernel.set_shares(from, 1 + terms.granted as usize);
        }
    }

    /// Called once in each round. Gives the workers that must be sent new terms.
    pub fn review(&mut self, kernel: &mut dyn Kernel) -> BTreeSet<WorkerId> {
        let mut news = BTreeSet::new();
        self.requests.retain(|&to, request| {
            (request.peak, request.rounds) = (request.peak.max(kernel.sent_to(to)), request.rounds + 1);
            if request.rounds == QUIET_ROUNDS {
                let needed = shares_for(std::mem::take(&mut request.peak), self.bytes);
                if needed < request.shares.div_ceil(2) {
                    request.shares = needed;
                    news.insert(to);
                }
                (request.rounds, request.quiet_spans) =
                    (0, if needed == 0 { request.quiet_spans + 1 } else { 0 });
            }
            let is_over = request.quiet_spans == QUIET_SPANS;
            if is_over {
                kernel.set_shares(to, 1);
                news.insert(to);
            }
            !is_over
        });
        let most = fair_limit(self.grants.values().map(|it| it.asked).collect(), self.pool);
        let unneeded = self.pool - self.grants.values().map(|it| it.asked.min(most)).sum::<u32>();
        let spare = unneeded.checked_div(self.grants.len() as u32).and_then(u32::checked_ilog2);
        let spare = spare.map_or(0, |log| SPARE_SHARES.min(1 << log));
        for (&from, Grant { asked, granted }) in &mut self.grants {
            // A small rise is not worth a frame.
            let due = most.min(*asked) + spare;
            if due < *granted || due > *granted + *granted / 4 {
                *granted = due;
                news.insert(from);
            }
        }
        news
    }
}

/// Beyond the one that it has anyway.
fn shares_for(used: usize, share: usize) -> u32 {
    if 2 * used > share { (MARGIN * used / share).try_into().unwrap_or(u32::MAX) } else { 0 }
}

/// The most that anyone can be granted, if all who ask for less have all that they ask.
fn fair_limit(mut requests: Vec<u32>, mut pool: u32) -> u32 {
    requests.sort_unstable();
    for (&asked, left) in requests.iter().zip((1..=requests.len() as u32).rev()) {
        if asked > pool / left {
            return pool / left;
        }
        pool -= asked;
    }
    u32::MAX
}

#[cfg(test)]
mod tests {
    use tidewarp_model::hash::mix;

    use super::*;

    #[test]
    fn the_pool_is_never_passed_and_only_rounding_is_left_of_it() {
        for seed in 0..1000 {
            let draw = |it: u64, end: u64| (mix(seed << 32 | it) % end) as u32;
            let requests = Vec::from_iter((0..draw(0, 30)).map(|it| 1 + draw(2 + u64::from(it), 100)));
            let (pool, asked) = (draw(1, 2000), requests.iter().sum::<u32>());
            let most = fair_limit(requests.clone(), pool);
            let granted: u32 = requests.iter().map(|&it| it.min(most)).sum();
            assert!(granted <= pool && granted + requests.len() as u32 >= pool.min(asked), "seed {seed}");
        }
    }
}
