//! `segment.csv`, `segment_lane.csv` and their changes through the day, in the units of the files.

use std::collections::HashMap;

use tidewarp_traffic::rules::Classes;

use super::calendar::{Calendar, Timed};
use super::lane_changes::{self, LaneRow, LaneTerms, NUMBER};
use super::lanes::BOTH_WAYS_FIX;
use super::link_rules::{TollColumns, Tolls};
use super::links::LinkRow;
use super::open_table;
use super::units::Units;
use super::uses::Uses;
use crate::formats::input::Folder;
use crate::formats::table::{Column, Table};
use crate::notes::Notes;
use crate::problem::{Located, Place, Result};
use crate::roads::Roads;

pub struct Segment {
    pub place: Place,
    id: String,
    /// Where it begins and ends, in metres, and whether that is measured from its link's downstream end.
    pub span: Option<[f64; 2]>,
    pub is_reversed: bool,
    pub is_unit_stated: bool,
    pub usual: Terms,
    pub changes: Vec<Timed<Terms>>,
    pub lanes: Vec<LaneRow>,
    /// For each of those, the place of its parent among the link's.
    pub parents: Vec<Option<usize>>,
}

/// What a row puts in place of its link's figures.
pub struct Terms {
    pub width: Option<Width>,
    pub capacity: Option<f64>,
    pub speed: Option<f64>,
    pub admitted: Option<Classes>,
    pub tolls: Tolls,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Width {
    /// Counted as `link.csv` counts.
    pub lanes: f64,
    /// On the left and on the right.
    pub dropped: [f64; 2],
    /// Those that it adds on the left, which are for turning.
    pub pockets: f64,
}

struct Columns([Column; 6], TollColumns);

impl Columns {
    fn find(table: &mut Table, uses: &Uses) -> Self {
        let names = ["lanes", "l_lanes_added", "r_lanes_added", "capacity", "free_speed", "allowed_uses"];
        Self(names.map(|name| table.column(&[name])), TollColumns::find(table, &uses.modes, ""))
    }

    fn read(&self, row: &Table, link: &LinkRow, uses: &Uses) -> Result<Terms> {
        let [lanes, left, right, capacity, speed, list] = self.0;
        let added =
            [row.number_in(left)?, row.number_in(right)?].map(|added| added.filter(|_| link.lanes.is_some()));
        let sum = added.into_iter().flatten().reduce(|a, b| a + b);
        let lanes = row.amount_in(lanes)?.or(link.lanes.zip(sum).map(|(own, added)| own + added));
        if lanes.is_some_and(|lanes| lanes < 0.0) {
            return Err(row.error("the segment drops more lanes than its link has", "give its lanes"));
        }
        let capacity = row.hourly_in(capacity)?;
        let is_less = |own: Option<f64>, usual| own.is_some() && own < usual;
        if link.may_run_both_ways() && (is_less(lanes, link.lanes) || is_less(capacity, link.capacity)) {
            return Err(row.error(NARROWS_BOTH_WAYS, BOTH_WAYS_FIX));
        }
        Ok(Terms {
            width: lanes.map(|lanes| Width {
                lanes,
                dropped: added.map(|added| (-added.unwrap_or(0.0)).max(0.0)),
                pockets: added[0].unwrap_or(0.0).max(0.0),
            }),
            capacity,
            speed: row.speed_in(speed)?,
            admitted: row.text(list).map(|list| uses.admitted(list, row)).transpose()?,
            tolls: self.1.read(row)?,
        })
    }
}

pub const NARROWS_BOTH_WAYS: &str =
    "the link runs both ways, and a segment cannot say which of them it narrows";

/// The segments that have been read, each with the place of its link.
struct Segments(Vec<(usize, Segment)>, HashMap<String, Vec<usize>>);

pub fn read(
    folder: &Folder,
    links: &mut [LinkRow],
    (uses, calendar, units): (&Uses, &Calendar, &Units),
    roads: &Roads,
    notes: &mut Notes,
) -> Result<()> {
    let Some(table) = open_table(folder, "segment", &["link_id"], notes)? else { return Ok(()) };
    let mut segments = Segments::read(units.apply_to(table), links, uses, units, roads)?;
    if let Some(table) = open_table(folder, "segment_tod", &["segment_id"], notes)? {
        segments.read_changes(units.apply_to(table), links, uses, calendar, notes)?;
    }
    if let Some(table) = open_table(folder, "segment_lane", &["segment_id"], notes)? {
        segments.read_lanes(table, links, uses)?;
    }
    if let Some(table) = open_table(folder, "segment_lane_tod", &["segment_lane_id"], notes)? {
        let rows = segments.0.iter_mut().flat_map(|(_, Segment { id, lanes, .. })| {
            let id = id.as_str();
            lanes.iter_mut().map(move |row| (id, row))
        });
        lane_changes::read(table, "segment_lane_id", rows, uses, calendar, notes)?;
    }
    segments.0.into_iter().for_each(|(link, segment)| links[link].segments.push(segment));
    Ok(())
}

impl Segments {
    fn read(mut table: Table, links: &[LinkRow], uses: &Uses, units: &Units, roads: &Roads) -> Result<Self> {
        let [link_id] = table.required_columns([&["link_id"]])?;
        let [id, node, start, end] =
            ["segment_id", "ref_node_id", "start_lr", "end_lr"].map(|name| table.column(&[name]));
        let columns = Columns::find(&mut table, uses);
        let stated = [[start, end], [end, start]]
            .map(|[own, other]| table.length_unit(own).or(table.length_unit(other)));
        let [start_m, end_m] = stated.map(|unit| unit.unwrap_or(units.short_length).metres());
        let mut by_link = HashMap::<_, Vec<_>>::new();
        links.iter().enumerate().for_each(|(at, link)| by_link.entry(link.id.as_str()).or_default().push(at));
        let mut all = Self(Vec::new(), HashMap::new());
        table.each_row(|row| {
            let (link, node) = (row.required_id(link_id)?, row.id(node).and_then(|id| roads.node(id)));
            let unknown =
                || row.error(format!("there is no link `{link}`"), "correct the link_id, or delete the row");
            let namesakes = by_link.get(link).ok_or_else(unknown)?;
            let has_node = |at: &&usize| node.is_some_and(|node| links[**at].ends.contains(&node));
            let any_has = namesakes.iter().any(|at| has_node(&at));
            for &at in namesakes.iter().filter(|at| has_node(at) || !any_has) {
                let (link, mut usual) = (&links[at], columns.read(row, &links[at], uses)?);
                // Tools write a capacity of 0 for one that is unknown.
                usual.capacity.take_if(|it| *it == 0.0);
                usual.tolls.forget_if_those_of(&link.tolls);
                let id = row.id(id).unwrap_or_default().to_owned();
                all.1.entry(id.clone()).or_default().push(all.0.len());
                let segment = Segment {
                    place: row.place(),
                    id,
                    span: row
                        .number_in(start)?
                        .zip(row.number_in(end)?)
                        .map(|(a, b)| (a * start_m, b * end_m))
                        .map(|(a, b)| [a.min(b), a.max(b)]),
                    is_unit_stated: units.is_short_length_stated || stated[0].is_some(),
                    is_reversed: node == Some(link.ends[1]) && link.ends[0] != link.ends[1],
                    usual,
                    changes: Vec::new(),
                    lanes: Vec::new(),
                    parents: Vec::new(),
                };
                all.0.push((at, segment));
            }
            Ok(())
        })?;
        Ok(all)
    }

