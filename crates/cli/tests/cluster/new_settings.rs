//! A resumption changes the settings that it names, and no others.

use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};
use tidewarp_checkpoint::{Priority, Settings};

use crate::job::{ENDLESS, Job, on_every_machine, settings, submission};
use crate::rig::{Cluster, eventually};

#[test]
fn a_resumption_keeps_the_settings_that_it_leaves_out() {
    let cluster = Cluster::new(3).booted();
    let first = Settings { workers: Some(2), memory: 64 << 20, ..on_every_machine() };
    let finished = Job::submit(&cluster, &[], &first);
    finished.wait_for_end(&cluster);
    let stopped = Job::submit(&cluster, &[ENDLESS], &first);
    stopped.order(&cluster, "cancel", json!({}));
    for (job, patch, expected) in [
        (&finished, json!({"held": true}), Settings { held: true, ..first.clone() }),
        (&finished, json!({"copies": 2}), Settings { held: true, copies: 2, ..first.clone() }),
        (&stopped, json!({"workers": 3}), Settings { workers: Some(3), ..first.clone() }),
        (&stopped, json!({"lead": 4}), Settings { workers: Some(3), lead: Some(4), ..first.clone() }),
        (&stopped, json!({"lead": null}), Settings { workers: Some(3), ..first.clone() }),
    ] {
        let before = job.manifest(&cluster).settings;
        job.order(&cluster, "resume", json!({"settings": patch}));
        let changed = || Some(job.manifest(&cluster).settings).filter(|it| *it != before);
        assert_eq!(eventually("new settings", changed), expected);
    }
}

/// An agent is unsure of a run's entry for a moment at each checkpoint.
#[test]
fn a_resumption_that_names_all_the_tuning_keeps_the_hold_and_the_priority() {
    let cluster = Cluster::start(2);
    let tuning = Settings { checkpoint_interval: Some(Duration::ZERO), ..settings() };
    let first = Settings { held: true, priority: Priority::Urgent, ..tuning.clone() };
    let job = Job::submit(&cluster, &[ENDLESS], &first);
    for _ in 0..100 {
        job.order(&cluster, "resume", json!({"settings": tuning}));
    }
    assert_eq!(job.manifest(&cluster).settings, first);
}

fn date(cluster: &Cluster, job: &Job) -> String {
    String::from_utf8(eventually("a date", || cluster.api.get(0, &format!("{}/cancels", job.path)))).unwrap()
}

fn answer(cluster: &Cluster, job: &Job, verb: &str, date: &str, body: &Value) -> u16 {
    let path = format!("{}/{verb}?after={date}", job.path);
    let send = || cluster.api.request(Method::POST, 0, &path).body(body.to_string()).send().ok();
    eventually("an answer", || send().filter(|it| it.status() != 503)).status().as_u16()
}

#[test]
fn a_resumption_overtakes_a_cancel_only_if_it_set_the_run_going() {
    let cluster = Cluster::start(3);
    let job = Job::submit(&cluster, &[ENDLESS], &settings());
    for (first, patch, expected) in
        [("cancel", json!({}), 409), ("resume", json!({}), 204), ("resume", json!({"lead": 4}), 204)]
    {
        job.order(&cluster, "resume", json!({}));
        let early = date(&cluster, &job);
        job.order(&cluster, first, json!({}));
        job.order(&cluster, "resume", json!({"settings": patch}));
        assert_eq!(answer(&cluster, &job, "cancel", &early, &json!({})), expected, "{first} {patch}");
    }
    let while_stopped = date(&cluster, &job);
    job.order(&cluster, "resume", json!({"settings": {}}));
    assert_eq!(answer(&cluster, &job, "cancel", &while_stopped, &json!({})), 409);
}

#[test]
fn of_two_resumptions_with_one_ticket_the_second_undoes_nothing() {
    let cluster = Cluster::start(3);
    let job = Job::submit(&cluster, &[], &settings());
    job.wait_for_end(&cluster);
    let resume =
        |date: &str, patch: &Value| answer(&cluster, &job, "resume", date, &json!({"settings": patch}));
    for [more, less] in [[true, false].map(|it| json!({"held": it})), [3, 2].map(|it| json!({"copies": it}))]
    {
        let shared = date(&cluster, &job);
        assert_eq!([&more, &more, &less].map(|it| resume(&shared, it)), [204, 204, 409], "{less}");
        let later = date(&cluster, &job);
        assert_eq!([&less, &less, &more].map(|it| resume(&later, it)), [204, 204, 409], "{less}");
    }
}

#[test]
fn a_late_try_of_a_submission_that_was_called_off_starts_nothing_even_after_a_power_cut() {
    let (mut cluster, path) = (Cluster::start(3), "/runs/0000000000000001");
    let body = |copies| {
        submission(&[ENDLESS], &Settings { copies, patience: Duration::from_secs(600), ..settings() })
    };
    let ask = |cluster: &Cluster, method: Method, rest: &str, body: Vec<u8>| {
        let send = || {
            cluster.api.request(method.clone(), 0, &format!("{path}{rest}")).body(body.clone()).send().ok()
        };
        eventually("an answer", || send().filter(|it| it.status() != 503)).status().as_u16()
    };
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| ask(&cluster, Method::PUT, "", body(4)));
        eventually("the cancel", || {
            (ask(&cluster, Method::POST, "/cancel", Vec::new()) == 204).then_some(())
        });
        assert_eq!(waiting.join().unwrap(), 410);
    });
    (0..3).for_each(|machine| cluster.kill(machine));
    let cluster = cluster.booted();
    assert_eq!(ask(&cluster, Method::PUT, "", body(2)), 410);
    assert_eq!(ask(&cluster, Method::GET, "", Vec::new()), 404);
    // That is what `tidewarp resume` does.
    assert_eq!(ask(&cluster, Method::POST, "/resume", Vec::new()), 404);
    assert_eq!(ask(&cluster, Method::PUT, "", body(2)), 204);
}
