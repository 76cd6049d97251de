//! `[[toll]]`, `[[restrict]]` and `[[ban]]`. Each replaces what held before for its links, classes and hours.

use std::collections::BTreeMap;

use tidewarp::{LpId, ScenarioError, Setting};
use tidewarp_import::Outline;
use tidewarp_traffic::Link;
use tidewarp_traffic::rules::{Ban, Classes, Penalty, Toll, lift};

use super::corridor::links_along;
use super::editor::Editor;
use super::figures::{hours, one_of, short_ms};

/// Real ones have up to four or five.
const MOST_LINKS_IN_A_TURN: usize = 12;

pub fn toll(editor: &mut Editor, table: &Setting) -> Result<(), ScenarioError> {
    let in_full = |links: Vec<Link>| Vec::from_iter(links.into_iter().map(|link| (link, 1.0)));
    let links = match one_of(table, &["links", "street", "cordon"].map(|key| (key, key)))? {
        Some((cordon, "cordon")) => in_full(links_into(editor, &cordon)?),
        // Whoever names a corridor does not count its links, so the price is from end to end.
        Some((_, "street")) => links_along(editor, table)?,
        _ => in_full(editor.links_of(table)?),
    };
    let (classes, hours) = (editor.classes(table.get("classes"))?, hours(table)?);
    let price = table.get("price").number(0.0..=1e9)?;
    for (link, share) in links {
        let tolls = &mut editor.rules_of(&link).tolls;
        lift(tolls, |toll| toll.link == link.id, classes, hours);
        tolls.push(Toll::new(link.id, classes, hours, share * price));
    }
    Ok(())
}

pub fn restrict(editor: &mut Editor, table: &Setting) -> Result<(), ScenarioError> {
    let (settled, classes) = match one_of(table, &[("classes", false), ("allow", true)])? {
        Some((allowed, true)) => (Classes::ALL, Classes::ALL.without(editor.classes(allowed)?)),
        Some((barred, false)) => editor.classes(barred).map(|classes| (classes, classes))?,
        None => {
            return Err(
                table.error("expected `classes` that may not use the links, or the only ones to `allow`")
            );
        }
    };
    let (hours, links) = (hours(table)?, editor.open_links_of(table)?);
    for link in &links {
        // Lanes stay reserved unless they are named, and a ban of every class marks the hours in which they are not there.
        let (stays, is_reserved) = (editor.comes_with_its_road(link, &links), editor.is_reserved(link));
        let is_kept = |ban: &Ban| stays || (is_reserved && ban.classes == Classes::ALL);
        let bans = &mut editor.rules_of(link).bans;
        lift(bans, |ban| ban.links == [link.id] && !is_kept(ban), settled, hours);
        bans.push(Ban { links: vec![link.id], classes, hours });
    }
    Ok(())
}

pub fn ban(editor: &mut Editor, table: &Setting) -> Result<(), ScenarioError> {
    let (turns, classes, hours) =
        (turns(editor, table)?, editor.classes(table.get("classes"))?, hours(table)?);
    one_of(table, &[("penalty", ()), ("lift", ())])?;
    let (penalty, is_lifted) = (table.get("penalty").optional(), table.get("lift").or(false).flag()?);
    for turn in turns {
        let links = Vec::from_iter(turn.iter().map(|link| link.id));
        let rules = editor.rules_of(&turn[turn.len() - 1]);
        if is_lifted
            && !rules.bans.iter().any(|it| it.links == links)
            && !rules.penalties.iter().any(|it| links == it.links)
        {
            return Err(table.get("lift").error("this turn has no ban and no penalty to lift"));
        }
        lift(&mut rules.bans, |ban| ban.links == links, classes, hours);
        lift(&mut rules.penalties, |penalty| links == penalty.links, classes, hours);
        if let Some(penalty) = &penalty {
            let links = links.try_into().or(Err(penalty.error("only a turn of two links can have one")))?;
            rules.penalties.push(Penalty { links, classes, hours, ms: short_ms(penalty)? });
        } else if !is_lifted {
            rules.bans.push(Ban { links, classes, hours });
        }
    }
    Ok(())
}

