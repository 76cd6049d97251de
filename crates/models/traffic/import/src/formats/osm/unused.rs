//! What a map says of traffic that the model does without.

use std::collections::BTreeMap;

use super::access::{self, Access, MODES, ONE_WAY_KEYS, SIDES};
use crate::notes::Notes;

/// What each tag of a road or of one of its nodes stands for, if it bears on traffic and is not used.
pub fn of_tags<'a>(tags: impl Iterator<Item = (&'a str, &'a str)>) -> Vec<&'static str> {
    let meaning = |(key, value): (&str, &str)| match (key, value) {
        (_, "no" | "none") => None,
        ("toll", _) | ("barrier", "toll_booth") => Some("tolls"),
        ("barrier", "kerb" | "entrance") => None,
        ("barrier", _) => Some("gates and bollards"),
        ("highway", "stop" | "give_way") => Some("stop and give-way signs"),
        ("railway", "level_crossing") => Some("level crossings"),
        ("traffic_calming", _) => Some("traffic calming"),
        _ if is_rule_of_access(key) => match Access::of(value) {
            Access::Open | Access::Barred => None,
            Access::Local | Access::Deliveries => Some("roads that are closed to through traffic"),
            Access::Unknown => Some("rules of access that are not understood"),
        },
        _ if ONE_WAY_KEYS.contains(&key) => match value {
            "alternating" => Some("roads on which the directions take turns"),
            "reversible" => Some("the hours of reversible roads, which are opened both ways"),
            _ => access::directions(value).is_none().then_some("rules of direction that are not understood"),
        },
        _ if key.ends_with(":conditional") => Some("rules for certain times"),
        _ if key.split_once(":lanes").is_some_and(|(mode, _)| MODES.contains(&mode)) => {
            Some("rules of access for single lanes")
        }
        _ if key.starts_with("turn:lanes") => Some("turning lanes"),
        _ if ["hov", "lanes:bus", "lanes:psv", "bus:lanes", "psv:lanes", "busway"]
            .iter()
            .any(|start| key.starts_with(start)) =>
        {
            Some("lanes for buses or car pools")
        }
        _ => None,
    };
    let mut meanings = Vec::from_iter(tags.filter_map(meaning));
    meanings.sort_unstable();
    meanings.dedup();
    meanings
}

fn is_rule_of_access(key: &str) -> bool {
    let (mode, side) = key.split_once(':').unwrap_or((key, SIDES[0]));
    MODES.contains(&mode) && SIDES.contains(&side)
}

/// Each meaning comes once for every way, node or relation that has it.
pub fn note(meanings: impl Iterator<Item = &'static str>, notes: &mut Notes) {
    let mut counts = BTreeMap::<_, u64>::new();
    meanings.for_each(|meaning| *counts.entry(meaning).or_default() += 1);
    if !counts.is_empty() {
        let counts = Vec::from_iter(counts.iter().map(|(meaning, count)| format!("{meaning} ({count})")));
        notes.unused(format!("in the map: {}", counts.join(", ")));
    }
}
