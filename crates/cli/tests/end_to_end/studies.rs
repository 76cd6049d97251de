//! `assign`: one digest however a study is carried out, and a true word on how it ended.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::importing::import_town;
use crate::rig::{Rig, Running, TOWN};

/// The gap is out of reach, so there are always this many iterations.
const SIX: &str = "--gap 0 --iterations 6";

fn digest(rig: &Rig, out: &str) -> String {
    let study = rig.json(&format!("{out}/study.json"));
    assert_eq!(study["state"], "finished");
    study["digest"].as_str().unwrap().into()
}

fn wait_for_iterations(rig: &Rig, study: &mut Running, count: u64) {
    study.wait_until("iterations are done", || {
        (rig.json("out/study.json")["iterations"].as_u64() >= Some(count)).then_some(())
    });
}

/// The runs whose tables the folder holds.
fn kept(rig: &Rig, out: &str) -> Vec<String> {
    let runs = fs::read_dir(rig.path(out).join("runs")).unwrap();
    let mut names: Vec<String> = runs.map(|run| run.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

#[test]
fn a_study_whose_plans_do_not_fit_a_worker_is_the_same() {
    let (rig, trips) =
        (Rig::new(), "--set city.intersections=2500 --set demand.trips=110000 --set demand.mean_links=2");
    for (out, options) in [("sequential", "--sequential"), ("small", "--workers 1 --memory 16MiB")] {
        rig.ok(&format!("assign small.toml {trips} --gap 0 --iterations 1 {options} --out {out}"));
    }
    assert_eq!(digest(&rig, "small"), digest(&rig, "sequential"));
}

/// The state takes about half of the budget, and the plans would take most of it again if they were kept decoded.
#[test]
fn the_plans_that_a_worker_reads_keep_it_to_its_budget() {
    let (rig, trips) =
        (Rig::new(), "--set city.intersections=10000 --set demand.trips=600000 --set demand.mean_links=2");
    let options = "--gap 0 --iterations 1 --workers 1 --memory 48MiB --no-report --out study";
    let (mut study, mut peak) = (rig.start(&format!("assign small.toml {trips} {options}")), 0);
    while study.process().is_alive() {
        peak = study.process().largest_workers_own_bytes().max(peak);
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    study.exits_with(0);
    assert!((1..=60 << 20).contains(&peak), "a worker had {peak} bytes of its own");
}

#[test]
fn a_study_starts_from_the_routes_of_another() {
    let rig = crate::fork::fork(3000, 1700);
    rig.import("--rounds 1");
    let slow = "--set incident=[{links=['main'],from='06:00',to='12:00',capacity=0.5}]";
    let (first, first_hours) = (rig.assign(slow, "first"), |study: &serde_json::Value| {
        study["history"][0]["travel_ms"].as_f64().unwrap() / 3.6e6
    });
    let next = rig.assign(&format!("{slow} --from first"), "next");
    assert!(
        first_hours(&first) > 2.0 * first_hours(&next)
            && first["history"].as_array().unwrap().last().unwrap()["travel_ms"]
                == next["history"][0]["travel_ms"]
    );
    rig.ok(&format!("assign roads/scenario.toml {slow} --from first --workers 2 --out workers"));
    assert_eq!(digest(&rig, "workers"), digest(&rig, "next"));

    let other_trips = rig.assign(&format!("{slow} --set seed=9 --from first"), "other");
    assert!(first_hours(&other_trips) < 1.2 * first_hours(&next));
    rig.refuses(&format!("assign {TOWN} --from first --sequential --out town"), "other roads");
    assert!(!rig.path("town").exists());
    fs::remove_dir_all(rig.path("first")).unwrap();
    ["verify next", "resume next"].iter().for_each(|command| drop(rig.ok(command)));
}

/// It has three desks, which share the links between their parts of the map.
#[test]
fn a_study_with_several_desks_is_the_same_while_tiles_move() {
    let rig = Rig::new();
    let study = "assign small.toml --set city.intersections=10000 --set demand.trips=310000 --set demand.mean_links=6 \
                 --iterations 1 --no-report --skim-minutes 0";
    rig.ok(&format!("{study} --sequential --out sequential"));
    rig.ok(&format!("{study} --workers 3 --churn 0.2 --out workers"));
    assert_eq!(digest(&rig, "workers"), digest(&rig, "sequential"));
    assert!(rig.json("workers/study.json")["history"][0]["switched"].as_u64() > Some(10_000));
}

#[test]
fn a_study_is_the_same_on_any_number_of_workers() {
    for scenario in [TOWN, "town/scenario.toml"] {
        let rig = Rig::new();
        import_town(&rig);
        rig.ok(&format!("assign {scenario} {SIX} --sequential --out sequential"));
        rig.ok(&format!("assign {scenario} {SIX} --workers 1 --out one"));
        rig.ok(&format!(
            "assign {scenario} {SIX} --workers 5 --machines 3 --churn 0.2 --keep-iterations --out five"
        ));
        for out in ["one", "five"] {
            assert_eq!(digest(&rig, out), digest(&rig, "sequential"));
            for file in
                ["iterations.parquet", "routes/part-000000.parquet", "link_times.parquet", "skims.parquet"]
            {
                let read = |out| fs::read(rig.path(out).join(file)).unwrap();
                assert!(read(out) == read("sequential"), "{out}/{file} differs");
            }
        }
        assert_eq!(kept(&rig, "one"), ["006-admission", "006-loading", "006-replanning"]);
        assert_eq!(kept(&rig, "five").len(), 19);
        let turns = &rig.json("five/study.json")["history"][1]["loading"]["totals"]["turns"];
        assert!(scenario != TOWN || turns.as_u64() > Some(0), "nobody chose at a fork");
        rig.ok(&format!("assign {scenario} {SIX} --set seed=99 --sequential --out other"));
        assert_ne!(digest(&rig, "other"), digest(&rig, "sequential"));

        // The last loading stands alone, as any run does.
        fs::rename(rig.path("five/final"), rig.path("alone")).unwrap();
        rig.ok("verify alone");
        rig.ok("report alone");
    }
}

#[test]
fn a_study_that_is_interrupted_and_then_killed_is_resumed() {
    let rig = Rig::new();
    let study = format!("assign {TOWN} --set demand.trips=15000 --gap 0 --iterations 12");
    rig.ok(&format!("{study} --sequential --out whole"));
    for engine in ["--sequential", "--workers 2"] {
        let mut running = rig.start(&format!("{study} {engine} --out out"));
        wait_for_iterations(&rig, &mut running, 2);
        running.interrupt();
        let stopped = rig.json("out/study.json");
        assert_eq!(stopped["state"], "stopped");
        rig.start(&format!("{study} --out out")).exits_with(2).says("never overwritten");

        let mut running = rig.start("resume out");
        wait_for_iterations(&rig, &mut running, stopped["iterations"].as_u64().unwrap() + 2);
        running.process().signal(Signal::KILL);
        running.wait();
        assert_eq!(rig.json("out/study.json")["state"], "running");
        for _ in 0..2 {
            rig.ok("resume out");
            assert_eq!(digest(&rig, "out"), digest(&rig, "whole"));
        }
        fs::remove_dir_all(rig.path("out")).unwrap();
    }
}

#[test]
fn damaged_plans_stop_a_study_until_it_is_told_to_recompute() {
    let rig = Rig::new();
    rig.ok(&format!("assign {TOWN} {SIX} --sequential --out out"));
    let expected = digest(&rig, "out");
    fs::copy(
        rig.path("out/runs/006-admission/plans/part-000000.parquet"),
        rig.path("out/runs/006-replanning/plans/part-000000.parquet"),
    )
    .unwrap();
    rig.start("resume out").exits_with(3).says("006-replanning is missing or damaged");
    rig.ok("resume out --recompute");
    assert_eq!(digest(&rig, "out"), expected);
}

#[test]
fn a_study_whose_agents_have_lost_an_input_makes_it_again() {
    let rig = Rig::new();
    let study = format!("assign {TOWN} --gap 0 --iterations 12");
    rig.ok(&format!("{study} --sequential --out whole"));
    let mut running = rig.start(&format!("{study} --workers 2 --patience 2s --out out"));
    wait_for_iterations(&rig, &mut running, 2);
    running.interrupt();
    lose_the_agents_tables(&rig);
    rig.start("resume out").exits_with(0).says("made again");
    assert_eq!(digest(&rig, "out"), digest(&rig, "whole"));
}

#[test]
fn it_stops_if_that_input_comes_out_otherwise() {
    let rig = Rig::new();
    let study = format!("assign {TOWN} --gap 0 --iterations 4 --workers 2 --patience 2s --out out");
    rig.interrupt_at(&study, "002-loading");
    rig.edit("out/chain-record.json", |record| {
        record["runs"].as_array_mut().unwrap().last_mut().unwrap()["digest"] = "0123456789abcdef".into();
    });
    lose_the_agents_tables(&rig);
    rig.start("resume out").exits_with(3).says("came out otherwise");
}

/// The run that was stopped may have finished on the agents after all, so its tables go too.
fn lose_the_agents_tables(rig: &Rig) {
    for machine in ["0", "1"] {
        for piece in fs::read_dir(rig.path("out/machines").join(machine).join("saved")).unwrap() {
            let piece = piece.unwrap().path();
            if piece.extension().is_some_and(|extension| extension == "parquet") {
                fs::remove_file(piece).unwrap();
            }
        }
    }
}

#[test]
fn it_says_whether_it_converged_and_never_calls_gridlock_an_equilibrium() {
    let rig = Rig::new();
    let assign = |options: &str, out: &str| {
        let ended = rig.start(&format!("assign {TOWN} {options} --sequential --out {out}")).exits_with(0);
        (ended, rig.json(&format!("{out}/study.json")))
    };
    let (ended, study) = assign("--gap 3%", "enough");
    assert!(
        study["converged"] == true && study["gap"].as_f64() < Some(0.03) && !ended.stderr.contains("warning"),
        "{study}"
    );

    let (ended, study) = assign("--iterations 2", "too-few");
    ended.says("did not converge");
    assert!(study["converged"] == false && study["iterations"] == 2 && study["gap"].as_f64() > Some(0.01));

    let crush = "--set city.intersections=100 --set demand.trips=80000 --gap 99% --iterations 8";
    let (ended, study) = assign(crush, "locked");
    ended.says("locks up").says("against gridlock");
    assert!(study["converged"] == false && study["locked_up"] == true);
    assert_eq!(study["history"][7]["storage_percent"], 100);

    let (ended, study) =
        assign(&format!("{} --set end=200:00", crush.replace("iterations 8", "iterations 1")), "drained");
    ended.says("locks up");
    assert!(study["converged"] == false && study["unfinished"] == 0, "{study}");
}

#[test]
fn bad_input_starts_nothing() {
    let rig = Rig::new();
    rig.write("unknown.csv", "link_id,count\n6,10\nnowhere,20\n");
    rig.write("period.csv", "link_id,count,from,to\n6,10,07:05,08:00\n");
    for (arguments, complaint) in [
        ("phold.toml", "traffic"),
        ("small.toml --gap 5", "such as 1%"),
        ("small.toml --set city.rivres=1", "unknown key"),
        ("small.toml --counts unknown.csv", "unknown.csv:3: no link has the id"),
        ("small.toml --counts period.csv", "multiples of output.bin"),
    ] {
        rig.start(&format!("assign {arguments} --out out")).exits_with(2).says(complaint);
        assert!(!rig.path("out").exists());
    }
}

#[test]
fn a_recomputation_that_stops_just_before_its_last_loading_is_resumed() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("assign town/scenario.toml --iterations 2 --workers 2 --out study");
    let (digest, obstacle) = (rig.json("study/study.json")["digest"].clone(), rig.path("study/chain.json"));
    std::fs::rename(&obstacle, rig.path("chain.json")).unwrap();
    rig.write("study/chain.json", "not yet");
    rig.start("resume study --recompute").exits_with(2).says("chain.json");
    assert_eq!(rig.status("study")["state"], "finished");
    std::fs::rename(rig.path("chain.json"), obstacle).unwrap();

    // As an earlier release left it, with the old last loading still in its place.
    rig.ok("resume study --recompute");
    std::fs::remove_dir_all(rig.path("study/final")).unwrap();
    rig.copy("study/set-aside/final", "study/final");
    rig.edit("study/chain-record.json", |record| {
        record["runs"].as_array_mut().unwrap().pop();
        record["has_finished"] = false.into();
    });
    rig.ok("resume study");
    assert_eq!(rig.json("study/study.json")["digest"], digest);
}

/// The edits make this build judge the iterations otherwise than the one that ran them.
#[test]
fn a_study_that_ended_by_other_rules_is_resumed_to_the_same_end() {
    let rig = Rig::new();
    rig.ok("example town");
    for out in ["sooner", "later", "in-its-last-loading"] {
        rig.ok(&format!("assign town/scenario.toml --sequential --no-report --out {out}"));
        let (study, record) = (format!("{out}/study.json"), format!("{out}/chain-record.json"));
        let (before, mut chain) = (rig.json(&study), rig.json(&record));
        assert!(before["converged"] == true && before["iterations"].as_u64() > Some(2), "{before}");
        if out == "sooner" {
            chain["purpose"]["study"]["goal"] = 1000.0.into();
        } else {
            for run in chain["runs"].as_array_mut().unwrap() {
                if let Some(trips) = run["totals"].get_mut("forbidden") {
                    *trips = 1_000_000.into();
                }
            }
        }
        if out == "in-its-last-loading" {
            assert_eq!(chain["runs"].as_array_mut().unwrap().pop().unwrap()["name"], "final");
        }
        rig.edit(&record, |it| *it = chain);
        rig.ok(&format!("resume {out} --no-report"));
        assert_eq!(digest(&rig, out), before["digest"], "{out}");
        let steps = |study: &Value| {
            Vec::from_iter(study["history"].as_array().unwrap().iter().map(|it| it["step"].clone()))
        };
        assert_eq!(steps(&rig.json(&study)), steps(&before), "{out}");
    }
}

#[test]
fn a_study_does_not_end_with_other_traffic_than_its_last_iteration_had() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("assign town/scenario.toml --iterations 1 --sequential --out out");
    let whole = digest(&rig, "out");
    fs::remove_dir_all(rig.path("out/final")).unwrap();
    rig.edit("out/chain-record.json", |record| {
        record["runs"].as_array_mut().unwrap().pop();
        record["runs"][1]["totals"]["travel_ms"] = 1_000_000.into();
    });
    rig.start("resume out").exits_with(3).says("--recompute");
    rig.ok("resume out --recompute");
    assert_eq!(digest(&rig, "out"), whole);
}

/// Another seed stands for another build.
#[test]
fn a_study_that_comes_out_otherwise_is_computed_again_whole_and_keeps_its_earlier_results() {
    for engine in ["--sequential", "--workers 2"] {
        let rig = Rig::new();
        rig.ok("example town");
        rig.ok(&format!("assign town/scenario.toml --iterations 2 {engine} --out out"));
        rig.ok("assign town/scenario.toml --iterations 2 --set seed=9 --sequential --out other");
        let earlier = rig.summary("out/final").digest;
        rig.edit_overrides("out/chain.json", |it| it.push("seed=9".into()));
        rig.start("resume out --recompute").exits_with(0).says("set-aside/final");
        assert_eq!(digest(&rig, "out"), digest(&rig, "other"));
        assert_eq!(rig.summary("out/set-aside/final").digest, earlier);
        ["verify out/final", "verify out/set-aside/final", "report out"]
            .iter()
            .for_each(|it| drop(rig.ok(it)));
    }
}

#[test]
fn a_resumption_neither_takes_edited_steps_nor_cuts_a_studys_record_short() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("assign town/scenario.toml --gap 0 --iterations 3 --sequential --out out");
    let history = rig.json("out/study.json")["history"].clone();
    rig.edit("out/study.json", |study| study["history"][1]["step"] = 7.into());
    rig.ok("resume out");
    assert_eq!(rig.json("out/study.json")["history"], history);

    // The second iteration cannot be gone through again, since one of its runs is forgotten and its input is gone.
    let study = rig.json("out/study.json");
    rig.edit("out/chain-record.json", |record| {
        record["runs"].as_array_mut().unwrap().retain(|run| run["id"] != history[1]["loading"]["id"]);
    });
    assert!(rig.start("resume out").wait().code != Some(0));
    assert_eq!(rig.json("out/study.json"), study);
}
