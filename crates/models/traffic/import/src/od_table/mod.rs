//! How the cells of origin-destination tables become whole trips, whatever their order.

mod rounding;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tidewarp_model::Time;
use tidewarp_model::hash::mix;
use tidewarp_traffic::rules::{Class, ClassId, Classes};

use crate::demand::{Demand, Journey, Period, Reason, Target, Trip};
use crate::options::Options;
use crate::problem::{Errors, InputError, Located, Place, Result};
use crate::profile::Profile;
use crate::reach::Reach;
use crate::roads::{Roads, id_order};
use crate::zoning::{ZoneOrder, Zoning};

/// Far beyond any real demand; it turns a wrong column into an error instead of exhausted memory.
const MOST_TRIPS: f64 = 500e6;
/// Volumes are counted in whole parts of a trip, because sums of fractions depend on their order.
const PARTS: u64 = 1_000_000_000;

pub struct Zone {
    pub id: String,
    /// Where its trips start and end, in equal shares. Never empty.
    pub nodes: Vec<usize>,
}

impl Zone {
    /// Every node, as a zone of its own.
    pub fn for_each_node(roads: &Roads) -> Vec<Self> {
        roads
            .nodes
            .iter()
            .zip(0..)
            .map(|(node, number)| Self { id: node.id.clone(), nodes: vec![number] })
            .collect()
    }
}

/// What some trips have in common besides their zones.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Group {
    /// `None` for those that are not driven.
    pub class: Option<ClassId>,
    /// A position among the profiles.
    pub profile: u32,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Cell {
    group: Group,
    /// The origin and the destination, as [`OdTable::zone`] numbers them.
    ends: [u32; 2],
    parts: u64,
}

impl Cell {
    fn is_like(&self, other: &Self) -> bool {
        (self.group, self.ends) == (other.group, other.ends)
    }
}

/// The trips that are driven from one zone to another, before they are rounded.
#[derive(Serialize, Deserialize)]
pub struct Cells {
    profiles: Vec<Profile>,
    /// Each with its profile, its ends, and its parts of a trip.
    all: Vec<(ClassId, u32, [u32; 2], u64)>,
}

impl Cells {
    /// Each one's class, ends and trips.
    pub fn totals(&self) -> impl Iterator<Item = (ClassId, [u32; 2], f64)> {
        self.all.iter().map(|&(class, _, ends, parts)| (class, ends, parts as f64 / PARTS as f64))
    }

    /// `None` if `zone` has no number for one of their ends.
    pub fn volumes(&self, zone: impl Fn(u32) -> Option<u32>) -> Option<Vec<Volume>> {
        let mut volumes = Vec::new();
        for &(class, profile, [from, to], parts) in &self.all {
            let (zones, trips) = ([zone(from)?, zone(to)?], parts as f64 / PARTS as f64);
            let shares = self.profiles.get(profile as usize)?.shares();
            volumes.extend(shares.map(|(period, share)| Volume {
                class,
                zones,
                period,
                trips: share * trips,
            }));
        }
        Some(volumes)
    }
}

/// A cell's trips in one part of its profile.
#[derive(Clone, Copy)]
pub struct Volume {
    pub class: ClassId,
    pub zones: [u32; 2],
    pub period: Period,
    pub trips: f64,
}

/// The sum of any number of tables, under the names that they give their zones.
#[derive(Default)]
pub struct OdTable {
    zones: HashMap<String, u32>,
    /// The names under headings which say that they are nodes. They are numbered along with the zones.
    nodes: HashMap<String, u32>,
    /// For each zone, where it first has any trips.
    first_uses: Vec<Option<Place>>,
    order: ZoneOrder,
    profiles: Vec<Profile>,
    classes: Vec<Class>,
    cells: Vec<Cell>,
    /// These four are of the table being added.
    scale: f64,
    group: Group,
    first_cell: usize,
    tables_total: f64,
    total: f64,
}

impl OdTable {
    /// The cells that follow are multiplied by `scale`, and leave by this profile.
    pub fn begin(&mut self, profile: Profile, scale: f64, options: &Options) {
        self.group = Group { class: Some(0), profile: self.profiles.len() as u32 };
        self.profiles.push(profile);
        (self.first_cell, self.tables_total) = (self.cells.len(), 0.0);
        self.scale = scale * options.demand_scale.unwrap_or(1.0) * options.sample.unwrap_or(1.0);
    }

