//! Results that earlier builds made, under other rules of the road.

use std::fs;
use std::path::Path;
use std::time::Duration;

use rustix::process::{Pid, Signal, WaitOptions, waitpid};
use tidewarp_results::part_name;

use crate::fork::fork;
use crate::rig::Rig;
use crate::samples::{copy, files, sample_named};
use crate::unproved_files::strip;

/// A tenth of the trips, whose queue on `main` reaches the fork.
fn sample() -> Rig {
    let rig = fork(3000, 1700);
    let links = fs::read_to_string(rig.path("files/link.csv")).unwrap();
    let links = links.replace("3,3000,1,60,1800", "3,3000,1,60,900").replace("d2,5,3", "d2,3,5");
    rig.write("files/link.csv", &links);
    rig.import("--sample 0.1 --accept demand");
    rig
}

/// Those builds did not say which rules they had.
fn forget_edition(rig: &Rig, request: &str) {
    rig.edit_overrides(request, |all| all.retain(|it| !it.as_str().unwrap().starts_with("queues.edition")));
    rig.edit(request, |request| drop(request["scenario"].as_object_mut().unwrap().remove("model_version")));
}

#[test]
fn a_run_and_a_study_note_their_rules_and_later_ones_are_refused() {
    let rig = sample();
    rig.ok("run roads/scenario.toml --set queues.edition=3 --sequential --out out");
    assert_eq!(rig.json("out/run.json")["scenario"]["model_version"], 3);
    rig.edit_overrides("out/run.json", Vec::clear);
    assert!(!rig.ok("verify out").contains("earlier build"));
    rig.edit("out/run.json", |request| request["scenario"]["model_version"] = 4.into());
    rig.start("verify out").exits_with(4);
    rig.edit("out/run.json", |request| request["scenario"]["model_version"] = 77.into());
    for command in ["verify", "report", "resume"] {
        rig.start(&format!("{command} out")).exits_with(2).says("version 77 of its model");
    }

    rig.assign("", "study");
    for request in ["study/chain.json", "study/final/run.json"] {
        assert!((4..77).contains(&rig.json(request)["scenario"]["model_version"].as_u64().unwrap()));
    }
}

/// The digests are those that `bd93a2d`, `79c8876` and `04323e0` give.
#[test]
fn a_run_of_an_earlier_build_is_verified_reported_on_and_mended() {
    let rig = sample();
    let incident =
        "--set output.delays=true --set incident=[{links=['main'],from='07:10',to='07:30',capacity=0.2}]";
    for (out, digest) in [("1", "64fa5629bffee6e6"), ("2", "26a9827ce7ec1aa9"), ("3", "26a52bd0e1e2e142")] {
        rig.ok(&format!(
            "run roads/scenario.toml {incident} --set queues.edition={out} --sequential --out {out}"
        ));
        assert_eq!(rig.summary(out).digest, digest);
        forget_edition(&rig, &format!("{out}/run.json"));
        assert!(rig.ok(&format!("verify {out}")).contains(&format!("queues.edition={out}")));
        rig.ok(&format!("report {out}"));
        let bare = format!("bare-{out}");
        rig.copy(out, &bare);
        for name in ["index.json", "summary.json"] {
            fs::remove_file(rig.path(&bare).join(name)).unwrap();
        }
        let followed = rig.start(&format!("follow {bare} --table link_stats")).exits_with(3);
        let rows = followed.says("computed again").stdout.lines().count() - 1;
        assert_eq!(rows as u64, rig.summary(out).rows["link_stats"]);

        fs::remove_file(&rig.parts(out, "trips")[0]).unwrap();
        rig.ok(&format!("resume {out}"));
        assert_eq!(rig.summary(out).digest, digest);

        fs::copy(&rig.parts(out, "trips")[1], &rig.parts(out, "trips")[2]).unwrap();
        rig.start(&format!("verify {out}")).exits_with(4).says("trips row");
    }
}

