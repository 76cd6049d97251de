//! Verdicts on clones of trips that were sampled at random, against the queue that all the trips have at a bridge.

use fastrand::Rng;
use serde_json::Value;

use super::{each_case, network, write_table};

/// The hours for which trips that come at these seconds wait, if one passes in so many.
fn hours_waited(seconds: &[u32], headway: f64) -> f64 {
    let (mut free, mut waited) = (0.0_f64, 0.0);
    for second in seconds.iter().map(|&it| f64::from(it)) {
        (waited, free) = (waited + (free - second).max(0.0), free.max(second) + headway);
    }
    waited / 3600.0
}

/// The bridge passes 1,800 an hour, and the project doubles that. If it `is_faster` too, it saves each trip two minutes.
/// Gives the true saving, and the comparison.
fn judge(dice: &mut Rng, mut seconds: Vec<u32>, share: f64, is_faster: bool) -> (f64, Value) {
    seconds.sort_unstable();
    let faster = if is_faster { seconds.len() as f64 / 30.0 } else { 0.0 };
    let saved = hours_waited(&seconds, 2.0) - hours_waited(&seconds, 1.0) + faster;
    let rig = network(&[("OA", 3000, 9000), ("AB", 4000, 1800), ("BD", 1000, 9000), ("XY", 1000, 9000)], &[]);
    let elsewhere = Vec::from_iter((0..6000).map(|_| ("X,Y", dice.u32(0..7200))));
    let trips = seconds.into_iter().map(|it| ("O,D", it)).chain(elsewhere).filter(|_| dice.f64() < share);
    let row =
        |(ends, at): (&str, u32)| format!("{ends},{:02}:{:02}:{:02}", 7 + at / 3600, at / 60 % 60, at % 60);
    write_table(&rig, "demand", "origin,destination,depart", trips.map(row));
    rig.import(&format!("--accept demand --sample {share}"));
    rig.assign("--no-report --skim-minutes 0", "study");
    let speed = if is_faster { "speed_kph = 120" } else { "" };
    rig.write("project.toml", &format!("[[change]]\nlinks = ['AB']\ncapacity = 3600\n{speed}"));
    rig.ok(
        "compare study --project project.toml --seeds 5 --iterations 2 --sequential --no-report --out out",
    );
    (saved, rig.json("out/comparison.json"))
}

#[test]
fn a_verdict_on_clones_holds_the_truth_or_is_withheld() {
    let outcomes = each_case(0..12, |seed, dice| {
        let (steady, rush, first) = (dice.u32(0..3600), dice.u32(0..600), dice.u32(0..6000));
        let mut seconds = Vec::from_iter((0..steady).map(|_| dice.u32(0..7200)));
        seconds.extend((0..rush).map(|_| first + dice.u32(0..600)));
        let (share, is_faster) = (dice.choice([0.05, 0.05, 0.1, 0.25]).unwrap(), dice.bool());
        let (truth, verdict) = judge(dice, seconds, share, is_faster);
        let [low, mean, high] =
            ["low", "mean", "high"].map(|key| verdict["vehicle_hours_saved"][key].as_f64().unwrap());
        let effect = verdict["effect"].as_str().unwrap();
        println!(
            "{seed}: {effect} {mean:.1} ({low:.1} to {high:.1}) for {truth:.1}, at {share}, {is_faster}"
        );
        assert!(effect == "saves" || verdict["doubts"][0]["cause"] == "few_sampled", "{verdict}");
        (effect == "saves").then(|| (low..=high).contains(&truth))
    });
    let given = Vec::from_iter(outcomes.iter().flatten());
    let held = given.iter().filter(|it| ***it).count();
    println!("{} of {} were given, and {held} of those held", given.len(), outcomes.len());
    assert!(10 * held >= 9 * given.len() && (1..outcomes.len()).contains(&given.len()));
}
