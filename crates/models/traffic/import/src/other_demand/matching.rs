//! The fewest trips to add and to drop, so that an import has those of another table.

use std::collections::{BTreeMap, HashMap};

use rayon::prelude::*;
use tidewarp_model::LpId;
use tidewarp_model::hash::mix;
use tidewarp_traffic::rules::ClassId;

use super::{AddedTrips, DroppedTrip, TripChanges};
use crate::demand::Period;

/// Where a table's periods overlap, a trip's own is looked for among so many.
const MOST_OVERLAPS: usize = 256;

/// A trip of the import.
#[derive(Clone, Copy)]
pub struct Known {
    pub class: ClassId,
    pub zones: [u32; 2],
    pub period: Period,
    /// Under some seed.
    pub depart: u32,
    pub trip: DroppedTrip,
}

/// A trip of the table.
#[derive(Clone, Copy)]
pub struct Wanted {
    pub class: ClassId,
    pub zones: [u32; 2],
    pub period: Period,
    pub ends: [LpId; 2],
}

/// A class, a pair of zones, and one of the table's periods, if any fits.
type Key = (ClassId, [u32; 2], Option<Period>);

struct Cell<'a> {
    key: Key,
    /// In order of departure.
    known: &'a [(Key, Known)],
    wanted: &'a [Wanted],
    more: isize,
}

/// Whether the middle of the one period lies in the other.
pub fn holds(outer: Period, inner: Period) -> bool {
    (outer.start..=outer.start + outer.length).contains(&(inner.start + inner.length / 2))
}

/// If the table [is rounded](crate::od_table::OdTable::is_rounded), differences that rounding explains are none.
pub fn changes(known: Vec<Known>, mut wanted: Vec<Wanted>, is_rounded: bool) -> TripChanges {
    let key_of = |it: &Wanted| (it.class, it.zones, Some(it.period));
    wanted.par_sort_by_key(key_of);
    let with_key = |it: Known| {
        let own =
            &wanted[wanted.partition_point(|other| (other.class, other.zones) < (it.class, it.zones))..];
        let middle = Period { start: it.depart, length: u32::MAX };
        let begun = own.partition_point(|other| key_of(other) <= (it.class, it.zones, Some(middle)));
        let mut periods = own[..begun].iter().rev().take(MOST_OVERLAPS).map(|other| other.period);
        ((it.class, it.zones, periods.find(|&own| holds(own, Period { start: it.depart, length: 0 }))), it)
    };
    let mut known: Vec<_> = known.into_par_iter().map(with_key).collect();
    known.par_sort_by_key(|(key, it)| (*key, it.depart));

    let mut cells = BTreeMap::<Key, (&[_], &[_])>::new();
    known.chunk_by(|one, next| one.0 == next.0).for_each(|it| cells.entry(it[0].0).or_default().0 = it);
    let alike = wanted.chunk_by(|one, next| key_of(one) == key_of(next));
    alike.for_each(|it| cells.entry(key_of(&it[0])).or_default().1 = it);
    let cells = cells.into_iter().map(|(key, (known, wanted))| Cell {
        key,
        known,
        wanted,
        more: wanted.len() as isize - known.len() as isize,
    });
    let mut cells = Vec::from_iter(cells.filter(|cell| cell.more != 0));
    if is_rounded {
        cancel_rounding(&mut cells);
    }

    let mut of_classes = HashMap::<ClassId, Vec<Known>>::new();
    known.iter().for_each(|&(_, it)| of_classes.entry(it.class).or_default().push(it));
    of_classes.values_mut().for_each(|all| all.par_sort_by_key(|it| it.depart));
    let (mut dropped, mut added) = (Vec::new(), BTreeMap::<_, u32>::new());
    for (Cell { key: (class, ..), known, wanted, more }, number) in cells.into_iter().zip(0..) {
        let (count, draw) = (more.unsigned_abs(), mix(number));
        if more <= 0 {
            dropped.extend(evenly(known, count, draw).map(|(_, it)| it.trip));
            continue;
        }
        let (period, all) = (wanted[0].period, of_classes.get(&class).map_or(&[][..], Vec::as_slice));
        let before = |time| all.partition_point(|it| it.depart < time);
        let meanwhile = &all[before(period.start)..before(period.start + period.length)];
        // New trips leave as the pair's own do, or as the class's do if that has too few to tell.
        let rhythm = match (known.len() >= count, meanwhile.len() >= count) {
            (true, _) => Vec::from_iter(evenly(known, count, draw).map(|(_, it)| it.period)),
            (_, true) => Vec::from_iter(evenly(meanwhile, count, draw).map(|it| it.period)),
            _ => vec![period; count],
        };
        for (trip, like) in evenly(wanted, count, mix(draw)).zip(rhythm) {
            let is_within =
                like.start >= period.start && like.start + like.length <= period.start + period.length;
            *added.entry((trip.ends, class, if is_within { like } else { period })).or_default() += 1;
        }
    }
    dropped.sort_unstable();
    let added = added.into_iter().scan(0, |next, (([origin, destination], class, period), trips)| {
        let (first, period) = (std::mem::replace(next, *next + trips), [period.start, period.length]);
        Some(AddedTrips { origin, destination, class, period, first, trips, are_connected: false })
    });
    TripChanges { dropped, added: added.collect() }
}

/// A table is rounded along its cells, so a change in one moves a trip between many a later pair of them. One more here and
/// one fewer in the next is therefore no change.
fn cancel_rounding(cells: &mut [Cell]) {
    let mut last: Option<&mut Cell> = None;
    for cell in cells.iter_mut().filter(|cell| cell.more.abs() == 1) {
        match last.take() {
            Some(last) if last.more == -cell.more && last.key.0 == cell.key.0 => {
                (last.more, cell.more) = (0, 0)
            }
            _ => last = Some(cell),
        }
    }
}

/// So many of some items, evenly spaced.
fn evenly<T>(items: &[T], count: usize, draw: u64) -> impl Iterator<Item = &T> {
    (0..count).map(move |place| &items[(place * items.len() + (draw % items.len() as u64) as usize) / count])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The trips of a row of cells, rounded by their running total.
    fn cells(volumes: &[f64]) -> Vec<u32> {
        let totals = volumes
            .iter()
            .scan(0.5, |total, volume| Some((std::mem::replace(total, *total + volume), *total)));
        totals.zip(0..).flat_map(|((from, to), cell)| (from as u32..to as u32).map(move |_| cell)).collect()
    }

    #[test]
    fn one_changed_cell_moves_no_trip_in_the_others() {
        let before = Vec::from_iter((0..2000).map(|cell| (mix(cell) % 250) as f64 / 100.0));
        let mut after = before.clone();
        after[3] += 20.4;
        let period = Period::MORNING;
        let known = cells(&before).into_iter().zip(0..).map(|(cell, trip)| {
            let trip = DroppedTrip { origin: 0, trip };
            Known { class: 0, zones: [0, cell], period, depart: period.start + trip.trip, trip }
        });
        let wanted = cells(&after).into_iter().map(|cell| Wanted {
            class: 0,
            zones: [0, cell],
            period,
            ends: [0, cell],
        });
        let counts = |is_rounded| {
            let TripChanges { dropped, added } =
                changes(known.clone().collect(), wanted.clone().collect(), is_rounded);
            (dropped.len() as u32, added.iter().map(|it| it.trips).sum::<u32>())
        };
        assert!(counts(false).0 > 300);
        assert!(matches!(counts(true), (0..=1, 20..=21)));
    }
}
