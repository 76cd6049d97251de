//! The ways of an extract that cars may use, and their nodes.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};

use osmpbf::{BlobDecode, BlobReader, Element};
use rayon::prelude::*;

use super::tags::Road;
use super::unused;
use crate::roads::Point;

pub struct Extract {
    /// In the order of their ids.
    pub ways: Vec<Way>,
    /// A way that crosses the extract's edge may have nodes that are not here.
    pub nodes: HashMap<i64, WayNode>,
    pub turn_bans: usize,
    /// The roads that are closed to cars.
    pub barred_ways: usize,
    /// Those of them that have other rules for certain times.
    pub barred_at_times: usize,
}

pub struct Way {
    pub id: i64,
    pub nodes: Vec<i64>,
    pub road: Road,
    /// What its tags say that the model does without.
    pub unused: Vec<&'static str>,
}

pub struct WayNode {
    pub position: Point,
    pub has_signals: bool,
    pub unused: Vec<&'static str>,
}

impl Extract {
    /// Goes through the file twice, since few of its nodes are on roads.
    pub fn read(path: &Path) -> osmpbf::Result<Self> {
        let [turn_bans, barred_ways, barred_at_times] = [0; 3].map(AtomicUsize::new);
        let mut ways = gather(path, |element| {
            if let Element::Relation(relation) = &element
                && relation.tags().any(|(key, value)| key == "type" && value.starts_with("restriction"))
            {
                turn_bans.fetch_add(1, Ordering::Relaxed);
            }
            let Element::Way(way) = element else { return None };
            way.tags().find(|&(key, _)| key == "highway")?;
            let road = Road::of(&way.tags().collect())?;
            if road.directions == [None; 2] {
                barred_ways.fetch_add(1, Ordering::Relaxed);
                let has_hours = way.tags().any(|(key, _)| key.ends_with(":conditional"));
                barred_at_times.fetch_add(has_hours.into(), Ordering::Relaxed);
                return None;
            }
            Some(Way { road, id: way.id(), nodes: way.refs().collect(), unused: unused::of_tags(way.tags()) })
        })?;
        ways.sort_by_key(|way| way.id);
        ways.dedup_by_key(|way| way.id);

        let wanted: HashSet<i64> = ways.iter().flat_map(|way| &way.nodes).copied().collect();
        let node = |id, [east, north]: [i64; 2], tags: &mut dyn Iterator<Item = (&str, &str)>| {
            let position = [east, north].map(|nanodegrees| nanodegrees as f64 / 1e9);
            let tags = wanted.contains(&id).then(|| Vec::from_iter(tags))?;
            let has_signals = tags.contains(&("highway", "traffic_signals"));
            Some((id, WayNode { position, has_signals, unused: unused::of_tags(tags.into_iter()) }))
        };
        let nodes = gather(path, |element| match element {
            Element::Node(at) => node(at.id(), [at.nano_lon(), at.nano_lat()], &mut at.tags()),
            Element::DenseNode(at) => node(at.id(), [at.nano_lon(), at.nano_lat()], &mut at.tags()),
            Element::Way(_) | Element::Relation(_) => None,
        })?;
        Ok(Self {
            ways,
            nodes: nodes.into_iter().collect(),
            turn_bans: turn_bans.into_inner(),
            barred_ways: barred_ways.into_inner(),
            barred_at_times: barred_at_times.into_inner(),
        })
    }
}

/// Unpacks the file's blocks on all cores. What is picked comes in no particular order.
fn gather<T: Send>(path: &Path, pick: impl Fn(Element) -> Option<T> + Sync) -> osmpbf::Result<Vec<T>> {
    let blocks = BlobReader::from_path(path)?.par_bridge().map(|blob| {
        Ok(match blob?.decode()? {
            BlobDecode::OsmData(block) => block.elements().filter_map(&pick).collect(),
            BlobDecode::OsmHeader(_) | BlobDecode::Unknown(_) => Vec::new(),
        })
    });
    Ok(blocks.collect::<osmpbf::Result<Vec<Vec<T>>>>()?.into_iter().flatten().collect())
}
