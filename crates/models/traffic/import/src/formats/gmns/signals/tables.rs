//! The timing tables, as their rows give them.

use std::collections::{BTreeMap, HashMap, HashSet};

use tidewarp_traffic::rules::Hours;

use super::cycle::Phase;
use crate::formats::gmns::calendar::Calendar;
use crate::formats::gmns::movements::Movements;
use crate::formats::table::{Column, Table};
use crate::notes::{Kind, Notes};
use crate::problem::{Located, Place, Result};

pub const PLAN_ID: &[&str] = &["timing_plan_id"];
pub const PHASE_ID: &[&str] = &["timing_phase_id"];
const LONGEST_S: f64 = 3600.0;

pub struct Plan {
    pub place: Place,
    pub controller: String,
    pub hours: Vec<Hours>,
    pub cycle_s: Option<f64>,
    pub phases: Vec<Phase>,
    pub offsets: Vec<Offset>,
}

/// So many seconds after that of its master, or else after midnight, this part of this phase begins.
pub struct Offset {
    pub place: Place,
    pub controller: String,
    pub master: Option<String>,
    pub phase: Option<u32>,
    pub part: String,
    pub seconds: f64,
}

pub type Turns = HashMap<String, Vec<([u32; 2], String)>>;
pub type Plans = BTreeMap<String, Plan>;

fn seconds(row: &Table, column: Column) -> Result<Option<f64>> {
    match row.amount_in(column)?.map(|time| time * row.factor_to(1.0, column)) {
        Some(seconds) if seconds > LONGEST_S => Err(row.wrong(column, "write a number of seconds")),
        seconds => Ok(seconds),
    }
}

fn whole(row: &Table, column: Column) -> Result<Option<u32>> {
    Ok(row.amount_in(column)?.map(|number| number as u32))
}

fn plan_of<'a>(row: &Table, column: Column, plans: &'a mut Plans) -> Result<&'a mut Plan> {
    plans
        .get_mut(row.required_id(column)?)
        .ok_or_else(|| row.wrong(column, "add that plan to signal_timing_plan.csv"))
}

/// A plan that does not say when it holds is for all the times that have no other.
pub fn read_plans(mut table: Table, calendar: &Calendar, notes: &mut Notes) -> Result<Plans> {
    let ([id], when) = (table.required_columns([PLAN_ID])?, Calendar::columns(&mut table));
    let [controller, cycle] = ["controller_id", "cycle_length"].map(|name| table.column(&[name]));
    let mut plans = Plans::new();
    table.each_row(|row| {
        let plan = Plan {
            place: row.place(),
            controller: row.id(controller).unwrap_or_default().into(),
            hours: calendar.hours(row, when, notes)?.unwrap_or(vec![Hours::ALWAYS]),
            cycle_s: seconds(row, cycle)?.filter(|&seconds| seconds > 0.0),
            phases: Vec::new(),
            offsets: Vec::new(),
        };
        let other = plans.insert(row.required_id(id)?.into(), plan);
        other.map_or(Ok(()), |_| Err(row.wrong(id, "give each plan its own id")))
    })?;
    Ok(plans)
}

pub fn read_phases(mut table: Table, plans: &mut Plans, notes: &mut Notes) -> Result<()> {
    let [id, plan] = table.required_columns([PHASE_ID, PLAN_ID])?;
    let times = ["min_green", "max_green", "extension", "clearance", "walk_time", "ped_clearance"];
    let (times, mut ids) = (times.map(|name| table.column(&[name])), HashSet::new());
    let numbers = ["signal_phase_num", "barrier", "ring", "position"].map(|name| table.column(&[name]));
    table.each_row(|row| {
        let [least, most, extension, clearance, walk, crossing] = times.map(|column| seconds(row, column));
        let [number, barrier, ring, position] = numbers.map(|column| whole(row, column));
        let (least, extension) = (least?, extension?.unwrap_or(0.0));
        let most = most?.filter(|&most| most > 0.0).or(least.map(|least| least + extension));
        if least.is_some() && most > least {
            notes.tally(
                Kind::Guess,
                "actuated phases, run at fixed times as if each took its longest green",
                row,
            );
        }
        let green_s = match (most, walk?) {
            (Some(most), _) => most,
            (None, Some(walk)) => walk + crossing?.unwrap_or(0.0),
            (None, None) => return Err(row.error("this phase has no green", "give its min_green")),
        };
        if !ids.insert(row.required_id(id)?.to_owned()) {
            return Err(row.wrong(id, "give each phase of each plan its own id"));
        }
        plan_of(row, plan, plans)?.phases.push(Phase {
            id: row.required_id(id)?.into(),
            number: number?,
            green_s,
            clearance_s: clearance?.unwrap_or(0.0),
            slot: [barrier?, ring?, position?],
        });
        Ok(())
    })
}