/// Such a build noted nothing as it went. The lost parts are made again before those that are left show its rules.
#[test]
fn a_killed_run_that_has_lost_parts_is_not_mended_by_other_rules() {
    let rig = sample();
    rig.write("files/demand.csv", "o_node_id,d_node_id,volume\n1,4,1700000\n");
    fs::remove_dir_all(rig.path("roads")).unwrap();
    rig.import("--sample 0.1 --accept demand");
    let run = "run roads/scenario.toml --set end=2400:00 --set queues.edition=2 --sequential --no-report";
    rig.ok(&format!("{run} --out out"));
    let digest = rig.summary("out").digest;
    forget_edition(&rig, "out/run.json");
    for name in ["index.json", "summary.json"] {
        fs::remove_file(rig.path("out").join(name)).unwrap();
    }
    for table in ["trips", "link_stats", "link_delays", "origin_waits"] {
        rig.parts("out", table).iter().rev().skip(1).for_each(|part| fs::remove_file(part).unwrap());
    }
    rig.ok("resume out");
    assert_eq!(rig.summary("out").digest, digest);
}

/// The first edition has no such table, and gives all the other rows.
#[test]
fn wrong_incident_waits_do_not_pass_for_an_earlier_builds() {
    let rig = fork(3000, 1700);
    rig.import("--accept demand");
    for (out, capacity) in [("out", 0.0), ("other", 0.3)] {
        let incident = format!("incident=[{{links=['main'],from='07:10',to='07:30',capacity={capacity}}}]");
        rig.ok(&format!("run roads/scenario.toml --set {incident} --sequential --out {out}"));
    }
    rig.edit("out/summary.json", |summary| summary["state"] = "stopped".into());
    rig.ok("verify out");
    let part = &rig.parts("out", "incident_waits")[0];
    fs::remove_file(part).unwrap();
    rig.start("verify out").exits_with(4).says("incident_waits row 0");

    fs::copy(&rig.parts("other", "incident_waits")[0], part).unwrap();
    for name in ["index.json", "summary.json"] {
        fs::remove_file(rig.path("out").join(name)).unwrap();
    }
    rig.start("verify out").exits_with(4).says("incident_waits row 0");
    let followed = rig.start("follow out --table incident_waits").wait();
    assert!(followed.stderr.contains("another run's file") || followed.stderr.contains("not the run's"));
}

/// Leaves what a killed command of an earlier build would.
fn as_killed(rig: &Rig, out: &str) {
    strip(rig, out);
    fs::remove_file(rig.path(out).join("summary.json")).unwrap();
    forget_edition(rig, &format!("{out}/run.json"));
}

#[test]
fn an_earlier_builds_killed_run_stays_readable_and_takes_no_stray() {
    let early_trips = fork(3000, 1700);
    early_trips.import("");
    for (rig, options, trips) in [
        (sample(), "--set queues.edition=2", 170),
        (early_trips, "--set queues.edition=1 --set start=07:10", 1700),
    ] {
        let run = format!("run roads/scenario.toml {options} --sequential --no-report");
        rig.ok(&format!("{run} --out out"));
        rig.ok(&format!("{run} --set network.flow_factor=0.3 --out other"));
        let follow = || rig.start("follow out --table trips").wait();
        let rows = follow().stdout;
        assert_eq!(rows.lines().count() - 1, trips);
        as_killed(&rig, "out");
        assert!(follow().stdout == rows);
        rig.ok("report out");

        // The editions have parted ways by here.
        let (parts, others) = (rig.parts("out", "trips"), rig.parts("other", "trips"));
        fs::copy(&parts[6], rig.path("later")).unwrap();
        parts[5..].iter().for_each(|part| fs::remove_file(part).unwrap());
        let start = follow().stdout;
        assert!(rows.starts_with(&start) && start.lines().count() > 1);
        for stray in [&rig.path("later"), &others[5], &parts[4]] {
            fs::copy(stray, &parts[5]).unwrap();
            assert!(follow().says(&part_name(5)).stdout == start);
            rig.start("report out").exits_with(1).says(&part_name(5));
        }
    }
}

