//! `[[signal]]`: a node's plan, in place of what it had in those hours.

use std::collections::BTreeMap;

use tidewarp::{LpId, ScenarioError, Setting};
use tidewarp_traffic::rules::{Classes, Green, Hours, Movement, SignalPlan, lift};
use tidewarp_traffic::{Link, Signal};

use super::editor::Editor;
use super::figures::{hours, one_of, short_ms};

pub const GREEN_KEYS: [&str; 5] = ["from", "to", "start", "length", "lanes"];

pub fn signal(editor: &mut Editor, table: &Setting) -> Result<(), ScenarioError> {
    let (node, hours) = (editor.node(&table.get("node"))?, hours(table)?);
    let [approaches, exits] = [|link: &Link| link.to, |link: &Link| link.from]
        .map(|end| Vec::from_iter(editor.links.iter().copied().filter(|link| end(link) == node)));
    one_of(table, &[("greens", ()), ("remove", ())])?;
    let mut had_signal = false;
    for approach in &approaches {
        let usual =
            approach.signal.filter(|_| !std::mem::replace(&mut editor.change(approach).loses_signal, true));
        let plans = &mut editor.rules_of(approach).signal_plans;
        plans.extend(usual.map(|signal| as_plan(signal, approach, &exits)));
        // A plan may cover other nodes too, which keep it.
        let own_part = |plan: &mut SignalPlan| {
            let movements =
                Vec::from_iter(plan.movements.extract_if(.., |movement| movement.links[0] == approach.id));
            (!movements.is_empty()).then_some(SignalPlan { movements, ..*plan })
        };
        let mut own = Vec::from_iter(plans.iter_mut().filter_map(own_part));
        had_signal |= !own.is_empty();
        lift(&mut own, |_| true, Classes::ALL, hours);
        plans.extend(own);
    }
    if table.get("remove").or(false).flag()? {
        return had_signal.then_some(()).ok_or_else(|| table.get("remove").error("this node has no signal"));
    }

    let (cycle_ms, offset_ms) = (short_ms(&table.get("cycle"))?, short_ms(&table.get("offset").or(0))?);
    let movements = movements(editor, &table.get("greens"), (node, &exits), cycle_ms)?;
    for (approach, exit) in
        approaches.iter().flat_map(|approach| exits.iter().map(move |exit| (approach, exit)))
    {
        if !movements.contains_key(&[approach.id, exit.id]) && needs_light(editor, approach, exit) {
            let [from, to] = [approach, exit].map(|link| editor.link_id(link));
            let problem =
                format!("the turn from {from:?} to {to:?} is never green; give it a green, or a [[ban]]");
            return Err(table.get("greens").error(problem));
        }
    }
    let plan = SignalPlan { hours, cycle_ms, offset_ms, movements: movements.into_values().collect() };
    editor.rules_of(&approaches[0]).signal_plans.push(plan);
    Ok(())
}

fn movements(
    editor: &Editor,
    greens: &Setting,
    (node, exits): (LpId, &[Link]),
    cycle_ms: u32,
) -> Result<BTreeMap<[u32; 2], Movement>, ScenarioError> {
    let at_node = |list: &Setting, end: fn(&Link) -> LpId, verb| {
        let mut links = Vec::new();
        for (road, item) in editor.roads_named(list)?.into_iter().zip(list.list()?) {
            let before = links.len();
            links.extend(road.into_iter().filter(|link| end(link) == node));
            if links.len() == before {
                return Err(item.error(format!(
                    "{:?} does not {verb} the node {:?}",
                    item.identifier()?,
                    editor.node_id(node)
                )));
            }
        }
        Ok(links)
    };
    let mut movements = BTreeMap::new();
    for (table, number) in greens.list()?.into_iter().zip(0..) {
        let [from, to, start, length, lanes] = GREEN_KEYS.map(|key| table.get(key));
        let green = Green { start_ms: short_ms(&start)?, length_ms: short_ms(&length)? };
        if green.start_ms >= cycle_ms || !(1..=cycle_ms).contains(&green.length_ms) {
            return Err(table.error(
                "expected a start within the cycle, and a length of more than 0 and up to the cycle",
            ));
        }
        let lanes = lanes.optional().map(|lanes| lanes.number(0.5..=100.0)).transpose()?;
        let exits = to.optional().map_or(Ok(exits.into()), |to| at_node(&to, |link| link.from, "leave"))?;
        let approaches = at_node(&from, |link| link.to, "enter")?;
        for approach in &approaches {
            let lanes = lanes.map(|lanes| editor.part_of_lanes(lanes, approach, &approaches));
            for links in exits.iter().map(|exit| [approach.id, exit.id]) {
                let movement = movements.entry(links).or_insert(Movement::new(links, None, Vec::new()));
                // The turns of one green share its lanes.
                if movement.lanes.is_none() && lanes.is_some() {
                    (movement.lanes, movement.lane_set) =
                        (lanes, 1 << (number % Movement::BAYS.trailing_zeros()));
                }
                movement.greens.push(green);
            }
        }
    }
    if movements.is_empty() {
        return Err(greens.error("expected a list such as [{ from = [\"a link\"], start = 0, length = 30 }]"));
    }
    Ok(movements)
}

/// Turning back needs none, and nor does a turn that nobody can make or one from a zone's connector.
fn needs_light(editor: &mut Editor, approach: &Link, exit: &Link) -> bool {
    let is_closed =
        [approach, exit].iter().any(|link| editor.changes.get(&link.id).is_some_and(|change| change.closed));
    let is_spared = is_closed || exit.to == approach.from || editor.roads.is_centroid(approach.from);
    let rules = editor.rules_of(approach);
    let bans = rules
        .bans
        .iter()
        .filter(|ban| ban.hours == Hours::ALWAYS && [approach.id, exit.id].ends_with(&ban.links));
    !is_spared
        && bans.fold(rules.classes_where(|_| true), |left, ban| left.without(ban.classes)) != Classes::NONE
}

pub fn as_plan(Signal { cycle_s, offset_s, green_s }: Signal, approach: &Link, exits: &[Link]) -> SignalPlan {
    let [cycle_ms, offset_ms, length_ms] =
        [cycle_s, offset_s, green_s].map(|seconds| 1000 * u32::from(seconds));
    let greens = vec![Green { start_ms: 0, length_ms }];
    let movements = exits.iter().map(|exit| Movement::new([approach.id, exit.id], None, greens.clone()));
    SignalPlan { hours: Hours::ALWAYS, cycle_ms, offset_ms, movements: movements.collect() }
}
