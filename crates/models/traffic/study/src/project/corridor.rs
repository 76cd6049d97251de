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
const MOST_SUGGESTED: usize = 6;

struct Street<'a> {
    editor: &'a Editor<'a>,
    name: String,
    links: Vec<Link>,
    nodes: BTreeSet<LpId>,
    /// In a unit of the map.
    metres: f64,
}

pub fn links_along(editor: &Editor, table: &Setting) -> Result<Vec<Link>, ScenarioError> {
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
    let no_way = |[from, to]: [usize; 2], advice: &str| {
        ends.error(format!(
            "no way along {} leads from {:?} to {:?}; {advice}",
            street.name, ids[from], ids[to]
        ))
    };
    let other_names = "if it changes its name on the way, give `street` a list of its names";
    let mut links = street.way([&one, &other]).ok_or_else(|| no_way([0, 1], other_names))?;
    if !table.get("one_way").or(false).flag()? {
        let advice = format!("set one_way = true for the other direction alone; or {other_names}");
        links.extend(street.way([&other, &one]).ok_or_else(|| no_way([1, 0], &advice))?);
    }
    let mut seen = BTreeSet::new();
    links.retain(|link| seen.insert(link.id));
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
        editor.links.iter().copied().filter(is_meant).collect()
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
            return match self.nodes.iter().any(|&own| self.metres_apart(own, node) <= FURTHEST.0) {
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

    /// The shortest along the street, from near one end to near the other.
    fn way(&self, ends: [&[LpId]; 2]) -> Option<Vec<Link>> {
        let offset = |node, end: &[LpId]| {
            end.iter().map(|&it| self.metres_apart(node, it)).fold(f64::INFINITY, f64::min)
        };
        let furthest = FURTHEST.0.min(FURTHEST.1 * offset(ends[0][0], ends[1]));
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
                    Some(offset(node, end)).filter(|&metres| metres <= furthest && metres.is_finite());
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
