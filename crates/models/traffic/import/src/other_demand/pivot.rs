//! The import's trips, changed by the difference between two tables. Only that is rounded, so a cell that is the same in both
//! keeps just its trips.

use std::collections::BTreeMap;

use rayon::prelude::*;
use tidewarp_model::LpId;
use tidewarp_model::hash::mix;
use tidewarp_traffic::rules::ClassId;

use super::coverage::Coverage;
use super::table::Setting;
use super::{AddedTrips, DroppedTrip, TripChanges};
use crate::demand::Period;
use crate::od_table::{Volume, pick_nodes};
use crate::reach::Reach;

/// Where a table's periods overlap, a trip's own is looked for among so many.
const MOST_OVERLAPS: usize = 256;
/// A table's periods begin and end on multiples of the first, and a list's row is spread over no more than the second.
const ROUND_MS: u32 = 300_000;
const LONGEST_SPREAD_MS: u32 = 900_000;
/// Volumes that differ by no greater share are the same figure, summed in another order or saved with fewer digits.
const PRECISION: f64 = 1e-7;
/// Of one trip.
const STEPS: f64 = 1_048_576.0;
/// Its multiples fall evenly between two whole numbers.
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;

/// A trip of the import.
#[derive(Clone, Copy)]
pub struct Known {
    pub class: ClassId,
    pub zones: [u32; 2],
    pub period: Period,
    /// Under some seed.
    pub depart: u32,
    pub ends: [LpId; 2],
    /// Its number, unless it has no route.
    pub trip: Option<u32>,
}

struct Cell {
    /// With the [name](name_of) of its period.
    key: (ClassId, [u32; 2], Period),
    period: Period,
    /// Without the project, and with it.
    volumes: [f64; 2],
    /// The positions of its known trips, in order of departure.
    known: Vec<usize>,
}

/// Whether the middle of the one period lies in the other.
fn holds(outer: Period, inner: Period) -> bool {
    (outer.start..=outer.start + outer.length).contains(&(inner.start + inner.length / 2))
}

/// Whether it is the moment of a row in a list, or the short time after that in which the row's trips leave. How long that is
/// follows from the list's largest row, so only its start tells the row.
fn is_a_moment(Period { start, length }: Period) -> bool {
    let is_round = [start, length].iter().all(|time| time.is_multiple_of(ROUND_MS));
    length == 0 || length <= LONGEST_SPREAD_MS && !is_round
}

/// What both tables know a period's cell by.
fn name_of(period: Period) -> Period {
    if is_a_moment(period) { Period { length: 0, ..period } } else { period }
}

/// The base's volumes in the times of which the project's table speaks. They are shared out among the periods that it has for their
/// class and zones, as far as it has any.
pub fn in_periods_of(project: &[Volume], base: Vec<Volume>, coverage: &Coverage) -> Vec<Volume> {
    let mut periods = Vec::from_iter(project.iter().map(|it| ((it.class, it.zones), it.period)));
    periods.par_sort_unstable();
    let shares_of = |base: Volume| {
        let (pair, own) = ((base.class, base.zones), base.period);
        let others =
            &periods[periods.partition_point(|it| it.0 < pair)..periods.partition_point(|it| it.0 <= pair)];
        let from_its_start = others[others.partition_point(|it| it.1.start < own.start)..].iter();
        let mut others = others.iter().map(|it| it.1).filter(|it| it.length > 0);
        if from_its_start.take_while(|it| it.1.start == own.start).any(|it| name_of(it.1) == name_of(own)) {
            return vec![base];
        } else if is_a_moment(own) {
            let period = others.rfind(|&other| !is_a_moment(other) && holds(other, own)).unwrap_or(own);
            return Vec::from_iter(coverage.has(base.class, period).then_some(Volume { period, ..base }));
        }
        let (mut parts, mut at, end) = (Vec::new(), own.start, own.start + own.length);
        for other in others.chain([Period { start: end, length: 0 }]) {
            let [from, to] = [other.start, other.start + other.length].map(|time| time.clamp(at, end));
            parts.extend(coverage.within(base.class, [at, from]).map(|part| (part, part.length)));
            parts.extend((to > from).then_some((other, to - from)));
            at = to;
        }
        let share = |length| f64::from(length) / f64::from(own.length);
        parts
            .into_iter()
            .map(|(period, length)| Volume { period, trips: share(length) * base.trips, ..base })
            .collect()
    };
    base.into_par_iter().flat_map_iter(shares_of).collect()
}

