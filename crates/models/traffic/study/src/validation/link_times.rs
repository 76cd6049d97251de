//! How long links took in a loading, by the moment of entering them.

use std::collections::{BTreeMap, HashMap};

use tidewarp::{EarlierRun, Time};
use tidewarp_report::Roads;
use tidewarp_traffic::rules::{ClassId, Rulebook, VehicleKind};
use tidewarp_traffic::{Link, turn_tables};

pub struct LinkTimes<'a> {
    pub roads: &'a Roads,
    rulebook: Rulebook,
    /// Journeys are timed in a car.
    class: ClassId,
    /// For each link of a journey, by the end of each bin, the mean time of the vehicles that left in it.
    means_ms: HashMap<u32, BTreeMap<Time, u64>>,
    /// The same for a turn whose link has several lane groups: the sum of the times in its own, and their number.
    sums_by_turn: HashMap<[u32; 2], BTreeMap<Time, [u64; 2]>>,
}

/// Moments of entering a link, rising, each with the time that it then took.
pub struct Marks(Vec<[f64; 2]>);

impl<'a> LinkTimes<'a> {
    pub fn new(roads: &'a Roads, links: impl Iterator<Item = Link>) -> Self {
        let class = roads.rules.classes.iter().position(|class| class.kind == VehicleKind::Car);
        Self {
            roads,
            rulebook: Rulebook::new(roads.rules.clone()),
            class: class.unwrap_or(0) as ClassId,
            means_ms: links.map(|link| (link.id, BTreeMap::new())).collect(),
            sums_by_turn: HashMap::new(),
        }
    }

    /// Whether a link's turns may wait in different queues.
    pub fn is_split(&self, link: &Link) -> bool {
        let spells = self.rulebook.changes_at_end(link.id).filter(|time| self.roads.span.contains(time));
        let onward = || self.roads.onward(link);
        self.rulebook.has_plan(link.id)
            && spells.chain([self.roads.span.start]).any(|time| {
                self.rulebook.lane_groups_at(link.id, link.lanes.into(), &onward(), time).len() > 1
            })
    }

    /// Times each of these turns by the vehicles that queued in its lane group.
    pub fn add_turns(&mut self, loading: &EarlierRun, turns: &[[Link; 2]]) {
        let ([_, crossings, lane_groups], class) = (turn_tables(), u64::from(self.class));
        // By the start of a link and its exit there: each of its turns, with its group from each moment on.
        let mut groups = HashMap::<[u64; 2], Vec<([Link; 2], BTreeMap<Time, u64>)>>::new();
        for &turn @ [link, _] in turns {
            let own = groups.entry([link.from.into(), link.exit.into()]).or_default();
            own.extend(own.iter().all(|it| it.0[1].id != turn[1].id).then(|| (turn, BTreeMap::new())));
        }
        loading.read(&lane_groups, EarlierRun::ALL_ROWS, |row| {
            let &[_, _, from, from_exit, exit, of, group, since, _] = row else { unreachable!() };
            let own = groups.get_mut(&[from, from_exit]).into_iter().flatten();
            own.filter(|it| u64::from(it.0[1].exit) == exit && of == class)
                .for_each(|it| _ = it.1.insert(since, group));
        });
        for ([link, next], _) in groups.values().flatten().filter(|it| !it.1.is_empty()) {
            self.sums_by_turn.insert([link.id, next.id], BTreeMap::new());
        }
        loading.read(&crossings, EarlierRun::ALL_ROWS, |row| {
            let &[_, _, from, from_exit, group, _, _, arrived, left] = row else { unreachable!() };
            for ([link, next], spells) in groups.get(&[from, from_exit]).into_iter().flatten() {
                if spells.range(..=arrived).next_back().is_some_and(|(_, &own)| own == group) {
                    let driven_ms = self.rulebook.of(link.id).driven_ms(link.free_flow_ms, arrived);
                    let bins = self.sums_by_turn.entry([link.id, next.id]).or_default();
                    let [sum, vehicles] = bins.entry(self.roads.end_of_bin(left)).or_default();
                    (*sum, *vehicles) = (*sum + u64::from(driven_ms) + left - arrived, *vehicles + 1);
                }
            }
        });
    }

    /// A row of `link_stats`.
    pub fn add(&mut self, row: &[u64]) {
        let &[end, _, link, _, mean_ms, ..] = row else { unreachable!() };
        self.means_ms.entry(link as u32).and_modify(|means| _ = means.insert(end, mean_ms));
    }

    /// Whether any vehicle left it in a bin that overlaps these times.
    pub fn was_driven(&self, link: &Link, [from, to]: [Time; 2]) -> bool {
        self.means_ms[&link.id].range(from + 1..=to + self.roads.bin_ms).next().is_some()
    }

    pub fn penalty_ms(&self, turn: [&Link; 2], time: Time) -> u32 {
        let penalties = self.roads.rules.penalties.iter().filter(|it| it.links == turn.map(|link| link.id));
        penalties.filter(|it| it.classes.has(self.class) && it.hours.contains(time)).map(|it| it.ms).sum()
    }

    /// Each bin's mean is moved back from its middle to when its vehicles entered. A bin that nobody left in has the
    /// time of the empty link, unless those who left later were on the link by then, as when it is shut.
    pub fn marks(&self, link: &Link, next: Option<&Link>) -> Marks {
        let (Roads { span, bin_ms, .. }, mut marks) = (self.roads, Vec::<[f64; 2]>::new());
        for bin in (0..(span.end - span.start).div_ceil(*bin_ms)).rev() {
            let start = span.start + bin * bin_ms;
            let end = span.end.min(start + bin_ms);
            let mean_ms = match next.and_then(|next| self.sums_by_turn.get(&[link.id, next.id])) {
                Some(sums) => sums.get(&(start + bin_ms)).map(|[sum, vehicles]| sum / vehicles),
                None => self.means_ms[&link.id].range(start + 1..=start + bin_ms).next().map(|(_, &ms)| ms),
            };
            let middle = start.midpoint(end);
            let travel_ms = mean_ms.unwrap_or_else(|| self.empty_ms(link, next, middle)) as f64;
            let entered = middle as f64 - travel_ms;
            marks.extend(marks.last().is_none_or(|later| entered < later[0]).then_some([entered, travel_ms]));
        }
        marks.reverse();
        Marks(marks)
    }

    fn empty_ms(&self, link: &Link, next: Option<&Link>, time: Time) -> u64 {
        let drive_ms = self.rulebook.of(link.id).drive_ms(link.free_flow_ms, time);
        let planned =
            next.map_or(0, |next| self.rulebook.signal_wait_ms([link.id, next.id], self.class, time));
        [drive_ms, link.empty_ms() - link.free_flow_ms, planned].into_iter().map(u64::from).sum()
    }
}

impl Marks {
    /// It runs straight between two marks, and level beyond the first and the last.
    pub fn travel_ms(&self, entered: f64) -> f64 {
        let next = self.0.partition_point(|mark| mark[0] < entered);
        let ([early, before], [late, after]) =
            (self.0[next.saturating_sub(1)], self.0[next.min(self.0.len() - 1)]);
        if late > early { before + (after - before) * (entered - early) / (late - early) } else { before }
    }
}

#[cfg(test)]
mod tests {
    use super::Marks;

    #[test]
    fn a_time_lies_between_its_marks() {
        let marks = Marks(vec![[100.0, 10.0], [200.0, 50.0]]);
        assert_eq!(
            [0.0, 100.0, 125.0, 200.0, 900.0].map(|at| marks.travel_ms(at)),
            [10.0, 10.0, 20.0, 50.0, 50.0]
        );
    }
}
