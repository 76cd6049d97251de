//! Processes and machines that die, pause and join.

use std::time::Duration;

use reqwest::Method;
use rustix::process::{Pid, Signal};
use tidewarp_checkpoint::{Outcome, Settings};

use crate::job::{ENDLESS, Job, SLOW, command, settings};
use crate::rig::{Cluster, eventually, signal};

fn is_dead(pid: Pid) -> bool {
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero()));
    stat.map_or(true, |stat| stat.contains(") Z "))
}

#[test]
fn a_worker_is_killed_and_then_an_agent() {
    let mut cluster = Cluster::start_debugged(3);
    let (mut job, first) = Job::held(&cluster, &settings());
    signal(first.workers[1], Signal::KILL);
    eventually("a recovery", || (job.manifest(&cluster).id.epoch > first.manifest.id.epoch).then_some(()));

    let second = job.hold_after(&cluster, job.manifest(&cluster).gvt);
    let victim = cluster.follower();
    let orphans = cluster.workers(victim);
    cluster.kill(victim);
    eventually("frozen workers to die with their agent", || {
        orphans.iter().all(|&pid| is_dead(pid)).then_some(())
    });
    let manifest = job.finish_recovered(&cluster, &second);
    assert!(!orphans.is_empty() && manifest.statistics.recoveries >= 2);
    for held in manifest.pieces() {
        let survivors = held.holders.iter().filter(|&holder| cluster.api.machine_at(holder) != victim);
        assert_eq!(survivors.count(), 2, "{} was not copied again", held.id);
    }
}

#[test]
fn worker_processes_serve_later_epochs_and_runs_unless_one_beside_them_has_failed() {
    let cluster = Cluster::start_debugged(3);
    let (mut job, first) = Job::held(&cluster, &settings());
    let siblings = cluster.workers(0);
    signal(siblings[0], Signal::KILL);
    first.release();
    eventually("a recovery", || (job.manifest(&cluster).id.epoch > first.manifest.id.epoch).then_some(()));
    let second = job.hold_after(&cluster, job.manifest(&cluster).gvt);
    assert!(second.workers.iter().any(|worker| first.workers.contains(worker)));
    assert!(siblings.iter().all(|worker| !second.workers.contains(worker)));
    second.release();
    job.finish(&cluster);

    let mut other = Job::submit(&cluster, &[SLOW, "seed=6"], &settings());
    let third = other.hold_after(&cluster, 0);
    assert!(third.workers.iter().any(|worker| second.workers.contains(worker)));
    third.release();
    other.finish(&cluster);
}

#[test]
fn a_worker_that_cannot_be_reset_is_killed() {
    let cluster = Cluster::start_debugged(3);
    let (job, hold) = Job::held(&cluster, &settings());
    job.order(&cluster, "cancel", serde_json::json!({}));
    eventually("the frozen workers' end", || hold.workers.iter().all(|&pid| is_dead(pid)).then_some(()));
}

#[test]
fn the_coordinator_is_killed() {
    let mut cluster = Cluster::start_debugged(3);
    let (mut job, hold) = Job::held(&cluster, &settings());
    cluster.kill(cluster.coordinator());
    job.finish_recovered(&cluster, &hold);
}

#[test]
fn the_operators_etcd_outlives_every_machine_but_one() {
    let mut cluster = Cluster::only_operators_etcd(2).debugged().booted();
    let (mut job, hold) = Job::held(&cluster, &settings());
    let victim = cluster.coordinator();
    cluster.kill(victim);
    // A supervised etcd would have lost its majority.
    assert!(job.manifest(&cluster).gvt >= hold.manifest.gvt);
    cluster.boot(victim);
    job.finish_recovered(&cluster, &hold);
}

