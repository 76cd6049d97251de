//! What the numbers of `link.csv` mean. The evidence is taken from the strongest to the weakest.

use std::ops::Range;

use clap::ValueEnum;

use super::links::LinkRow;
use super::settings::Settings;
use crate::caveats::Unit;
use crate::checks::map::{MapScale, Weight};
use crate::checks::readings::{MOST_USUAL, Readings};
use crate::checks::speed::USUAL_KPH;
use crate::checks::{Check, Sample, capacity};
use crate::formats::table::{Table, Term};
use crate::notes::Notes;
use crate::options::{CapacityPer, Options};
use crate::problem::{Place, Result};
use crate::roads::{Roads, distance_along, roads_among};
use crate::units::{LengthUnit, SpeedUnit};

/// How far two columns that hold the same thing may differ, by rounding.
const ROUNDING: f64 = 0.04;
/// A link's length over the straight line between its ends.
const WINDING: Range<f64> = 0.98..1.5;
const FASTEST_MPH: f64 = 85.0;
const SPEED_FIX: &str = "find out whether they are kph or mph, and give that as --speed-unit";

pub struct Units {
    pub length: LengthUnit,
    /// That of places along a link.
    pub short_length: LengthUnit,
    pub is_short_length_stated: bool,
    pub speed: SpeedUnit,
    /// The metres in a unit of the coordinates, or `None` if they are degrees.
    pub map_m: Option<f64>,
    pub capacity_per: CapacityPer,
    pub capacity_scale: f64,
}

impl Units {
    pub fn settle(
        links: &[LinkRow],
        place: &Place,
        settings: &Settings,
        options: &Options,
        roads: &mut Roads,
        notes: &mut Notes,
    ) -> Result<Self> {
        let rows = roads_among(links.iter().filter(|row| row.for_cars), |row| row.ends, &roads.nodes);
        let measured: Vec<_> = rows.iter().filter_map(|row| Some((row.ends, row.length?))).collect();
        let map = MapScale::measure(roads, &measured);
        let speeds = [SpeedUnit::Kph, SpeedUnit::Mph, SpeedUnit::Mps];
        let mut readings = Readings::new(options.length_unit, options.speed_unit, &speeds);
        Evidence { rows: &rows, settings, map: map.as_ref(), place }.narrow(&mut readings, notes)?;

        // Links without a length are measured on the map, whose unit follows that of the lengths unless it is degrees.
        let is_flat = !roads.in_degrees();
        let matters = [
            links.iter().any(|row| row.length.is_some() || (row.miles.is_none() && is_flat)),
            links.iter().any(|row| row.speed.is_some()),
        ];
        let stated = (settings.long_length, settings.speed);
        readings.explain(stated, ("speeds", Unit::Speed), SpeedUnit::name, matters, notes);
        let (length, speed) = readings.first();
        map.map_or(Ok(()), |map| map.confirm(length, place.clone(), notes))?;
        let usual = if length.is_imperial() { LengthUnit::Feet } else { LengthUnit::Metres };
        let short_length = settings.short_length.unwrap_or(usual);
        let map_m = is_flat.then(|| {
            map_unit_by_links(&rows, length, roads).or_else(|| roads.map_unit_m()).unwrap_or_else(|| {
                if links.iter().any(|row| row.length.or(row.miles).is_none()) {
                    notes.guess(format!(
                        "the coordinates are taken to be {}, since no link's length shows their unit",
                        short_length.name()
                    ));
                }
                short_length.metres()
            })
        });
        let capacity_per = options
            .capacity_per
            .or(settings.capacity_per)
            .map_or_else(|| capacity_per(&rows, settings, options, place, notes), Ok)?;
        let (is_short_length_stated, capacity_scale) =
            (settings.short_length.is_some(), options.capacity_scale.unwrap_or(1.0));
        Ok(Self { length, short_length, is_short_length_stated, speed, map_m, capacity_per, capacity_scale })
    }

