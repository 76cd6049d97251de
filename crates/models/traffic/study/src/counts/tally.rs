//! The one way in which counts are put together, so that the same traffic has the same figures however its rows divide it.
//!
//! Several days give their mean, periods under an hour are joined into hours, and no sum has a vehicle twice.

use std::borrow::Borrow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use tidewarp::Time;

use super::{Count, GOOD_GEH, HOUR, holds};

/// The mean hour of a longer count says too little of any real hour. The usual period between the peaks is this long.
pub const MOST_HOURS_JUDGED: f64 = 6.0;

/// A count, and what the model has for it.
#[derive(Clone)]
pub struct Flow {
    pub count: Count,
    pub modelled: f64,
}

impl Borrow<Count> for Flow {
    fn borrow(&self) -> &Count {
        &self.count
    }
}

impl Flow {
    pub fn geh(&self) -> f64 {
        self.count.geh(self.modelled)
    }

    /// The modelled and the counted vehicles an hour.
    pub fn hourly(&self) -> [f64; 2] {
        [self.modelled, self.count.vehicles].map(|vehicles| vehicles / self.count.hours())
    }

    /// Whether the standards for an hour's flow can be applied to it.
    pub fn is_hourly(&self) -> bool {
        self.count.hours() <= MOST_HOURS_JUDGED
    }

    pub fn has_good_geh(&self) -> Option<bool> {
        self.is_hourly().then(|| self.geh() < GOOD_GEH)
    }

    /// Of flows that have no link and time in common, and that together fill their links and period.
    pub fn sum_of(parts: &[&Self]) -> Self {
        let counts = || parts.iter().map(|part| &part.count);
        let periods = counts().filter_map(|count| count.period.clone());
        let count = Count {
            links: Vec::from_iter(BTreeSet::from_iter(counts().flat_map(|count| count.links.clone()))),
            period: periods.reduce(|all, next| all.start.min(next.start)..all.end.max(next.end)),
            vehicles: counts().map(|count| count.vehicles).sum(),
            weight: counts().map(|count| count.weight).sum::<f64>() / parts.len() as f64,
            days: counts().map(|count| count.days).sum::<f64>() / parts.len() as f64,
            is_held_out: counts().all(|count| count.is_held_out),
            ..parts[0].count.clone()
        };
        Self { count, modelled: parts.iter().map(|part| part.modelled).sum() }
    }
}

/// What is judged: one flow for each road and hour, or for each longer period that was counted whole.
pub fn by_road_and_hour<'a>(flows: impl IntoIterator<Item = &'a Flow>) -> Vec<Flow> {
    let road = |Flow { count, .. }: &Flow| {
        let line = count.screenline.clone().filter(|_| count.link_id.is_empty());
        (count.subject(), line, count.is_held_out, count.group.as_ref().map(|group| group.to_lowercase()))
    };
    let of_road = |flows: Vec<&Flow>| {
        let means = means_over_days(flows);
        let hours = in_hours(Vec::from_iter(&means), |flow| flow.count.times());
        let all = means_over_days(&Vec::from_iter(hours.iter().map(|parts| Flow::sum_of(parts))));
        let is_part_of_another = |flow: &Flow| {
            let own = flow.count.times();
            own.end - own.start < HOUR
                && all.iter().any(|other| other.count.times() != own && holds(&other.count.times(), &own))
        };
        Vec::from_iter(all.iter().filter(|flow| !is_part_of_another(flow)).cloned())
    };
    grouped(flows, road).flat_map(of_road).collect()
}

/// One flow for each road and period. One that finer counts fill is another day's, and is shared out among those.
pub(super) fn means_over_days<'a>(flows: impl IntoIterator<Item = &'a Flow>) -> Vec<Flow> {
    let subject = |Flow { count, .. }: &Flow| (count.extent(), count.subject(), count.times().start);
    let mut means = Vec::<Flow>::new();
    for alike in grouped(flows, subject) {
        let days: f64 = alike.iter().map(|flow| flow.count.days).sum();
        let mean = |figure: fn(&Count) -> f64| {
            alike.iter().map(|flow| flow.count.days * figure(&flow.count)).sum::<f64>() / days
        };
        let (vehicles, weight) = (mean(|count| count.vehicles), mean(|count| count.weight));
        let whole = Count { vehicles, weight, days, ..alike[0].count.clone() };
        let within =
            means.iter().filter(|part| part.count.links.iter().all(|link| whole.links.contains(link)));
        let Some(parts) = cover(within, whole.links.len(), &whole.times()) else {
            means.push(Flow { count: whole, modelled: alike[0].modelled });
            continue;
        };
        let sum: f64 = parts.iter().map(|part| part.count.vehicles).sum();
        let places = Vec::from_iter(parts.into_iter().filter_map(|part| means.element_offset(part)));
        for place in places {
            let part = &mut means[place].count;
            let share =
                if sum > 0.0 { part.vehicles / sum } else { part.extent() as f64 / whole.extent() as f64 };
            part.vehicles = (part.days * part.vehicles + days * share * vehicles) / (part.days + days);
            part.days += days;
        }
    }
    means
}

