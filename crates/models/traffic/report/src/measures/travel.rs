//! Sums `trips` by class, and by the zone and the district that they start in.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::Result;
use serde_json::Value;
use tidewarp_model::Time;

use super::areas::Areas;
use super::emissions;
use super::rates::Rates;
use super::seeds::{Start, TripGroup};
use super::sheet::{Figures, Ranges, Sheet};
use super::trip_mix::TripMix;
use super::{Case, Measured, Wishes};
use crate::interval::{CONFIDENCE, Confidence};
use crate::roads::Roads;

const HOUR_MS: f64 = 3_600_000.0;
const ALL: &str = "all";
const CLASS_NAMED_ALL: &str = "class all";

/// Of simulated vehicles.
#[derive(Clone, Default)]
struct Sums {
    trips: f64,
    unfinished: f64,
    metres: f64,
    travel_ms: f64,
    delay_ms: f64,
    grams: Vec<f64>,
    /// The sum over the trips of the jobs within their reach.
    jobs: f64,
}

/// Where trips count.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Source {
    zone: Option<u32>,
    district: Option<u32>,
    pub class: usize,
}

type ByOrigin = BTreeMap<Source, Sums>;

pub struct Travel {
    /// Under each seed.
    sums: Vec<ByOrigin>,
    /// How many of those, from the first, have their emissions.
    pub emitting_seeds: usize,
    /// By minute.
    departures: BTreeMap<Time, u64>,
    /// Under the first seed.
    pub mix: TripMix,
    /// Those of the trips whose zone is not known.
    pub origins_of_no_zone: BTreeSet<u32>,
}

impl Source {
    pub fn of(Start { origin, zone, class }: Start, areas: &Areas) -> Self {
        let zone = zone.or_else(|| areas.of_trips.only_one_at(origin));
        Self { zone, district: areas.district(origin, zone), class: class as usize }
    }
}

impl Sums {
    fn add(&mut self, other: &Self, jobs_in_reach: f64) {
        self.trips += other.trips;
        self.unfinished += other.unfinished;
        self.metres += other.metres;
        self.travel_ms += other.travel_ms;
        self.delay_ms += other.delay_ms;
        self.jobs += other.trips * jobs_in_reach;
        self.grams.resize(self.grams.len().max(other.grams.len()), 0.0);
        self.grams.iter_mut().zip(&other.grams).for_each(|(sum, more)| *sum += more);
    }
}

impl Travel {
    pub fn read(case: &Case, roads: &Roads, areas: &Areas, rates: &Rates) -> Result<Self> {
        let add = |sums: &mut ByOrigin, group: &TripGroup| {
            let own = sums.entry(Source::of(group.start, areas)).or_default();
            let [trips, unfinished, metres, travel_ms, delay_ms] = group.sums.map(|sum| sum as f64);
            own.trips += trips;
            own.unfinished += unfinished;
            own.metres += metres;
            own.travel_ms += travel_ms;
            own.delay_ms += delay_ms;
        };
        let (mut of_run, mut departures, mut mix) = (ByOrigin::new(), BTreeMap::new(), TripMix::default());
        let mut starts_of_run = BTreeSet::new();
        case.read("trips", |row| {
            let (trip, depart) = TripGroup::of_trip(row, &areas.of_trips);
            add(&mut of_run, &trip);
            mix.add(trip, row, areas);
            starts_of_run.extend(Some(trip.start).filter(|it| it.zone.is_none() && !areas.zones.is_empty()));
            *departures.entry(depart / 60_000).or_default() += 1;
        })?;
        let of_seed = |groups: &Vec<TripGroup>| {
            let mut sums = ByOrigin::new();
            groups.iter().for_each(|group| add(&mut sums, group));
            sums
        };
        let mut sums =
            case.seeds.as_ref().map_or(vec![of_run], |seeds| seeds.trips.iter().map(of_seed).collect());
        let emitted = emissions::by_seed(case, roads, areas, rates)?;
        let emitting_seeds = emitted.len();
        for (sums, emitted) in sums.iter_mut().zip(emitted) {
            emitted.into_iter().for_each(|(source, grams)| sums.entry(source).or_default().grams = grams);
        }
        let starts = case.seeds.iter().flat_map(|seeds| seeds.trips.iter().flatten()).map(|it| it.start);
        let starts = starts.chain(starts_of_run.into_iter().filter(|_| case.seeds.is_none()));
        let origins_of_no_zone = starts.filter(|it| it.zone.is_none()).map(|it| it.origin).collect();
        Ok(Self { sums, emitting_seeds, departures, mix, origins_of_no_zone })
    }

