//! The files of a study and of a comparison describe what ran.

use std::collections::HashMap;
use std::fs;

use arrow_array::cast::AsArray;
use arrow_array::types::{Float32Type, Int64Type};

use crate::fork::fork;
use crate::rig::Rig;

/// The seconds between zones, in the last period.
fn skims(rig: &Rig, folder: &str) -> HashMap<String, Option<f32>> {
    let mut cells = HashMap::new();
    for batch in rig.batches(&format!("{folder}/skims.parquet")) {
        let [from, to] = ["origin_zone", "destination_zone"].map(|name| batch[name].as_string::<i32>());
        for (row, time_s) in batch["time_s"].as_primitive::<Float32Type>().iter().enumerate() {
            cells.insert(format!("{}>{}", from.value(row), to.value(row)), time_s.map(f32::round));
        }
    }
    cells
}

/// Nodes 100 to 110 along a road, a minute apart, each with the `zone_id` that is listed for it.
fn road(zones: [&str; 11], demand: &str) -> Rig {
    let rig = fork(3000, 1);
    let nodes = (0..).zip(zones).map(|(at, zone)| format!("{},{},0,{zone}\n", 100 + at, 1000 * at));
    rig.write("files/node.csv", &format!("node_id,x_coord,y_coord,zone_id\n{}", String::from_iter(nodes)));
    let links = String::from_iter((100..110).map(|node| format!("{node},{},false,1000,60\n", node + 1)));
    rig.write("files/link.csv", &format!("from_node_id,to_node_id,directed,length,free_speed\n{links}"));
    rig.write("files/demand.csv", &format!("o_zone_id,d_zone_id,volume\n{demand}"));
    rig.import("--centroids none");
    rig.assign("", "study");
    rig
}

#[test]
fn skims_are_means_over_the_nodes_of_their_zones() {
    let rig = road(["1", "1", "1", "1", "1", "2", "3", "3", "3", "3", "3"], "1,2,20\n3,2,20\n");
    let skims = skims(&rig, "study");
    let times = ["1>2", "3>2", "2>1", "1>3", "1>1"].map(|pair| skims[pair].unwrap());
    assert_eq!(times, [180.0, 180.0, 180.0, 360.0, 0.0]);
    let from_first = rig.batches("study/skims.parquet").next().unwrap();
    assert_eq!(from_first["distance_m"].as_primitive::<Float32Type>().values()[..3], [0.0, 3000.0, 6000.0]);
}

#[test]
fn skims_have_every_zone_in_the_order_of_the_input() {
    let rig = road(["30", "", "", "", "", "7", "", "", "", "", "12"], "12,30,20\n");
    let zones = rig.batches("study/zones.parquet").next().unwrap();
    assert_eq!(zones["omx_zone"].as_primitive::<Int64Type>().values(), &[30, 7, 12]);
    assert_eq!(skims(&rig, "study")["7>12"], Some(300.0));
}

#[test]
fn a_comparison_has_the_links_skims_and_routes_of_both_cases_with_signed_columns() {
    let rig = fork(3000, 50);
    rig.import("");
    rig.assign("", "study");
    let project = "[[widen]]\nlinks = ['in']\nlanes = 2\n[[close]]\nlinks = ['d1']\n\
                   [[add]]\nid = 'new'\nfrom = '2'\nto = '4'\nlength_m = 4000\nspeed_kph = 120\nlanes = 1\n";
    rig.saving(project, 4);
    let row = |case: &str, id: &str| {
        let text = fs::read_to_string(rig.path(format!("project/{case}/links.csv"))).unwrap();
        let mut rows = text.lines().map(|line| Vec::from_iter(line.split(',').map(String::from)));
        rows.find(|row| row[1] == id)
    };
    assert_eq!(row("base", "in").unwrap()[6..8], ["1800.0", "1.0"]);
    assert_eq!(row("project", "in").unwrap()[7], "3.0");
    assert_eq!(row("project", "d1").unwrap()[6..8], ["0.0", "0.0"]);
    assert_eq!(row("project", "main"), row("base", "main"));
    assert_eq!(row("base", "new"), None);
    let new = row("project", "new").unwrap();
    assert_eq!(new[2..6], ["2", "4", "4000.0", "120000"]);

    // They are made again if they are lost.
    fs::remove_file(rig.path("project/project/skims.parquet")).unwrap();
    rig.ok("resume project");
    let times = ["base", "project"].map(|case| skims(&rig, &format!("project/{case}"))["1>4"]);
    assert_eq!(times, [Some(360.0), Some(240.0)]);
    let routes = rig.batches("project/project/routes/part-000000.parquet").next().unwrap();
    let driven = routes["links"].as_list::<i32>().values().as_primitive::<Int64Type>();
    assert!(driven.values().contains(&new[0].parse().unwrap()));
    rig.ok("verify project/project");

    for folder in ["study", "study/routes", "project"] {
        for file in fs::read_dir(rig.path(folder)).unwrap().map(|entry| entry.unwrap().path()) {
            let batch = file
                .to_str()
                .filter(|name| name.ends_with(".parquet"))
                .and_then(|name| rig.batches(name).next());
            assert!(!format!("{:?}", batch.map(|batch| batch.schema())).contains("UInt"), "{file:?}");
        }
    }
}

#[test]
fn runs_that_end_at_different_times_are_set_against_each_other() {
    let rig = fork(3000, 900);
    rig.import("");
    rig.ok("import gmns files --period 06:00-07:00 --demand-scale 5 --out grown");
    rig.ok("run roads/scenario.toml --sequential --out now");
    rig.ok("run grown/scenario.toml --sequential --out later");
    for (one, other, expected) in [("later", "now", [4500, 900]), ("now", "later", [900, 4500])] {
        rig.ok(&format!("report {one} --against {other}"));
        let page = rig.page(one);
        let trips = [0, 1].map(|run| &page["traffic"]["mornings"][run]["trips"]);
        assert_eq!(trips[0]["periods"], trips[1]["periods"]);
        let sums = trips.map(|trips| trips["sums"].as_array().unwrap().iter());
        assert_eq!(sums.map(|sums| sums.map(|it| it["finished"].as_u64().unwrap()).sum::<u64>()), expected);
    }
}

#[test]
fn a_few_unfinished_trips_are_warned_of() {
    let rig = fork(3000, 600);
    rig.import("");
    let ended = rig.start("run roads/scenario.toml --set end=08:05 --sequential --out run").exits_with(0);
    ended.says("warning: 10 of 600 trips (1.7%) were unfinished");
}

#[test]
fn a_report_shows_the_busy_hours_and_lists_only_roads_as_bottlenecks() {
    let rig = fork(3000, 2000);
    rig.write("files/node.csv", "node_id,node_type\n1,centroid\n2,\n3,\n4,\n5,\n");
    rig.import("");
    rig.ok("run roads/scenario.toml --set end=40:00 --sequential --out run");
    let traffic = &rig.page("run")["traffic"];
    assert_eq!(traffic["periods"]["end"], 9 * 3_600_000);
    let morning = &traffic["mornings"][0];
    assert!(morning["bottlenecks"].as_array().unwrap().iter().all(|row| row["name"]["id"] != "in"));
    // The queue grows by 200 in the hour, and takes 400 s to clear.
    assert!((morning["connector_delay_ms"].as_f64().unwrap() / 3.6e6 - 111.0).abs() < 2.0, "{morning}");
}
