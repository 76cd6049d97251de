//! `[[close]]`, `[[widen]]` and `[[change]]`.

use std::ops::RangeInclusive;

use tidewarp::{ScenarioError, Setting};
use tidewarp_assign::LinkChange;
use tidewarp_traffic::Link;
use tidewarp_traffic::rules::{Classes, Hours, LinkRules, Timeline, Variation, lift};

use super::editor::Editor;
use super::figures::{CAPACITIES, SPEEDS, free_flow_ms, hours, one_of, speed, whole_ms};
use crate::guessed_units::{OF_CAPACITIES, OF_SPEEDS};

const FACTORS: RangeInclusive<f64> = 0.001..=1000.0;

pub fn close(editor: &mut Editor, table: &Setting) -> Result<(), ScenarioError> {
    if table.get("lift").or(false).flag()? {
        return reopen(editor, table);
    }
    for link in editor.links_of(table)? {
        match hours(table)? {
            Hours::ALWAYS => editor.change(&link).closed = true,
            hours => editor.rules_of(&link).variations.push(Variation::closure(link.id, hours)),
        }
    }
    Ok(())
}

fn reopen(editor: &mut Editor, table: &Setting) -> Result<(), ScenarioError> {
    for link in editor.links_of(table)? {
        let is_closure = |variation: &Variation| variation.link == link.id && variation.capacity == 0.0;
        let (id, variations) = (editor.link_id(&link), &mut editor.rules_of(&link).variations);
        if !variations.iter().any(is_closure) {
            return Err(table.get("lift").error(format!("the imported files never close {id:?}")));
        }
        lift(variations, is_closure, Classes::ALL, hours(table)?);
    }
    Ok(())
}

pub fn widen(editor: &mut Editor, table: &Setting) -> Result<(), ScenarioError> {
    let links = editor.links_of(table)?;
    let general = links.iter().copied().filter(|link| !editor.comes_with_its_road(link, &links)).collect();
    edit_links(editor, table, general, |_, link| {
        let (setting, before) = (table.get("lanes").or(1), f64::from(link.lanes));
        let lanes = before + setting.number(-100.0..=100.0)?;
        if lanes <= 0.0 {
            return Err(
                setting.error(format!("a link has only {before} lanes; to take all away, use [[close]]"))
            );
        }
        set_lanes(link, lanes);
        Ok(())
    })
}

pub fn change(editor: &mut Editor, table: &Setting) -> Result<(), ScenarioError> {
    let number = |key, range| table.get(key).optional().map(|setting| setting.number(range)).transpose();
    let lanes = number("lanes", 0.5..=100.0)?;
    let has_capacity = one_of(table, &[("capacity", ()), ("capacity_factor", ())])?.is_some();
    let has_speed = one_of(table, &[SPEEDS[0], SPEEDS[1], ("speed_factor", 1.0)])?.is_some();
    if lanes.is_none() && !has_capacity && !has_speed {
        return Err(
            table.error("expected speed_kph, speed_mph, speed_factor, capacity, capacity_factor or lanes")
        );
    }
    let links = editor.links_of(table)?;
    if (lanes.is_some() || table.get("capacity").optional().is_some())
        && let Some(link) = links.iter().find(|link| editor.comes_with_its_road(link, &links))
    {
        let id = editor.link_id(link);
        return Err(table.get("links").error(format!(
            "{id:?} has reserved lanes; expected \"{id} general\" or \"{id} reserved\", to say which this is for"
        )));
    }
    // A stated capacity is that of the whole link, up to its end.
    for link in links.iter().filter(|_| table.get("capacity").optional().is_some()) {
        if editor.rules().narrows.iter().any(|narrows| narrows.link == link.id) {
            lift(&mut editor.rules_of(link).narrows, |it| it.link == link.id, Classes::ALL, hours(table)?);
        }
    }
    edit_links(editor, table, links, |editor, link| {
        lanes.into_iter().for_each(|lanes| set_lanes(link, lanes));
        if let Some(capacity) = number("capacity", CAPACITIES)? {
            editor.guessed.allow(&table.get("capacity"), OF_CAPACITIES)?;
            link.headway_ms = editor.headway_ms(capacity);
        }
        if let Some(factor) = number("capacity_factor", FACTORS)? {
            link.headway_ms = whole_ms(f64::from(link.headway_ms) / factor);
        }
        if let Some((setting, kph)) = speed(table)? {
            editor.guessed.allow(&setting, OF_SPEEDS)?;
            link.free_flow_ms = free_flow_ms(link.length_m.into(), kph);
        }
        if let Some(factor) = number("speed_factor", FACTORS)? {
            link.free_flow_ms = whole_ms(f64::from(link.free_flow_ms) / factor);
        }
        Ok(())
    })
}

fn set_lanes(link: &mut LinkChange, lanes: f64) {
    let before = f64::from(link.lanes);
    link.headway_ms = whole_ms(f64::from(link.headway_ms) * before / lanes);
    link.storage = (f64::from(link.storage) * lanes / before) as u32;
    link.lanes = lanes as f32;
}

/// Makes an edit to each of a table's links, as the link is at each moment of the table's hours. Closures stay.
fn edit_links(
    editor: &mut Editor,
    table: &Setting,
    links: Vec<Link>,
    edit: impl Fn(&Editor, &mut LinkChange) -> Result<(), ScenarioError>,
) -> Result<(), ScenarioError> {
    let hours = hours(table)?;
    for link in links {
        let is_own = |variation: &Variation| variation.link == link.id && variation.capacity > 0.0;
        let variations = Vec::from_iter(editor.rules().variations.iter().copied().filter(is_own));
        let rules = LinkRules { variations: &variations, ..LinkRules::default() };
        let mut usual = editor.change(&link).clone();
        let before = usual.applied_to(link);
        if hours == Hours::ALWAYS {
            edit(editor, &mut usual)?;
            editor.scale_stop_line(&link, f64::from(usual.lanes) / f64::from(before.lanes));
            *editor.change(&link) = usual.clone();
            if variations.is_empty() {
                continue;
            }
        }
        lift(&mut editor.rules_of(&link).variations, is_own, Classes::ALL, hours);
        let day = Timeline::new(rules.changes(), |time| rules.in_force(&before, time));
        for from in day.changes() {
            let to = day.until(from).min(hours.to.into()) as u32;
            let spell = Hours { from: hours.from.max(from as u32), to };
            if spell.from >= spell.to {
                continue;
            }
            let mut edited = LinkChange::of(day.at(from));
            edit(editor, &mut edited)?;
            // The link's times are rounded to milliseconds, each by itself.
            if edited.free_flow_ms + 1 < usual.free_flow_ms {
                return Err(table.error(format!(
                    "this makes `{}` faster for some hours; give it its best speed all day, and lower that in the others",
                    editor.link_id(&link)
                )));
            }
            editor.rules_of(&link).variations.push(Variation {
                capacity: f64::from(usual.headway_ms) / f64::from(edited.headway_ms),
                speed: (f64::from(usual.free_flow_ms) / f64::from(edited.free_flow_ms)).min(1.0),
                lanes: f64::from(edited.lanes) / f64::from(usual.lanes),
                ..Variation::of(link.id, spell)
            });
        }
    }
    Ok(())
}
