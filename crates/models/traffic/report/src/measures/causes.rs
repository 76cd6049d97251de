//! Which link is to blame for the delay on another, as far as one bin's rows tell.

use std::collections::HashMap;

use tidewarp_model::{LpId, Time};
use tidewarp_traffic::{Link, capacity_at};

use crate::roads::Roads;

/// A link holds up those before it if this share of its places is taken.
const FULL: f64 = 0.7;
/// A link is its own bottleneck if it passes this share of its capacity, and its queue explains its waits.
const SATURATED: f64 = 0.9;
const LONGER_THAN_EXPLAINED: f64 = 1.15;
const LEAST_WAIT_FOR_A_CLOSURE_MS: u32 = 30_000;

/// What a link did in a bin.
#[derive(Clone, Copy, Default)]
pub struct Passing {
    pub volume: u32,
    pub travel_ms: u32,
    pub queue: u32,
}

pub struct Causes<'a> {
    roads: &'a Roads,
    /// By number.
    links: &'a [Option<Link>],
    /// Each link's upstream end and number, in order.
    exits: Vec<(LpId, u32)>,
    /// For the links that have been looked at in this bin, and in the one before: the cause, and whether that was shut.
    known: HashMap<u32, (u32, bool)>,
    before: HashMap<u32, (u32, bool)>,
}

impl<'a> Causes<'a> {
    pub fn new(roads: &'a Roads, links: &'a [Option<Link>]) -> Self {
        let mut exits = Vec::from_iter(links.iter().flatten().map(|link| (link.from, link.id)));
        exits.sort_unstable();
        Self { roads, links, exits, known: HashMap::new(), before: HashMap::new() }
    }

    pub fn leaving(&self, from: LpId) -> impl Iterator<Item = &'a Link> {
        let later = &self.exits[self.exits.partition_point(|exit| exit.0 < from)..];
        later
            .iter()
            .take_while(move |exit| exit.0 == from)
            .filter_map(|exit| self.links[exit.1 as usize].as_ref())
    }

    pub fn begin_bin(&mut self) {
        self.before = std::mem::take(&mut self.known);
    }

    /// The link at the head of the queue that this one is part of, in the bin that ends at `end`. In a gridlock that is
    /// the first on the loop.
    pub fn root(&mut self, link: &Link, bin: &[Passing], end: Time) -> u32 {
        let (mut chain, mut here) = (Vec::new(), link);
        let root = loop {
            if let Some(&root) = self.known.get(&here.id) {
                break root;
            }
            self.known.insert(here.id, (here.id, false));
            chain.push(here.id);
            match self.holder(here, bin, end) {
                Some((next, false)) => here = next,
                Some((next, true)) => break (next.id, true),
                // The queue that a closure has left takes a while to clear.
                None => {
                    break self
                        .before
                        .get(&here.id)
                        .copied()
                        .filter(|cause| cause.1)
                        .unwrap_or((here.id, false));
                }
            }
        };
        self.known.extend(chain.into_iter().map(|link| (link, root)));
        root.0
    }

    /// The exit that holds a link up, and whether that was shut.
    fn holder(&self, link: &Link, bin: &[Passing], end: Time) -> Option<(&'a Link, bool)> {
        let (Passing { volume, travel_ms, queue }, bin_ms) = (bin[link.id as usize], self.roads.bin_ms);
        let (start, wait_ms) = (end.saturating_sub(bin_ms), travel_ms.saturating_sub(link.empty_ms()));
        let capacity = self.roads.capacity_in(link, start..end);
        let explained_ms = LONGER_THAN_EXPLAINED * f64::from(queue + 1) * bin_ms as f64 / capacity;
        let was_shut = |link: &Link| {
            let (incidents, from) = (self.roads.incidents(link), start.saturating_sub(wait_ms.into()));
            incidents
                .iter()
                .any(|it| it.from < end && from < it.to && capacity_at(&incidents, it.from).0 == 0.0)
        };
        let is_unexplained = f64::from(wait_ms) > explained_ms;
        if is_unexplained && was_shut(link) {
            return None;
        }
        let onward = || self.leaving(link.to).filter(|exit| exit.to != link.from);
        let is_new =
            self.before.get(&link.id) != Some(&(link.id, false)) && wait_ms >= LEAST_WAIT_FOR_A_CLOSURE_MS;
        if let Some(shut) = onward().find(|exit| (is_unexplained || is_new) && was_shut(exit)) {
            return Some((shut, true));
        }
        if f64::from(volume) >= SATURATED * capacity && !is_unexplained {
            return None;
        }
        // A place is taken for the drive and the wait, and until the wave has carried it back.
        let fullness = |exit: &Link| {
            let Passing { volume, travel_ms, queue } = bin[exit.id as usize];
            let taken = f64::from(volume) * (f64::from(travel_ms) + f64::from(exit.wave_ms)) / bin_ms as f64;
            // One that let nobody out, while others waited long, is blocked itself.
            let is_blocked = volume == 0 && is_unexplained && Time::from(wait_ms) > bin_ms;
            if is_blocked {
                FULL
            } else {
                taken.max(queue.into()) / f64::from(self.roads.in_force(exit, start.midpoint(end)).places())
            }
        };
        let full = onward().map(|exit| (exit, fullness(exit))).filter(|&(_, fullness)| fullness >= FULL);
        full.max_by(|one, other| one.1.total_cmp(&other.1)).map(|(exit, _)| (exit, false))
    }
}
