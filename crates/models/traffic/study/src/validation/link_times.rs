//! How long links took in a loading, by the moment of entering them.

use std::collections::{BTreeMap, HashMap};

use tidewarp::Time;
use tidewarp_report::Roads;
use tidewarp_traffic::Link;
use tidewarp_traffic::rules::{ClassId, Rulebook, VehicleKind};

pub struct LinkTimes<'a> {
    pub roads: &'a Roads,
    rulebook: Rulebook,
    /// Journeys are timed in a car.
    class: ClassId,
    /// For each link of a journey, by the end of each bin, the mean time of the vehicles that left in it.
    means_ms: HashMap<u32, BTreeMap<Time, u64>>,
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
        }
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
            let mean_ms = self.means_ms[&link.id].range(start + 1..=start + bin_ms).next();
            let middle = start.midpoint(end);
            let travel_ms = mean_ms.map_or_else(|| self.empty_ms(link, next, middle), |(_, &ms)| ms) as f64;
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
