//! What a map says of traffic that the model does without.

use std::collections::BTreeMap;

use super::conditions::Timetable;
use super::tags::Drivers;
use super::{rule_tags, signals};
use crate::notes::Notes;

pub const GATES: &str = "gates, which are taken to be open";
pub const UNPRICED: &str = "tolls with no price";
pub const OTHER_CONDITIONS: &str = "rules for certain dates, weather or vehicles";

/// What each tag of a road or of one of its nodes stands for, if it bears on these drivers and is not used.
pub fn of_tags(timetable: &Timetable, drivers: Drivers) -> Vec<String> {
    let feature = |key: &str, value: &str| match (key, value) {
        (_, "no" | "none") => None,
        ("barrier", "kerb" | "entrance" | "toll_booth" | "cattle_grid") => None,
        ("barrier", _) => Some(GATES),
        ("highway", "stop" | "give_way") => Some("stop and give-way signs"),
        ("railway", "level_crossing") => Some("level crossings"),
        ("smoothness", "impassable" | "very_horrible" | "horrible") => {
            Some("roads that are too rough for cars")
        }
        ("traffic_calming", _) => Some("traffic calming"),
        ("traffic_signals", _) => {
            signals::are_special(value).then_some("ramp meters and other special signals")
        }
        _ => key.starts_with("turn:lanes").then_some("turning lanes"),
    };
    let meaning = |(&key, &value): (&&str, &&str)| {
        feature(key, value).map(String::from).or_else(|| rule_tags::unobeyed(key, value, drivers))
    };
    let mut meanings =
        Vec::from_iter(timetable.periods.iter().flat_map(|(_, tags)| tags).filter_map(meaning));
    meanings.sort_unstable();
    meanings.dedup();
    meanings
}

/// Each meaning comes once for every way, node or relation that has it.
pub fn note<'a>(meanings: impl Iterator<Item = &'a str>, notes: &mut Notes) {
    let mut counts = BTreeMap::<_, u64>::new();
    meanings.for_each(|meaning| *counts.entry(meaning).or_default() += 1);
    if !counts.is_empty() {
        let counts = Vec::from_iter(counts.iter().map(|(meaning, count)| format!("{meaning} ({count})")));
        notes.unused(format!("in the map: {}", counts.join(", ")));
    }
}