pub fn read_offsets(mut table: Table, plans: &mut Plans) -> Result<()> {
    let [plan, offset] = table.required_columns([PLAN_ID, &["offset"]])?;
    let [controller, master, phase, part] =
        ["controller_id", "coord_contr_id", "coord_phase", "coord_ref_to"].map(|name| table.column(&[name]));
    table.each_row(|row| {
        let name = row.text(part).unwrap_or_default().to_lowercase().replace(' ', "_");
        if !["", "begin_of_green", "begin_of_yellow", "begin_of_red"].contains(&name.as_str()) {
            return Err(row.wrong(part, "write begin_of_green, begin_of_yellow or begin_of_red"));
        }
        plan_of(row, plan, plans)?.offsets.push(Offset {
            place: row.place(),
            master: row.id(master).map(String::from),
            controller: row.id(controller).unwrap_or_default().into(),
            phase: whole(row, phase)?,
            part: name,
            seconds: row.number_in(offset)?.unwrap_or(0.0) * row.factor_to(1.0, offset),
        });
        Ok(())
    })
}

/// For each phase's id, the turns that have a green in it, each with the id of its movement.
pub fn read_turns(
    mut table: Table,
    plans: &Plans,
    movements: &Movements,
    notes: &mut Notes,
) -> Result<Turns> {
    let [phase, movement] = table.required_columns([&[PHASE_ID[0], "signal_phase_num"], &["mvmt_id"]])?;
    // Earlier versions of the specification name a controller's phase, in all its plans.
    let (by_number, controller) = (table.column(PHASE_ID).is_none(), table.column(&["controller_id"]));
    let protection = table.column(&["protection"]);
    let phases = plans.values().flat_map(|plan| &plan.phases);
    let mut turns = Turns::from_iter(phases.map(|phase| (phase.id.clone(), Vec::new())));
    table.each_row(|row| {
        // The other rows are crossings for pedestrians.
        let Some(id) = row.id(movement) else { return Ok(()) };
        let mut phases = vec![row.required_id(phase)?];
        if by_number {
            let (number, controller) = (whole(row, phase)?, row.id(controller));
            let own = plans.values().filter(|plan| controller.is_none_or(|id| plan.controller == id));
            phases = own
                .flat_map(|plan| &plan.phases)
                .filter(|it| it.number == number)
                .map(|it| &*it.id)
                .collect();
        }
        if phases.first().is_none_or(|&id| !turns.contains_key(id)) {
            return Err(row.wrong(phase, "add that phase to signal_timing_phase.csv"));
        }
        let protection = row.text(protection).unwrap_or_default().to_lowercase();
        let is_driven =
            |turn: &[u32; 2]| movements.turns[turn].iter().any(|it| it.id == id && it.is_driven());
        for turn in movements.named(id, row)?.into_iter().filter(is_driven) {
            if protection == "rtor" {
                notes.tally(Kind::Unused, "right turns on red", row);
            } else {
                if protection == "permitted" {
                    notes.tally(
                        Kind::Unused,
                        "the giving way of turns that are permitted and not protected",
                        row,
                    );
                }
                for &phase in &phases {
                    turns.entry(phase.into()).or_default().push((turn, id.into()));
                }
            }
        }
        Ok(())
    })?;
    Ok(turns)
}
