//! `[[toll_road]]`: links that become pieces of a road whose charge is paid once.

use std::collections::{BTreeMap, BTreeSet};

use tidewarp::{ScenarioError, Setting};
use tidewarp_traffic::Link;
use tidewarp_traffic::rules::{Classes, Hours, Rules, Toll};

use super::editor::Editor;

pub fn join(editor: &mut Editor, table: &Setting) -> Result<(), ScenarioError> {
    let (links, part_of) = (editor.links_of(table)?, table.get("part_of"));
    let named = editor.road_named(&part_of)?;
    let charge_of = |link: &Link| {
        let own = editor.rules().tolls.iter().filter(|toll| toll.link == link.id && toll.price > 0.0);
        Vec::from_iter(own.map(|toll| (toll.classes, toll.hours, toll.price)))
    };
    let charge = charge_of(&named[0]);
    if named.iter().any(|link| charge_of(link) != charge) {
        return Err(part_of.error(
            "its directions have different tolls; expected one of them, as \"ID from NODE to NODE\"",
        ));
    } else if charge.is_empty() {
        return Err(part_of.error("this link has no toll; expected one that bears the road's charge"));
    }
    let mut pieces = road_of(editor.rules(), named.iter().map(|link| link.id).collect());
    let new = Vec::from_iter(links.into_iter().filter(|link| pieces.insert(link.id)));
    for link in &new {
        let tolls = &mut editor.rules_of(link).tolls;
        tolls.retain(|toll| toll.link != link.id);
        tolls.extend(charge.iter().map(|&(classes, hours, price)| Toll::new(link.id, classes, hours, price)));
    }
    let pieces = Vec::from_iter(editor.links.iter().copied().filter(|link| pieces.contains(&link.id)));
    for link in &new {
        pieces.iter().filter(|piece| piece.to == link.from).for_each(|piece| waive(editor, piece, link));
        pieces.iter().filter(|piece| piece.from == link.to).for_each(|piece| waive(editor, link, piece));
    }
    Ok(())
}

/// These links, and all that turns which have been paid for join to them.
fn road_of(rules: &Rules, mut waiting: Vec<u32>) -> BTreeSet<u32> {
    let (mut neighbours, mut pieces) = (BTreeMap::<u32, Vec<u32>>::new(), BTreeSet::new());
    for &[from, to] in rules.tolls.iter().flat_map(|toll| &toll.paid_turns) {
        neighbours.entry(from).or_default().push(to);
        neighbours.entry(to).or_default().push(from);
    }
    while let Some(link) = waiting.pop() {
        pieces.insert(link);
        waiting.extend(neighbours.remove(&link).into_iter().flatten());
    }
    pieces
}

/// What was due on one piece is not due again on the next. Other tags may have cut each piece's day differently.
fn waive(editor: &mut Editor, from: &Link, to: &Link) {
    let tolls = &mut editor.rules_of(to).tolls;
    let paid = Vec::from_iter(tolls.iter().filter(|toll| toll.link == from.id).cloned());
    for toll in tolls.iter_mut().filter(|toll| toll.link == to.id) {
        let is_repeated = paid.iter().any(|it| {
            it.price == toll.price
                && it.classes.include(toll.classes)
                && it.hours.contains(toll.hours.from.into())
        });
        if is_repeated && !toll.paid_turns.contains(&[from.id, to.id]) {
            toll.paid_turns.push([from.id, to.id]);
        }
    }
}

/// A turn from a link that the project has given another toll is paid for only where and when it still bears the charge.
pub fn charge_after_repriced(editor: &mut Editor) {
    let own =
        |rules: &Rules, link: u32| Vec::from_iter(rules.tolls.iter().filter(|it| it.link == link).cloned());
    let turns = editor.rules().tolls.iter().flat_map(|toll| &toll.paid_turns);
    let turns = BTreeSet::from_iter(turns.copied().filter(|[from, _]| editor.changes.contains_key(from)));
    for turn @ [from, to] in turns {
        let (before, after) = (own(editor.first_rules(), from), own(editor.rules(), from));
        let Some(&link) =
            editor.links.iter().find(|link| link.id == to && !before.is_empty() && before != after)
        else {
            continue;
        };
        let classes = editor.rules().classes.len().max(1) as u8;
        let tolls = &mut editor.rules_of(&link).tolls;
        for toll in Vec::from_iter(tolls.extract_if(.., |toll| toll.paid_turns.contains(&turn))) {
            let edges = after.iter().chain([&toll]).flat_map(|it| [it.hours.from, it.hours.to]);
            let edges = BTreeSet::from_iter(edges.map(|edge| edge.clamp(toll.hours.from, toll.hours.to)));
            for (&from, &to) in edges.iter().zip(edges.iter().skip(1)) {
                let bearing =
                    after.iter().filter(|it| it.price == toll.price && it.hours.contains(from.into()));
                let paid = bearing.fold(Classes::NONE, |all, it| all.with(it.classes));
                let (hours, due) = (Hours { from, to }, toll.classes.among((0..classes).collect()));
                let others = toll.paid_turns.iter().copied().filter(|&other| other != turn).collect();
                let parts = [
                    Toll { hours, classes: due.among(paid), ..toll.clone() },
                    Toll { hours, classes: due.without(paid), paid_turns: others, ..toll },
                ];
                tolls.extend(parts.into_iter().filter(|part| part.classes != Classes::NONE));
            }
        }
    }
}

/// A warning of the added links that meet a toll road, if no table says what they cost.
pub fn unpriced_beside_one(editor: &Editor) -> Option<String> {
    let tolls = &editor.rules().tolls;
    let pieces = BTreeSet::from_iter(tolls.iter().flat_map(|toll| &toll.paid_turns).flatten());
    let on_one = editor.links.iter().filter(|link| pieces.contains(&link.id));
    let nodes = BTreeSet::from_iter(on_one.flat_map(|link| [link.from, link.to]));
    let meeting = editor.links.iter().filter(|link| nodes.contains(&link.from) || nodes.contains(&link.to));
    let unpriced = meeting.filter_map(|link| {
        let id = editor.changes.get(&link.id)?.added_as.as_ref()?;
        tolls.iter().all(|toll| toll.link != link.id).then(|| format!("`{id}`"))
    });
    let names = Vec::from_iter(BTreeSet::from_iter(unpriced)).join(", ");
    (!names.is_empty()).then(|| {
        format!(
            "These added links meet a toll road and are no part of it, so they are free, and whoever comes back to it by them \
             pays again: {names}. Name them in a [[toll_road]] if they belong to it, or else in a [[toll]], whose price may be 0."
        )
    })
}
