//! Time that is shared out among the links that cause it.

use std::collections::VecDeque;
use std::ops::Range;

use tidewarp_model::Time;

/// Smaller shares go to the other causes, or in a gridlock every link would have a share in every delay.
const LEAST_SHARE: f64 = 1e-3;

/// Milliseconds by the link that is their cause. The one that added to them most recently is last.
#[derive(Default)]
pub struct Blame(Vec<(u32, f64)>);

impl Blame {
    pub fn of(link: u32, ms: f64) -> Self {
        Self(vec![(link, ms)])
    }

    pub fn parts(&self) -> &[(u32, f64)] {
        &self.0
    }

    pub fn total(&self) -> f64 {
        self.0.iter().map(|part| part.1).sum()
    }

    pub fn add_to(&mut self, link: u32, ms: f64) {
        if ms > 0.0 {
            let before_ms = self.0.extract_if(.., |part| part.0 == link).next().map_or(0.0, |part| part.1);
            self.0.push((link, before_ms + ms));
        }
    }

    /// Adds so much, in the proportions of `like`.
    pub fn add(&mut self, like: &Self, ms: f64) {
        let least_ms = LEAST_SHARE * like.0.iter().map(|part| part.1).fold(0.0, f64::max);
        let kept = || like.0.iter().filter(|part| part.1 > least_ms);
        let scale = ms / kept().map(|part| part.1).sum::<f64>();
        kept().for_each(|&(link, part)| self.add_to(link, scale * part));
    }

    /// Takes so much in the proportions of `like`, but from no link more than it has.
    pub fn take(&mut self, like: &Self, ms: f64) {
        let scale = ms.max(0.0) / like.total();
        for &(link, part) in &like.0 {
            self.0.iter_mut().filter(|own| own.0 == link).for_each(|own| own.1 -= scale * part);
        }
        self.0.retain(|part| part.1 > 0.0);
    }

    pub fn scale_to(&mut self, ms: f64) {
        let scale = ms / self.total();
        self.0.iter_mut().for_each(|part| part.1 *= scale);
    }

    /// The most recent causes lose theirs first.
    pub fn cut_to(&mut self, mut ms: f64) {
        self.0.retain_mut(|part| {
            part.1 = part.1.min(ms);
            ms -= part.1;
            part.1 > 0.0
        });
    }
}

/// Periods and their causes, in order. No two overlap.
#[derive(Default)]
pub struct Spells(VecDeque<(Range<Time>, Blame)>);

impl Spells {
    pub fn end(&self) -> Time {
        self.0.back().map_or(0, |last| last.0.end)
    }

    /// Adds as much of the period as follows the others.
    pub fn push(&mut self, period: Range<Time>, causes: &Blame) {
        let period = period.start.max(self.end())..period.end;
        if !period.is_empty() {
            self.0.push_back((period, Blame(causes.0.clone())));
        }
    }

    pub fn forget_before(&mut self, time: Time) {
        while self.0.pop_front_if(|first| first.0.end <= time).is_some() {}
    }

    pub fn within(&self, period: &Range<Time>) -> Blame {
        let (mut sum, first) = (Blame::default(), self.0.partition_point(|it| it.0.end <= period.start));
        for (spell, causes) in self.0.range(first..).take_while(|it| it.0.start < period.end) {
            sum.add(causes, overlap_ms(spell, period));
        }
        sum
    }
}

pub fn overlap_ms(one: &Range<Time>, other: &Range<Time>) -> f64 {
    one.end.min(other.end).saturating_sub(one.start.max(other.start)) as f64
}
