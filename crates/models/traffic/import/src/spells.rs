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

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    All,
    From(LpId),
    To(LpId),
}

/// A change in any of a trip's groups ends its spell. That moves no trip towards another's peak.
pub(crate) struct Spells {
    changes: BTreeSet<(Group, Time)>,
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
        let (mut changes, mut leave_at_random) = (BTreeSet::new(), false);
        for (group, mut times) in by_group {
            times.sort_unstable();
            let evidence = EVIDENCE * randomness(&times);
            for half_hour in times.chunk_by(|one, other| one / HALF_HOUR_MS == other / HALF_HOUR_MS) {
                changes.extend(changes_in(half_hour, evidence).map(|time| (group, time)));
            }
            if group == Group::All {
                leave_at_random = randomness(&times) > 0.5;
                let ends = [times[0], times[times.len() - 1] + FIVE_MINUTES_MS];
                changes.extend(ends.map(|time| (group, time - time % FIVE_MINUTES_MS)));
            }
        }
        Self { changes, leave_at_random }
    }

    pub fn around(&self, ends: [LpId; 2], time: Time) -> Range<Time> {
        let first = time - time % HALF_HOUR_MS;
        let of_group = |group| self.changes.range((group, first)..(group, first + HALF_HOUR_MS));
        let changes = || groups(ends).into_iter().flat_map(of_group).map(|&(_, change)| change);
        let start = changes().filter(|&change| change <= time).max().unwrap_or(first);
        start..changes().filter(|&change| change > time).min().unwrap_or(first + HALF_HOUR_MS)
    }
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
    let first = times[0] - times[0] % HALF_HOUR_MS;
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
