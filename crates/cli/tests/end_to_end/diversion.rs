//! One day on a study's routes, with a change that nobody expected.

use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;

use crate::fork::{fork, hours};
use crate::rig::Rig;

const WORKS: &str = "[[close]]\nlinks = ['main']\nfrom = '07:15'\nto = '07:45'\n";

/// The trips have two ways, of which the second is 72 s longer. Gives the study's vehicle-hours too.
fn studied(trips: u32) -> (Rig, f64) {
    let rig = fork(2000, trips);
    rig.import("");
    let usual = hours(&rig.assign("", "study"));
    (rig, usual)
}

impl Rig {
    /// The vehicle-hours and the diversions of a day, all of whose trips finish.
    fn day(&self, project: &str, informed: &str) -> (f64, u64) {
        self.write("project.toml", project);
        std::fs::remove_dir_all(self.path("day")).ok();
        self.ok(&format!(
            "run study --project project.toml --informed {informed} --sequential --no-report --out day"
        ));
        let summary = self.summary("day");
        let total = |name: &str| summary.model[name].as_u64().unwrap();
        assert_eq!(total("trips_finished"), self.json("study/study.json")["trips"].as_u64().unwrap());
        assert_eq!(summary.rows["diversions"], total("diversions"));
        (total("travel_ms") as f64 / 3.6e6, total("diversions"))
    }
}

#[test]
fn a_closure_costs_less_the_more_drivers_are_informed() {
    let (rig, usual) = studied(400);
    rig.ok("run roads/scenario.toml --sequential --out plain --set end=12:00 \
            --set incident=[{links=['main'],from='07:15',to='07:45',capacity=0}]");
    let plain = rig.summary("plain").model["travel_ms"].as_f64().unwrap() / 3.6e6;
    let [none, some, most, all] = ["0", "30%", "70%", "100%"].map(|share| rig.day(WORKS, share));
    assert_eq!(none, (plain, 0));
    // 200 meet the closure, and those who go round lose 72 s. The 13 who are on the link as it shuts wait half an hour.
    // The last 20 wait too, since going round would save them less than their thresholds, whose mean is 105 s.
    let least = 200.0 * 72.0 / 3600.0 + 13.3 * 0.5;
    assert!(
        (all.0 - usual - least).abs() < 1.0 && all.1.abs_diff(180) < 10,
        "{all:?} against {usual} + {least}"
    );
    for (share, (hours, _)) in [(0.3, some), (0.7, most)] {
        let in_proportion = none.0 + share * (all.0 - none.0);
        assert!(
            (hours - in_proportion).abs() < 0.15 * (none.0 - all.0),
            "{share}: {hours} against {in_proportion}"
        );
    }
}

#[test]
fn informed_drivers_avoid_a_queue_that_they_hear_of() {
    let (rig, usual) = studied(900);
    let narrowing = "[[change]]\nlinks = ['main']\ncapacity_factor = 0.25\nfrom = '07:00'\nto = '10:00'\n";
    let [(none, _), (all, diverted)] = ["0", "100%"].map(|share| rig.day(narrowing, share));
    // The queue grows to 450 vehicles, and takes an hour more to clear.
    assert!((none - usual - 450.0).abs() < 25.0, "{none} against {usual}");
    // With news about half go round, and nobody loses more than the longest threshold.
    assert!(all - usual < 900.0 * 180.0 / 3600.0, "{all} against {usual}");
    assert!((300..600).contains(&diverted), "{diverted}");
}

#[test]
fn everyone_goes_round_what_is_closed_for_good_or_banned() {
    let (rig, usual) = studied(400);
    for project in [
        "[[close]]\nlinks = ['main']",
        "[[ban]]\nlinks = ['in', 'main']",
        "[[ban]]\nlinks = ['in', 'main', 'out']",
        "[[restrict]]\nlinks = ['main']\nclasses = ['car']",
    ] {
        for share in ["0", "50%"] {
            let (hours, diverted) = rig.day(project, share);
            assert!((hours - usual - 8.0).abs() < 0.1 && diverted == 400, "{project}: {hours}, {diverted}");
        }
    }
}

#[test]
fn only_informed_drivers_take_a_new_road_or_avoid_a_new_toll() {
    let (rig, _) = studied(400);
    let toll = "[[toll]]\nlinks = ['main']\nprice = 5";
    let slow = "[[change]]\nlinks = ['main']\nspeed_factor = 0.2";
    let road = "[[add]]\nid = 'new'\nfrom = 2\nto = 4\nlength_m = 3000\nspeed_kph = 200";
    for (project, all) in [(toll, 400..=400), (slow, 400..=400), (road, 220..=290)] {
        assert_eq!(rig.day(project, "0").1, 0, "{project}");
        let diverted = rig.day(project, "100%").1;
        assert!(all.contains(&diverted), "{project}: {diverted}");
    }
}

