//! The roadmap backwards.

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use tidewarp_model::{Array, Arrays, LpId};

use crate::roadmap::{ArcId, NEVER, Roadmap};

/// The open arcs, by the intersection that they enter.
pub struct Entrances {
    starts: Array<u32>,
    all: Array<Entrance>,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Entrance {
    pub from: LpId,
    pub empty_ms: u32,
    pub arc: ArcId,
    /// The arc that bends least after it, or [`Self::INTO_CENTROID`].
    pub straight_on: ArcId,
}

impl Entrance {
    const INTO_CENTROID: ArcId = ArcId::MAX;
}

impl Entrances {
    pub fn new(graph: &Roadmap) -> Self {
        let open = || {
            let arcs =
                (0..graph.intersections()).flat_map(|from| graph.leaving(from).map(move |id| (from, id)));
            arcs.map(|(from, id)| (from, id, graph.arc(id))).filter(|(.., arc)| arc.empty_ms != NEVER)
        };
        let mut starts = vec![0_u32; graph.intersections() as usize + 1];
        open().for_each(|(.., arc)| starts[arc.to as usize] += 1);
        (1..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
        let mut all = vec![Entrance::zeroed(); starts[starts.len() - 1] as usize];
        open().for_each(|(from, id, arc)| {
            let straight_on = if arc.enters_centroid {
                Entrance::INTO_CENTROID
            } else {
                graph.arc_id(arc.to, arc.straight_on)
            };
            starts[arc.to as usize] -= 1;
            all[starts[arc.to as usize] as usize] =
                Entrance { from, empty_ms: arc.empty_ms, arc: id, straight_on };
        });
        Self { starts: starts.into(), all: all.into() }
    }

    #[inline(always)]
    pub(crate) fn of(&self, at: LpId) -> &[Entrance] {
        &self.all[self.starts[at as usize] as usize..self.starts[at as usize + 1] as usize]
    }

    /// The intersections from which an arc enters one, each with that arc's time.
    pub fn feeders(&self, at: LpId) -> impl Iterator<Item = (LpId, u32)> {
        self.of(at).iter().map(|way| (way.from, way.empty_ms))
    }

    /// Whether a route may go through an intersection.
    #[inline(always)]
    pub(crate) fn is_passable(&self, at: LpId) -> bool {
        self.of(at).first().is_some_and(|way| way.straight_on != Entrance::INTO_CENTROID)
    }
}

impl Arrays for Entrances {
    fn into_bytes(self) -> Vec<Bytes> {
        (self.starts, self.all).into_bytes()
    }

    fn from_bytes(arrays: &mut dyn Iterator<Item = Bytes>) -> Self {
        let (starts, all) = Arrays::from_bytes(arrays);
        Self { starts, all }
    }
}