/// A cell gains as many trips as its volume does, times its class's scale. One that loses gives up that share of its own, since
/// it may have none. The trips with no route that are left are among the added ones, and their number is given too.
pub fn changes(
    mut known: Vec<Known>,
    tables: [Vec<Volume>; 2],
    scales: &[f64],
    Setting { roads, zones, .. }: &Setting,
) -> (TripChanges, u64) {
    known.par_sort_by_key(|it| (it.class, it.depart));
    let (cells, has_choices) = (cells_of(&known, tables), zones.iter().any(|zone| zone.nodes.len() > 1));
    let (mut is_dropped, mut added, mut serial) = (vec![false; known.len()], BTreeMap::<_, u32>::new(), 0);
    let (mut gains, mut losses) = (Rounder::default(), Rounder::default());
    for of_class in cells.chunk_by(|one, next| one.key.0 == next.key.0) {
        let class = of_class[0].key.0;
        let mut reach = has_choices.then(|| Reach::of(roads, class));
        for pair in of_class.chunk_by(|one, next| one.key.1 == next.key.1) {
            let gained =
                gains.round(pair.iter().map(|cell| scales[usize::from(class)] * cell.change().max(0.0)));
            let lost = losses.round(pair.iter().map(|cell| match cell.change() {
                change if change < 0.0 => cell.known.len() as f64 * -change / cell.volumes[0],
                _ => 0.0,
            }));
            for (cell, (gained, lost)) in pair.iter().zip(gained.into_iter().zip(lost)) {
                let (_, [from, to], period) = cell.key;
                let draw = mix(mix(u64::from(from) << 32 | u64::from(to)) ^ u64::from(period.start));
                evenly(&cell.known, lost.min(cell.known.len()), draw).for_each(|&at| is_dropped[at] = true);
                for period in cell.periods_of_new(gained, &known, draw) {
                    serial += 1;
                    let nodes = [from, to].map(|zone| &zones[zone as usize].nodes[..]);
                    let ends = pick_nodes(nodes, serial, reach.as_mut()).map(|node| node as LpId);
                    *added.entry((ends, class, period)).or_default() += 1;
                }
            }
        }
    }

    let (mut dropped, mut unrouted) = (Vec::new(), 0);
    for (Known { class, period, ends, trip, .. }, is_dropped) in known.into_iter().zip(is_dropped) {
        match trip {
            Some(trip) if is_dropped => dropped.push(DroppedTrip { origin: ends[0], trip }),
            None if !is_dropped => {
                *added.entry((ends, class, period)).or_default() += 1;
                unrouted += 1;
            }
            _ => {}
        }
    }
    dropped.sort_unstable();
    added.retain(|([origin, destination], ..), _| origin != destination);
    let added = added.into_iter().scan(0, |next, (([origin, destination], class, period), trips)| {
        let (first, period) = (std::mem::replace(next, *next + trips), [period.start, period.length]);
        Some(AddedTrips { origin, destination, class, period, first, trips, are_connected: false })
    });
    (TripChanges { dropped, added: added.collect() }, unrouted)
}

