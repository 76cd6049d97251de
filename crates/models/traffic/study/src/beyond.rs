//! The guard for the bottlenecks beyond a region: which of their queues a project changes, and which only swing.
//! `journal/regions.md` has the cases.

use std::collections::{BTreeMap, BTreeSet};

use crate::interval::{CONFIDENCE, Confidence, mean};

/// A sum over many queues counts from so many standard errors, however few the seeds are. A false alarm only costs a larger region.
const MOST_ERRORS: f64 = 3.0;
/// Queues that were agreed on by chance point either way, so their sum is seldom over so many times the root of their squares.
const CHANCE_DEVIATIONS: f64 = 2.0;

/// For links beyond a region, each with the intersection at its end: how many more hours its queue takes than in the study.
#[derive(Clone, Default)]
pub struct Strains(BTreeMap<[u32; 2], f64>);

impl Strains {
    /// From the rows of an [`tidewarp_assign::Examination`].
    pub fn of(rows: &[[u64; 4]], expansion: f64) -> Self {
        let hours = |&[link, to, more_ms, less_ms]: &[u64; 4]| {
            ([link as u32, to as u32], expansion * (more_ms as f64 - less_ms as f64) / 3.6e6)
        };
        Self(rows.iter().map(hours).collect())
    }
}

/// The hours that would be saved in a queue, or in several, under each seed.
struct Saving(Vec<f64>);

impl Saving {
    fn mean(&self) -> f64 {
        mean(self.0.iter().copied())
    }

    fn passes(&self, confidence: &Confidence) -> bool {
        confidence.interval(self.0.iter().copied()).excludes_zero()
    }

    /// How many standard errors its mean is from zero.
    fn sureness(&self) -> f64 {
        let (seeds, mean) = (self.0.len() as f64, self.mean());
        let squares: f64 = self.0.iter().map(|hours| (hours - mean).powi(2)).sum();
        mean.abs() / (squares / (seeds * (seeds - 1.0))).sqrt().max(f64::MIN_POSITIVE)
    }
}

/// The queues beyond a region that a project changes by more than the seeds differ: the intersection at the end of each, and
/// the hours that would be saved there. The largest come last.
#[derive(Default)]
pub struct Beyond(Vec<(u32, f64)>);

impl Beyond {
    /// Given the base's and the project's under each seed.
    ///
    /// Among thousands of queues that only swing, the seeds agree on dozens by chance. So to count by itself, one must also be larger
    /// than any on which they disagree, or else so sure that few such can be chance (Benjamini and Hochberg, 1995). The rest may
    /// still count together, since traffic that is spread over many queues shows only in their sum.
    pub fn of(seeds: &[[&Strains; 2]]) -> Self {
        let by_seed = |link: &[u32; 2]| {
            let hours = |strains: &Strains| strains.0.get(link).copied().unwrap_or(0.0);
            (link[1], Saving(seeds.iter().map(|[base, project]| hours(base) - hours(project)).collect()))
        };
        let links = BTreeSet::from_iter(seeds.iter().flatten().flat_map(|strains| strains.0.keys()));
        let all = Vec::from_iter(links.into_iter().map(by_seed).filter(|it| it.1.mean() != 0.0));
        if all.is_empty() {
            return Self::default();
        }
        let among = |count: usize| {
            Confidence::new(1.0 - (1.0 - CONFIDENCE) * count.max(1) as f64 / all.len() as f64, seeds.len())
        };
        let (agreed, mut count) = (among(all.len()), all.len());
        while let sure = among(count)
            && let fewer = all.iter().filter(|it| it.1.passes(&sure)).count()
            && fewer < count
        {
            count = fewer;
        }
        let (sure, swinging) = (among(count), all.iter().filter(|it| !it.1.passes(&agreed)));
        let swing = swinging.map(|it| it.1.mean().abs()).fold(0.0, f64::max);
        let (mut counted, mut rest): (Vec<_>, Vec<_>) =
            all.iter().partition(|(_, it)| it.passes(&sure) || it.passes(&agreed) && it.mean().abs() > swing);

        // The surest stand for the sum, so that the next region need not take in every queue that swings.
        let mut left = sum_that_counts(&rest, &agreed, seeds.len());
        rest.retain(|it| it.1.mean() * left > 0.0);
        rest.sort_by(|one, other| other.1.sureness().total_cmp(&one.1.sureness()));
        for queue in rest {
            if queue.1.mean() * left > 0.0 {
                left -= queue.1.mean();
                counted.push(queue);
            }
        }
        let mut savings = Vec::from_iter(counted.into_iter().map(|(end, it)| (*end, it.mean())));
        savings.sort_by(|one, other| one.1.abs().total_cmp(&other.1.abs()));
        Self(savings)
    }

