//! An urgent run, and what an operator is shown meanwhile.

use serde_json::{Value, json};
use tidewarp_checkpoint::{Priority, Settings};

use crate::job::{ENDLESS, Job, settings};
use crate::rig::{Cluster, eventually};

fn urgent() -> Settings {
    Settings { priority: Priority::Urgent, ..settings() }
}

/// Waits until the runs that have not ended are these, in this order.
fn await_queue(cluster: &Cluster, expected: [(&Job, &str); 2]) {
    let expected = expected.map(|(job, state)| json!([job.path.trim_start_matches("/runs/"), state]));
    eventually(&format!("the queue {expected:?}"), || {
        let status = cluster.running().into_iter().find_map(|it| cluster.api.json(it, "/cluster"))?;
        let brief = |run: &Value| json!([run["run"], run["state"]]);
        status["runs"].as_array()?.iter().map(brief).eq(expected.clone()).then_some(())
    });
}

#[test]
fn an_urgent_run_keeps_the_machines_through_a_power_cut_and_the_other_then_gets_its_rows() {
    let mut cluster = Cluster::start_debugged(3);
    let (mut first, hold) = Job::held(&cluster, &settings());
    let night = Job::submit(&cluster, &["seed=6", ENDLESS], &urgent());
    hold.release();
    await_queue(&cluster, [(&night, "running"), (&first, "queued")]);

    cluster.running().into_iter().for_each(|machine| cluster.kill(machine));
    (0..3).for_each(|machine| cluster.boot(machine));
    await_queue(&cluster, [(&night, "running"), (&first, "queued")]);

    night.order(&cluster, "cancel", json!({}));
    first.finish(&cluster);
}

#[test]
fn a_resumption_changes_the_priority() {
    let cluster = Cluster::start(3);
    let [first, second] =
        ["seed=6", "seed=7"].map(|seed| Job::submit(&cluster, &[seed, ENDLESS], &settings()));
    await_queue(&cluster, [(&first, "running"), (&second, "queued")]);
    second.order(&cluster, "resume", json!({ "settings": { "priority": "urgent" } }));
    await_queue(&cluster, [(&second, "running"), (&first, "queued")]);
    second.order(&cluster, "resume", json!({ "settings": { "priority": "low" } }));
    await_queue(&cluster, [(&first, "running"), (&second, "queued")]);
}
