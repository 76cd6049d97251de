//! Agents remember how fast their machines are.

use std::fs;

use serde_json::{Value, json};

use crate::job::{Job, on_every_machine};
use crate::rig::{Cluster, eventually};

fn remembered(cluster: &Cluster, machine: usize) -> Option<Value> {
    serde_json::from_slice(&fs::read(cluster.data(machine).join("speed.json")).ok()?).ok()
}

#[test]
fn a_speed_outlasts_its_agent_changes_no_result_and_is_corrected_by_runs() {
    let mut cluster = Cluster::only_operators_etcd(3);
    let wrong = [1e9, 1e-9].map(|speed| json!({"of_a_core": speed, "seconds": 2.0}));
    for (machine, text) in [wrong[0].to_string(), wrong[1].to_string(), "{\"of_a".into()].iter().enumerate() {
        fs::create_dir_all(cluster.data(machine)).unwrap();
        fs::write(cluster.data(machine).join("speed.json"), text).unwrap();
    }
    cluster = cluster.booted();
    let timed = eventually("a new machine to time itself", || remembered(&cluster, 2));
    assert!(timed["seconds"].as_f64() > Some(0.0));
    // If other programs fill its cores, it takes a share of what it remembers.
    let crowded = json!({"of_a_core": 0.35e9, "seconds": 4.0});
    let kept = eventually("the file to be whole", || remembered(&cluster, 0));
    assert!(kept == wrong[0] || kept == crowded, "{kept}");

    let speed = |machine| remembered(&cluster, machine)?["of_a_core"].as_f64();
    eventually("the speeds to come together", || {
        Job::submit(&cluster, &["phold.work_ns=100000"], &on_every_machine()).finish(&cluster);
        (speed(0)? < 16.0 * speed(1)?).then_some(())
    });
}
