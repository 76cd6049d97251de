//! Where each zone's trips go. Its mean time can rise only because more of them go far, and nobody loses by that.

use std::collections::{BTreeMap, HashMap};

use super::Measured;
use super::areas::Areas;
use super::seeds::TripGroup;

/// By the zone of origin, and then by the zone of destination and the class: the trips and their minutes.
#[derive(Default)]
pub struct TripMix(HashMap<u32, HashMap<(Option<u32>, u32), [f64; 2]>>);

/// One zone's, by names, which another import shares.
type Kinds<'a> = BTreeMap<(Option<&'a str>, &'a str), [f64; 2]>;

impl TripMix {
    /// `row` is the trip's own, in `trips`.
    pub fn add(
        &mut self,
        TripGroup { start, sums: [.., travel_ms, _] }: TripGroup,
        row: &[u64],
        areas: &Areas,
    ) {
        let (zones, trip, node) = (&areas.of_trips, row[2] as u32, row[4] as u32);
        let Some(zone) = start.zone.or_else(|| zones.only_one_at(start.origin)) else { return };
        let goal = zones.of(trip, [start.origin, node])[1].or_else(|| zones.only_one_at(node));
        let [trips, minutes] = self.0.entry(zone).or_default().entry((goal, start.class)).or_default();
        (*trips, *minutes) = (*trips + 1.0, *minutes + travel_ms as f64 / 60_000.0);
    }
}

impl Measured {
    /// By zone, the part of the change in its minutes a trip that comes of its making other trips than in the base.
    pub fn minutes_of_mix(&self, base: &Self) -> Vec<f64> {
        let numbers = HashMap::<_, _>::from_iter(base.areas.zones.iter().map(|it| &it.0).zip(0..));
        let of_zone = |(zone, (id, _)): (u32, &(String, _))| {
            let (own, base) = (self.kinds(zone)?, base.kinds(*numbers.get(id)?)?);
            Some(at_mean_times(&own, &base) - at_mean_times(&base, &own))
        };
        (0..).zip(&self.areas.zones).map(|it| of_zone(it).unwrap_or(0.0)).collect()
    }

    fn kinds(&self, zone: u32) -> Option<Kinds<'_>> {
        let named = |(&(goal, class), &sums): (&(Option<u32>, u32), &[f64; 2])| {
            let goal = goal.map(|zone| self.areas.zones[zone as usize].0.as_str());
            ((goal, self.roads.rules.classes[class as usize].name.as_str()), sums)
        };
        Some(self.travel.mix.0.get(&zone)?.iter().map(named).collect())
    }
}

/// One case's minutes a trip, if each kind of trip took the mean of its times in both.
fn at_mean_times(one: &Kinds, other: &Kinds) -> f64 {
    let of_kind = |(kind, &[trips, minutes]): (_, &[f64; 2])| {
        minutes.midpoint(other.get(kind).map_or(minutes, |[its_trips, its]| trips * its / its_trips))
    };
    one.iter().map(of_kind).sum::<f64>() / one.values().map(|it| it[0]).sum::<f64>()
}