#[test]
fn the_coordinator_sleeps_until_it_is_replaced_and_never_answers_from_the_past() {
    let cluster = Cluster::start_debugged(3);
    let (mut job, hold) = Job::held(&cluster, &settings());
    let (sleeper, witness) = (cluster.coordinator(), cluster.follower());
    let published = |machine| cluster.api.json(machine, &job.path)?["published_gvt"].as_u64();
    cluster.signal_machine(sleeper, Signal::STOP);
    let newer =
        eventually("progress without it", || published(witness).filter(|&gvt| gvt > 2 * hold.manifest.gvt));
    cluster.signal_machine(sleeper, Signal::CONT);
    assert!(eventually("its first answer", || published(sleeper)) >= newer);
    job.finish_recovered(&cluster, &hold);
}

#[test]
fn a_silent_worker_is_replaced() {
    let cluster = Cluster::start_debugged(3);
    let (mut job, hold) =
        Job::held(&cluster, &Settings { worker_timeout: Duration::from_secs(2), ..settings() });
    hold.workers[1..].iter().for_each(|&worker| signal(worker, Signal::CONT));
    job.finish_recovered(&cluster, &hold);
}

#[test]
fn a_new_machine_joins_and_gets_work() {
    let mut cluster = Cluster::start_debugged(3);
    let (mut job, hold) = Job::held(&cluster, &settings());
    cluster.boot(3);
    cluster.wait_until_healthy(3);
    // Frozen workers cannot finish, so the run lasts however long the coordinator likes to wait before a join.
    eventually("work on the new machine", || {
        hold.release();
        std::thread::sleep(Duration::from_millis(2));
        hold.workers.iter().for_each(|&worker| signal(worker, Signal::STOP));
        std::thread::sleep(Duration::from_millis(30));
        cluster.workers(3).pop()
    });
    // The same processes may be serving the new epoch.
    hold.release();
    assert_eq!(job.finish_recovered(&cluster, &hold).statistics.machines, 4);
}

#[test]
fn every_machine_is_killed_at_once() {
    let mut cluster = Cluster::start_debugged(3);
    let (mut job, hold) = Job::held(&cluster, &settings());
    (0..3).for_each(|machine| cluster.signal_machine(machine, Signal::KILL));
    (0..3).for_each(|machine| cluster.kill(machine));
    (0..3).for_each(|machine| cluster.boot(machine));
    assert!(job.manifest(&cluster).gvt >= hold.manifest.gvt);
    assert!(
        job.finish_recovered(&cluster, &hold).statistics.recoveries > hold.manifest.statistics.recoveries
    );
}

#[test]
fn an_agent_whose_coordinator_has_no_successor_is_not_healthy() {
    let mut cluster = Cluster::start(3);
    let survivor = cluster.follower();
    (0..3).filter(|&machine| machine != survivor).for_each(|machine| cluster.kill(machine));
    eventually("503", || {
        let answer = cluster.api.without_token(Method::GET, survivor, "/health").send().ok()?;
        (answer.status() == 503).then_some(())
    });
}

#[test]
fn a_resumption_with_no_date_lifts_no_cancel_that_came_since_its_connection_was_last_answered() {
    let cluster = Cluster::start(3);
    let job = Job::submit(&cluster, &[ENDLESS], &settings());
    let send = |machine, verb| {
        let answer =
            cluster.api.request(Method::POST, machine, &format!("{}/{verb}", job.path)).send().unwrap();
        (answer.status().as_u16(), answer.text().unwrap())
    };
    eventually("a connection", || (send(2, "resume").0 == 204).then_some(()));
    eventually("a cancel", || (send(0, "cancel").0 == 204).then_some(()));
    let (status, words) = send(2, "resume");
    assert!(status == 503 && words.contains("has no `after`"), "{status} {words}");
    assert_ne!(job.manifest(&cluster).outcome, Outcome::Running);
    eventually("a resumption", || (send(2, "resume").0 == 204).then_some(()));
}

