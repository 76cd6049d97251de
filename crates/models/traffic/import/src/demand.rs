//! Trips, and when they leave.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidewarp_model::hash::mix;
use tidewarp_model::{Time, format_clock, parse_clock};
use tidewarp_traffic::rules::ClassId;

use crate::roads::Roads;
use crate::units::{HOUR, LATEST};
use crate::zoning::Zoning;

/// The time within which a trip leaves. The scenario's seed draws the moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Period {
    pub start: u32,
    /// Zero for a departure that a plan fixes.
    pub length: u32,
}

impl Period {
    /// For a table that says nothing of its time.
    pub const MORNING: Self = Self { start: 7 * HOUR as u32, length: HOUR as u32 };

    /// `None` unless the times rise, and neither is too late.
    pub fn checked(span: Range<Time>) -> Option<Self> {
        (!span.is_empty() && span.end <= LATEST).then(|| Self::new(span))
    }

    /// Neither time may be after `LATEST`.
    pub fn new(Range { start, end }: Range<Time>) -> Self {
        Self { start: start as u32, length: (end - start) as u32 }
    }

    /// A random moment in one of so many equal slices.
    pub fn moment(self, slice: u32, slices: u32, draw: u64) -> Time {
        let length = Time::from(self.length);
        Time::from(self.start) + (Time::from(slice) * length + draw % length.max(1)) / Time::from(slices)
    }
}

impl FromStr for Period {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let span = text.split_once('-').and_then(|(from, to)| Some(parse_clock(from)?..parse_clock(to)?));
        span.and_then(Self::checked).ok_or("write two rising times, such as 06:30-09:00")
    }
}

impl fmt::Display for Period {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let [from, to] = [self.start, self.start + self.length].map(|time| format_clock(time.into()));
        write!(out, "{from}-{to}")
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Trip {
    pub period: Period,
    pub journey: Journey,
    /// A position in [`Demand::routes`].
    pub route: Option<usize>,
    /// A position in [`Demand::legs`], for trips that come from plans.
    pub leg: Option<usize>,
    /// Those that it leaves and goes to, as positions in [`Demand::zoning`], for trips that come from a table.
    pub zones: Option<[u32; 2]>,
}

/// What a route must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Journey {
    pub origin: usize,
    pub class: ClassId,
    pub target: Target,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    Node(usize),
    /// The route ends by driving this link.
    Link(usize),
}

impl Target {
    /// The node that a search must reach, and the link that is driven from there.
    pub fn last_node_and_link(self, roads: &Roads) -> (usize, Option<usize>) {
        match self {
            Self::Node(node) => (node, None),
            Self::Link(link) => (roads.links[link].from, Some(link)),
        }
    }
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
    /// For each of those, the link at whose end it starts.
    pub departure_links: Vec<usize>,
    pub skipped: Vec<Skipped>,
    /// Those of them that have no route.
    pub unrouted: Vec<Trip>,
    /// The zones of an origin-destination table.
    pub zoning: Zoning,
    /// That table's [`Cells`](crate::od_table::Cells), packed. Their ends are positions in the zoning.
    pub cells: Vec<u8>,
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
        let mut minutes = vec![0_u64; (LATEST / 60_000) as usize + 60];
        for (trip, number) in self.trips.iter().zip(0..) {
            minutes[(trip.period.moment(0, 1, mix(number)).min(LATEST) / 60_000) as usize] += 1;
        }
        let busy_hours = minutes.windows(60).filter(|hour| hour[0] > 0);
        let peak: u64 = busy_hours.map(|hour| hour.iter().sum()).max().unwrap_or(0);
        peak as f64 / self.trips.len().max(1) as f64
    }
}
