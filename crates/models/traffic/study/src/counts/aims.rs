//! What a calibration aims at. Each road's traffic weighs once, however many days or rows have counted it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewarp_traffic::rules::Classes;

use super::tally::{cover, means_over_days};
use super::{Count, Flow, grouped};

/// Of three days or more, one that is so many times the middle one or less by as much is put down to its detector.
const ODD_DAY: f64 = 1.5;
/// So is one with only a few vehicles, that are no more than this part of the busiest day's.
const DEAD_DAY: f64 = 0.05;
/// So many vehicles are chance, on a quiet road.
const CHANCE: f64 = 20.0;
/// A count of all vehicles may have a few that are of no class.
const UNCLASSED: f64 = 0.03;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Aim {
    pub vehicles: f64,
    pub weight: f64,
}

/// One row for each road and period is given the mean of its days, and the others no weight. Nor has a count of all
/// vehicles any, if counts of `all` the classes add up to it.
pub fn settle(counts: &mut [Count], all: Classes) {
    let line = |count: &Count| count.screenline.clone().filter(|_| count.link_id.is_empty());
    let fitted = counts.iter().filter(|count| count.is_fitted());
    // A day counts in the mean as far as it is trusted.
    let by_trust = |count: &Count| Count { days: count.days * count.weight, ..count.clone() };
    let flows = Vec::from_iter(fitted.map(|count| Flow { count: by_trust(count), modelled: 0.0 }));
    let mut means = BTreeMap::new();
    for of_road in grouped(&flows, |flow| (flow.count.subject().0, line(&flow.count))) {
        let classes = grouped(of_road, |flow| flow.count.subject().1);
        let classes = Vec::from_iter(classes.map(|rows| means_over_days(without_odd_days(rows))));
        for Flow { count, .. } in classes.iter().flatten().filter(|it| !is_a_sum(&it.count, &classes, all)) {
            let (key, aim) = (count.times(), Aim { vehicles: count.vehicles, weight: count.weight });
            means.insert((count.subject(), line(count), key.start, key.end), aim);
        }
    }
    for count in counts.iter_mut().filter(|count| count.is_fitted()) {
        let aim = means.remove(&(count.subject(), line(count), count.times().start, count.times().end));
        count.aim = aim.or(Some(Aim { vehicles: count.vehicles, weight: 0.0 }));
    }
}

fn without_odd_days(rows: Vec<&Flow>) -> impl Iterator<Item = &Flow> {
    grouped(rows, |flow| (flow.count.times().start, flow.count.times().end)).flat_map(|mut days| {
        days.sort_by(|one, other| one.count.vehicles.total_cmp(&other.count.vehicles));
        // A detector may be dead for most of the days.
        let most = days[days.len() - 1].count.vehicles;
        days.retain(|day| most <= CHANCE || day.count.vehicles > (DEAD_DAY * most).min(CHANCE));
        let trust = |days: &[&Flow]| days.iter().map(|day| day.count.days).sum::<f64>();
        let middle = (1..days.len()).rfind(|&at| trust(&days[..at]) <= trust(&days[at..])).unwrap_or(0);
        let (middle, are_few) = (days[middle].count.vehicles, days.len() < 3);
        let usual = middle / ODD_DAY - CHANCE..=middle * ODD_DAY + CHANCE;
        days.retain(|day| are_few || usual.contains(&day.count.vehicles));
        days
    })
}

/// `classes` has the road's counts for each class that it was counted by.
fn is_a_sum(whole: &Count, classes: &[Vec<Flow>], all: Classes) -> bool {
    let (mut sum, mut counted) = (0.0, Classes::NONE);
    for own in classes.iter().filter(|own| whole.class.is_none() && own[0].count.class.is_some()) {
        let parts = cover(own, whole.links.len(), &whole.times());
        if let Some(parts) = parts.filter(|_| counted.among(own[0].count.classes) == Classes::NONE) {
            sum += parts.iter().map(|part| part.count.vehicles).sum::<f64>();
            counted = counted.with(own[0].count.classes);
        }
    }
    counted.include(all) && (sum - whole.vehicles).abs() <= 1.0 + UNCLASSED * whole.vehicles
}
