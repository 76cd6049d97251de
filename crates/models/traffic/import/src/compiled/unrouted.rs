//! The trips that were skipped for want of a route, which a project might give them.

use std::collections::BTreeMap;

use bytemuck::{Pod, Zeroable};
use tidewarp_model::hash::mix;
use tidewarp_model::{LpId, Time};

use super::{Compiled, Section};
use crate::demand::{Period, Trip};
use crate::roads::Roads;

/// The trips that a project adds are [numbered](crate::added_trip) from here.
pub const FIRST_ADDED_TRIP: u32 = 2_000_000_000;
/// Where a project connects them, they are numbered from here.
pub const FIRST_SKIPPED_TRIP: u32 = 4_000_000_000;

/// Trips that are alike. They are kept in the order of these fields.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Unrouted {
    pub origin: LpId,
    pub class: u32,
    /// The start and the length of the time in which they leave.
    pub period: [u32; 2],
    /// Both ends of the link that they end by driving, or else their destination twice.
    pub goals: [LpId; 2],
    pub trips: u32,
}

impl Unrouted {
    /// When each leaves, and its number.
    pub fn departures(&self, first: u32, seed: u64) -> impl Iterator<Item = (Time, u32)> {
        let [start, length] = self.period;
        (0..self.trips).zip(first..).map(move |(place, trip)| {
            (Period { start, length }.moment(place, self.trips, mix(mix(seed) ^ u64::from(trip))), trip)
        })
    }

    /// `lps` has each node's number.
    pub(super) fn all(trips: &[Trip], roads: &Roads, lps: &[LpId]) -> Vec<Self> {
        let mut counts = BTreeMap::<_, u32>::new();
        for Trip { period, journey, .. } in trips {
            let (node, link) = journey.target.last_node_and_link(roads);
            let goals = [node, link.map_or(node, |link| roads.links[link].to)].map(|node| lps[node]);
            let period = [period.start, period.length];
            *counts.entry((lps[journey.origin], u32::from(journey.class), period, goals)).or_default() += 1;
        }
        let alike = |((origin, class, period, goals), trips)| Self { origin, class, period, goals, trips };
        counts.into_iter().map(alike).collect()
    }
}

impl Compiled {
    /// Without any that name a node that the file lacks, or a class beyond so many.
    pub fn unrouted(&self, classes: usize) -> impl Iterator<Item = Unrouted> {
        let all = (0..self.count::<Unrouted>(Section::Unrouted) as u32)
            .map(|it| self.record(Section::Unrouted, it));
        all.filter(move |&Unrouted { origin, class, goals: [one, other], .. }| {
            origin.max(one).max(other) < self.intersections() && (class as usize) < classes
        })
    }
}
