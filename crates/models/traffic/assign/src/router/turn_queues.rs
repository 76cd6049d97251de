//! A loading's queues on links with a signal plan, which are charged to the turns and not to the link.

use std::collections::{HashMap, HashSet};

use tidewarp_model::{EarlierRun, LpId, Time};
use tidewarp_router::{Roadmap, Turn};
use tidewarp_traffic::rules::ClassId;
use tidewarp_traffic::turn_tables;

use super::travel_times::{read_any, with_empty_bins};
use super::{ArcId, BIN_MS, Crossing, Line, Passage, interpolate};

/// A link, and a lane group's place at its end.
pub type Group = (ArcId, u16);

#[derive(Default)]
pub struct TurnQueues {
    turns: HashMap<Turn, GroupQueue>,
    /// In order.
    spells: HashMap<Turn, Vec<Spell>>,
    lines: HashMap<Group, Line>,
    /// For each such link, the longest wait in any of its groups.
    longest_ms: HashMap<ArcId, u32>,
}

/// That of a turn's lane group.
#[derive(Default)]
pub struct GroupQueue {
    /// The link, and the group's place there when it was busiest.
    pub group: Group,
    /// The wait runs straight between these arrivals.
    waits: Vec<Passage>,
    /// In order. There is one at least.
    bins: Vec<GroupBin>,
}

/// A turn's lane group from some moment on.
struct Spell {
    from: Time,
    group: Group,
    headway_ms: u32,
}

struct GroupBin {
    end: Time,
    place: u16,
    volume: u32,
    headway_ms: u32,
}

impl TurnQueues {
    pub fn read(loading: &EarlierRun, roadmap: &Roadmap) -> Self {
        let (mut queues, [turn_delays, _, lane_groups]) = (Self::default(), turn_tables());
        let turn_of = |row: &[u64]| {
            let &[_, at, from, from_exit, exit, class, place, ..] = row else { unreachable!() };
            let arc = roadmap.arc_id(from as LpId, from_exit as u16);
            let to = roadmap.leaving(at as LpId).nth(exit as usize).map(|arc| roadmap.link(arc));
            (Turn { from: roadmap.link(arc), to, class: class as ClassId }, (arc, place as u16))
        };
        read_any(loading, &turn_delays, |row| {
            let &[end, .., queue_ms, entered, volume, headway_ms] = row else { unreachable!() };
            let ((turn, (arc, place)), travel_ms) = (turn_of(row), queue_ms as u32);
            let queue = queues.turns.entry(turn).or_default();
            queue.group.0 = arc;
            queue.waits.extend((travel_ms > 0).then_some(Passage { entered, travel_ms }));
            queue.bins.push(GroupBin { end, place, volume: volume as u32, headway_ms: headway_ms as u32 });

            let longest_ms = queues.longest_ms.entry(arc).or_default();
            *longest_ms = travel_ms.max(*longest_ms);
        });
        // A plan for hours without traffic is to change nothing.
        let is_lit =
            |turn, bin: &GroupBin| roadmap.lights(turn).act_within(bin.end.saturating_sub(BIN_MS)..bin.end);
        let lit =
            queues.turns.iter().filter(|&(&turn, queue)| queue.bins.iter().any(|bin| is_lit(turn, bin)));
        let lit = HashSet::<ArcId>::from_iter(lit.map(|(_, queue)| queue.group.0));
        queues.turns.retain(|_, queue| lit.contains(&queue.group.0));
        let unlit = HashMap::<_, _>::from_iter(queues.longest_ms.extract_if(|arc, _| !lit.contains(arc)));
        read_any(loading, &lane_groups, |row| {
            let ((turn, group), &[.., from, headway_ms]) = (turn_of(row), row) else { unreachable!() };
            if !unlit.contains_key(&group.0) {
                queues.spells.entry(turn).or_default().push(Spell {
                    from,
                    group,
                    headway_ms: headway_ms as u32,
                });
                queues.lines.entry(group).or_default();
                queues.longest_ms.entry(group.0).or_default();
            }
        });
        read_crossings(loading, roadmap, |group, crossing| {
            queues.lines.entry(group).and_modify(|line| line.record(crossing));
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

    #[inline]
    pub fn has_lines(&self, arc: ArcId) -> bool {
        self.longest_ms.contains_key(&arc)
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

    /// The links that have lines.
    pub fn arcs(&self) -> impl Iterator<Item = ArcId> {
        self.longest_ms.keys().copied()
    }

    /// How long one more vehicle would stand behind those that came before it. Where each green is just full, that is far more
    /// than their mean.
    pub fn in_line_ms(&self, turn: Turn, arrived: Time) -> u32 {
        self.line(turn, arrived).map_or(0, |(_, line)| (line.clears(arrived) - arrived) as u32)
    }

    pub fn line(&self, turn: Turn, arrived: Time) -> Option<(Group, &Line)> {
        let group = self.spell(turn, arrived)?.group;
        Some((group, self.lines.get(&group)?))
    }

    /// How soon another can follow a vehicle that makes a turn.
    pub fn own_headway_ms(&self, turn: Turn, time: Time) -> u32 {
        self.spell(turn, time).map_or(0, |spell| spell.headway_ms)
    }

    fn spell(&self, turn: Turn, time: Time) -> Option<&Spell> {
        let spells = self.spells.get(&turn)?;
        spells.get(spells.partition_point(|spell| spell.from <= time).saturating_sub(1))
    }

    /// The mean, beyond that for the light itself.
    #[inline]
    pub fn wait_ms(&self, turn: Turn, arrived: Time) -> u32 {
        self.of(turn).map_or(0, |queue| queue.wait_ms(arrived))
    }
}

/// Each group's come in the order in which they left.
fn read_crossings(loading: &EarlierRun, roadmap: &Roadmap, mut visit: impl FnMut(Group, Crossing)) {
    let [_, crossings, _] = turn_tables();
    read_any(loading, &crossings, |row| {
        let &[_, _, from, exit, place, trip, headway_ms, arrived, left] = row else { unreachable!() };
        let crossing = Crossing { trip: trip as u32, headway_ms: headway_ms as u32, arrived, left };
        visit((roadmap.arc_id(from as LpId, exit as u16), place as u16), crossing);
    });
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