/// Gathers short periods that follow each other into the clock's hours. If they last an hour or less, or a whole number of
/// hours, those are reckoned from their start.
pub(super) fn in_hours<T>(mut all: Vec<T>, times: impl Fn(&T) -> Range<Time>) -> Vec<Vec<T>> {
    all.sort_by_key(|it| (times(it).start, times(it).end));
    let (mut hours, mut series) = (Vec::new(), Vec::<(Range<Time>, Vec<T>)>::new());
    for next in all {
        let own = times(&next);
        if own.end - own.start >= HOUR {
            hours.push(vec![next]);
        } else if let Some((span, earlier)) = series.iter_mut().find(|(span, _)| span.end == own.start) {
            span.end = own.end;
            earlier.push(next);
        } else {
            series.push((own, vec![next]));
        }
    }
    for (Range { start, end }, parts) in series {
        let origin = if end - start < HOUR || (end - start).is_multiple_of(HOUR) { start } else { 0 };
        let mut by_hour = BTreeMap::<_, Vec<_>>::new();
        parts
            .into_iter()
            .for_each(|it| by_hour.entry((times(&it).start - origin) / HOUR).or_default().push(it));
        hours.extend(by_hour.into_values());
    }
    hours
}

/// Those that can be added up, since no two have a link and a time in common. The most extensive are preferred.
pub fn once_each<'a, T: Borrow<Count>>(all: impl IntoIterator<Item = &'a T>) -> Vec<&'a T> {
    let (mut all, mut taken) = (Vec::from_iter(all), HashMap::<u32, Vec<Range<Time>>>::new());
    all.sort_by_key(|&it| Reverse(T::borrow(it).extent()));
    all.retain(|&it| {
        let (links, own) = (&T::borrow(it).links, T::borrow(it).times());
        let mut others = links.iter().filter_map(|link| taken.get(link)).flatten();
        let is_new = others.all(|other| other.end <= own.start || own.end <= other.start);
        links.iter().filter(|_| is_new).for_each(|&link| taken.entry(link).or_default().push(own.clone()));
        is_new
    });
    all
}

/// Those that count each of so many links exactly once throughout a period, if there are such. They must have no other links.
pub(super) fn cover<'a, T: Borrow<Count>>(
    parts: impl IntoIterator<Item = &'a T>,
    links: usize,
    period: &Range<Time>,
) -> Option<Vec<&'a T>> {
    let needed = links as u64 * (period.end - period.start);
    let extent = |parts: &[&T]| parts.iter().map(|&part| T::borrow(part).extent()).sum::<u64>();
    let within = Vec::from_iter(parts.into_iter().filter(|&part| holds(period, &T::borrow(part).times())));
    (extent(&within) >= needed).then(|| once_each(within)).filter(|chosen| extent(chosen) == needed)
}

/// The modelled and the counted vehicles an hour on all their links, with each link at its mean over the hours of its counts.
pub fn hourly_total<'a>(flows: impl IntoIterator<Item = &'a Flow>) -> [f64; 2] {
    let mut links = BTreeMap::<u32, [f64; 3]>::new();
    for Flow { count, modelled } in once_each(flows) {
        for &link in &count.links {
            let ([own, counted, hours], shares) = (links.entry(link).or_default(), count.links.len() as f64);
            (*own, *counted) = (*own + modelled / shares, *counted + count.vehicles / shares);
            *hours += count.hours();
        }
    }
    [0, 1].map(|figure| links.values().map(|sums| sums[figure] / sums[2]).sum())
}

/// In the order of their keys.
pub fn grouped<'a, Key: Ord>(
    flows: impl IntoIterator<Item = &'a Flow>,
    key: impl Fn(&Flow) -> Key,
) -> impl Iterator<Item = Vec<&'a Flow>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    flows.into_iter().for_each(|flow| groups.entry(key(flow)).or_default().push(flow));
    groups.into_values()
}