    /// That of the table being added.
    pub fn group(&self) -> Group {
        self.group
    }

    pub fn set_class(&mut self, class: ClassId) {
        self.group.class = Some(class);
    }

    /// Gives its number.
    pub fn add_profile(&mut self, profile: Profile) -> u32 {
        self.profiles.push(profile);
        self.profiles.len() as u32 - 1
    }

    /// The number for a class, unless there are too many.
    pub fn class(&mut self, class: Class) -> Option<ClassId> {
        let known = self.classes.iter().position(|known| known.name.eq_ignore_ascii_case(&class.name));
        self.classes.extend(known.is_none().then_some(class));
        Some(known.unwrap_or(self.classes.len() - 1)).filter(|&at| at < Classes::MOST).map(|at| at as ClassId)
    }

    /// Whether a class of this name has other figures.
    pub fn has_another(&self, class: &Class) -> bool {
        let differs = |known: &Class| *known != Class { name: known.name.clone(), ..class.clone() };
        self.classes.iter().any(|known| known.name.eq_ignore_ascii_case(&class.name) && differs(known))
    }

    /// Numbers the classes that have trips by their names, once every table has been added, and gives them.
    pub fn settle_classes(&mut self) -> Vec<Class> {
        let with_trips = Classes::from_iter(self.cells.iter().filter_map(|cell| cell.group.class));
        let mut classes =
            Vec::from_iter((0..).zip(self.classes.drain(..)).filter(|&(old, _)| with_trips.has(old)));
        classes.sort_by(|(_, one), (_, other)| one.name.cmp(&other.name));
        let mut numbers = [0; Classes::MOST];
        classes.iter().zip(0..).for_each(|(&(old, _), new)| numbers[usize::from(old)] = new);
        for class in self.cells.iter_mut().flat_map(|cell| &mut cell.group.class) {
            *class = numbers[usize::from(*class)];
        }
        classes.into_iter().map(|(_, class)| class).collect()
    }

    /// The name of a group's class, and the times within which it leaves.
    pub fn describe(&self, Group { class, profile }: Group) -> (Option<&str>, Range<Time>) {
        let edges = || {
            self.profiles[profile as usize].parts().flat_map(|part| [part.start, part.start + part.length])
        };
        let [start, end] = [edges().min(), edges().max()].map(|edge| Time::from(edge.unwrap_or(0)));
        (class.map(|class| self.classes[usize::from(class)].name.as_str()), start..end)
    }

    pub fn has_vehicles(&self) -> bool {
        self.cells.iter().any(|cell| cell.group.class.is_some())
    }

    /// Whether the table being added has trips whose rows and columns give no times.
    pub fn has_untimed_cells(&self) -> bool {
        let is_untimed = |Group { class, profile }| class.is_some() && profile == self.group.profile;
        self.cells[self.first_cell..].iter().any(|cell| is_untimed(cell.group))
    }

    /// The times in which vehicles leave.
    pub fn spans(&self) -> BTreeSet<Period> {
        let driven =
            self.cells.chunk_by(|a, b| a.group == b.group).filter(|cells| cells[0].group.class.is_some());
        driven.flat_map(|cells| self.profiles[cells[0].group.profile as usize].parts()).collect()
    }

    /// The number for a zone's name.
    pub fn zone(&mut self, id: &str) -> u32 {
        number_for(id, &mut self.zones, &mut self.first_uses)
    }

    /// Skims get the order of the longest such list, and the name of its lookup.
    pub fn order_zones(&mut self, ids: &[String], lookup: Option<&str>) {
        if ids.len() > self.order.ids.len() {
            self.order = ZoneOrder { ids: ids.into(), lookup: lookup.map(String::from) };
        }
    }

    pub fn node(&mut self, id: &str) -> u32 {
        number_for(id, &mut self.nodes, &mut self.first_uses)
    }

    pub fn zone_names(&self) -> impl Iterator<Item = &String> {
        self.zones.keys()
    }

    pub fn node_names(&self) -> impl Iterator<Item = &String> {
        self.nodes.keys()
    }

    pub fn has_trips(&self, zone: &str) -> bool {
        self.zones.get(zone).is_some_and(|&number| self.first_uses[number as usize].is_some())
    }

    /// Overrules the headings, if they all say nodes.
    pub fn take_nodes_for_zones(&mut self) {
        if self.zones.is_empty() {
            self.zones = std::mem::take(&mut self.nodes);
        }
    }

