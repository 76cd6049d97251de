//! The factors on cells of demand that best meet some targets, and change the demand least.
//!
//! Its floats are only added, multiplied, divided and rooted, in a fixed order, so every machine finds the same.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::Result;

use crate::StopCheck;

use tidewarp::hash::mix;

/// Of each cell's change.
pub const CAUSES: usize = 9;
/// Beyond so many of its units, a count that is not met pulls no harder. It may be wrong, or the network may.
const LARGEST_PULL: f64 = 2.0;
const MOST_STEPS: usize = 1500;
const REMEMBERED_STEPS: usize = 8;
/// The search ends once ten steps gain less than this share.
const LEAST_GAIN: f64 = 1e-4;
const PROBES: u64 = 8;

#[derive(Clone, Copy)]
pub struct Target {
    pub value: f64,
    /// One over the miss that would be no surprise.
    pub per_unit: f64,
    pub may_be_wrong: bool,
    /// What its miss adds to that of all the counts together. Wrong routes cancel there, so that is held closely.
    pub in_total: f64,
}

impl Target {
    pub fn cost_and_pull(&self, sum: f64) -> [f64; 2] {
        let miss = (sum - self.value) * self.per_unit;
        let easing =
            if self.may_be_wrong { (1.0 + miss * miss / (LARGEST_PULL * LARGEST_PULL)).sqrt() } else { 1.0 };
        [miss * miss / (1.0 + easing), miss / easing * self.per_unit]
    }
}

#[derive(Clone)]
pub struct Problem {
    /// A cell, a target, and what the first adds to the second with a factor of 1.
    pub terms: Arc<[([u32; 2], f32)]>,
    pub targets: Vec<Target>,
    /// From this one on, some targets are to keep these shares of their sum.
    pub shares: (usize, Vec<f64>),
    /// A cell's change is the sum of its causes, each in units of its doubt.
    pub causes: Arc<[[u32; CAUSES]]>,
    /// By cause, its place in those arrays.
    pub kinds: Vec<u8>,
    /// By kind.
    pub doubts: [f64; CAUSES],
    /// By cell, the doubt of a cause that it shares with no other. It is empty unless cells are free to meet the counts singly.
    pub own_doubts: Vec<f64>,
    pub most_change: f64,
}

impl Problem {
    /// Gives each cell's factor.
    pub fn solve(&self, check_stop: StopCheck) -> Result<Vec<f64>> {
        self.solve_within(MOST_STEPS, check_stop)
    }

    pub fn solve_within(&self, steps: usize, check_stop: StopCheck) -> Result<Vec<f64>> {
        let mut causes = vec![0.0; self.kinds.len() + self.own_doubts.len()];
        minimise(&mut causes, &self.scales(), |causes| self.cost(causes), steps, check_stop)?;
        Ok(self.factors(&causes).into_iter().map(|[factor, _]| factor).collect())
    }

    /// Each with its slope. They come ever nearer to their bounds, and never reach them.
    fn factors(&self, causes: &[f64]) -> Vec<[f64; 2]> {
        let factor = |(cell, shared): (usize, &[u32; CAUSES])| {
            let own = self.own_doubts.get(cell).map_or(0.0, |doubt| doubt * causes[self.kinds.len() + cell]);
            let change = own
                + shared
                    .iter()
                    .zip(self.doubts)
                    .map(|(&cause, doubt)| causes[cause as usize] * doubt)
                    .sum::<f64>();
            let nearness = (change / self.most_change) * (change / self.most_change);
            let shrinking = 1.0 / (1.0 + nearness * nearness).sqrt().sqrt();
            [1.0 + change * shrinking, shrinking / (1.0 + nearness * nearness)]
        };
        self.causes.iter().enumerate().map(factor).collect()
    }

    /// What each target comes to.
    pub fn sums(&self, factor: impl Fn(usize) -> f64) -> Vec<f64> {
        let mut sums = vec![0.0; self.targets.len()];
        for &([cell, target], amount) in &*self.terms {
            sums[target as usize] += f64::from(amount) * factor(cell as usize);
        }
        sums
    }

    /// And its gradient.
    fn cost(&self, causes: &[f64]) -> (f64, Vec<f64>) {
        let factors = self.factors(causes);
        let mut sums = self.sums(|cell| factors[cell][0]);
        let (first, shares) = &self.shares;
        let all: f64 = sums[*first..][..shares.len()].iter().sum();
        sums[*first..].iter_mut().zip(shares).for_each(|(sum, share)| *sum -= share * all);
        let total: f64 = sums.iter().zip(&self.targets).map(|(sum, it)| it.in_total * (sum - it.value)).sum();
        let mut cost = (dot(causes, causes) + total * total) / 2.0;
        let pull = |(&sum, target): (&f64, &Target)| {
            let [own, pull] = target.cost_and_pull(sum);
            cost += own;
            pull + total * target.in_total
        };
        let pulls = sums.iter().zip(&self.targets).map(pull).collect();
        let gradient = self.on_causes(pulls, &factors);
        (cost, gradient.iter().zip(causes).map(|(pull, cause)| pull + cause).collect())
    }

