//! A link that is closed, and added again in pieces that meet at new nodes. It is the same road, so the pieces get all that it had.

use std::collections::BTreeSet;

use tidewarp::{LpId, ScenarioError, Setting};
use tidewarp_traffic::rules::{Ban, Classes, Hours, Movement, Narrows, Penalty, Rules, Toll, Variation};
use tidewarp_traffic::{Incident, Link};

use super::editor::Editor;
use super::figures::{hours, length};
use super::signals::as_plan;

/// The part of a link's length by which its pieces may miss it, since they are measured on a map.
const LENGTH_TOLERANCE: f64 = 0.1;
/// Within this part, it goes without saying that they are its pieces.
const EXACT: f64 = 0.01;
/// Bounds the search among many new nodes that are all joined to each other.
const MOST_STEPS: usize = 100_000;

pub struct Split {
    /// The link's general lanes, and then any that are reserved.
    pub parts: Vec<Link>,
    /// In the order in which they are driven.
    pieces: Vec<Added>,
}

/// One direction of an `[[add]]`.
#[derive(Clone, PartialEq)]
struct Added {
    id: String,
    ends: [LpId; 2],
    length_m: f64,
}

/// An added link that is a piece of one of the network's.
#[derive(Clone, Copy)]
pub struct Piece {
    pub of: Link,
    pub states_capacity: bool,
}

impl Split {
    pub fn has(&self, id: &str, ends: [LpId; 2]) -> bool {
        self.pieces.iter().any(|piece| piece.id == id && piece.ends == ends)
    }
}

/// Looks ahead, so that pieces can be added with their road's lanes. A faulty table is refused when its turn comes.
pub fn find(editor: &mut Editor, root: &Setting) -> Result<(), ScenarioError> {
    let mut added =
        Vec::from_iter(root.get("add").list()?.iter().filter_map(|it| directions(editor, it)).flatten());
    let mut closed = Vec::new();
    for table in root.get("close").list()? {
        if !added.is_empty()
            && hours(&table) == Ok(Hours::ALWAYS)
            && table.get("lift").or(false).flag() == Ok(false)
        {
            closed.extend(editor.links_of(&table).unwrap_or_default());
        }
    }
    closed.sort_by_key(|link| link.id);
    closed.dedup_by_key(|link| link.id);
    let is_beside = |one: &Link, next: &Link| next.id == one.id + 1 && editor.is_reserved(next);
    let (mut roads, mut doubts) = (Vec::from_iter(closed.chunk_by(is_beside)), BTreeSet::new());
    let miss = |parts: &[Link], pieces: &[Added]| {
        (pieces.iter().map(|it| it.length_m).sum::<f64>() / f64::from(parts[0].length_m) - 1.0).abs()
    };
    loop {
        let ways = roads.iter().enumerate().flat_map(|(place, parts)| {
            ways_along(editor, &parts[0], &added).into_iter().map(move |way| (miss(parts, &way), place, way))
        });
        let Some((miss, place, pieces)) = ways.min_by(|one, other| one.0.total_cmp(&other.0)) else { break };
        let parts = roads.remove(place).to_vec();
        let names =
            Vec::from_iter(BTreeSet::from_iter(pieces.iter().map(|it| format!("`{}`", it.id)))).join(", ");
        let (id, percent) = (editor.link_id(&parts[0]), 100.0 * miss);
        if miss > LENGTH_TOLERANCE {
            let is_ruled = |link: &Link| link.signal.is_some() || bear_on(editor.rules(), link.id);
            doubts.extend(parts.iter().any(is_ruled).then(|| {
                format!(
                    "The added links {names} join the ends of `{id}`, but their length differs by {percent:.0}%. So they are a new \
                     road, with none of its bans, tolls, hours or signals."
                )
            }));
            continue;
        }
        doubts.extend((miss > EXACT).then(|| {
            format!(
                "The added links {names} are taken for the pieces of `{id}`, and get its rules, though their length differs by {percent:.0}%."
            )
        }));
        added.retain(|link| !pieces.contains(link));
        editor.splits.push(Split { parts, pieces });
    }
    editor.doubts.get_mut().extend(doubts);
    Ok(())
}

