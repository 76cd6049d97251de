//! The cost to one destination from everywhere, at each moment of a [`Tariff`]. A trip then needs no search: at each vertex it takes the
//! exit that is cheapest by the true clock and the tree beyond. `journal/trees.md` has the trials.
//!
//! Its floats are only added, multiplied and divided, in a fixed order, so every machine computes the same.

use multiversion::multiversion;
use tidewarp_model::{LpId, Time};

use super::tariff::{Edge, FAR, LANES, Lanes, Tariff};
use super::{Clock, Reach, Start};
use crate::histories::Vertex;
use crate::roadmap::{ArcId, Roadmap};

/// Vertices whose mean costs are in one bucket are taken in any order, and corrected if need be.
const BUCKETS_IN_A_BIN: f32 = 16.0;
const BUCKETS: usize = 2048;
/// A smaller gain, in bins, is not passed on.
const LEAST_GAIN: f32 = 0.003;

/// The working memory of trees, and the last one grown.
#[derive(Default)]
pub struct Tree {
    goal: LpId,
    /// These three are by vertex. The last has the number of the latest trip that came by.
    costs: Vec<Lanes>,
    is_due: Vec<bool>,
    visitors: Vec<u64>,
    buckets: Vec<Vec<Vertex>>,
    trips: u64,
    /// The present trip's route, with where each arc began.
    trail: Vec<(ArcId, (Vertex, Reach))>,
}

impl Lanes {
    /// Between two moments it runs straight.
    #[inline(always)]
    fn at(&self, bins: f32) -> f32 {
        let bins = if bins < (LANES - 1) as f32 { bins } else { (LANES - 1) as f32 };
        let lane = (bins as u32).min(LANES as u32 - 2);
        let [before, after] = [lane, lane + 1].map(|lane| self.0[lane as usize]);
        before + (after - before) * (bins - lane as f32)
    }

    #[inline(always)]
    fn mean(&self) -> f32 {
        let mut sums = [0.0; 8];
        self.0.as_chunks::<8>().0.iter().for_each(|part| (0..8).for_each(|lane| sums[lane] += part[lane]));
        sums.iter().sum::<f32>() / LANES as f32
    }
}

impl Tree {
    pub fn grow(&mut self, map: &Roadmap, tariff: &Tariff, goal: LpId) {
        let vertices = map.vertices();
        self.goal = goal;
        self.costs.clear();
        self.costs.resize(vertices as usize, Lanes([FAR; _]));
        self.is_due.clear();
        self.is_due.resize(vertices as usize, false);
        self.visitors.resize(vertices as usize, 0);
        self.buckets.resize(BUCKETS, Vec::new());
        self.buckets.iter_mut().for_each(Vec::clear);
        for vertex in
            (map.intersections()..vertices).chain([goal]).filter(|&it| map.intersection_of(it) == goal)
        {
            self.costs[vertex as usize] = Lanes([0.0; _]);
            self.buckets[0].push(vertex);
        }
        spread(self, tariff);
    }

    /// The route that it shows a trip, if that is under the limit by the trip's own clock. It is always lawful, and nearly the cheapest.
    #[inline]
    pub fn route(
        &mut self,
        map: &Roadmap,
        tariff: &Tariff,
        start: Start,
        limit_ms: u32,
        clock: &impl Clock,
    ) -> Option<Vec<ArcId>> {
        let (ruled, bins_in_a_ms) = (map.ruled.as_ref(), 1.0 / tariff.window.bin_ms as f32);
        let since_first_ms = start.depart.saturating_sub(tariff.window.first);
        let mut here = (start.vertex(ruled), Reach::default());
        self.trips += 1;
        self.trail.clear();
        while map.intersection_of(here.0) != self.goal {
            self.visitors[here.0 as usize] = self.trips;
            let mut best = (f32::MAX, None);
            for id in map.leaving(map.intersection_of(here.0)) {
                let Some(there @ (to, reach)) = start.step(ruled, here, (id, map.arc(id).to), clock) else {
                    continue;
                };
                let bins = (since_first_ms + Time::from(reach.elapsed_ms)) as i64 as f32 * bins_in_a_ms;
                let beyond = self.costs[to as usize].at(bins);
                let cost = beyond + reach.cost_ms as f32 * bins_in_a_ms;
                if cost < best.0 && beyond < FAR && self.visitors[to as usize] != self.trips {
                    best = (cost, Some((id, there)));
                }
            }
            here = match best.1 {
                Some((_, (_, reach))) if reach.cost_ms >= limit_ms => return None,
                Some((id, there)) => {
                    self.trail.push((id, here));
                    there
                }
                // Rounding can lead it into a dead end, such as a zone whose connectors take no time.
                None => self.trail.pop()?.1,
            };
        }
        (start.finish(ruled, here, clock).cost_ms < limit_ms)
            .then(|| self.trail.iter().map(|&(arc, _)| arc).collect())
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn spread(tree: &mut Tree, tariff: &Tariff) {
    let Tree { costs, is_due, buckets, .. } = tree;
    let (mut bucket, mut done) = (0, 0);
    while bucket < BUCKETS {
        let Some(&at) = buckets[bucket].get(done) else {
            (bucket, done) = (bucket + 1, 0);
            continue;
        };
        done += 1;
        is_due[at as usize] = false;
        let (here, mut slope) = (costs[at as usize], [0.0; LANES]);
        (0..LANES - 1).for_each(|lane| slope[lane] = here.0[lane + 1] - here.0[lane]);
        for &Edge { from, travel: [least, most], rows: [delays, tolls] } in tariff.entering(at) {
            let (delays, tolls, mut by) =
                (&tariff.rows[delays as usize].0, &tariff.rows[tolls as usize].0, [0.0; LANES]);
            if most <= 1.0 {
                for lane in 0..LANES {
                    by[lane] = here.0[lane] + tolls[lane] + (least + delays[lane]) * (1.0 + slope[lane]);
                }
            } else {
                for lane in 0..LANES {
                    let travel = least + delays[lane];
                    by[lane] = here.at(lane as f32 + travel) + tolls[lane] + travel;
                }
            }
            let (own, mut gains) = (&mut costs[from as usize], 0);
            for (own, by) in own.0.iter_mut().zip(by) {
                gains |= u32::from(by + LEAST_GAIN < *own);
                *own = if by < *own { by } else { *own };
            }
            if gains != 0 && !std::mem::replace(&mut is_due[from as usize], true) {
                buckets[((own.mean() * BUCKETS_IN_A_BIN) as usize).clamp(bucket, BUCKETS - 1)].push(from);
            }
        }
    }
}
