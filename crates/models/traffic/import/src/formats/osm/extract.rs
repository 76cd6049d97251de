//! The roads of an extract, their nodes, and the restrictions on turns between them.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::path::Path;

use osmpbf::{BlobDecode, BlobReader, Element};
use rayon::prelude::*;
use tidewarp_traffic::rules::{Classes, Hours};

use super::conditions::{Tags, joined};
use super::restrictions::Restriction;
use super::tags::{Drivers, Road};
use super::tolls::Charges;
use super::{access, signals, unused};
use crate::problem::{Place, Result};
use crate::roads::Point;

pub struct Extract {
    /// In the order of their ids, as the restrictions are. Some may be closed to everyone.
    pub ways: Vec<Way>,
    /// A way that crosses the extract's edge may have nodes that are not here.
    pub nodes: HashMap<i64, WayNode>,
    pub restrictions: Vec<Restriction>,
}

#[derive(PartialEq)]
pub struct Way {
    pub id: i64,
    pub nodes: Vec<i64>,
    /// Those of its nodes, in a file that keeps them with the ways.
    positions: Vec<Point>,
    pub road: Road,
}

impl Way {
    pub fn is_open(&self) -> bool {
        self.road.directions.iter().any(Option::is_some)
    }
}

#[derive(Default, PartialEq)]
pub struct WayNode {
    pub position: Point,
    /// Whether it has a junction's signals for those who go along a way's nodes, and against them.
    pub signals: [bool; 2],
    /// Those whom its barrier stops.
    pub barred: Vec<(Hours, Classes)>,
    pub charges: Charges,
    pub unused: Vec<String>,
}

#[derive(PartialEq)]
enum Content {
    Node(WayNode),
    Way(Box<Way>),
    Restriction(Box<Restriction>),
}

