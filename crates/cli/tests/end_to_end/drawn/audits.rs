//! Projects whose regions replay some far trouble wrongly. Each must get the whole network's verdict all the same.

use std::collections::BTreeSet;

use serde_json::Value;

use super::{add_signals, network, write_table, write_turns};
use crate::rig::Rig;

const NEW_ROAD: &str = "[[add]]\nid = 'new'\nspeed_kph = 60\nlanes = 2";
const TERMS: &str = "--seeds 3 --iterations 6 --sequential --no-report";

/// Each link has its two nodes, its metres, its lanes and their capacity. Each group of trips has its nodes, its number, its class
/// and its period. A long road that has nothing to do with them keeps a region from having most of the traffic.
fn roads(links: &[(&str, u32, u32, u32)], trips: &[(&str, u32, &str, &str)]) -> Rig {
    let rig = network(&[], &[]);
    let own = links.iter().map(|&(id, metres, lanes, capacity)| {
        let (from, to) = id.split_at(id.char_indices().nth(1).unwrap().0);
        ([from, to].map(String::from), [metres, lanes, capacity])
    });
    let other = (0..60).map(|link| ([link, link + 1].map(|end| format!("n{end}")), [100, 6, 2000]));
    let links = Vec::from_iter(own.chain(other));
    write_table(&rig, "node", "node_id", BTreeSet::from_iter(links.iter().flat_map(|it| it.0.clone())));
    let rows = links.iter().map(|([from, to], [metres, lanes, capacity])| {
        format!("{from}{to},{from},{to},{metres},{lanes},{capacity},60")
    });
    write_table(&rig, "link", "link_id,from_node_id,to_node_id,length,lanes,capacity,free_speed", rows);
    let rows = trips
        .iter()
        .map(|(ends, count, class, period)| format!("{},{count},{class},{period}", super::ends(ends)));
    let rows = rows.chain(["n0,n60,600,car,07:00-08:00".into()]);
    write_table(&rig, "demand", "o_node_id,d_node_id,volume,mode,period", rows);
    rig.write("files/use_definition.csv", "use,persons_per_vehicle,pce\ncar,1,1\ntruck,1,2.5\n");
    rig
}

/// Gives the whole network's saving, and the region's verdict.
#[track_caller]
fn judge(rig: &Rig, project: &str, minutes: u32) -> (f64, Value) {
    rig.ok("import gmns files --capacity-per lane --capacity-scale 1 --accept demand --accept capacities --out roads");
    rig.assign("--no-report --skim-minutes 0", "study");
    rig.write("project.toml", project);
    let [whole, region] = [0, minutes].map(|minutes| {
        rig.ok(&format!("compare study --project project.toml {TERMS} --region {minutes} --out {minutes}"));
        rig.json(&format!("{minutes}/comparison.json"))
    });
    let [truth, found] = [&whole, &region].map(|it| it["vehicle_hours_saved"]["mean"].as_f64().unwrap());
    let said = format!("{} {found} in {}, for {truth}", region["effect"], region["region"]);
    assert!(region["region"].is_object() && region["effect"] == whole["effect"], "{said}");
    assert!((found - truth).abs() <= 0.05 * truth.abs(), "{said}");
    (truth, region)
}

/// The way round `XY` leads over `PQ`, which the trips from `S` use for two hours.
fn with_far_bridge(lanes: u32, bridge: [u32; 2], (diverted, class): (u32, &str), others: u32) -> Rig {
    let main = [("OX", 20), ("XY", 1), ("YD", 20), ("OP", 21), ("QR", 1), ("RD", 21), ("SP", 3), ("RT", 3)];
    let main = main.map(|(id, km)| (id, 1000 * km, lanes, 1800));
    let trips = [("OD", diverted, class, "07:00-08:00"), ("ST", others, "car", "07:00-09:00")];
    roads(&[&main[..], &[("PQ", 1000, bridge[0], bridge[1])]].concat(), &trips)
}

#[test]
fn trucks_fill_a_far_bridge_by_their_size() {
    let rig = with_far_bridge(2, [1, 1800], (300, "truck"), 2800);
    let ban = "[[restrict]]\nlinks = ['XY']\nclasses = ['truck']";
    let (truth, region) = judge(&rig, ban, 16);
    assert!(truth < -300.0, "{truth}");
    // The bridge alone mends it.
    assert_eq!(region["region"]["minutes"], 16);

    rig.ok("verify 16");
    rig.ok(&format!("rank study project.toml {TERMS} --region 16 --out ranked"));
    assert_eq!(
        rig.json("ranked/ranking.json")["projects"][0]["vehicle_hours_saved"],
        region["vehicle_hours_saved"]
    );
    rig.ok(&format!("compare study --project project.toml {TERMS} --region 16 --budget 0 --out unfunded"));
    assert_eq!(rig.json("unfunded/comparison.json")["doubts"][0]["cause"], "far_bottleneck");
}

