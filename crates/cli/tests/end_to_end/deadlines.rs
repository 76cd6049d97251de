//! Work that would go on for very long ends by its `--deadline`, with a report.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use serde_json::Value;

use crate::rig::{Rig, poll};

/// A base and a project under two seeds, for far longer than any test.
const ENDLESS: &str = "town/project.toml --seeds 2 --iterations 999";

fn town() -> Rig {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("assign town/scenario.toml --require-settled --out study");
    rig
}

/// Holds make the first iteration and the last loading slow. So it is the test that sets the pace, and not the machine.
#[test]
fn a_study_winds_up_in_time_for_its_outputs_and_can_go_on() {
    let (rig, slow_run) = (Rig::new(), Duration::from_secs(7));
    rig.ok("example town");
    let assign = "assign town/scenario.toml --gap 0";
    let mut night =
        rig.start_held(&format!("{assign} --iterations 999 --deadline 42s --out night"), "001-loading");
    sleep(slow_run);
    rig.hold_at("final");
    night.wait_for_hold("final");
    sleep(slow_run);
    rig.release();
    night.exits_with(0).says("deadline");
    let record = rig.json("night/study.json");
    assert!(
        record["state"] == "finished" && record["settled"] == false && rig.path("night/skims.omx").exists()
    );
    let more = record["iterations"].as_u64().unwrap() + 2;
    rig.start(&format!("resume night --iterations {more} --require-settled")).exits_with(5);
    rig.ok(&format!("{assign} --iterations {more} --out calm"));
    assert_eq!(rig.json("night/study.json")["digest"], rig.json("calm/study.json")["digest"]);
}

/// How far a command says that the four searches of [`ENDLESS`] have come.
struct Reach {
    least: u64,
    most: u64,
}

impl Reach {
    fn of(said: &str) -> Self {
        let steps = said.lines().filter_map(|line| line.split_once("  gap")?.0.split_once(", iteration "));
        let last =
            BTreeMap::from_iter(steps.map(|(search, number)| (search, number.trim().parse().unwrap())));
        let (least, most) =
            (last.values().copied().min().filter(|_| last.len() == 4), last.into_values().max());
        Self { least: least.unwrap_or(0), most: most.unwrap_or(0) }
    }

    /// Figures go by fives. All the searches have gone on from this one.
    fn passed(&self) -> u64 {
        self.least.saturating_sub(1) / 5 * 5
    }

    #[track_caller]
    fn assert_is_in(&self, figures: &Value) {
        let (iterations, due) = (figures["iterations"].as_u64().unwrap(), self.passed()..=self.least);
        assert!(due.contains(&iterations), "the figures are of {iterations} iterations, and not of {due:?}");
        assert!(
            figures["effect"] == "unknown" && figures["vehicle_hours_saved"]["mean"].is_f64(),
            "{figures}"
        );
    }
}

/// Gives a command ever longer deadlines, until one lets every search go on from figures that no earlier command had come
/// to. Only then can those be demanded. New work has no `before`.
fn work_beyond(rig: &Rig, mut before: Option<u64>, code: i32, line: impl Fn() -> String) -> Reach {
    for seconds in [4, 8, 16, 32, 64, 128] {
        let ended = rig.start(&format!("{} --deadline {seconds}s", line())).wait();
        let reach = Reach::of(&ended.stderr);
        let has_got_there = reach.passed() > before.unwrap_or(0);
        let had_no_figures =
            before.is_none() && !has_got_there && ended.stderr.contains("before there were any figures");
        assert_eq!(ended.code, Some(if had_no_figures { 3 } else { code }), "{}", ended.stderr);
        if has_got_there {
            return reach;
        }
        before = before.map(|before| before.max(reach.most));
    }
    panic!("`{}` never gets beyond iteration {before:?}", line());
}