/// In order. A trip that the base has no volume for is in none.
fn cells_of(known: &[Known], tables: [Vec<Volume>; 2]) -> Vec<Cell> {
    let key = |it: &Volume| (it.class, it.zones, name_of(it.period));
    let mut all = Vec::from_iter(
        tables.into_iter().zip(0_u8..).flat_map(|(table, case)| table.into_iter().map(move |it| (it, case))),
    );
    all.par_sort_by_key(|(it, _)| key(it));
    let mut cells = Vec::from_iter(all.chunk_by(|one, next| key(&one.0) == key(&next.0)).map(|own| {
        let volumes = [0, 1].map(|case| own.iter().filter(|it| it.1 == case).map(|it| it.0.trips).sum());
        Cell { key: key(&own[0].0), period: own[0].0.period, volumes, known: Vec::new() }
    }));
    let cell_of = |&Known { class, zones, period, depart, .. }: &Known| {
        let begun =
            cells.partition_point(|it| it.key <= (class, zones, Period { start: depart, length: u32::MAX }));
        let of_pair = (0..begun).rev().take_while(|&at| (cells[at].key.0, cells[at].key.1) == (class, zones));
        let own = cells.binary_search_by_key(&(class, zones, name_of(period)), |it| it.key).into_iter();
        let moment = Period { start: depart, length: 0 };
        own.chain(of_pair.take(MOST_OVERLAPS).filter(|&at| holds(cells[at].period, moment)))
            .find(|&at| cells[at].volumes[0] > 0.0)
    };
    let places: Vec<_> = known.par_iter().map(cell_of).collect();
    for (trip, place) in places.into_iter().enumerate() {
        place.into_iter().for_each(|at| cells[at].known.push(trip));
    }
    cells
}

impl Cell {
    fn change(&self) -> f64 {
        let [before, after] = self.volumes;
        if (after - before).abs() > PRECISION * before + 1e-8 { after - before } else { 0.0 }
    }

    /// New trips leave as the cell's own do, or as the class's do if it has too few to tell.
    fn periods_of_new(&self, count: usize, known: &[Known], draw: u64) -> Vec<Period> {
        let (class, period) = (self.key.0, self.period);
        let within = |like: &Known| {
            let Period { start, length } = like.period;
            if start >= period.start && start + length <= period.start + period.length {
                like.period
            } else {
                period
            }
        };
        if self.known.len() >= count {
            return evenly(&self.known, count, draw).map(|&at| within(&known[at])).collect();
        }
        let before = |time| known.partition_point(|it| (it.class, it.depart) < (class, time));
        let meanwhile = &known[before(period.start)..before(period.start + period.length)];
        if meanwhile.len() >= count {
            evenly(meanwhile, count, draw).map(within).collect()
        } else {
            vec![period; count]
        }
    }
}

/// Carries fractions of trips from one pair of zones to the next.
#[derive(Default)]
struct Rounder {
    total: f64,
    pairs: f64,
}

impl Rounder {
    /// Each of a pair's figures, their sum, and the sum of all so far become one of the two whole numbers next to it.
    /// No period is favoured, even if every pair has the same figures.
    fn round(&mut self, figures: impl Iterator<Item = f64> + Clone) -> Vec<usize> {
        // In these steps the sums are exact, and one that should be whole is.
        let (sum, so_far) = ((figures.clone().sum::<f64>() * STEPS).round() / STEPS, self.total.round());
        (self.total, self.pairs) = (self.total + sum, self.pairs + f64::from(sum > 0.0));
        let (is_raised, lacking) = (self.total.round() - so_far > sum.floor(), 1.0 - sum.fract());
        let draw = (0.5 + self.pairs * GOLDEN_RATIO).fract();
        let mut due = if is_raised { lacking + draw * (1.0 - lacking) } else { draw * lacking };
        let whole = |figure: f64| {
            let with_it = due + figure;
            due = with_it.fract();
            with_it as usize
        };
        figures.map(whole).collect()
    }
}

/// So many of some items, evenly spaced.
fn evenly<T>(items: &[T], count: usize, draw: u64) -> impl Iterator<Item = &T> {
    (0..count).map(move |place| &items[(place * items.len() + (draw % items.len() as u64) as usize) / count])
}
