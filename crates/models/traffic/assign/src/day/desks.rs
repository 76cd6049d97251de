//! Which intersections keep the news, and which of them hear of a queue.

use tidewarp_model::LpId;

use crate::roads::{BaseNetwork, Roads};

/// Each run of so many intersections has its desk at the first.
const INTERSECTIONS_AT_A_DESK: u32 = 1024;
/// A queue is heard of at this many, the nearest. So in a regional network it is heard of everywhere.
const DESKS_THAT_HEAR: usize = 48;
/// A desk's district is placed by one in so many of its intersections.
const PLACED_BY_ONE_IN: usize = 61;

/// For each desk, those that hear of its district's queues.
pub struct Desks(Vec<Vec<LpId>>);

impl Desks {
    pub fn new<N: BaseNetwork>(roads: &Roads<N>) -> Self {
        let middle = |first: LpId| {
            let own =
                (first..roads.intersections().min(first + INTERSECTIONS_AT_A_DESK)).step_by(PLACED_BY_ONE_IN);
            let mean =
                |axis: usize| own.clone().map(|lp| roads.location(lp)[axis]).sum::<f64>() / own.len() as f64;
            (first, [mean(0), mean(1)])
        };
        let desks =
            Vec::from_iter((0..roads.intersections()).step_by(INTERSECTIONS_AT_A_DESK as usize).map(middle));
        let nearest = |&(_, [x, y]): &(LpId, [f64; 2])| {
            let apart = |&(desk, [east, north]): &(LpId, [f64; 2])| {
                (((east - x) * (east - x) + (north - y) * (north - y)).to_bits(), desk)
            };
            let mut others = Vec::from_iter(desks.iter().map(apart));
            let count = others.len().min(DESKS_THAT_HEAR);
            others.select_nth_unstable(count - 1);
            let mut nearest = Vec::from_iter(others[..count].iter().map(|&(_, desk)| desk));
            nearest.sort_unstable();
            nearest
        };
        Self(desks.iter().map(nearest).collect())
    }

    #[inline]
    pub fn of(intersection: LpId) -> LpId {
        intersection - intersection % INTERSECTIONS_AT_A_DESK
    }

    pub fn near(&self, intersection: LpId) -> &[LpId] {
        &self.0[(intersection / INTERSECTIONS_AT_A_DESK) as usize]
    }
}
