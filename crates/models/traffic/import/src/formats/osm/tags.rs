//! What a way's tags say of it as a road.

use std::collections::HashMap;

use super::access::{self, ONE_WAY_KEYS, SIDES};

const KPH_PER_MPH: f64 = 1.609_344;
const WALKING_KPH: f64 = 7.0;
/// What a lane passes in an hour of green light, whatever its class.
pub const SATURATION_FLOW: f64 = 1800.0;

/// The usual speed, lanes in each direction, and capacity of a lane, by the value of `highway`. The capacities of
/// lesser roads allow for giving way, which the model does not simulate.
const CLASSES: [(&str, f64, f64, f64); 14] = [
    ("motorway", 110.0, 2.0, 2000.0),
    ("motorway_link", 60.0, 1.0, 1500.0),
    ("trunk", 80.0, 1.0, 1900.0),
    ("trunk_link", 50.0, 1.0, 1500.0),
    ("primary", 60.0, 1.0, 1600.0),
    ("primary_link", 50.0, 1.0, 1400.0),
    ("secondary", 50.0, 1.0, 1300.0),
    ("secondary_link", 40.0, 1.0, 1200.0),
    ("tertiary", 40.0, 1.0, 1000.0),
    ("tertiary_link", 40.0, 1.0, 900.0),
    ("unclassified", 40.0, 1.0, 800.0),
    ("residential", 30.0, 1.0, 700.0),
    ("road", 30.0, 1.0, 700.0),
    ("living_street", 15.0, 1.0, 400.0),
];

pub struct Road {
    /// Its name or else its number, or nothing.
    pub street: String,
    pub lane_capacity: f64,
    /// Along the way's nodes, and against them. `None` where cars may not go.
    pub directions: [Option<Direction>; 2],
    pub states_speed: bool,
    pub states_lanes: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Direction {
    pub lanes: f64,
    pub kph: f64,
}

impl Road {
    /// `None` for paths, car parks and the like.
    pub fn of(tags: &HashMap<&str, &str>) -> Option<Self> {
        let tag = |key: &str| tags.get(key).copied();
        let &(class, usual_kph, usual_lanes, lane_capacity) =
            CLASSES.iter().find(|(class, ..)| Some(*class) == tag("highway"))?;
        if tag("area") == Some("yes") {
            return None;
        }
        let is_one_way = class == "motorway" || matches!(tag("junction"), Some("roundabout" | "circular"));
        let stated = ONE_WAY_KEYS.into_iter().find_map(|key| access::directions(tag(key)?));
        let (runs, admits) = (stated.unwrap_or([true, !is_one_way]), access::admits_cars(tags));

        let count =
            |key: &str| first_value(tag(key)?).parse().ok().filter(|lanes| (1.0..=12.0).contains(lanes));
        let own_lanes: [Option<f64>; 2] = ["lanes:forward", "lanes:backward"].map(count);
        // `lanes` counts those in which buses run against a one-way street.
        let contraflow = |side: usize| {
            let has_buses = ["oneway:bus", "oneway:psv"].into_iter().any(|key| matches!(tag(key), Some("no" | "-1")))
                || ["busway", "busway:left", "busway:right"]
                    .into_iter()
                    .any(|key| tag(key) == Some("opposite_lane"))
                || ["bus", "psv"].into_iter().any(|mode| {
                    matches!(tag(&format!("{mode}:{}", SIDES[side])), Some("yes" | "designated"))
                })
                // It is one-way for cars alone.
                || (tag("oneway:motorcar").is_some() && tag("oneway").is_none_or(|value| value == "no"));
            let listed =
                |mode| Some(tag(&format!("{mode}:lanes:{}", SIDES[side]))?.split('|').count() as f64);
            let stated = ["bus", "psv"]
                .into_iter()
                .find_map(|mode| count(&format!("lanes:{mode}:{}", SIDES[side])).or_else(|| listed(mode)));
            stated.unwrap_or(f64::from(has_buses))
        };
        let shared_out = |side: usize| {
            let total = count("lanes")? - count("lanes:both_ways").unwrap_or(0.0);
            let others = own_lanes[1 - side].unwrap_or(if runs[1 - side] {
                total / 2.0
            } else {
                contraflow(1 - side)
            });
            Some((total - others).max(1.0))
        };
        let lanes = [0, 1].map(|side| own_lanes[side].or_else(|| shared_out(side)));
        let limit = |key| speed_kph(tag(key)?);
        let speeds = ["maxspeed:forward", "maxspeed:backward"].map(|key| limit(key).or(limit("maxspeed")));
        let direction = |side: usize| Direction {
            lanes: lanes[side].unwrap_or(usual_lanes),
            kph: speeds[side].unwrap_or(usual_kph),
        };
        Some(Self {
            street: tag("name").or(tag("ref")).unwrap_or_default().into(),
            lane_capacity,
            directions: [0, 1].map(|side| (runs[side] && admits[side]).then(|| direction(side))),
            states_speed: speeds.iter().any(Option::is_some),
            states_lanes: lanes.iter().any(Option::is_some),
        })
    }
}

fn first_value(list: &str) -> &str {
    list.split(';').next().unwrap_or(list).trim()
}

/// `None` for a limit that is not a number, such as `none` or `DE:rural`.
fn speed_kph(limit: &str) -> Option<f64> {
    let kph = match first_value(limit) {
        "walk" => WALKING_KPH,
        limit => match limit.strip_suffix("mph") {
            Some(mph) => mph.trim().parse::<f64>().ok()? * KPH_PER_MPH,
            None => limit.trim_end_matches("km/h").trim().parse().ok()?,
        },
    };
    (3.0..=200.0).contains(&kph).then_some(kph)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lanes and speed of each direction.
    fn read(tags: &str) -> Option<[Option<(f64, f64)>; 2]> {
        let road = Road::of(&tags.split(',').filter_map(|tag| tag.split_once('=')).collect())?;
        Some(road.directions.map(|direction| direction.map(|Direction { lanes, kph }| (lanes, kph.round()))))
            .filter(|directions| *directions != [None; 2])
    }

    #[test]
    fn directions_lanes_and_speeds_follow_the_tags() {
        for (tags, forward, backward) in [
            ("highway=residential", Some((1.0, 30.0)), Some((1.0, 30.0))),
            ("highway=motorway,maxspeed=none", Some((2.0, 110.0)), None),
            ("highway=motorway,oneway=no,lanes=2", Some((1.0, 110.0)), Some((1.0, 110.0))),
            ("highway=primary,junction=roundabout,lanes=2,maxspeed=25 mph", Some((2.0, 40.0)), None),
            ("highway=tertiary,oneway=-1,lanes=3;2", None, Some((3.0, 40.0))),
            (
                "highway=primary,lanes=3,lanes:forward=2,maxspeed:backward=70",
                Some((2.0, 60.0)),
                Some((1.0, 70.0)),
            ),
            ("highway=primary,lanes=5,lanes:both_ways=1,maxspeed=50", Some((2.0, 50.0)), Some((2.0, 50.0))),
            ("highway=residential,lanes=1,access=no,motorcar=yes", Some((1.0, 30.0)), Some((1.0, 30.0))),
        ] {
            assert_eq!(read(tags), Some([forward, backward]), "{tags}");
        }
    }

    #[test]
    fn ways_that_cars_may_not_use_are_not_roads() {
        for tags in [
            "highway=footway",
            "highway=service",
            "highway=primary,motor_vehicle=no",
            "highway=residential,area=yes",
        ] {
            assert_eq!(read(tags), None, "{tags}");
        }
    }
}
