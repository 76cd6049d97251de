//! A road network as the readers leave it: with the user's ids, in metres and seconds.

use std::collections::HashMap;

use tidewarp_model::Time;
use tidewarp_traffic::Signal;
use tidewarp_traffic::rules::Rules;

use crate::crs::{is_in_degrees, look_like_degrees, median, metres_in_a_unit};
use crate::link_names::{are_one_road, long_name};
use crate::notes::{Kind, Notes};
use crate::problem::{Located, Place, Result};

/// Vehicles an hour on one lane, wherever a file gives only one of capacity and lanes.
pub const LANE_CAPACITY: f64 = 1800.0;
/// A link that takes longer than a day at free flow is a mistake of units.
const LONGEST_FREE_FLOW_S: f64 = 86_400.0;
const LONGEST_LINK_M: f64 = 4_000_000.0;

pub type Point = [f64; 2];

#[derive(Debug, PartialEq)]
pub struct Node {
    pub id: String,
    pub position: Option<Point>,
    /// Trips may start and end at a centroid, but computed routes never pass through one.
    pub centroid: bool,
    /// The zone that it lies in or stands for, if the file says.
    pub zone: Option<String>,
}

#[derive(Clone, Debug)]
pub struct Link {
    pub id: String,
    /// The name of its street, or nothing.
    pub street: String,
    /// What kind of road the files call it, in lower case, or nothing.
    pub facility_type: String,
    pub from: usize,
    pub to: usize,
    pub length_m: f64,
    pub free_flow_s: f64,
    /// Vehicles an hour, over all lanes, while any signal is green.
    pub capacity: f64,
    pub lanes: f64,
    pub curve: Curve,
    /// From the upstream end. Empty for a straight line.
    pub shape: Vec<Point>,
    pub signal: Option<Signal>,
}

impl Link {
    /// Whether they are one link of the user's. Its reserved lanes follow its general ones, under the same id.
    pub fn is_beside(&self, other: &Self) -> bool {
        (self.from, self.to, &self.id) == (other.from, other.to, &other.id)
    }

    fn figures(&self) -> [f64; 4] {
        [self.length_m, self.free_flow_s, self.capacity, self.lanes]
    }

    /// The mean time to drive it alone, with the wait at its signal.
    pub fn empty_s(&self) -> f64 {
        self.free_flow_s + f64::from(self.signal.map_or(0, Signal::mean_wait_ms)) / 1000.0
    }

    /// Vehicles an hour, over whole cycles of its signal.
    pub fn throughput(&self) -> f64 {
        let green_share = |signal: Signal| f64::from(signal.green_s) / f64::from(signal.cycle_s);
        self.capacity * self.signal.map_or(1.0, green_share)
    }
}

/// How a static model slows a link: its time is multiplied by `1 + b * (volume / capacity)^power`.
#[derive(Clone, Copy, Debug)]
pub struct Curve {
    pub b: f64,
    pub power: f64,
}

impl Curve {
    /// That of the Bureau of Public Roads.
    pub const USUAL: Self = Self { b: 0.15, power: 4.0 };

