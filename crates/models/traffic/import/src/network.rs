//! A compiled network, as the traffic model sees it.

use std::collections::{BTreeSet, HashMap};

use tidewarp_model::{LpId, LpSet, Scenario, ScenarioError, Setting, Time};
use tidewarp_traffic::{Circle, Departure, Incident, Link, Network, RoadClass, Settings, Traffic};

use crate::compiled::{Compiled, LinkRecord, Route};
use crate::formats::Factors;
use crate::units::HOUR;

/// The key of `[files]` that names the compiled file.
pub const FILE_KEY: &str = "network";

/// The traffic model for scenarios that `tidewarp import` wrote.
pub type ImportedTraffic = Traffic<Imported>;

pub struct Imported {
    file: Compiled,
    seed: u64,
    factors: Factors,
    least_travel_ms: u32,
    incidents: Vec<(Incident, Extent)>,
}

/// The links that an incident affects.
enum Extent {
    Links(BTreeSet<u32>),
    /// Those whose middle is in a circle, on a map of this width and height.
    Circle(Circle, [f64; 2]),
}

/// The departures of a tile's intersections.
#[derive(Default)]
pub struct Timetable {
    lps: LpSet,
    departures: Vec<Vec<Departure<Route>>>,
}

pub fn open(root: &Setting) -> Result<Compiled, ScenarioError> {
    Compiled::open(root.file(FILE_KEY)?).map_err(|problem| file_error(root, &problem))
}

pub fn file_error(root: &Setting, problem: &str) -> ScenarioError {
    root.get("files").get(FILE_KEY).error(format!("{problem}; run `tidewarp import` again"))
}

impl Network for Imported {
    type Guide = Timetable;
    type Route = Route;

    fn accepts(scenario: &Scenario) -> bool {
        scenario.root().is_ok_and(|root| root.get("files").optional().is_some())
    }

    fn read(root: &Setting, settings: &Settings) -> Result<Self, ScenarioError> {
        let (file, network) = (open(root)?, root.get("network"));
        let factor = |key| network.get(key).or(1.0).number(Factors::RANGE);
        Ok(Self {
            seed: settings.seed,
            factors: Factors { flow: factor("flow_factor")?, storage: factor("storage_factor")? },
            least_travel_ms: network.get("least_travel").or("100ms").duration(1..=HOUR)? as u32,
            incidents: read_incidents(root, &file)?,
            file,
        })
    }

    fn intersections(&self) -> u32 {
        self.file.intersections()
    }

    fn location(&self, intersection: LpId) -> [f64; 2] {
        self.file.location(intersection)
    }

    fn is_centroid(&self, intersection: LpId) -> bool {
        self.file.is_centroid(intersection)
    }

    fn least_delay_ms(&self) -> Time {
        self.least_travel_ms.into()
    }

    fn links(&self, lps: &LpSet) -> Vec<Link> {
        let entering = lps.iter().flat_map(|lp| self.file.entering(lp..lp + 1)).map(|id| self.link(id));
        let leaving = lps.iter().flat_map(|lp| self.file.leaving(lp..lp + 1)).map(|id| self.link(id));
        entering.chain(leaving.filter(|link| !lps.contains(link.to))).collect()
    }

    fn incidents(&self, link: &Link) -> Vec<Incident> {
        let affects = |extent: &Extent| match extent {
            Extent::Links(links) => links.contains(&link.id),
            Extent::Circle(circle, size) => {
                let (tail, head) = (self.location(link.from), self.location(link.to));
                circle.contains([0, 1].map(|axis| (tail[axis] + head[axis]) / 2.0), *size)
            }
        };
        self.incidents.iter().filter(|(_, extent)| affects(extent)).map(|(incident, _)| *incident).collect()
    }

    fn guide(&self, lps: &LpSet) -> Timetable {
        Timetable {
            lps: lps.clone(),
            departures: lps.iter().map(|lp| self.file.departures(lp, self.seed)).collect(),
        }
    }

    fn guide_bytes(guide: &Timetable) -> usize {
        guide
            .departures
            .iter()
            .map(|own| size_of_val(own) + own.capacity() * size_of::<Departure<Route>>())
            .sum()
    }

    fn departure(&self, guide: &Timetable, origin: LpId, index: u32) -> Option<Departure<Route>> {
        guide.departures[guide.lps.index(origin)].get(index as usize).copied()
    }

    #[inline]
    fn next_exit(&self, _: &Timetable, at: LpId, _: Option<u16>, route: &mut Route) -> Option<u16> {
        self.file.next_exit(at, route)
    }

    fn destination(&self, [_, destination]: Route) -> LpId {
        destination
    }
}

impl Imported {
    /// All that were imported, whether or not they leave before the run's end.
    pub fn trips(&self) -> u32 {
        self.file.trips()
    }

    fn link(&self, id: u32) -> Link {
        let LinkRecord { from, to, exit, approach, length_m, free_flow_ms, capacity, lanes } =
            self.file.link(id);
        // No two intersections may act on each other at once, yet connectors often take no time at all.
        let free_flow_ms = free_flow_ms.max(self.least_travel_ms);
        let headway_ms = (HOUR as f64 / (f64::from(capacity) * self.factors.flow)).round() as u32;
        let kph = length_m / free_flow_ms as f32 * 3600.0;
        Link {
            id,
            from,
            to,
            exit,
            approach,
            class: match kph {
                85.0..250.0 => RoadClass::Freeway,
                55.0..85.0 => RoadClass::Arterial,
                _ if lanes >= 2.0 && kph < 55.0 => RoadClass::Arterial,
                _ => RoadClass::Local,
            },
            length_m,
            lanes,
            free_flow_ms,
            wave_ms: Link::wave_ms_for(length_m).max(self.least_travel_ms),
            headway_ms: headway_ms.clamp(1, 24 * HOUR as u32),
            storage: Link::storage_for(length_m, lanes * self.factors.storage as f32),
            signal: None,
        }
    }
}

fn read_incidents(root: &Setting, file: &Compiled) -> Result<Vec<(Incident, Extent)>, ScenarioError> {
    let tables = root.get("incident").list()?;
    if tables.is_empty() {
        return Ok(Vec::new());
    }
    let mut named = HashMap::<String, Vec<u32>>::new();
    for (id, link) in file.link_ids().map_err(|problem| file_error(root, problem))?.into_iter().zip(0..) {
        named.entry(id).or_default().push(link);
    }
    let size =
        [0, 1].map(|axis| (0..file.intersections()).map(|lp| file.location(lp)[axis]).fold(0.0, f64::max));
    let extent = |table: &Setting| {
        let links = table.get("links");
        if table.get("radius").optional().is_some() && links.clone().optional().is_none() {
            return Ok(Extent::Circle(Circle::read(table)?, size));
        }
        let mut numbers = BTreeSet::new();
        for link in links.list()? {
            let id = link.identifier()?;
            let unknown =
                || link.error(format!("no link open to cars has the id {id:?}; expected one from links.csv"));
            numbers.extend(named.get(&id).ok_or_else(unknown)?);
        }
        if numbers.is_empty() {
            return Err(links.error("expected a list of link ids, or else x, y and radius"));
        }
        Ok(Extent::Links(numbers))
    };
    tables.iter().map(|table| Ok((Incident::read(table)?, extent(table)?))).collect()
}
