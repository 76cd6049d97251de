//! Speed limits, as numbers or as the names of a country's general limits.

use super::access::SIDES;
use super::conditions::Tags;

const KPH_PER_MPH: f64 = 1.609_344;
const WALKING_KPH: f64 = 7.0;
const UNITS: [(&str, f64); 6] =
    [("mph", KPH_PER_MPH), ("knots", 1.852), ("km/h", 1.0), ("kmh", 1.0), ("kph", 1.0), ("", 1.0)];
/// Where a way has no `maxspeed`, these may name the general limit that holds there.
const GENERAL_KEYS: [&str; 4] = ["maxspeed:type", "zone:maxspeed", "source:maxspeed", "zone:traffic"];
/// For cars, by day and in the dry: the kind of road, the limit, and where it holds. A region comes before its
/// country, and an empty list is everywhere.
const GENERAL_LIMITS: [(&str, f64, &str); 26] = [
    ("urban", 30.0, "BE-BRU"),
    ("urban", 60.0, "AM AZ BY GE KG KZ RU ZA"),
    ("urban", 50.0, "AT BE BG CH CZ DE DK EE ES FI FR GR HR HU IE IT LT LU LV NL NO PL PT RO RS SE SI SK UA"),
    ("urban", 50.0, "AU BA CA CY IL IS LI MD MK MT NZ TR XK"),
    ("rural", 70.0, "BE-BRU BE-VLG SE"),
    ("rural", 80.0, "CH DK FI FR NL NO RS"),
    ("rural", 90.0, "BE-WAL BG BY CZ EE ES GR HR HU IT LT LU LV PL PT RO RU SI SK TR UA"),
    ("rural", 100.0, "AT DE NZ ZA"),
    ("trunk", 90.0, "ES SK"),
    ("trunk", 100.0, "AT CH NL RO RS"),
    ("trunk", 110.0, "CZ FR HR HU IT SI UA"),
    ("motorway", 110.0, "BY NO RU SE"),
    ("motorway", 120.0, "BE CH ES FI IE PT RS TR ZA"),
    ("motorway", 130.0, "AT CZ DK FR GR HR HU IT LT LU NL RO SI SK UA"),
    ("motorway", 140.0, "BG PL"),
    ("living_street", WALKING_KPH, "AT BA DE HR NO SE"),
    ("living_street", 10.0, "IS NZ RS SI"),
    ("living_street", 15.0, "DK NL"),
    ("living_street", 20.0, "BE BG BY CH CZ EE ES FI FR GR HU KZ LT LU LV MD PL PT RO RU SK UA"),
    ("walk", WALKING_KPH, ""),
    ("bicycle_road", 30.0, ""),
    ("cyclestreet", 30.0, ""),
    ("nsl_restricted", 20.0 * KPH_PER_MPH, "GB-WLS"),
    ("nsl_restricted", 30.0 * KPH_PER_MPH, ""),
    ("nsl_single", 60.0 * KPH_PER_MPH, ""),
    ("nsl_dual", 70.0 * KPH_PER_MPH, ""),
];

/// Along a way's nodes, or against them.
pub fn limit_kph(tags: &Tags, side: usize) -> Option<f64> {
    let own = format!("maxspeed:{}", SIDES[side]);
    let stated = ["maxspeed:motorcar", &own, "maxspeed"].map(|key| tags.get(key).copied());
    let general = GENERAL_KEYS.map(|key| tags.get(key).copied().filter(|_| !stated.contains(&Some("none"))));
    stated.into_iter().chain(general).flatten().find_map(kph)
}

/// `None` for one that is no figure, such as `none` or `signals`, or is not known.
pub fn kph(list: &str) -> Option<f64> {
    let limit = list.split(';').next()?.trim();
    let kph = match limit.split_once(':') {
        Some((country, kind)) => general_limit(&country.to_uppercase(), kind)?,
        None if limit == "walk" => WALKING_KPH,
        None => UNITS
            .iter()
            .find_map(|(unit, kph)| Some(limit.strip_suffix(unit)?.trim().parse::<f64>().ok()? * kph))?,
    };
    (3.0..=200.0).contains(&kph).then_some(kph)
}

fn general_limit(country: &str, kind: &str) -> Option<f64> {
    let is_british = country.starts_with("GB") || country == "UK";
    if let Ok(zone) = kind.trim_start_matches("zone").trim_start_matches(':').parse::<f64>() {
        return Some(if is_british || country.starts_with("US") { zone * KPH_PER_MPH } else { zone });
    }
    let kind = match kind {
        "urban" if is_british => "nsl_restricted",
        "rural" if is_british => "nsl_single",
        "motorway" if is_british => "nsl_dual",
        kind => kind,
    };
    let is_here = |place| place == country || country.split('-').next() == Some(place);
    let holds = |places: &'static str| places.is_empty() || places.split(' ').any(is_here);
    GENERAL_LIMITS.iter().find(|&&(known, _, places)| known == kind && holds(places)).map(|&(_, kph, _)| kph)
}
