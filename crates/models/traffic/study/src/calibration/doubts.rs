//! Which kinds of error a demand has, and how far its counts scatter, as the counts themselves show.
//!
//! If only the origins are wrong, a fit that also moves destinations and pairs meets its counts for the wrong reasons, and
//! spoils the other roads. So the doubts are those under which the counts' misses are most likely, by MacKay's updates.

use anyhow::Result;
use rayon::prelude::*;

use super::solver::{CAUSES, Problem, add, dot};
use crate::StopCheck;

/// The work grows with the cube of the counts, so it looks at an even spread of so many.
const MOST_COUNTS: usize = 1000;
const UPDATES: usize = 12;
/// A first doubt weighs as much as so many errors that the counts have shown, and the first scatter as so many counts.
const WEIGHT_OF_A_DOUBT: f64 = 0.5;
const WEIGHT_OF_THE_SCATTER: f64 = 20.0;
/// A count that nothing explains, as from a broken detector, gets a scatter of its own. These are Student's degrees of freedom.
const WEIGHT_OF_THE_REST: f64 = 4.0;

type Matrix = Vec<Vec<f64>>;

pub struct Learnt {
    /// By target: 1, or less for a count that nothing explains.
    pub says: Vec<f64>,
    /// How many times further the counts miss than a sound count would.
    pub scatter: f64,
}

impl Problem {
    pub fn learn_doubts(&mut self, check_stop: StopCheck) -> Result<Learnt> {
        let numbers = self.sample();
        let (misses, terms) = self.misses_and_terms(&numbers);
        let covariance = |kind| self.covariance(kind, &terms, misses.len(), check_stop);
        let covariances = (0..CAUSES).into_par_iter().map(covariance).collect::<Result<Vec<_>>>()?;
        let first = self.doubts.map(|doubt| doubt * doubt);
        // The counts are first distrusted, or the demand would be bent to a wrong one before that stood out.
        let mut squares = Vec::from_iter(misses.iter().map(|miss| miss * miss));
        squares.sort_by(f64::total_cmp);
        let typical = squares.get(squares.len() / 2).copied().unwrap_or(0.0);
        let (mut variances, mut scatter, mut oddities) =
            (first, typical.max(1.0), vec![1.0_f64; numbers.len()]);
        for _ in 0..UPDATES {
            check_stop()?;
            let mut precision = vec![vec![0.0; misses.len()]; misses.len()];
            for (place, row) in precision.iter_mut().enumerate() {
                row[place] = scatter * oddities[place];
                covariances.iter().zip(variances).for_each(|(own, variance)| add(row, variance, &own[place]));
            }
            invert(&mut precision);
            let pulls = times(&precision, &misses);
            // Each variance becomes the sum of its errors' squares, over the number of them that the counts can show.
            for ((variance, first), covariance) in variances.iter_mut().zip(first).zip(&covariances) {
                let squares = *variance * *variance * dot(&pulls, &times(covariance, &pulls));
                let shown = *variance
                    * precision.iter().zip(covariance).map(|(one, other)| dot(one, other)).sum::<f64>();
                *variance = ((squares.max(0.0) + WEIGHT_OF_A_DOUBT * first)
                    / (shown.max(0.0) + WEIGHT_OF_A_DOUBT))
                    .min(1.0);
            }
            let (mut squares, mut shown) = (0.0, 0.0);
            for (place, (oddity, pull)) in oddities.iter_mut().zip(pulls).enumerate() {
                let own = scatter * *oddity;
                let (square, share) = (own * pull * pull, own * precision[place][place]);
                *oddity = ((*oddity * square + WEIGHT_OF_THE_REST) / (share + WEIGHT_OF_THE_REST)).max(1.0);
                (squares, shown) = (squares + scatter * square, shown + share);
            }
            scatter = ((squares + WEIGHT_OF_THE_SCATTER) / (shown + WEIGHT_OF_THE_SCATTER)).max(1.0);
        }
        self.weigh_the_total(&numbers, &oddities);
        let mut says = vec![1.0; self.targets.len()];
        for (&number, oddity) in numbers.iter().zip(oddities) {
            self.targets[number].per_unit /= oddity.sqrt();
            says[number] /= oddity;
        }
        self.doubts = variances.map(f64::sqrt);
        self.targets.iter_mut().filter(|it| it.may_be_wrong).for_each(|it| it.per_unit /= scatter.sqrt());
        Ok(Learnt { says, scatter: scatter.sqrt() })
    }

    /// It is of the counts that were looked at, each by its say, and is as sure as it would be if they were sound.
    fn weigh_the_total(&mut self, numbers: &[usize], oddities: &[f64]) {
        let (mut weights, mut variance) = (vec![0.0; self.targets.len()], f64::MIN_POSITIVE);
        for (&number, oddity) in numbers.iter().zip(oddities) {
            weights[number] = self.targets[number].in_total / oddity;
            let doubt = weights[number] / self.targets[number].per_unit;
            variance += doubt * doubt;
        }
        self.targets.iter_mut().zip(weights).for_each(|(it, weight)| it.in_total = weight / variance.sqrt());
    }