#[test]
fn patches_that_come_together_all_take_effect_if_those_that_are_overtaken_are_given_again() {
    let cluster = Cluster::start(3);
    let job = Job::submit(&cluster, &[ENDLESS], &settings());
    job.order(&cluster, "cancel", serde_json::json!({}));
    let (api, path) = (&cluster.api, &job.path);
    std::thread::scope(|scope| {
        for (machine, key) in ["lead", "cell", "runs_at_once"].into_iter().enumerate() {
            let body = serde_json::json!({ "settings": { key: 7 } }).to_string();
            // Only a refusal calls for a new ticket.
            let give = move || {
                let seen = eventually("a ticket", || api.get(machine, &format!("{path}/cancels")));
                let url = format!("{path}/resume?after={}", String::from_utf8(seen).unwrap());
                let send = || api.request(Method::POST, machine, &url).body(body.clone()).send().ok();
                eventually("an answer", || send().filter(|it| it.status() != 503)).status()
            };
            // Each of its two rivals can overtake it once.
            scope.spawn(move || {
                let last = (0..3).map(|_| give()).find(|&status| status != 409);
                assert_eq!(last, Some(reqwest::StatusCode::NO_CONTENT), "{key}");
            });
        }
    });
    let settings = job.manifest(&cluster).settings;
    assert_eq!([settings.lead, settings.cell, settings.runs_at_once], [Some(7); 3]);
}

#[test]
fn a_command_that_is_held_up_undoes_no_later_one() {
    let cluster = Cluster::start(3);
    let job = Job::submit(&cluster, &[ENDLESS], &settings());
    let dated = |verb: &str| {
        let seen = eventually("the cancels", || cluster.api.get(0, &format!("{}/cancels", job.path)));
        format!("{}/{verb}?after={}", job.path, String::from_utf8(seen).unwrap())
    };
    let is_refused = |path: &str| {
        let answer = || cluster.api.request(Method::POST, cluster.follower(), path).send().ok();
        eventually("an answer", || answer().filter(|it| it.status() != 503)).status() == 409
    };
    let cancel = dated("cancel");
    (0..2).for_each(|_| command(&cluster, Method::POST, &cancel, Vec::new()));
    let resume = dated("resume");
    (0..2).for_each(|_| command(&cluster, Method::POST, &resume, Vec::new()));
    assert!(is_refused(&cancel) && job.manifest(&cluster).outcome == Outcome::Running);
    job.order(&cluster, "cancel", serde_json::json!({}));
    assert!(is_refused(&resume) && job.manifest(&cluster).outcome != Outcome::Running);
}

#[test]
fn the_operator_declares_most_of_etcd_dead() {
    let mut cluster = Cluster::start_debugged(5);
    let (mut job, hold) = Job::held(&cluster, &Settings { copies: 4, ..settings() });
    (0..3).for_each(|machine| cluster.kill(machine));
    assert_eq!(cluster.api.get(3, &job.path), None, "an agent answered without a quorum");
    let settings = Settings { copies: 2, ..settings() };
    job.order(
        &cluster,
        "resume",
        serde_json::json!({ "dead": cluster.api.addresses[..3], "settings": settings }),
    );
    job.finish_recovered(&cluster, &hold);
}

#[test]
fn one_run_follows_another_and_a_cancelled_one_resumes_on_more_workers() {
    let cluster = Cluster::start_debugged(3);
    let mut first = Job::submit(&cluster, &[SLOW], &settings());
    let hold = first.hold_after(&cluster, 0);
    first.order(&cluster, "cancel", serde_json::json!({ "reason": "lunch" }));
    assert_eq!(
        first.manifest(&cluster).outcome,
        Outcome::Stopped { reason: tidewarp_checkpoint::StopReason::Cancelled("lunch".into()) }
    );

    let second = Job::submit(&cluster, &["seed=6"], &settings()).finish(&cluster);
    assert_eq!(second.statistics.recoveries, 0);
    cluster.assert_none_ailed();

    first.order(
        &cluster,
        "resume",
        serde_json::json!({ "settings": Settings { workers: Some(5), ..settings() } }),
    );
    assert_eq!(first.finish_recovered(&cluster, &hold).statistics.workers, 5);
    assert_eq!(cluster.api.json(1, "/runs").unwrap().as_array().unwrap().len(), 2);
    eventually("the workers to go", || {
        (0..3).all(|machine| cluster.workers(machine).is_empty()).then_some(())
    });
}