/// Several only where parallel links join its nodes.
fn turns(editor: &Editor, table: &Setting) -> Result<Vec<Vec<Link>>, ScenarioError> {
    let expected =
        "expected the turn's `links` in the order in which they are driven, two or more; or else its `nodes`";
    let (list, by_nodes) =
        one_of(table, &[("links", false), ("nodes", true)])?.ok_or_else(|| table.error(expected))?;
    let steps = if by_nodes {
        let nodes = list.list()?.iter().map(|node| editor.node(node)).collect::<Result<Vec<_>, _>>()?;
        let between = |ends: &[LpId]| {
            let links =
                Vec::from_iter(editor.links.iter().copied().filter(|link| [link.from, link.to] == ends));
            let [from, to] = [ends[0], ends[1]].map(|end| editor.node_id(end));
            (!links.is_empty())
                .then_some(links)
                .ok_or_else(|| list.error(format!("no link leads from {from:?} to {to:?}")))
        };
        nodes.windows(2).map(between).collect::<Result<_, _>>()?
    } else {
        editor.roads_named(&list)?
    };
    if !(2..=MOST_LINKS_IN_A_TURN).contains(&steps.len()) {
        return Err(list.error(expected));
    }
    let mut turns = Vec::from_iter(steps[0].iter().map(|&link| vec![link]));
    for pair in steps.windows(2) {
        let longer = |turn: &Vec<Link>| {
            let onward = pair[1].iter().filter(|next| next.from == turn[turn.len() - 1].to);
            Vec::from_iter(onward.map(|&next| [&turn[..], &[next]].concat()))
        };
        turns = turns.iter().flat_map(longer).collect();
        if turns.is_empty() {
            let [one, next] = [&pair[0][0], &pair[1][0]].map(|link| editor.link_id(link));
            return Err(list.error(format!("{one:?} does not lead to {next:?}; {expected}")));
        }
    }
    if turns.iter().any(|turn| turn[0].from != turns[0][0].from) {
        return Err(list
            .error("these links can be driven in this order from either end; expected the turn's `nodes`"));
    }
    Ok(turns)
}

/// The links that enter an area, which is given by its nodes or by its corners.
/// A node with no coordinates lies on the side of its neighbours. It fails with one that has them on both.
fn sides_of_unplaced(
    editor: &Editor,
    side: impl Fn(LpId) -> Option<bool>,
) -> Result<BTreeMap<LpId, bool>, LpId> {
    let (mut onward, mut reached, mut sides) =
        (BTreeMap::<LpId, Vec<LpId>>::new(), Vec::new(), BTreeMap::new());
    for [node, other] in editor.links.iter().flat_map(|link| [[link.from, link.to], [link.to, link.from]]) {
        match editor.position(node).is_none().then(|| [side(node), side(other)]) {
            Some([None, Some(side)]) => reached.push((node, side)),
            Some([None, None]) => onward.entry(node).or_default().push(other),
            _ => {}
        }
    }
    while let Some((node, side)) = reached.pop() {
        if sides.insert(node, side) == Some(!side) {
            return Err(node);
        }
        reached.extend(onward.remove(&node).into_iter().flatten().map(|next| (next, side)));
    }
    Ok(sides)
}

fn links_into(editor: &Editor, cordon: &Setting) -> Result<Vec<Link>, ScenarioError> {
    let (mut nodes, mut corners) = (Vec::new(), Vec::new());
    for item in cordon.list()? {
        match item.tuple() {
            Ok([x, y]) => corners.push([x.number(-1e15..=1e15)?, y.number(-1e15..=1e15)?]),
            Err(_) => nodes.push(editor.node(&item)?),
        }
    }
    let (has_corners, outline) = (!corners.is_empty(), Outline::new(vec![corners]));
    let side = |lp| match editor.position(lp) {
        _ if nodes.contains(&lp) => Some(true),
        _ if !has_corners => Some(false),
        position => position.map(|point| outline.encloses(point)),
    };
    let unplaced = sides_of_unplaced(editor, side).map_err(|lp| {
        let id = editor.node_id(lp);
        cordon.error(format!(
            "the node {id:?} has no coordinates, and is linked to both sides; give it some, or add its id if it is inside"
        ))
    })?;
    let is_inside = |lp| side(lp).unwrap_or_else(|| unplaced.get(&lp) == Some(&true));
    let links = Vec::from_iter(
        editor.links.iter().copied().filter(|link| is_inside(link.to) && !is_inside(link.from)),
    );
    if links.is_empty() {
        return Err(
            cordon.error("no link enters it; expected the ids of the nodes inside, or its corners as [x, y]")
        );
    }
    Ok(links)
}
