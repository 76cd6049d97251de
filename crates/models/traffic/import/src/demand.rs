//! Trips, and how the rows of an origin-destination table become them.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewarp_model::Time;
use tidewarp_model::hash::mix;

use crate::options::Options;
use crate::problem::{Located, Result};

/// Far beyond any real demand; it turns a wrong column into an error instead of exhausted memory.
const MOST_TRIPS: f64 = 500e6;

#[derive(Clone, Copy, Debug)]
pub struct Trip {
    pub depart: Time,
    pub journey: Journey,
    /// A position in [`Demand::routes`].
    pub route: Option<usize>,
    /// A position in [`Demand::legs`], for trips that come from plans.
    pub leg: Option<usize>,
}

/// What a route must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Journey {
    pub origin: usize,
    pub target: Target,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    Node(usize),
    /// The route ends by driving this link.
    Link(usize),
}

/// A leg of a person's plan, counted from 1 over all modes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Leg {
    pub person: String,
    pub number: u32,
}

/// Trips of the input that the scenario does not hold. A row of `skipped_trips.csv`.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Skipped {
    pub reason: Reason,
    pub origin: String,
    pub destination: String,
    pub trips: u64,
    pub person: Option<String>,
    pub leg: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    NoRoute,
    SamePlace,
    OtherMode,
}

impl Reason {
    pub fn describe(self) -> &'static str {
        match self {
            Self::NoRoute => "have no route",
            Self::SamePlace => "start and end in the same place",
            Self::OtherMode => "are not made by car",
        }
    }
}

#[derive(Debug, Default)]
pub struct Demand {
    pub trips: Vec<Trip>,
    /// The links of each route, in order.
    pub routes: Vec<Vec<usize>>,
    pub legs: Vec<Leg>,
    pub skipped: Vec<Skipped>,
    /// The zones of an origin-destination table, each with the first of its nodes.
    pub zones: BTreeMap<String, usize>,
}

impl Demand {
    pub fn add_route(&mut self, links: Vec<usize>) -> usize {
        self.routes.push(links);
        self.routes.len() - 1
    }

    pub fn skip(&mut self, reason: Reason, [origin, destination]: [&str; 2], trips: u64, leg: Option<Leg>) {
        let (person, leg) = leg.map(|leg| (leg.person, leg.number)).unzip();
        let (origin, destination) = (origin.into(), destination.into());
        self.skipped.push(Skipped { reason, origin, destination, trips, person, leg });
    }

    /// The largest share of the trips that leaves within any one hour.
    pub fn peak_hour_share(&self) -> f64 {
        let mut minutes = HashMap::<Time, u64>::new();
        for trip in &self.trips {
            *minutes.entry(trip.depart / 60_000).or_default() += 1;
        }
        let hour_from = |&first: &Time| (first..first + 60).filter_map(|minute| minutes.get(&minute)).sum();
        let peak: u64 = minutes.keys().map(hour_from).max().unwrap_or(0);
        peak as f64 / self.trips.len().max(1) as f64
    }
}

/// One end of a row of an origin-destination table.
#[derive(Clone, Copy)]
pub struct Zone<'a> {
    pub id: &'a str,
    /// Where its trips start and end, in equal shares. Never empty.
    pub nodes: &'a [usize],
}

/// Turns the rows of an origin-destination table into whole trips.
pub struct Loader {
    pub demand: Demand,
    scale: f64,
    period: Range<Time>,
    /// Rounding the running total, and not each row, keeps every run of rows right to within one trip.
    running_total: f64,
}

impl Loader {
    pub fn new(options: &Options) -> Self {
        let scale = options.demand_scale * options.sample.unwrap_or(1.0);
        Self { demand: Demand::default(), scale, period: options.period.clone(), running_total: 0.0 }
    }

    pub fn add(&mut self, origin: Zone, destination: Zone, volume: f64, at: &impl Located) -> Result<()> {
        for zone in [origin, destination] {
            if !self.demand.zones.contains_key(zone.id) {
                self.demand.zones.insert(zone.id.into(), zone.nodes[0]);
            }
        }
        let before = self.running_total.round() as u64;
        self.running_total += volume * self.scale;
        if self.running_total > MOST_TRIPS {
            let problem = format!("the table passes {MOST_TRIPS} trips here");
            return Err(at.error(problem, "correct the volume, or lower --demand-scale"));
        }
        let count = self.running_total.round() as u64 - before;
        if count > 0 && origin.id == destination.id {
            self.demand.skip(Reason::SamePlace, [origin.id, destination.id], count, None);
            return Ok(());
        }
        for index in 0..count {
            let draw = mix(before + index);
            let pick = |zone: Zone, draw: u64| zone.nodes[(draw % zone.nodes.len() as u64) as usize];
            let target = Target::Node(pick(destination, mix(draw)));
            let journey = Journey { origin: pick(origin, before + index), target };
            // Each trip leaves at a random moment of its own equal slice of the period.
            let span = self.period.end - self.period.start;
            let depart = self.period.start + (index * span + draw % span) / count;
            self.demand.trips.push(Trip { depart, journey, route: None, leg: None });
        }
        Ok(())
    }
}
