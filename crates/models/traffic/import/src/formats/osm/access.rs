//! Which vehicles may use a way, and in which directions.

use tidewarp_traffic::rules::{Class, VehicleKind};

use super::conditions::Tags;

/// The most specific of these decides.
pub const MODES: [&str; 4] = ["motorcar", "motor_vehicle", "vehicle", "access"];
pub const ONE_WAY_KEYS: [&str; 4] = ["oneway:motorcar", "oneway:motor_vehicle", "oneway:vehicle", "oneway"];
pub const SIDES: [&str; 2] = ["forward", "backward"];
const HEAVIEST_VAN_T: f64 = 3.5;
const SOLID_BARRIERS: [&str; 14] = [
    "block",
    "bollard",
    "bus_trap",
    "chain",
    "cycle_barrier",
    "debris",
    "fence",
    "jersey_barrier",
    "kissing_gate",
    "log",
    "planter",
    "stile",
    "sump_buster",
    "wall",
];

/// From the widest to the narrowest, since a list allows whatever one of its values does.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    Open,
    /// For those who have business there.
    Local,
    Barred,
    /// Alone it marks a street with shops, and beside a value that bars cars it does not let them in.
    Deliveries,
    Unknown,
}

impl Access {
    pub fn of(list: &str) -> Self {
        let of_value = |value: &str| match value.trim() {
            "yes" | "designated" | "permissive" | "public" | "official" | "discouraged" => Self::Open,
            "destination" | "customers" | "permit" | "residents" => Self::Local,
            "no" | "private" | "agricultural" | "forestry" | "emergency" | "military" | "psv" | "bus"
            | "taxi" => Self::Barred,
            "delivery" => Self::Deliveries,
            _ => Self::Unknown,
        };
        list.split(';').map(of_value).min().unwrap_or(Self::Unknown)
    }
}

pub fn is_a_pool(class: &Class, least: f64) -> bool {
    class.occupancy >= least && crate::formats::modes::Modes::default().persons_pooling(class) >= least
}

/// The words that the map has for a class, from the most specific, which decides.
pub fn modes_of(class: &Class, tags: &Tags) -> Vec<&'static str> {
    let least_pool = tags.get("hov:minimum").and_then(|persons| persons.parse().ok()).unwrap_or(2.0);
    match class.kind {
        VehicleKind::Bus => [&["bus", "psv"], &MODES[1..]].concat(),
        VehicleKind::Truck => [&["hgv"], &MODES[..]].concat(),
        VehicleKind::Car if is_a_pool(class, least_pool) => [&["hov"], &MODES[..]].concat(),
        VehicleKind::Car => MODES.into(),
    }
}

/// Whether a class may go along a way's nodes, or against them, if the tags say.
pub fn admits(class: &Class, tags: &Tags, side: usize) -> Option<bool> {
    let tag = |key: &str| tags.get(format!("{key}:{}", SIDES[side]).as_str()).or(tags.get(key)).copied();
    // A value that does not speak of all such vehicles leaves them to the more general tag.
    let rule = |mode: &&str| match (*mode, Access::of(tag(mode).or_else(|| tag(&format!("access:{mode}")))?))
    {
        // It says that there is no lane for car pools.
        ("hov", Access::Barred) => None,
        (_, access) => (access <= Access::Barred).then_some(access != Access::Barred),
    };
    let tonnes = ["maxweight", "maxweightrating", "maxweightrating:hgv"]
        .map(|key| tag(key)?.trim_end_matches([' ', 't']).parse::<f64>().ok());
    let modes = modes_of(class, tags);
    let is_too_heavy =
        class.kind == VehicleKind::Truck && tonnes.iter().flatten().any(|&most| most <= HEAVIEST_VAN_T);
    // What is said of single lanes is more specific than what is said of the way.
    let count = |key| tag(key)?.parse::<f64>().ok();
    let has_other_lanes = tag("hov:lanes")
        .is_some_and(|list| list.split('|').any(|it| it.trim() != "designated"))
        || count("lanes:hov").zip(count("lanes")).is_some_and(|(own, all)| own < all);
    let is_alone =
        tag("hov") == Some("designated") && !has_other_lanes && !["hov", "bus"].contains(&modes[0]);
    if is_too_heavy || is_alone {
        return Some(
            modes.iter().take(if is_too_heavy { 1 } else { modes.len() - 1 }).find_map(rule) == Some(true),
        );
    }
    modes.iter().find_map(rule)
}

/// False for a rule of access or direction that is not understood, or is for only some of its key's vehicles.
pub fn speaks_for_all(key: &str, value: &str) -> bool {
    match key.split(':').next().unwrap_or(key) {
        "oneway" => directions(value).is_some(),
        mode if MODES.contains(&mode) || ["hgv", "hov", "bus", "psv"].contains(&mode) => {
            key.contains("lanes")
                || value == "none"
                || value.parse::<u8>().is_ok()
                || Access::of(value) <= Access::Barred
        }
        _ => true,
    }
}

/// Whether a node has a barrier that a class cannot pass. A gate is open unless its tags say otherwise.
pub fn is_stopped_at(class: &Class, tags: &Tags) -> bool {
    tags.get("barrier").is_some_and(|&barrier| {
        let passes =
            barrier == "bus_trap" && class.kind == VehicleKind::Bus || !SOLID_BARRIERS.contains(&barrier);
        !admits(class, tags, 0).unwrap_or(passes)
    })
}

/// The directions that a value of `oneway` opens, if it is understood.
pub fn directions(one_way: &str) -> Option<[bool; 2]> {
    match one_way {
        "yes" | "true" | "1" => Some([true, false]),
        "-1" | "reverse" => Some([false, true]),
        "no" | "false" | "0" | "alternating" | "reversible" => Some([true, true]),
        _ => None,
    }
}
