//! Verdicts that are reached on a region, set against effects on paper.

use serde_json::Value;

use crate::fork::fork;
use crate::rig::Rig;

pub const WIDEN: &str = "[[change]]\nlinks = ['neck']\ncapacity = 5400";
const CLOSE: &str = "[[close]]\nlinks = ['neck']";

/// Each link has its nodes, its kilometres, which are minutes too, and its capacity. 4,000 trips far away have nothing to do with them.
pub fn study(links: &[(&str, [u32; 4])], trips: &str) -> Rig {
    let rig = fork(0, 0);
    let row = |(id, [from, to, km, capacity]): &(&str, [u32; 4])| {
        format!("{id},{from},{to},{km}000,{capacity},1,60\n")
    };
    let rows = String::from_iter(links.iter().chain(&[("far", [8, 9, 6, 5400])]).map(row));
    rig.write("files/node.csv", "node_id\n1\n2\n3\n4\n5\n6\n7\n8\n9\n");
    rig.write(
        "files/link.csv",
        &format!("link_id,from_node_id,to_node_id,length,capacity,lanes,free_speed\n{rows}"),
    );
    rig.write("files/demand.csv", &format!("o_node_id,d_node_id,volume\n8,9,4000\n{trips}\n"));
    rig.import("--accept demand");
    rig.assign("", "study");
    rig
}

fn compare(rig: &Rig, project: &str, options: &str, out: &str) -> Value {
    rig.write("project.toml", project);
    rig.ok(&format!("compare study --project project.toml --seeds 3 {options} --out {out}"));
    rig.json(&format!("{out}/comparison.json"))
}

/// The vehicle-hours in a queue that grows for an hour.
fn queue(trips: f64, capacity: f64) -> f64 {
    trips * (trips / capacity - 1.0) / 2.0
}

#[track_caller]
fn assert_saves(verdict: &Value, hours: f64, trips: u32) {
    let saved = verdict["vehicle_hours_saved"]["mean"].as_f64().unwrap();
    assert!((saved / hours - 1.0).abs() < 0.03, "{saved} for {hours}");
    assert_eq!(verdict["region"]["trips"], trips);
}

#[test]
fn a_region_gives_the_verdict_and_the_outputs_of_the_whole() {
    let rig =
        study(&[("in", [1, 2, 9, 5400]), ("neck", [2, 3, 1, 900]), ("out", [3, 4, 9, 5400])], "1,4,1500");
    let (whole, region) =
        (compare(&rig, WIDEN, "", "whole"), compare(&rig, WIDEN, "--region 1 --iterations 2", "out"));
    assert_saves(&region, queue(1500.0, 900.0), 1500);
    assert!(region["margins"]["border"] == 0.0 && whole["margins"]["border"] == 0.0, "{}", region["margins"]);
    for total in ["base_vehicle_hours", "project_vehicle_hours"] {
        assert!(
            (region[total].as_f64().unwrap() / whole[total].as_f64().unwrap() - 1.0).abs() < 0.01,
            "{total}"
        );
    }
    let measured = ["whole", "out"].map(|out| {
        rig.ok(&format!("measure {out} --out {out}-measured"));
        rig.json(&format!("{out}-measured/measures.json"))
    });
    for figure in ["trips", "vehicle_km", "vehicle_hours", "vehicle_hours_change", "vehicle_hours_margin"] {
        let [whole, region] = measured.each_ref().map(|it| it["totals"][figure].as_f64().unwrap());
        assert!((whole - region).abs() < 0.5, "{figure}: {region} for {whole}");
    }
    let volumes = |out: &str| Vec::from_iter(rig.batches(&format!("{out}/link_volumes.parquet")));
    assert!(whole["region"].is_null() && volumes("whole") == volumes("out"));
    assert_eq!(rig.summary("out/project").digest, rig.summary("whole/project").digest);

    let on_workers = compare(&rig, WIDEN, "--region 1 --iterations 2 --workers 3 --churn 0.2", "workers");
    assert_eq!(on_workers["digest"], region["digest"]);
    rig.ok("resume out");
    rig.ok("verify out");
    rig.ok("rank study project.toml --seeds 3 --region 1 --iterations 2 --out ranked");
    assert_eq!(
        rig.json("ranked/ranking.json")["projects"][0]["vehicle_hours_saved"],
        region["vehicle_hours_saved"]
    );
}

#[test]
fn all_trips_are_driven_only_for_maps_or_skims() {
    let rig =
        study(&[("in", [1, 2, 9, 5400]), ("neck", [2, 3, 1, 900]), ("out", [3, 4, 9, 5400])], "1,4,1500");
    let options = "--region 1 --iterations 2 --skim-minutes 0";
    let (plain, mapped) =
        (compare(&rig, WIDEN, options, "out"), compare(&rig, WIDEN, &format!("{options} --maps"), "maps"));
    assert_eq!(plain["vehicle_hours_saved"], mapped["vehicle_hours_saved"]);
    assert_eq!(rig.summary("maps/project").rows["trips"], 5500);
    assert!(
        !rig.json("out/chain-record.json").to_string().contains("whole") && !rig.path("out/project").exists()
    );
    ["resume out", "verify out", "report out"].iter().for_each(|command| drop(rig.ok(command)));
    assert_eq!(rig.page("out")["comparison"]["effect"], "saves");
    rig.refuses("measure out --out measured", "--maps");
}