    pub fn add(&mut self, ends: [u32; 2], volume: f64, at: &impl Located) -> Result<()> {
        self.add_to(self.group, ends, volume, at)
    }

    pub fn add_to(&mut self, group: Group, ends: [u32; 2], volume: f64, at: &impl Located) -> Result<()> {
        let trips = volume * self.scale;
        self.total += trips;
        self.tables_total += volume;
        if self.total > MOST_TRIPS {
            let problem = format!("the table passes {MOST_TRIPS} trips here");
            return Err(at.error(problem, "correct the volume, or lower --demand-scale"));
        }
        let parts = (trips * PARTS as f64).round() as u64;
        if parts > 0 {
            for zone in ends {
                self.first_uses[zone as usize].get_or_insert_with(|| at.place());
            }
            self.cells.push(Cell { group, ends, parts });
        }
        Ok(())
    }

    /// How many pairs of zones the table being added has more than one cell for.
    pub fn repeated_pairs(&mut self) -> usize {
        let cells = &mut self.cells[self.first_cell..];
        cells.par_sort_unstable();
        cells.chunk_by(Cell::is_like).filter(|cells| cells.len() > 1).count()
    }

    /// The trips of the table being added, as its file has them.
    pub fn tables_total(&self) -> f64 {
        self.tables_total
    }

    /// Merges the cells that are alike, under their positions among the zones, and gives the positions that the tables name too.
    /// The nodes that they name are added to the zones. `unknown` makes the error for a name that has trips but is not among them.
    pub fn place(
        &mut self,
        zones: &mut Vec<Zone>,
        roads: &Roads,
        unknown: impl Fn(Place, &str) -> InputError,
    ) -> Result<(Cells, HashSet<u32>)> {
        let positions = self.locate(zones, roads);
        let strays =
            self.zones.iter().chain(&self.nodes).filter(|&(_, &number)| positions[number as usize].is_none());
        let strays =
            strays.filter_map(|(id, &number)| Some((number, id, self.first_uses[number as usize].clone()?)));
        let (mut strays, mut errors) = (Vec::from_iter(strays), Errors::default());
        strays.sort_by_key(|&(number, ..)| number);
        for (number, id, place) in strays {
            errors.push(if self.nodes.get(id) == Some(&number) {
                place.error(
                    format!("no node has the node_id `{id}`"),
                    "correct the node, or the column's heading",
                )
            } else {
                unknown(place, id)
            });
        }
        errors.finish()?;

        let mut profiles = self.profiles.clone();
        profiles.sort();
        let ranks =
            Vec::from_iter(self.profiles.iter().map(|own| profiles.partition_point(|other| other < own)));
        for cell in &mut self.cells {
            cell.group.profile = cell.group.class.map_or(0, |_| ranks[cell.group.profile as usize] as u32);
            cell.ends = cell.ends.map(|zone| positions[zone as usize].expect("strays were refused"));
        }
        self.cells.par_sort_unstable();
        self.cells.dedup_by(|later, cell| later.is_like(cell).then(|| cell.parts += later.parts).is_some());
        let between = self.cells.iter().filter(|cell| cell.ends[0] != cell.ends[1]);
        let driven =
            between.filter_map(|cell| Some((cell.group.class?, cell.group.profile, cell.ends, cell.parts)));
        Ok((Cells { profiles, all: driven.collect() }, positions.into_iter().flatten().collect()))
    }

    /// The zones must be in an order that does not depend on the tables'. The arguments are those of [`Self::place`].
    pub fn into_trips(
        mut self,
        mut zones: Vec<Zone>,
        roads: &Roads,
        unknown: impl Fn(Place, &str) -> InputError,
    ) -> Result<Demand> {
        let (mut cells, named) = self.place(&mut zones, roads, unknown)?;
        for cells in self.cells.chunk_by_mut(|a, b| a.group.class == b.group.class) {
            if cells[0].group != cells[cells.len() - 1].group {
                rounding::round_across_periods(cells);
            }
        }
        let mut demand = whole_trips(&self.cells, &zones, &cells.profiles, roads);
        let ids = Vec::from_iter(zones.iter().map(|zone| zone.id.clone()));
        demand.zoning = Zoning::of(zones, &named, self.order, roads);
        let places = HashMap::<_, _>::from_iter(demand.zoning.zones.iter().map(|zone| &zone.id).zip(0..));
        let places = Vec::from_iter(ids.iter().map(|id| places.get(id).copied()));
        let of_trips = demand.trips.iter_mut().flat_map(|trip| &mut trip.zones);
        for zone in of_trips.chain(cells.all.iter_mut().map(|(_, _, ends, _)| ends)).flatten() {
            *zone = places[*zone as usize].expect("every zone that a table names is kept");
        }
        demand.cells = postcard::to_stdvec(&cells).expect("writing to memory cannot fail");
        Ok(demand)
    }