    pub fn seeds(&self) -> usize {
        self.sums.len()
    }

    pub fn departures_in(&self, [from, to]: [Time; 2]) -> u64 {
        self.departures.range(from / 60_000..to / 60_000).map(|(_, trips)| trips).sum()
    }
}

#[derive(Clone, Copy)]
enum Level {
    Region,
    Zone,
    District,
}

impl Measured {
    fn area(&self, level: Level, zone: Option<u32>, district: Option<u32>) -> Option<&str> {
        match level {
            Level::Region => Some(""),
            Level::Zone => zone.map(|zone| self.areas.zones[zone as usize].0.as_str()),
            Level::District => district.map(|district| self.areas.districts[district as usize].as_str()),
        }
    }

    /// Whether an area has one of [`Areas::unknown_zones`].
    fn has_unknown_trips(&self, level: Level, area: &str) -> bool {
        let district = |zone| self.areas.district(0, Some(zone)).filter(|_| !self.areas.are_outlined);
        let is_in_it = |&zone: &u32| self.area(level, Some(zone), district(zone)) == Some(area);
        !matches!(level, Level::Region) && self.areas.unknown_zones.iter().any(is_in_it)
    }

    /// By the names of an area and of a class, which is `None` for all together.
    fn sums_by(&self, level: Level, of_seed: &ByOrigin) -> HashMap<(&str, Option<&str>), Sums> {
        let mut all = HashMap::<_, Sums>::new();
        for (&Source { zone, district, class }, sums) in of_seed {
            let (area, name) =
                (self.area(level, zone, district), self.roads.rules.classes[class].name.as_str());
            let jobs = self
                .jobs_in_reach
                .as_ref()
                .zip(zone)
                .map_or(f64::NAN, |(jobs, zone)| jobs[zone as usize][class]);
            for (area, class) in area.into_iter().flat_map(|area| [(area, None), (area, Some(name))]) {
                all.entry((area, class)).or_default().add(sums, jobs);
            }
        }
        all
    }

    /// From an area's sums under each seed.
    fn figures(&self, sums: &[Sums], jobs_of_zone: Option<f64>, rates: &Rates, wishes: &Wishes) -> Figures {
        let (expansion, [length, speed]) = (self.roads.expansion(), wishes.units.names());
        let each = |heading: &str, figure: &dyn Fn(&Sums) -> f64| {
            (heading.into(), sums.iter().map(figure).collect())
        };
        let (distance, hours) =
            (|it: &Sums| wishes.units.distance(it.metres), |it: &Sums| it.travel_ms / HOUR_MS);
        let mut figures = vec![
            each("trips", &|it| expansion * it.trips),
            each("unfinished", &|it| expansion * it.unfinished),
            each(&format!("vehicle_{length}"), &|it| expansion * distance(it)),
            each("vehicle_hours", &|it| expansion * hours(it)),
            each("delay_hours", &|it| expansion * it.delay_ms / HOUR_MS),
            each(&format!("speed_{speed}"), &|it| distance(it) / hours(it)),
            each("minutes_a_trip", &|it| 60.0 * hours(it) / it.trips),
        ];
        figures.extend(rates.pollutants.iter().enumerate().map(|(place, name)| {
            let known = sums[..self.travel.emitting_seeds].iter();
            let mut kilos =
                Vec::from_iter(known.map(|it| expansion * it.grams.get(place).unwrap_or(&0.0) / 1000.0));
            kilos.resize(kilos.len().max(1), f64::NAN);
            (format!("{name}_kg"), kilos)
        }));
        // Only the first seed has skims.
        let jobs = jobs_of_zone.filter(|_| sums[0].trips == 0.0).unwrap_or(sums[0].jobs / sums[0].trips);
        figures.extend(
            self.jobs_in_reach.as_ref().map(|_| (format!("jobs_within_{}", wishes.within), vec![jobs])),
        );
        figures
    }

