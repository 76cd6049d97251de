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
    /// Where each list begins, and then where the last one ends.
    starts: Array<u32>,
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
    /// `fill` hands over each hop with the number of its list, in their order.
    pub fn of_hops(intersections: u32, fill: impl FnOnce(&mut dyn FnMut(u32, Hop))) -> Self {
        let (mut starts, mut hops) = (Vec::new(), Vec::new());
        fill(&mut |list, hop| {
            starts.resize(list as usize + 1, hops.len() as u32);
            hops.push(hop);
        });
        starts.resize(2 * intersections as usize + 1, hops.len() as u32);
        Self { starts: starts.into(), hops: hops.into() }
    }

    pub fn lists(&self) -> u32 {
        self.starts.len().saturating_sub(1) as u32
    }

    #[inline(always)]
    pub fn list(&self, number: u32) -> &[Hop] {
        &self.hops[self.starts[number as usize] as usize..self.starts[number as usize + 1] as usize]
    }

    #[inline(always)]
    pub(crate) fn up_from(&self, at: LpId) -> &[Hop] {
        self.list(2 * at)
    }

    #[inline(always)]
    pub(crate) fn down_to(&self, at: LpId) -> &[Hop] {
        self.list(2 * at + 1)
    }
}

impl Arrays for Hierarchy {
    fn into_bytes(self) -> Vec<Bytes> {
        (self.starts, self.hops).into_bytes()
    }

    fn from_bytes(arrays: &mut dyn Iterator<Item = Bytes>) -> Self {
        let (starts, hops) = Arrays::from_bytes(arrays);
        Self { starts, hops }
    }
}