#[test]
fn a_study_that_an_earlier_build_left_ends_with_the_traffic_that_it_had_judged() {
    // The editions differ in where the queue stands, and so in how long it holds up the trips to 5.
    let rig = sample();
    rig.write("files/demand.csv", "o_node_id,d_node_id,volume\n1,4,1500\n1,5,250\n");
    fs::remove_dir_all(rig.path("roads")).unwrap();
    rig.import("--sample 0.1 --accept demand");
    for out in ["2", "3"] {
        let options = format!("--iterations 2 --set output.delays=false --set queues.edition={out}");
        let (study, last) = (rig.assign(&options, out), rig.summary(&format!("{out}/final")));
        forget_edition(&rig, &format!("{out}/chain.json"));
        fs::remove_dir_all(rig.path(out).join("final")).unwrap();
        rig.edit(&format!("{out}/chain-record.json"), |record| {
            record["runs"].as_array_mut().unwrap().pop();
        });
        rig.copy(out, "odd");
        rig.ok(&format!("resume {out}"));
        assert_eq!(rig.summary(&format!("{out}/final")).digest, last.digest);
        assert_eq!(rig.json(&format!("{out}/study.json"))["digest"], study["digest"]);

        rig.edit("odd/chain-record.json", |record| {
            let mut runs = record["runs"].as_array_mut().unwrap().iter_mut().rev();
            runs.find(|run| run["name"] == "002-loading").unwrap()["totals"]["travel_ms"] = 1_000_000.into();
        });
        rig.start("resume odd").exits_with(3).says("--recompute");
        fs::remove_dir_all(rig.path("odd")).unwrap();
    }
}

/// The digest is that which `bd93a2d` gives.
#[test]
fn the_first_editions_study_with_early_trips_is_known_by_its_first_plans() {
    let rig = Rig::new();
    rig.ok("example town");
    let options = "--set start=07:30 --set queues.edition=1 --iterations 1 --sequential";
    rig.ok(&format!("assign town/scenario.toml {options} --out out"));
    forget_edition(&rig, "out/chain.json");
    fs::remove_dir_all(rig.path("out/final")).unwrap();
    rig.edit("out/chain-record.json", |record| {
        assert_eq!(record["runs"][0]["digest"], "226b480defd5a125");
        record["runs"].as_array_mut().unwrap().pop();
    });
    rig.start("resume out").exits_with(0).says("no fingerprint");
}

/// `bd93a2d` was interrupted in this run on two workers. It has an incident and `output.delays`, so it lacks a table.
fn first_edition_on_workers() -> Rig {
    let rig = Rig::new();
    copy(&sample_named("first-edition"), &rig.path("out"));
    rig
}

#[test]
fn an_earlier_builds_run_on_workers_is_recomputed_by_its_own_rules_and_keeps_its_scenario() {
    let rig = first_edition_on_workers();
    let scenario = rig.json("out/run.json")["scenario"].take();
    assert!(!rig.start("resume out").exits_with(0).stderr.contains("sequentially"));
    assert_eq!(rig.json("out/run.json")["scenario"], scenario);
    assert_eq!(rig.summary("out").digest, "56889e84c77903ca");

    fs::remove_file(&rig.parts("out", "link_delays")[0]).unwrap();
    rig.ok("resume out --recompute");
    rig.ok("verify out");
    assert_eq!(rig.json("out/run.json")["scenario"], scenario);
}

#[test]
fn so_is_one_that_has_no_copy_left_of_a_part() {
    let rig = Rig::new();
    copy(&sample_named("first-edition-sample"), &rig.path("out"));
    rig.start("verify out").exits_with(4).says("trips row 48 differs");
    rig.ok("resume out --recompute --wait 5s");
    assert_eq!(rig.summary("out").digest, "203b46a7344eafee");
    rig.ok("verify out");
}

#[test]
fn an_earlier_builds_killed_command_is_given_no_table_that_its_run_lacks() {
    let rig = first_edition_on_workers();
    fs::remove_file(rig.path("out/summary.json")).unwrap();
    rig.ok("resume out --recompute");
    assert_eq!(rig.summary("out").digest, "56889e84c77903ca");
    assert!(rig.parts("out", "incident_waits").is_empty());
    rig.ok("verify out");
}

#[test]
fn an_earlier_builds_killed_sequential_run_is_resumed_though_it_lacks_a_table() {
    let rig = fork(3000, 1700);
    rig.import("");
    let incident = "--set incident=[{links=['main'],from='07:20',to='07:30',capacity=0.2}]";
    let options = format!("{incident} --set output.delays=true --set start=07:10 --set queues.edition=1");
    rig.ok(&format!("run roads/scenario.toml {options} --sequential --out out"));
    let digest = rig.summary("out").digest;
    as_killed(&rig, "out");
    rig.ok("resume out");
    assert_eq!(rig.summary("out").digest, digest);
}

