//! How free single cells are to meet the counts, as trials on roads that are left out show.
//!
//! Shared causes cannot express a demand that is wrong in many small ways, and the counts' misses then pass for scatter.
//! Free cells meet those counts, which helps the other roads if the demand was at fault, and harms them if the routes were.

use std::collections::BTreeSet;

use anyhow::Result;
use rayon::prelude::*;

use super::solver::{Problem, Target};
use crate::StopCheck;

/// What [`Problem::own_doubts`] are multiplied by. With more than the last, nearly every cell goes to its bound.
const FREEDOMS: [f64; 2] = [0.3, 1.0];
const FOLDS: usize = 5;
/// A trial need only tell freedoms apart, and there may be fifteen.
const STEPS_OF_A_TRIAL: usize = 300;
/// Fewer roads cannot show a gain.
const FEWEST_ROADS: usize = 20;
/// A freedom must gain so many standard errors over none, and then so many over a smaller one.
const CLEAR_GAINS: [f64; 2] = [2.0, 1.0];

impl Problem {
    /// `roads` names the road of each count, and `doubts` are the cells' own at a freedom of 1. Gives the freedom.
    pub fn free_cells(&mut self, roads: &[u64], doubts: &[f64], check_stop: StopCheck) -> Result<f64> {
        let fitted = roads.iter().zip(&self.targets).filter(|(_, target)| target.per_unit > 0.0);
        let fitted = Vec::from_iter(BTreeSet::from_iter(fitted.map(|(&road, _)| road)));
        if fitted.len() < FEWEST_ROADS {
            return Ok(0.0);
        }
        let places = Vec::from_iter(roads.iter().map(|road| fitted.binary_search(road).ok()));
        let own_doubts =
            |freedom: f64| doubts.iter().filter(move |_| freedom > 0.0).map(move |it| freedom * it);
        let trial = |freedom: f64| {
            Self { own_doubts: own_doubts(freedom).collect(), ..self.clone() }.misses_when_left_out(
                &places,
                fitted.len(),
                check_stop,
            )
        };
        let (mut chosen, mut misses) = (0.0, trial(0.0)?);
        for freedom in FREEDOMS {
            let own = trial(freedom)?;
            let gain = standard_errors(Vec::from_iter(misses.iter().zip(&own).map(|(was, is)| was - is)));
            if gain > CLEAR_GAINS[usize::from(chosen > 0.0)] {
                (chosen, misses) = (freedom, own);
            } else if gain.is_nan() || gain <= 0.0 {
                break;
            }
        }
        self.own_doubts = own_doubts(chosen).collect();
        Ok(chosen)
    }

    /// For each road, the cost of its counts under a fit that did not see them. `places` has each count's road.
    fn misses_when_left_out(
        &self,
        places: &[Option<usize>],
        roads: usize,
        check_stop: StopCheck,
    ) -> Result<Vec<f64>> {
        let sums_without = |fold: usize| {
            let mut rest = self.clone();
            for (target, _) in
                rest.targets.iter_mut().zip(places).filter(|(_, at)| at.is_some_and(|at| at % FOLDS == fold))
            {
                *target = Target { per_unit: 0.0, in_total: 0.0, ..*target };
            }
            rest.solve_within(STEPS_OF_A_TRIAL, check_stop).map(|factors| self.sums(|cell| factors[cell]))
        };
        let sums = (0..FOLDS).into_par_iter().map(sums_without).collect::<Result<Vec<_>>>()?;
        let mut misses = vec![0.0; roads];
        for (count, place) in places.iter().enumerate().filter_map(|(count, &place)| Some((count, place?))) {
            misses[place] += self.targets[count].cost_and_pull(sums[place % FOLDS][count])[0];
        }
        Ok(misses)
    }
}

/// Their mean, in its standard errors.
fn standard_errors(gains: Vec<f64>) -> f64 {
    let count = gains.len() as f64;
    let mean = gains.iter().sum::<f64>() / count;
    let variance = gains.iter().map(|gain| (gain - mean) * (gain - mean)).sum::<f64>() / (count - 1.0);
    mean / (variance / count).sqrt()
}

#[cfg(test)]
mod tests {
    use tidewarp::hash::mix;

    use super::super::solver::CAUSES;
    use super::*;

    /// Each of 60 cells passes three counted roads of its own. `counted` says how many pass each, for the 100 that are modelled.
    fn freedom_for(counted: impl Fn(u32, u32) -> f64) -> f64 {
        let terms = (0..180).map(|road| ([road / 3, road], 100.0));
        let target = |road| Target {
            value: counted(road / 3, road),
            per_unit: 0.05,
            may_be_wrong: true,
            in_total: 0.0,
        };
        let mut problem = Problem {
            terms: terms.collect(),
            targets: (0..180).map(target).collect(),
            shares: (180, Vec::new()),
            causes: vec![[0; CAUSES]; 60].into(),
            kinds: vec![0],
            doubts: [0.01; CAUSES],
            own_doubts: Vec::new(),
            most_change: 0.5,
        };
        let roads = Vec::from_iter((0..180).map(mix));
        problem.free_cells(&roads, &[1.0; 60], &|| Ok(())).unwrap()
    }

    #[test]
    fn cells_are_freed_if_they_are_at_fault_and_not_if_the_roads_are() {
        for seed in 0..10 {
            let drawn = |what: u32| 70.0 + (mix(seed << 10 | u64::from(what)) % 61) as f64;
            assert!(freedom_for(|cell, _| drawn(cell)) > 0.0, "{seed}");
            assert_eq!(freedom_for(|_, road| drawn(road)), 0.0, "{seed}");
        }
    }
}
