//! `[[close]]`, `[[widen]]` and `[[change]]`.

use std::ops::RangeInclusive;

use tidewarp::{ScenarioError, Setting};
use tidewarp_assign::LinkChange;
use tidewarp_traffic::Link;
use tidewarp_traffic::rules::{Classes, Hours, LinkRules, Narrows, Timeline, Variation, lift};

use super::editor::Editor;
use super::figures::{CAPACITIES, SPEEDS, free_flow_ms, hours, one_of, speed, whole_ms};
use crate::guessed_units::{OF_CAPACITIES, OF_SPEEDS};

const FACTORS: RangeInclusive<f64> = 0.001..=1000.0;

pub fn close(editor: &mut Editor, table: &Setting) -> Result<(), ScenarioError> {
    if table.get("lift").or(false).flag()? {
        return reopen(editor, table);
    }
    match hours(table)? {
        Hours::ALWAYS => editor.links_of(table)?.iter().for_each(|link| editor.change(link).closed = true),
        hours => {
            for link in editor.open_links_of(table)? {
                editor.rules_of(&link).variations.push(Variation::closure(link.id, hours));
            }
        }
    }
    Ok(())
}

fn reopen(editor: &mut Editor, table: &Setting) -> Result<(), ScenarioError> {
    for link in editor.open_links_of(table)? {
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
    let links = editor.open_links_of(table)?;
    let general = links.iter().copied().filter(|link| !editor.comes_with_its_road(link, &links)).collect();
    edit_links(editor, (table, hours(table)?), general, |_, link| {
        let lanes = f64::from(link.lanes) + table.get("lanes").or(1).number(-100.0..=100.0)?;
        if lanes > 0.0 {
            set_lanes(link, lanes);
        } else {
            link.lanes = 0.0;
        }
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
    let links = editor.open_links_of(table)?;
    if (lanes.is_some() || table.get("capacity").optional().is_some())
        && let Some(link) = links.iter().find(|link| editor.comes_with_its_road(link, &links))
    {
        let id = editor.link_id(link);
        return Err(table.get("links").error(format!(
            "{id:?} has reserved lanes; expected \"{id} general\" or \"{id} reserved\", to say which this is for"
        )));
    }
    if let Some(capacity) = number("capacity", CAPACITIES)? {
        for link in &links {
            ease_narrows(editor, link, hours(table)?, lanes, capacity);
        }
    }
    edit_links(editor, (table, hours(table)?), links, |editor, link| {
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

/// A capacity that is raised is the narrowest stretch's. A wider end keeps its own, until that is the lesser.
fn ease_narrows(editor: &mut Editor, link: &Link, hours: Hours, lanes: Option<f64>, capacity: f64) {
    let is_own = |narrows: &Narrows| narrows.link == link.id;
    let own = Vec::from_iter(editor.rules().narrows.iter().copied().filter(is_own));
    if own.is_empty() {
        return;
    }
    lift(&mut editor.rules_of(link).narrows, is_own, Classes::ALL, hours);
    for narrows in own {
        let both = Hours { from: hours.from.max(narrows.hours.from), to: hours.to.min(narrows.hours.to) };
        for (hours, mut before) in spells(editor, link, both) {
            lanes.into_iter().for_each(|lanes| set_lanes(&mut before, lanes));
            let rise = f64::from(before.headway_ms) / f64::from(editor.headway_ms(capacity));
            let taken_up = rise.min(narrows.lanes_at_end * narrows.lane_flow_at_end).max(1.0);
            let lane_flow_at_end = narrows.lane_flow_at_end / taken_up;
            editor.rules_of(link).narrows.push(Narrows { hours, lane_flow_at_end, ..narrows });
        }
    }
}

fn varies(link: &Link, variation: &Variation) -> bool {
    variation.link == link.id && variation.capacity > 0.0
}

/// What a link is in each part of these hours, apart from its closures.
fn spells(editor: &mut Editor, link: &Link, hours: Hours) -> Vec<(Hours, LinkChange)> {
    let variations = Vec::from_iter(editor.rules().variations.iter().copied().filter(|it| varies(link, it)));
    let rules = LinkRules { variations: &variations, ..LinkRules::default() };
    let usual = editor.change(link).applied_to(*link);
    let day = Timeline::new(rules.changes(), |time| rules.in_force(&usual, time));
    let all = day.changes().map(|from| {
        let to = day.until(from).min(hours.to.into()) as u32;
        (Hours { from: hours.from.max(from as u32), to }, LinkChange::of(day.at(from)))
    });
    all.filter(|(spell, _)| spell.from < spell.to).collect()
}

/// Makes an edit to each of a table's links, as the link is at each moment of these hours. Closures stay.
/// A link is closed for a part of those hours in which it is left no lane.
pub fn edit_links(
    editor: &mut Editor,
    (table, hours): (&Setting, Hours),
    links: Vec<Link>,
    edit: impl Fn(&Editor, &mut LinkChange) -> Result<(), ScenarioError>,
) -> Result<(), ScenarioError> {
    for link in links {
        let (mut spells, mut usual) = (spells(editor, &link, hours), editor.change(&link).clone());
        let lanes_before = usual.lanes;
        spells.iter_mut().try_for_each(|(_, spell)| edit(editor, spell))?;
        if hours == Hours::ALWAYS {
            edit(editor, &mut usual)?;
        }
        if usual.lanes == 0.0 || spells.iter().all(|(_, edited)| edited.lanes == 0.0) {
            let most = self::spells(editor, &link, hours).iter().map(|it| it.1.lanes).fold(0.0, f32::max);
            return Err(table.get("lanes").error(format!(
                "the link {:?} has only {} lanes; to take all away, use [[close]]",
                editor.link_id(&link),
                if usual.lanes == 0.0 { lanes_before } else { most }
            )));
        }
        let is_own = |variation: &Variation| varies(&link, variation);
        if hours == Hours::ALWAYS {
            editor.scale_stop_line(&link, f64::from(usual.lanes) / f64::from(lanes_before));
            *editor.change(&link) = usual.clone();
            if !editor.rules().variations.iter().any(is_own) {
                continue;
            }
        }
        lift(&mut editor.rules_of(&link).variations, is_own, Classes::ALL, hours);
        for (spell, edited) in spells {
            if edited.lanes == 0.0 {
                editor.rules_of(&link).variations.push(Variation::closure(link.id, spell));
                continue;
            }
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
