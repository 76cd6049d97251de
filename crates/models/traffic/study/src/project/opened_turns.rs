//! Turns that a project opens at a signal, by whatever table. No plan lists them, so they would be a way past the red.

use std::collections::BTreeSet;

use tidewarp::Time;
use tidewarp_traffic::capacity_at;
use tidewarp_traffic::rules::{ClassId, Classes, Hours, Movement, Rulebook};

use super::editor::Editor;

/// Gives them the greens of their approach's main lane group.
pub fn light(editor: &mut Editor) -> Result<(), String> {
    let [before, after] = [editor.first_rules(), editor.rules()].map(|rules| Rulebook::new(rules.clone()));
    let added =
        editor.changes.iter().filter(|(id, it)| it.added_as.is_some() && !editor.pieces.contains_key(id));
    let added = BTreeSet::from_iter(added.map(|(&id, _)| id));
    for node in BTreeSet::from_iter(editor.changes.values().flat_map(|change| [change.from, change.to])) {
        let approaches = Vec::from_iter(editor.links.iter().copied().filter(|link| link.to == node));
        if !approaches.iter().any(|link| after.has_plan(link.id)) {
            continue;
        }
        let exits = editor.exits(node);
        let is_here = |movement: &Movement| approaches.iter().any(|link| link.id == movement.links[0]);
        let plans = after.rules().signal_plans.iter().enumerate();
        for (number, plan) in plans.filter(|(_, plan)| plan.movements.iter().any(is_here)) {
            for (approach, exit) in approaches.iter().flat_map(|it| exits.iter().map(move |exit| (it, exit)))
            {
                let links = [approach.id, exit.id];
                let is_opened = added.contains(&exit.id)
                    || (is_open(&after, links, plan.hours) && !is_open(&before, links, plan.hours));
                if !is_opened || plan.movements.iter().any(|movement| movement.links == links) {
                    continue;
                }
                if let Some(&main) = editor.main_movements(plan, approach).first() {
                    let movement = Movement { links, classes: Classes::ALL, ..plan.movements[main].clone() };
                    editor.rules_of(approach).signal_plans[number].movements.push(movement);
                } else if !links.iter().any(|link| added.contains(link))
                    && exit.to != approach.from
                    && !editor.roads.is_centroid(approach.from)
                    && after.lane_groups_at(approach.id, 1.0, &[], plan.hours.from.into())[0].turns.is_empty()
                {
                    let ([from, to], node) =
                        ([approach, exit].map(|it| editor.link_id(it)), editor.node_id(node));
                    return Err(format!(
                        "it opens the turn from {from:?} to {to:?}, and the signal at {node:?} has no green for {from:?}; \
                         expected a [[signal]] that gives it one"
                    ));
                }
            }
        }
    }
    Ok(())
}

/// Whether any class may drive both links, and turn from one to the other, at some moment of these hours.
fn is_open(rulebook: &Rulebook, links @ [from, to]: [u32; 2], hours: Hours) -> bool {
    let rules = links.map(|link| rulebook.of(link));
    let bans = rules.iter().flat_map(|it| it.bans).flat_map(|ban| [ban.hours.from, ban.hours.to]);
    let moments = bans.chain([hours.from]).map(Time::from).chain(rules.iter().flat_map(|it| it.changes()));
    let closures = Vec::from_iter(rules.iter().flat_map(|it| it.incidents()));
    moments.filter(|&time| (hours.from.into()..hours.to.into()).contains(&time)).any(|time| {
        let may_drive = |class: ClassId| {
            !rulebook.entry(&[], from, class, time, 0).is_banned
                && !rulebook.entry(&[from], to, class, time, 0).is_banned
        };
        capacity_at(&closures, time).0 > 0.0 && (0..rulebook.rules().classes.len() as ClassId).any(may_drive)
    })
}
