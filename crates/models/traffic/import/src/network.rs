//! A compiled network, as the traffic model sees it.

use std::sync::{Arc, OnceLock};

use tidewarp_model::{LpId, LpSet, Prefetcher, Scenario, ScenarioError, Setting, Tiling, Time};
use tidewarp_traffic::rules::{ClassId, Rulebook, Rules};
use tidewarp_traffic::{Departure, Edition, Incident, Link, Network, RoadClass, Sample, Settings, Traffic};

use crate::clones::Clones;
use crate::compiled::{Compiled, FIRST_ADDED_TRIP, FIRST_SKIPPED_TRIP, LinkRecord, Route, Unrouted};
use crate::formats::Factors;
use crate::incidents::Incidents;
use crate::provenance::Provenance;
use crate::units::HOUR;

/// The key of `[files]` that names the compiled file.
pub const FILE_KEY: &str = "network";

/// The traffic model for scenarios that `tidewarp import` wrote.
pub type ImportedTraffic = Traffic<Imported>;

pub struct Imported {
    file: Compiled,
    tiles: u32,
    /// Trips that leave before the run starts are no part of it.
    start: Time,
    factors: Factors,
    sample: Option<Sample>,
    least_travel_ms: u32,
    incidents: Incidents,
    /// It may hold only a class, whose value of time a project's toll would need.
    rulebook: Arc<Rulebook>,
    rules_matter: bool,
    /// One trip in so many departs. Only a trial run leaves any out.
    thinning: u32,
    clones: Clones,
    /// For each kind of skipped trip, the number after its last, and its class.
    skipped: OnceLock<Vec<(u32, ClassId)>>,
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

/// Refuses a network on which new routes would take links that its import barred.
pub fn check_for_route_choice(scenario: &Scenario) -> Result<(), ScenarioError> {
    let file = scenario.files.get(FILE_KEY);
    if file.is_some_and(|file| tidewarp_legacy::network::hides_barred_links(file, &scenario.text)) {
        let problem = "an earlier release imported this with --without-link and did not mark the link, so routes would use it";
        return Err(file_error(&scenario.root()?, problem));
    }
    Ok(())
}

impl Network for Imported {
    type Guide = Timetable;
    type Route = Route;

    const HAS_LASTING_ROUTES: bool = true;

    fn accepts(scenario: &Scenario) -> bool {
        scenario.root().is_ok_and(|root| root.get("files").optional().is_some())
    }

    fn read(root: &Setting, settings: &Settings) -> Result<Self, ScenarioError> {
        let (file, network) = (open(root)?, root.get("network"));
        let factor = |key| network.get(key).or(1.0).number(Factors::RANGE);
        let rules = file.rules().map_err(|problem| file_error(root, problem))?;
        Ok(Self {
            rules_matter: rules.matter(),
            rulebook: Rulebook::new(rules).into(),
            start: if settings.edition <= Edition::First { 0 } else { settings.start },
            factors: Factors { flow: factor("flow_factor")?, storage: factor("storage_factor")? },
            sample: Sample::of(Provenance::read(root)?.sample).filter(|_| settings.edition >= Edition::First),
            least_travel_ms: network.get("least_travel").or("100ms").duration(1..=HOUR)? as u32,
            incidents: Incidents::read(root, &file, settings.edition)?,
            thinning: 1,
            clones: Clones::read(root, &file, settings)?,
            skipped: OnceLock::new(),
            tiles: file.tiles(),
            file,
        })
    }

    fn trip_count(&self) -> Option<u32> {
        Some(self.trips())
    }

    #[inline(always)]
    fn sample(&self) -> Option<Sample> {
        self.sample
    }

    #[inline(always)]
    fn rulebook(&self) -> Option<&Arc<Rulebook>> {
        self.rules_matter.then_some(&self.rulebook)
    }

