//! A run's road network, generated or imported, under the names that its user knows.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::Range;

use anyhow::Result;
use serde::Serialize;
use tidewarp_assign::{AddedNode, BaseNetwork, Changes, ChoosingLoading, DayLoading, Loading};
use tidewarp_import::{Imported, Labels, TripZones};
use tidewarp_model::{LpId, Model, Scenario, Time};
use tidewarp_traffic::rules::{Rulebook, Rules};
use tidewarp_traffic::{City, Incident, Link, Network, Traffic, capacity_at};
use tidewarp_web::report::Incomparable;

pub type Point = [f64; 2];

pub struct Roads {
    pub span: Range<Time>,
    pub bin_ms: Time,
    pub intersections: u32,
    network: Box<dyn AnyNetwork>,
    /// Only an imported network has them.
    labels: Option<Labels>,
    /// What a project does to it.
    pub(crate) changes: Changes,
    pub(crate) added_nodes: Vec<AddedNode>,
    /// Without the project's.
    pub rules: Rules,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct LinkName {
    pub id: String,
    pub from: String,
    pub to: String,
}

impl Roads {
    /// `None` for a model other than traffic.
    pub fn of(scenario: &Scenario) -> Result<Option<Self>> {
        Self::on::<City>(scenario)
            .transpose()
            .or_else(|| Self::on::<Imported>(scenario).transpose())
            .transpose()
    }

    fn on<N: BaseNetwork>(scenario: &Scenario) -> Result<Option<Self>> {
        Ok(if Loading::<N>::accepts(scenario) {
            let loading = if ChoosingLoading::<N>::accepts(scenario) {
                let Traffic { network, settings } = ChoosingLoading::<N>::from_scenario(scenario)?;
                Traffic { network: network.routed, settings }
            } else if DayLoading::<N>::accepts(scenario) {
                let Traffic { network, settings } = DayLoading::<N>::from_scenario(scenario)?;
                Traffic { network: network.routed, settings }
            } else {
                Loading::<N>::from_scenario(scenario)?
            };
            let changes = loading.network.roads.changes.clone();
            let (added_nodes, rules) = (AddedNode::all_in(&changes), loading.network.roads.base.rules());
            Some(Self { changes, added_nodes, rules, ..Self::new(loading, Labels::of(scenario)?) })
        } else if Traffic::<N>::accepts(scenario) {
            let traffic = Traffic::<N>::from_scenario(scenario)?;
            Some(Self { rules: traffic.network.rules(), ..Self::new(traffic, Labels::of(scenario)?) })
        } else {
            None
        })
    }

    fn new<N: Network>(Traffic { network, settings }: Traffic<N>, labels: Option<Labels>) -> Self {
        let (span, intersections) = (settings.start..settings.end, network.intersections());
        Self {
            span,
            bin_ms: settings.bin_ms,
            intersections,
            network: Box::new(network),
            labels,
            changes: Changes::new(),
            added_nodes: Vec::new(),
            rules: Rules::default(),
        }
    }

    /// The real vehicles that each simulated one stands for.
    pub fn expansion(&self) -> f64 {
        self.labels.as_ref().map_or(1.0, |labels| labels.provenance.expansion())
    }

    /// When the bin that has this moment ends, or would if the run went on.
    pub fn end_of_bin(&self, time: Time) -> Time {
        time + self.bin_ms - (time - self.span.start) % self.bin_ms
    }

    pub fn is_imported(&self) -> bool {
        self.labels.is_some()
    }

    /// Whether the user's files gave lengths in miles or feet.
    pub fn is_in_miles(&self) -> bool {
        self.labels.as_ref().is_some_and(|labels| labels.provenance.in_miles)
    }

    pub fn labels(&self) -> Option<&Labels> {
        self.labels.as_ref()
    }

    pub fn trip_zones(&self) -> TripZones {
        self.labels.as_ref().map(|labels| labels.zoning.trip_zones()).unwrap_or_default()
    }

    pub fn links(&self) -> impl Iterator<Item = Link> {
        self.network.every_link()
    }

    /// The links that touch a centroid, unless all do.
    pub fn connectors(&self) -> HashSet<u32> {
        let links = self.labels.as_ref().map_or(&[][..], |labels| &labels.links);
        let touching = (0..)
            .zip(links)
            .filter(|(_, link)| [link.from, link.to].iter().any(|&end| self.network.has_centroid_at(end)));
        let touching = HashSet::from_iter(touching.map(|(number, _)| number));
        if touching.len() < links.len() { touching } else { HashSet::new() }
    }

