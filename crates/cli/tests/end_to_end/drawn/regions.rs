//! Whatever lies beyond a region, `compare` and `rank` give the verdict of the whole network.

use fastrand::Rng;
use serde_json::Value;

use super::{Link, Trips, add_signals, each_case, network, perhaps, write_table, write_turns};
use crate::rig::Rig;

/// With a busy road that has nothing to do with the rest, so that no region has most of the traffic.
fn padded(links: &[Link], trips: &[Trips]) -> Rig {
    let road = ["ab", "bc", "cd", "de", "ef", "fg"].map(|id| (id, 1000, 5400));
    network(&[links, &road].concat(), &[trips, &[("ag", 2000)]].concat())
}

/// A corridor from `O` to `D` with a neck at `XY`. Far from that, other trips may share its first link, a later bottleneck, and a
/// bridge on the way round.
fn draw(dice: &mut Rng) -> Rig {
    let links = [
        ("OJ", 2000, dice.choice([1800, 5400, 5400]).unwrap()),
        ("JE", 9000, 5400),
        ("JX", dice.u32(1200..4000), 5400),
        ("XY", 500, dice.u32(700..1500)),
        ("YZ", 9000, 5400),
        ("TZ", 3000, 5400),
        ("ZD", 1000, dice.u32(1700..2300)),
        ("OP", dice.u32(14_000..30_000), 5400),
        ("SP", 3000, 5400),
        ("PQ", 1000, 1800),
        ("QD", 9000, 5400),
    ];
    let trips = [
        ("OD", dice.u32(900..1500)),
        ("OE", dice.u32(300..1200)),
        ("TD", dice.u32(500..1000)),
        ("SQ", perhaps(dice, 900..1600)),
    ];
    let rig = padded(&links, &trips);
    rig.import("--accept demand");
    rig.assign("--no-report --skim-minutes 0", "study");
    let mut projects = [
        "[[change]]\nlinks = ['XY']\ncapacity = 5400".into(),
        format!("[[change]]\nlinks = ['XY']\ncapacity = {}", dice.u32(400..900)),
        "[[change]]\nlinks = ['XY']\nspeed_kph = 20".into(),
        "[[close]]\nlinks = ['XY']".into(),
        format!("[[close]]\nlinks = ['XY']\nfrom = '07:20'\nto = '07:{}'", dice.u32(30..50)),
        "[[add]]\nid = 'new'\nfrom = 'P'\nto = 'D'\nlength_m = 500\nspeed_kph = 60".into(),
    ];
    dice.shuffle(&mut projects);
    for (name, project) in ["one", "other"].iter().zip(projects) {
        rig.write(&format!("{name}.toml"), &format!("name = '{name}'\n{project}"));
    }
    rig
}

/// A region may be less sure than the whole network, but not of something else.
fn agrees(verdict: &Value, whole: &Value) -> bool {
    let ends = |it: &Value| ["low", "high"].map(|end| it["vehicle_hours_saved"][end].as_f64().unwrap());
    let ([low, high], [least, most]) = (ends(verdict), ends(whole));
    whole["effect"] == "unknown" || (verdict["effect"] != "unknown" && low <= most && least <= high)
}

#[test]
fn a_regions_verdict_is_that_of_the_whole_network() {
    let outcomes = each_case(0..8, |seed, dice| {
        let (rig, options) = (draw(dice), "--seeds 3 --iterations 6 --sequential --no-report");
        let rank = |minutes: u32| {
            rig.ok(&format!("rank study one.toml other.toml {options} --region {minutes} --out {minutes}"));
            let mut projects =
                rig.json(&format!("{minutes}/ranking.json"))["projects"].as_array().unwrap().clone();
            projects.sort_by_key(|it| it["project"].to_string());
            projects
        };
        let (whole, ranked) = (rank(0), rank(1));
        rig.ok(&format!("compare study --project one.toml {options} --region 1 --skim-minutes 0 --out out"));
        let compared = rig.json("out/comparison.json");
        for key in ["effect", "vehicle_hours_saved", "region"] {
            assert_eq!(compared[key], ranked[0][key], "{seed}");
        }
        Vec::from_iter(ranked.iter().zip(&whole).map(|(it, whole)| {
            let (agrees, has_region) = (agrees(it, whole), !it["region"].is_null());
            let [said, truth] =
                [it, whole].map(|it| format!("{} {}", it["effect"], it["vehicle_hours_saved"]));
            println!("{seed}: agrees {agrees}, in a region {has_region}: {said} for {truth}");
            (agrees, has_region)
        }))
    })
    .concat();
    assert!(outcomes.iter().all(|&(agrees, _)| agrees));
    assert!(outcomes.iter().all(|&(_, has_region)| has_region));
}

