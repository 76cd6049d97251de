//! A map's rule is obeyed, or listed as not used.

use rayon::prelude::*;
use tidewarp_model::hash::mix;

use crate::osm::block;
use crate::rig::Import;

const MIXED: &str = "origin,destination,trips,class\n1,2,1,car\n1,2,1,truck\n1,2,1,bus\n";

fn lists_a_rule(import: &Import) -> bool {
    import.summary.caveats.unused.iter().any(|line| line.starts_with("in the map"))
}

/// Each drawn tag would hinder some vehicle on a Wednesday morning.
#[test]
fn a_drawn_rule_changes_the_network_or_is_listed() {
    let import = |tag: &str| {
        block(&format!("lanes=4,{tag}")).with("demand.csv", MIXED).import(&["--accept", "routes"])
    };
    let plain = import("name=x");
    assert!(!lists_a_rule(&plain));
    (0..400).into_par_iter().for_each(|seed| {
        let mut state = seed;
        let mut draw = |list: &[&'static str]| {
            state = mix(state + 1);
            list[state as usize % list.len()]
        };
        let whom = ["", "", ":hgv", ":bus", ":motorcar", ":goods", ":motor_vehicle", ":coach"];
        let (key, value) = match draw(&["ban", "ban", "limit", "limit", "speed", "oneway", "charge"]) {
            "ban" if draw(&["a", "b"]) == "a" => (format!("access{}", draw(&whom)), "no"),
            "ban" => (
                draw(&["hgv", "goods", "hazmat", "psv", "coach", "vehicle", "hgv_articulated"]).into(),
                draw(&["no", "destination"]),
            ),
            "limit" => {
                let limit = draw(&[
                    "maxweight",
                    "maxweightrating",
                    "maxaxleload",
                    "maxbogieweight",
                    "maxheight",
                    "maxlength",
                ]);
                (
                    format!("{limit}{}", draw(&["", ":hgv", ":physical", ":bus"])),
                    draw(&["3.5", "7.5", "12 st"]),
                )
            }
            "speed" => (format!("maxspeed{}", draw(&whom)), draw(&["20", "15 mph", "slow"])),
            "oneway" => (format!("oneway{}", draw(&whom)), draw(&["yes", "-1", "sometimes"])),
            _ => (format!("charge{}", draw(&whom)), "2 EUR"),
        };
        let key = key + draw(&["", "", "", ":forward", ":backward", ":lanes", ":unheard_of"]);
        let value = if key.ends_with(":lanes") { format!("{value}|{value}") } else { value.into() };
        let tag = match draw(&["", "", "Mo-Fr 06:00-10:00", "wet", "\"when flooded\"", "SH Mo-Fr"]) {
            "" => format!("{key}={value}"),
            condition => format!("{key}:conditional={value} @ ({condition})"),
        };
        let ruled = import(&format!("name=x,{tag}"));
        assert!(lists_a_rule(&ruled) || ruled.compiled() != plain.compiled(), "{tag}");
    });
}

#[test]
fn what_only_describes_or_is_for_others_is_not_listed() {
    for tags in [
        "surface=asphalt,lit=no,sidewalk=no,bicycle=no,foot=no,oneway:bicycle=no,cycleway:lanes=1",
        "maxspeed=50,source:maxspeed=sign,maxspeed:type=DE:urban,maxspeed:variable=no,toll=no",
        "hgv=no,maxweight=7.5,maxspeed:hgv=40,psv=yes,parking:left:restriction:conditional=no_parking @ (wet)",
    ] {
        assert!(!lists_a_rule(&block(tags).import(&[])), "{tags}");
    }
}

#[test]
fn a_condition_that_takes_more_than_the_day_and_the_clock_shuts_no_road() {
    for condition in [
        "\"when flooded\"",
        "(Sa 07:00-09:00 || \"events\")",
        "(SH Mo-Fr 07:00-09:00)",
        "(PH Mo-Fr 07:00-09:00)",
    ] {
        let import = block(&format!("motor_vehicle:conditional=no @ {condition}")).import(&[]);
        assert!(import.routes() == ["10-1"] && lists_a_rule(&import), "{condition}");
    }
    let trucks = block("access:hgv=no").with("demand.csv", MIXED).import(&[]);
    assert_eq!(trucks.routes(), ["10-1", "10-1", "11-1r"]);
}

#[test]
fn other_ways_to_say_that_a_road_is_shut_are_listed() {
    for tags in [
        "lanes:forward=0,lanes:backward=2",
        "opening_hours=10:00-16:00",
        "seasonal=winter",
        "impassable=yes",
        "smoothness=impassable",
        "temporary:access=no",
        "access=no,hour_on=15:00,hour_off=18:00",
    ] {
        assert!(lists_a_rule(&block(tags).import(&[])), "{tags}");
    }
    assert!(!lists_a_rule(&block("opening_hours=24/7,seasonal=no,smoothness=good,lanes:bus=0").import(&[])));
}
