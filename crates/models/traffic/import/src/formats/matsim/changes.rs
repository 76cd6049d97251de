//! Network change events: what becomes of links' capacities, speeds and lanes during the day.

use std::collections::BTreeMap;
use std::path::Path;

use tidewarp_traffic::rules::{Hours, Variation};

use super::xml::{Tag, Xml};
use crate::notes::{Kind, Notes};
use crate::problem::{Located, Place, Result};
use crate::roads::Roads;

/// In vehicles a second, metres a second and lanes.
const FIGURES: [&str; 3] = ["flowcapacity", "freespeed", "lanes"];
/// More is as good as no limit.
const LARGEST_FACTOR: f64 = 1e6;

/// The figure is multiplied by `factor`, and then `offset` is added. It lasts until the next change.
#[derive(Clone)]
struct Change {
    time: u32,
    figure: usize,
    factor: f64,
    offset: f64,
    place: Place,
}

pub fn read(path: &Path, roads: &mut Roads, notes: &mut Notes) -> Result<()> {
    let (mut xml, mut by_link) =
        (Xml::within(path, "networkChangeEvents")?, BTreeMap::<usize, Vec<Change>>::new());
    let (mut time, mut links, mut changes) = (0, Vec::<usize>::new(), Vec::new());
    while let Some(tag) = xml.next_tag()? {
        match tag {
            Tag::Open(name) if name.eq_ignore_ascii_case("networkChangeEvent") => {
                let missing = || xml.error("this event has no startTime", "add one");
                time = xml.time("startTime")?.ok_or_else(missing)? as u32;
            }
            Tag::Open(name) if name.eq_ignore_ascii_case("link") => {
                match roads.links_named(xml.required("refId")?) {
                    None | Some([]) => {
                        notes.tally(Kind::Unused, "changes to links that are unknown or were left out", &xml)
                    }
                    Some(named) => links.extend(named),
                }
            }
            Tag::Open(name)
                if let Some(figure) = FIGURES.iter().position(|own| name.eq_ignore_ascii_case(own)) =>
            {
                let value = xml.number("value", xml.required("value")?)?;
                let (factor, offset) = match xml.required("type")?.to_lowercase().as_str() {
                    "absolute" => (0.0, value),
                    "scalefactor" => (value, 0.0),
                    "offset" => (1.0, value),
                    other => {
                        return Err(
                            xml.error(format!("type is `{other}`"), "write absolute, scaleFactor or offset")
                        );
                    }
                };
                changes.push(Change { time, figure, factor, offset, place: xml.place() });
            }
            Tag::Close(name) if name.eq_ignore_ascii_case("networkChangeEvent") => {
                links.sort_unstable();
                links.dedup();
                links.drain(..).for_each(|link| by_link.entry(link).or_default().extend_from_slice(&changes));
                changes.clear();
            }
            _ => {}
        }
    }
    by_link.into_iter().try_for_each(|(link, changes)| vary(link, changes, roads))
}

fn vary(number: usize, mut changes: Vec<Change>, roads: &mut Roads) -> Result<()> {
    changes.sort_by_key(|change| change.time);
    let link = &roads.links[number];
    let usual = [link.capacity / 3600.0, (link.length_m / link.free_flow_s).min(1e9), link.lanes];
    let ends = changes.iter().skip(1).map(|next| next.time).chain([u32::MAX]);
    let mut figures = usual;
    for (change, to) in changes.iter().zip(ends) {
        figures[change.figure] = figures[change.figure] * change.factor + change.offset;
        if figures[change.figure] < 0.0 {
            return Err(change
                .place
                .clone()
                .error(format!("this takes link `{}` below zero", link.id), "correct the value"));
        }
        let [capacity, speed, lanes] =
            [0, 1, 2].map(|figure| (figures[figure] / usual[figure]).min(LARGEST_FACTOR));
        let (link, hours) = (number as u32, Hours { from: change.time, to });
        if change.time < to && [capacity, speed, lanes].iter().any(|factor| (factor - 1.0).abs() > 1e-9) {
            let is_shut = capacity == 0.0 || speed < Variation::LEAST_SPEED;
            roads.rules.variations.push(if is_shut {
                Variation::closure(link, hours)
            } else {
                Variation { link, hours, capacity, speed, lanes }
            });
        }
    }
    Ok(())
}
