//! The times of a link that is shut for a while. They jump, so they have marks of their own.

use std::ops::Range;

use tidewarp_model::Time;

use crate::router::{ArcId, NEVER, Passage, Router, interpolate};

/// Times by bins cannot tell to within this when a driver reaches a link.
const DOUBT_MS: Time = 60_000;

pub struct ShutLink {
    /// Its time runs straight between them.
    pub marks: Vec<Passage>,
    /// For each closure, the first moment of entering at which a vehicle is caught on the link, and for how long.
    traps: Vec<(Time, u32)>,
}

impl ShutLink {
    /// `open_ms` is the link's time if it stayed open, which runs straight between `open_marks`.
    pub fn new(
        closures: &[Range<Time>],
        open_marks: impl Iterator<Item = Time>,
        open_ms: impl Fn(Time) -> u32,
    ) -> Self {
        let mut closures = closures.to_vec();
        closures.sort_by_key(|closure| closure.start);
        let first_caught = |closure: &Range<Time>| {
            let (mut passes, mut caught) = (0, closure.start);
            while passes + 1 < caught {
                let middle = passes.midpoint(caught);
                *(if middle + Time::from(open_ms(middle)) < closure.start {
                    &mut passes
                } else {
                    &mut caught
                }) = middle;
            }
            (caught, (closure.end - closure.start).min(NEVER.into()) as u32)
        };
        let traps = Vec::from_iter(closures.iter().map(first_caught));
        let edges = closures
            .iter()
            .zip(&traps)
            .flat_map(|(shut, &(caught, _))| [caught.saturating_sub(1), caught, shut.start, shut.end]);
        let mut moments = Vec::from_iter(open_marks.chain(edges));
        moments.sort_unstable();
        moments.dedup();

        let mut left = 0;
        let passage = |entered: Time| {
            // Its time passes only while the link is open.
            let (mut leaves, mut counted) = (entered + Time::from(open_ms(entered)), entered);
            for closure in &closures {
                if closure.start <= leaves && counted < closure.end {
                    (leaves, counted) = (leaves + closure.end - closure.start.max(counted), closure.end);
                }
            }
            left = leaves.max(left);
            Passage { entered, travel_ms: (left - entered).min(Time::from(NEVER) - 1) as u32 }
        };
        let mut marks = Vec::from_iter(moments.into_iter().map(passage));
        // Those who were caught may hold up the next for a while.
        let travel_ms = open_ms(left);
        let entered = left - Time::from(travel_ms);
        marks.extend(
            marks.last().filter(|last| last.entered < entered).map(|_| Passage { entered, travel_ms }),
        );
        Self { marks, traps }
    }

    #[cold]
    pub fn travel_ms(&self, entered: Time) -> Option<u32> {
        let (before, after) = self.marks.split_at(self.marks.partition_point(|mark| mark.entered <= entered));
        Some(interpolate(*before.last()?, *after.first()?, entered))
    }
}

impl Router {
    /// What a driver who plans a route adds to a link's time. Nobody counts on being off it just before it shuts.
    #[inline]
    pub(crate) fn risk_ms(&self, arc: ArcId, entered: Time) -> u32 {
        let mut traps = self.times.shut_link(arc).into_iter().flat_map(|link| &link.traps);
        traps.find(|(caught, _)| (entered + 1..=entered + DOUBT_MS).contains(caught)).map_or(0, |trap| trap.1)
    }

    /// [`Self::after`], with that risk.
    #[inline(always)]
    pub(crate) fn warily_after(&self, arc: ArcId, depart: Time, elapsed_ms: u32) -> u32 {
        self.after(arc, depart, elapsed_ms).saturating_add(self.risk_ms(arc, depart + Time::from(elapsed_ms)))
    }
}
