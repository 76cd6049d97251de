//! Scenarios whose models take too much stack, memory or time to build.

use std::fs;
use std::time::Duration;

use reqwest::{Method, StatusCode};
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use tidewarp_api::Submission;
use tidewarp_checkpoint::Settings;
use tidewarp_format::SUBMISSION;
use tidewarp_model::Scenario;

use crate::intruders::peak_memory_mib;
use crate::job::{Job, SCENARIO, command, settings};
use crate::rig::{Cluster, eventually, signal};

/// The coordinator's.
pub fn peak_mib(cluster: &Cluster) -> u64 {
    peak_memory_mib(cluster.agent(cluster.coordinator())["pid"].as_u64().unwrap())
}

/// The text is not looked at, as it would be by a client of ours.
fn unchecked(text: &str) -> Scenario {
    let model = text.split('\'').nth(1).unwrap().into();
    Scenario { model, file: "f".into(), text: text.into(), ..Scenario::default() }
}

pub fn submission(text: &str, settings: &Settings) -> Vec<u8> {
    SUBMISSION.encode(&Submission { scenario: unchecked(text), settings: settings.clone() })
}

pub fn submit(cluster: &Cluster, path: &str, text: &str) -> (StatusCode, String) {
    put(cluster, path, submission(text, &settings()))
}

pub fn put(cluster: &Cluster, path: &str, body: Vec<u8>) -> (StatusCode, String) {
    eventually("an answer to a submission", || {
        let request =
            cluster.api.request(Method::PUT, cluster.coordinator(), path).timeout(Duration::from_secs(90));
        let response = request.body(body.clone()).send().unwrap();
        let status = response.status();
        (status != StatusCode::SERVICE_UNAVAILABLE).then(|| (status, response.text().unwrap()))
    })
}

fn builders(cluster: &Cluster) -> Vec<Pid> {
    builders_of(cluster.agent_pid(cluster.coordinator()))
}

fn builders_of(agent: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{}/task", agent.as_raw_nonzero())).unwrap();
    let lists = threads.flatten().flat_map(|thread| fs::read_to_string(thread.path().join("children")));
    let children = lists.collect::<Vec<_>>().join(" ");
    let is_builder =
        |pid: &&str| fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| line.ends_with(b"builder\0"));
    children
        .split_whitespace()
        .filter(is_builder)
        .filter_map(|pid| Pid::from_raw(pid.parse().ok()?))
        .collect()
}

/// Each override is sought among all the keys, which takes many seconds.
fn slow_submission() -> Vec<u8> {
    let keys: String = (0..400_000).map(|key| format!("\nk{key:06}=1")).collect();
    let overrides = vec!["output.k399999=2".into(); 10_000];
    let scenario = Scenario { overrides, ..unchecked(&format!("{SCENARIO}{keys}")) };
    SUBMISSION.encode(&Submission { scenario, settings: settings() })
}

#[test]
fn a_scenario_that_is_too_deep_or_too_large_is_refused_and_costs_the_agent_nothing() {
    let cluster = Cluster::pair(&["--memory", "64MiB"]);
    let opening = format!("{{{} = ", ["a"; 79].join("."));
    let (status, words) =
        submit(&cluster, "/runs/1", &format!("{SCENARIO}\nx = {}1{}", opening.repeat(79), "}".repeat(79)));
    assert!(status == StatusCode::BAD_REQUEST && words.contains("nested"), "{status}: {words}");

    let profile: Vec<_> = (0..1000).map(|at| format!("['07:{:02}:{:02}', 1]", at / 60, at % 60)).collect();
    let spot =
        "{role='destination',radius=0,path=[{at='07:00',x=0,y=0,share=0},{at='08:00',x=1,y=1,share=0}]}";
    let waves = format!(
        "model = 'traffic'\nseed = 1\nstart = '07:00'\nend = '08:00'\n[city]\nintersections = 10000\n\
         [demand]\ntrips = 10\nprofile = [{}]\nhotspot = [{}]",
        profile.join(","),
        [spot; 500].join(",")
    );
    for text in [waves, format!("{SCENARIO}\nx = [{}1]", "1,".repeat(2 << 20))] {
        let (status, words) = submit(&cluster, "/runs/2", &text);
        assert!(status == StatusCode::GONE && words.contains("MiB to build"), "{status}: {words}");
    }
    let peak = peak_mib(&cluster);
    assert!(peak < 128, "{peak} MiB");
    Job::submit(&cluster, &[], &settings()).finish(&cluster);
}

#[test]
fn a_saved_run_goes_on_under_agents_that_would_refuse_to_build_its_model() {
    let mut cluster = Cluster::pair(&["--memory", "4GiB"]);
    let text = format!("{SCENARIO}\n[phold.padding]\nx = [{}1]", "1,".repeat(4 << 20));
    let overrides = vec!["phold={lps=64,end=1125899906842624}".into()];
    let scenario = Scenario { overrides, ..unchecked(&text) };
    let body = SUBMISSION.encode(&Submission { scenario, settings: settings() });
    assert_eq!(put(&cluster, "/runs/1", body.clone()), (StatusCode::NO_CONTENT, String::new()));
    cluster.kill_together(0..2);
    cluster.flags = &["--memory", "64MiB"];
    let cluster = cluster.booted();
    assert!(put(&cluster, "/runs/2", body).1.contains("MiB to build"));
    wait_for_progress(&cluster);
}