    pub fn rises(self) -> bool {
        self.b > 0.0 && self.power > 0.0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Coordinates {
    #[default]
    Unknown,
    /// The lengths have shown that they are not degrees, however much they look it.
    Flat,
}

/// The links that cars can use, and every node.
#[derive(Debug, Default)]
pub struct Roads {
    pub nodes: Vec<Node>,
    pub links: Vec<Link>,
    /// The links that were read but are of no use to cars, or that the user took out.
    pub left_out: Vec<Link>,
    /// The coordinate system, such as `EPSG:3735`.
    pub crs: Option<String>,
    /// That of tolls, or several, as the files name them.
    pub currency: Option<String>,
    /// Whether the files give lengths in miles or feet.
    pub in_miles: bool,
    pub coordinates: Coordinates,
    /// They name links by their positions in `links`, which [`Self::sort`] keeps right.
    pub rules: Rules,
    unwanted: Vec<String>,
    /// Those of the links that were left out which cars could use, but for the user.
    barred: Vec<Link>,
    node_numbers: HashMap<String, usize>,
    /// By node, its number before they were sorted.
    node_rows: Vec<usize>,
    /// An id's links. An undirected link is two of them.
    link_numbers: HashMap<String, Vec<usize>>,
}

impl Roads {
    /// An empty network that will leave out the links with these ids.
    pub fn without(unwanted: &[String]) -> Self {
        Self { unwanted: unwanted.into(), ..Self::default() }
    }

    pub fn node(&self, id: &str) -> Option<usize> {
        self.node_numbers.get(id).copied()
    }

    /// For nodes that have no ids yet.
    pub fn name_nodes(&mut self, ids: impl Iterator<Item = String>) {
        self.nodes.iter_mut().zip(ids).for_each(|(node, id)| node.id = id);
        self.node_numbers = self.nodes.iter().map(|node| node.id.clone()).zip(0..).collect();
    }

    /// How many nodes the file had before this one.
    pub fn row_of(&self, node: usize) -> usize {
        self.node_rows.get(node).copied().unwrap_or(node)
    }

    /// `None` for an unknown id, and an empty list for a link that was left out.
    pub fn links_named(&self, id: &str) -> Option<&[usize]> {
        self.link_numbers.get(id).map(Vec::as_slice)
    }

    /// A name by which an incident or a project can refer to a link.
    pub fn unique_name(&self, link: usize) -> String {
        let Link { id, from, to, .. } = &self.links[link];
        let namesakes = self.links.iter().filter(|other| other.id == *id);
        if are_one_road(namesakes.map(|other| [other.from, other.to])) {
            return id.clone();
        }
        long_name(id, [from, to].map(|&node| self.nodes[node].id.clone()))
    }

    /// Notes the ids that different roads share, and refuses to take out all the links of such an id.
    pub fn check_repeated_ids(&self, place: &Place, notes: &mut Notes) -> Result<()> {
        for id in &self.unwanted {
            let ends = Vec::from_iter(
                self.left_out.iter().filter(|link| link.id == *id).map(|link| [link.from, link.to]),
            );
            if !are_one_road(ends.iter().copied()) {
                let problem =
                    format!("--without-link names `{id}`, the id of {} links of different roads", ends.len());
                return Err(place
                    .clone()
                    .error(problem, "give the link an id of its own, or close it in a project"));
            }
        }
        let ends = |&link: &usize| [self.links[link].from, self.links[link].to];
        let repeated = Vec::from_iter(
            self.link_numbers.iter().filter(|(_, links)| !are_one_road(links.iter().map(ends))),
        );
        if let Some((id, links)) = repeated.iter().max_by_key(|(id, links)| (links.len(), *id)) {
            notes.remark(format!(
                "ids that different roads share: {} (such as `{id}`, which {} links have). Projects, counts and \
                 incidents must name such a link with its nodes, as in {:?}",
                repeated.len(),
                links.len(),
                self.unique_name(links[0])
            ));
        }
        Ok(())
    }

    /// Numbers the nodes and links by their ids, so that nothing depends on the order of the files' rows.
    pub fn sort(&mut self) {
        let mut nodes: Vec<(usize, Node)> = self.nodes.drain(..).enumerate().collect();
        nodes.sort_by(|(_, a), (_, b)| id_order(&a.id).cmp(&id_order(&b.id)));
        let mut renumbered = vec![0; nodes.len()];
        nodes.iter().zip(0..).for_each(|((old, _), new)| renumbered[*old] = new);
        self.node_rows = nodes.iter().map(|&(old, _)| self.row_of(old)).collect();
        self.nodes = nodes.into_iter().map(|(_, node)| node).collect();
        self.node_numbers.values_mut().for_each(|node| *node = renumbered[*node]);
        let key = |link: usize| {
            let Link { from, to, id, .. } = &self.links[link];
            (renumbered[*from], renumbered[*to], id)
        };
        let mut order = Vec::from_iter(0..self.links.len());
        order.sort_by_key(|&link| key(link));
        let mut positions = vec![0; order.len()];
        order.into_iter().zip(0..).for_each(|(old, new)| positions[old] = new);
        self.rules.links_mut().for_each(|link| *link = positions[*link as usize]);
        for links in [&mut self.links, &mut self.left_out, &mut self.barred] {
            links
                .iter_mut()
                .for_each(|link| (link.from, link.to) = (renumbered[link.from], renumbered[link.to]));
            links.sort_by(|a, b| (a.from, a.to, &a.id).cmp(&(b.from, b.to, &b.id)));
        }
        self.link_numbers.values_mut().for_each(Vec::clear);
        for (number, link) in self.links.iter().enumerate() {
            self.link_numbers.entry(link.id.clone()).or_default().push(number);
        }
    }

    pub fn without_connectors(&self) -> impl Iterator<Item = &Link> {
        roads_among(&self.links, |link| [link.from, link.to], &self.nodes).into_iter()
    }

    /// The time to drive a route on empty roads.
    pub fn free_flow_ms(&self, route: &[usize]) -> Time {
        (route.iter().map(|&link| self.links[link].free_flow_s).sum::<f64>() * 1000.0).round() as Time
    }

    /// Puts back the links that the user took out. Done after routing, this leaves them empty but on the map,
    /// and gives runs with and without them the same link numbers, so that the two can be compared.
    pub fn restore_unwanted(&mut self) {
        self.links.append(&mut self.barred);
    }

    pub fn is_unwanted(&self, link: &Link) -> bool {
        self.unwanted.contains(&link.id)
    }

    pub fn add_node(&mut self, node: Node, at: &impl Located, notes: &mut Notes) -> Result<()> {
        match self.node(&node.id) {
            Some(known) if self.nodes[known] == node => {
                notes.tally(Kind::Remark, "repeated nodes, read once", at);
            }
            Some(_) => {
                let problem =
                    format!("node `{}` appears twice, with different places, zones or types", node.id);
                return Err(at.error(problem, "give each node its own id"));
            }
            None => {
                self.node_numbers.insert(node.id.clone(), self.nodes.len());
                self.nodes.push(node);
            }
        }
        Ok(())
    }

    /// The node at one end of a link.
    pub fn link_end(&self, id: &str, at: &impl Located) -> Result<usize> {
        let unknown = || at.error(format!("there is no node `{id}`"), "add the node, or correct the link");
        self.node(id).ok_or_else(unknown)
    }

    pub fn add_link(
        &mut self,
        link: Link,
        for_cars: bool,
        at: &impl Located,
        notes: &mut Notes,
    ) -> Result<()> {
        let namesakes = self.link_numbers.entry(link.id.clone()).or_default();
        let twin = namesakes
            .iter()
            .map(|&n| &self.links[n])
            .find(|twin| (twin.from, twin.to) == (link.from, link.to));
        let (kind, reason_to_leave_out) = if self.unwanted.contains(&link.id) {
            let is_new = !self.barred.iter().any(|other| other.is_beside(&link));
            self.barred.extend(
                (is_new && for_cars && link.capacity > 0.0 && link.lanes > 0.0).then(|| link.clone()),
            );
            (Kind::Remark, "links that no route may use, by --without-link")
        } else if !for_cars {
            (Kind::Remark, "links left out because cars may not use them")
        } else if link.capacity == 0.0 || link.lanes == 0.0 {
            (Kind::Guess, "links that are taken to be closed, because they have no capacity or no lanes")
        } else if twin.is_some_and(|twin| twin.figures() == link.figures()) {
            (Kind::Remark, "links left out because they repeat the id, the ends and the figures of another")
        } else if twin.is_some() {
            (
                Kind::Unused,
                "links with the id and the ends of another but other figures, which need ids of their own",
            )
        } else if link.length_m <= LONGEST_LINK_M && link.free_flow_s <= LONGEST_FREE_FLOW_S {
            namesakes.push(self.links.len());
            self.links.push(link);
            return Ok(());
        } else {
            let Link { id, length_m, free_flow_s, .. } = link;
            let problem = format!("link `{id}` is {length_m:.0} m long and takes {free_flow_s:.0} s");
            return Err(at.error(problem, "correct its length and speed, or their units (--length-unit)"));
        };
        notes.leave_out(kind, reason_to_leave_out, at);
        self.left_out.push(link);
        Ok(())
    }

    /// The first of these has a link's general lanes, and the others go wherever that does.
    pub fn add_with_reserved_lanes(
        &mut self,
        mut links: Vec<Link>,
        for_cars: bool,
        at: &impl Located,
        notes: &mut Notes,
    ) -> Result<()> {
        let (open, barred) = (self.links.len(), self.barred.len());
        self.add_link(links.remove(0), for_cars, at, notes)?;
        if self.barred.len() > barred {
            self.barred.extend(links);
        } else if self.links.len() > open && !links.is_empty() {
            notes.tally(
                Kind::Remark,
                "links whose reserved lanes have queues of their own, under the same id",
                at,
            );
            self.link_numbers.entry(links[0].id.clone()).or_default().extend(open + 1..=open + links.len());
            self.links.extend(links);
        }
        Ok(())
    }

    /// Whether the coordinates are longitudes and latitudes: by the coordinate system if that is known,
    /// and otherwise by their look. It goes through all the nodes.
    pub fn in_degrees(&self) -> bool {
        let positions = || self.nodes.iter().filter_map(|node| node.position);
        if let Some(crs) = &self.crs {
            return is_in_degrees(crs, positions());
        }
        self.coordinates != Coordinates::Flat && look_like_degrees(positions())
    }

    /// A place among the nodes, whatever strays there are.
    pub fn middle(&self) -> Option<Point> {
        median(&Vec::from_iter(self.nodes.iter().filter_map(|node| node.position)))
    }

    /// The metres in a unit of a flat map, if its coordinate system tells.
    pub fn map_unit_m(&self) -> Option<f64> {
        metres_in_a_unit(self.crs.as_deref()?, self.middle()?)
    }
}

/// The links that touch no centroid, or all if there are none such. Connectors' figures are made up.
pub fn roads_among<'a, Row>(
    links: impl IntoIterator<Item = &'a Row>,
    ends: impl Fn(&Row) -> [usize; 2],
    nodes: &[Node],
) -> Vec<&'a Row> {
    let (connectors, roads): (Vec<_>, Vec<_>) =
        links.into_iter().partition(|link| ends(link).iter().any(|&end| nodes[end].centroid));
    if roads.is_empty() { connectors } else { roads }
}

