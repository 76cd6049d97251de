//! A loading's queues on links with several lane groups, which are charged to the turns and not to the link.

use std::collections::HashMap;

use tidewarp_model::{EarlierRun, LpId, Time};
use tidewarp_router::{Roadmap, Turn};
use tidewarp_traffic::rules::ClassId;
use tidewarp_traffic::turn_tables;

use super::travel_times::{read_any, with_empty_bins};
use super::{ArcId, BIN_MS, Passage, interpolate};

#[derive(Default)]
pub struct TurnQueues {
    turns: HashMap<Turn, GroupQueue>,
    /// By link and group: when each vehicle that waited had arrived, and when the next could follow it out. They are in order.
    lines: HashMap<(ArcId, u16), Vec<[Time; 2]>>,
    /// For each such link that had traffic, the longest wait in any of its groups.
    longest_ms: HashMap<ArcId, u32>,
}

/// That of a turn's lane group.
#[derive(Default)]
pub struct GroupQueue {
    /// The link, and the group's place there when it was busiest.
    pub group: (ArcId, u16),
    /// The wait runs straight between these arrivals.
    waits: Vec<Passage>,
    /// In order. There is one at least.
    bins: Vec<GroupBin>,
}

struct GroupBin {
    end: Time,
    place: u16,
    volume: u32,
    headway_ms: u32,
}

impl TurnQueues {
    pub fn read(loading: &EarlierRun, roadmap: &Roadmap) -> Self {
        let (mut queues, [turn_delays, group_waits]) = (Self::default(), turn_tables());
        read_any(loading, &group_waits, |row| {
            let &[_, _, from, exit, place, arrived, clears] = row else { unreachable!() };
            let line =
                queues.lines.entry((roadmap.arc_id(from as LpId, exit as u16), place as u16)).or_default();
            line.push([arrived, line.last().map_or(clears, |ahead| clears.max(ahead[1]))]);
        });
        read_any(loading, &turn_delays, |row| {
            let &[end, at, from, from_exit, exit, class, place, queue_ms, entered, volume, headway_ms] = row
            else {
                unreachable!()
            };
            let (arc, travel_ms) = (roadmap.arc_id(from as LpId, from_exit as u16), queue_ms as u32);
            let to = roadmap.leaving(at as LpId).nth(exit as usize).map(|arc| roadmap.link(arc));
            let queue = queues
                .turns
                .entry(Turn { from: roadmap.link(arc), to, class: class as ClassId })
                .or_default();
            queue.group.0 = arc;
            queue.waits.extend((travel_ms > 0).then_some(Passage { entered, travel_ms }));
            queue.bins.push(GroupBin {
                end,
                place: place as u16,
                volume: volume as u32,
                headway_ms: headway_ms as u32,
            });
            let longest_ms = queues.longest_ms.entry(arc).or_default();
            *longest_ms = travel_ms.max(*longest_ms);
        });
        for queue in queues.turns.values_mut() {
            queue.waits = with_empty_bins(&queue.waits, 0);
            queue.group.1 = queue.bins.iter().max_by_key(|bin| bin.volume).map_or(0, |bin| bin.place);
        }
        queues
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// `None` if the link's queue, if any, is charged to the link.
    #[inline]
    pub fn longest_ms(&self, arc: ArcId) -> Option<u32> {
        self.longest_ms.get(&arc).copied()
    }

    #[inline]
    pub fn of(&self, turn: Turn) -> Option<&GroupQueue> {
        self.turns.get(&turn)
    }

    /// How long one more vehicle would stand behind those that came before it. Where each green is just full, that is far more
    /// than their mean.
    pub fn in_line_ms(&self, turn: Turn, arrived: Time) -> u32 {
        let line = self.of(turn).and_then(|queue| self.lines.get(&(queue.group.0, queue.bin(arrived).place)));
        let ahead = line.and_then(|line| line[..line.partition_point(|it| it[0] < arrived)].last());
        ahead.map_or(0, |[_, clears]| clears.saturating_sub(arrived) as u32)
    }

    /// The mean, beyond that for the light itself.
    #[inline]
    pub fn wait_ms(&self, turn: Turn, arrived: Time) -> u32 {
        self.of(turn).map_or(0, |queue| queue.wait_ms(arrived))
    }
}

impl GroupQueue {
    pub fn wait_ms(&self, arrived: Time) -> u32 {
        let (before, after) = self.waits.split_at(self.waits.partition_point(|it| it.entered <= arrived));
        before.last().zip(after.first()).map_or(0, |(before, after)| interpolate(*before, *after, arrived))
    }

    /// The vehicles that left it between two moments.
    pub fn volume(&self, [from, to]: [Time; 2]) -> f32 {
        let overlap_ms = |end: Time| end.min(to).saturating_sub(end.saturating_sub(BIN_MS).max(from));
        let bins = self.bins[self.bins.partition_point(|bin| bin.end <= from)..].iter();
        let bins = bins.take_while(|bin| bin.end < to + BIN_MS);
        bins.map(|bin| Time::from(bin.volume) * overlap_ms(bin.end)).sum::<Time>() as f32 / BIN_MS as f32
    }

    /// The mean time between them at saturation, reds included.
    pub fn headway_ms(&self, time: Time) -> u32 {
        self.bin(time).headway_ms
    }

    fn bin(&self, time: Time) -> &GroupBin {
        &self.bins[self.bins.partition_point(|bin| bin.end <= time).min(self.bins.len() - 1)]
    }
}