/// A project that once got a confident, wrong verdict from a region of 4 minutes. Gives the whole network's saving.
#[track_caller]
fn assert_region_finds(rig: &Rig, importing: &str, project: &str) -> f64 {
    rig.import(&format!("--accept demand {importing}"));
    rig.assign("--no-report --skim-minutes 0", "study");
    rig.write("project.toml", project);
    let compare = |terms: &str, out: &str| {
        let options = "--seeds 3 --iterations 10 --sequential --no-report";
        rig.ok(&format!("compare study --project project.toml {options} {terms} --out {out}"));
        rig.json(&format!("{out}/comparison.json"))
    };
    let figure = |verdict: &Value, key: &str| verdict["vehicle_hours_saved"][key].as_f64().unwrap();
    let (whole, region) = (compare("--region 0", "whole"), compare("--region 4", "region"));
    let truth = figure(&whole, "mean");
    let holds = |verdict: &Value| (figure(verdict, "low")..=figure(verdict, "high")).contains(&truth);
    let said =
        |it: &Value| format!("{} {} {} for {truth}", it["effect"], it["vehicle_hours_saved"], it["steps"]);
    println!("{} in {}", said(&region), region["region"]);
    assert!(region["region"].is_object() && region["effect"] == whole["effect"], "{}", said(&region));
    assert!(holds(&region) && (figure(&region, "mean") / truth - 1.0).abs() < 0.05, "{}", said(&region));

    let unfunded = compare("--region 1 --budget 0", "unfunded");
    assert!(
        holds(&unfunded) || unfunded["doubts"].to_string().contains("far_bottleneck"),
        "{}",
        said(&unfunded)
    );
    truth
}

const WIDEN: &str = "[[change]]\nlinks = ['XY']\ncapacity = 5400";
const CLOSE: &str = "[[close]]\nlinks = ['XY']";

/// The way round `XY` leads over `PQ`, which the trips from `S` nearly fill.
fn with_far_bridge(capacity: u32) -> Rig {
    let main = [("OX", 10_000, 3600), ("XY", 1000, 3600), ("YD", 10_000, 3600)];
    let round = [("OP", 12_800, 3600), ("PQ", 1000, capacity), ("QR", 1000, 3600), ("RD", 12_000, 3600)];
    let others = [("SP", 3000, 3600), ("RT", 3000, 3600)];
    padded(&[&main[..], &round, &others].concat(), &[("OD", 1200), ("ST", 1500)])
}

#[test]
fn it_finds_a_far_bridge_that_is_overloaded_for_a_part_of_the_time() {
    let closure = format!("{CLOSE}\nfrom = '07:00'\nto = '07:30'");
    assert!(assert_region_finds(&with_far_bridge(1800), "", &closure) < -100.0);
}

#[test]
fn it_finds_a_far_bridge_from_the_study_of_a_sample() {
    assert!(assert_region_finds(&with_far_bridge(1800), "--sample 0.1", CLOSE) < -500.0);
}

#[test]
fn it_finds_a_far_signal_that_a_detour_overloads() {
    let rig = with_far_bridge(3600);
    write_turns(&rig, &["PQR"]);
    add_signals(&rig, 45, &[[&["PQR"], &[]]]);
    assert!(assert_region_finds(&rig, "", CLOSE) < -500.0);
}

#[test]
fn it_finds_that_a_widening_only_moves_its_queue() {
    let main =
        [("OX", 5000, 3600), ("XY", 1000, 900), ("YP", 8000, 3600), ("PQ", 1000, 1800), ("QD", 3000, 3600)];
    let rig = padded(
        &[&main[..], &[("SP", 5000, 3600), ("QT", 3000, 3600)]].concat(),
        &[("OD", 1500), ("ST", 880)],
    );
    assert!(assert_region_finds(&rig, "", WIDEN) < 250.0);
}

#[test]
fn it_finds_the_others_that_a_new_queue_blocks_as_it_backs_out() {
    let links = [
        ("OF", 3000, 5400),
        ("FE", 4000, 5400),
        ("FG", 3000, 1800),
        ("GH", 1000, 1800),
        ("HX", 5000, 1800),
        ("XY", 200, 1800),
        ("YD", 2000, 1800),
    ];
    let rig = padded(&links, &[("OD", 1750), ("OE", 3000)]);
    let queue_of_its_own = 1750.0 * (1750.0 / 300.0 - 1.0) / 2.0;
    assert!(
        assert_region_finds(&rig, "", "[[change]]\nlinks = ['XY']\ncapacity = 300")
            < -1.02 * queue_of_its_own
    );
}

#[test]
fn it_finds_the_others_that_the_end_of_a_long_queue_frees() {
    let links =
        [("OF", 9000, 5400), ("FE", 4000, 5400), ("FG", 1000, 1800), ("GX", 5000, 1800), ("XY", 200, 300)];
    let rig = padded(&links, &[("OY", 1700), ("OE", 3000)]);
    assert!(assert_region_finds(&rig, "", WIDEN) > 1.1 * 1700.0 * (1700.0 / 300.0 - 1.0) / 2.0);
}

