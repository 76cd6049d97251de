//! A study's skims cover every period and every pair of zones that roads join, however many those are.

use std::collections::BTreeSet;

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;

use crate::fork::{fork, matsim};

#[test]
fn every_period_in_which_a_trip_departs_has_skims() {
    let rig = fork(3000, 100_000);
    rig.write("files/night.csv", "o_node_id,d_node_id,volume\n1,4,12\n");
    let list = "[[table]]\nfile = 'night.csv'\nperiod = '01:00-07:00'\n[[table]]\nfile = 'demand.csv'\n";
    rig.write("files/demand.toml", list);
    rig.import("--capacity-scale 100 --accept capacities --rounds 1");
    rig.assign("--iterations 1", "study");
    let starts = rig
        .batches("study/skims.parquet")
        .flat_map(|batch| batch["period_start"].as_primitive::<Int64Type>().values().to_vec());
    assert_eq!(BTreeSet::from_iter(starts).len(), 14);
}

#[test]
fn no_two_zones_share_a_number() {
    let rig = fork(3000, 1);
    rig.write("files/node.csv", "node_id\n1\n01\n");
    rig.write("files/link.csv", "from_node_id,to_node_id,length\n1,01,500\n");
    rig.write("files/demand.csv", "o_node_id,d_node_id,volume\n1,01,5\n");
    rig.import("");
    rig.assign("", "study");
    let zones = rig.batches("study/zones.parquet").next().unwrap();
    assert_eq!(zones["omx_zone"].as_primitive::<Int64Type>().values(), &[1, 2]);
}

#[test]
fn the_zones_of_a_grid_stand_on_the_main_network() {
    let name = |[x, y]: [i32; 2]| format!("{x}_{y}");
    let places = || (0..20).flat_map(|x| (0..20).map(move |y| [x, y]));
    let mut nodes = Vec::from_iter(places().map(|at| (name(at), at.map(|along| 500 * along))));
    let pairs = places().flat_map(|from| places().map(move |to| [from, to]));
    let streets = pairs.filter(|[from, to]| (from[0] - to[0]).abs() + (from[1] - to[1]).abs() == 1);
    let mut links = Vec::from_iter(streets.map(|ends| ends.map(name)));
    // These lie in the very middles of their cells: a station, and the end of a one-way street.
    nodes.extend([("station".into(), [475, 475]), ("trap".into(), [1425, 475])]);
    links.push(["3_1".into(), "trap".into()]);
    let rig = matsim(&nodes, &links, &[["0_0-0_1", "19_18-19_19"]]);
    rig.assign("", "study");
    let cells =
        rig.batches("study/skims.parquet").map(|batch| [batch.num_rows(), batch["time_s"].null_count()]);
    assert_eq!(cells.fold([0; 2], |sums, more| [sums[0] + more[0], sums[1] + more[1]]), [10_000, 0]);
}

#[test]
fn skims_are_not_held_all_at_once() {
    const ZONES: u64 = 4000;
    let rig = fork(3000, 1);
    let rows =
        |row: fn(u64, u64) -> String| String::from_iter((1..ZONES).map(|node| row(node, (node - 1) / 20)));
    rig.write("files/node.csv", &format!("node_id\n0\n{}", rows(|node, _| format!("{node}\n"))));
    let links = rows(|node, parent| format!("{parent},{node},500,50,false\n"));
    rig.write("files/link.csv", &format!("from_node_id,to_node_id,length,free_speed,directed\n{links}"));
    rig.write(
        "files/demand.csv",
        &format!("o_node_id,d_node_id,volume\n{}", rows(|node, parent| format!("{node},{parent},1\n"))),
    );
    rig.import("--period 07:00-07:30 --rounds 1");

    let (mut study, mut peak) = (rig.start("assign roads/scenario.toml --sequential --out study"), 0);
    while let Some(bytes) = study.process().peak_so_far() {
        peak = bytes;
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    study.exits_with(0);
    // A time and a distance for every pair would take 16 bytes.
    assert!(peak < 12 * ZONES * ZONES, "the study reached {peak} bytes");
    assert_eq!(
        rig.batches("study/skims.parquet").map(|batch| batch.num_rows() as u64).sum::<u64>(),
        ZONES * ZONES
    );
}
