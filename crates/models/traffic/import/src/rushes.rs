//! The changes of rate in a sample's departures that show only on a link, as when trips between scattered places crowd a bridge.
//!
//! A sample cannot always tell such a change from chance. So each seed draws its own, each as often as the sample makes it
//! likely, and what is in doubt shows as a spread between the seeds. `journal/what-a-sample-cannot-tell.md` has the trials.

use std::collections::HashMap;
use std::ops::Range;

use tidewarp_model::Time;
use tidewarp_model::hash::mix;

const MINUTE_MS: Time = 60_000;
const MINUTES: usize = 60;
const HOUR_MS: Time = MINUTES as Time * MINUTE_MS;
/// The odds that a link's rate changes at any one minute, before its trips are seen.
const ODDS_OF_A_CHANGE: f64 = 1.0 / 300.0;
/// Fewer trips in an hour could not outweigh those.
const FEWEST_TRIPS: u32 = 5;
/// Links one after the other see one change at slightly different moments, which must not leave a sliver between them.
const SHORTEST_SPELL_MS: Time = 150_000;

/// A link, and when a trip would leave it on empty roads.
pub(crate) type Passing = (u32, Time);

/// By link and hour of the clock, how far into it the rate changes. Most have no entry.
pub(crate) struct Rushes(HashMap<(u32, Time), Vec<u32>>);

/// The trips that pass each link, by hour, and how far into that.
#[derive(Default)]
pub(crate) struct Passings(HashMap<(u32, Time), Vec<u32>>);

impl Passings {
    pub fn add(&mut self, (link, time): Passing) {
        self.0.entry((link, time / HOUR_MS)).or_default().push((time % HOUR_MS) as u32);
    }

    pub fn draw(self, seed: u64) -> Rushes {
        let busy = self.0.into_iter().filter(|(_, times)| times.len() >= FEWEST_TRIPS as usize);
        // Links that have the same trips draw the same changes, or a long road would have many chances of a false one.
        let changes = busy.map(|(key, mut times)| {
            let draw = mix(mix(seed) ^ key.1);
            times.sort_unstable();
            (key, sharpened(&draw_division(&times, draw), &times, !draw))
        });
        Rushes(changes.filter(|(_, changes)| !changes.is_empty()).collect())
    }
}

impl Rushes {
    /// What is left of the spell around a departure, if it ends at each change that the trip would meet.
    pub fn narrow(
        &self,
        whole: Range<Time>,
        depart: Time,
        route: impl Iterator<Item = Passing>,
    ) -> Range<Time> {
        // With room to spare, so that a change near its edge is not taken for a sliver.
        let mut spell = whole.start.saturating_sub(SHORTEST_SPELL_MS)..whole.end + SHORTEST_SPELL_MS;
        for (link, passes) in route {
            let ahead_ms = passes - depart;
            for hour in (spell.start + ahead_ms) / HOUR_MS..=(spell.end + ahead_ms) / HOUR_MS {
                let Some(changes) = self.0.get(&(link, hour)) else { continue };
                // An hour was judged alone, so its ends may be changes too.
                for into_ms in changes.iter().copied().map(Time::from).chain([0, HOUR_MS]) {
                    let change = (hour * HOUR_MS + into_ms).saturating_sub(ahead_ms);
                    let rest = match change <= depart {
                        true => spell.start.max(change)..spell.end,
                        false => spell.start..spell.end.min(change),
                    };
                    if rest.end - rest.start >= SHORTEST_SPELL_MS {
                        spell = rest;
                    }
                }
            }
        }
        whole.start.max(spell.start)..whole.end.min(spell.end)
    }
}

/// Moves each change from its whole minute to within a gap or two of the nearest trip on its busier side. A minute more at
/// each end would flatten a short rush. The `edges` of the spells include those of the hour.
fn sharpened(edges: &[u32], times: &[u32], draw: u64) -> Vec<u32> {
    let before = |edge: u32| times.partition_point(|&time| time < edge);
    let gap_ms = |from: u32, to: u32| u64::from(to - from).checked_div((before(to) - before(from)) as u64);
    let sharpen = |edges: &[u32]| {
        let (edge, next) = (edges[1], before(edges[1]));
        let (last, first) = (
            next.checked_sub(1).map_or(0, |last| times[last]),
            times.get(next).map_or(HOUR_MS as u32, |&it| it),
        );
        let [earlier, later] =
            [gap_ms(edges[0], edge), gap_ms(edge, edges[2])].map(|gap| gap.unwrap_or(u64::MAX));
        let apart = 1 + (mix(draw ^ u64::from(edge)) % (2 * earlier.min(later).clamp(1, HOUR_MS))) as u32;
        if later < earlier { first.saturating_sub(apart).max(last + 1) } else { (last + apart).min(first) }
    };
    edges.windows(3).map(sharpen).collect()
}

/// The edges of one division of an hour into steady spells of whole minutes, drawn by its probability (Fearnhead's
/// recursion). Each spell's trips come at random, at a rate whose prior is exponential about the hour's mean.
fn draw_division(times: &[u32], mut draw: u64) -> Vec<u32> {
    let mut before = [0.0; MINUTES + 1];
    times.iter().for_each(|&time| before[(Time::from(time) / MINUTE_MS) as usize + 1] += 1.0);
    (1..=MINUTES).for_each(|end| before[end] += before[end - 1]);
    let mean_gap = MINUTES as f64 / before[MINUTES];
    let by_length: [f64; MINUTES + 1] = std::array::from_fn(|length| libm::log(length as f64 + mean_gap));
    let odds = libm::log(ODDS_OF_A_CHANGE);
    // For each minute, the logarithm of the probability of all before it. And the shares of each start of the last spell.
    let (mut totals, mut shares) = ([0.0; MINUTES + 1], [[0.0; MINUTES]; MINUTES + 1]);
    for end in 1..=MINUTES {
        let own = &mut shares[end][..end];
        for (start, share) in own.iter_mut().enumerate() {
            let trips = before[end] - before[start];
            let spell = by_length[0] + libm::lgamma(trips + 1.0) - (trips + 1.0) * by_length[end - start];
            *share = spell + if start == 0 { 0.0 } else { totals[start] + odds };
        }
        let most = own.iter().copied().fold(f64::MIN, f64::max);
        own.iter_mut().for_each(|share| *share = libm::exp(*share - most));
        let sum: f64 = own.iter().sum();
        own.iter_mut().for_each(|share| *share /= sum);
        totals[end] = most + libm::log(sum);
    }
    let (mut edges, mut end) = (vec![HOUR_MS as u32], MINUTES);
    while end > 0 {
        let mut left = (draw >> 11) as f64 / (1_u64 << 53) as f64;
        let is_drawn = |&start: &usize| {
            left -= shares[end][start];
            left < 0.0
        };
        (end, draw) = ((0..end).find(is_drawn).unwrap_or(0), mix(draw));
        edges.insert(0, end as u32 * MINUTE_MS as u32);
    }
    edges
}
