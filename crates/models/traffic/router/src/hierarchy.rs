//! A contraction hierarchy of the empty roads. It keeps only times, and so needs no unpacking.

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use tidewarp_model::{Array, Arrays, LpId};

/// A time in parts of [`UNIT_MS`]. Every processor has vector instructions for this type. The greatest stands for all longer times.
pub(crate) type Units = i16;
pub(crate) const UNIT_MS: u32 = 128;

#[inline]
pub(crate) fn units(ms: u32) -> Units {
    (ms.saturating_add(UNIT_MS / 2) / UNIT_MS).clamp(1, Units::MAX as u32) as Units
}

/// Every fastest route has a twin that hops only up, and then only down. Each intersection has two lists in turn: its hops up, and
/// the hops that come down to it.
#[derive(Default)]
pub struct Hierarchy {
    /// Where each list begins and ends: first all those up, and then all those down.
    spans: Array<[u32; 2]>,
    hops: Array<Hop>,
}

/// A link, or a shortcut for several.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Hop {
    /// The higher end.
    pub far: LpId,
    pub units: u32,
}

impl Hierarchy {
    /// `fill` hands over each hop with the number of its list, and all of one list together.
    pub fn of_hops(intersections: u32, fill: impl FnOnce(&mut dyn FnMut(u32, Hop))) -> Self {
        let (mut spans, mut hops) = (vec![[0; 2]; 2 * intersections as usize], Vec::new());
        fill(&mut |list, hop| {
            let ([start, end], next) =
                (&mut spans[(list % 2 * intersections + list / 2) as usize], hops.len() as u32);
            assert!(*end == 0 || *end == next, "a list's hops are not all together");
            (*start, *end) = (if *end == 0 { next } else { *start }, next + 1);
            hops.push(hop);
        });
        Self { spans: spans.into(), hops: hops.into() }
    }

    pub fn lists(&self) -> u32 {
        self.spans.len() as u32
    }

    #[inline(always)]
    fn list(&self, place: usize) -> &[Hop] {
        let [start, end] = self.spans[place];
        &self.hops[start as usize..end as usize]
    }

    #[inline(always)]
    pub(crate) fn up_from(&self, at: LpId) -> &[Hop] {
        self.list(at as usize)
    }

    #[inline(always)]
    pub(crate) fn down_to(&self, at: LpId) -> &[Hop] {
        self.list(self.spans.len() / 2 + at as usize)
    }
}

impl Arrays for Hierarchy {
    fn into_bytes(self) -> Vec<Bytes> {
        (self.spans, self.hops).into_bytes()
    }

    fn from_bytes(arrays: &mut dyn Iterator<Item = Bytes>) -> Self {
        let (spans, hops) = Arrays::from_bytes(arrays);
        Self { spans, hops }
    }
}
