//! Verdicts on clones of trips that were sampled at random, against the queue that all the trips have at a bridge.

use fastrand::Rng;
use serde_json::Value;

use super::each_case;
use crate::rig::Rig;

/// The hours for which trips that come at these seconds wait, if one passes in so many.
fn hours_waited(seconds: &[u32], headway: f64) -> f64 {
    let (mut free, mut waited) = (0.0_f64, 0.0);
    for second in seconds.iter().map(|&it| f64::from(it)) {
        (waited, free) = (waited + (free - second).max(0.0), free.max(second) + headway);
    }
    waited / 3600.0
}

/// Each trip has its first and last links, and its second after seven. `AB` is the bridge.
fn plans(trips: impl Iterator<Item = ([&'static str; 2], u32)>) -> Rig {
    let nodes = String::from_iter(
        "NOABDWXY".chars().zip(0..).map(|(id, km)| format!("<node id='{id}' x='{km}000' y='0'/>")),
    );
    let links = String::from_iter(["NO", "OA", "AB", "BD", "WX", "XY"].map(|id| {
        let ((from, to), (capacity, lanes)) = (id.split_at(1), if id == "AB" { (1800, 1) } else { (18_000, 9) });
        format!("<link id='{id}' from='{from}' to='{to}' length='4000' freespeed='16.6667' capacity='{capacity}' permlanes='{lanes}'/>")
    }));
    let persons = String::from_iter(trips.zip(0..).map(|(([first, last], second), id)| {
        let home = format!("<activity link='{first}' end_time='{}'/>", 25_200 + second);
        format!("<person id='{id}'><plan>{home}<leg mode='car'/><activity link='{last}'/></plan></person>")
    }));
    let rig = Rig::new();
    std::fs::create_dir(rig.path("files")).unwrap();
    rig.write(
        "files/network.xml",
        &format!("<network><nodes>{nodes}</nodes><links>{links}</links></network>"),
    );
    rig.write("files/plans.xml", &format!("<population>{persons}</population>"));
    rig
}

/// The bridge passes 1,800 an hour, and the project doubles that. If it `is_faster` too, it saves each trip two minutes.
/// Gives the true saving, and the comparison.
fn judge(dice: &mut Rng, mut seconds: Vec<u32>, share: f64, is_faster: bool) -> (f64, Value) {
    seconds.sort_unstable();
    let faster = if is_faster { seconds.len() as f64 / 30.0 } else { 0.0 };
    let saved = hours_waited(&seconds, 2.0) - hours_waited(&seconds, 1.0) + faster;
    let elsewhere = Vec::from_iter((0..6000).map(|_| (["WX", "XY"], dice.u32(0..7200))));
    let trips = seconds.into_iter().map(|it| (["NO", "BD"], it)).chain(elsewhere);
    let rig = plans(trips.filter(|_| dice.f64() < share));
    rig.ok(&format!("import matsim files --accept demand --sample {share} --out roads"));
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
    let outcomes = each_case(0..8, |seed, dice| {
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

/// Its 600 trips wait for 50 hours, and clones of about thirty of them may find half of that, or twice.
#[test]
fn a_short_rush_is_within_its_interval_and_gets_a_verdict_from_a_large_sample() {
    each_case(0..6, |seed, dice| {
        let (share, most) = if seed < 4 { (0.05, 5.0) } else { (0.25, 2.0) };
        let (truth, verdict) = judge(dice, Vec::from_iter(130..730), share, false);
        let [low, high] = ["low", "high"].map(|key| verdict["vehicle_hours_saved"][key].as_f64().unwrap());
        println!("{seed}: {} ({low:.1} to {high:.1}) for {truth:.1}", verdict["effect"]);
        assert!((low..=high).contains(&truth) && high < most * truth, "{low} to {high} for {truth}");
        let may_be_withheld = share < 0.25 && verdict["doubts"][0]["cause"] == "few_sampled";
        assert!(verdict["effect"] == "saves" || may_be_withheld, "{verdict}");
    });
}
