//! A network while a project is applied to it, and the reading of the names in a project.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashSet};

use tidewarp::{LpId, ScenarioError, Setting};
use tidewarp_assign::{AddedNode, Changes, LinkChange};
use tidewarp_import::{LinkNames, NamedLinks};
use tidewarp_report::Roads;
use tidewarp_traffic::Link;
use tidewarp_traffic::rules::{Classes, Movement, Rulebook, Rules, SignalPlan};

use super::corridor::links_along;
use super::figures::{HOUR_MS, one_of, whole_ms};
use super::splits::{Piece, Split};
use crate::guessed_units::GuessedUnits;

pub struct Editor<'a> {
    pub roads: &'a Roads,
    pub guessed: GuessedUnits,
    /// Whether the user vouches for the lengths of added links, whatever the map says.
    pub trusts_lengths: bool,
    flow_factor: f64,
    pub storage_factor: f64,
    /// The network's and then the project's, before any change.
    pub links: Vec<Link>,
    names: OnceCell<LinkNames>,
    pub added_nodes: Vec<AddedNode>,
    pub changes: Changes,
    /// The roads that it splits, until their pieces have been added; and then those, by their numbers.
    pub splits: Vec<Split>,
    pub pieces: BTreeMap<u32, Piece>,
    /// The rules once any pieces had been given their roads'.
    pub before: Option<Rules>,
    /// What the reading of its tables leaves open.
    pub doubts: RefCell<Vec<String>>,
    /// All the network's, and the links whose own may have been changed.
    rules: Rules,
    ruled: BTreeSet<u32>,
}

impl NamedLinks for Editor<'_> {
    fn count(&self) -> usize {
        self.links.len()
    }

    fn id_and_ends(&self, place: usize) -> (String, [LpId; 2]) {
        let link = &self.links[place];
        (self.link_id(link), [link.from, link.to])
    }

    fn node_id(&self, node: LpId) -> String {
        self.node_id(node)
    }
}

impl<'a> Editor<'a> {
    pub fn new(
        roads: &'a Roads,
        guessed: GuessedUnits,
        trusts_lengths: bool,
        [flow_factor, storage_factor]: [f64; 2],
    ) -> Self {
        let (links, rules) = (roads.links().collect(), roads.rules.clone());
        let (added_nodes, changes, ruled) = Default::default();
        Self {
            roads,
            guessed,
            trusts_lengths,
            flow_factor,
            storage_factor,
            links,
            names: OnceCell::new(),
            added_nodes,
            changes,
            splits: Vec::new(),
            pieces: BTreeMap::new(),
            before: None,
            doubts: RefCell::default(),
            rules,
            ruled,
        }
    }

    pub fn finish(mut self) -> Changes {
        self.rules.retain(|link| self.ruled.contains(&link));
        self.rules.tidy();
        for (&link, change) in self.changes.iter_mut().filter(|(link, _)| self.ruled.contains(link)) {
            change.rules = Some(self.rules.of_link(link).into());
        }
        self.changes
    }

    pub fn change(&mut self, link: &Link) -> &mut LinkChange {
        self.changes.entry(link.id).or_insert_with(|| LinkChange::of(link))
    }

    /// The rules, in order to change those of this link.
    pub fn rules_of(&mut self, link: &Link) -> &mut Rules {
        self.change(link);
        self.ruled.insert(link.id);
        &mut self.rules
    }

    /// Each counts as a change of the link that it belongs to.
    pub fn add_rules(&mut self, rules: Rules) {
        for link in BTreeSet::from_iter(rules.clone().links_mut().map(|link| *link)) {
            if rules.of_link(link) != Rules::default() {
                self.rules_of(&self.link(link));
            }
        }
        self.rules.extend(rules);
    }

    /// Before any table that is about rules.
    pub fn first_rules(&self) -> &Rules {
        self.before.as_ref().unwrap_or(&self.roads.rules)
    }

    pub fn link(&self, id: u32) -> Link {
        *self.links.iter().find(|link| link.id == id).expect("rules name only the network's links")
    }

