//! Links that a project adds in the middle of a toll road. Unless they are pieces of it, its charge is due again after them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewarp::{LpId, Time};
use tidewarp_traffic::Link;
use tidewarp_traffic::rules::{Classes, Hours, Timeline, Toll, lift};

use super::editor::Editor;

/// An added link that has no toll of its own.
struct NewPiece {
    link: Link,
    /// The imported link whose tolls it takes.
    model: u32,
    /// The time that its way needs to empty, if it is full and nothing beyond holds it up.
    clearing_ms: Time,
}

/// Added links that leave a toll road and come back to it are part of it while they pass a closed piece, or if they can be
/// reached only from it. One with a `[[toll]]` of its own does so only if that is the price of a piece next to it.
pub fn carry_on(editor: &mut Editor) {
    if editor.rules().tolls.iter().all(|toll| toll.paid_turns.is_empty()) {
        return;
    }
    let (mut pieces, unpriced) = (priced_alike(editor), new_pieces(editor, |_| true));
    let edges = editor.under_works.iter().flat_map(|(_, hours)| [hours.from, hours.to]).map(Time::from);
    let road = Timeline::new(edges.filter(|_| !unpriced.is_empty()), |time| {
        BTreeSet::from_iter(new_pieces(editor, |works| works.contains(time)).into_keys())
    });
    for NewPiece { link, model, .. } in unpriced.values() {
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
    free_outside_works(editor, &unpriced, &road);
}

/// A bypass of works is an ordinary link at other hours. Those who are still on it when the works end have paid.
/// `road` has the pieces that are part of a toll road at each moment.
fn free_outside_works(editor: &mut Editor, pieces: &BTreeMap<u32, NewPiece>, road: &Timeline<BTreeSet<u32>>) {
    let hours = |ends: [Time; 2]| {
        let [from, to] = ends.map(|time| time.try_into().unwrap_or(Hours::ALWAYS.to));
        Hours { from, to }
    };
    for NewPiece { link, clearing_ms, .. } in pieces.values() {
        let is_piece = Timeline::new(road.changes(), |time| road.at(time).contains(&link.id));
        for from in is_piece.changes().filter(|&time| !is_piece.at(time)) {
            let (cleared, to) = (if from == 0 { 0 } else { from + clearing_ms }, is_piece.until(from));
            lift(&mut editor.rules_of(link).tolls, |it| it.link == link.id, Classes::ALL, hours([from, to]));
            charge_after(editor, link, hours([cleared, to]));
        }
    }
}

/// Makes those who come from a link pay in these hours, as anyone who joins the road does.
fn charge_after(editor: &mut Editor, link: &Link, hours: Hours) {
    let within = |it: &Toll| Hours { from: it.hours.from.max(hours.from), to: it.hours.to.min(hours.to) };
    for next in Vec::from_iter(editor.links.iter().copied().filter(|it| it.from == link.to)) {
        let turn = [link.id, next.id];
        let is_waived = |it: &Toll| it.paid_turns.contains(&turn) && within(it).from < within(it).to;
        let due = Vec::from_iter(editor.rules().tolls.iter().filter(|it| is_waived(it)).map(|it| Toll {
            hours: within(it),
            paid_turns: it.paid_turns.iter().copied().filter(|&paid| paid != turn).collect(),
            ..*it
        }));
        if !due.is_empty() {
            let tolls = &mut editor.rules_of(&next).tolls;
            lift(tolls, is_waived, Classes::ALL, hours);
            tolls.extend(due);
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

/// By their numbers. `counts` tells by their hours which works do.
fn new_pieces(editor: &Editor, counts: impl Fn(Hours) -> bool) -> BTreeMap<u32, NewPiece> {
    let (tolls, mut pieces) = (&editor.rules().tolls, BTreeMap::new());
    let links = BTreeMap::from_iter(editor.links.iter().map(|link| (link.id, link)));
    let mut onward = BTreeMap::<u32, Vec<u32>>::new();
    for &[from, to] in tolls.iter().flat_map(|toll| &toll.paid_turns) {
        onward.entry(from).or_default().extend((links[&from].from != links[&to].to).then_some(to));
    }
    let next = |link: u32| onward.get(&link).into_iter().flatten().copied();
    let is_open = |link: u32| !editor.changes.get(&link).is_some_and(|change| change.closed);
    let is_shut = |link: u32| {
        !is_open(link) || editor.under_works.iter().any(|&(id, hours)| id == link && counts(hours))
    };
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
            let (mut waiting, mut seen) = (vec![(first, is_shut(first))], BTreeSet::new());
            while let Some((last, is_cut)) = waiting.pop() {
                if let Some(way) = ways.get(&links[&last].to)
                    && next(last).any(is_open)
                    && (is_cut || is_fed_only_by_the_road(way))
                {
                    let clearing_ms = way.iter().map(clearing_ms).sum();
                    for &link in way {
                        let piece =
                            pieces.entry(link.id).or_insert(NewPiece { link, model: first, clearing_ms });
                        (piece.model, piece.clearing_ms) = (first, piece.clearing_ms.max(clearing_ms));
                    }
                }
                let further = next(last).map(|link| (link, is_cut || is_shut(link)));
                waiting.extend(further.filter(|&step| seen.insert(step)));
            }
        }
    }
    pieces
}

fn clearing_ms(link: &Link) -> Time {
    Time::from(link.free_flow_ms) + Time::from(link.places()) * Time::from(link.headway_ms)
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
