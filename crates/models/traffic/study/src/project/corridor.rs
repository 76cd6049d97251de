//! The links of a `street` between two `ends`.

use std::collections::{BTreeMap, BTreeSet};

use petgraph::algo::astar;
use petgraph::graph::DiGraph;
use tidewarp::{LpId, ScenarioError, Setting};
use tidewarp_traffic::Link;

use super::editor::Editor;

/// The other carriageway of a divided road has nodes of its own. They may lie this far from an end, or this share of the
/// way between the ends if that is less.
const FURTHEST: (f64, f64) = (500.0, 0.25);
/// A metre from an end weighs as much as so many along the street, so that a way reaches as near to its ends as it can.
const WEIGHT_OF_AN_OFFSET: f64 = 4.0;
/// A way that stops further from its end than this is warned of.
const WIDEST_ROAD_M: f64 = 100.0;
const MOST_SUGGESTED: usize = 6;

struct Street<'a> {
    editor: &'a Editor<'a>,
    name: String,
    links: Vec<Link>,
    nodes: BTreeSet<LpId>,
    /// In a unit of the map.
    metres: f64,
}

/// Each with its share of the length of its direction.
pub fn links_along(editor: &Editor, table: &Setting) -> Result<Vec<(Link, f64)>, ScenarioError> {
    let (street, ends) = (Street::named(editor, &table.get("street"))?, table.get("ends"));
    let [one, other] = &ends.list()?[..] else {
        return Err(
            ends.error("expected two ends, each a node's id or the name of a street that meets this one")
        );
    };
    let (ids, [one, other]) =
        ([one.identifier()?, other.identifier()?], [street.end(one)?, street.end(other)?]);
    if one.iter().any(|node| other.contains(node)) {
        return Err(ends.error("both ends are the same place"));
    }
    let (nodes, directions) = ([&one[..], &other[..]], [[0, 1], [1, 0]]);
    let furthest = FURTHEST.0.min(FURTHEST.1 * street.offset(one[0], &other));
    let ways = |furthest| directions.map(|ends| street.way(ends.map(|end| nodes[end]), furthest));
    // Each way's first and last node, with the end that it is for.
    let tips = |(way, [from, to]): (&Option<Vec<Link>>, [usize; 2])| {
        Vec::from_iter(way.iter().flat_map(|way| [(way[0].from, from), (way[way.len() - 1].to, to)]))
    };
    // Only the other carriageway may stop short of an end.
    let near = ways(furthest);
    let near_tips = Vec::from_iter(near.iter().zip(directions).flat_map(tips));
    let is_reached = |end: usize| near_tips.iter().any(|(tip, _)| nodes[end].contains(tip));
    let ways = if is_reached(0) && is_reached(1) { near } else { ways(0.0) };

    let (mut links, mut seen) = (Vec::new(), BTreeSet::new());
    let wanted = if table.get("one_way").or(false).flag()? { 1 } else { 2 };
    for (way, [from, to]) in ways.iter().zip(directions).take(wanted) {
        let course = format!("along {} from {:?} to {:?}", street.name, ids[from], ids[to]);
        for (tip, end) in tips((way, [from, to])) {
            let metres = street.offset(tip, nodes[end]);
            editor.doubts.borrow_mut().extend((metres > WIDEST_ROAD_M).then(|| {
                let (tip, end) = (editor.node_id(tip), &ids[end]);
                format!(
                    "The way {course} has the node {tip:?} for an end, {metres:.0} m from {end:?}. If that is wrong, give each \
                     direction a table of its own, with one_way = true."
                )
            }));
        }
        let way = way.as_ref().ok_or_else(|| {
            let alone = if from == 1 { "set one_way = true for the other direction alone; or " } else { "" };
            ends.error(format!(
                "there is no way {course}; {alone}if it changes its name on the way, give `street` a list of its names"
            ))
        })?;
        // Reserved lanes follow their road, and add nothing to the length.
        let roads = way.chunk_by(|one, next| one.from == next.from);
        let metres: f64 = roads.map(|road| f64::from(road[0].length_m)).sum();
        let own = way.iter().filter(|link| seen.insert(link.id));
        links.extend(own.map(|&link| (link, f64::from(link.length_m) / metres.max(f64::MIN_POSITIVE))));
    }
    Ok(links)
}

fn plain(name: &str) -> String {
    name.trim().to_lowercase()
}

impl<'a> Street<'a> {
    fn named(editor: &'a Editor<'a>, setting: &Setting) -> Result<Self, ScenarioError> {
        let items = if setting.identifier().is_ok() { vec![setting.clone()] } else { setting.list()? };
        let (mut links, mut names) = (Vec::new(), Vec::new());
        for item in &items {
            let name = item.identifier()?;
            let own = Self::links_called(editor, &name);
            if own.is_empty() {
                return Err(item.error(format!("no street is called {name:?}{}", suggestions(editor, &name))));
            }
            links.extend(own);
            names.push(format!("{name:?}"));
        }
        if links.is_empty() {
            return Err(setting.error("expected the name of a street, or a list of its names"));
        }
        let ratios = links
            .iter()
            .filter_map(|link| Some(f64::from(link.length_m) / apart(editor, link.from, link.to)?));
        let mut ratios = Vec::from_iter(ratios.filter(|ratio| ratio.is_normal()));
        ratios.sort_by(f64::total_cmp);
        let (nodes, metres) = (
            links.iter().flat_map(|link| [link.from, link.to]).collect(),
            ratios.get(ratios.len() / 2).copied().unwrap_or(1.0),
        );
        Ok(Self { editor, name: names.join(" and "), links, nodes, metres })
    }