/// Its project slows a link that nobody takes, so any difference between the cases is a mistake.
#[test]
fn a_comparison_that_an_earlier_build_left_treats_both_cases_alike() {
    let rig = sample();
    rig.assign("--set queues.edition=2", "study");
    rig.write("project.toml", "[[change]]\nlinks = ['d2']\nspeed_factor = 0.5");
    let options = "--sample-only --seeds 2 --iterations 2 --keep-iterations --sequential --no-report";
    rig.ok(&format!("compare study --project project.toml {options} --out whole"));
    let runs = rig.json("whole/chain-record.json")["runs"].as_array().unwrap().clone();
    let base = runs.iter().position(|run| run["name"] == "base").unwrap();
    let is_loading = |run: &serde_json::Value| {
        run["name"].as_str().is_some_and(|name| name.contains("project") && name.ends_with("loading"))
    };
    let last_iteration = runs[..base].iter().rposition(is_loading).unwrap();
    for left in (last_iteration + 1..last_iteration + 6).chain([base]) {
        let out = format!("left-{left}");
        rig.copy("whole", &out);
        rig.edit(&format!("{out}/chain-record.json"), |record| record["runs"] = runs[..left].into());
        for name in if left == base { &["base"][..] } else { &["base", "project"] } {
            fs::remove_dir_all(rig.path(&out).join(name)).unwrap();
        }
        rig.copy(&out, "same");
        assert!(!rig.start("resume same --no-report").exits_with(0).stderr.contains("made again"));
        assert_eq!(rig.json("same/comparison.json")["digest"], rig.json("whole/comparison.json")["digest"]);
        fs::remove_dir_all(rig.path("same")).unwrap();

        forget_edition(&rig, &format!("{out}/chain.json"));
        if left == base {
            forget_edition(&rig, &format!("{out}/project/run.json"));
        }
        rig.ok(&format!("resume {out} --no-report"));
        let comparison = rig.json(&format!("{out}/comparison.json"));
        assert_eq!(comparison["vehicle_hours_saved"]["mean"], 0.0, "{out}");
        let [base, project] = ["base", "project"].map(|case| rig.summary(&format!("{out}/{case}")).model);
        assert_eq!(base, project, "{out}");
        rig.ok(&format!("resume {out} --no-report"));
        assert_eq!(rig.json(&format!("{out}/comparison.json"))["digest"], comparison["digest"]);
    }
}

/// The same after a real kill, with no options, in one of the last iterations, which alone count towards the effect.
#[test]
fn so_does_one_that_was_killed_between_the_halves_of_an_iteration() {
    let rig = first_edition_with_a_spare_link();
    let command = rig.start(
        "compare study --project widen.toml --sample-only --seeds 3 --workers 2 --no-report --out effect",
    );
    let process = command.process();
    loop {
        assert!(process.is_alive(), "no late iteration was seen half done");
        std::thread::sleep(Duration::from_millis(1));
        rustix::process::kill_process(Pid::from_raw(process.0 as i32).unwrap(), Signal::STOP).unwrap();
        waitpid(Pid::from_raw(process.0 as i32), WaitOptions::UNTRACED).unwrap();
        let record = rig.json("effect/chain-record.json");
        let last = record["runs"].as_array().and_then(|runs| runs.last()?["name"].as_str()).unwrap_or("");
        if (8..=10).any(|iteration| last.contains(&format!("-project-{iteration:03}"))) {
            break;
        }
        process.signal(Signal::CONT);
    }
    drop(command);
    forget_edition(&rig, "effect/chain.json");
    rig.ok("resume effect");
    assert_eq!(rig.json("effect/comparison.json")["vehicle_hours_saved"]["mean"], 0.0);
}

/// Without workers, the record is written only every few seconds, and so seldom shows that.
#[test]
fn and_one_whose_record_ends_there() {
    let rig = first_edition_with_a_spare_link();
    rig.ok("compare study --project widen.toml --sample-only --seeds 3 --keep-iterations --no-report --out effect");
    rig.edit("effect/chain-record.json", |record| {
        let runs = record["runs"].as_array_mut().unwrap();
        runs.truncate(runs.iter().position(|run| run["name"] == "seed-1-project-008-loading").unwrap());
        assert!(runs.iter().any(|run| run["name"] == "seed-1-base-008-loading"));
        record["has_finished"] = false.into();
    });
    fs::remove_file(rig.path("effect/comparison.json")).unwrap();
    ["base", "project"].iter().for_each(|case| fs::remove_dir_all(rig.path("effect").join(case)).unwrap());
    forget_edition(&rig, "effect/chain.json");
    rig.ok("resume effect");
    assert_eq!(rig.json("effect/comparison.json")["vehicle_hours_saved"]["mean"], 0.0);
}

