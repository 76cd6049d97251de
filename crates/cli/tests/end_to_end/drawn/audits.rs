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
