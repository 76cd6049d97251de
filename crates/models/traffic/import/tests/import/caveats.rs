//! Every guess, and all that is given and not used, is listed by the import and repeated by the scenario's results.

use tidewarp_import::{Provenance, Reason};

use crate::gmns::{town, town_with_demand};
use crate::matsim::ring;
use crate::osm::block;
use crate::rig::{Files, Import};
use crate::tntp::corridor;

fn warnings(import: &Import) -> String {
    Provenance::of(&import.scenario("")).unwrap().warnings().join("\n")
}

#[track_caller]
fn assert_lists(files: Files, label: &str, text: &str) {
    let unrouted = [("4 trips that have no route", 4), ("car pools", 1)].into_iter().find(|it| it.0 == text);
    let import = files.import(unrouted.map_or(&[], |_| &["--accept", "routes"]));
    assert_eq!(import.summary.skipped.get(&Reason::NoRoute).copied(), unrouted.map(|it| it.1), "{text}");
    let printed = import.summary.to_string();
    assert!(
        printed.lines().any(|line| line.trim().starts_with(label) && line.contains(text)),
        "{text}: {printed}"
    );
    assert!(warnings(&import).contains(text), "{text} is not carried to the results");
}

fn town_with_links(headings: &str, row: &str) -> Files {
    town().with("link.csv", format!("link_id,from_node_id,to_node_id,length,{headings}\nx,A,D,2,{row}\n"))
}

fn scaled_by(factor: &str) -> String {
    format!("demand_files:\n- {{file_name: demand.csv, mode_type: auto, scale_factor: {factor}}}\n")
}

fn ring_with_config(parameter: &str, value: &str) -> Files {
    ring().with(
        "config.xml",
        format!("<config><module><param name='{parameter}' value='{value}'/></module></config>"),
    )
}

#[test]
fn files_that_leave_nothing_open_give_no_warning() {
    let files = town_with_links("free_speed,capacity,lanes,toll,jurisdiction", "36,1800,1,0,county")
        .with("movement.csv", "mvmt_id,node_id\n")
        .with("pictures/map.png", "")
        .with("earlier/network.bin", "")
        .with("README.md", "A town");
    assert_eq!(warnings(&files.import(&["--period", "07:00-08:00"])), "");
}

#[test]
fn what_a_footpath_leaves_open_is_no_guess() {
    let files =
        town_with_links("free_speed,capacity,lanes,allowed_uses", "36,1800,1,auto\npath,A,B,1,,,,walk");
    assert_eq!(warnings(&files.import(&["--period", "07:00-08:00"])), "");
}

#[test]
fn guesses_reach_the_results() {
    let twin = "<person id='ann'><plan><activity link='home'/></plan></person></population>";
    for (files, text) in [
        (town().without("config.csv"), "lengths are read as kilometres"),
        (town().without("config.csv"), "speeds are read as kph"),
        (town(), "leave in 07:00:00-08:00:00"),
        (town_with_links("lanes", "1"), "without a speed"),
        (town_with_links("capacity,lanes", "5400,3"), "the whole link's"),
        (
            town().edit("link.csv", "1800,1,auto", "900,1,auto").edit("link.csv", "1800,1,,\n", "1800,2,,\n"),
            "in step with the lanes",
        ),
        (town().with("settings.yml", "speed_unit: mph"), "state other units"),
        (town_with_links("allowed_uses", "hov2"), "car pools"),
        (town_with_demand("A,D,1\nA,D,2\n"), "more than once"),
        (corridor(), "times are read as minutes"),
        (corridor(), "without a count of lanes"),
        (corridor().edit("Corridor_net.tntp", "<FIRST THRU NODE> 4", ""), "may pass through zones"),
        (corridor().edit("Corridor_trips.tntp", "FLOW> 1", "FLOW> 900"), "declares 900 trips"),
        (ring(), "whole population"),
        (ring().edit("plans.xml", "</population>", twin), "repeat another's id"),
    ] {
        assert_lists(files, "guess:", text);
    }
}