fn first_edition_with_a_spare_link() -> Rig {
    let rig = Rig::new();
    fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/config.csv", "long_length,speed\nmeter,kph\n");
    rig.write("files/node.csv", "node_id,x_coord,y_coord\nA,0,0\nB,3000,0\nC,6000,0\nD,1500,2598\n");
    let links = "in,A,B,2700\nneck,B,C,900\nside,B,D,1800\nspare,D,A,1800\n".replace('\n', ",3000,1,60\n");
    rig.write(
        "files/link.csv",
        &format!("link_id,from_node_id,to_node_id,capacity,length,lanes,free_speed\n{links}"),
    );
    rig.write("files/demand.csv", "o_node_id,d_node_id,volume\nA,C,1500\nA,D,1100\n");
    rig.import("--sample 0.1 --accept demand");
    rig.assign("--set queues.edition=1 --no-report", "study");
    rig.write("widen.toml", "[[widen]]\nlinks = ['spare']\n");
    rig
}

/// The folder is finished, but its agents are back where the earlier build left them, and have lost that state.
fn folder_ahead_of_its_agents() -> Rig {
    let rig = first_edition_on_workers();
    rig.ok("resume out");
    for name in ["machines", "local"] {
        fs::remove_dir_all(rig.path("out").join(name)).ok();
    }
    let is_agents = |name: &Path| name.starts_with("machines") || name.starts_with("local");
    for (name, bytes) in files(&sample_named("first-edition")) {
        if is_agents(&name) && name.extension().is_none_or(|it| it != "state") {
            fs::create_dir_all(rig.path("out").join(name.parent().unwrap())).unwrap();
            fs::write(rig.path("out").join(name), bytes).unwrap();
        }
    }
    rig
}

#[test]
fn a_run_that_stops_behind_its_folder_counts_the_folders_rows() {
    let rig = folder_ahead_of_its_agents();
    let whole = rig.summary("out");
    fs::remove_file(rig.path("out/summary.json")).unwrap();
    rig.start("resume out --patience 1s").exits_with(3);
    let stopped = rig.summary("out");
    assert_eq!((stopped.rows, stopped.digest), (whole.rows, whole.digest.clone()));
    rig.ok("verify out");
    rig.ok("resume out --recompute");
    assert_eq!(rig.summary("out").event_digest, whole.event_digest);
}

#[test]
fn a_run_that_stops_behind_a_folder_with_no_checksums_counts_its_rows_too() {
    let rig = folder_ahead_of_its_agents();
    let rows = rig.summary("out").rows;
    for name in ["index.json", "summary.json"] {
        fs::remove_file(rig.path("out").join(name)).unwrap();
    }
    rig.start("resume out --patience 1s").exits_with(3);
    assert_eq!(rig.summary("out").rows, rows, "it counts too few");
}

#[test]
fn but_not_a_stray_among_them() {
    let rig = folder_ahead_of_its_agents();
    fs::remove_file(rig.path("out/index.json")).unwrap();
    fs::remove_file(rig.path("out/summary.json")).unwrap();
    let (parts, folder) = (rig.parts("out", "link_delays"), tidewarp_results::Folder::at(rig.path("out")));
    parts[2..].iter().for_each(|part| fs::remove_file(part).unwrap());
    let rows = folder.rows_of("link_delays").unwrap();
    fs::copy(&parts[0], &parts[2]).unwrap();
    rig.start("resume out --patience 1s").exits_with(3);
    assert_eq!(rig.summary("out").rows["link_delays"], rows);
}

#[test]
fn a_run_that_stops_behind_its_folder_counts_a_later_tail_though_the_summary_is_gone() {
    let rig = folder_ahead_of_its_agents();
    let (parts, table) = (rig.parts("out", "link_delays"), "link_delays");
    let (folder, tail) = (tidewarp_results::Folder::at(rig.path("out")), "out/link_delays/tail.parquet");
    let rows = folder.rows_of(table).unwrap();
    fs::rename(parts.last().unwrap(), rig.path(tail)).unwrap();
    for name in ["index.json", "summary.json"] {
        fs::remove_file(rig.path("out").join(name)).unwrap();
    }
    rig.start("resume out --patience 1s").exits_with(3);
    assert!(rig.path(tail).exists());
    assert_eq!(rig.summary("out").rows[table], rows);
}
