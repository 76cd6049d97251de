//! Links that a project adds in the middle of a toll road. Unless they are pieces of it, its charge is due again after them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewarp::LpId;
use tidewarp_traffic::Link;
use tidewarp_traffic::rules::Toll;

use super::editor::Editor;

/// Added links that leave a toll road and come back to it become part of it, if they pass a closed piece or can be
/// reached only from it. One with a `[[toll]]` of its own does so only if that is the price of a piece next to it.
pub fn carry_on(editor: &mut Editor) {
    if editor.rules().tolls.iter().all(|toll| toll.paid_turns.is_empty()) {
        return;
    }
    let (mut pieces, unpriced) = (priced_alike(editor), new_pieces(editor));
    for (link, model) in unpriced.values() {
        pieces.insert(link.id, *link);
        let tolls = editor.roads.rules.tolls.iter().filter(|toll| toll.link == *model);
        let tolls = Vec::from_iter(tolls.map(|it| Toll::new(link.id, it.classes, it.hours, it.price)));
        editor.rules_of(link).tolls.extend(tolls);
    }
    for &link in pieces.values() {
        let before = editor.links.iter().filter(|it| it.to == link.from).map(|&it| [it, link]);
        let after = editor.links.iter().filter(|it| it.from == link.to && !pieces.contains_key(&it.id));
        for turn in Vec::from_iter(before.chain(after.map(|&it| [link, it]))) {
            waive_repeated_charge(editor, turn, pieces.contains_key(&turn[1].id));
        }
    }
}

fn waive_repeated_charge(editor: &mut Editor, [from, to]: [Link; 2], is_new: bool) {
    let tolls = &editor.rules().tolls;
    let is_repeated = |toll: &Toll| {
        toll.link == to.id
            && (is_new || !toll.paid_turns.is_empty())
            && tolls.iter().any(|it| {
                (it.link, it.price) == (from.id, toll.price)
                    && it.classes.include(toll.classes)
                    && it.hours.contains(toll.hours.from.into())
            })
    };
    for at in Vec::from_iter((0..tolls.len()).filter(|&at| is_repeated(&tolls[at]))) {
        editor.rules_of(&to).tolls[at].paid_turns.push([from.id, to.id]);
    }
}

fn is_added(editor: &Editor, link: &Link) -> bool {
    editor.changes.get(&link.id).is_some_and(|change| change.added_as.is_some())
}

fn priced_alike(editor: &Editor) -> BTreeMap<u32, Link> {
    let links = BTreeMap::from_iter(editor.links.iter().map(|link| (link.id, link)));
    let (tolls, mut pieces) = (&editor.rules().tolls, BTreeMap::new());
    let own = Vec::from_iter(tolls.iter().filter(|toll| is_added(editor, links[&toll.link])));
    let mut waiting = Vec::from_iter(tolls.iter().filter(|toll| !toll.paid_turns.is_empty()));
    while let Some(piece) = waiting.pop() {
        for &toll in own.iter().filter(|toll| toll.price == piece.price) {
            let [link, other] = [toll, piece].map(|it| links[&it.link]);
            if (link.from == other.to || link.to == other.from) && pieces.insert(link.id, *link).is_none() {
                waiting.push(toll);
            }
        }
    }
    pieces
}

/// By their numbers, each with the imported link whose tolls it takes.
fn new_pieces(editor: &Editor) -> BTreeMap<u32, (Link, u32)> {
    let (tolls, mut pieces) = (&editor.rules().tolls, BTreeMap::new());
    let links = BTreeMap::from_iter(editor.links.iter().map(|link| (link.id, link)));
    let mut onward = BTreeMap::<u32, Vec<u32>>::new();
    for &[from, to] in tolls.iter().flat_map(|toll| &toll.paid_turns) {
        onward.entry(from).or_default().extend((links[&from].from != links[&to].to).then_some(to));
    }
    let next = |link: u32| onward.get(&link).into_iter().flatten().copied();
    let is_open = |link: u32| !editor.changes.get(&link).is_some_and(|change| change.closed);
    let is_ever_shut = |link: u32| !is_open(link) || editor.under_works.contains(&link);
    let added = Vec::from_iter(
        editor
            .links
            .iter()
            .copied()
            .filter(|link| is_added(editor, link) && tolls.iter().all(|toll| toll.link != link.id)),
    );
    for &before in onward.keys().filter(|&&link| is_open(link)) {
        let ways = ways_from(links[&before].to, &added);
        let is_fed_only_by_the_road = |way: &[Link]| {
            way.iter().all(|link| {
                let mut feeders = links.values().filter(|it| it.to == link.from && it.from != link.to);
                feeders.all(|it| it.id == before || !is_open(it.id) || way.iter().any(|own| own.id == it.id))
            })
        };
        for first in next(before).filter(|_| !ways.is_empty()) {
            let (mut waiting, mut seen) = (vec![(first, is_ever_shut(first))], BTreeSet::new());
            while let Some((last, is_cut)) = waiting.pop() {
                if let Some(way) = ways.get(&links[&last].to)
                    && next(last).any(is_open)
                    && (is_cut || is_fed_only_by_the_road(way))
                {
                    pieces.extend(way.iter().map(|&link| (link.id, (link, first))));
                }
                let further = next(last).map(|link| (link, is_cut || is_ever_shut(link)));
                waiting.extend(further.filter(|&step| seen.insert(step)));
            }
        }
    }
    pieces
}

/// The way with the fewest links to each node that they lead to.
fn ways_from(start: LpId, links: &[Link]) -> BTreeMap<LpId, Vec<Link>> {
    let (mut ways, mut waiting) = (BTreeMap::new(), VecDeque::from([(start, Vec::new())]));
    while let Some((node, way)) = waiting.pop_front() {
        for &link in links.iter().filter(|link| link.from == node && link.to != start) {
            ways.entry(link.to).or_insert_with(|| {
                let longer = [&way[..], &[link]].concat();
                waiting.push_back((link.to, longer.clone()));
                longer
            });
        }
    }
    ways
}
