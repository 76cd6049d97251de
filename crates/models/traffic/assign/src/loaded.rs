//! What route choice knows of a loading.

use std::collections::HashMap;

use tidewarp_model::{EarlierRun, LpId, Time};
use tidewarp_traffic::choice_tables;

use crate::hidden_queues::FullExits;
use crate::roads::{BaseNetwork, Roads};
use crate::router::{ArcId, BIN_MS, Graph, Router, TravelTimes};

pub struct Loaded {
    pub router: Router,
    pub volumes: Volumes,
    pub full_exits: FullExits,
    /// The bins that are forecast: from this multiple of [`BIN_MS`] until the last busy link has cleared.
    first_bin: Time,
    pub bins: usize,
}

/// For each busy link, the ends of its bins and the vehicles that left it in each, in order.
pub struct Volumes(HashMap<ArcId, Vec<(Time, f32)>>);

/// Those of one link.
#[derive(Clone, Copy)]
pub struct LinkVolumes<'a>(&'a [(Time, f32)]);

impl Loaded {
    pub fn read<N: BaseNetwork>(roads: &Roads<N>, loading: &EarlierRun) -> Self {
        let (graph, [busy_links, ..], mut volumes) =
            (Graph::new(roads), choice_tables(), HashMap::<_, Vec<_>>::new());
        let mut last = roads.span.start;
        // A loading from before choice at forks has none.
        if loading.has(&busy_links) {
            loading.read(&busy_links, EarlierRun::ALL_ROWS, |row| {
                let &[end, _, from, exit, volume] = row else { unreachable!() };
                volumes
                    .entry(graph.arc_id(from as LpId, exit as u16))
                    .or_default()
                    .push((end, volume as f32));
                last = end;
            });
        }
        let (first_bin, times) = (roads.span.start / BIN_MS, TravelTimes::read(loading, &graph));
        Self {
            full_exits: FullExits::read(loading, &graph),
            router: Router { graph, times },
            first_bin,
            bins: (last / BIN_MS - first_bin) as usize + 2,
            volumes: Volumes(volumes),
        }
    }

    #[inline]
    pub fn bin(&self, time: Time) -> Option<usize> {
        Some((time / BIN_MS - self.first_bin) as usize).filter(|&bin| bin < self.bins)
    }

    pub fn mark(&self, bin: usize) -> Time {
        (self.first_bin + bin as Time) * BIN_MS
    }

    pub fn travel_ms(&self, arc: ArcId, entered: Time) -> u32 {
        self.router.times.delayed_while_open_ms(arc, entered).unwrap_or(self.router.graph.arc(arc).empty_ms)
    }

    /// The mean time between the vehicles that left a link around a moment. It is a whole bin if none did.
    pub fn interval_ms(&self, arc: ArcId, time: Time) -> u32 {
        let volume = self.volumes.of(arc).between([time.saturating_sub(BIN_MS / 2), time + BIN_MS / 2]);
        (BIN_MS as f32 / volume.max(1.0)) as u32
    }
}

impl Volumes {
    pub fn of(&self, arc: ArcId) -> LinkVolumes<'_> {
        LinkVolumes(self.0.get(&arc).map_or(&[], Vec::as_slice))
    }
}

impl LinkVolumes<'_> {
    pub fn is_busy(self) -> bool {
        !self.0.is_empty()
    }

    /// The vehicles that left the link between two moments, as far as its rows tell.
    pub fn between(self, [from, to]: [Time; 2]) -> f32 {
        let later = self.0[self.0.partition_point(|&(end, _)| end <= from)..].iter();
        let overlap = |end: Time| {
            end.min(to).saturating_sub(end.saturating_sub(BIN_MS).max(from)) as f32 / BIN_MS as f32
        };
        later.take_while(|&&(end, _)| end < to + BIN_MS).map(|&(end, volume)| volume * overlap(end)).sum()
    }
}