#[test]
fn a_slow_build_holds_up_no_other_and_ends_with_its_job() {
    let cluster = Cluster::pair(&[]);
    std::thread::scope(|scope| {
        let slow = scope.spawn(|| put(&cluster, "/runs/1", slow_submission()));
        let builder = eventually("a builder", || builders(&cluster).pop());
        signal(builder, Signal::STOP);
        Job::submit(&cluster, &[], &settings()).finish(&cluster);
        assert!(builders(&cluster).contains(&builder));
        eventually("the submission to be cancelled", || {
            cluster.api.request(Method::POST, cluster.coordinator(), "/runs/1/cancel").send().ok();
            slow.is_finished().then_some(())
        });
        assert_eq!(slow.join().unwrap().0, StatusCode::GONE);
        eventually("the builder to end", || builders(&cluster).is_empty().then_some(()));
    });
}

#[test]
fn a_build_that_uses_up_its_time_is_refused() {
    let cluster = Cluster::pair(&[]);
    std::thread::scope(|scope| {
        let slow = scope.spawn(|| put(&cluster, "/runs/1", slow_submission()));
        let has_limit = |pid: &Pid| {
            let limits =
                fs::read_to_string(format!("/proc/{}/limits", pid.as_raw_nonzero())).unwrap_or_default();
            limits.lines().any(|line| line.starts_with("Max cpu time") && line.contains(" 60 "))
        };
        let builder =
            eventually("a builder with a minute", || builders(&cluster).into_iter().find(has_limit));
        prlimit(Some(builder), Resource::Cpu, Rlimit { current: Some(0), maximum: Some(60) }).unwrap();
        let (status, words) = slow.join().unwrap();
        assert!(status == StatusCode::BAD_REQUEST && words.contains("s to build"), "{status}: {words}");
    });
}

#[test]
fn a_builder_that_is_killed_is_no_fault_of_the_scenario() {
    let cluster = Cluster::pair(&[]);
    std::thread::scope(|scope| {
        let slow = scope.spawn(|| put(&cluster, "/runs/1", slow_submission()));
        let first = eventually("a builder", || builders(&cluster).pop());
        signal(first, Signal::KILL);
        eventually("another", || builders(&cluster).into_iter().find(|&other| other != first));
        assert!(!slow.is_finished());
        command(&cluster, Method::PUT, "/runs/2", submission(SCENARIO, &settings()));
        eventually("the submission to be cancelled", || {
            cluster.api.request(Method::POST, cluster.coordinator(), "/runs/1/cancel").send().ok();
            slow.is_finished().then_some(())
        });
    });
}

#[test]
fn a_saved_run_does_not_wait_for_a_builder_that_is_frozen() {
    let mut cluster = Cluster::start(3);
    // The comment makes the build long enough to be caught.
    let text = format!(
        "model = 'phold'\nseed = 1\n[phold]\nlps = 64\nend = {}\n#{}",
        1u64 << 50,
        "x".repeat(16 << 20)
    );
    assert_eq!(submit(&cluster, "/runs/1", &text).0, StatusCode::NO_CONTENT);
    // The builder lives so briefly that it can be missed, and then there is another coordinator to lose.
    for _ in 0..10 {
        let lost = cluster.coordinator();
        cluster.kill(lost);
        if freeze_next_builder(&cluster) {
            return wait_for_progress(&cluster);
        }
        cluster.boot(lost);
        cluster.wait_until_healthy(lost);
    }
    panic!("no builder was caught");
}

fn wait_for_progress(cluster: &Cluster) {
    let gvt = || cluster.api.json(cluster.running()[0], "/runs/1")?["published_gvt"].as_u64();
    let before = eventually("its GVT", gvt);
    eventually("it to rise", || gvt().filter(|&now| now > before));
}

/// Whether one was frozen at its work before the run went on.
fn freeze_next_builder(cluster: &Cluster) -> bool {
    let agents = Vec::from_iter(cluster.running().into_iter().map(|machine| cluster.agent_pid(machine)));
    std::thread::scope(|scope| {
        let progress = scope.spawn(|| wait_for_progress(cluster));
        while !progress.is_finished() {
            if let Some(builder) = agents.iter().find_map(|&agent| builders_of(agent).pop()) {
                signal(builder, Signal::STOP);
                // One that had given its answer is killed at once.
                std::thread::sleep(Duration::from_secs(1));
                let status = fs::read_to_string(format!("/proc/{}/status", builder.as_raw_nonzero()));
                return status.is_ok_and(|status| status.contains("State:\tT"));
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        false
    })
}