    fn links_called(editor: &Editor, name: &str) -> Vec<Link> {
        let name = plain(name);
        let is_meant = |link: &Link| !name.is_empty() && plain(editor.roads.street(link.id)) == name;
        // Reserved lanes have the id and the ends of their road, but a name of their own.
        let mut ids = BTreeMap::<_, Vec<String>>::new();
        for road in editor.links.iter().filter(|link| is_meant(link)) {
            ids.entry([road.from, road.to]).or_default().push(editor.link_id(road));
        }
        let is_part = |link: &Link| {
            ids.get(&[link.from, link.to]).is_some_and(|ids| ids.contains(&editor.link_id(link)))
        };
        editor.links.iter().copied().filter(is_part).collect()
    }

    /// Infinite if the map does not say.
    fn metres_apart(&self, one: LpId, other: LpId) -> f64 {
        if one == other {
            0.0
        } else {
            apart(self.editor, one, other).map_or(f64::INFINITY, |it| it * self.metres)
        }
    }

    /// A node, or those at which another street meets this one.
    fn end(&self, setting: &Setting) -> Result<Vec<LpId>, ScenarioError> {
        let id = setting.identifier()?;
        if let Some(node) = self.editor.find_node(&id) {
            return match self.nodes.contains(&node) {
                true => Ok(vec![node]),
                false => Err(setting.error(format!("the node {id:?} is not on {}", self.name))),
            };
        }
        let across = Self::links_called(self.editor, &id);
        if across.is_empty() {
            return Err(
                setting.error(format!("no node or street is called {id:?}{}", suggestions(self.editor, &id)))
            );
        }
        let shared =
            across.iter().flat_map(|link| [link.from, link.to]).filter(|node| self.nodes.contains(node));
        let nodes = Vec::from_iter(BTreeSet::from_iter(shared));
        let Some(&first) = nodes.first() else {
            return Err(setting.error(format!("{id:?} has no node on {}; expected a node's id", self.name)));
        };
        if let Some(&far) = nodes.iter().find(|&&node| self.metres_apart(first, node) > FURTHEST.0) {
            let [first, far] = [first, far].map(|node| self.editor.node_id(node));
            return Err(setting.error(format!(
                "{id:?} meets {} in several places, such as the nodes {first:?} and {far:?}; expected a node's id",
                self.name
            )));
        }
        Ok(nodes)
    }

    fn offset(&self, node: LpId, end: &[LpId]) -> f64 {
        end.iter().map(|&it| self.metres_apart(node, it)).fold(f64::INFINITY, f64::min)
    }

    /// The shortest along the street, from within so many metres of one end to as near the other.
    fn way(&self, ends: [&[LpId]; 2], furthest: f64) -> Option<Vec<Link>> {
        let mut shortest = BTreeMap::<_, &Link>::new();
        for link in &self.links {
            let known = shortest.entry([link.from, link.to]).or_insert(link);
            *known = if link.length_m < known.length_m { link } else { *known };
        }
        let mut edges =
            Vec::from_iter(shortest.values().map(|link| (link.from, link.to, link.length_m.into())));
        // Two more nodes stand for the ends.
        let [start, goal] = [1, 2].map(|after| self.nodes.last().map_or(0, |last| last + after));
        for &node in &self.nodes {
            for ([from, to], end) in [[start, node], [node, goal]].into_iter().zip(ends) {
                let metres =
                    Some(self.offset(node, end)).filter(|&metres| metres <= furthest && metres.is_finite());
                edges.extend(metres.map(|metres| (from, to, WEIGHT_OF_AN_OFFSET * metres)));
            }
        }
        let graph = DiGraph::<(), f64>::from_edges(edges.into_iter().chain([(goal, goal, 0.0)]));
        let (_, nodes) =
            astar(&graph, start.into(), |node| node == goal.into(), |edge| *edge.weight(), |_| 0.0)?;
        let nodes = Vec::from_iter(nodes.into_iter().map(|node| node.index() as LpId));
        // Reserved lanes have the id and the ends of their road.
        let road = |ends: &[LpId]| {
            let id = self.editor.link_id(shortest[&[ends[0], ends[1]]]);
            let is_part = |link: &Link| [link.from, link.to] == ends && self.editor.link_id(link) == id;
            Vec::from_iter(self.links.iter().copied().filter(is_part))
        };
        Some(Vec::from_iter(nodes[1..nodes.len() - 1].windows(2).flat_map(road)))
            .filter(|links| !links.is_empty())
    }
}

/// On the flat map, if the user placed both.
fn apart(editor: &Editor, one: LpId, other: LpId) -> Option<f64> {
    editor.position(one).and(editor.position(other))?;
    let is_own = |node: &LpId| *node < editor.roads.intersections;
    let [one, other] =
        [one, other].map(|node| Some(node).filter(is_own).map(|node| editor.roads.location(node)));
    let [east, north] = [one?[0] - other?[0], one?[1] - other?[1]];
    Some((east * east + north * north).sqrt())
}

/// Names that share the longest word of one that is not known.
fn suggestions(editor: &Editor, name: &str) -> String {
    let all = BTreeSet::from_iter(
        editor.links.iter().map(|link| editor.roads.street(link.id)).filter(|it| !it.is_empty()),
    );
    let name = plain(name);
    let word = name
        .split(|letter: char| !letter.is_alphanumeric())
        .rev()
        .max_by_key(|word| word.len())
        .unwrap_or_default();
    let alike = all.iter().filter(|own| plain(own).contains(word)).take(MOST_SUGGESTED);
    match Vec::from_iter(alike.map(|own| format!("{own:?}"))) {
        _ if all.is_empty() => "; the network's links have no names".into(),
        alike if alike.is_empty() => "; links.csv has their names".into(),
        alike => format!("; there are {}", alike.join(", ")),
    }
}
