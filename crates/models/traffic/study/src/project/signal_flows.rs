//! On a map, a link's capacity hangs on whether it ends at a signal, since a road without one must give way.
//! So it follows the signals that a project adds, removes, or leaves behind on another piece of the road.

use std::collections::BTreeSet;

use tidewarp::{ScenarioError, Setting};
use tidewarp_traffic::rules::Hours;

use super::editor::Editor;
use super::figures::{hours, whole_ms};
use super::links::edit_links;

/// Comes before any `[[change]]`, so that a capacity which the project states is kept.
pub fn follow(editor: &mut Editor, root: &Setting) -> Result<(), ScenarioError> {
    let mut signals = Vec::new();
    for table in root.get("signal").list()? {
        signals.push((
            editor.node(&table.get("node"))?,
            hours(&table)?,
            !table.get("remove").or(false).flag()?,
        ));
    }
    let is_touched = |id, to| editor.pieces.contains_key(&id) || signals.iter().any(|it| it.0 == to);
    let links = Vec::from_iter(editor.links.iter().copied().filter(|link| is_touched(link.id, link.to)));
    let labels = editor.roads.labels().filter(|_| !links.is_empty());
    let Some(shares) = labels.and_then(|labels| labels.shares_when_giving_way()) else { return Ok(()) };
    for link in links {
        let piece = editor.pieces.get(&link.id).filter(|piece| !piece.states_capacity);
        let road = piece.map_or(link, |piece| piece.of);
        let Some(&share) = shares.get(road.id as usize) else { continue };
        let (was_lit, own) = (road.signal.is_some(), signals.iter().filter(|it| it.0 == link.to));
        let is_lit = |time: u32| {
            let latest = own.clone().rfind(|it| it.1.contains(time.into()));
            latest.map_or(was_lit && link.to == road.to, |it| it.2)
        };
        let edges = own.clone().map(|it| it.1).chain([Hours::ALWAYS]).flat_map(|it| [it.from, it.to]);
        let edges = Vec::from_iter(BTreeSet::from_iter(edges));
        let spells =
            Vec::from_iter(edges.windows(2).map(|it| (Hours { from: it[0], to: it[1] }, is_lit(it[0]))));
        for alike in spells.chunk_by(|one, next| one.1 == next.1).filter(|alike| alike[0].1 != was_lit) {
            let hours = Hours { from: alike[0].0.from, to: alike[alike.len() - 1].0.to };
            let factor = if was_lit { 1.0 / share } else { share };
            edit_links(editor, (root, hours), vec![link], |_, link| {
                link.headway_ms = whole_ms(f64::from(link.headway_ms) * factor);
                Ok(())
            })?;
        }
    }
    Ok(())
}
