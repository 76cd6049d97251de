//! `lane_tod.csv`, which gives a lane another number or other uses at some times.

use std::collections::HashMap;

use tidewarp_traffic::rules::{Classes, Hours};

use super::calendar::{Calendar, Timed, overlay, timeline};
use super::uses::{Purpose, Uses};
use crate::formats::table::Table;
use crate::notes::Notes;
use crate::problem::{Located, Result};

pub struct LaneChange {
    /// Its number in `lane.csv`.
    lane: i8,
    number: Option<i8>,
    uses: Option<(Purpose, Classes)>,
}

#[derive(Clone, Copy)]
pub struct Lane {
    pub number: i8,
    pub uses: (Purpose, Classes),
}

/// A link's lanes at one time. Each count includes the next.
#[derive(Clone, Copy, PartialEq)]
pub struct Layout {
    pub for_motors: f64,
    pub with_buses: f64,
    pub for_traffic: f64,
    pub admitted: Classes,
}

/// Gives the changes by link. `lanes` has the links and numbers that go with each `lane_id`.
pub fn read(
    mut table: Table,
    lanes: &HashMap<String, Vec<(String, i8)>>,
    uses: &Uses,
    calendar: &Calendar,
    notes: &mut Notes,
) -> Result<HashMap<String, Vec<Timed<LaneChange>>>> {
    let ([id], when) = (table.required_columns([&["lane_id"]])?, Calendar::columns(&mut table));
    let [number, list, ..] = ["lane_num", "allowed_uses", "lane_tod_id", "width", "r_barrier", "l_barrier"]
        .map(|name| table.column(&[name]));
    let mut changes = HashMap::<_, Vec<_>>::new();
    table.each_row(|row| {
        let id = row.required_id(id)?;
        let (link, lane) = match lanes.get(id).map(Vec::as_slice) {
            Some([first, others @ ..]) if others.iter().all(|other| other == first) => first,
            Some(_) => return Err(row.error(format!("several lanes are called `{id}`"), "give each its own lane_id")),
            None => return Err(row.error(format!("there is no lane `{id}`"), "correct the lane_id, or delete the row")),
        };
        let wrong = |_| row.wrong(number, "number the lanes from 1, from left to right");
        let number = row.id(number).map(str::parse).transpose().map_err(wrong)?;
        let uses = match row.text(list) {
            Some(list) => Some((uses.purpose(list, row)?, uses.admitted(list, row)?)),
            None => None,
        };
        let (hours, value) = (calendar.required_hours(row, when, notes)?, LaneChange { lane: *lane, number, uses });
        changes.entry(link.clone()).or_default().push(Timed { place: row.place(), hours, value });
        Ok(())
    })?;
    table.note_unused(notes);
    Ok(changes)
}

/// Lanes that are numbered before `first` are for turning, and are not counted.
pub fn layouts(lanes: &[Lane], first: i8, changes: &[Timed<LaneChange>]) -> Result<Vec<(Hours, Layout)>> {
    let none = Layout { for_motors: 0.0, with_buses: 0.0, for_traffic: 0.0, admitted: Classes::NONE };
    lanes.iter().try_fold(vec![(Hours::ALWAYS, none)], |sums, lane| {
        let numbers = timeline(lane.number, changes, |it| it.number.filter(|_| it.lane == lane.number))?;
        let uses = timeline(lane.uses, changes, |it| it.uses.filter(|_| it.lane == lane.number))?;
        let own = overlay(&numbers, &uses, |number, uses| (number >= first, uses));
        Ok(overlay(&sums, &own, |sum, (counts, (purpose, admitted))| {
            let one_if = |least| f64::from(counts && purpose >= least);
            Layout {
                for_motors: sum.for_motors + one_if(Purpose::OtherVehicles),
                with_buses: sum.with_buses + one_if(Purpose::Buses),
                for_traffic: sum.for_traffic + one_if(Purpose::Traffic),
                admitted: sum.admitted.with(admitted),
            }
        }))
    })
}