    /// For a table whose figures stand in for those of `link.csv`. Its capacities must be of the same kind.
    pub fn apply_to(&self, mut table: Table) -> Table {
        let capacity = table.column(&["capacity"]);
        table.states(capacity, Term::Per(self.capacity_per));
        table.is_daily(capacity.filter(|_| self.capacity_scale != 1.0));
        table.with_speeds_in(self.speed)
    }

    /// `capacity` is as a file gives it for a road of so many lanes.
    pub fn for_a_lane(&self, capacity: f64, lanes: f64) -> f64 {
        match self.capacity_per {
            CapacityPer::Lane => capacity,
            CapacityPer::Link => capacity / lanes.max(1.0),
        }
    }
}

/// The metres in a unit of a flat map, as the links that have a length show it. The map may have a scale of its own.
fn map_unit_by_links(rows: &[&LinkRow], length: LengthUnit, roads: &Roads) -> Option<f64> {
    let ratio = |row: &&LinkRow| {
        let [tail, head] = row.ends.map(|node| roads.nodes[node].position);
        Some(row.stated_m(length)? / distance_along(&[tail?, head?], false))
    };
    let ratio = Sample::of(rows.iter().filter_map(ratio))?.median();
    let mut units = LengthUnit::value_variants().iter().map(|unit| unit.metres());
    Some(units.find(|metres| WINDING.contains(&(ratio / metres))).unwrap_or(ratio))
}

struct Evidence<'a> {
    rows: &'a [&'a LinkRow],
    settings: &'a Settings,
    map: Option<&'a MapScale>,
    place: &'a Place,
}

impl Evidence<'_> {
    fn sample(&self, value: impl Fn(&LinkRow) -> Option<f64>) -> Option<Sample> {
        Sample::of(self.rows.iter().filter_map(|row| value(row)))
    }

    fn narrow(&self, readings: &mut Readings<SpeedUnit>, notes: &mut Notes) -> Result<()> {
        let Settings { short_length, long_length, speed: stated_speed, .. } = *self.settings;
        let [length_given, _] = readings.settled();
        self.map.iter().for_each(|map| map.narrow(&[Weight::Proof], readings));
        self.sample(|row| row.length).iter().for_each(|lengths| readings.keep_usual_lengths(lengths));
        self.compare_columns(readings);

        readings.keep("the settings say so", |length, _| Some(length) == long_length);
        readings.keep(
            "the unit that the files give for long lengths does not fit, and this is their unit for short ones",
            |length, _| long_length.is_some() && Some(length) == short_length,
        );
        // Settings that are wrong about the system of lengths cannot be trusted with that of speeds.
        let discredited = !length_given
            && readings.settled()[0]
            && long_length.is_some_and(|stated| stated.is_imperial() != readings.first().0.is_imperial());
        readings.keep("the settings say so", |_, speed| !discredited && Some(speed) == stated_speed);
        self.map.iter().for_each(|map| map.narrow(&[Weight::Likely, Weight::Hint], readings));

        if let Some(speeds) = self.sample(|row| row.speed) {
            let kph = |unit: SpeedUnit| speeds.median() * unit.metres_a_second() * 3.6;
            readings.keep("any other unit would make the median road too slow or too fast", |_, unit| {
                unit != SpeedUnit::Mps && USUAL_KPH.contains(&kph(unit))
            });
            if are_limits_in_mph(&speeds) {
                readings
                    .keep("most of them end in 5, as limits in mph do", |_, speed| speed == SpeedUnit::Mph);
            }
            self.doubt_what_is_left(readings, &speeds, discredited, notes)?;
        }
        readings.keep("lengths and speeds are usually both metric or both imperial", |length, speed| {
            length.is_imperial() == (speed == SpeedUnit::Mph)
        });
        readings.keep_best(MOST_USUAL, |_, _| 0.0);
        Ok(())
    }

    /// Many files give the length again in miles, the speed in mph, or the time in minutes.
    fn compare_columns(&self, readings: &mut Readings<SpeedUnit>) {
        let ratio = |ratio: fn(&LinkRow) -> Option<f64>| {
            self.sample(ratio).filter(|ratios| ratios.spread(0.25) < 1.1).map(|ratios| ratios.median())
        };
        let is_one = |ratio: f64| (ratio - 1.0).abs() < ROUNDING;
        if let Some(ratio) = ratio(|row| Some(row.length? / row.miles?)) {
            readings.keep("that agrees with the column in miles", |unit, _| {
                is_one(ratio * unit.metres() / LengthUnit::Miles.metres())
            });
        }
        if let Some(ratio) = ratio(|row| Some(row.speed? / row.mph?)) {
            let mph = SpeedUnit::Mph.metres_a_second();
            readings.keep("that agrees with the column in mph", |_, unit| {
                is_one(ratio * unit.metres_a_second() / mph)
            });
        }
        if let Some(ratio) = ratio(|row| Some(row.length? / row.speed? / row.minutes?)) {
            let fits = |length: LengthUnit, speed: SpeedUnit| {
                is_one(ratio * length.metres() / speed.metres_a_second() / 60.0)
            };
            readings.keep("that agrees with the free-flow times", fits);
        }
    }

    /// Between kilometres with km/h and miles with mph, a wrong guess leaves every time right. Other guesses do not.
    fn doubt_what_is_left(
        &self,
        readings: &Readings<SpeedUnit>,
        speeds: &Sample,
        discredited: bool,
        notes: &mut Notes,
    ) -> Result<()> {
        let (length, speed) = readings.first();
        match readings.settled() {
            [true, false] if discredited => {
                let problem = format!(
                    "lengths are in {}, against the settings, so the unit of speed is in doubt",
                    length.name()
                );
                notes.doubt(Check::Speeds, self.place.clone().error(problem, SPEED_FIX))
            }
            [_, false] if length == LengthUnit::Metres && may_be_mph(speeds) => {
                let problem = "no file gives the unit of speed, and the speeds are low enough to be mph";
                notes.doubt(Check::Speeds, self.place.clone().error(problem, SPEED_FIX))
            }
            [false, true] if length == LengthUnit::Metres && speed == SpeedUnit::Mph => {
                let problem = "speeds are in mph, and lengths may be in metres or in feet";
                notes.doubt(
                    Check::Lengths,
                    self.place.clone().error(problem, "find out which, and give it as --length-unit"),
                )
            }
            _ => Ok(()),
        }
    }
}