    pub fn hours_saved(&self) -> f64 {
        self.0.iter().fold(0.0, |sum, it| sum + it.1)
    }

    /// All but the least, which come to no more than so many hours.
    pub fn worst(&self, slight_hours: f64) -> impl Iterator<Item = u32> {
        let running = self.0.iter().scan(0.0, |sum, &(end, hours)| {
            *sum += hours.abs();
            Some((end, *sum))
        });
        running.filter(move |&(_, sum)| sum > slight_hours).map(|(end, _)| end)
    }
}

/// What these queues save together, or 0 if chance could have given that. A few that swing widely can hide the sum of all, so
/// that of the `agreed` ones is tested too.
fn sum_that_counts(queues: &[&(u32, Saving)], agreed: &Confidence, seeds: usize) -> f64 {
    let all = Saving((0..seeds).map(|seed| queues.iter().map(|it| it.1.0[seed]).sum()).collect());
    if all.passes(agreed) || all.sureness() > MOST_ERRORS {
        return all.mean();
    }
    let means = queues.iter().filter(|it| it.1.passes(agreed)).map(|it| it.1.mean());
    let (sum, squares) = (means.clone().sum::<f64>(), means.map(|hours| hours * hours).sum::<f64>());
    if sum.abs() > CHANCE_DEVIATIONS * squares.sqrt() { sum } else { 0.0 }
}

#[cfg(test)]
mod tests {
    use tidewarp_model::hash::mix;

    use super::*;

    /// Each real queue has its end, its saving and how far that swings. So many others only swing, by up to an hour, and with them one
    /// by up to ten.
    fn beyond(draw: u64, seeds: u64, others: u32, real: &[(u32, f64, f64)]) -> Beyond {
        let luck = |seed: u64, link: u32| {
            (mix(mix(draw << 8 | seed) ^ u64::from(link)) % 2001) as f64 / 1000.0 - 1.0
        };
        let swinging = (1000..1000 + others).map(|link| (link, 0.0, if link == 1000 { 10.0 } else { 1.0 }));
        let links = swinging.chain(real.iter().copied());
        let of_seed = |seed| {
            Strains(
                links
                    .clone()
                    .map(|(link, hours, swing)| ([link; 2], hours + swing * luck(seed, link)))
                    .collect(),
            )
        };
        let (bases, project) = (Vec::from_iter((0..seeds).map(of_seed)), Strains::default());
        Beyond::of(&Vec::from_iter(bases.iter().map(|base| [base, &project])))
    }

    #[test]
    fn few_chance_agreements_count_and_a_large_or_a_sure_change_always_does() {
        let mut by_chance = Vec::from_iter((0..20).map(|draw| beyond(draw, 5, 2000, &[]).0.len()));
        by_chance.sort_unstable();
        assert!(by_chance[10] < 15, "{by_chance:?}, where the seeds agree on about 100");
        for draw in 0..20 {
            assert!(beyond(draw, 5, 2000, &[(1, 0.5, 0.01)]).0.iter().any(|it| it.0 == 1));
            assert!(beyond(draw, 2, 2000, &[(2, 30.0, 1.0)]).0.iter().any(|it| it.0 == 2));
        }
    }

    #[test]
    fn many_queues_count_together_though_none_would_by_itself() {
        let spread = Vec::from_iter((0..100).map(|link| (link, -3.0, 12.0)));
        for (draw, seeds, others) in (0..20).flat_map(|draw| [(draw, 5, 0), (draw, 5, 2000)]) {
            let hours = beyond(draw, seeds, others, &spread).hours_saved();
            assert!((-450.0..-150.0).contains(&hours), "{hours} for -300, in draw {draw} among {others}");
        }
    }
}
