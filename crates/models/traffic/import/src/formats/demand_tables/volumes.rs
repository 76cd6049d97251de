//! Which of a table's columns count trips.

use super::DemandFile;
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
#[rustfmt::skip]
const MEASURES: [&str; 12] =
    ["id", "type", "class", "mode", "time", "dist", "distance", "cost", "toll", "share", "pct", "ownership"];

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
    if let Some(name) = &file.column {
        let name = name.to_lowercase().replace([' ', '-'], "_");
        return Ok((only(table.required_columns([&[&name]])?[0]), false));
    }
    // ActivitySim's `trip_count` is that of the tour.
    if TRIP_IDS.map(|name| table.column(&[name])).iter().any(Option::is_some) {
        return Ok((only(table.column(&WEIGHTS).or_else(|| table.column(&["volume", "trips"]))), true));
    }
    let named =
        Vec::from_iter((0..table.headings().count()).filter_map(|at| by_its_heading(table, at, file)));
    let seems_to_count =
        |heading: &str| heading.split('_').any(|word| VOLUMES.contains(&word) || word == "amount");
    match table.column(&VOLUMES) {
        Some(at) if named.len() < 2 || !table.heading(Some(at)).starts_with("total") => {
            Ok((only(Some(at)), false))
        }
        _ if !named.is_empty() => {
            named.iter().flat_map(|volume| volume.column).for_each(|at| _ = table.take(at));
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

/// Such as `truck`, `am_car_trips` or `07:00-08:00`.
fn by_its_heading(table: &Table, at: usize, file: &DemandFile) -> Option<Volume> {
    if parse_span(table.label(at)).is_some() {
        return Some(Volume { column: Some(at), mode: None, period: Some(table.label(at).into()) });
    }
    let is_period = |word: &&str| PERIODS.contains(word) || file.periods.contains_key(*word);
    // Among periods it is the evening, and among modes an electric car.
    let has_periods = || table.headings().any(|heading| heading.split('_').any(|word| is_period(&word)));
    let words = table.heading(Some(at)).split('_').filter(|word| !VOLUMES.contains(word));
    let (mut period, mut mode): (Vec<_>, Vec<_>) = words.partition(is_period);
    if period.is_empty() && has_periods() {
        period.extend(mode.extract_if(.., |word| *word == "ev"));
    }
    let is_measure = mode.iter().any(|word| MEASURES.contains(word));
    let [period, mode] = [period, mode].map(|words| Some(words.join("_")).filter(|name| !name.is_empty()));
    let is_known =
        mode.as_ref().map_or(period.is_some(), |mode| mode.len() > 1 && file.modes.meaning(mode).is_some());
    (is_known && !is_measure && mode.as_deref() != Some("all")).then_some(Volume {
        column: Some(at),
        mode,
        period,
    })
}
