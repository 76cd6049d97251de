//! Which links a count was made on: by an id, by their nodes, by a direction, or by several of these.

use std::collections::{BTreeSet, HashMap, HashSet};

use tidewarp::LpId;
use tidewarp_import::{BadName, InputError, Place};
use tidewarp_report::Roads;
use tidewarp_traffic::Link;

use super::directions::{AGAINST, ALONG, direction_of, eighths, is_surely_one_way, is_whole_road, one_way};
use super::file::Row;
use crate::names::links_named;

/// A road that runs more than 60 degrees off a direction may be signed either way.
const LEAST_COSINE: f64 = 0.5;
const NODES_FIX: &str = "give the nodes that the vehicles drove from and to, as from_node_id and to_node_id";

pub struct Sites<'a> {
    roads: &'a Roads,
    by_id: HashMap<String, Result<Vec<Link>, BadName>>,
    by_ends: HashMap<Ends, Vec<Link>>,
    /// The single directions that the rows give for each id and pair of nodes.
    directions: HashMap<(Option<String>, Ends), HashSet<String>>,
    /// By the ends of the links whose rows have a direction.
    ways_back: HashMap<[LpId; 2], Vec<Link>>,
    /// The directions that some link has while its way back has another.
    opposed: HashSet<String>,
}

type Ends = [Option<String>; 2];

/// The links that each of these names: by an id, by their nodes, or by both.
pub fn links_at(
    sites: impl Iterator<Item = (Place, Option<String>, Ends)>,
    roads: &Roads,
) -> Vec<Result<Vec<Link>, InputError>> {
    let rows = Vec::from_iter(sites.map(|(place, id, ends)| Row::at(place, id, ends)));
    let sites = Sites::of(&rows, roads);
    rows.iter().map(|row| Ok(sites.find(row)?.1)).collect()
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
        let mut directions = HashMap::<_, HashSet<_>>::new();
        for row in rows {
            directions.entry((row.link_id.clone(), row.ends.clone())).or_default().extend(one_way(row));
        }
        let by_id = links_named(roads, rows.iter().filter_map(|row| row.link_id.clone()));
        let (ways_back, opposed) = Default::default();
        let mut sites = Self { roads, directions, by_id, by_ends, ways_back, opposed };
        let mut labels = HashMap::<_, HashSet<_>>::new();
        for row in rows.iter().filter(|row| row.direction.is_some()) {
            if let Ok((_, links)) = sites.named(row) {
                labels.entry([links[0].from, links[0].to]).or_default().extend(one_way(row));
            }
        }
        for link in
            roads.links().filter(|link| link.from != link.to && labels.contains_key(&[link.to, link.from]))
        {
            sites.ways_back.entry([link.to, link.from]).or_default().push(link);
        }
        for (&[from, to], own) in &labels {
            let others =
                labels.get(&[to, from]).filter(|others| !others.is_empty() && others.is_disjoint(own));
            sites.opposed.extend(own.iter().filter(|_| others.is_some()).cloned());
        }
        sites
    }

    /// The links of a row's id, or else of its nodes; and those of them that fit its nodes, of which there are some.
    fn named(&self, row: &Row) -> Result<(&[Link], Vec<Link>), InputError> {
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
        if links.is_empty() {
            let [from, to] = row.ends.each_ref().map(|end| end.as_deref().unwrap_or("?"));
            let link = row.link_id.as_ref().map(|id| format!(" `{id}`")).unwrap_or_default();
            return Err(row
                .place
                .clone()
                .error(format!("no link{link} runs from {from} to {to}"), NODES_FIX));
        }
        Ok((road, links))
    }

    /// A name for the report, and the links.
    pub fn find(&self, row: &Row) -> Result<(String, Vec<Link>), InputError> {
        let (road, mut links) = self.named(row)?;
        let (first, direction) = (links[0], direction_of(row));
        match direction.as_deref() {
            Some(both) if is_whole_road(both) => links = self.either_way(&first, row, road),
            // The nodes only name the road then.
            Some(along) if ALONG.contains(&along) && row.ends != [None, None] => {}
            Some(back) if AGAINST.contains(&back) && row.ends != [None, None] => {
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
                } else if !heads(&first)
                    && self.directions[&(row.link_id.clone(), row.ends.clone())].len() > 1
                {
                    // One link has one direction, so some of these rows are for another.
                    links.clear();
                } else if self.ways_back.contains_key(&[first.from, first.to])
                    && !is_surely_one_way(direction)
                    && one_way(row).is_none_or(|own| !self.opposed.contains(&own))
                {
                    let given = row.direction.as_deref().unwrap_or_default();
                    let problem = format!("cannot tell whether the direction `{given}` is one way or both");
                    let fix = "write `both`, or leave it blank if only the link's own direction was counted";
                    return Err(row.place.clone().error(problem, fix));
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
        Ok((name, links))
    }

    /// Those of a screenline's links that a row for all of it counts. `members` are the rows that name them.
    pub fn across(&self, row: &Row, members: &[(&Row, &Vec<Link>)]) -> Result<Vec<u32>, InputError> {
        let (wanted, mut links) = (one_way(row), BTreeSet::new());
        let stated = BTreeSet::from_iter(members.iter().filter_map(|(member, _)| one_way(member)));
        for (member, link) in
            members.iter().flat_map(|&(member, links)| links.iter().map(move |link| (member, link)))
        {
            let is_counted = match (&wanted, one_way(member)) {
                (None, _) => true,
                (Some(wanted), Some(own))
                    if stated.contains(wanted) && (own == *wanted || stated.len() == 2) =>
                {
                    own == *wanted
                }
                (Some(wanted), _) => {
                    let problem = || {
                        format!(
                            "cannot tell whether link `{}` crosses the screenline in this direction",
                            self.roads.link_name(link).id
                        )
                    };
                    let fix = "give each of its links' rows one of the screenline's two directions";
                    let cosine = self.cosine(link, wanted).filter(|it| it.abs() > LEAST_COSINE);
                    cosine.ok_or_else(|| row.place.clone().error(problem(), fix))? > 0.0
                }
            };
            links.extend(is_counted.then_some(link.id));
        }
        Ok(links.into_iter().collect())
    }

    /// A road's links, with those for the way back, which may have ids of their own.
    fn either_way(&self, link: &Link, row: &Row, road: &[Link]) -> Vec<Link> {
        if row.link_id.is_some() && road.iter().any(|other| other.from != link.from) {
            return road.into();
        }
        road.iter().chain(self.ways_back.get(&[link.from, link.to]).into_iter().flatten()).copied().collect()
    }

    /// Of the angle between a link and a direction such as `nb` or `southwest`.
    fn cosine(&self, link: &Link, direction: &str) -> Option<f64> {
        let eighths = eighths(direction)?;
        // Nodes that have no coordinates are only laid out in a diagram.
        let [from, to] =
            [link.from, link.to].map(|end| self.roads.position(end).map(|_| self.roads.location(end)));
        let bearing = f64::atan2(to?[1] - from?[1], to?[0] - from?[0]);
        Some((bearing - eighths as f64 * std::f64::consts::FRAC_PI_4).cos())
    }
}

fn ends_of(link: &Link, roads: &Roads) -> Ends {
    [link.from, link.to].map(|end| Some(roads.intersection_name(end)))
}