fn directions(editor: &Editor, table: &Setting) -> Option<Vec<Added>> {
    let (id, (_, length_m)) = (table.get("id").identifier().ok()?, length(table).ok()??);
    let [from, to] = [editor.node(&table.get("from")).ok()?, editor.node(&table.get("to")).ok()?];
    let count = if table.get("two_way").or(false).flag().ok()? { 2 } else { 1 };
    let each = [[from, to], [to, from]].into_iter().take(count);
    Some(each.map(|ends| Added { id: id.clone(), ends, length_m }).collect())
}

/// Each way from a link's start to its end that passes new nodes, and no others.
fn ways_along(editor: &Editor, link: &Link, added: &[Added]) -> Vec<Vec<Added>> {
    let is_new = |node| editor.added_node(node).is_some();
    let first = added.iter().rev().filter(|it| it.ends[0] == link.from && is_new(it.ends[1]));
    let (mut begun, mut ways) = (Vec::from_iter(first.map(|it| vec![it.clone()])), Vec::new());
    for _ in 0..MOST_STEPS {
        let Some(way) = begun.pop() else { break };
        let at = way[way.len() - 1].ends[1];
        if at == link.to {
            ways.push(way);
        } else if is_new(at) && way.iter().all(|it| it.ends[0] != at) {
            let onward = added.iter().rev().filter(|it| it.ends[0] == at);
            begun.extend(onward.map(|it| [&way[..], std::slice::from_ref(it)].concat()));
        }
    }
    ways
}

/// A price or a turn cannot just be repeated on each piece, so its table must name them.
pub fn refuse_whole_roads(editor: &Editor, table: &Setting) -> Result<(), ScenarioError> {
    for road in if editor.pieces.is_empty() { Vec::new() } else { editor.links_of(table).unwrap_or_default() }
    {
        let pieces =
            Vec::from_iter(editor.pieces_of(&road).iter().map(|it| format!("{:?}", editor.link_id(it))));
        if !pieces.is_empty() {
            let (id, pieces) = (editor.link_id(&road), pieces.join(", "));
            return Err(table.error(format!(
                "the project splits {id:?}; expected `links` with its pieces in its place: {pieces}"
            )));
        }
    }
    Ok(())
}

fn bear_on(rules: &Rules, link: u32) -> bool {
    rules.turns().any(|turn| turn.contains(&link))
        || rules.tolls.iter().any(|it| it.link == link)
        || rules.variations.iter().any(|it| it.link == link)
}

/// Gives the pieces their roads' rules, and their places in the rules of other links. `incidents` are the scenario's.
pub fn hand_on(editor: &mut Editor, incidents: &[Setting]) -> Result<(), ScenarioError> {
    for Split { parts, pieces } in std::mem::take(&mut editor.splits) {
        for road in parts {
            let link_of = |piece: &Added| {
                let is_it = |link: &&Link| {
                    editor.pieces.get(&link.id).is_some_and(|it| it.of.id == road.id)
                        && [link.from, link.to] == piece.ends
                };
                *editor.links.iter().find(is_it).expect("each piece has been added")
            };
            let pieces = Vec::from_iter(pieces.iter().map(link_of));
            let ids = Vec::from_iter(pieces.iter().map(|piece| piece.id));
            let mut rules = copies(editor.rules(), road.id, &ids);
            let (last, exits) = (&pieces[pieces.len() - 1], editor.exits(road.to));
            rules.signal_plans.extend(road.signal.map(|signal| as_plan(signal, last, &exits)));
            // A circle covers whatever lies in it, added or not.
            for table in incidents.iter().filter(|table| table.get("links").optional().is_some()) {
                let Incident { from, to, capacity } = Incident::read(table)?;
                if editor.roads_named(&table.get("links"))?.concat().iter().any(|link| link.id == road.id) {
                    let [from, to] = [from, to].map(|time| time.min(u32::MAX.into()) as u32);
                    let on = |&link| Variation { capacity, ..Variation::of(link, Hours { from, to }) };
                    rules.variations.extend(ids.iter().map(on));
                }
            }
            editor.add_rules(rules);
            relight(editor, &road, &ids);
        }
    }
    editor.before = Some(editor.rules().clone()).filter(|_| !editor.pieces.is_empty());
    Ok(())
}