    /// For a zone that has no trips to weigh its classes by.
    fn jobs_of(&self, zone: &str, class: Option<&str>) -> Option<f64> {
        let (jobs, classes) = (self.jobs_in_reach.as_ref()?, &self.roads.rules.classes);
        let class = classes.iter().position(|it| Some(it.name.as_str()) == class).unwrap_or(0);
        Some(jobs[self.areas.zones.iter().position(|(id, _)| id == zone)?][class])
    }
}

/// The totals that a sample with this margin, in hours, cannot tell.
pub fn sample_ranges(classes: &Sheet, margin: f64, units: super::Units) -> Ranges {
    let ([length, speed], total) =
        (units.names(), |heading: &str| classes.number(0, heading).unwrap_or(f64::NAN));
    let [hours, delay] =
        ["vehicle_hours", "delay_hours"].map(|it| tidewarp_traffic::sample_range(margin, total(it)));
    let distance = total(&format!("vehicle_{length}"));
    let ranges = [
        ("vehicle_hours".into(), hours),
        ("delay_hours".into(), delay),
        (
            format!("speed_{speed}"),
            hours.map(|[low, high]| {
                [high, low.max(total("vehicle_hours") - total("delay_hours"))].map(|it| distance / it)
            }),
        ),
        ("minutes_a_trip".into(), hours.map(|ends| ends.map(|it| 60.0 * it / total("trips")))),
    ];
    ranges.into_iter().filter_map(|(heading, range)| Some((heading, range?))).collect()
}

/// Those of the classes, the zones and the districts. An area's row for all classes comes first.
pub fn sheets(own: &Measured, base: Option<&Measured>, rates: &Rates, wishes: &Wishes) -> [Sheet; 3] {
    let sheet = |level: Level, keys: &[&str], areas: Vec<&str>| {
        let confidence = match level {
            Level::Zone => Confidence::for_places(own.travel.seeds()),
            _ => Confidence::new(CONFIDENCE, own.travel.seeds()),
        };
        let (mut sheet, classes) = (Sheet::new(keys, confidence), &own.roads.rules.classes);
        let [own_sums, base_sums] = [Some(own), base].map(|case| {
            case.map(|case| Vec::from_iter(case.travel.sums.iter().map(|it| case.sums_by(level, it))))
                .unwrap_or_default()
        });
        let singly = classes.iter().filter(|_| classes.len() > 1).map(|class| Some(class.name.as_str()));
        for (area, class) in areas
            .iter()
            .flat_map(|&area| [None].into_iter().chain(singly.clone()).map(move |class| (area, class)))
        {
            let figures = |case: &Measured, sums: &[HashMap<_, Sums>]| {
                let sums =
                    Vec::from_iter(sums.iter().map(|it| it.get(&(area, class)).cloned().unwrap_or_default()));
                let jobs = matches!(level, Level::Zone).then(|| case.jobs_of(area, class)).flatten();
                let mut figures = case.figures(&sums, jobs, rates, wishes);
                if case.has_unknown_trips(level, area) {
                    figures.iter_mut().for_each(|(_, values)| values.fill(f64::NAN));
                }
                if matches!(level, Level::District) && case.areas.are_outlined && own.areas.are_outlined {
                    let on_roads = case.links.within(&case.areas, area, case.roads.expansion(), wishes.units);
                    figures.extend(
                        on_roads.into_iter().map(|(name, figure)| {
                            (name, if class.is_none() { figure } else { vec![f64::NAN] })
                        }),
                    );
                }
                figures
            };
            let label = class.map_or(ALL, |name| if name == ALL { CLASS_NAMED_ALL } else { name });
            let row = [area, label][2 - keys.len()..].iter().map(|&key| Value::from(key)).collect();
            sheet.push(row, figures(own, &own_sums), base.map(|base| figures(base, &base_sums)));
        }
        sheet
    };
    [
        sheet(Level::Region, &["class"], vec![""]),
        sheet(
            Level::Zone,
            &["zone_id", "class"],
            own.areas.zones.iter().map(|(id, _)| id.as_str()).collect(),
        ),
        sheet(
            Level::District,
            &["district", "class"],
            own.areas.districts.iter().map(String::as_str).collect(),
        ),
    ]
}
