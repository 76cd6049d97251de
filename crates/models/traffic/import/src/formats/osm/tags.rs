//! What a way's tags say of it as a road.

use tidewarp_traffic::rules::{Classes, Hours, Rules, VehicleKind};

use super::access::{self, ONE_WAY_KEYS};
use super::conditions::{Tags, Timetable, joined};
use super::lanes::Lanes;
use super::tolls::Charges;
use super::{rule_tags, speeds, unused};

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

pub fn lane_capacity_of(highway: &str) -> Option<f64> {
    CLASSES.iter().find(|(class, ..)| *class == highway).map(|&(.., lane_capacity)| lane_capacity)
}

/// Who drives, and when.
#[derive(Clone, Copy)]
pub struct Drivers<'a> {
    /// With all their classes.
    pub rules: &'a Rules,
    /// Counted from Sunday. A holiday is 7.
    pub weekday: u32,
}

impl Drivers<'_> {
    pub fn all(self) -> Classes {
        self.rules.classes_where(|_| true)
    }

    pub fn have_pools(self) -> bool {
        self.rules.classes.iter().any(|class| class.kind == VehicleKind::Car && access::is_a_pool(class, 2.0))
    }

    pub fn have(self, kind: VehicleKind) -> bool {
        self.rules.classes.iter().any(|class| class.kind == kind)
    }

    /// The tags of a road or a barrier through the day.
    pub fn timetable<'t>(self, tags: &Tags<'t>) -> Timetable<'t> {
        let is_wanted =
            |key: &str| self.are_ruled_by(key) || key.starts_with("toll") || key.starts_with("charge");
        let mut timetable = Timetable::of(tags, self.weekday, is_wanted);
        timetable.has_other_conditions |= tags.iter().any(|(key, value)| rule_tags::limits_times(key, value));
        timetable
    }
}

#[derive(PartialEq)]
pub struct Road {
    /// Its name or else its number, or nothing.
    pub street: String,
    pub highway: String,
    pub is_motorway: bool,
    pub lane_capacity: f64,
    /// Along the way's nodes, and against them. `None` where nobody may ever go.
    pub directions: [Option<Direction>; 2],
    pub charges: Charges,
    pub states_speed: bool,
    pub states_lanes: bool,
    /// What its tags say that the model does without.
    pub unused: Vec<String>,
}

#[derive(PartialEq)]
pub struct Direction {
    /// As they are when it is first open.
    pub usual: Figures,
    pub otherwise: Vec<(Hours, Figures)>,
    pub barred: Vec<(Hours, Classes)>,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Figures {
    pub lanes: f64,
    pub kph: f64,
}

impl Road {
    /// `None` for paths, car parks and the like.
    pub fn of(tags: &Tags, drivers: Drivers) -> Option<Self> {
        let tag = |key: &str| tags.get(key).copied();
        let &(class, usual_kph, usual_lanes, lane_capacity) =
            CLASSES.iter().find(|(class, ..)| Some(*class) == tag("highway"))?;
        if tag("area") == Some("yes") {
            return None;
        }
        let is_one_way = class == "motorway" || matches!(tag("junction"), Some("roundabout" | "circular"));
        let (timetable, has_pools) = (drivers.timetable(tags), drivers.have_pools());
        let runs = |tags: &Tags, own: &[&str]| {
            let own = own.iter().map(|mode| tags.get(format!("oneway:{mode}").as_str()));
            let mut stated = own.chain(ONE_WAY_KEYS.map(|key| tags.get(key))).flatten();
            let directions = stated.find_map(|&value| match value {
                // Outside its hours it is being turned round.
                "reversible"
                    if timetable.periods.iter().any(|(_, then)| then.get("oneway") != tags.get("oneway")) =>
                {
                    Some([false; 2])
                }
                value => access::directions(value),
            });
            directions.unwrap_or([true, !is_one_way])
        };
        let (mut states_speed, mut states_lanes) = (false, false);
        let directions = [0, 1].map(|side| {
            let periods = Vec::from_iter(timetable.periods.iter().map(|(hours, tags)| {
                let lanes = Lanes { tags, runs: runs(tags, &[]), has_pools }.general(side);
                let kph = speeds::limit_kph(tags, side);
                (states_speed, states_lanes) = (states_speed | kph.is_some(), states_lanes | lanes.is_some());
                let barred = drivers.rules.classes_where(|class| {
                    !runs(tags, &access::modes_of(class, tags))[side]
                        || access::admits(class, tags, side) == Some(false)
                        || lanes == Some(0.0) && class.kind != VehicleKind::Bus
                });
                let figures =
                    Figures { lanes: lanes.unwrap_or(usual_lanes).max(1.0), kph: kph.unwrap_or(usual_kph) };
                (*hours, barred, figures)
            }));
            let open = periods.iter().filter(|(_, barred, _)| *barred != drivers.all());
            let mut otherwise = joined(open.map(|&(hours, _, figures)| (hours, figures)));
            let (_, usual) = *otherwise.first()?;
            otherwise.retain(|(_, figures)| *figures != usual);
            let barred = periods.iter().map(|&(hours, barred, _)| (hours, barred));
            Some(Direction {
                usual,
                otherwise,
                barred: joined(barred.filter(|(_, barred)| *barred != Classes::NONE)),
            })
        });
        let charges = Charges::of(&timetable, drivers);
        let doubts = [
            (timetable.has_other_conditions, unused::OTHER_CONDITIONS),
            (
                Lanes { tags, runs: runs(tags, &[]), has_pools }.are_in_doubt(),
                "rules of access for single lanes, with no direction",
            ),
            (
                tag("oneway") == Some("reversible") && runs(tags, &[]) == [true; 2],
                "the hours of reversible roads, which are opened both ways",
            ),
            (charges.lack_a_price, unused::UNPRICED),
        ];
        let mut unused =
            if directions == [None, None] { Vec::new() } else { unused::of_tags(&timetable, drivers) };
        unused.extend(doubts.into_iter().filter(|&(holds, _)| holds).map(|(_, what)| what.into()));
        Some(Self {
            highway: tag("highway").unwrap_or_default().to_lowercase(),
            street: tag("name").or(tag("ref")).unwrap_or_default().into(),
            is_motorway: class == "motorway",
            lane_capacity,
            directions,
            charges,
            states_speed,
            states_lanes,
            unused,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lanes and speed of each direction.
    fn read(tags: &str) -> Option<[Option<(f64, f64)>; 2]> {
        let drivers = Drivers { rules: &Rules::default(), weekday: 3 };
        let road = Road::of(&tags.split(',').filter_map(|tag| tag.split_once('=')).collect(), drivers)?;
        Some(road.directions.map(|direction| direction.map(|it| (it.usual.lanes, it.usual.kph.round()))))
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