/// One version of an element. A file with history, or one that was merged from extracts of different dates, has several.
struct Edition {
    name: (&'static str, i64),
    version: i32,
    /// `None` if it was deleted, or is no longer of interest.
    content: Option<Content>,
}

impl Extract {
    /// Goes through the file twice, since few of its nodes are on roads.
    pub fn read(path: &Path, drivers: Drivers) -> Result<Self> {
        let mut editions = gather(path, |element| {
            let content = Some(road_or_restriction(&element, drivers)?);
            let (edition, is_visible) = Edition::of(&element);
            is_visible.then_some(Edition { content, ..edition })
        })?;
        let (mut versions, mut wanted) = (HashMap::new(), HashSet::<i64>::new());
        for Edition { name, version, content } in &editions {
            let newest = versions.entry(*name).or_insert(*version);
            *newest = *version.max(newest);
            if let Some(Content::Way(way)) = content
                && way.is_open()
            {
                wanted.extend(&way.nodes);
            }
        }
        editions.extend(gather(path, |element| {
            let (edition, is_visible) = Edition::of(&element);
            let (position, tags) = match &element {
                Element::Node(at) if wanted.contains(&at.id()) => {
                    ([at.nano_lon(), at.nano_lat()], at.tags().collect())
                }
                Element::DenseNode(at) if wanted.contains(&at.id()) => {
                    ([at.nano_lon(), at.nano_lat()], at.tags().collect())
                }
                Element::Node(_) | Element::DenseNode(_) => return None,
                Element::Way(_) | Element::Relation(_) => {
                    return (edition.version > *versions.get(&edition.name)?).then_some(edition);
                }
            };
            let content = is_visible.then(|| Content::Node(WayNode::of(degrees(position), &tags, drivers)));
            Some(Edition { content, ..edition })
        })?);

        let mut extract = Self { ways: Vec::new(), nodes: HashMap::new(), restrictions: Vec::new() };
        for Edition { name: (_, id), content, .. } in newest(editions, path)? {
            match content {
                Some(Content::Node(node)) => drop(extract.nodes.insert(id, node)),
                Some(Content::Way(way)) => extract.ways.push(*way),
                Some(Content::Restriction(restriction)) => extract.restrictions.push(*restriction),
                None => {}
            }
        }
        for (&node, &position) in extract.ways.iter().flat_map(|way| way.nodes.iter().zip(&way.positions)) {
            // Tools give an impossible place to a node that they did not have.
            if position[1].abs() <= 90.0 {
                extract.nodes.entry(node).or_insert(WayNode { position, ..WayNode::default() });
            }
        }
        Ok(extract)
    }
}

fn road_or_restriction(element: &Element, drivers: Drivers) -> Option<Content> {
    match element {
        Element::Way(way) if way.tags().any(|(key, _)| key == "highway") => {
            let road = Road::of(&way.tags().collect(), drivers)?;
            let positions = way.node_locations().map(|at| degrees([at.nano_lon(), at.nano_lat()])).collect();
            Some(Content::Way(Box::new(Way { id: way.id(), nodes: way.refs().collect(), positions, road })))
        }
        Element::Relation(relation) => Some(Content::Restriction(Restriction::of(relation, drivers)?.into())),
        _ => None,
    }
}

impl WayNode {
    fn of(position: Point, tags: &Tags, drivers: Drivers) -> Self {
        if tags.is_empty() {
            return Self { position, ..Self::default() };
        }
        let timetable = drivers.timetable(tags);
        let stopped = |(hours, tags): &(Hours, Tags)| {
            (*hours, drivers.rules.classes_where(|class| access::is_stopped_at(class, tags)))
        };
        let barred =
            joined(timetable.periods.iter().map(stopped).filter(|(_, classes)| *classes != Classes::NONE));
        let (charges, mut unused) = (Charges::of(&timetable, drivers), unused::of_tags(&timetable, drivers));
        unused.retain(|what| what != unused::GATES || barred.is_empty());
        unused.extend(charges.lack_a_price.then(|| unused::UNPRICED.into()));
        unused.extend(timetable.has_other_conditions.then(|| unused::OTHER_CONDITIONS.into()));
        let bars = |(_, tags): &(Hours, Tags)| {
            drivers.rules.classes_where(|class| access::admits(class, tags, 0) == Some(false))
                != Classes::NONE
        };
        let is_passed_over = !tags.contains_key("barrier") && timetable.periods.iter().any(bars);
        unused.extend(is_passed_over.then(|| "bans at nodes that have no barrier".into()));
        Self { position, signals: signals::faced(tags), barred, charges, unused }
    }
}

impl Edition {
    /// With no content yet, and whether it is visible.
    fn of(element: &Element) -> (Self, bool) {
        let state = |info: osmpbf::Info| (info.version().unwrap_or(0), info.visible());
        let (name, (version, is_visible)) = match element {
            Element::Node(node) => (("node", node.id()), state(node.info())),
            Element::DenseNode(node) => {
                (("node", node.id()), node.info().map_or((0, true), |info| (info.version(), info.visible())))
            }
            Element::Way(way) => (("way", way.id()), state(way.info())),
            Element::Relation(relation) => (("relation", relation.id()), state(relation.info())),
        };
        (Self { name, version, content: None }, is_visible)
    }
}

fn newest(mut editions: Vec<Edition>, path: &Path) -> Result<Vec<Edition>> {
    editions.par_sort_unstable_by_key(|edition| (edition.name, Reverse(edition.version)));
    let is_in_doubt = |all: &&[Edition]| {
        all.iter().any(|other| other.version == all[0].version && other.content != all[0].content)
    };
    if let Some([Edition { name: (kind, id), .. }, ..]) =
        editions.chunk_by(|one, other| one.name == other.name).find(is_in_doubt)
    {
        let problem =
            format!("{kind} {id} appears twice, differently, and no version says which is the newer");
        return Err(
            Place::whole(path).error(problem, "merge extracts of one date, or ones that have their versions")
        );
    }
    editions.dedup_by_key(|edition| edition.name);
    Ok(editions)
}

fn degrees(nanodegrees: [i64; 2]) -> Point {
    nanodegrees.map(|along| along as f64 / 1e9)
}

/// Unpacks the file's blocks on all cores. What is picked comes in no particular order.
fn gather(path: &Path, pick: impl Fn(Element) -> Option<Edition> + Sync) -> Result<Vec<Edition>> {
    let unreadable = |error| {
        Place::whole(path)
            .error(error, "give an extract in the PBF format; `osmium cat` converts other formats")
    };
    let blocks = BlobReader::from_path(path).map_err(unreadable)?.par_bridge().map(|blob| {
        Ok(match blob?.decode()? {
            BlobDecode::OsmData(block) => block.elements().filter_map(&pick).collect(),
            BlobDecode::OsmHeader(_) | BlobDecode::Unknown(_) => Vec::new(),
        })
    });
    Ok(blocks.collect::<osmpbf::Result<Vec<Vec<_>>>>().map_err(unreadable)?.into_iter().flatten().collect())
}