    /// The numbers of some targets that are fitted counts.
    fn sample(&self) -> Vec<usize> {
        let is_fitted =
            |&number: &usize| self.targets[number].may_be_wrong && self.targets[number].per_unit > 0.0;
        let fitted = Vec::from_iter((0..self.targets.len()).filter(is_fitted));
        let count = fitted.len().min(MOST_COUNTS);
        (0..count).map(|place| fitted[place * fitted.len() / count]).collect()
    }

    /// With the demand unchanged, and in each count's own units.
    fn misses_and_terms(&self, numbers: &[usize]) -> (Vec<f64>, Vec<([u32; 2], f64)>) {
        let (mut places, mut misses) = (vec![None; self.targets.len()], Vec::new());
        for (place, &number) in numbers.iter().enumerate() {
            let target = self.targets[number];
            places[number] = Some((place, target.per_unit));
            misses.push(target.value * target.per_unit);
        }
        let term = |&([cell, target], amount): &([u32; 2], f32)| {
            let (place, per_unit) = places[target as usize]?;
            misses[place] -= f64::from(amount) * per_unit;
            Some(([cell, place as u32], f64::from(amount) * per_unit))
        };
        let terms = self.terms.iter().filter_map(term).collect();
        (misses, terms)
    }

    /// Of the counts, if each cause of this kind has a variance of 1.
    fn covariance(
        &self,
        kind: usize,
        terms: &[([u32; 2], f64)],
        counts: usize,
        check_stop: StopCheck,
    ) -> Result<Matrix> {
        let of_cause =
            |&([cell, count], amount): &([u32; 2], f64)| ([self.causes[cell as usize][kind], count], amount);
        let mut terms = Vec::from_iter(terms.iter().map(of_cause));
        terms.sort_by_key(|&(key, _)| key);
        let mut covariance = vec![vec![0.0; counts]; counts];
        for own in terms.chunk_by(|one, next| one.0[0] == next.0[0]) {
            check_stop()?;
            let by_count = own.chunk_by(|one, next| one.0 == next.0);
            let sums = Vec::from_iter(
                by_count.map(|alike| (alike[0].0[1] as usize, alike.iter().map(|it| it.1).sum::<f64>())),
            );
            for &(row, amount) in &sums {
                sums.iter().for_each(|&(column, other)| covariance[row][column] += amount * other);
            }
        }
        Ok(covariance)
    }
}

fn times(matrix: &Matrix, vector: &[f64]) -> Vec<f64> {
    matrix.iter().map(|row| dot(row, vector)).collect()
}

/// By Gauss and Jordan, in a fixed order. A library's blocks and fused products would give other bits on other machines.
fn invert(positive_definite: &mut Matrix) {
    for place in 0..positive_definite.len() {
        let mut pivot = std::mem::take(&mut positive_definite[place]);
        let divisor = std::mem::replace(&mut pivot[place], 1.0);
        pivot.iter_mut().for_each(|cell| *cell /= divisor);
        for row in positive_definite.iter_mut().filter(|row| !row.is_empty()) {
            let factor = std::mem::take(&mut row[place]);
            add(row, -factor, &pivot);
        }
        positive_definite[place] = pivot;
    }
}

#[cfg(test)]
mod tests {
    use tidewarp::hash::mix;

    use super::super::solver::Target;
    use super::*;

    /// The origins of 40 zones are out by 30%, and each of 60 counts sees a tenth of the pairs. One detector is broken.
    #[test]
    fn errors_of_origins_are_not_put_down_to_destinations() {
        let truth = |cell: u32| if mix((cell / 40).into()).is_multiple_of(2) { 1.3 } else { 0.7 };
        let pairs = (0..1600_u32).flat_map(|cell| (0..60).map(move |count| [cell, count]));
        let seen = pairs.filter(|&[cell, count]| mix((cell * 60 + count).into()).is_multiple_of(10));
        let terms = Vec::from_iter(seen.map(|pair| (pair, 10.0)));
        let mut targets = vec![Target { value: 0.0, per_unit: 1.0, may_be_wrong: true, in_total: 1.0 }; 60];
        terms.iter().for_each(|&([cell, count], _)| targets[count as usize].value += 10.0 * truth(cell));
        targets[0].value /= 2.0;
        let mut problem = Problem {
            terms: terms.into(),
            targets,
            shares: (60, Vec::new()),
            causes: (0..1600)
                .map(|cell| [0, 1, 2, 3, 4, 5, 6 + cell / 40, 46 + cell % 40, 86 + cell])
                .collect(),
            kinds: (0..6).chain([6; 40]).chain([7; 40]).chain([8; 1600]).collect(),
            doubts: [0.1; CAUSES],
            own_doubts: Vec::new(),
            most_change: 0.5,
        };
        let error = |problem: &Problem| {
            (0..)
                .zip(problem.solve(&|| Ok(())).unwrap())
                .map(|(cell, it)| (it - truth(cell)).abs())
                .sum::<f64>()
                / 1600.0
        };
        let before = error(&problem);
        problem.learn_doubts(&|| Ok(())).unwrap();
        let after = error(&problem);
        assert!(before > 0.1 && after < 0.03, "{before} to {after}");
    }
}
