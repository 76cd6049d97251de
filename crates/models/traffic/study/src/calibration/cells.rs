//! The trips in groups that are scaled together, and what is asked of their factors.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use tidewarp::{LpId, Time};
use tidewarp_import::{ImportedTrip, ImportedTrips};
use tidewarp_report::Roads;
use tidewarp_traffic::rules::ClassId;

use super::solver::{CAUSES, Problem, Target};
use crate::counts::{Aim, Count, Counts};

/// How far a demand may well be out, before any count is seen: as a whole, and by class, time, districts, zones and the pair of zones.
/// A change that many cells share is cheap, so what the counts show is carried over to the roads that have none.
const DOUBTS: [f64; CAUSES] = [0.5, 0.2, 0.1, 0.05, 0.05, 0.035, 0.22, 0.22, 0.1];
/// Counts of shorter periods than this adjust departures together.
const SHORTEST_SLICE_MS: Time = 1_800_000;
/// Nodes that are in no zone are taken so many at a time, in the order of their numbers, which keeps neighbours together.
const NODES_IN_A_ZONE: u32 = 16;
/// Trips are put in this many bands of length, with equal shares. Those, and the mean length, are to move by about so much.
const BANDS: usize = 10;
const BAND_DOUBT: f64 = 0.02;
const LENGTH_DOUBT: f64 = 0.007;
/// Beyond chance, a count may be out by this share.
const COUNT_DOUBT: f64 = 0.03;
/// The part of that variance that is allowed for, until the counts show that they scatter more.
const LEAST_SCATTER: f64 = 0.3;

pub struct Cell {
    /// Positions in [`Cells::zones`].
    pub zones: [u32; 2],
    pub class: ClassId,
    slice: u32,
    /// Simulated ones.
    pub trips: f64,
    pub length_m: f64,
    pub band: usize,
}

pub struct Cells {
    pub all: Vec<Cell>,
    /// Their ids.
    pub zones: Vec<String>,
    /// `None` for a trip that leaves outside the study's hours.
    of_trip: Vec<Option<u32>>,
    /// By zone: the group of nodes that shares its doubt.
    groups: Vec<LpId>,
    pub expansion: f64,
}

/// The rising times between which departures are adjusted together: where the counts' periods begin and end.
fn cuts(periods: impl Iterator<Item = Range<Time>>) -> Vec<Time> {
    let (long, short): (Vec<_>, Vec<_>) = periods.partition(|it| it.end - it.start >= SHORTEST_SLICE_MS);
    let [mut cuts, close] =
        [long, short].map(|periods| BTreeSet::from_iter(periods.iter().flat_map(|it| [it.start, it.end])));
    for edge in close {
        if cuts.iter().all(|cut| cut.abs_diff(edge) >= SHORTEST_SLICE_MS) {
            cuts.insert(edge);
        }
    }
    cuts.into_iter().collect()
}

impl Cells {
    /// The trips have the study's routes.
    pub fn new(trips: &ImportedTrips, roads: &Roads, counts: &Counts) -> Self {
        let (mut zones, mut groups, mut zone_at) = (Vec::new(), Vec::new(), HashMap::new());
        let mut places_of_zones = Vec::new();
        for zone in roads.labels().iter().flat_map(|labels| &labels.zoning.zones) {
            places_of_zones.push(zones.len() as u32);
            let Some(&first) = zone.intersections.first() else { continue };
            zone.intersections.iter().for_each(|&lp| _ = zone_at.entry(lp).or_insert(zones.len() as u32));
            zones.push(zone.id.clone());
            groups.push(first);
        }
        let mut zone_of = |lp: LpId| {
            *zone_at.entry(lp).or_insert_with(|| {
                zones.push(roads.intersection_name(lp));
                groups.push(lp - lp % NODES_IN_A_ZONE);
                zones.len() as u32 - 1
            })
        };
        let cuts = cuts(counts.all.iter().flat_map(Count::periods));
        let (mut all, mut places) = (Vec::new(), HashMap::new());
        let cell_of = |trip @ &ImportedTrip { origin, destination, class, depart, .. }: &ImportedTrip| {
            let slice =
                roads.span.contains(&depart).then(|| cuts.partition_point(|&cut| cut <= depart))? as u32;
            let zones = [(trip.zones[0], origin), (trip.zones[1], destination)]
                .map(|(zone, lp)| zone.map_or_else(|| zone_of(lp), |zone| places_of_zones[zone as usize]));
            let place = *places.entry((zones, class, slice)).or_insert_with(|| {
                all.push(Cell { zones, class, slice, trips: 0.0, length_m: 0.0, band: 0 });
                all.len() - 1
            });
            all[place].trips += 1.0;
            all[place].length_m += (trips.length_m(trip) - all[place].length_m) / all[place].trips;
            Some(place as u32)
        };
        let of_trip = trips.all.iter().map(cell_of).collect();
        let total: f64 = all.iter().map(|cell| cell.trips).sum();
        let (mut by_length, mut shorter) = (Vec::from_iter(&mut all), 0.0);
        by_length.sort_by(|one, other| one.length_m.total_cmp(&other.length_m));
        for alike in by_length.chunk_by_mut(|one, next| next.length_m.round() == one.length_m.round()) {
            for cell in alike.iter_mut() {
                cell.band = (shorter / total * BANDS as f64) as usize;
            }
            shorter += alike.iter().map(|cell| cell.trips).sum::<f64>();
        }
        Self { all, zones, of_trip, groups, expansion: roads.expansion() }
    }

    pub fn by_trip(&self, factors: &[f64]) -> Vec<f64> {
        self.of_trip.iter().map(|cell| cell.map_or(1.0, |cell| factors[cell as usize])).collect()
    }

