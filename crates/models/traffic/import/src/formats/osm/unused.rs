//! What a map says of traffic that the model does without.

use std::collections::BTreeMap;

use super::access::{self, Access, MODES, ONE_WAY_KEYS, SIDES};
use super::conditions::Timetable;
use super::tags::Drivers;
use super::{signals, speeds};
use crate::notes::Notes;

pub const GATES: &str = "gates, which are taken to be open";
pub const UNPRICED: &str = "tolls with no price";
pub const OTHER_CONDITIONS: &str = "rules for certain dates, weather or vehicles";

/// What each tag of a road or of one of its nodes stands for, if it bears on these drivers and is not used.
pub fn of_tags(timetable: &Timetable, drivers: Drivers) -> Vec<&'static str> {
    let meaning = |(&key, &value): (&&str, &&str)| match (key, value) {
        (_, "no" | "none") => None,
        ("barrier", "kerb" | "entrance" | "toll_booth" | "cattle_grid") => None,
        ("barrier", _) => Some(GATES),
        ("highway", "stop" | "give_way") => Some("stop and give-way signs"),
        ("railway", "level_crossing") => Some("level crossings"),
        ("traffic_calming", _) => Some("traffic calming"),
        ("traffic_signals", _) => {
            signals::are_special(value).then_some("ramp meters and other special signals")
        }
        ("maxspeed", _) => {
            speeds::kph(value).is_none().then_some("speed limits that vary or are not understood")
        }
        ("maxweight" | "maxheight" | "maxlength" | "maxwidth" | "maxspeed:hgv", _) => {
            drivers.have_trucks().then_some("limits on the sizes and speeds of trucks")
        }
        _ if is_rule_of_access(key) || key == "hgv" && drivers.have_trucks() => match Access::of(value) {
            Access::Open | Access::Barred => None,
            Access::Local | Access::Deliveries => Some("roads that are closed to through traffic"),
            Access::Unknown => Some("rules of access that are not understood"),
        },
        _ if ONE_WAY_KEYS.contains(&key) => match value {
            "alternating" => Some("roads on which the directions take turns"),
            _ => access::directions(value).is_none().then_some("rules of direction that are not understood"),
        },
        _ if key.starts_with("turn:lanes") => Some("turning lanes"),
        _ if key.starts_with("hov:lanes") || key.starts_with("lanes:hov") => {
            drivers.have_pools().then_some("lanes for car pools, which are opened to all")
        }
        ("hov", "lane") => Some("lanes for car pools, which are opened to all"),
        _ => None,
    };
    let mut meanings =
        Vec::from_iter(timetable.periods.iter().flat_map(|(_, tags)| tags).filter_map(meaning));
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