#[test]
fn a_lightly_used_far_road_is_not_empty() {
    let rig = with_far_bridge(4, [3, 2000], (5400, "car"), 2000);
    assert!(judge(&rig, "[[close]]\nlinks = ['XY']", 16).0 < -450.0);
}

/// Its queue stands on an approach that the region's trips do not use.
#[test]
fn a_closure_relieves_a_far_merge() {
    let wide = [("OX", 20), ("XW", 1), ("WA", 19), ("AP", 3), ("BP", 3), ("QD", 3), ("QT", 3), ("YD", 34)];
    let wide = wide.map(|(id, km)| (id, 1000 * km, 2, 1800));
    let links = [&wide[..], &[("PQ", 300, 1, 1800), ("XY", 1000, 1, 1800)]].concat();
    let rig = roads(&links, &[("OD", 600, "car", "07:00-08:00"), ("BT", 1700, "car", "07:40-08:40")]);
    assert!(judge(&rig, "[[close]]\nlinks = ['XW']", 16).0 > 200.0);
}

/// None of its links has a minute's delay, so the region does not follow it to its neck.
#[test]
fn a_queue_backs_into_the_region() {
    let chain =
        Vec::from_iter(b"Fabcdefghijklmpqrstuvwxyz".windows(2).map(|ends| str::from_utf8(ends).unwrap()));
    let chain = Vec::from_iter(chain.into_iter().map(|id| (id, 250, 1, 1800)));
    let links = [&chain[..], &[("OF", 1000, 3, 1800), ("FE", 1000, 2, 1800), ("zD", 250, 1, 1000)]].concat();
    let rig = roads(&links, &[("OD", 1750, "car", "07:00-08:00"), ("OE", 2000, "car", "07:00-08:00")]);
    assert!(judge(&rig, &format!("{NEW_ROAD}\nfrom = 'O'\nto = 'E'\nlength_m = 2200"), 2).0 > 10.0);
}

/// Those who turn towards `L` at the signal `S` queue for a short green. The project is a road from `X` to `Y`.
fn with_far_arrow(onward: &[(&str, u32)], trips: &[(&str, u32, &str, &str)]) -> (f64, Value) {
    let near = [("OA", 2000, 4, 1800), ("AS", 3000, 4, 1800), ("SM", 4000, 1, 1800), ("ZY", 1000, 2, 1800)];
    let links =
        Vec::from_iter(near.into_iter().chain(onward.iter().map(|&(id, metres)| (id, metres, 2, 1800))));
    let rig = roads(
        &links,
        &[trips, &[("OL", 400, "car", "07:00-08:00"), ("OX", 10, "car", "07:00-08:00")]].concat(),
    );
    write_turns(&rig, &["ASM", "AST"]);
    add_signals(&rig, 12, &[[&["ASM"], &["AST"]]]);
    judge(&rig, &format!("{NEW_ROAD}\nfrom = 'X'\nto = 'Y'\nlength_m = 1000"), 16)
}

#[test]
fn through_traffic_does_not_share_the_wait_of_a_far_arrow() {
    let onward = [("ML", 5000), ("ST", 45_000), ("OX", 24_000), ("YT", 26_500)];
    let trips = [("OT", 1500, "car", "07:00-08:00"), ("ZT", 10, "car", "07:00-08:00")];
    assert_eq!(with_far_arrow(&onward, &trips).0, 0.0);
}

/// Their link's mean delay is too small to make the new road worth their while.
#[test]
fn those_who_wait_at_a_far_arrow_are_in_the_region() {
    let onward = [("ML", 36_000), ("ST", 5000), ("OX", 32_000), ("YL", 31_000)];
    let trips = [("OT", 4500, "car", "07:00-10:00"), ("ZL", 10, "car", "07:00-08:00")];
    let (truth, region) = with_far_arrow(&onward, &trips);
    assert!(truth > 20.0 && region["region"]["minutes"] == 16, "{truth} in {}", region["region"]);
}

