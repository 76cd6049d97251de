//! The fewest trips to add and to drop, so that an import has those of another table.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rayon::prelude::*;
use tidewarp_model::LpId;
use tidewarp_model::hash::mix;
use tidewarp_traffic::rules::ClassId;

use super::{AddedTrips, DroppedTrip, TripChanges};
use crate::demand::Period;
use crate::od_table::Rounding;

/// Where a table's periods overlap, a trip's own is looked for among so many.
const MOST_OVERLAPS: usize = 256;

/// A profile gives a pair's trips to its parts to within so many.
const MOST_BY_CHANCE: isize = 2;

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

/// Differences that rounding explains are none.
pub fn changes(known: Vec<Known>, mut wanted: Vec<Wanted>, rounding: Rounding) -> TripChanges {
    let key_of = |it: &Wanted| (it.class, it.zones, Some(it.period));
    wanted.par_sort_by_key(key_of);
    let of_classes = BTreeSet::from_iter(wanted.iter().map(|it| (it.class, it.period)));
    let with_key = |it: Known| {
        let (latest, moment) =
            (Period { start: it.depart, length: u32::MAX }, Period { start: it.depart, length: 0 });
        let begun =
            &wanted[..wanted.partition_point(|other| key_of(other) <= (it.class, it.zones, Some(latest)))];
        let of_pair =
            begun.iter().rev().take_while(|other| (other.class, other.zones) == (it.class, it.zones));
        let of_class = of_classes.range(..=(it.class, latest)).rev().take_while(|other| other.0 == it.class);
        let of_pair = of_pair.map(|other| other.period).take(MOST_OVERLAPS);
        let mut periods = of_pair.chain(of_class.map(|other| other.1).take(MOST_OVERLAPS));
        ((it.class, it.zones, periods.find(|&period| holds(period, moment))), it)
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
    cancel_rounding(&mut cells, rounding);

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

/// A table is rounded along its cells, so a change in one moves trips between many later ones: between a pair's periods, and
/// from one pair to the next. Those moves are undone, but for as many as give each period the table's total.
fn cancel_rounding(cells: &mut [Cell], Rounding { of_volumes, of_periods }: Rounding) {
    let (mut moves, mut first, mut odd) = (Vec::new(), 0, None::<(usize, isize)>);
    for pair in cells.chunk_by(|one, next| (one.key.0, one.key.1) == (next.key.0, next.key.1)) {
        let units = |sign: isize| {
            let small = (first..)
                .zip(pair)
                .filter(move |(_, cell)| (1..=MOST_BY_CHANCE).contains(&(sign * cell.more)));
            small.flat_map(|(place, cell)| std::iter::repeat_n(place, cell.more.unsigned_abs()))
        };
        let count = if of_volumes || of_periods { units(-1).count().min(units(1).count()) } else { 0 };
        moves.extend(units(-1).zip(units(1)).take(count));
        let more = pair.iter().map(|cell| cell.more).sum::<isize>();
        if let Some(place) = units(more.signum()).nth(count).filter(|_| of_volumes && more.abs() == 1) {
            match odd.take() {
                Some((other, sign)) if sign == -more && cells[other].key.0 == pair[0].key.0 => {
                    moves.push(if more > 0 { (other, place) } else { (place, other) });
                }
                _ => odd = Some((place, more)),
            }
        }
        first += pair.len();
    }

    let (period, mut lacking) = (|cell: &Cell| (cell.key.0, cell.key.2), BTreeMap::<_, isize>::new());
    for &(from, to) in &moves {
        *lacking.entry(period(&cells[from])).or_default() -= 1;
        *lacking.entry(period(&cells[to])).or_default() += 1;
    }
    moves.sort_by_key(|&(from, to)| mix(mix(from as u64) ^ to as u64));
    for (from, to) in moves {
        let [earlier, later] = [from, to].map(|place| period(&cells[place]));
        if lacking[&earlier] < 0 && lacking[&later] > 0 {
            *lacking.entry(earlier).or_default() += 1;
            *lacking.entry(later).or_default() -= 1;
        } else {
            cells[from].more += 1;
            cells[to].more -= 1;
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
    use crate::profile::Profile;

    /// Each trip's cell and period, as an import gives them.
    fn trips(volumes: &[f64], weights: &[f64]) -> Vec<(u32, Period)> {
        let profile = Profile::new(Period::MORNING, weights).unwrap();
        let totals = volumes
            .iter()
            .scan(0.5, |total, volume| Some((std::mem::replace(total, *total + volume), *total)));
        let numbers =
            totals.zip(0..).flat_map(|((from, to), cell)| (from as u64..to as u64).map(move |it| (cell, it)));
        numbers.map(|(cell, number)| (cell, profile.part_of(number))).collect()
    }

    /// The trips that are dropped and added, when a cell gains 20.4 and the profile changes.
    fn counts(weights: [&[f64]; 2], rounding: Rounding) -> [u32; 2] {
        let mut volumes = Vec::from_iter((0..2000).map(|cell| (mix(cell) % 250) as f64 / 100.0));
        let known = trips(&volumes, weights[0]).into_iter().zip(0..).map(|((cell, period), trip)| {
            let (depart, trip) = (period.start + trip, DroppedTrip { origin: 0, trip });
            Known { class: 0, zones: [0, cell], period, depart, trip }
        });
        volumes[3] += 20.4;
        let want = |(cell, period)| Wanted { class: 0, zones: [0, cell], period, ends: [0, cell] };
        let wanted = trips(&volumes, weights[1]).into_iter().map(want).collect();
        let TripChanges { dropped, added } = changes(known.collect(), wanted, rounding);
        [dropped.len() as u32, added.iter().map(|it| it.trips).sum()]
    }

    #[test]
    fn one_changed_cell_moves_no_trip_in_the_others_but_another_profile_does() {
        let [exact, rounded] = [false, true].map(|is| Rounding { of_volumes: is, of_periods: is });
        assert!(counts([&[], &[]], exact)[0] > 300);
        assert!(matches!(counts([&[], &[]], rounded), [0..=1, 20..=21]));
        assert!(matches!(counts([&[1.0, 3.0, 2.0]; 2], rounded), [0..=5, 20..=25]));
        // A tenth of about 2,480 trips leave later.
        assert!(matches!(counts([&[5.0, 5.0], &[4.0, 6.0]], rounded), [230..=260, 250..=280]));
    }
}