/// In metres if the points are in degrees, and otherwise in their own unit.
pub fn distance_along(line: &[Point], in_degrees: bool) -> f64 {
    let step = |ends: &[Point]| {
        let [east, north] = if in_degrees { metres_per_degree(ends[0][1]) } else { [1.0, 1.0] };
        libm::hypot((ends[1][0] - ends[0][0]) * east, (ends[1][1] - ends[0][1]) * north)
    };
    line.windows(2).map(step).sum()
}

/// The south-west and north-east corners of the box around some points.
pub fn bounds(points: impl Iterator<Item = Point>) -> [Point; 2] {
    points.fold([[f64::MAX; 2], [f64::MIN; 2]], |[low, high], [x, y]| {
        [[low[0].min(x), low[1].min(y)], [high[0].max(x), high[1].max(y)]]
    })
}

/// A key that sorts ids which are whole numbers by their values.
pub fn id_order(id: &str) -> (usize, &str) {
    (id.len(), id)
}

/// Metres east and north for each degree of longitude and latitude, near a latitude.
pub fn metres_per_degree(latitude: f64) -> Point {
    const ALONG_A_MERIDIAN: f64 = 111_195.0;
    [ALONG_A_MERIDIAN * libm::cos(latitude.to_radians()), ALONG_A_MERIDIAN]
}

/// A coordinate system's name in the form that mapping tools take, if it names a real one.
pub fn standard_crs(name: &str) -> Option<String> {
    let code = match name.trim().to_uppercase().as_str() {
        "" | "ATLANTIS" | "NONE" | "UNKNOWN" | "0" => return None,
        "WGS84" => "4326".into(),
        "GK4" | "DHDN_GK4" => "31468".into(),
        "CH1903_LV03" => "21781".into(),
        "CH1903_LV03_PLUS" => "2056".into(),
        other => other.trim_start_matches("EPSG:").to_owned(),
    };
    Some(if code.bytes().all(|byte| byte.is_ascii_digit()) {
        format!("EPSG:{code}")
    } else {
        name.trim().into()
    })
}
