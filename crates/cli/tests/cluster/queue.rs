//! Many runs on one cluster: the queue, deletion, and runs that cannot fit.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Output, Stdio};

use reqwest::{Method, StatusCode};
use serde_json::json;
use tidewarp_checkpoint::Settings;

use crate::job::{ENDLESS, Job, SLOW, command, settings};
use crate::rig::{Cluster, eventually};

fn one_at_a_time() -> Settings {
    Settings { runs_at_once: Some(1), ..settings() }
}

fn state(cluster: &Cluster, job: &Job) -> String {
    let ask = |machine| cluster.api.json(machine, &job.path);
    eventually("a state", || cluster.running().into_iter().find_map(ask))["state"].as_str().unwrap().into()
}

/// Those that have its workers.
fn machines_of(cluster: &Cluster, job: &Job) -> BTreeSet<String> {
    eventually("a run's workers", || {
        let ask = |machine| cluster.api.json(machine, &format!("{}/overview", job.path));
        let overview = cluster.running().into_iter().find_map(ask)?;
        let working = overview["machines"].as_array()?.iter().filter(|machine| machine["workers"] != 0);
        Some(working.map(|machine| machine["address"].to_string()).collect())
            .filter(|it| *it != BTreeSet::new())
    })
}

fn id(job: &Job) -> &str {
    job.path.trim_start_matches("/runs/")
}

fn client(cluster: &Cluster, subcommand: &str, arguments: &[&str]) -> Output {
    let url = format!("https://{}", cluster.api.addresses[cluster.running()[0]]);
    cluster.command(subcommand).args(arguments).args(["--cluster", &url]).output().unwrap()
}

fn files_of(cluster: &Cluster, machine: usize, job: &Job) -> Vec<String> {
    let files = fs::read_dir(cluster.data(machine).join("saved")).unwrap();
    let names = files.map(|file| file.unwrap().file_name().into_string().unwrap());
    names.filter(|name| name.starts_with(id(job))).collect()
}

fn cut_the_power(cluster: &mut Cluster) {
    cluster.running().into_iter().for_each(|machine| cluster.kill(machine));
    (0..3).for_each(|machine| cluster.boot(machine));
    (0..3).for_each(|machine| cluster.wait_until_healthy(machine));
}

#[test]
fn a_queued_run_outlives_etcd_and_a_run_of_another_size_does_not_wait() {
    let mut cluster = Cluster::start_debugged(3);
    let (mut first, _hold) = Job::held(&cluster, &one_at_a_time());
    let mut second = Job::submit(&cluster, &["seed=6"], &one_at_a_time());
    Job::submit(&cluster, &["phold.lps=5000", "phold.end=2000000"], &one_at_a_time()).finish(&cluster);
    assert_eq!([state(&cluster, &first), state(&cluster, &second)], ["running", "queued"]);
    let list = String::from_utf8(client(&cluster, "runs", &[]).stdout).unwrap();
    let states: Vec<_> = list.lines().filter_map(|line| line.split_whitespace().nth(1)).collect();
    assert_eq!(states, ["running", "queued", "finished"]);

    cut_the_power(&mut cluster);
    first.finish(&cluster);
    second.finish(&cluster);
}

#[test]
fn runs_on_fewer_machines_each_take_different_ones() {
    let cluster = Cluster::start_debugged(3);
    let apart = Settings { machines: Some(1), ..settings() };
    let (mut first, hold) = Job::held(&cluster, &apart);
    let mut second = Job::submit(&cluster, &[SLOW], &apart);
    let busy = || (0..3).filter(|&machine| !cluster.workers(machine).is_empty()).count();
    eventually("workers on two machines", || (busy() == 2).then_some(()));
    assert_eq!(second.finish(&cluster).statistics.machines, 1);
    hold.release();
    first.finish(&cluster);
}

#[test]
fn a_lone_run_has_every_machine_and_those_that_waited_share_them_out() {
    let cluster = Cluster::start_debugged(4);
    let (mut lone, hold) = Job::held(&cluster, &settings());
    let endless = ["seed=6", "seed=7"].map(|seed| Job::submit(&cluster, &[seed, ENDLESS], &settings()));
    let mut last = Job::submit(&cluster, &["seed=8"], &one_at_a_time());
    assert_eq!(machines_of(&cluster, &lone).len(), 4);
    assert!(endless.iter().all(|job| state(&cluster, job) == "queued"));
    hold.release();
    lone.finish(&cluster);

    let [one, other] = endless.each_ref().map(|job| machines_of(&cluster, job));
    assert!(one.len() == 2 && other.len() == 2 && one.is_disjoint(&other), "{one:?} and {other:?}");
    assert_eq!(state(&cluster, &last), "queued");
    endless.iter().for_each(|job| job.order(&cluster, "cancel", json!({ "reason": "enough" })));
    assert_eq!(last.finish(&cluster).statistics.machines, 4);
}

#[test]
fn a_run_that_is_to_be_alone_keeps_later_ones_out_though_machines_are_free() {
    let cluster = Cluster::start_debugged(3);
    let (mut first, hold) = Job::held(&cluster, &Settings { machines: Some(1), ..one_at_a_time() });
    let later = [None, Some(5)]
        .map(|runs_at_once| Job::submit(&cluster, &["seed=6"], &Settings { runs_at_once, ..settings() }));
    assert!(later.iter().all(|job| state(&cluster, job) == "queued"));
    hold.release();
    first.finish(&cluster);
    later.into_iter().for_each(|mut job| _ = job.finish(&cluster));
}

