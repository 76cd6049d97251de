//! An imported scenario with more of some trips and fewer of others.

use std::ops::Range;

use rayon::prelude::*;
use tidewarp_model::hash::mix;
use tidewarp_model::{LpId, Scenario, ScenarioError, Setting, Time};
use tidewarp_traffic::rules::ClassId;
use tidewarp_traffic::{Departure, Settings};

use crate::clones::Clones;
use crate::command::COMPILED_FILE;
use crate::compiled::{Compiled, Route, TripCopy};
use crate::demand::Period;
use crate::network::{FILE_KEY, file_error, open};

/// A trip and its copies leave within the same five minutes.
const SLICE_MS: Time = 300_000;

pub struct ImportedTrips {
    scenario: Scenario,
    file: Compiled,
    clones: Clones,
    /// With their clones, if the scenario has any.
    pub all: Vec<ImportedTrip>,
}

pub struct ImportedTrip {
    number: u32,
    pub origin: LpId,
    pub destination: LpId,
    /// Those that it leaves and goes to, as positions in [`crate::Zoning::zones`], where they are known.
    pub zones: [Option<u32>; 2],
    pub class: ClassId,
    pub depart: Time,
    period: Period,
    exits: Box<[u16]>,
}

impl ImportedTrip {
    /// The zone at each end, or else the node.
    fn ends(&self) -> [Result<u32, LpId>; 2] {
        [self.zones[0].ok_or(self.origin), self.zones[1].ok_or(self.destination)]
    }
}

impl ImportedTrips {
    pub fn of(scenario: &Scenario) -> Result<Self, ScenarioError> {
        let root = scenario.root()?;
        let (file, settings) = (open(&root)?, Settings::read(&root)?);
        let clones = Clones::read(&root, &file, &settings)?;
        let zones = file.labels().map_err(|problem| file_error(&root, problem))?.1.trip_zones();
        let imported =
            |within: Range<Time>, Departure { time, trip: number, mut route }: Departure<Route>, origin| {
                let (trip, slice, mut at) = (clones.original(&file, number), time - time % SLICE_MS, origin);
                let step = || {
                    let exit = file.next_exit(at, &mut route)?;
                    at = file.link(file.follow(at, &[exit]).next()?).to;
                    Some(exit)
                };
                let exits = std::iter::from_fn(step).collect();
                ImportedTrip {
                    number,
                    origin,
                    destination: at,
                    zones: zones.of(trip, [origin, at]),
                    class: file.class_of(trip),
                    depart: time,
                    period: Period::new(slice.max(within.start)..(slice + SLICE_MS).min(within.end)),
                    exits,
                }
            };
        let of_origin = |origin: LpId| {
            let mut trips = Vec::new();
            if clones.exist() {
                trips.extend(
                    clones.departures(&file, origin).into_iter().map(|it| imported(0..Time::MAX, it, origin)),
                );
            } else {
                file.each_departure(origin, settings.seed, |Period { start, length }, departure| {
                    trips.push(imported(
                        start.into()..Time::from(start) + Time::from(length),
                        departure,
                        origin,
                    ));
                });
            }
            trips
        };
        let all: Vec<_> = (0..file.intersections()).into_par_iter().flat_map_iter(of_origin).collect();
        if all.len() != clones.count(file.trips()) as usize {
            return Err(file_error(&root, "the file is damaged"));
        }
        Ok(Self { scenario: scenario.clone(), file, clones, all })
    }

    /// By a trip's number, its position in [`Self::all`]. Clones leave gaps in the numbers.
    pub fn positions(&self) -> Vec<u32> {
        let numbers = self.all.iter().map(|trip| trip.number as usize);
        let mut positions = vec![0; numbers.clone().max().map_or(0, |last| last + 1)];
        numbers.zip(0..).for_each(|(number, position)| positions[number] = position);
        positions
    }

    pub fn length_m(&self, trip: &ImportedTrip) -> f64 {
        self.file.follow(trip.origin, &trip.exits).map(|link| f64::from(self.file.link(link).length_m)).sum()
    }

    /// The scenario in which each trip is made so many times, and for each of its trips the position of the one that it copies.
    /// Fractions are carried from trip to trip, so neither a pair of zones nor an origin is out by a whole one.
    /// `routes` may give the exits that a trip's copies take. The others are routed as an import would route them.
    pub fn reweighted(
        &self,
        factors: &[f64],
        routes: &[Box<[u16]>],
        flow_factor: f64,
    ) -> Result<(Scenario, Vec<u32>), String> {
        let mut order = Vec::from_iter(self.all.iter().zip(factors).zip(0_u32..));
        order.par_sort_by_key(|((trip, _), _)| (trip.ends(), trip.class, trip.depart));
        let mut copies = Vec::new();
        for own in order.chunk_by(|one, next| one.0.0.ends()[0] == next.0.0.ends()[0]) {
            let mut due = (mix(own[0].0.0.origin.into()) % 1024) as f64 / 1024.0;
            for &((&ImportedTrip { number, origin, destination, period, ref exits, .. }, factor), parent) in
                own
            {
                let of = self.clones.original(&self.file, number);
                due += factor;
                copies.extend((0..due as u32).map(|_| TripCopy {
                    of,
                    parent,
                    origin,
                    destination,
                    period,
                    exits,
                }));
                due = due.fract();
            }
        }
        let routes = self.file.routes_for(&copies, routes, flow_factor);
        for (copy, (period, exits)) in copies.iter_mut().zip(routes.iter().flatten()) {
            (copy.period, copy.exits) = (*period, exits);
        }
        let mut scenario = self.scenario.clone();
        scenario.files.insert(FILE_KEY.into(), self.file.with_trips(&mut copies)?.into());
        scenario.overrides.extend(self.clones.exist().then(|| "network.clones=1".into()));
        Ok((scenario, copies.iter().map(|copy| copy.parent).collect()))
    }

    /// The names and contents of the files from which such a scenario can be loaded. `remark` heads its text.
    pub fn files(scenario: &Scenario, remark: &str) -> Result<[(&'static str, Vec<u8>); 2], ScenarioError> {
        let root = scenario.root()?;
        let mut settings = as_toml(&root)?;
        settings["files"][FILE_KEY] = COMPILED_FILE.into();
        // The whole table of a sample has not been changed with it.
        if let Some(network) = settings.get_mut("network").and_then(toml::Value::as_table_mut) {
            network.remove("all_trips");
        }
        let notes = scenario.text.lines().take_while(|line| line.starts_with('#'));
        let notes = String::from_iter(notes.map(|line| format!("{line}\n")));
        let text = format!(
            "# {remark}\n{notes}\n{}",
            toml::to_string(&settings).map_err(|error| root.error(error))?
        );
        Ok([(COMPILED_FILE, root.file(FILE_KEY)?.into()), (crate::command::SCENARIO_FILE, text.into())])
    }
}

/// With any overrides in their places.
fn as_toml(setting: &Setting) -> Result<toml::Value, ScenarioError> {
    if let Ok(entries) = setting.entries() {
        let entry = |(key, value): (String, Setting)| Ok((key, as_toml(&value)?));
        return entries.into_iter().map(entry).collect::<Result<_, _>>().map(toml::Value::Table);
    }
    (setting.flag().map(Into::into))
        .or_else(|_| setting.integer(i64::MIN..=i64::MAX).map(Into::into))
        .or_else(|_| setting.number(f64::MIN..=f64::MAX).map(Into::into))
        .or_else(|_| setting.text().map(Into::into))
        .or_else(|_| setting.list()?.iter().map(as_toml).collect::<Result<_, _>>().map(toml::Value::Array))
}