    /// The link with this number, which ends at `to`.
    pub fn link(&self, id: u32, to: LpId) -> Option<Link> {
        self.network.links_at(to).into_iter().find(|link| link.id == id)
    }

    /// The links that a vehicle may go on by, but for turning back.
    pub fn onward(&self, link: &Link) -> Vec<u32> {
        link.onward(&self.network.links_at(link.to))
    }

    pub fn incidents(&self, link: &Link) -> Vec<Incident> {
        self.network.incidents_on(link)
    }

    /// Whether a rule may keep a vehicle between two links.
    pub fn delays_turns(&self) -> bool {
        self.network.rules_in_use().is_some_and(|rulebook| {
            let Rules { penalties, bans, .. } = rulebook.rules();
            !penalties.is_empty()
                || bans.iter().any(|ban| ban.hours != tidewarp_traffic::rules::Hours::ALWAYS)
        })
    }

    /// Whether it ends at a light at any time.
    pub fn has_signal(&self, link: &Link) -> bool {
        link.signal.is_some()
            || self.network.rules_in_use().is_some_and(|rulebook| rulebook.has_plan(link.id))
    }

    /// The simulated cars that a link could let out in a period, with its lights and incidents.
    pub fn capacity_in(&self, link: &Link, Range { start, end }: Range<Time>) -> f64 {
        let (incidents, mut open_ms, mut time) = (self.incidents(link), 0.0, start);
        let planned = self.network.rules_in_use().filter(|rulebook| rulebook.has_plan(link.id));
        while time < end {
            let (mut factor, mut until) = capacity_at(&incidents, time);
            if let Some(rulebook) = planned {
                let onward = self.onward(link);
                factor *= rulebook.green_share(link.id, link.lanes.into(), &onward, time);
                until =
                    rulebook.changes_at_end(link.id).filter(|&change| change > time).fold(until, Time::min);
            }
            (open_ms, time) = (open_ms + factor * (until.min(end) - time) as f64, until);
        }
        open_ms / f64::from(link.mean_headway_ms())
    }

    /// On a flat map, in units that are equal on both axes.
    pub fn location(&self, intersection: LpId) -> Point {
        self.network.place(intersection)
    }

    pub fn is_centroid(&self, intersection: LpId) -> bool {
        intersection < self.intersections && self.network.has_centroid_at(intersection)
    }

    pub fn middle(&self, link: &Link) -> Point {
        let (from, to) = (self.location(link.from), self.location(link.to));
        [0, 1].map(|axis| (from[axis] + to[axis]) / 2.0)
    }

    pub fn coordinate_system(&self) -> Option<&str> {
        self.labels.as_ref()?.crs.as_deref()
    }

    /// In the user's coordinates, or metres for a generated city. Empty if the user gave none.
    pub fn shape(&self, link: &Link) -> Vec<Point> {
        match &self.labels {
            Some(_) if self.added_as(link.id).is_some() => [link.from, link.to]
                .map(|end| self.position(end))
                .into_iter()
                .collect::<Option<_>>()
                .unwrap_or_default(),
            Some(labels) => labels.links[link.id as usize].shape.clone(),
            None => vec![self.location(link.from), self.location(link.to)],
        }
    }

    /// Where an intersection lies in the coordinates of [`Self::shape`], if the user said.
    pub fn position(&self, intersection: LpId) -> Option<Point> {
        let label = self.labels.as_ref()?.intersections.get(intersection as usize);
        label.map_or_else(|| Some(self.added_node(intersection)?.position), |label| label.position)
    }

    pub fn added_node(&self, intersection: LpId) -> Option<&AddedNode> {
        self.added_nodes.iter().find(|node| node.lp == intersection)
    }

    pub fn intersection_name(&self, intersection: LpId) -> String {
        let label = self.labels.as_ref().and_then(|labels| labels.intersections.get(intersection as usize));
        let id = label.map(|label| &label.id).or_else(|| Some(&self.added_node(intersection)?.id));
        id.cloned().unwrap_or_else(|| intersection.to_string())
    }

    /// The user's id for a link's number. Both directions of a road may have the same.
    pub fn link_id(&self, link: u32) -> String {
        let imported = || Some(&self.labels.as_ref()?.links.get(link as usize)?.id);
        self.added_as(link).or_else(imported).cloned().unwrap_or_else(|| link.to_string())
    }