#[test]
fn a_running_run_that_is_to_be_alone_from_now_on_waits_its_turn() {
    let cluster = Cluster::start(3);
    let apart = Settings { machines: Some(1), ..settings() };
    let jobs = ["seed=6", "seed=7"].map(|seed| Job::submit(&cluster, &[seed, ENDLESS], &apart));
    for (limit, expected) in [(3, "running"), (2, "running"), (1, "queued")] {
        jobs[0].order(&cluster, "resume", json!({ "settings": { "runs_at_once": limit } }));
        assert_eq!(jobs.each_ref().map(|job| state(&cluster, job)), [expected, "running"]);
    }
    jobs[1].order(&cluster, "cancel", json!({}));
    let gvt = jobs[0].manifest(&cluster).gvt;
    eventually("progress", || (jobs[0].manifest(&cluster).gvt > gvt).then_some(()));
}

#[test]
fn a_cancel_by_folder_calls_off_a_submission_that_waits_for_a_machine() {
    let cluster = Cluster::start(3);
    let (url, out) = (format!("https://{}", cluster.api.addresses[0]), cluster.path("out"));
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/small.toml");
    let mut run = cluster.command("run");
    run.args([scenario, "--cluster", &url, "--copies", "4", "--patience", "60s", "--out"]).arg(&out);
    let mut run = run.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(run.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("run=")));
    let cancel = cluster.command("cancel").arg(&out).args(["--reason", "lunch"]).output().unwrap();
    let said = Vec::from_iter(lines).join("\n");
    assert_eq!([cancel.status.code(), run.wait().unwrap().code()], [Some(0), Some(3)], "{cancel:?} {said}");
    assert!(said.contains("lunch"), "{said}");
}

#[test]
fn a_deletion_reaches_a_machine_that_was_away_until_after_etcd_was_lost() {
    let mut cluster = Cluster::start_debugged(3);
    let overlapping = Settings { runs_at_once: Some(2), ..settings() };
    let (mut kept, hold) = Job::held(&cluster, &overlapping);
    let mut deleted = Job::submit(&cluster, &["seed=6"], &overlapping);
    deleted.finish(&cluster);
    let refusal = client(&cluster, "delete", &[id(&kept)]);
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("cancel it first"), "{refusal:?}");
    hold.release();
    kept.finish(&cluster);

    let away = cluster.follower();
    cluster.kill(away);
    command(&cluster, Method::DELETE, &deleted.path, Vec::new());
    assert!(!files_of(&cluster, away, &deleted).is_empty());
    cut_the_power(&mut cluster);
    for machine in 0..3 {
        eventually("the files to go", || files_of(&cluster, machine, &deleted).is_empty().then_some(()));
        assert!(!files_of(&cluster, machine, &kept).is_empty());
        let runs = eventually("the list", || cluster.api.json(machine, "/runs"));
        assert_eq!(runs.as_array().unwrap().iter().map(|run| &run["run"]).collect::<Vec<_>>(), [id(&kept)]);
        let answer = cluster.api.request(Method::GET, machine, &deleted.path).send().unwrap();
        assert_eq!(answer.status(), StatusCode::NOT_FOUND);
    }
    assert!(client(&cluster, "delete", &[id(&deleted)]).status.success());
}

#[test]
fn a_list_that_may_be_incomplete_says_so_and_cancel_does_not_guess() {
    let mut cluster = Cluster::start_debugged(3);
    let (mut first, hold) = Job::held(&cluster, &one_at_a_time());
    let mut second = Job::submit(&cluster, &["seed=6"], &one_at_a_time());
    let refusal = client(&cluster, "cancel", &[]);
    let message = String::from_utf8_lossy(&refusal.stderr);
    assert!(message.contains(id(&first)) && message.contains(id(&second)), "{message}");
    assert_eq!(refusal.status.code(), Some(2));
    hold.release();
    first.finish(&cluster);
    second.finish(&cluster);
    assert!(client(&cluster, "runs", &[]).status.success());

    cluster.running().into_iter().for_each(|machine| cluster.kill(machine));
    (0..2).for_each(|machine| cluster.boot(machine));
    (0..2).for_each(|machine| cluster.wait_until_healthy(machine));
    for (subcommand, code) in [("runs", 1), ("cancel", 2)] {
        let output = client(&cluster, subcommand, &[]);
        assert!(String::from_utf8_lossy(&output.stderr).contains(&cluster.api.addresses[2]), "{output:?}");
        assert_eq!(output.status.code(), Some(code));
    }
    cluster.boot(2);
    eventually("a complete list", || client(&cluster, "runs", &[]).status.success().then_some(()));
}

#[test]
fn what_cannot_fit_is_refused_with_the_figures() {
    let cluster = Cluster::start(3);
    let pids = || [0, 1, 2].map(|machine| cluster.agent(machine)["pid"].as_u64().unwrap());
    let (before, scenario) = (pids(), concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/small.toml"));
    let cases =
        [(["--workers", "100000"], "33334"), (["--set", "city.intersections=1000000000"], "1000000000 LPs")];
    for (options, figure) in cases {
        let out = cluster.path(figure);
        let output =
            client(&cluster, "run", &[&[scenario, "--out", out.to_str().unwrap()], &options[..]].concat());
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains("no room") && message.contains(figure), "{message}");
        assert_eq!(output.status.code(), Some(3));
    }
    assert_eq!(eventually("the list", || cluster.api.json(0, "/runs")), json!([]));
    assert_eq!(pids(), before);
}