    /// What pulls on the targets come to.
    fn on_causes(&self, mut pulls: Vec<f64>, factors: &[[f64; 2]]) -> Vec<f64> {
        let (first, shares) = &self.shares;
        let on_all = dot(&pulls[*first..], shares);
        pulls[*first..][..shares.len()].iter_mut().for_each(|pull| *pull -= on_all);
        let (mut on_cells, mut on_causes) = (vec![0.0; factors.len()], vec![0.0; self.kinds.len()]);
        for &([cell, target], amount) in &*self.terms {
            on_cells[cell as usize] += f64::from(amount) * pulls[target as usize];
        }
        for ((causes, pull), [_, slope]) in self.causes.iter().zip(&on_cells).zip(factors) {
            causes.iter().for_each(|&cause| on_causes[cause as usize] += pull * slope);
        }
        let shared =
            on_causes.iter().zip(&self.kinds).map(|(pull, &kind)| pull * self.doubts[usize::from(kind)]);
        let own = self.own_doubts.iter().zip(on_cells).zip(factors);
        shared.chain(own.map(|((doubt, pull), [_, slope])| doubt * pull * slope)).collect()
    }

    /// One over the cost's curvature along each cause, from pulls with random signs. They differ a millionfold.
    fn scales(&self) -> Vec<f64> {
        let (unchanged, mut curvatures) =
            (vec![[1.0; 2]; self.causes.len()], vec![1.0; self.kinds.len() + self.own_doubts.len()]);
        for probe in 0..PROBES {
            let pull = |(target, number): (&Target, u64)| {
                target.per_unit * (2.0 * (mix(number * PROBES + probe) % 2) as f64 - 1.0)
            };
            let pulls = self.on_causes(self.targets.iter().zip(0..).map(pull).collect(), &unchanged);
            curvatures.iter_mut().zip(pulls).for_each(|(sum, pull)| *sum += pull * pull / PROBES as f64);
        }
        let pulls = self.on_causes(self.targets.iter().map(|it| it.in_total).collect(), &unchanged);
        curvatures.iter_mut().zip(pulls).for_each(|(sum, pull)| *sum += pull * pull);
        curvatures.into_iter().map(f64::recip).collect()
    }
}

pub fn dot(one: &[f64], other: &[f64]) -> f64 {
    one.iter().zip(other).map(|(a, b)| a * b).sum()
}

pub fn add(to: &mut [f64], times: f64, other: &[f64]) {
    to.iter_mut().zip(other).for_each(|(sum, part)| *sum += times * part);
}

/// By limited-memory BFGS, halving each step until it gains.
fn minimise(
    point: &mut Vec<f64>,
    scales: &[f64],
    cost_at: impl Fn(&[f64]) -> (f64, Vec<f64>),
    most_steps: usize,
    check_stop: StopCheck,
) -> Result<()> {
    let ((mut cost, mut gradient), mut costs) = (cost_at(point), Vec::new());
    // Each step, the change that it made in the gradient, and their product.
    let mut history = VecDeque::<(Vec<f64>, Vec<f64>, f64)>::new();
    while costs.len() < most_steps
        && costs.iter().rev().nth(9).is_none_or(|before| before - cost > LEAST_GAIN * cost)
    {
        check_stop()?;
        let mut uphill = gradient.clone();
        let along = Vec::from_iter(history.iter().rev().map(|(step, change, product)| {
            let along = dot(step, &uphill) / product;
            add(&mut uphill, -along, change);
            along
        }));
        let size = history.back().map_or(0.1, |(_, change, product)| {
            product / change.iter().zip(scales).map(|(change, scale)| change * change * scale).sum::<f64>()
        });
        uphill.iter_mut().zip(scales).for_each(|(part, scale)| *part *= size * scale);
        for ((step, change, product), along) in history.iter().zip(along.into_iter().rev()) {
            let back = dot(change, &uphill) / product;
            add(&mut uphill, along - back, step);
        }
        let attempt = |halvings: u32| {
            let (length, mut next) = (1.0 / f64::from(1 << halvings), point.clone());
            add(&mut next, -length, &uphill);
            let found = cost_at(&next);
            (found.0 < cost - 1e-4 * length * dot(&gradient, &uphill)).then_some((next, found))
        };
        let Some((next, (next_cost, next_gradient))) = (0..20).find_map(attempt) else { break };
        let (mut step, mut change) = (next.clone(), next_gradient.clone());
        add(&mut step, -1.0, point);
        add(&mut change, -1.0, &gradient);
        let product = dot(&step, &change);
        history.extend((product > 0.0).then_some((step, change, product)));
        history.drain(..history.len().saturating_sub(REMEMBERED_STEPS));
        costs.push(cost);
        (*point, cost, gradient) = (next, next_cost, next_gradient);
    }
    Ok(())
}