    /// The user's id for a link that a project adds.
    fn added_as(&self, link: u32) -> Option<&String> {
        self.changes.get(&link)?.added_as.as_ref()
    }

    pub fn link_name(&self, link: &Link) -> LinkName {
        let [from, to] = [link.from, link.to].map(|end| self.intersection_name(end));
        LinkName { id: self.link_id(link.id), from, to }
    }

    /// Nothing, if the files gave it no name.
    pub fn street(&self, link: u32) -> &str {
        self.labels
            .as_ref()
            .and_then(|labels| labels.links.get(link as usize))
            .map_or("", |link| &link.street)
    }

    pub fn trip_name(&self, trip: u32) -> String {
        let leg = self.labels.as_ref().and_then(|labels| labels.legs.get(trip as usize));
        leg.map_or_else(|| trip.to_string(), |leg| format!("{}, leg {}", leg.person, leg.number))
    }

    pub fn check_comparable(&self, other: &Self) -> Result<(), Incomparable> {
        let offset_ms = self.span.start.abs_diff(other.span.start);
        if self.bin_ms != other.bin_ms || !offset_ms.is_multiple_of(self.bin_ms) {
            return Err(Incomparable("they must have the same `output.bin`, and start whole bins apart"));
        }
        self.check_links_match(other)
    }

    pub fn check_links_match(&self, other: &Self) -> Result<(), Incomparable> {
        // Generated cities number their intersections alike only if they have as many, in as many columns.
        let last_tile = |roads: &Self| {
            let generated = roads.intersections - roads.added_nodes.len() as u32;
            (generated, roads.network.tile_position_of(generated - 1))
        };
        match (&self.labels, &other.labels) {
            (Some(_), Some(_)) => Ok(()),
            (None, None) if last_tile(self) == last_tile(other) => Ok(()),
            _ => {
                Err(Incomparable("they must both be imported, or be generated cities of one size and shape"))
            }
        }
    }

    /// Finds the number that a link of this network has in another. Imports are matched by the user's ids,
    /// since adding one road can renumber them all.
    pub fn numbers_in(&self, other: &Self) -> impl Fn(u32) -> Option<u32> + use<> {
        let matched = self.is_imported().then(|| {
            // A link's reserved lanes have its name, and follow it.
            let mut theirs = HashMap::<_, VecDeque<_>>::new();
            other
                .links()
                .for_each(|link| theirs.entry(other.link_name(&link)).or_default().push_back(link.id));
            let pair = |link: Link| Some((link.id, theirs.get_mut(&self.link_name(&link))?.pop_front()?));
            self.links().filter_map(pair).collect::<HashMap<_, _>>()
        });
        move |id| matched.as_ref().map_or(Some(id), |matched| matched.get(&id).copied())
    }
}

/// A [`Network`] without its type.
trait AnyNetwork: Send + Sync {
    fn every_link(&self) -> Box<dyn Iterator<Item = Link> + '_>;
    fn links_at(&self, intersection: LpId) -> Vec<Link>;
    fn incidents_on(&self, link: &Link) -> Vec<Incident>;
    fn rules_in_use(&self) -> Option<&Rulebook>;
    fn place(&self, intersection: LpId) -> Point;
    fn has_centroid_at(&self, intersection: LpId) -> bool;
    fn tile_position_of(&self, intersection: LpId) -> Option<[f32; 2]>;
}

impl<N: Network> AnyNetwork for N {
    fn every_link(&self) -> Box<dyn Iterator<Item = Link> + '_> {
        Box::new(self.all_links())
    }

    fn links_at(&self, intersection: LpId) -> Vec<Link> {
        self.links(&(intersection..intersection + 1).into())
    }

    fn incidents_on(&self, link: &Link) -> Vec<Incident> {
        self.incidents(link)
    }

    fn rules_in_use(&self) -> Option<&Rulebook> {
        self.rulebook().map(|rulebook| &**rulebook)
    }

    fn place(&self, intersection: LpId) -> Point {
        self.location(intersection)
    }

    fn has_centroid_at(&self, intersection: LpId) -> bool {
        self.is_centroid(intersection)
    }

    fn tile_position_of(&self, intersection: LpId) -> Option<[f32; 2]> {
        self.tile_position(intersection..intersection + 1)
    }
}
