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

/// By link and hour of the clock, a bit for each minute at which the rate changes. Most have none.
pub(crate) struct Rushes(HashMap<(u32, Time), u64>);

/// The trips that pass each link, by hour and minute.
#[derive(Default)]
pub(crate) struct Passings(HashMap<(u32, Time), Vec<u8>>);

impl Passings {
    pub fn add(&mut self, (link, time): Passing) {
        self.0.entry((link, time / HOUR_MS)).or_default().push((time % HOUR_MS / MINUTE_MS) as u8);
    }

    pub fn draw(self, seed: u64) -> Rushes {
        let busy = self.0.into_iter().filter(|(_, minutes)| minutes.len() >= FEWEST_TRIPS as usize);
        // Links that have the same trips draw the same changes, or a long road would have many chances of a false one.
        let changes = busy.map(|(key, minutes)| (key, draw_changes(&minutes, mix(mix(seed) ^ key.1))));
        Rushes(changes.filter(|&(_, changes)| changes != 0).collect())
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
        let mut spell = whole.start.saturating_sub(SHORTEST_SPELL_MS)..whole.end + SHORTEST_SPELL_MS;
        for (link, passes) in route {
            let ahead_ms = passes - depart;
            for hour in (spell.start + ahead_ms) / HOUR_MS..=(spell.end + ahead_ms) / HOUR_MS {
                let Some(&changes) = self.0.get(&(link, hour)) else { continue };
                // An hour was judged alone, so its ends may be changes too.
                let changes = changes | 1 | 1 << MINUTES;
                for minute in (0..=MINUTES as Time).filter(|minute| changes >> minute & 1 == 1) {
                    let change = (hour * HOUR_MS + minute * MINUTE_MS).saturating_sub(ahead_ms);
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
        // The clock's half hour must not leave a sliver either, so it gives way.
        let (start, end) = (whole.start.max(spell.start), whole.end.min(spell.end));
        let lacking_ms = SHORTEST_SPELL_MS.saturating_sub(end - start);
        start.saturating_sub(lacking_ms).max(spell.start)..(end + lacking_ms).min(spell.end)
    }
}

/// One division of an hour into steady spells, drawn by its probability (Fearnhead's recursion). Each spell's trips come at
/// random, at a rate whose prior is exponential about the hour's mean.
fn draw_changes(minutes: &[u8], mut draw: u64) -> u64 {
    let mut before = [0.0; MINUTES + 1];
    minutes.iter().for_each(|&minute| before[usize::from(minute) + 1] += 1.0);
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
    let (mut changes, mut end) = (0, MINUTES);
    while end > 0 {
        let mut left = (draw >> 11) as f64 / (1_u64 << 53) as f64;
        let is_drawn = |&start: &usize| {
            left -= shares[end][start];
            left < 0.0
        };
        (end, draw) = ((0..end).find(is_drawn).unwrap_or(0), mix(draw));
        changes |= u64::from(end > 0) << end;
    }
    changes
}