#[test]
fn a_day_is_exact_on_workers_and_stands_alone() {
    let rig = Rig::new();
    rig.ok("assign small.toml --set city.intersections=4000 --set demand.trips=30000 --iterations 2 --skim-minutes 0 --sequential --no-report --out study");
    let all = rig.batches("study/links.parquet").next().unwrap();
    let numbers = all.column(0).as_primitive::<Int64Type>().values().iter().step_by(23);
    let links = Vec::from_iter(numbers.map(i64::to_string)).join(",");
    rig.write("works.toml", &format!("[[close]]\nlinks = [{links}]\nfrom = '07:00'\nto = '08:30'\n"));
    let day = "study --project works.toml --informed 50%";
    let expected = rig.sequential(day);
    assert!(rig.summary("sequential").rows["diversions"] > 100);
    let said = rig.ok(&format!("run {day} --workers 3 --placement scatter --out day"));
    assert!(said.contains("more than the study's"), "{said}");
    rig.assert_results("day", &expected);
    rig.ok("report day --against study/final");
    std::fs::remove_dir_all(rig.path("study")).unwrap();
    rig.ok("verify day");
}

#[test]
fn a_day_needs_a_study_and_keeps_its_trips() {
    let (rig, usual) = studied(400);
    rig.refuses("run roads/scenario.toml --informed 30% --out day", "need the folder of a study");
    rig.refuses("run roads --out day", "holds no study");
    rig.refuses("run study --informed 30 --out day", "expected a share");
    rig.refuses("run study --set seed=2 --out day", "the study's roads and trips");
    rig.refuses("run study --set end=07:30 --out day", "all the study's trips");
    rig.ok("run study --informed 100% --sequential --out day");
    assert_eq!(rig.summary("day").model["travel_ms"].as_f64().unwrap() / 3.6e6, usual);
}

#[test]
fn a_day_has_its_studys_trips_and_is_set_against_one_as_long() {
    let rig = fork(2000, 1200);
    rig.write("files/link_tod.csv", "link_tod_id,link_id,time_day,lanes\n1,out,11111111_1600_1800,1\n");
    rig.import("--period 07:00-10:00");
    let trips = rig.assign("--set end=08:00", "study")["trips"].as_u64().unwrap();
    let said = rig.ok("run study --set end=20:00 --sequential --no-report --out calm");
    let warned = rig.json("calm/summary.json")["warnings"].to_string();
    assert!(
        said.contains(" 0.0 more than a usual day's") && warned.contains("after the study's `end`"),
        "{said}"
    );
    assert!(!warned.contains("unfinished"), "{warned}");

    rig.write("works.toml", "[[close]]\nlinks = ['out']\nfrom = '07:45'\nto = '08:30'");
    let said = rig.ok("run study --project works.toml --workers 2 --out works");
    let [works, usual, calm] = ["works", "works/usual", "calm"].map(|out| rig.summary(out).model);
    let cost = (works["travel_ms"].as_f64().unwrap() - calm["travel_ms"].as_f64().unwrap()) / 3.6e6;
    assert!(works["trips_finished"] == trips && usual["travel_ms"] == calm["travel_ms"]);
    assert!(said.contains(&format!(" {cost:.1} more than a usual day's")), "{said}");
    for command in [
        "verify works",
        "resume works",
        "verify works/usual",
        "measure works --against works/usual --out measures",
    ] {
        rig.ok(command);
    }

    rig.write("shut.toml", "[[close]]\nlinks = ['out']\nfrom = '07:45'");
    let [plain, until_ten] = [("shut", ""), ("ten", "--set end=10:00")].map(|(out, end)| {
        rig.ok(&format!("run study --project shut.toml {end} --sequential --no-report --out {out}"));
        rig.summary(out).model["travel_ms"].clone()
    });
    assert_eq!(plain, until_ten);
}

#[test]
fn an_unfinished_trip_is_never_at_a_news_desk() {
    let rig = fork(2000, 1500);
    rig.import("");
    rig.assign("--set end=07:30", "study");
    let [nobody, everyone] = ["0", "1"].map(|share| {
        rig.ok(&format!(
            "run study --informed {share} --set end=07:30 --sequential --no-report --out day{share}"
        ));
        rig.ok(&format!("follow day{share} --table trips"))
    });
    assert!(nobody == everyone && nobody.contains("false"));
}

/// The digests are those that release `9ef12375` gave.
#[test]
fn a_day_of_an_earlier_edition_comes_out_as_it_did() {
    let (rig, earlier) = (Rig::new(), "--set queues.edition=4 --sequential --no-report");
    rig.ok("example town");
    rig.ok(&format!("assign town/scenario.toml --iterations 4 --skim-minutes 0 {earlier} --out study"));
    rig.write(
        "works.toml",
        "[[close]]\nlinks = ['D2-E2']\nfrom = '07:30'\nto = '08:00'\n\
         [[close]]\nlinks = ['C2-C3']\nfrom = '07:40'\n[[toll]]\nlinks = ['B2-C2']\nprice = 1",
    );
    rig.ok(&format!("run study --project works.toml --informed 50% {earlier} --out day"));
    let summary = rig.json("day/summary.json");
    assert_eq!([&summary["digest"], &summary["event_digest"]], ["ad721c34ee1a888e", "fc6d28976cec7abc"]);
}