    pub fn exits(&self, node: LpId) -> Vec<Link> {
        self.links.iter().copied().filter(|link| link.from == node).collect()
    }

    /// As the project has left them so far.
    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// The positions of those of a plan's movements that have the lanes of a link's main group.
    pub fn main_movements(&self, plan: &SignalPlan, link: &Link) -> Vec<usize> {
        let is_own = |movement: &Movement| movement.links[0] == link.id;
        if !plan.movements.iter().any(is_own) {
            return Vec::new();
        }
        let alone = Rules {
            classes: self.rules.classes.clone(),
            signal_plans: vec![plan.clone()],
            ..Rules::default()
        };
        let groups =
            Rulebook::new(alone).lane_groups_at(link.id, self.lanes(link), &[], plan.hours.from.into());
        let is_main = |it: &Movement| {
            let mut turns = groups.iter().filter(|group| group.follows_link).flat_map(|group| &group.turns);
            is_own(it)
                && turns
                    .any(|&(exit, classes)| exit == it.links[1] && classes.among(it.classes) != Classes::NONE)
        };
        (0..plan.movements.len()).filter(|&position| is_main(&plan.movements[position])).collect()
    }

    fn lanes(&self, link: &Link) -> f64 {
        self.changes.get(&link.id).map_or(link.lanes, |change| change.lanes).into()
    }

    /// The lanes that a signal plan gives to a link's main lane group follow the link's own.
    pub fn scale_stop_line(&mut self, link: &Link, factor: f64) {
        for plan in (0..self.rules.signal_plans.len()).filter(|_| factor != 1.0) {
            for position in self.main_movements(&self.rules.signal_plans[plan], link) {
                if let Some(lanes) = &mut self.rules.signal_plans[plan].movements[position].lanes {
                    *lanes = (*lanes * factor).clamp(0.1, 100.0);
                    self.ruled.insert(link.id);
                }
            }
        }
    }

    /// A link's part of the lanes that are stated for these. Reserved lanes keep their own, and their road has the rest.
    pub fn part_of_lanes(&self, lanes: f64, link: &Link, links: &[Link]) -> f64 {
        if self.comes_with_its_road(link, links) {
            return lanes.min(self.lanes(link));
        }
        let is_reserved_part = |it: &&Link| {
            it.from == link.from
                && self.link_id(it) == self.link_id(link)
                && self.comes_with_its_road(it, links)
        };
        let reserved: f64 = links.iter().filter(is_reserved_part).map(|it| self.lanes(it)).sum();
        (lanes - reserved).max(lanes.min(self.lanes(link)))
    }

    pub fn link_id(&self, link: &Link) -> String {
        let added = self.changes.get(&link.id).and_then(|change| change.added_as.clone());
        added.unwrap_or_else(|| self.roads.link_id(link.id))
    }

    /// Whether it is the reserved lanes of the link before it.
    pub fn is_reserved(&self, link: &Link) -> bool {
        let before = self.links.iter().take_while(|other| other.id != link.id).last();
        before.is_some_and(|it| {
            (it.from, it.to) == (link.from, link.to) && self.link_id(it) == self.link_id(link)
        })
    }

    /// Whether it is reserved lanes that these links have only as a part of their road.
    pub fn comes_with_its_road(&self, link: &Link, links: &[Link]) -> bool {
        let is_its_road = |it: &Link| {
            (it.from, it.to) == (link.from, link.to)
                && self.link_id(it) == self.link_id(link)
                && !self.is_reserved(it)
        };
        links.iter().any(|it| it.id != link.id && is_its_road(it)) && self.is_reserved(link)
    }

    pub fn added_node(&self, intersection: LpId) -> Option<&AddedNode> {
        self.added_nodes.get(intersection.checked_sub(self.roads.intersections)? as usize)
    }

    pub fn node_id(&self, intersection: LpId) -> String {
        self.added_node(intersection)
            .map_or_else(|| self.roads.intersection_name(intersection), |node| node.id.clone())
    }

    /// In the user's coordinates, which for a generated city are those of its map.
    pub fn position(&self, intersection: LpId) -> Option<[f64; 2]> {
        match self.added_node(intersection) {
            Some(node) => Some(node.position),
            None if self.roads.is_imported() => self.roads.position(intersection),
            None => Some(self.roads.location(intersection)),
        }
    }

