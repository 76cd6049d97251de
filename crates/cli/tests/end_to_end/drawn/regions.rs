//! Whatever lies beyond a region, `compare` and `rank` give the verdict of the whole network.

use fastrand::Rng;
use serde_json::Value;

use super::{each_case, network, perhaps};
use crate::rig::Rig;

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
    let rig = network(&links, &trips);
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
    let in_regions = outcomes.iter().filter(|&&(_, has_region)| has_region).count();
    assert!((outcomes.len() / 4..outcomes.len()).contains(&in_regions), "{in_regions} kept their regions");
}

#[test]
fn a_region_is_left_if_other_trips_would_move_into_its_queue() {
    let links = [
        ("AX", 7000, 3600),
        ("XY", 1000, 1800),
        ("YB", 7000, 3600),
        ("PX", 20_000, 3600),
        ("YQ", 5000, 3600),
        ("PQ", 26_300, 3600),
    ];
    let rig = network(&links, &[("AB", 1850), ("PQ", 1200)]);
    rig.import("--accept demand");
    rig.assign("--no-report --skim-minutes 0", "study");
    rig.write(
        "bypass.toml",
        "[[add]]\nid = 'AB'\nfrom = 'A'\nto = 'B'\nlength_km = 13\nspeed_kph = 60\nlanes = 2",
    );
    rig.ok("rank study bypass.toml --seeds 2 --iterations 10 --region 4 --sequential --no-report --out out");
    let verdict = &rig.json("out/ranking.json")["projects"][0];
    assert!(
        verdict["region"].is_null() && verdict["vehicle_hours_saved"]["mean"].as_f64() > Some(220.0),
        "{verdict}"
    );
}