    fn named(&self, row: &Table, column: Column) -> Result<Vec<usize>> {
        let id = row.required_id(column)?;
        match self.1.get(id) {
            Some(all) if all.iter().all(|&at| self.0[at].1.place.line == self.0[all[0]].1.place.line) => {
                Ok(all.clone())
            }
            Some(_) => {
                Err(row.error(format!("several segments are called `{id}`"), "give each its own segment_id"))
            }
            None => Err(
                row.error(format!("there is no segment `{id}`"), "correct the segment_id, or delete the row")
            ),
        }
    }

    fn read_changes(
        &mut self,
        mut table: Table,
        links: &[LinkRow],
        uses: &Uses,
        calendar: &Calendar,
        notes: &mut Notes,
    ) -> Result<()> {
        let ([id], when) = (table.required_columns([&["segment_id"]])?, Calendar::columns(&mut table));
        let (columns, _) = (Columns::find(&mut table, uses), table.column(&["segment_tod_id"]));
        table.each_row(|row| {
            for at in self.named(row, id)? {
                let ((link, segment), hours) = (&mut self.0[at], calendar.required_hours(row, when, notes)?);
                segment.changes.push(Timed {
                    place: row.place(),
                    hours,
                    value: columns.read(row, &links[*link], uses)?,
                });
            }
            Ok(())
        })?;
        Ok(())
    }

    fn read_lanes(&mut self, mut table: Table, links: &[LinkRow], uses: &Uses) -> Result<()> {
        let [id, number] = table.required_columns([&["segment_id"], NUMBER])?;
        let [own_id, parent_id] = ["segment_lane_id", "parent_lane_id"].map(|name| table.column(&[name]));
        let terms = LaneTerms::columns(&mut table);
        table.each_row(|row| {
            let LaneTerms { number: own_number, uses } = LaneTerms::read(row, terms, uses)?;
            let number = own_number.ok_or_else(|| row.empty(number))?;
            for at in self.named(row, id)? {
                let (link, segment) = &mut self.0[at];
                let of_link = &links[*link].layout.rows;
                let parent = row.id(parent_id).and_then(|id| of_link.iter().position(|lane| lane.id == id));
                if parent.is_none() && row.id(parent_id).is_some() && !of_link.is_empty() {
                    return Err(
                        row.wrong(parent_id, "give the lane_id of one of the link's rows in lane.csv")
                    );
                }
                if number != 0
                    && segment.lanes.iter().any(|other| other.number == number && other.uses != uses)
                {
                    return Err(row.error("another row gives this lane other uses", "give each lane one row"));
                }
                let id = row.id(own_id).unwrap_or_default().into();
                segment.lanes.push(LaneRow { id, number, uses, changes: Vec::new() });
                segment.parents.push(parent);
            }
            Ok(())
        })?;
        Ok(())
    }
}