#[test]
fn a_unit_that_the_user_gives_is_no_guess() {
    let import = town().without("config.csv").import(&["--length-unit", "km"]);
    assert!(!warnings(&import).contains("--length-unit") && warnings(&import).contains("--speed-unit"));
}

#[test]
fn what_is_given_and_not_used_reaches_the_results() {
    let steep = r#"permlanes="1"><attributes><attribute name="gradient">0.1</attribute></attributes></link>"#;
    for (files, text) in [
        (town_with_links("grade", "2.5"), "`grade` (1 row)"),
        (town_with_links("unforeseen", "7"), "`unforeseen`"),
        (town_with_links("capacity,capacity", "900,1800"), "`capacity`"),
        (town_with_links("capacity,lanes,VDF_cap", "900,1,1800"), "VDF_cap"),
        (town().with("node.csv", "node_id,ctrl_type\nA,\nB,signal\nC,none\nD,\n"), "`ctrl_type` (1 row)"),
        (town().with("demand.csv", "origin,destination,trips,tours\nA,D,1,4\n"), "`tours`"),
        (town().with("segment_lane.csv", "lane_id,link_id\n1,west\n"), "segment_lane.csv (the use of"),
        (town().with("bans.txt", "west bridge\n"), "bans.txt"),
        (town().with("signals/am/timing.csv", "node_id,cycle\nB,90\n"), "not read: signals"),
        (town_with_demand("A,D,1\nD,A,4\n"), "4 trips that have no route"),
        (town().edit("link.csv", "bridge,", "west,A,B,true,1,72,900,1,,\nbridge,"), "other figures"),
        (corridor().edit("Corridor_net.tntp", "<END", "<DISTANCE FACTOR> 0.04\n<END"), "DISTANCE FACTOR"),
        (ring().edit("network.xml", r#"permlanes="1"></link>"#, steep), "`gradient` (1)"),
        (
            ring().edit("plans.xml", r#"<leg mode="car"><route"#, r#"<leg mode="freight"><route"#),
            "freight (1)",
        ),
        (ring().edit("network.xml", "<links", "<links effectivecellsize='5'"), "effectivecellsize"),
        (
            town().with("settings.yml", scaled_by("2")).with("demand.toml", "[[table]]\nfile = 'demand.csv'"),
            "scale_factor of 2",
        ),
        (ring().with("cordon.xml", "<roadpricing/>"), "cordon.xml"),
        (ring_with_config("inputChangeEventsFile", "elsewhere/works.xml"), "changes to links"),
    ] {
        assert_lists(files, "not used:", text);
    }
}

#[test]
fn an_option_that_would_have_no_effect_is_refused() {
    for (files, option) in [
        (ring(), ["--demand-scale", "0.5"]),
        (ring(), ["--period", "06:00-22:00"]),
        (corridor(), ["--speed-unit", "mph"]),
        (town(), ["--time-unit", "hours"]),
        (ring(), ["--matrix", "am"]),
        (ring(), ["--lookup", "taz"]),
        (town(), ["--matrix", "am"]),
        (corridor(), ["--lookup", "taz"]),
        (
            town().with("demand.toml", "[[table]]\nfile = 'demand.csv'\nprofile = [1, 2]"),
            ["--profile", "3,1"],
        ),
        (block(""), ["--crs", "EPSG:3067"]),
    ] {
        assert!(files.try_import(&option).err().unwrap().problem.contains("no effect"), "{option:?}");
    }
}

#[test]
fn a_link_to_a_file_that_is_gone_is_listed() {
    let files = town().with_dead_link("movement.csv").with_dead_link("signals/timing.csv");
    let import = files.import(&[]);
    assert!(import.has_note("not read: movement.csv") && import.has_note("not read: signals"));
}
