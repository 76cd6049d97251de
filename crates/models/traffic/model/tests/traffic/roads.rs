//! A network that a test lays out by hand.

use std::ops::Range;
use std::sync::Arc;

use tidewarp_model::{LpId, Scenario, ScenarioError, Setting, Time};
use tidewarp_traffic::rules::{ClassId, Rulebook, Rules};
use tidewarp_traffic::{Departure, Incident, Link, Network, RoadClass, Sample, Settings, Traffic};

use crate::output::Output;

/// Every link is 150 m of one lane: 10 s to drive, 30 s for a wave, and 21 places.
pub const DRIVE_MS: u64 = 10_000;
pub const WAVE_MS: u64 = 30_000;
pub const STORAGE: u64 = 21;

#[derive(Clone, Default)]
pub struct Roads {
    pub links: Vec<Link>,
    pub sample: Option<Sample>,
    /// Trips take its classes in turn.
    rulebook: Option<Arc<Rulebook>>,
    /// Or else those that begin on this link are of the second class, and the rest of the first.
    pub trucks_from: Option<u32>,
    incidents: Vec<(u32, Incident)>,
    /// In order of time, each with its links.
    trips: Vec<(Time, Vec<u32>)>,
}

impl Roads {
    /// Link `i` leads from intersection `i` to the next, with the `i`th headway.
    pub fn chain(headways_ms: &[u32]) -> Self {
        let mut roads = Self::default();
        (0..).zip(headways_ms).for_each(|(from, &headway_ms)| roads.add_link(from, from + 1, headway_ms));
        roads
    }

    pub fn add_link(&mut self, from: LpId, to: LpId, headway_ms: u32) {
        self.links.push(Link {
            id: self.links.len() as u32,
            from,
            to,
            exit: self.links.iter().filter(|link| link.from == from).count() as u16,
            approach: self.links.iter().filter(|link| link.to == to).count() as u16,
            class: RoadClass::Local,
            length_m: 150.0,
            lanes: 1.0,
            free_flow_ms: DRIVE_MS as u32,
            wave_ms: WAVE_MS as u32,
            headway_ms,
            storage: STORAGE as u32,
            signal: None,
        });
    }

    /// Trips along these links at even intervals, from midnight.
    pub fn add_stream(&mut self, trips: u64, interval_ms: Time, links: impl IntoIterator<Item = u32>) {
        let links: Vec<u32> = links.into_iter().collect();
        self.trips.extend((0..trips).map(|trip| (trip * interval_ms, links.clone())));
        self.trips.sort();
    }

    pub fn put_off_trips(&mut self, by: Time) {
        self.trips.iter_mut().for_each(|(time, _)| *time += by);
    }

    pub fn add_incident(&mut self, link: u32, span: Range<Time>, capacity: f64) {
        self.incidents.push((link, Incident { from: span.start, to: span.end, capacity }));
    }

    pub fn set_rules(&mut self, rules: Rules) {
        assert!(rules.are_sound(self.links.len() as u32));
        self.rulebook = Some(Rulebook::new(rules).into());
    }

    /// Two hours with every table, in which nobody is forced unless the overrides say so.
    pub fn run(&self, overrides: &[&str]) -> Output {
        let text = "model = 'traffic'\nseed = 0\nstart = '00:00'\nend = '02:00'\nqueues.stuck = '3h'\n\
                    output.tables = ['trips', 'link_stats', 'events']";
        let settings = Scenario::new("roads.toml", text, overrides).unwrap().read(Settings::read).unwrap();
        let output = Output::of(&Traffic { network: self.clone(), settings });
        output.assert_no_vehicle_lost(self.trips.len() as u64);
        output
    }
}

/// A route is a trip and the number of links that it has entered.
impl Network for Roads {
    type Guide = ();
    type Route = [u32; 2];

    fn accepts(_: &Scenario) -> bool {
        false
    }

    fn read(root: &Setting, _: &Settings) -> Result<Self, ScenarioError> {
        Err(root.error("these roads are laid out in code"))
    }

    fn intersections(&self) -> u32 {
        self.links.iter().map(|link| link.from.max(link.to) + 1).max().unwrap()
    }

    fn sample(&self) -> Option<Sample> {
        self.sample
    }

    fn rulebook(&self) -> Option<&Arc<Rulebook>> {
        self.rulebook.as_ref()
    }

    fn class_of(&self, trip: u32) -> ClassId {
        if let Some(link) = self.trucks_from {
            return (self.trips[trip as usize].1[0] == link).into();
        }
        self.rulebook
            .as_ref()
            .map_or(0, |rulebook| (trip as usize % rulebook.rules().classes.len()) as ClassId)
    }

    fn location(&self, intersection: LpId) -> [f64; 2] {
        [intersection.into(), 0.0]
    }

    fn least_delay_ms(&self) -> Time {
        DRIVE_MS
    }

    fn links(&self, lps: &tidewarp_model::LpSet) -> Vec<Link> {
        self.links.iter().filter(|link| lps.contains(link.from) || lps.contains(link.to)).copied().collect()
    }

    fn incidents(&self, link: &Link) -> Vec<Incident> {
        let own = self.incidents.iter().filter(|(id, _)| *id == link.id).map(|(_, incident)| *incident);
        own.chain(self.rulebook.iter().flat_map(|rulebook| rulebook.of(link.id).incidents())).collect()
    }

    fn departure(&self, _: &(), origin: LpId, index: u32) -> Option<Departure<Self::Route>> {
        let mut own =
            (0..).zip(&self.trips).filter(|(_, (_, links))| self.links[links[0] as usize].from == origin);
        own.nth(index as usize).map(|(trip, (time, _))| Departure { time: *time, trip, route: [trip, 0] })
    }

    fn next_exit(&self, _: &(), _: LpId, _: Option<u16>, [trip, entered]: &mut Self::Route) -> Option<u16> {
        let link = *self.trips[*trip as usize].1.get(*entered as usize)?;
        *entered += 1;
        Some(self.links[link as usize].exit)
    }

    fn destination(&self, [trip, _]: Self::Route) -> LpId {
        self.links[*self.trips[trip as usize].1.last().unwrap() as usize].to
    }
}