/// These links, with the pieces in the place of their road. A turn begins on the last piece, and ends on the first.
fn through(links: &[u32], road: u32, pieces: &[u32]) -> Vec<u32> {
    let stands_for = |(place, link): (usize, &u32)| match place {
        _ if *link != road => vec![*link],
        0 => vec![pieces[pieces.len() - 1]],
        _ if place + 1 == links.len() => vec![pieces[0]],
        _ => pieces.to_vec(),
    };
    links.iter().enumerate().flat_map(stands_for).collect()
}

/// All the new rules but the movements of signals.
fn copies(rules: &Rules, road: u32, pieces: &[u32]) -> Rules {
    let turn = |links: &[u32; 2]| {
        links.contains(&road).then(|| through(links, road, pieces)).map(|turn| [turn[0], turn[1]])
    };
    let mut new = Rules::default();
    for ban in rules.bans.iter().filter(|ban| ban.links.contains(&road)) {
        let runs = match ban.links.len() {
            1 => Vec::from_iter(pieces.iter().map(|&piece| vec![piece])),
            _ => vec![through(&ban.links, road, pieces)],
        };
        new.bans.extend(runs.into_iter().map(|links| Ban { links, ..*ban }));
    }
    new.penalties
        .extend(rules.penalties.iter().filter_map(|it| Some(Penalty { links: turn(&it.links)?, ..*it })));
    // Whoever drives any of the road pays once.
    for toll in rules.tolls.iter().filter(|toll| toll.link == road) {
        let paid_turns = toll.paid_turns.iter().filter_map(turn).collect();
        new.tolls.push(Toll { link: pieces[0], paid_turns, ..*toll });
        let later =
            pieces.windows(2).map(|it| Toll { link: it[1], paid_turns: vec![[it[0], it[1]]], ..*toll });
        new.tolls.extend(later);
    }
    for variation in rules.variations.iter().filter(|it| it.link == road) {
        new.variations.extend(pieces.iter().map(|&link| Variation { link, ..*variation }));
    }
    let own = rules.narrows.iter().filter(|it| it.link == road);
    new.narrows.extend(own.map(|it| Narrows { link: pieces[pieces.len() - 1], ..*it }));
    new
}

/// Puts the pieces into the signal plans at the road's ends, and into the turns that are paid for after it.
fn relight(editor: &mut Editor, road: &Link, pieces: &[u32]) {
    let (first, last) = (pieces[0], pieces[pieces.len() - 1]);
    for exit in editor.exits(road.to) {
        if editor.rules().tolls.iter().any(|toll| toll.paid_turns.contains(&[road.id, exit.id])) {
            let tolls = editor.rules_of(&exit).tolls.iter_mut();
            let paid = tolls.filter(|toll| toll.paid_turns.contains(&[road.id, exit.id]));
            paid.for_each(|toll| toll.paid_turns.push([last, exit.id]));
        }
    }
    let piece = editor.link(last);
    for plan in &mut editor.rules_of(&piece).signal_plans {
        let own = plan.movements.iter().filter(|it| it.links[0] == road.id);
        let copies = Vec::from_iter(own.map(|it| Movement { links: [last, it.links[1]], ..it.clone() }));
        plan.movements.extend(copies);
    }
    let movements = editor.rules().signal_plans.iter().flat_map(|plan| &plan.movements);
    for from in BTreeSet::from_iter(movements.filter(|it| it.links[1] == road.id).map(|it| it.links[0])) {
        let approach = editor.link(from);
        let movements =
            editor.rules_of(&approach).signal_plans.iter_mut().flat_map(|plan| &mut plan.movements);
        movements.filter(|it| it.links == [from, road.id]).for_each(|it| it.links[1] = first);
        // A turn that is neither lit nor banned would be given lanes of its own.
        let ban = Ban { links: vec![from, road.id], classes: Classes::ALL, hours: Hours::ALWAYS };
        editor.rules_of(road).bans.push(ban);
    }
}
