//! `segment.csv` and `segment_tod.csv`. A link lets through no more than its narrowest stretch does.

use std::collections::HashMap;

use tidewarp_traffic::rules::Hours;

use super::calendar::{Calendar, Timed, overlay, timeline};
use super::links::LinkRow;
use crate::formats::table::{Column, Table};
use crate::notes::Notes;
use crate::problem::{Located, Result};

const FIGURES: [&str; 4] = ["lanes", "l_lanes_added", "r_lanes_added", "capacity"];

/// What a segment has in place of its link's figures, in the units of `link.csv`.
#[derive(Clone, Copy, PartialEq)]
pub struct Stretch {
    pub lanes: Option<f64>,
    pub capacity: Option<f64>,
}

impl Stretch {
    fn read(row: &Table, [lanes, left, right, capacity]: [Column; 4], link: &LinkRow) -> Result<Self> {
        let added = [row.number_in(left)?, row.number_in(right)?].into_iter().flatten().reduce(|a, b| a + b);
        let lanes = row.amount_in(lanes)?.or(link.lanes.zip(added).map(|(own, added)| own + added));
        if lanes.is_some_and(|lanes| lanes < 0.0) {
            return Err(row.error("the segment drops more lanes than its link has", "give its lanes"));
        }
        let capacity = row.amount_in(capacity)?;
        let is_less = |own: Option<f64>, usual| own.is_some() && own < usual;
        if link.may_run_both_ways() && (is_less(lanes, link.lanes) || is_less(capacity, link.capacity)) {
            let problem = "the link runs both ways, and a segment cannot say which of them it narrows";
            return Err(row.error(problem, "give each direction a link of its own"));
        }
        Ok(Self { lanes, capacity })
    }

    fn through_the_day(self, changes: &[Timed<Self>]) -> Result<Vec<(Hours, Self)>> {
        let lanes = timeline(self.lanes, changes, |it| it.lanes.map(Some))?;
        let capacities = timeline(self.capacity, changes, |it| it.capacity.map(Some))?;
        Ok(overlay(&lanes, &capacities, |lanes, capacity| Self { lanes, capacity }))
    }
}

pub fn read(
    mut table: Table,
    changes: Option<Table>,
    links: &mut [LinkRow],
    calendar: &Calendar,
    notes: &mut Notes,
) -> Result<()> {
    let ([link_id], id) = (table.required_columns([&["link_id"]])?, table.column(&["segment_id"]));
    let figures = FIGURES.map(|name| table.column(&[name]));
    let mut by_link = HashMap::<_, Vec<_>>::new();
    links.iter().enumerate().for_each(|(at, link)| by_link.entry(link.id.as_str()).or_default().push(at));
    let (mut segments, mut by_id) = (Vec::new(), HashMap::<_, Vec<_>>::new());
    table.each_row(|row| {
        let link = row.required_id(link_id)?;
        let unknown =
            || row.error(format!("there is no link `{link}`"), "correct the link_id, or delete the row");
        for &at in by_link.get(link).ok_or_else(unknown)? {
            let Stretch { lanes, capacity } = Stretch::read(row, figures, &links[at])?;
            // One that drops no lane widens with its link. Tools write a capacity of 0 for one that is unknown.
            let lanes = lanes.filter(|&lanes| lanes < links[at].lanes.unwrap_or(1.0));
            by_id.entry(row.id(id).unwrap_or_default().to_owned()).or_default().push(segments.len());
            segments.push((at, Stretch { lanes, capacity: capacity.filter(|&it| it > 0.0) }, Vec::new()));
        }
        Ok(())
    })?;
    table.note_unused(notes);
    if let Some(mut table) = changes {
        let ([id], when) = (table.required_columns([&["segment_id"]])?, Calendar::columns(&mut table));
        let figures = FIGURES.map(|name| table.column(&[name]));
        table.each_row(|row| {
            let (id, hours) = (row.required_id(id)?, calendar.required_hours(row, when, notes)?);
            let unknown = || {
                row.error(format!("there is no segment `{id}`"), "correct the segment_id, or delete the row")
            };
            for &segment in by_id.get(id).ok_or_else(unknown)? {
                let (at, _, changes) = &mut segments[segment];
                let value = Stretch::read(row, figures, &links[*at])?;
                changes.push(Timed { place: row.place(), hours: hours.clone(), value });
            }
            Ok(())
        })?;
        table.note_unused(notes);
    }
    for (at, usual, changes) in segments {
        links[at].segments.push(usual.through_the_day(&changes)?);
    }
    Ok(())
}
