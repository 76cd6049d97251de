//! An imported scenario with more of some trips and fewer of others.

use rayon::prelude::*;
use tidewarp_model::hash::mix;
use tidewarp_model::{LpId, Scenario, ScenarioError, Setting, Time};
use tidewarp_traffic::rules::ClassId;
use tidewarp_traffic::{Departure, Settings};

use crate::command::COMPILED_FILE;
use crate::compiled::{Compiled, TripCopy};
use crate::demand::Period;
use crate::network::{FILE_KEY, file_error, open};

/// A trip and its copies leave within the same five minutes.
const SLICE_MS: Time = 300_000;

pub struct ImportedTrips {
    scenario: Scenario,
    file: Compiled,
    /// By number.
    pub all: Vec<ImportedTrip>,
}

pub struct ImportedTrip {
    pub origin: LpId,
    pub destination: LpId,
    /// Those that it leaves and goes to, as positions in [`crate::Zoning::zones`], where they are known.
    pub zones: [Option<u32>; 2],
    pub class: ClassId,
    pub depart: Time,
    period: Period,
    exits: Box<[u16]>,
}

impl ImportedTrips {
    pub fn of(scenario: &Scenario) -> Result<Self, ScenarioError> {
        let root = scenario.root()?;
        let (file, seed) = (open(&root)?, Settings::read(&root)?.seed);
        let zones = file.labels().map_err(|problem| file_error(&root, problem))?.1.trip_zones();
        let of_origin = |origin: LpId| {
            let mut trips = Vec::new();
            file.each_departure(
                origin,
                seed,
                |Period { start, length }, Departure { time, trip, mut route }| {
                    let (slice, mut at) = (time - time % SLICE_MS, origin);
                    let period = Period::new(
                        slice.max(start.into())
                            ..(slice + SLICE_MS).min(Time::from(start) + Time::from(length)),
                    );
                    let step = || {
                        let exit = file.next_exit(at, &mut route)?;
                        at = file.link(file.follow(at, &[exit]).next()?).to;
                        Some(exit)
                    };
                    let exits = std::iter::from_fn(step).collect();
                    trips.push(ImportedTrip {
                        origin,
                        destination: at,
                        zones: zones.of(trip, [origin, at]),
                        class: file.class_of(trip),
                        depart: time,
                        period,
                        exits,
                    });
                },
            );
            trips
        };
        let all: Vec<_> = (0..file.intersections()).into_par_iter().flat_map_iter(of_origin).collect();
        if all.len() != file.trips() as usize {
            return Err(file_error(&root, "the file is damaged"));
        }
        Ok(Self { scenario: scenario.clone(), file, all })
    }

    pub fn length_m(&self, trip: &ImportedTrip) -> f64 {
        self.file.follow(trip.origin, &trip.exits).map(|link| f64::from(self.file.link(link).length_m)).sum()
    }

    /// The scenario in which each trip is made so many times, and for each of its trips the number of the one that it copies.
    /// Fractions are carried from trip to trip, so neither a pair of nodes nor an origin is out by a whole one.
    /// The routes are found afresh, since those that suited the old demand would outlast a study of the new.
    pub fn reweighted(&self, factors: &[f64], flow_factor: f64) -> Result<(Scenario, Vec<u32>), String> {
        let mut order = Vec::from_iter(self.all.iter().zip(factors).zip(0_u32..));
        order.par_sort_by_key(|((trip, _), _)| (trip.origin, trip.destination, trip.class, trip.depart));
        let mut copies = Vec::new();
        for own in order.chunk_by(|one, next| one.0.0.origin == next.0.0.origin) {
            let mut due = (mix(own[0].0.0.origin.into()) % 1024) as f64 / 1024.0;
            for &((&ImportedTrip { origin, destination, period, ref exits, .. }, factor), of) in own {
                due += factor;
                copies.extend((0..due as u32).map(|_| TripCopy { of, origin, destination, period, exits }));
                due = due.fract();
            }
        }
        let routes = self.file.routes_for(&copies, flow_factor);
        for (copy, (period, exits)) in copies.iter_mut().zip(routes.iter().flatten()) {
            (copy.period, copy.exits) = (*period, exits);
        }
        let mut scenario = self.scenario.clone();
        scenario.files.insert(FILE_KEY.into(), self.file.with_trips(&mut copies)?.into());
        Ok((scenario, copies.iter().map(|copy| copy.of).collect()))
    }

    /// The names and contents of the files from which such a scenario can be loaded. `remark` heads its text.
    pub fn files(scenario: &Scenario, remark: &str) -> Result<[(&'static str, Vec<u8>); 2], ScenarioError> {
        let root = scenario.root()?;
        let mut settings = as_toml(&root)?;
        settings["files"][FILE_KEY] = COMPILED_FILE.into();
        // The whole table of a sample has not been changed with it.
        settings
            .get_mut("network")
            .and_then(toml::Value::as_table_mut)
            .map(|network| network.remove("all_trips"));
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
