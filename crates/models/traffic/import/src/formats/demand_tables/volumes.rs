//! Which of a table's columns count trips.

use super::DemandFile;
use super::overlaps::may_include;
use crate::formats::modes::{Meaning, covers, may_name_riders};
use crate::formats::table::{Column, Table, parse_span};
use crate::problem::Result;

#[rustfmt::skip]
pub const VOLUMES: [&str; 18] = [
    "volume", "total", "trips", "demand", "flow", "count", "vehicles", "veh", "vehs", "vol", "value", "number",
    "num_trips", "n_trips", "trip_count", "total_trips", "vehicle_trips", "od_volume",
];
const WEIGHTS: [&str; 4] = ["weight", "trip_weight", "expansion_factor", "trexpfac"];
const TRIP_IDS: [&str; 5] = ["trip_id", "trip_num", "agent_id", "person_id", "vehicle_id"];
const PERIODS: [&str; 9] = ["ea", "am", "md", "pm", "nt", "op", "midday", "evening", "night"];
/// With any of these, a heading that names a mode counts no trips.
const MEASURES: &str = "id type class mode time dist distance cost toll share pct percent ownership km miles vmt vkt vht \
    min mins minutes hours speed occ occupancy pce factor rate ratio tons tonnes fare name";

/// A column of trips, with the mode and the period that its heading names.
#[derive(Default)]
pub struct Volume {
    /// `None` if each row is one trip.
    pub column: Column,
    pub mode: Option<String>,
    pub period: Option<String>,
}

/// The columns, and whether each row is a trip of its own.
pub fn find(table: &mut Table, file: &DemandFile, has_departures: bool) -> Result<(Vec<Volume>, bool)> {
    let only = |column| vec![Volume { column, ..Volume::default() }];
    // Among periods `ev` is the evening, and among modes an electric car.
    let has_periods = table.headings().any(|heading| heading.split('_').any(|word| is_period(word, file)));
    if let Some(name) = &file.column {
        let name = name.to_lowercase().replace([' ', '-'], "_");
        let [column] = table.required_columns([&[&name]])?;
        let mut volume =
            column.and_then(|at| by_its_heading(table, at, file, has_periods)).unwrap_or_default();
        // A table that says nothing of its time leaves in the morning anyway.
        volume
            .period
            .take_if(|name| file.period.is_some() || (name == "am" && !file.periods.contains_key("am")));
        return Ok((vec![Volume { column, ..volume }], false));
    }
    // ActivitySim's `trip_count` is that of the tour.
    if TRIP_IDS.map(|name| table.column(&[name])).iter().any(Option::is_some) {
        return Ok((only(table.column(&WEIGHTS).or_else(|| table.column(&["volume", "trips"]))), true));
    }
    let in_doubt = settle_letters(table, file, has_periods);
    let mut named = Vec::from_iter(
        (0..table.headings().count()).filter_map(|at| by_its_heading(table, at, file, has_periods)),
    );
    // Beside `car_am` and `car_pm`, a column of cars with no period is for the whole day.
    let meaning = |volume: &Volume| volume.mode.as_ref().and_then(|mode| file.modes.meaning(mode));
    let name = |volume: &Volume| volume.mode.clone().unwrap_or_default();
    let timed = named.iter().filter(|it| it.period.is_some());
    let timed = Vec::from_iter(timed.map(|it| (meaning(it).unwrap_or(Meaning::Cars), name(it))));
    named.retain(|it| {
        it.period.is_some()
            || !meaning(it).is_some_and(|own| {
                timed.iter().any(|(part, parts_name)| {
                    ([*part, Meaning::MotorTraffic].contains(&own) && covers(&name(it), parts_name))
                        || (says_total(it, table) && may_include(Some(own), Some(*part)))
                })
            })
    });
    let seems_to_count =
        |heading: &str| heading.split('_').any(|word| VOLUMES.contains(&word) || word == "amount");
    match table.column(&VOLUMES) {
        Some(at) if named.len() < 2 || !table.heading(Some(at)).starts_with("total") => {
            Ok((only(Some(at)), false))
        }
        _ if let Some(at) = in_doubt.filter(|_| !named.is_empty()) => {
            let problem =
                format!("cannot tell whether the letter in `{}` is a unit or a class", table.label(at));
            Err(table.heading_place().error(problem, "spell it out, as in `Truck (hours)` or `Heavy truck`"))
        }
        _ if !named.is_empty() => {
            refuse_riders_in_brackets(&named, table, file)?;
            named.iter().flat_map(|volume| volume.column).for_each(|at| _ = table.take(at));
            mark_totals(&mut named, table, file);
            Ok((named, false))
        }
        _ if let weight @ Some(_) = table.column(&WEIGHTS) => Ok((only(weight), has_departures)),
        _ if has_departures && !table.headings().any(seems_to_count) => Ok((only(None), true)),
        _ => {
            let fix = "add a column headed volume or trips, or name it as `column` in demand.toml";
            Err(table.heading_place().error("there is no column volume", fix))
        }
    }
}