    /// The position of each name among the zones. A node that is no zone of its own becomes one.
    fn locate(&self, zones: &mut Vec<Zone>, roads: &Roads) -> Vec<Option<u32>> {
        let known: HashMap<String, u32> = zones.iter().map(|zone| zone.id.clone()).zip(0..).collect();
        let mut positions = vec![None; self.first_uses.len()];
        self.zones.iter().for_each(|(id, &number)| positions[number as usize] = known.get(id).copied());
        let mut nodes =
            Vec::from_iter(self.nodes.iter().filter_map(|(id, &number)| Some((id, number, roads.node(id)?))));
        nodes.sort_by_key(|&(id, ..)| id_order(id));
        for (id, number, node) in nodes {
            let names = [id.clone(), format!("node {id}")];
            let mut namesakes = names.iter().filter_map(|name| known.get(name).copied());
            let own = namesakes.find(|&position| zones[position as usize].nodes == [node]);
            positions[number as usize] = own.or_else(|| {
                let id = names[usize::from(known.contains_key(id))].clone();
                zones.push(Zone { id, nodes: vec![node] });
                Some(zones.len() as u32 - 1)
            });
        }
        positions
    }
}

fn number_for(id: &str, numbers: &mut HashMap<String, u32>, first_uses: &mut Vec<Option<Place>>) -> u32 {
    numbers.get(id).copied().unwrap_or_else(|| {
        numbers.insert(id.into(), first_uses.len() as u32);
        first_uses.push(None);
        first_uses.len() as u32 - 1
    })
}

/// The cells are sorted, and their ends are positions among the zones.
fn whole_trips(cells: &[Cell], zones: &[Zone], profiles: &[Profile], roads: &Roads) -> Demand {
    let mut demand = Demand::default();
    for of_class in cells.chunk_by(|a, b| a.group.class == b.group.class) {
        let has_choices = zones.iter().any(|zone| zone.nodes.len() > 1);
        let mut reach = of_class[0].group.class.filter(|_| has_choices).map(|class| Reach::of(roads, class));
        // Rounding the running total, and not each pair, keeps every origin right to within one trip.
        let mut running_total = PARTS / 2;
        for Cell { group, ends, parts } in of_class {
            let first = running_total / PARTS;
            running_total += parts;
            let numbers = first..running_total / PARTS;
            let [origin, destination] = ends.map(|zone| &zones[zone as usize]);
            match group.class {
                Some(class) if ends[0] != ends[1] => demand.trips.extend(numbers.map(|number| {
                    let [origin, target] =
                        pick_nodes([&origin.nodes, &destination.nodes], number, reach.as_mut());
                    let journey = Journey { origin, class, target: Target::Node(target) };
                    Trip {
                        period: profiles[group.profile as usize].part_of(number),
                        journey,
                        route: None,
                        leg: None,
                        zones: Some(*ends),
                    }
                })),
                _ if numbers.is_empty() => {}
                class => {
                    let reason = if class.is_some() { Reason::SamePlace } else { Reason::OtherMode };
                    demand.skip(reason, [&origin.id, &destination.id], numbers.end - first, None);
                }
            }
        }
    }
    demand
}

/// Where a trip starts and ends. Nodes that no road joins are taken only if the zones have no others.
pub fn pick_nodes(zones: [&[usize]; 2], trip: u64, reach: Option<&mut Reach>) -> [usize; 2] {
    let pick = |nodes: &[usize], draw: u64| nodes[(draw % nodes.len() as u64) as usize];
    let ends = [pick(zones[0], trip), pick(zones[1], mix(trip))];
    let Some(reach) = reach else { return ends };
    if reach.joins(ends) { ends } else { reach.joined(zones, [mix(!trip), mix(mix(trip))]).unwrap_or(ends) }
}
