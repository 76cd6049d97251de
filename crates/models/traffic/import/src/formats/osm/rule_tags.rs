//! Which tags are rules of the road, and which of those are obeyed. A key is judged by its parts, so that a rule in a form
//! that nobody foresaw is listed as not used.

use tidewarp_traffic::rules::VehicleKind;

use super::access::{self, Access, MODES, SIDES};
use super::speeds;
use super::tags::Drivers;

const TRUCKS: [&str; 7] = ["hgv", "goods", "hgv_articulated", "hazmat", "trailer", "bdouble", "lhv"];
const BUSES: [&str; 5] = ["bus", "psv", "coach", "tourist_bus", "minibus"];
/// No class is ever one of these.
const OTHER_USERS: &str = "bicycle foot horse moped mofa motorcycle speed_pedelec taxi emergency agricultural tram train \
                           caravan motorhome disabled";
/// A key with one of these parts tells of another tag.
const REMARKS: &str = "source note type signed sign ref name operator description check_date reason";
const TIMES: &str = "opening_hours seasonal winter_road hour_on hour_off day_on day_off date_on date_off";
const CAR_POOLS: &str = "lanes for car pools, which are opened to all";

fn is_among(part: &str, list: &str) -> bool {
    list.split(' ').any(|known| known == part)
}

impl Drivers<'_> {
    /// Whether a word for vehicles covers any of them. `None` if it is no such word.
    fn include(self, word: &str) -> Option<bool> {
        match word {
            _ if MODES.contains(&word) => Some(true),
            _ if TRUCKS.contains(&word) => Some(self.have(VehicleKind::Truck)),
            _ if BUSES.contains(&word) => Some(self.have(VehicleKind::Bus)),
            "hov" => Some(self.have_pools()),
            _ => is_among(word, OTHER_USERS).then_some(false),
        }
    }

    /// Whether a key bars, directs, charges or limits any of them, or says which lanes they have.
    pub fn are_ruled_by(self, key: &str) -> bool {
        let subject = key.split(':').next().unwrap_or(key);
        // What is kept for buses or car pools is taken from everyone else.
        let takes_lanes = subject == "busway"
            || key.split(':').any(|part| ["bus", "psv", "hov"].contains(&part))
                && (key.contains("lanes") || subject == "hov" || subject == "oneway");
        let is_a_rule = match subject {
            "oneway" | "toll" | "charge" | "lanes" | "maxspeed" | "minspeed" => true,
            "temporary" | "impassable" | "4wd_only" => true,
            "maxstay" => false,
            _ if subject.starts_with("max") => self.have(VehicleKind::Truck) || self.have(VehicleKind::Bus),
            _ => self.include(subject).is_some(),
        };
        takes_lanes
            || is_a_rule
                && key.split(':').all(|part| self.include(part) != Some(false) && !is_among(part, REMARKS))
    }
}

/// Whether a tag says when a road or its rules hold, in another way than by a `:conditional` key.
pub fn limits_times(key: &str, value: &str) -> bool {
    is_among(key, TIMES) && !["no", "24/7"].contains(&value)
}

/// What a tag stands for, if it is a rule for these drivers and is not obeyed.
pub fn unobeyed(key: &str, value: &str, drivers: Drivers) -> Option<String> {
    // The timetable has put a condition's value under its plain key.
    if key.ends_with(":conditional") || !drivers.are_ruled_by(key) {
        return None;
    }
    let mut parts = Vec::from_iter(key.split(':'));
    let has_side = parts.len() > 1 && parts.pop_if(|part| SIDES.contains(part)).is_some();
    let is_read = |mode: &str| MODES.contains(&mode) || ["hgv", "bus", "psv", "hov"].contains(&mode);
    let (count, denies) =
        (value.split(';').next()?.trim().parse::<f64>().ok(), ["no", "none", "default"].contains(&value));
    let meaning = match parts[..] {
        ["hov"] if value == "lane" => Some(CAR_POOLS),
        ["hov", "lanes"] | ["lanes", "hov"] => (drivers.have_pools() && !denies).then_some(CAR_POOLS),
        ["hov", "minimum"] => None,
        ["busway", ..] => None,
        [mode] | ["access", mode] if is_read(mode) => match Access::of(value) {
            Access::Open | Access::Barred => None,
            Access::Local | Access::Deliveries => Some("roads that are closed to through traffic"),
            Access::Unknown => (!denies).then_some("rules of access that are not understood"),
        },
        ["oneway", ref mode @ ..] if !has_side && mode.len() < 2 && mode.iter().all(|mode| is_read(mode)) => {
            match value {
                "alternating" => Some("roads on which the directions take turns"),
                _ => (access::directions(value).is_none() && !denies)
                    .then_some("rules of direction that are not understood"),
            }
        }
        ["maxspeed", ref mode @ ..] if mode.is_empty() || mode == ["motorcar"] && !has_side => {
            (speeds::kph(value).is_none() && !denies)
                .then_some("speed limits that vary or are not understood")
        }
        ["toll" | "charge"] => None,
        ["toll" | "charge", mode] if is_read(mode) => None,
        ["lanes"] if count >= Some(1.0) => None,
        ["lanes", "both_ways" | "bus" | "psv"] if count.is_some() => None,
        ["temporary", ..] => return Some(format!("the tag `{key}`")),
        [mode, "lanes"] if is_read(mode) && mode != "hgv" => None,
        [subject, ..] if drivers.include(subject).is_some() => {
            let is_open = value.split('|').all(|lane| lane.is_empty() || Access::of(lane) == Access::Open);
            return (!is_open).then(|| format!("the tag `{key}`"));
        }
        _ if denies => None,
        [limit, ..] if limit.starts_with("max") && (limit != "maxspeed" || parts.contains(&"hgv")) => {
            Some("limits on the sizes and speeds of trucks")
        }
        _ => return Some(format!("the tag `{key}`")),
    };
    meaning.map(String::from)
}
