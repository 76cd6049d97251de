//! A sample's hours, against those of all the trips.

use super::{each_case, network};

/// The hours of a run, and the interval that it gives them.
fn hours_of(links: &[super::Link], trips: &[super::Trips], share: f64) -> [f64; 3] {
    let rig = network(links, trips);
    rig.import(&format!("--accept demand --sample {share}"));
    rig.ok("run roads/scenario.toml --sequential --no-report --out out");
    let summary = rig.summary("out");
    let hours = summary.model["travel_ms"].as_f64().unwrap() / 3.6e6 / share;
    let ends = summary.warnings.iter().find_map(|warning| {
        let (low, rest) = warning.split_once("would take from ")?.1.split_once(" to ")?;
        Some([low, rest.split_once(' ')?.0].map(|it| it.parse::<f64>().unwrap()))
    });
    let [low, high] = ends.unwrap_or([0.9 * hours, 1.1 * hours]);
    [low, hours, high]
}

/// A queue for `FA` may grow back over `F`, and hold up the trips to `E`.
#[test]
fn a_samples_hours_are_within_a_tenth_or_come_with_an_interval_that_holds_the_truth() {
    let outcomes = each_case(0..30, |seed, dice| {
        let capacity = dice.u32(600..1800);
        let links = [
            ("OF", 2000, 5400),
            ("FE", 1000, 3600),
            ("FA", dice.u32(200..1500), capacity),
            ("AD", 1000, 3600),
        ];
        let trips = [("OD", capacity * dice.u32(70..160) / 100), ("OE", dice.u32(200..1500))];
        let share = dice.choice([0.01, 0.02, 0.05, 0.1, 0.25]).unwrap();
        let ([_, whole, _], [low, hours, high]) =
            (hours_of(&links, &trips, 1.0), hours_of(&links, &trips, share));
        println!("{seed}: {hours:.0} ({low:.0} to {high:.0}) at {share} for {whole:.0}");
        [(low..=high).contains(&whole), (hours / whole - 1.0).abs() > 0.1]
    });
    let [held, far_out] = [0, 1].map(|count| outcomes.iter().filter(|it| it[count]).count());
    println!("{held} held, and {far_out} were far out");
    assert!(20 * held >= 19 * outcomes.len() && far_out > 0, "{held} {far_out}");
}

#[test]
fn a_sample_with_no_queue_or_with_a_long_one_needs_no_interval() {
    for trips in [600, 4000] {
        let [low, hours, _] = hours_of(&[("AB", 3000, 5400), ("BC", 3000, 1200)], &[("AC", trips)], 0.1);
        assert_eq!(low, 0.9 * hours, "{trips}");
    }
}

/// A queue of six simulated vehicles stands for one that costs 290 hours, and a second lane ends it.
#[test]
fn an_estimate_on_a_small_sample_holds_the_saving_of_a_blocking_queue() {
    let links = [("OF", 2000, 3600), ("FE", 1000, 3600), ("FA", 600, 1200), ("AD", 1000, 3600)];
    let rig = network(&links, &[("OD", 1500), ("OE", 1000)]);
    rig.import("--accept demand --sample 0.02");
    let study = rig.assign("--no-report --skim-minutes 0", "study");
    assert!(study["warnings"].to_string().contains("too small to tell"), "{}", study["warnings"]);
    rig.write("project.toml", "[[widen]]\nlinks = ['FA']");
    let [whole, sample] = [("whole", ""), ("sample", "--sample-only")].map(|(out, option)| {
        let options = "--seeds 3 --iterations 2 --sequential --no-report";
        rig.ok(&format!("compare study --project project.toml {options} {option} --out {out}"));
        let saved = &rig.json(&format!("{out}/comparison.json"))["vehicle_hours_saved"];
        ["low", "mean", "high"].map(|key| saved[key].as_f64().unwrap())
    });
    assert!(whole[1] > 200.0 && (sample[0]..sample[2]).contains(&whole[1]), "{whole:?} {sample:?}");
}

/// It finds 120 hours of delay, and all the trips have 290.
#[test]
fn a_small_sample_gives_ranges_in_place_of_the_hours_of_a_blocking_queue() {
    let figures = |share: f64| {
        let links = [("OF", 2000, 3600), ("FE", 1000, 3600), ("FA", 600, 1200), ("AD", 1000, 3600)];
        let rig = network(&links, &[("OD", 1500), ("OE", 1000)]);
        rig.import(&format!("--accept demand --sample {share}"));
        let commands = [
            "assign roads/scenario.toml --sequential --out study",
            "status study",
            "measure study --out measured",
        ];
        (commands.map(|it| rig.ok(it)), rig.json("study/study.json"), rig.json("measured/measures.json"))
    };
    let ((_, whole_study, whole), (said, study, measures)) = (figures(1.0), figures(0.02));
    let ends = |range: &serde_json::Value| [0, 1].map(|end| range[end].as_f64().unwrap());
    for key in ["vehicle_hours", "delay_hours", "speed_kph", "minutes_a_trip"] {
        let [low, high] = ends(&measures["sample_ranges"][key]);
        let truth = whole["totals"][key].as_f64().unwrap();
        assert!((low..high).contains(&truth), "{measures} {whole}");
        // The fastest that it may be is free flow.
        let most = if key == "speed_kph" { 60.1 } else { 1.5 * truth };
        assert!(high < most && (key == "delay_hours" || low > 0.0), "{key}: {low} to {high} for {truth}");
        assert!(said[2].contains(&format!("{low:.1} to {high:.1}")), "{}", said[2]);
    }
    let [low, high] = ends(&study["sample_range"]);
    let truth = whole_study["vehicle_hours"].as_f64().unwrap();
    assert!((low..high).contains(&truth) && high - low < truth, "{low} to {high} for {truth}");
    assert!(
        said[..2].iter().all(|it| it.contains(&format!("anything from {low:.0} to {high:.0}"))),
        "{said:?}"
    );
    assert!(whole_study["sample_range"].is_null() && whole["sample_ranges"] == serde_json::json!({}));
}