#[test]
fn it_has_the_trips_that_a_longer_bypass_relieves() {
    let links =
        [("OX", 5000, 5400), ("XY", 1000, 1800), ("YD", 4000, 5400), ("OP", 6700, 3600), ("QD", 6700, 3600)];
    let bridge = "[[add]]\nid = 'new'\nfrom = 'P'\nto = 'Q'\nlength_m = 1000\nspeed_kph = 60\nlanes = 2";
    assert!(assert_region_finds(&padded(&links, &[("OD", 3600), ("OP", 100)]), "", bridge) > 1000.0);
}

#[test]
fn it_has_the_trips_that_a_new_road_spares_a_wait_at_their_origin() {
    let links = [("OA", 100, 1800), ("AD", 21_000, 3600), ("AE", 3000, 3600), ("OP", 23_000, 3600)];
    let road = "[[add]]\nid = 'new'\nfrom = 'P'\nto = 'Z'\nlength_m = 1500\nspeed_kph = 60";
    let rig =
        padded(&[&links[..], &[("ZD", 9000, 3600)]].concat(), &[("OD", 1500), ("OE", 1500), ("OP", 50)]);
    assert!(assert_region_finds(&rig, "", road) > 100.0);
}

/// Their first link lets them out no faster than the neck takes them.
#[test]
fn trips_wait_at_an_origin_beyond_it_as_they_did_in_the_study() {
    let links =
        [("OA", 100, 1800), ("AE", 3000, 3600), ("AB", 9000, 3600), ("BX", 9000, 3600), ("XY", 1000, 1200)];
    let faster = format!("{WIDEN}\nspeed_kph = 120");
    let saved = assert_region_finds(&padded(&links, &[("OY", 1500), ("OE", 1500)]), "", &faster);
    assert!(saved < 25.0, "{saved}");
}

#[test]
fn it_has_the_trips_that_would_move_into_its_queue() {
    let links = [
        ("AX", 7000, 3600),
        ("XY", 1000, 1800),
        ("YB", 7000, 3600),
        ("PX", 20_000, 3600),
        ("YQ", 5000, 3600),
        ("PQ", 26_300, 3600),
    ];
    let bypass = "[[add]]\nid = 'AB'\nfrom = 'A'\nto = 'B'\nlength_km = 13\nspeed_kph = 60\nlanes = 2";
    assert!(assert_region_finds(&padded(&links, &[("AB", 1850), ("PQ", 1200)]), "", bypass) > 220.0);
}

/// Each far bottleneck has two ways and traffic of its own, so that its queues swing from one loading to the next.
#[test]
fn it_finds_that_a_widening_only_moves_its_queue_to_many_far_ones() {
    let (rig, mut dice) = (network(&[], &[]), Rng::with_seed(1));
    let mut links = ["OX,O,X,2000,9000", "XY,X,Y,1000,1200", "YH,Y,H,30000,6000"].map(String::from).to_vec();
    let (mut nodes, mut trips) = (["O", "X", "Y", "H"].map(String::from).to_vec(), Vec::new());
    for far in 0..30 {
        let [s, p, q, d] = ["S", "P", "Q", "D"].map(|node| format!("{node}{far}"));
        let capacity = 40 + dice.u32(100..300);
        links.extend([
            format!("H{p},H,{p},4000,6000"),
            format!("{s}{p},{s},{p},1000,6000"),
            format!("short{far},{p},{q},3000,{}", capacity * 11 / 20),
            format!("long{far},{p},{q},{},{}", dice.u32(3000..5000), capacity * 9 / 20),
            format!("{q}{d},{q},{d},1000,4000"),
        ]);
        trips.extend([
            format!("O,{d},60,07:00-08:00"),
            format!("{s},{d},{},07:30-09:30", (capacity - 40) * 11 / 5),
        ]);
        nodes.extend([s, p, q, d]);
    }
    write_table(&rig, "node", "node_id", nodes);
    let headings = "link_id,from_node_id,to_node_id,length,capacity,lanes,free_speed";
    write_table(&rig, "link", headings, links.into_iter().map(|link| link + ",1,60"));
    write_table(&rig, "demand", "o_node_id,d_node_id,volume,period", trips);
    rig.ok("import gmns files --accept demand --accept capacities --capacity-per lane --out roads");
    rig.ok("assign roads/scenario.toml --set end=14:00 --skim-minutes 0 --no-report --out study");
    rig.write("project.toml", "[[change]]\nlinks = ['XY']\ncapacity = 1800");
    let [whole, region] = [0, 2].map(|minutes| {
        let terms =
            format!("--seeds 2 --iterations 10 --budget 1 --region {minutes} --sequential --no-report");
        rig.ok(&format!("compare study --project project.toml {terms} --out {minutes}"));
        rig.json(&format!("{minutes}/comparison.json"))
    });
    let saved = [&region, &whole].map(|it| &it["vehicle_hours_saved"]);
    assert!(region["effect"] == "unknown" || agrees(&region, &whole), "{} for {}", saved[0], saved[1]);
    // Only the budget may keep it from a verdict.
    rig.ok("compare study --project project.toml --seeds 2 --iterations 10 --region 2 --sequential --no-report --out free");
    assert!(whole["effect"] != "unknown" && agrees(&rig.json("free/comparison.json"), &whole));
}