/// A column's mode is read without its brackets, so `Car (passenger)` would be added to `Car (driver)`.
fn refuse_riders_in_brackets(named: &[Volume], table: &Table, file: &DemandFile) -> Result<()> {
    let is_driven = |mode: &String| file.modes.is_driven(mode) == Some(true) && !may_name_riders(mode);
    let driven = named.iter().filter(|it| it.mode.as_ref().is_some_and(is_driven)).flat_map(|it| it.column);
    let has_a_twin =
        |at| driven.clone().any(|it| it != at && table.heading(Some(it)) == table.heading(Some(at)));
    match driven.clone().find(|&at| may_name_riders(table.label(at)) && has_a_twin(at)) {
        Some(at) => {
            let problem = format!("cannot tell whether `{}` counts vehicles", table.label(at));
            Err(table.heading_place().error(problem, "delete it, or head it without brackets"))
        }
        None => Ok(()),
    }
}

/// Capitals that tell apart all the columns of one mode, as in `Truck (M)` and `Truck (H)`, are no metres or hours.
/// Gives a column whose letter may be either.
fn settle_letters(table: &mut Table, file: &DemandFile, has_periods: bool) -> Column {
    let (columns, mut in_doubt) = (0..table.headings().count(), None);
    for at in columns.clone() {
        let Some(letter) = table.letter(at).filter(|_| table.is_a_measure(at)) else { continue };
        let mode = |at| by_its_words(table, at, file, has_periods).and_then(|volume| volume.mode);
        let kind = |at| mode(at).map(|mode| (file.modes.meaning(&mode), mode));
        // The parts would become one class, so their sum could not be recognised.
        let may_have_a_sum = columns.clone().filter(|&other| table.letter(other).is_none()).any(|other| {
            kind(other).zip(kind(at)).is_some_and(|(sum, own)| sum.0 == own.0 && covers(&sum.1, &own.1))
        });
        if mode(at).and_then(|mode| file.modes.is_driven(&mode)) != Some(true) {
            continue;
        }
        let alike = columns.clone().filter(|&other| table.heading(Some(other)) == table.heading(Some(at)));
        let letters = Vec::from_iter(alike.map(|other| table.letter(other)));
        if letters.len() > 1 && !may_have_a_sum && letters.iter().all(|it| it.is_some_and(char::is_uppercase))
        {
            table.take_unit_for_a_remark(at);
        } else if letter.is_uppercase() || !letters.contains(&None) {
            in_doubt = in_doubt.or(Some(at));
        }
    }
    in_doubt
}

fn is_period(word: &str, file: &DemandFile) -> bool {
    PERIODS.contains(&word) || file.periods.contains_key(word)
}

fn says_total(volume: &Volume, table: &Table) -> bool {
    table.heading(volume.column).split('_').any(|word| word == "total")
}

/// `total_auto` is the class `auto`, unless there are other columns that it may add up.
fn mark_totals(volumes: &mut [Volume], table: &Table, file: &DemandFile) {
    let parts = volumes.iter().filter(|it| !says_total(it, table)).filter_map(|it| it.mode.as_ref());
    let parts = Vec::from_iter(parts.map(|mode| file.modes.meaning(mode)));
    for volume in volumes.iter_mut().filter(|it| says_total(it, table)) {
        let meaning = volume.mode.as_ref().and_then(|mode| file.modes.meaning(mode));
        if parts.iter().any(|&part| may_include(meaning, part)) {
            volume.mode = Some(volume.mode.as_ref().map_or("total".into(), |mode| format!("total_{mode}")));
        }
    }
}

/// Such as `truck`, `am_car_trips` or `07:00-08:00`.
fn by_its_heading(table: &Table, at: usize, file: &DemandFile, has_periods: bool) -> Option<Volume> {
    if parse_span(table.label(at)).is_some() {
        return Some(Volume { column: Some(at), mode: None, period: Some(table.label(at).into()) });
    }
    by_its_words(table, at, file, has_periods).filter(|_| !table.is_a_measure(at))
}

/// Whatever the heading has in brackets.
fn by_its_words(table: &Table, at: usize, file: &DemandFile, has_periods: bool) -> Option<Volume> {
    let words = table.heading(Some(at)).split('_').filter(|word| !VOLUMES.contains(word));
    let (mut period, mut mode): (Vec<_>, Vec<_>) = words.partition(|word| is_period(word, file));
    if period.is_empty() && has_periods {
        period.extend(mode.extract_if(.., |word| *word == "ev"));
    }
    // Without its last word, `passenger vehicles` would be riders.
    if table.heading(Some(at)).split_once("passenger_").is_some_and(|(_, rest)| {
        rest.split('_').any(|word| word.starts_with("veh") && VOLUMES.contains(&word))
    }) {
        mode.push("vehicles");
    }
    let is_measure = mode.iter().any(|word| MEASURES.split(' ').any(|it| it == *word));
    let [period, mode] = [period, mode].map(|words| Some(words.join("_")).filter(|name| !name.is_empty()));
    let is_known =
        mode.as_ref().map_or(period.is_some(), |mode| mode.len() > 1 && file.modes.meaning(mode).is_some());
    (is_known && !is_measure && mode.as_deref() != Some("all")).then_some(Volume {
        column: Some(at),
        mode,
        period,
    })
}