/// The copies in a folder that its record no longer needs.
fn left_over(rig: &Rig, out: &str) -> Vec<String> {
    let record = rig.json(&format!("{out}/chain-record.json"));
    let discarded = record["runs"].as_array().unwrap().iter().filter(|run| run["place"] == "discarded");
    let copies = discarded.map(|run| format!("{out}/runs/{}", run["name"].as_str().unwrap()));
    copies.filter(|copy| rig.path(copy).exists()).collect()
}

#[test]
fn a_comparison_and_a_ranking_give_their_figures_so_far_and_no_verdict() {
    let rig = town();
    for (command, out, verdict) in [
        ("compare study --project", "comparison", "/comparison"),
        ("rank study", "ranking", "/ranking/projects/0"),
    ] {
        let first = work_beyond(&rig, None, 0, || {
            fs::remove_dir_all(rig.path(out)).ok();
            format!("{command} {ENDLESS} --out {out}")
        });
        let (status, so_far) = (rig.status(out), || rig.page(out).pointer(verdict).cloned().unwrap());
        assert!(status["state"] == "stopped" && status["settled"] == false, "{status}");
        assert!(status["reason"].as_str().unwrap().contains("deadline"), "{status}");
        first.assert_is_in(&so_far());
        let copies = left_over(&rig, out);
        work_beyond(&rig, Some(first.most), 5, || format!("resume {out} --require-settled"))
            .assert_is_in(&so_far());
        assert!(!copies.iter().any(|copy| rig.path(copy).exists()), "{copies:?}");
    }
}

/// A deadline stops a command as `cancel` does.
#[test]
fn a_disk_that_is_slow_to_remove_copies_costs_a_stop_none_of_its_figures() {
    let (rig, mut strace) = (town(), Command::new("strace"));
    strace.args("-f --seccomp-bpf -o calls -e trace=/^rmdir -e inject=/^rmdir:delay_enter=70ms".split(' '));
    strace.arg(env!("CARGO_BIN_EXE_tidewarp"));
    let mut work = rig.start_as(strace, &format!("compare study --project {ENDLESS} --out out"));
    // After so slow a save, the next is not due for a long time.
    let is_removing = || fs::read_to_string(rig.path("calls")).is_ok_and(|calls| calls.contains("rmdir"));
    work.wait_until("it removes a copy", || is_removing().then_some(()));
    let last_saved = Reach::of(&work.complaints()).most;
    poll(|| (Reach::of(&work.complaints()).passed() >= last_saved + 5).then_some(()))
        .unwrap_or_else(|| panic!("it gets no further:\n{}", work.complaints()));
    rig.ok("cancel out --wait 5m");
    Reach::of(&work.exits_with(3).stderr).assert_is_in(&rig.json("out/comparison.json"));
}

#[test]
fn a_deadline_before_any_figures_is_a_stop_and_one_that_has_passed_is_refused() {
    let rig = town();
    for (out, command) in [
        "assign town/scenario.toml",
        "calibrate study --counts town/counts.csv --rounds 1",
        "compare study --project town/project.toml --iterations 1",
        "rank study town/project.toml --iterations 1",
    ]
    .into_iter()
    .enumerate()
    {
        rig.refuses(&format!("{command} --deadline 2001-01-01T06:00 --out {out}"), "has passed");
        rig.start(&format!("{command} --deadline 1ms --out {out}"))
            .exits_with(3)
            .says("before there were any figures");
        assert!(rig.page(&out.to_string())["text"].is_string());
        rig.ok(&format!("resume {out}"));
    }
}

/// A deadline stops a command as `cancel` does. These skims would take minutes.
#[test]
fn a_study_stops_while_it_writes_its_skims() {
    let rig = Rig::new();
    let city = "small.toml --set city.intersections=40000 --set demand.trips=2000";
    let mut study = rig.start(&format!(
        "assign {city} --iterations 1 --skim-minutes 1 --sequential --no-report --out study"
    ));
    study.wait_until("it writes skims", || rig.path("study/.draft-tidewarp-skims").exists().then_some(()));
    rig.ok("cancel study");
    study.exits_with(3);
    assert!(rig.status("study")["state"] == "stopped" && !rig.path("study/skims.parquet").exists());
}
