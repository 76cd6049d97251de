//! Whether cars may use a way, and in which directions.

use std::collections::HashMap;

/// The most specific of these decides.
pub const MODES: [&str; 4] = ["motorcar", "motor_vehicle", "vehicle", "access"];
pub const ONE_WAY_KEYS: [&str; 4] = ["oneway:motorcar", "oneway:motor_vehicle", "oneway:vehicle", "oneway"];
pub const SIDES: [&str; 2] = ["forward", "backward"];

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

/// Along the way's nodes, and against them.
pub fn admits_cars(tags: &HashMap<&str, &str>) -> [bool; 2] {
    SIDES.map(|side| {
        let rule = |mode: &&str| tags.get(format!("{mode}:{side}").as_str()).or(tags.get(*mode)).copied();
        // A value that does not speak of all cars leaves them to the more general tag.
        let mut rules = MODES.iter().filter_map(rule).map(Access::of);
        rules.find(|&access| access <= Access::Barred) != Some(Access::Barred)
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
