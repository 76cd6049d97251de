//! `lane_tod.csv` and `segment_lane_tod.csv`, which give a lane another number or other uses at some times.

use std::collections::HashMap;

use tidewarp_traffic::rules::Classes;

use super::calendar::{Calendar, Timed, holding};
use super::uses::{Purpose, Uses};
use crate::formats::table::{Column, Table};
use crate::notes::Notes;
use crate::problem::{Located, Result};

/// What a row says of a lane.
#[derive(Clone, Copy)]
pub struct LaneTerms {
    pub number: Option<i8>,
    pub uses: Option<(Purpose, Classes)>,
}

/// A row of `lane.csv` or `segment_lane.csv`.
#[derive(Clone)]
pub struct LaneRow {
    pub id: String,
    pub number: i8,
    pub uses: Option<(Purpose, Classes)>,
    pub changes: Vec<Timed<LaneTerms>>,
}

impl LaneTerms {
    /// Those of the number and the uses.
    pub fn columns(table: &mut Table) -> [Column; 2] {
        ["width", "r_barrier", "l_barrier"].iter().for_each(|name| _ = table.column(&[name]));
        [table.column(NUMBER), table.column(&["allowed_uses"])]
    }

    pub fn read(row: &Table, [number, list]: [Column; 2], uses: &Uses) -> Result<Self> {
        let wrong = |_| row.wrong(number, "number the lanes from 1, from left to right");
        let of_list = |list| Ok((uses.purpose(list, row)?, uses.admitted(list, row)?));
        Ok(Self {
            number: row.id(number).map(str::parse).transpose().map_err(wrong)?,
            uses: row.text(list).map(of_list).transpose()?,
        })
    }
}

pub const NUMBER: &[&str] = &["lane_num", "lane_number", "lane_no"];

impl LaneRow {
    /// Some files number their lanes from 0. For a lane that ever has another number, 0 means that it is not there.
    pub fn is_absent_at_zero(&self) -> bool {
        self.number != 0
            || self.changes.iter().any(|change| change.value.number.is_some_and(|number| number != 0))
    }

    /// Its number and uses.
    pub fn at(&self, time: Option<u32>) -> Result<(i8, Option<(Purpose, Classes)>)> {
        let number = holding(&self.changes, time, |terms| terms.number)?.unwrap_or(self.number);
        Ok((number, holding(&self.changes, time, |terms| terms.uses)?.or(self.uses)))
    }
}

/// `key` heads the lanes' ids. Each lane comes with the id of its link or segment.
pub fn read<'a>(
    mut table: Table,
    key: &'static str,
    lanes: impl Iterator<Item = (&'a str, &'a mut LaneRow)>,
    uses: &Uses,
    calendar: &Calendar,
    notes: &mut Notes,
) -> Result<()> {
    let ([id], when) = (table.required_columns([&[key]])?, Calendar::columns(&mut table));
    let (terms, _) = (LaneTerms::columns(&mut table), table.column(&[&key.replace("_id", "_tod_id")]));
    let mut by_id = HashMap::<_, Vec<_>>::new();
    lanes.for_each(|(owner, lane)| by_id.entry(lane.id.clone()).or_default().push((owner, lane)));
    table.each_row(|row| {
        let id = row.required_id(id)?;
        let unknown =
            || row.error(format!("there is no lane `{id}`"), format!("correct the {key}, or delete the row"));
        let lanes = by_id.get_mut(id).ok_or_else(unknown)?;
        if lanes.iter().any(|(owner, lane)| (*owner, lane.number) != (lanes[0].0, lanes[0].1.number)) {
            return Err(
                row.error(format!("several lanes are called `{id}`"), format!("give each its own {key}"))
            );
        }
        let (value, hours) = (LaneTerms::read(row, terms, uses)?, calendar.required_hours(row, when, notes)?);
        for (_, lane) in lanes {
            lane.changes.push(Timed { place: row.place(), hours: hours.clone(), value });
        }
        Ok(())
    })?;
    Ok(())
}
