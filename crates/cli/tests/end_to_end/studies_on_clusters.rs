//! A study's runs on a cluster, while folders are copied and runs are deleted.

use std::fs;

use serde_json::Value;
use tidewarp_model::hash::mix;

use crate::cluster::Machines;
use crate::finished_studies::assign;
use crate::rig::{PHOLD, Rig, SLOWLY, poll};

fn digests(rig: &Rig, study: &str) -> [Value; 2] {
    ["study.json", "final/summary.json"].map(|name| rig.json(&format!("{study}/{name}"))["digest"].clone())
}

fn assert_undisturbed(rig: &Rig, study: &str, iterations: u64) {
    let calm = format!("calm-{iterations}");
    if !rig.path(&calm).exists() {
        rig.ok(&assign(iterations, &format!("--sequential --out {calm}")));
    }
    assert_eq!(digests(rig, study), digests(rig, &calm));
}

/// Stops a study that has no end in sight, and gives a limit that it has yet to reach.
fn stopped_study(rig: &Rig, options: &str) -> u64 {
    let mut study = rig.start(&assign(999, &format!("{options} --out study")));
    study.wait_until("the third loading", || rig.path("study/runs/003-loading").exists().then_some(()));
    study.interrupt();
    rig.json("study/study.json")["iterations"].as_u64().unwrap() + 2
}

fn runs(rig: &Rig, machines: &Machines, state: &str) -> Vec<String> {
    let list = rig.ok(&format!("runs {}", machines.through(0)));
    let lines = list.lines().filter(|line| line.split_whitespace().nth(1) == Some(state));
    lines.filter_map(|line| line.split_whitespace().next().map(String::from)).collect()
}

#[test]
fn any_order_of_copies_restores_and_deletions_gives_an_undisturbed_study() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    rig.ok(&assign(1, &format!("{} --no-report --out a", machines.through(0))));
    rig.copy("a", "b");
    for step in 0..10 {
        let [study, other] = if step % 2 == 0 { ["b", "a"] } else { ["a", "b"] };
        let mut recompute = "";
        match (step >= 2).then(|| mix(step) % 4) {
            Some(0) => {
                // The folder itself stays, as when a backup is put back.
                for path in fs::read_dir(rig.path(study)).unwrap().map(|it| it.unwrap().path()) {
                    fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path)).unwrap();
                }
                rig.copy(&format!("{other}/."), study);
            }
            Some(1) => {
                _ = rig.ok(&format!(
                    "delete {} {}",
                    runs(&rig, &machines, "finished").join(" "),
                    machines.through(0)
                ))
            }
            Some(2) => recompute = "--recompute",
            _ => {}
        }
        let limit = rig.json(&format!("{study}/study.json"))["iterations"].as_u64().unwrap()
            + 1
            + u64::from(step == 1);
        rig.ok(&format!("resume {study} --no-report --iterations {limit} {recompute}"));
        assert_undisturbed(&rig, study, limit);
    }
}

#[test]
fn a_stopped_study_goes_on_after_its_copy_has_and_its_stopped_run_is_deleted() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    let limit = stopped_study(&rig, &machines.through(0));
    for run in runs(&rig, &machines, "stopped") {
        rig.ok(&format!("delete {run} {}", machines.through(0)));
    }
    rig.copy("study", "copy");
    for study in ["copy", "study"] {
        rig.ok(&format!("resume {study} --iterations {limit} --copies 3"));
        assert_undisturbed(&rig, study, limit);
    }
}

#[test]
fn keep_spares_a_studys_runs_until_it_has_finished() {
    let rig = Rig::new();
    let machines = Machines::start_on(&rig, Machines::new_hosts(), "--keep 2s");
    let limit = stopped_study(&rig, &machines.through(0));
    // It may be deleted before it has been copied.
    rig.start(&format!("run {PHOLD} --workers 2 {} --out later", machines.through(0))).wait();
    let later =
        format!("{:016x}", rig.json("later/run.json")["engine"]["cluster"]["job"]["run"].as_u64().unwrap());
    poll(|| (!runs(&rig, &machines, "finished").contains(&later)).then_some(())).unwrap();
    rig.ok(&format!("resume study --iterations {limit}"));
    assert_undisturbed(&rig, "study", limit);
    poll(|| runs(&rig, &machines, "finished").is_empty().then_some(())).unwrap();
}

#[test]
fn a_study_that_is_taken_further_without_its_cluster_ends_by_its_deadline_unsettled() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    rig.ok(&assign(30, &format!("{} --out study", machines.through(0))).replace("--gap 0", "--gap 10%"));
    assert!(
        rig.status("study")["settled"] == true && rig.status("study")["iterations"].as_u64() <= Some(9),
        "{}",
        rig.status("study")
    );
    let places = || {
        let record = rig.json("study/chain-record.json");
        let loadings =
            record["runs"].as_array().unwrap().iter().filter(|it| it["name"].to_string().contains("loading"));
        Vec::from_iter(loadings.map(|it| it["place"].clone()))
    };
    let before = places();
    drop(machines);
    rig.start("resume study --gap 0.01% --wait 10h --deadline 3s --require-settled").exits_with(5);
    for told in [rig.status("study"), rig.json("study/study.json")] {
        assert_eq!((&told["state"], &told["settled"]), (&"stopped".into(), &false.into()));
    }
    assert_eq!(places(), before, "a cluster that is out of reach has not deleted the runs");
}

#[test]
fn a_copy_neither_cancels_nor_changes_its_originals_runs() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    let limit = stopped_study(&rig, &format!("{} --runs-at-once 1", machines.through(0)));
    // Behind this run, the study's next one stays in the queue.
    let endless =
        format!("run {PHOLD} {SLOWLY} --set phold.end=1000000000000 {} --out ahead", machines.through(0));
    let mut ahead = rig.start(&endless);
    ahead.wait_until("it runs", || runs(&rig, &machines, "running").pop());
    let mut study = rig.start(&format!("resume study --iterations {limit}"));
    let queued = study.wait_until("it is queued", || runs(&rig, &machines, "queued").pop());
    rig.copy("study", "copy");
    rig.ok("cancel copy");
    assert_eq!(runs(&rig, &machines, "queued"), [&*queued]);

    let finished = runs(&rig, &machines, "finished");
    let parts_kept = || {
        let files =
            machines.hosts.iter().flat_map(|host| fs::read_dir(rig.path(host).join("saved")).unwrap());
        let names = files.map(|file| file.unwrap().file_name().into_string().unwrap());
        names
            .filter(|name| name.ends_with(".parquet") && finished.iter().any(|run| name.starts_with(run)))
            .count()
    };
    let before = parts_kept();
    let mut copy = rig.start("resume copy --copies 3");
    copy.wait_until("it has a run of its own", || {
        assert_eq!(parts_kept(), before);
        (runs(&rig, &machines, "queued").len() == 2).then_some(())
    });
    rig.ok("cancel copy");
    copy.exits_with(3);
    assert_eq!(runs(&rig, &machines, "queued"), [&*queued]);
    ahead.interrupt();
    study.exits_with(0);
    assert_undisturbed(&rig, "study", limit);
}