/// Limits in mph mostly end in 5 and stay low, and those in km/h end in 0.
fn are_limits_in_mph(speeds: &Sample) -> bool {
    speeds.share(|speed| speed % 10.0 == 5.0 && speed > 20.0) >= 0.4 && speeds.quantile(0.99) <= FASTEST_MPH
}

/// Whether a whole town's speeds are neither high nor round enough to be sure that they are km/h.
fn may_be_mph(speeds: &Sample) -> bool {
    let is_converted = |kph: f64| (kph / 1.609 + 0.3) % 5.0 < 0.6;
    let round = speeds.share(|speed| speed % 10.0 == 0.0 || is_converted(speed));
    speeds.len() >= 50 && speeds.quantile(0.99) <= FASTEST_MPH && round < 0.5
}

/// The specification's capacity is for one lane, but many files give the whole link's.
fn capacity_per(
    rows: &[&LinkRow],
    settings: &Settings,
    options: &Options,
    place: &Place,
    notes: &mut Notes,
) -> Result<CapacityPer> {
    let links = rows.iter().filter_map(|row| row.capacity.zip(row.lanes));
    let per = capacity::likely_per(links.clone(), options.capacity_scale, place, notes)?
        .unwrap_or(CapacityPer::Lane);
    if settings.capacities_are_links && links.clone().any(|(_, lanes)| lanes > 1.0) {
        notes.guess_unit(
            Unit::CapacityPer,
            "link",
            "capacities are read as the whole link's, as AequilibraE writes them",
        );
        return Ok(CapacityPer::Link);
    }
    if per == CapacityPer::Link {
        capacity::note_guess(per, notes);
    } else if capacity::grow_with_lanes(links) {
        notes.guess(
            "capacities are read as one lane's, although they grow in step with the lanes (--capacity-per)",
        );
    }
    Ok(per)
}
