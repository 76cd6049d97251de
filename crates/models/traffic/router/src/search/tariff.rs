//! What every turn takes and costs at some evenly spaced moments, for [trees](super::tree) to read in the lanes of vectors.

use bytemuck::{Pod, Zeroable};
use tidewarp_model::{Array, Time};
use tidewarp_traffic::rules::ClassId;

use super::{Reach, Start};
use crate::histories::Vertex;
use crate::roadmap::{ArcId, NEVER, Roadmap};

pub(super) const LANES: usize = 40;
/// The cost of what cannot be driven.
pub(super) const FAR: f32 = 10_000.0;

/// A figure for each moment of a [`Window`], in bins.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C, align(32))]
pub struct Lanes(pub(super) [f32; LANES]);

/// The moments for which one class has a tariff. The last stands for all later ones.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub class: ClassId,
    pub first: Time,
    pub bin_ms: u32,
}

impl Window {
    /// It serves the trips that leave in its first so many bins. The rest are for them to arrive in.
    pub const DEPARTURE_BINS: Time = 24;
}

/// An arc, as it is driven from one vertex.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Edge {
    pub(super) from: Vertex,
    /// Its least and its greatest time.
    pub(super) travel: [f32; 2],
    /// The rows that have its time beyond the least, and its tolls.
    pub(super) rows: [u32; 2],
}

type TariffArrays = (Array<u32>, Array<Edge>, Array<Lanes>);

pub struct Tariff {
    pub(super) window: Window,
    /// By vertex, where the edges that enter it begin. None leaves a centroid.
    starts: Array<u32>,
    edges: Array<Edge>,
    /// The first is all zeros.
    pub(super) rows: Array<Lanes>,
}

impl Tariff {
    pub fn of(window: Window, (starts, edges, rows): TariffArrays) -> Self {
        Self { window, starts, edges, rows }
    }

    /// All of one but its window, in a form that processes can share. The clock counts from the window's first moment. A light is met as it
    /// is at each of those moments, which says little of the others.
    pub fn arrays(map: &Roadmap, window: Window, clock: impl Fn(ArcId, u32) -> u32) -> TariffArrays {
        let (ruled, start) = (map.ruled.as_ref(), Start::new(0, window.class, window.first));
        let (vertices, mut is_centroid) = (map.vertices(), vec![false; map.intersections() as usize]);
        let open = |id: &ArcId| map.arc(*id).empty_ms != NEVER;
        let centroids = (0..map.arcs() as ArcId).map(|id| map.arc(id)).filter(|arc| arc.enters_centroid);
        centroids.for_each(|arc| is_centroid[arc.to as usize] = true);
        let (mut edges, mut rows) = (Vec::new(), vec![Lanes::zeroed()]);
        for from in (0..vertices).filter(|&from| !is_centroid[map.intersection_of(from) as usize]) {
            for id in map.leaving(map.intersection_of(from)).filter(open) {
                let (mut to, mut travel, mut tolls) = (None, [0.0; LANES], [FAR; LANES]);
                for lane in 0..LANES {
                    // Only a trip at its origin has used no time.
                    let elapsed_ms = lane as u32 * window.bin_ms + 1;
                    let here = (from, Reach { cost_ms: elapsed_ms, elapsed_ms });
                    if let Some((vertex, reach)) = start.step(ruled, here, (id, map.arc(id).to), &clock) {
                        let spent_ms = [reach.elapsed_ms - elapsed_ms, reach.cost_ms - reach.elapsed_ms];
                        [travel[lane], tolls[lane]] = spent_ms.map(|ms| ms as f32 / window.bin_ms as f32);
                        to = Some(vertex);
                    }
                }
                let Some(to) = to else { continue };
                let [least, most] = [f32::min, f32::max].map(|pick| travel.into_iter().fold(travel[0], pick));
                let own_rows = [travel.map(|time| time - least), tolls].map(Lanes).map(|row| {
                    rows.extend((row != rows[0]).then_some(row));
                    if row == rows[0] { 0 } else { rows.len() as u32 - 1 }
                });
                edges.push((to, Edge { from, travel: [least, most], rows: own_rows }));
            }
        }
        edges.sort_by_key(|&(to, _)| to);
        let starts =
            Vec::from_iter((0..=vertices).map(|at| edges.partition_point(|&(to, _)| to < at) as u32));
        (starts.into(), Vec::from_iter(edges.into_iter().map(|(_, edge)| edge)).into(), rows.into())
    }

    #[inline(always)]
    pub(super) fn entering(&self, at: Vertex) -> &[Edge] {
        &self.edges[self.starts[at as usize] as usize..self.starts[at as usize + 1] as usize]
    }
}