    /// For each name in a list, one link or the two directions of a road.
    pub fn roads_named(&self, list: &Setting) -> Result<Vec<Vec<Link>>, ScenarioError> {
        let items = list.list()?;
        if items.is_empty() {
            return Err(list.error("expected a list of link ids"));
        }
        self.each_road(&items)
    }

    pub fn road_named(&self, name: &Setting) -> Result<Vec<Link>, ScenarioError> {
        Ok(self.each_road(std::slice::from_ref(name))?.concat())
    }

    fn each_road(&self, items: &[Setting]) -> Result<Vec<Vec<Link>>, ScenarioError> {
        let names = items.iter().map(Setting::identifier).collect::<Result<Vec<_>, _>>()?;
        let index = self.names.get_or_init(|| LinkNames::of(self));
        let find = |(item, name): (&Setting, String)| {
            let places = index.find(&name, self).map_err(|bad| item.error(bad))?;
            Ok(places.into_iter().map(|place| self.links[place]).collect())
        };
        items.iter().zip(names).map(find).collect()
    }

    /// A table's `links`, or those of its `street`, each once.
    pub fn links_of(&self, table: &Setting) -> Result<Vec<Link>, ScenarioError> {
        if let Some((_, true)) = one_of(table, &[("links", false), ("street", true)])? {
            return Ok(links_along(self, table)?.into_iter().map(|(link, _)| link).collect());
        }
        let (list, mut seen) = (table.get("links"), HashSet::new());
        let roads = self.roads_named(&list)?;
        match roads.iter().position(|links| !links.iter().all(|link| seen.insert(link.id))) {
            Some(place) => Err(list.list()?[place].error("this list names the link twice; expected it once")),
            None => Ok(roads.concat()),
        }
    }

    /// The same, with the pieces of a road that the project splits in place of that.
    pub fn open_links_of(&self, table: &Setting) -> Result<Vec<Link>, ScenarioError> {
        let mut seen = HashSet::new();
        let open = self.links_of(table)?.into_iter().flat_map(|link| match self.pieces_of(&link) {
            pieces if pieces.is_empty() => vec![link],
            pieces => pieces,
        });
        Ok(open.filter(|link| seen.insert(link.id)).collect())
    }

    pub fn pieces_of(&self, road: &Link) -> Vec<Link> {
        self.pieces.iter().filter(|(_, piece)| piece.of.id == road.id).map(|(&id, _)| self.link(id)).collect()
    }

    pub fn find_node(&self, id: &str) -> Option<LpId> {
        (0..self.roads.intersections + self.added_nodes.len() as u32).find(|&lp| self.node_id(lp) == id)
    }

    pub fn node(&self, setting: &Setting) -> Result<LpId, ScenarioError> {
        let id = setting.identifier()?;
        self.find_node(&id).ok_or_else(|| setting.error(format!("no node has the id {id:?}")))
    }

    /// All of them if the list is left out.
    pub fn classes(&self, list: Setting) -> Result<Classes, ScenarioError> {
        let Some(list) = list.optional() else { return Ok(Classes::ALL) };
        let class = |item: &Setting| {
            let name = item.identifier()?;
            let known = self.rules.classes.iter().position(|class| class.name.eq_ignore_ascii_case(&name));
            known.map(|class| class as u8).ok_or_else(|| {
                let names =
                    Vec::from_iter(self.rules.classes.iter().map(|class| format!("{:?}", class.name)));
                item.error(format!(
                    "no trips are of the class {name:?}; expected one of {}",
                    names.join(", ")
                ))
            })
        };
        match list.list()?.iter().map(class).collect::<Result<Classes, _>>()? {
            Classes::NONE => Err(list.error("expected a list of classes")),
            classes => Ok(classes),
        }
    }

    /// For a capacity in vehicles an hour, of the whole population.
    pub fn headway_ms(&self, capacity: f64) -> u32 {
        whole_ms(HOUR_MS / (capacity * self.flow_factor))
    }
}
