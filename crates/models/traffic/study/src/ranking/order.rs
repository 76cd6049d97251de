//! The order of projects, and how sure it is.

use serde::{Deserialize, Serialize};

use super::Ranking;
use crate::interval::Interval;
use crate::rounds::Figure;

/// A figure is close enough for a ranking once its margin is under this share of it.
const CLOSE_SHARE: f64 = 0.2;
/// Nobody chooses between two projects for less than this share of the best one's figure.
const SLIGHT_SHARE: f64 = 0.01;

/// What projects are put in order by.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Measure {
    Hours,
    HoursPerCost,
}

pub struct Order {
    /// Each project's, if it has one yet.
    figures: Vec<Option<Interval>>,
    /// Whether each can be relied on. One from gridlock may be of any size.
    are_sound: Vec<bool>,
}

impl Order {
    pub fn of(ranking: &Ranking, all: &[Option<Figure>]) -> Self {
        let figures = ranking.projects.iter().zip(all).map(|(project, figure)| {
            let saved = figure.as_ref()?.saved;
            match ranking.by {
                Measure::Hours => Some(saved),
                Measure::HoursPerCost => per_cost(saved, project.cost),
            }
        });
        let is_sound = |figure: &Option<Figure>| figure.is_some_and(|it| it.is_sound);
        Self { figures: figures.collect(), are_sound: all.iter().map(is_sound).collect() }
    }

    /// Equal ones stay in the user's order, and those with no figure come last.
    pub fn best_first(&self) -> Vec<usize> {
        let mean = |project: usize| self.figures[project].map_or(f64::MIN, |figure| figure.mean + 0.0);
        let mut projects = Vec::from_iter(0..self.figures.len());
        projects.sort_by(|&one, &other| mean(other).total_cmp(&mean(one)));
        projects
    }

    /// The best and the worst place, from 1, that a project can have if every figure is within its interval.
    pub fn places(&self, project: usize) -> [usize; 2] {
        let Some(own) = self.figures[project] else { return [1, self.figures.len()] };
        let better = self.figures.iter().flatten().filter(|other| other.low > own.high).count();
        let worse = self.figures.iter().flatten().filter(|other| other.high < own.low).count();
        [1 + better, self.figures.len() - worse]
    }

    /// Whether a narrower interval for this project would tell its user nothing, by the figures that there are.
    pub fn is_clear(&self, project: usize) -> bool {
        let sound =
            self.figures.iter().zip(&self.are_sound).filter_map(|(figure, &is)| figure.filter(|_| is));
        let best = sound.map(|figure| figure.low).fold(0.0, f64::max);
        let [first, last] = self.places(project);
        let unknown = self.figures.iter().filter(|it| it.is_none()).count();
        self.figures[project].is_some_and(|own| {
            own.margin() <= SLIGHT_SHARE * best
                || first + unknown == last && own.margin() <= CLOSE_SHARE * own.mean.abs()
        })
    }
}

pub fn per_cost(Interval { mean, low, high }: Interval, cost: Option<f64>) -> Option<Interval> {
    let cost = cost.filter(|&cost| cost > 0.0)?;
    Some(Interval { mean: mean / cost, low: low / cost, high: high / cost })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_overlapping_or_loose_figures_that_matter_are_in_doubt() {
        let figures = [(500.0, 50.0), (1000.0, 100.0), (450.0, 20.0), (100.0, 40.0), (1.0, 5.0), (2.0, 5.0)];
        let around =
            |(mean, margin): (f64, f64)| Some(Interval { mean, low: mean - margin, high: mean + margin });
        let mut order = Order { figures: figures.map(around).into(), are_sound: vec![true; 6] };
        assert_eq!(order.best_first(), [1, 0, 2, 3, 5, 4]);
        let projects = [0, 1, 2, 3, 4, 5];
        assert_eq!(projects.map(|it| order.places(it)), [[2, 3], [1, 1], [2, 3], [4, 4], [5, 6], [5, 6]]);
        assert_eq!(projects.map(|it| order.is_clear(it)), [false, true, false, false, true, true]);
        order.are_sound[1] = false;
        assert!(!order.is_clear(4) && !order.is_clear(5));
    }
}
