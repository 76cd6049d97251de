//! The fewest trips to add and to drop, so that an import has those of another table.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rayon::prelude::*;
use tidewarp_model::LpId;
use tidewarp_model::hash::mix;
use tidewarp_traffic::rules::ClassId;

use super::{AddedTrips, DroppedTrip, TripChanges};
use crate::demand::Period;

/// Where a table's periods overlap, a trip's own is looked for among so many.
pub const MOST_OVERLAPS: usize = 256;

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
    pub destination: LpId,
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

/// If one profile has dealt out all the wanted trips, the part that each got is chance, and only the parts' totals count.
pub fn changes(known: Vec<Known>, mut wanted: Vec<Wanted>, has_one_profile: bool) -> TripChanges {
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
    if has_one_profile {
        undo_moves(&mut cells);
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

/// A profile deals trips out by their running number, so a change in one cell moves many a later pair's trips between its parts.
/// Those moves are undone, but for as many as give each part the table's total.
fn undo_moves(cells: &mut [Cell]) {
    let (mut moves, mut first) = (Vec::new(), 0);
    for pair in cells.chunk_by(|one, next| (one.key.0, one.key.1) == (next.key.0, next.key.1)) {
        let units = |sign: isize| {
            let small = (first..)
                .zip(pair)
                .filter(move |(_, cell)| (1..=MOST_BY_CHANCE).contains(&(sign * cell.more)));
            small.flat_map(|(place, cell)| std::iter::repeat_n(place, cell.more.unsigned_abs()))
        };
        moves.extend(units(-1).zip(units(1)));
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
    use crate::od_table::{Volume, Zone};
    use crate::other_demand::pivot::pivoted;
    use crate::profile::Profile;

    /// The trips of a row of cells, as an import gives them.
    fn trips(volumes: &[f64], weights: &[f64]) -> Vec<Wanted> {
        let profile = Profile::new(Period::MORNING, weights).unwrap();
        let totals = volumes
            .iter()
            .scan(0.5, |total, volume| Some((std::mem::replace(total, *total + volume), *total)));
        let numbers =
            totals.zip(1..).flat_map(|((from, to), cell)| (from as u64..to as u64).map(move |it| (cell, it)));
        let want = |(cell, number)| Wanted {
            class: 0,
            zones: [0, cell],
            period: profile.part_of(number),
            ends: [0, cell],
        };
        numbers.map(want).collect()
    }

    fn known(volumes: &[f64], weights: &[f64]) -> Vec<Known> {
        let known = |(Wanted { class, zones, period, ends }, trip): (Wanted, u32)| {
            let (depart, trip) = (period.start + 1 + trip, DroppedTrip { origin: 0, trip });
            Known { class, zones, period, depart, trip, destination: ends[1] }
        };
        trips(volumes, weights).into_iter().zip(0..).map(known).collect()
    }

    /// The trips that are dropped, and those that are added.
    fn counts(TripChanges { dropped, added }: &TripChanges) -> [u32; 2] {
        [dropped.len() as u32, added.iter().map(|it| it.trips).sum()]
    }

    #[test]
    fn one_changed_cell_moves_no_trip_in_time_but_another_profile_does() {
        let before = Vec::from_iter((0..2000).map(|cell| (mix(cell) % 3) as f64));
        let after = [&[before[0] + 20.0], &before[1..]].concat();
        let of = |weights: [&[f64]; 2], undoes| {
            counts(&changes(known(&before, weights[0]), trips(&after, weights[1]), undoes))
        };
        assert!(of([&[1.0, 3.0, 2.0]; 2], false)[0] > 300);
        assert!(matches!(of([&[1.0, 3.0, 2.0]; 2], true), [0..=5, 20..=25]));
        // A tenth of about 2,000 trips leave later.
        assert!(matches!(of([&[5.0, 5.0], &[4.0, 6.0]], true), [180..=220, 200..=240]));
    }

    #[test]
    fn small_shifts_between_neighbours_are_kept_and_with_a_base_nothing_else_changes() {
        let before = Vec::from_iter((0..6000).map(|cell| (mix(cell) % 150) as f64 / 100.0));
        let after = Vec::from_iter(
            before.iter().zip([1.1, 0.9].iter().cycle()).map(|(volume, factor)| volume * factor),
        );
        let moved = 0.1 * before.iter().step_by(2).sum::<f64>();
        let table = |volumes: &[f64]| {
            let volume =
                |(&trips, cell)| Volume { class: 0, zones: [0, cell], period: Period::MORNING, trips };
            volumes.iter().zip(1..).map(volume).collect()
        };
        let zones = Vec::from_iter((0..=6000).map(|node| Zone { id: String::new(), nodes: vec![node] }));
        let known = known(&before, &[]);
        let pivoted = changes(known.clone(), pivoted(&known, [table(&before), table(&after)], &zones), false);
        assert!(counts(&pivoted).iter().all(|&count| (f64::from(count) / moved - 1.0).abs() < 0.05));
        assert!(pivoted.added.iter().all(|it| it.destination % 2 == 1));

        let alone = changes(known.clone(), trips(&after, &[]), false);
        let gained = alone.added.iter().filter(|it| it.destination % 2 == 1).map(|it| it.trips).sum::<u32>();
        let lost = alone.dropped.iter().filter(|it| known[it.trip as usize].destination % 2 == 1).count();
        assert!(((f64::from(gained) - lost as f64) / moved - 1.0).abs() < 0.25);
    }
}
