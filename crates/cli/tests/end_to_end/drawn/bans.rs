//! A project's ban that a queue runs into, against the hours that it costs by hand.

use serde_json::Value;

use super::{Link, each_case, network};
use crate::rig::Rig;

fn ban(links: [&str; 2], from: &str, to: &str) -> String {
    let to = if to.is_empty() { String::new() } else { format!("to = '{to}'") };
    format!("[[ban]]\nlinks = {links:?}\nfrom = '{from}'\n{to}\n")
}

/// 1,200 trips go from `A` to `C` in the hour from seven o'clock.
fn studied(links: &[Link]) -> Rig {
    let rig = network(links, &[("AC", 1200)]);
    rig.import("--accept demand");
    rig.assign("--no-report --skim-minutes 0", "study");
    rig
}

fn verdict(rig: &Rig, out: &str, project: &str) -> Value {
    rig.write("project.toml", project);
    rig.ok(&format!("compare study --project project.toml --seeds 3 --sequential --no-report --out {out}"));
    rig.json(&format!("{out}/comparison.json"))
}

#[track_caller]
fn assert_costs(verdict: &Value, hours: f64, share: f64) {
    let cost = -verdict["vehicle_hours_saved"]["mean"].as_f64().unwrap();
    println!("{cost:.1} for {hours:.1}");
    assert!(verdict["effect"] == "costs", "{} {}", verdict["effect"], verdict["doubts"]);
    assert!(verdict["warnings"].to_string().contains("wait for it to end"), "{}", verdict["warnings"]);
    assert!((cost - hours).abs() < share * hours, "{cost} for {hours}");
}

#[test]
fn all_who_have_not_passed_when_it_begins_lose_its_length() {
    each_case(0..6, |seed, dice| {
        // It may begin and end while trips still come.
        let (capacity, from, length) = (dice.u32(600..900), dice.u32(65..80), dice.u32(5..100));
        let rig = studied(&[("AB", 3000, capacity), ("BC", 1000, 1800)]);
        let clock = |minute: u32| format!("{:02}:{:02}", 7 + minute / 60, minute % 60);
        let verdict = verdict(&rig, "out", &ban(["AB", "BC"], &clock(from), &clock(from + length)));
        let waiting = 1200.0 - f64::from(capacity * (from - 3)) / 60.0;
        assert_costs(&verdict, waiting * f64::from(length) / 60.0, 0.03);
        assert_eq!(rig.summary("out/project").model["bans_broken"], 0, "{seed}");
    });
}

const TWO_WAYS: [Link; 5] =
    [("AP", 1500, 3600), ("PB", 1500, 400), ("AQ", 1700, 3600), ("QB", 1500, 320), ("BC", 3000, 1800)];

/// The two pass 720 an hour from 07:03, so 336 are left at 08:15, and would have passed at 08:29 on average.
#[test]
fn those_who_wait_take_the_ways_that_open_first() {
    let rig = studied(&TWO_WAYS);
    let bans = |one, other| ban(["PB", "BC"], "08:15", one) + &ban(["QB", "BC"], "08:15", other);
    assert_costs(&verdict(&rig, "both", &bans("09:30", "09:30")), 336.0 * 1.25, 0.05);
    // From 09:00 they pass at 320 an hour, which is at 09:31:30 on average.
    for (out, to) in [("evening", "18:00"), ("never", "")] {
        assert_costs(&verdict(&rig, out, &bans(to, "09:00")), 336.0 * 62.5 / 60.0, 0.1);
    }
}

/// The base has the ban, so the study waits too. Nobody can wait out one that has no end, and that saves nothing.
#[test]
fn a_ban_that_is_made_endless_has_no_verdict() {
    let rig = network(&[("AB", 3000, 720), ("BC", 1000, 1800)], &[("AC", 1200)]);
    let heading = "link_id,time_day,allowed_uses";
    super::write_table(&rig, "link_tod", heading, ["BC,11111111_0842_1800,bus".into()]);
    rig.import("--accept demand");
    rig.assign("--no-report --skim-minutes 0 --set end=20:00", "study");
    assert_eq!(rig.summary("study/final").model["bans_broken"], 0);
    let verdict = verdict(&rig, "out", &ban(["AB", "BC"], "08:42", ""));
    assert!(verdict["effect"] == "unknown" && verdict["doubts"][0]["cause"] == "broken_bans", "{verdict}");
}
