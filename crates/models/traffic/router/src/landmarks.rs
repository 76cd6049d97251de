//! Lower bounds on the time between two intersections, by the triangle inequality on empty roads
//! (Goldberg and Harrelson, 2005). Traffic and rules only add to a cost, so they hold for every class at every hour.

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use tidewarp_model::{Array, Arrays, LpId, prefetch};

use crate::roadmap::{NEVER, Roadmap};

/// Twice as many settled hardly fewer intersections, and these fill one cache line.
const LANDMARKS: usize = 8;
/// Longer times are cut to this, which keeps the bounds true and their differences within 32 bits.
const UNREACHED: i32 = i32::MAX;
/// Times within so much of each other are taken in any order, and corrected if need be. That spares a heap.
const BUCKET_MS: i32 = 4096;

pub struct Landmarks(Array<Distances>);

/// An intersection's times to each landmark, and the negatives of its times from each.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Distances([i32; 2 * LANDMARKS]);

impl Landmarks {
    /// Each landmark is the intersection furthest from those chosen before it.
    pub fn new(graph: &Roadmap) -> Self {
        let (forward, backward) =
            (Adjacency::new(graph, |ends| ends), Adjacency::new(graph, |[from, to]| [to, from]));
        let mut distances = vec![Distances([0; 2 * LANDMARKS]); graph.intersections() as usize];
        let busiest = (0..graph.intersections()).max_by_key(|&at| graph.leaving(at).len()).unwrap_or(0);
        let mut to_nearest = forward.times_from(busiest);
        for index in 0..LANDMARKS {
            let reached = (0..).zip(&to_nearest).filter(|(_, time)| **time < UNREACHED);
            let landmark = reached.max_by_key(|(_, time)| **time).map_or(busiest, |(at, _)| at);
            let (from, to) = std::thread::scope(|scope| {
                let to = scope.spawn(|| backward.times_from(landmark));
                (forward.times_from(landmark), to.join().expect("a search does not panic"))
            });
            for (at, distances) in distances.iter_mut().enumerate() {
                (distances.0[index], distances.0[LANDMARKS + index]) = (to[at], -from[at]);
                to_nearest[at] = to_nearest[at].min(from[at]).min(to[at]);
            }
        }
        Self(distances.into())
    }

    /// For searches that are too short to repay any.
    pub fn none() -> Self {
        Self(Array::default())
    }

    /// The least time from each intersection.
    #[inline]
    pub fn bounds_to(&self, goal: LpId) -> impl Fn(LpId) -> u32 {
        let goal = self.0.get(goal as usize);
        move |at| goal.map_or(0, |goal| self.0[at as usize].least_ms_to(goal))
    }
}

impl Arrays for Landmarks {
    fn into_bytes(self) -> Vec<Bytes> {
        self.0.into_bytes()
    }

    fn from_bytes(arrays: &mut dyn Iterator<Item = Bytes>) -> Self {
        Self(Array::from_bytes(arrays))
    }
}

impl Distances {
    #[inline]
    fn least_ms_to(&self, goal: &Self) -> u32 {
        self.0.iter().zip(&goal.0).map(|(here, goal)| here - goal).fold(0, i32::max) as u32
    }
}

/// The open links, by one of their ends.
struct Adjacency {
    starts: Vec<u32>,
    /// The other end, and the time on empty roads.
    links: Vec<(LpId, u32)>,
}

impl Adjacency {
    fn new(graph: &Roadmap, orient: fn([LpId; 2]) -> [LpId; 2]) -> Self {
        let open = || {
            let arcs = (0..graph.intersections())
                .flat_map(|from| graph.leaving(from).map(move |id| (from, graph.arc(id))));
            arcs.filter(|(_, arc)| arc.empty_ms != NEVER)
                .map(|(from, arc)| (orient([from, arc.to]), arc.empty_ms))
        };
        let mut starts = vec![0; graph.intersections() as usize + 1];
        open().for_each(|([near, _], _)| starts[near as usize] += 1);
        (1..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
        let mut links = vec![(0, 0); starts[starts.len() - 1] as usize];
        for ([near, far], empty_ms) in open() {
            starts[near as usize] -= 1;
            links[starts[near as usize] as usize] = (far, empty_ms);
        }
        Self { starts, links }
    }

    fn times_from(&self, source: LpId) -> Vec<i32> {
        let mut times = vec![UNREACHED; self.starts.len() - 1];
        times[source as usize] = 0;
        let (mut buckets, mut bucket) = (vec![vec![(0, source)]], 0);
        while bucket < buckets.len() {
            let open = std::mem::take(&mut buckets[bucket]);
            bucket += usize::from(open.is_empty());
            open.iter().for_each(|&(_, at)| {
                prefetch(self.links.as_ptr().wrapping_add(self.starts[at as usize] as usize))
            });
            for (time, at) in open.into_iter().map(|(time, at)| (time, at as usize)) {
                if time > times[at] {
                    continue;
                }
                for &(next, empty_ms) in &self.links[self.starts[at] as usize..self.starts[at + 1] as usize] {
                    let arrival = i32::saturating_add_unsigned(time, empty_ms);
                    if arrival < times[next as usize] {
                        times[next as usize] = arrival;
                        prefetch(&self.starts[next as usize]);
                        let later = (arrival / BUCKET_MS) as usize;
                        buckets.resize_with(buckets.len().max(later + 1), Vec::new);
                        buckets[later].push((arrival, next));
                    }
                }
            }
        }
        times
    }
}