/// A grid of two-way roads with near ties everywhere. Each road has its ends, its kilometres, its capacity and its toll.
fn grid_of_near_ties() -> Rig {
    const ROADS: &str = "00:10:2:600:0 00:01:1:1800:1 01:11:6:1800:0 01:02:1:1800:0 02:12:6:1800:0 10:20:6:1800:0 \
        10:11:1:1800:0 11:21:1:600:0 11:12:6:900:0 12:22:1:900:1 20:30:6:900:0 20:21:2:900:1 21:31:4:600:0 \
        21:22:1:900:0 22:32:1:1800:0 30:40:2:1800:0 30:31:6:1800:0 31:41:6:900:0 31:32:6:900:0 32:42:4:600:1 \
        40:50:1:900:0 40:41:4:1800:0 41:51:6:600:0 41:42:6:900:0 42:52:2:600:0 50:60:2:1800:0 50:51:4:1800:0 \
        51:61:1:1800:0 51:52:2:1800:0 52:62:6:1800:0 60:70:6:1800:0 60:61:6:1800:0 61:71:4:1800:0 \
        61:62:2:900:0 62:72:1:1800:0 70:71:1:600:0 71:72:6:600:0";
    const TRIPS: &str = "10:42:100:car 20:30:200:truck 11:72:300:car 31:61:100:car 21:61:100:car 02:32:100:truck \
        30:40:200:car 00:61:300:truck 52:70:300:truck 40:62:300:car 32:62:200:car 50:70:100:car \
        00:71:200:truck 12:51:100:car";
    let (rig, fields) = (network(&[], &[]), |row: &'static str| Vec::from_iter(row.split(':')));
    let nodes = (0..8).flat_map(|x| (0..3).map(move |y| format!("p{x}{y}")));
    write_table(&rig, "node", "node_id", nodes.chain((0..=12).map(|at| format!("r{at}"))));
    let links = ROADS.split(' ').map(fields).flat_map(|it| {
        [[it[0], it[1]], [it[1], it[0]]]
            .map(|[from, to]| format!("p{from}-p{to},p{from},p{to},{}000,{},{},1,60", it[2], it[3], it[4]))
    });
    let other = (0..12).map(|at| format!("r{at},r{at},r{},100,2000,0,6,60", at + 1));
    write_table(
        &rig,
        "link",
        "link_id,from_node_id,to_node_id,length,capacity,toll,lanes,free_speed",
        links.chain(other),
    );
    let trips = TRIPS
        .split(' ')
        .map(fields)
        .map(|it| format!("p{},p{},{},{},07:00-07:45", it[0], it[1], it[2], it[3]));
    let trips = trips.chain(["r0,r12,1500,car,07:00-08:00".into()]);
    write_table(&rig, "demand", "o_node_id,d_node_id,volume,mode,period", trips);
    rig.write("files/use_definition.csv", "use,persons_per_vehicle,pce\ncar,1,1\ntruck,1,1\n");
    rig.ok("import gmns files --capacity-per lane --capacity-scale 1 --accept demand --accept capacities --vot 20 --out roads");
    rig.assign("--no-report --skim-minutes 0", "study");
    rig
}

/// The replay of one far link is out by a twentieth of the effect, and the drivers who answer that make it a third.
#[test]
fn a_small_sure_error_that_tips_near_ties_has_the_region_drawn_again() {
    let rig = grid_of_near_ties();
    rig.write("project.toml", "[[close]]\nlinks = ['p22-p32']");
    let [whole, region] = [0, 3].map(|minutes| {
        let terms = "--seeds 5 --iterations 10 --sequential --no-report";
        rig.ok(&format!("compare study --project project.toml {terms} --region {minutes} --out {minutes}"));
        rig.json(&format!("{minutes}/comparison.json"))["vehicle_hours_saved"]["mean"].as_f64().unwrap()
    });
    assert!((region / whole - 1.0).abs() < 0.05, "{region} for {whole}");
}

#[test]
fn the_region_of_a_project_with_no_effect_is_not_doubled() {
    let links = [("OX", 3000, 2, 1800), ("XY", 1000, 1, 1200), ("YD", 3000, 2, 1800), ("SX", 3000, 2, 1800)];
    let rig = roads(&links, &[("OD", 900, "car", "07:00-08:00"), ("SD", 600, "car", "07:00-08:00")]);
    rig.ok("import gmns files --capacity-per lane --capacity-scale 1 --accept demand --accept capacities --out roads");
    rig.assign("--no-report --skim-minutes 0", "study");
    // Those who come a little sooner only queue for longer.
    rig.write("project.toml", "[[change]]\nlinks = ['SX']\nspeed_kph = 60.001");
    let said = rig
        .start(&format!("compare study --project project.toml {TERMS} --region 2 --out out"))
        .exits_with(0)
        .stderr;
    let verdict = rig.json("out/comparison.json");
    assert!(
        verdict["effect"] == "none" && verdict["settled"] == true && verdict["region"]["minutes"] == 2,
        "{said}"
    );
}