#[test]
fn a_bottleneck_far_beyond_it_takes_back_what_a_project_saves() {
    let links = [
        ("in", [1, 2, 9, 5400]),
        ("neck", [2, 3, 1, 900]),
        ("on", [3, 4, 20, 5400]),
        ("next", [4, 5, 1, 1000]),
    ];
    let rig = study(&[&links[..], &[("out", [5, 6, 1, 5400])]].concat(), "1,6,1500");
    assert_saves(
        &compare(&rig, WIDEN, "--region 1", "out"),
        queue(1500.0, 900.0) - queue(1500.0, 1000.0),
        1500,
    );
}

/// Their old road comes nowhere near it.
#[test]
fn it_has_the_trips_that_a_new_road_attracts() {
    let rig =
        study(&[("old", [1, 4, 25, 5400]), ("to", [1, 2, 9, 5400]), ("from", [3, 4, 9, 5400])], "1,4,600");
    let bridge = "[[add]]\nid = 'new'\nfrom = 2\nto = 3\nlength_m = 1000\nspeed_kph = 60\nlanes = 3";
    assert_saves(&compare(&rig, bridge, "--region 1", "out"), 60.0, 600);
}

/// The way round leads over a bridge that others have nearly filled, and that had no queue to replay.
#[test]
fn it_takes_in_a_distant_link_that_a_project_overloads() {
    let way_round = [("to", [1, 5, 9, 5400]), ("bridge", [5, 6, 5, 1800]), ("from", [6, 4, 9, 5400])];
    let main = [("in", [1, 2, 9, 5400]), ("neck", [2, 3, 1, 5400]), ("out", [3, 4, 9, 5400])];
    let rig = study(&[&main[..], &way_round, &[("others", [7, 5, 9, 5400])]].concat(), "1,4,600\n7,4,1600");
    assert_saves(&compare(&rig, CLOSE, "--region 1", "out"), -queue(2200.0, 1800.0) - 40.0, 2200);

    // A few more in a standing queue cost the others far more than they lose themselves.
    let rig = study(&[&main[..], &way_round, &[("others", [7, 5, 9, 5400])]].concat(), "1,4,20\n7,4,2400");
    let saved = queue(2400.0, 1800.0) - queue(2420.0, 1800.0) - 20.0 * 4.0 / 60.0;
    assert_saves(&compare(&rig, CLOSE, "--region 1", "out"), saved, 2420);
}

/// They take 29 minutes on empty roads, and wait 10 on average in a queue that is nearly all of others.
#[test]
fn beyond_it_trips_meet_the_delays_of_the_study() {
    let main = [("in", [1, 2, 9, 5400]), ("neck", [2, 3, 1, 5400]), ("on", [3, 4, 9, 5400])];
    let shared = [("others", [7, 4, 19, 5400]), ("bridge", [4, 5, 9, 600]), ("out", [5, 6, 1, 5400])];
    let rig = study(&[main, shared].concat(), "1,6,60\n7,6,740");
    let verdict = compare(&rig, "[[change]]\nlinks = ['neck']\ncapacity = 3600", "--region 1", "out");
    let hours = verdict["seeds"][0]["base"]["vehicle_hours"].as_f64().unwrap();
    assert!((hours - 39.0).abs() < 1.0 && verdict["region"]["trips"] == 60, "{hours}");

    // What they lose on a slower road, others gain in that queue. A region that leaves those out must not say otherwise.
    let slow = "[[change]]\nlinks = ['neck']\nspeed_kph = 30";
    for others in [740, 1740] {
        let rig = study(&[main, shared].concat(), &format!("1,6,60\n7,6,{others}"));
        let [region, whole] =
            [1, 0].map(|it| compare(&rig, slow, &format!("--region {it}"), &format!("slow-{it}")));
        assert_eq!(region["region"]["trips"], 60 + others);
        let [found, truth] = [&region, &whole].map(|it| it["vehicle_hours_saved"]["mean"].as_f64().unwrap());
        assert!((found - truth).abs() < 0.001, "{found} for {truth}");
        rig.ok("resume slow-1");
        rig.ok("verify slow-1");
        assert_eq!(rig.json("slow-1/comparison.json")["digest"], region["digest"]);
    }
}

#[test]
fn a_region_that_has_most_of_the_traffic_gives_way_to_the_whole_network() {
    let rig =
        study(&[("in", [1, 2, 9, 9000]), ("neck", [2, 3, 1, 4500]), ("out", [3, 4, 9, 9000])], "1,4,5000");
    let [asked, whole] =
        [1, 0].map(|it| compare(&rig, WIDEN, &format!("--region {it} --iterations 2"), &it.to_string()));
    assert!(asked["region"].is_null() && asked["vehicle_hours_saved"] == whole["vehicle_hours_saved"]);
}
