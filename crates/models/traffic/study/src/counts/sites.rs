//! Which links a count was made on: by an id, by their nodes, by a direction, or by several of these.

use std::collections::HashMap;

use tidewarp_import::{BadName, InputError};
use tidewarp_report::Roads;
use tidewarp_traffic::Link;

use super::file::Row;
use crate::names::links_named;

const BOTH_WAYS: [&str; 7] = ["both", "all", "total", "twoway", "2way", "bothways", "combined"];
/// A road that runs more than 60 degrees off a direction may be signed either way.
const LEAST_COSINE: f64 = 0.5;
const NODES_FIX: &str = "give the nodes that the vehicles drove from and to, as from_node_id and to_node_id";

pub struct Sites<'a> {
    roads: &'a Roads,
    by_id: HashMap<String, Result<Vec<Link>, BadName>>,
    by_ends: HashMap<[Option<String>; 2], Vec<Link>>,
}

impl<'a> Sites<'a> {
    pub fn of(rows: &[Row], roads: &'a Roads) -> Self {
        let unnamed = rows.iter().filter(|row| row.link_id.is_none());
        let mut by_ends: HashMap<_, Vec<Link>> = unnamed.map(|row| (row.ends.clone(), Vec::new())).collect();
        if !by_ends.is_empty() {
            for link in roads.links() {
                by_ends.entry(ends_of(&link, roads)).and_modify(|links| links.push(link));
            }
        }
        Self { roads, by_id: links_named(roads, rows.iter().filter_map(|row| row.link_id.clone())), by_ends }
    }

    /// A name for the report, and the links.
    pub fn find(&self, row: &Row) -> Result<(String, Vec<u32>), InputError> {
        let road = match &row.link_id {
            Some(id) => {
                self.by_id[id].as_ref().map_err(|bad| row.place.clone().error(bad, "correct the link_id"))?
            }
            None => &self.by_ends[&row.ends],
        };
        let mut links = road.clone();
        let fits = |link: &Link| {
            row.ends
                .iter()
                .zip(ends_of(link, self.roads))
                .all(|(given, own)| given.is_none() || *given == own)
        };
        links.retain(fits);
        let Some(&first) = links.first() else {
            let [from, to] = row.ends.each_ref().map(|end| end.as_deref().unwrap_or("?"));
            let link = row.link_id.as_ref().map(|id| format!(" `{id}`")).unwrap_or_default();
            return Err(row
                .place
                .clone()
                .error(format!("no link{link} runs from {from} to {to}"), NODES_FIX));
        };
        let direction = row.direction.as_ref().map(|text| text.to_lowercase().replace([' ', '-', '_'], ""));
        match direction.as_deref() {
            Some(both) if BOTH_WAYS.contains(&both) => links = self.either_way(&first, row, road),
            // The nodes only name the road then.
            Some("ba") if row.ends != [None, None] => {
                links = self.either_way(&first, row, road);
                links.retain(|link| link.from != first.from);
            }
            Some(direction) => {
                let heads = |link: &Link| self.cosine(link, direction).is_some_and(|it| it > LEAST_COSINE);
                if links.iter().any(|link| link.from != first.from) {
                    links.retain(heads);
                } else if heads(&Link { from: first.to, to: first.from, ..first }) {
                    let problem =
                        format!("the direction `{direction}` is against that of the link or its nodes");
                    return Err(row.place.clone().error(problem, format!("{NODES_FIX}, and no direction")));
                }
            }
            None => {}
        }
        let Some(link) = links.first() else {
            let problem =
                format!("cannot tell which way the direction `{}` is", direction.unwrap_or_default());
            return Err(row.place.clone().error(problem, NODES_FIX));
        };
        let name = row.link_id.clone().filter(|_| links.len() == road.len()).unwrap_or_else(|| {
            let name = self.roads.link_name(link);
            format!("{} from {} to {}", name.id, name.from, name.to)
        });
        Ok((name, links.iter().map(|link| link.id).collect()))
    }

    /// A road's links, with those for the way back, which may have ids of their own.
    fn either_way(&self, link: &Link, row: &Row, road: &[Link]) -> Vec<Link> {
        if row.link_id.is_some() && road.iter().any(|other| other.from != link.from) {
            return road.into();
        }
        let back = self.roads.links().filter(|other| (other.from, other.to) == (link.to, link.from));
        road.iter().copied().chain(back.filter(|_| link.from != link.to)).collect()
    }

    /// Of the angle between a link and a direction such as `nb` or `southwest`.
    fn cosine(&self, link: &Link, direction: &str) -> Option<f64> {
        let letters = [("north", "n"), ("south", "s"), ("east", "e"), ("west", "w"), ("bound", "b")]
            .iter()
            .fold(direction.to_owned(), |text, (word, letter)| text.replace(word, letter));
        let points = ["e", "ne", "n", "nw", "w", "sw", "s", "se"];
        let eighths = points.iter().position(|point| *point == letters.trim_end_matches('b'))?;
        // Nodes that have no coordinates are only laid out in a diagram.
        let [from, to] =
            [link.from, link.to].map(|end| self.roads.position(end).map(|_| self.roads.location(end)));
        let bearing = f64::atan2(to?[1] - from?[1], to?[0] - from?[0]);
        Some((bearing - eighths as f64 * std::f64::consts::FRAC_PI_4).cos())
    }
}

fn ends_of(link: &Link, roads: &Roads) -> [Option<String>; 2] {
    [link.from, link.to].map(|end| Some(roads.intersection_name(end)))
}
