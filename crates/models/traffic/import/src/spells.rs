//! The spells in which a sample's fixed departures come at a steady rate, but for chance.
//!
//! To keep all of a sample's bunches would multiply its chance into queues, and to smooth them all would lose its rushes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidewarp_model::{LpId, Time};

pub(crate) const FIVE_MINUTES_MS: Time = 300_000;
/// A spell lies within one of the clock's half hours, and has a whole number of these parts of it.
const PARTS: usize = 6;
const HALF_HOUR_MS: Time = PARTS as Time * FIVE_MINUTES_MS;
/// What a change of rate must add to the logarithm of the likelihood, among trips that leave at random.
const EVIDENCE: f64 = 4.0;
/// A few trips cannot give that much. Each is asked for a little less than being in the right quarter of an hour gives.
const MOST_FOR_A_TRIP: f64 = 0.55;
/// Fewer trips in a half hour cannot show that they have no part in the changes of all.
const FEWEST_TO_DIFFER: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    All,
    From(LpId),
    To(LpId),
}

/// A change in any of a trip's groups ends its spell. That moves no trip towards another's peak.
pub(crate) struct Spells {
    changes: BTreeSet<(Group, Time)>,
    /// The half hours in which a group does not follow the changes of all.
    apart: BTreeSet<(Group, Time)>,
    span: Range<Time>,
    /// Or else evenly.
    pub leave_at_random: bool,
}

impl Spells {
    /// Each trip has its origin and destination, and its time.
    pub fn of(trips: &[([LpId; 2], Time)]) -> Self {
        let mut by_group = BTreeMap::<Group, Vec<Time>>::new();
        for &(ends, time) in trips {
            groups(ends).into_iter().for_each(|group| by_group.entry(group).or_default().push(time));
        }
        by_group.values_mut().for_each(|times| times.sort_unstable());
        let all = by_group.get(&Group::All).map_or(&[][..], Vec::as_slice);
        let (mut changes, mut apart) = (BTreeSet::new(), BTreeSet::new());
        for (&group, times) in &by_group {
            let evidence = EVIDENCE * randomness(times);
            for half_hour in times.chunk_by(|one, other| one / HALF_HOUR_MS == other / HALF_HOUR_MS) {
                changes.extend(changes_in(half_hour, evidence).map(|time| (group, time)));
                if half_hour.len() >= FEWEST_TO_DIFFER && !follows(half_hour, all) {
                    apart.insert((group, whole(half_hour[0], HALF_HOUR_MS).start));
                }
            }
        }
        let [first, last] = [all.first(), all.last()].map(|it| whole(*it.unwrap_or(&0), FIVE_MINUTES_MS));
        Self { changes, apart, span: first.start..last.end, leave_at_random: randomness(all) > 0.5 }
    }

    pub fn around(&self, ends: [LpId; 2], time: Time) -> Range<Time> {
        let (Range { start, end }, groups) = (whole(time, HALF_HOUR_MS), groups(ends));
        let own = &groups[1..];
        let groups = if own.iter().any(|&it| self.apart.contains(&(it, start))) { own } else { &groups };
        let changes = groups.iter().flat_map(|&group| self.changes.range((group, start)..(group, end)));
        changes.fold(start.max(self.span.start)..end.min(self.span.end), |spell, &(_, change)| {
            if change <= time {
                spell.start.max(change)..spell.end
            } else {
                spell.start..spell.end.min(change)
            }
        })
    }
}

fn whole(time: Time, length: Time) -> Range<Time> {
    time - time % length..time - time % length + length
}

/// Whether the rates of all the trips explain these of one half hour clearly better than a steady rate does.
fn follows(times: &[Time], all: &[Time]) -> bool {
    let before = |end| all.partition_point(|&time| time < end);
    let rate =
        |span: Range<Time>| (before(span.end) - before(span.start)) as f64 / (span.end - span.start) as f64;
    let gain = |&time: &Time| libm::log(rate(whole(time, FIVE_MINUTES_MS)) / rate(whole(time, HALF_HOUR_MS)));
    times.iter().map(gain).sum::<f64>() > EVIDENCE.min(MOST_FOR_A_TRIP * times.len() as f64)
}

fn groups([origin, destination]: [LpId; 2]) -> [Group; 3] {
    [Group::All, Group::From(origin), Group::To(destination)]
}

/// How much each gap differs from the next: 0 for even trips and 1 for random ones, at any rate. A few count as random.
fn randomness(times: &[Time]) -> f64 {
    let gaps = times.windows(3).filter(|it| it[2] > it[0]).map(|it| [it[1] - it[0], it[2] - it[1]]);
    let variations = gaps.map(|[one, next]| one.abs_diff(next) as f64 / (one + next) as f64);
    let (sum, count) = variations.fold((2.0, 2.0), |(sum, count), it| (sum + 3.0 * it * it, count + 1.0));
    f64::min(sum / count, 1.0)
}

/// The likeliest division of a half hour's trips into steady spells.
fn changes_in(times: &[Time], evidence: f64) -> impl Iterator<Item = Time> + use<> {
    let first = whole(times[0], HALF_HOUR_MS).start;
    // Even trips' counts vary too, by rounding.
    let evidence = evidence.max(PARTS as f64 / times.len() as f64);
    let start = move |part: usize| first + part as Time * FIVE_MINUTES_MS;
    let cuts = |division: u32| (1..PARTS).filter(move |part| division >> (part - 1) & 1 == 1);
    let before = |part| times.partition_point(|&time| time < start(part));
    let score = |division: u32| {
        let spells = [0].into_iter().chain(cuts(division)).zip(cuts(division).chain([PARTS]));
        let counts = spells.map(|(from, to)| ((before(to) - before(from)) as f64, (to - from) as f64));
        let likelihood: f64 =
            counts.filter(|it| it.0 > 0.0).map(|(trips, parts)| trips * libm::log(trips / parts)).sum();
        likelihood - evidence * f64::from(division.count_ones())
    };
    let divisions = (0..1 << (PARTS - 1)).map(|division| (score(division), division));
    cuts(divisions.max_by(|one, other| one.0.total_cmp(&other.0)).map_or(0, |it| it.1)).map(start)
}