    /// The real trips that these factors give, and their mean length.
    pub fn totals(&self, factors: &[f64]) -> [f64; 2] {
        let sum = |of: fn(&Cell) -> f64| {
            self.all.iter().zip(factors).map(|(it, factor)| factor * it.trips * of(it)).sum::<f64>()
        };
        [self.expansion * sum(|_| 1.0), sum(|cell| cell.length_m) / sum(|_| 1.0).max(f64::MIN_POSITIVE)]
    }

    /// For each band of length: its longest cell's metres, and its share of the trips.
    pub fn bands(&self, factors: &[f64]) -> Vec<[f64; 2]> {
        let (mut bands, [trips, _]) = (vec![[0.0_f64; 2]; BANDS], self.totals(factors));
        for (cell, factor) in self.all.iter().zip(factors) {
            let [longest, share] = bands[cell.band];
            bands[cell.band] =
                [longest.max(cell.length_m), share + self.expansion * factor * cell.trips / trips];
        }
        bands
    }

    /// `modelled` is what the counts came to under `factors`, with the trips passing them as `passes` says.
    pub fn problem(
        &self,
        counts: &Counts,
        passes: &[Box<[u32]>],
        modelled: &[f64],
        factors: &[f64],
        most_change: f64,
    ) -> Problem {
        let mut passing = Vec::from_iter(self.of_trip.iter().zip(passes).flat_map(|(&cell, own)| {
            own.iter()
                .filter(|&&count| counts.all[count as usize].aim().weight > 0.0)
                .filter_map(move |&count| Some([cell?, count]))
        }));
        passing.sort_unstable();
        let shares = passing.chunk_by(|one, next| one == next);
        let mut terms =
            Vec::from_iter(shares.map(|alike| (alike[0], (self.expansion * alike.len() as f64) as f32)));
        // A count's own figure cannot say how far to trust it, or a dead detector would be trusted most.
        let variance = |vehicles: f64| 10.0 + self.expansion * vehicles + (COUNT_DOUBT * vehicles).powi(2);
        let target = |(count, modelled): (&Count, &f64)| {
            let Aim { vehicles, weight } = count.aim();
            Target {
                value: vehicles - modelled,
                per_unit: (weight / (LEAST_SCATTER * variance(vehicles.max(*modelled)))).sqrt(),
                may_be_wrong: true,
                in_total: weight,
            }
        };
        let mut targets = Vec::from_iter(counts.all.iter().zip(modelled).map(target));
        // Only the change from the last round is taken from the routes, and the rest from its loading.
        terms.iter().for_each(|&([cell, count], trips)| {
            targets[count as usize].value += f64::from(trips) * factors[cell as usize]
        });

        // Each band's share of the trips stays, as the mean length does.
        let ones = vec![1.0; self.all.len()];
        let ([trips, mean_m], first) = (self.totals(&ones), targets.len() as u32);
        let per_unit = self.expansion / (BAND_DOUBT * trips);
        targets.extend([Target { value: 0.0, per_unit, may_be_wrong: false, in_total: 0.0 }; BANDS + 1]);
        for (cell, place) in self.all.iter().zip(0..) {
            let excess = cell.trips * (cell.length_m / mean_m.max(1.0) - 1.0) * BAND_DOUBT / LENGTH_DOUBT;
            terms.extend([
                ([place, first + cell.band as u32], cell.trips as f32),
                ([place, first + BANDS as u32], excess as f32),
            ]);
        }
        terms.sort_by_key(|&([cell, _], _)| cell);
        let shares = self.bands(&ones).into_iter().map(|[_, share]| share).collect();
        let (causes, kinds) = self.causes();
        Problem {
            terms: terms.into(),
            targets,
            shares: (first as usize, shares),
            causes: causes.into(),
            kinds,
            doubts: DOUBTS,
            own_doubts: Vec::new(),
            most_change,
        }
    }

    /// Each cell's doubt if its trips were wrong one by one, against that of the cell that the usual trip is in.
    pub fn chance_doubts(&self) -> Vec<f64> {
        let sum = |of: fn(f64) -> f64| self.all.iter().map(|cell| of(cell.trips)).sum::<f64>();
        let usual = sum(|trips| trips * trips) / sum(|trips| trips);
        self.all.iter().map(|cell| (usual / cell.trips).sqrt()).collect()
    }

    /// For each cell, the numbers of the errors that it shares with others; and the kind of each.
    fn causes(&self) -> (Vec<[u32; CAUSES]>, Vec<u8>) {
        let ranks =
            HashMap::<LpId, u32>::from_iter(BTreeSet::from_iter(&self.groups).into_iter().copied().zip(0..));
        let in_a_district = (ranks.len() as u32).isqrt();
        let (mut numbers, mut kinds) = (HashMap::new(), Vec::new());
        let causes = |&Cell { zones, class, slice, .. }: &Cell| {
            let [from, to] = zones.map(|zone| ranks[&self.groups[zone as usize]]);
            let [wide_from, wide_to] = [from, to].map(|rank| rank / in_a_district);
            let keys = [
                [0, 0],
                [class.into(), 0],
                [slice, 0],
                [wide_from, 0],
                [wide_to, 0],
                [wide_from, wide_to],
                [from, 0],
                [to, 0],
                [from, to],
            ];
            std::array::from_fn(|kind| {
                *numbers.entry((kind, keys[kind])).or_insert_with(|| {
                    kinds.push(kind as u8);
                    kinds.len() as u32 - 1
                })
            })
        };
        (self.all.iter().map(causes).collect(), kinds)
    }
}