    #[inline(always)]
    fn class_of(&self, trip: u32) -> ClassId {
        if trip >= FIRST_ADDED_TRIP {
            return self.class_of_unlisted(trip);
        }
        self.file.class_of(self.clones.original(&self.file, trip))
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

    #[inline(always)]
    fn tiling(&self) -> Option<(&impl Tiling, u32)> {
        Some((&self.file, self.tiles))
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
        let mut incidents = self.scenarios_incidents(link, [None; 2]);
        incidents.extend(self.rulebook.of(link.id).incidents());
        incidents
    }

    fn guide(&self, lps: &LpSet) -> Timetable {
        let departures = |lp| {
            let mut departures = self.clones.departures(&self.file, lp);
            departures.retain(|departure| {
                departure.time >= self.start && departure.trip.is_multiple_of(self.thinning)
            });
            departures
        };
        Timetable { lps: lps.clone(), departures: lps.iter().map(departures).collect() }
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

    #[inline(always)]
    fn prefetch_departure(guide: &Timetable, which: Option<(usize, u32)>, lines: &mut Prefetcher) {
        if let Some((origin, index)) = which {
            lines.add(guide.departures[origin].as_ptr().wrapping_add(index as usize));
        }
    }

    #[inline(always)]
    fn prefetch_route(&self, route: Route, lines: &mut Prefetcher) {
        lines.add(self.file.next_step(route));
    }

    #[inline(always)]
    fn next_exit(&self, _: &Timetable, at: LpId, _: Option<u16>, route: &mut Route) -> Option<u16> {
        self.file.next_exit(at, route)
    }

    fn destination(&self, [_, destination]: Route) -> LpId {
        destination
    }
}

impl Imported {
    /// All that were imported, whether or not they leave within the run.
    pub fn trips(&self) -> u32 {
        self.clones.count(self.file.trips()).div_ceil(self.thinning)
    }

    /// Those that the import skipped for want of a route.
    pub fn unrouted(&self) -> Vec<Unrouted> {
        let all = self.file.unrouted(self.rules().classes.len().max(1));
        all.map(|it| Unrouted { trips: self.clones.count(it.trips), ..it }).collect()
    }

    #[cold]
    fn class_of_unlisted(&self, trip: u32) -> ClassId {
        if trip < FIRST_SKIPPED_TRIP {
            return ((trip - FIRST_ADDED_TRIP) as usize % self.rules().classes.len().max(1)) as ClassId;
        }
        let with_end = |end: &mut u32, alike: Unrouted| {
            *end += alike.trips;
            Some((*end, alike.class as ClassId))
        };
        let skipped = self
            .skipped
            .get_or_init(|| self.unrouted().into_iter().scan(FIRST_SKIPPED_TRIP, with_end).collect());
        skipped.get(skipped.partition_point(|it| it.0 <= trip)).map_or(0, |it| it.1)
    }

    /// With its classes, even if no rule matters.
    pub fn rules(&self) -> &Rules {
        self.rulebook.rules()
    }

    /// Without those that the rules make. `new_ends` has the positions of those of its ends that a project adds.
    pub fn scenarios_incidents(&self, link: &Link, new_ends: [Option<[f64; 2]>; 2]) -> Vec<Incident> {
        self.incidents.on(link, new_ends, &self.file)
    }

    /// The link at whose end a plan's trip starts, by the intersection and the exit that it leaves from.
    pub fn departure_link(&self, trip: u32) -> Option<(LpId, u16)> {
        if trip >= FIRST_ADDED_TRIP {
            return None;
        }
        self.file.departure_link(self.clones.original(&self.file, trip)).map(|link| (link.from, link.exit))
    }

    /// Whether the import was told that no route may use this link.
    pub fn is_barred(&self, link: u32) -> bool {
        link < self.file.links() && self.file.link(link).barred != 0
    }

    /// Keeps one trip in so many, and narrows the roads to match.
    pub(crate) fn thin(&mut self, thinning: u32) {
        let Factors { flow, storage } = self.factors;
        self.factors = Factors { flow: flow / f64::from(thinning), storage: storage / f64::from(thinning) };
        self.thinning = thinning;
    }

    fn link(&self, id: u32) -> Link {
        let record = self.file.link(id);
        let LinkRecord { from, to, exit, approach, length_m, free_flow_ms, capacity, lanes, .. } = record;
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
            signal: record.signal(),
        }
    }
}
