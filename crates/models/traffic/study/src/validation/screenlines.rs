//! The sums across screenlines. Each has every link of its line exactly once, throughout its period.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidewarp::Time;
use tidewarp_report::Roads;

use super::flows::{Flow, Sum, grouped};
use crate::interval::mean;

/// Stands for the period of a count that has none, apart from all real ones.
const WHOLE_RUN: Range<Time> = Time::MAX - 1..Time::MAX;

/// `lines` has the links of each. Gives warnings too, of the counts that are in no sum.
pub fn add_up(
    all: &[Flow],
    lines: &BTreeMap<String, BTreeSet<u32>>,
    roads: &Roads,
) -> (Vec<Sum>, Vec<String>) {
    let (mut sums, mut warnings) = (Vec::new(), Vec::new());
    for (name, links) in lines {
        let own = all.iter().filter(|flow| flow.count.screenline.as_ref() == Some(name));
        // A count across a whole screenline stands alone, since its links may have been counted too.
        let (whole, parts): (Vec<_>, Vec<_>) = own.partition(|flow| flow.count.link_id.is_empty());
        let parts = means_over_days(parts);
        let covers = shared_periods(&parts, links.len());
        let is_lone = |part: &&Flow| !covers.iter().any(|(period, _)| holds(period, &period_of(part)));
        if let Some(lone) = parts.iter().find(is_lone) {
            let alike = Vec::from_iter(parts.iter().filter(|part| period_of(part) == period_of(lone)));
            let lacking = links.iter().find(|link| !alike.iter().any(|part| part.count.links.contains(link)));
            let such_as =
                lacking.map(|&link| format!(", such as `{}`", roads.link_id(link))).unwrap_or_default();
            warnings.push(format!(
                "not judged: the screenline `{name}` at the times of {} of its counts, since other links of it have none for \
                 just those times{such_as}",
                parts.iter().filter(is_lone).count()
            ));
        }
        let whole = whole.into_iter().map(|flow| (period_of(flow), vec![flow]));
        let mut own = Vec::from_iter(covers.into_iter().chain(whole));
        own.sort_by_key(|(period, _)| [period.start, period.end]);
        sums.extend(own.into_iter().map(|(period, flows)| Sum {
            period: Some(period).filter(|period| *period != WHOLE_RUN),
            ..Sum::of("screenline", name, &flows)
        }));
    }
    (sums, warnings)
}

fn period_of(flow: &Flow) -> Range<Time> {
    flow.count.period.clone().unwrap_or(WHOLE_RUN)
}

fn holds(outer: &Range<Time>, inner: &Range<Time>) -> bool {
    outer.start <= inner.start && inner.end <= outer.end
}

/// How much of a screenline's links and hours it counts.
fn extent(flow: &Flow) -> u64 {
    flow.count.links.len() as u64 * (period_of(flow).end - period_of(flow).start)
}

/// One for each road and period, the most extensive first.
fn means_over_days(parts: Vec<&Flow>) -> Vec<Flow> {
    let subject = |flow: &Flow| {
        (BTreeSet::from_iter(flow.count.links.clone()), period_of(flow).start, period_of(flow).end)
    };
    let mut means = Vec::from_iter(grouped(parts.into_iter(), subject).map(|days| {
        let mut flow = days[0].clone();
        flow.count.vehicles = mean(days.iter().map(|day| day.count.vehicles));
        flow
    }));
    means.sort_by_key(|flow| std::cmp::Reverse(extent(flow)));
    means
}

/// The shortest periods for which all of so many links have counts, and those counts.
fn shared_periods(parts: &[Flow], links: usize) -> Vec<(Range<Time>, Vec<&Flow>)> {
    let ends = BTreeSet::from_iter(parts.iter().map(|part| period_of(part).end));
    let mut covers = Vec::<(Range<Time>, _)>::new();
    for start in BTreeSet::from_iter(parts.iter().map(|part| period_of(part).start)).into_iter().rev() {
        let limit = covers.iter().map(|(period, _)| period.end).min();
        let mut ends = ends.range(start + 1..).take_while(|&&end| limit.is_none_or(|limit| end < limit));
        let found = ends.find_map(|&end| Some((start..end, cover(parts, links, start..end)?)));
        covers.extend(found);
    }
    covers
}

fn cover(parts: &[Flow], links: usize, period: Range<Time>) -> Option<Vec<&Flow>> {
    let needed = (links as u64).checked_mul(period.end - period.start)?;
    let within = Vec::from_iter(parts.iter().filter(|part| holds(&period, &period_of(part))));
    if within.iter().copied().map(extent).sum::<u64>() < needed {
        return None;
    }
    let mut chosen = Vec::<&Flow>::new();
    for part in within {
        let overlaps = |other: &&Flow| {
            let [own, others] = [part, other].map(period_of);
            own.start < others.end
                && others.start < own.end
                && part.count.links.iter().any(|link| other.count.links.contains(link))
        };
        chosen.extend((!chosen.iter().any(overlaps)).then_some(part));
    }
    (chosen.iter().copied().map(extent).sum::<u64>() == needed).then_some(chosen)
}
