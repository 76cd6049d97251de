//! Observed journeys, and how long the model takes over them.

mod file;
mod routes;

use std::ops::Range;

use anyhow::{Result, ensure};
pub use file::JourneysFile;
use tidewarp::{Scenario, Time};
use tidewarp_import::{Errors, Place};
use tidewarp_model::format_clock;
use tidewarp_traffic::Link;

use super::link_times::LinkTimes;
use crate::counts::{check_for_link_stats, departures, overruns};
use crate::names::roads_of;

/// A journey is driven once in each stretch of its period that is this long.
const HEADWAY_MS: Time = 60_000;

pub struct Journeys {
    pub all: Vec<Journey>,
    pub notes: Vec<String>,
}

/// A route in one period.
#[derive(Clone)]
pub struct Journey {
    pub route: String,
    /// In which it is begun.
    pub period: Range<Time>,
    /// Each link, and if its end was timed, the seconds since the route's start. The last one's was.
    pub steps: Vec<(Link, Option<f64>)>,
}

pub struct JourneyTime {
    pub journey: Journey,
    /// The mean from the route's start to the end of each link.
    pub modelled_s: Vec<f64>,
    has_an_unused_link: bool,
}

impl Journeys {
    pub fn read(source: &JourneysFile, scenario: &Scenario) -> Result<Self> {
        check_for_link_stats(&source.path, scenario)?;
        let (roads, file::Read { rows, timing, mut notes }) = (roads_of(scenario)?, file::read(source)?);
        let (span, mut errors, mut all, mut outside) = (&roads.span, Errors::default(), Vec::new(), 0);
        let [start, end] = [span.start, span.end].map(format_clock);
        let usual = departures(scenario, &roads);
        let usual = usual.start.max(span.start)..usual.end.min(span.end);
        for (first, steps) in routes::of(&rows, timing, &roads)? {
            let period = first.period.clone().unwrap_or(usual.clone());
            if period.end <= usual.start || period.start >= usual.end {
                outside += 1;
            } else if period.start < span.start || period.end > span.end {
                let problem = format!("the journeys on `{}` are partly outside the run", first.route);
                errors.push(
                    Place::clone(&first.place)
                        .error(problem, format!("give times between {start} and {end}")),
                );
            } else if overruns(&period, &usual) {
                outside += 1;
            } else {
                all.push(Journey { route: first.route.clone(), period, steps });
            }
        }
        errors.finish()?;
        let [start, end] = [usual.start, usual.end].map(format_clock);
        ensure!(!all.is_empty(), "{}: it has no journeys between {start} and {end}", source.path.display());
        notes.extend((outside > 0).then(|| {
            format!("warning: not used: journeys outside the modelled hours, {start}-{end}: {outside}")
        }));
        Ok(Self { all, notes })
    }
}

impl Journey {
    pub fn links(&self) -> impl Iterator<Item = Link> {
        self.steps.iter().map(|step| step.0)
    }

    /// Each link takes as long as it does when the journey reaches it.
    pub fn drive(&self, times: &LinkTimes) -> JourneyTime {
        let (links, Range { start, end }) = (Vec::from_iter(self.links()), self.period.clone());
        let runs = (end - start).div_ceil(HEADWAY_MS);
        let begun = |run: u64| start as f64 + (run as f64 + 0.5) * (end - start) as f64 / runs as f64;
        let mut clocks = Vec::from_iter((0..runs).map(begun));
        let (mut modelled_s, mut has_an_unused_link) = (Vec::new(), false);
        for (at, link) in links.iter().enumerate() {
            let (marks, first) = (times.marks(link, links.get(at + 1)), clocks[0]);
            for clock in &mut clocks {
                let turn = at.checked_sub(1).map(|before| [&links[before], link]);
                *clock += f64::from(turn.map_or(0, |turn| times.penalty_ms(turn, *clock as Time)));
                *clock += marks.travel_ms(*clock);
            }
            let last = clocks.iter().copied().fold(first, f64::max);
            has_an_unused_link |= !times.was_driven(link, [first as Time, last as Time]);
            modelled_s.push((clocks.iter().sum::<f64>() / runs as f64 - (start + end) as f64 / 2.0) / 1000.0);
        }
        JourneyTime { journey: self.clone(), modelled_s, has_an_unused_link }
    }
}

impl JourneyTime {
    pub fn observed(&self) -> f64 {
        self.journey.steps.last().and_then(|step| step.1).unwrap_or_default()
    }

    pub fn modelled(&self) -> f64 {
        self.modelled_s.last().copied().unwrap_or_default()
    }

    /// Within 15%, or a minute if that is more.
    pub fn passes(&self) -> bool {
        (self.modelled() - self.observed()).abs() <= (0.15 * self.observed()).max(60.0)
    }
}

pub fn unused_links(journeys: &[JourneyTime]) -> Option<String> {
    let mut own = journeys.iter().filter(|it| it.has_an_unused_link);
    let (first, count) = (&own.next()?.journey.route, 1 + own.count());
    Some(format!(
        "journeys with a link that no modelled vehicle left at that time, which is timed as if empty and open: {count} \
         (such as `{first}`)"
    ))
}
