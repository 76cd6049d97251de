//! What an operator is shown of machines that have died, and how they are written off.

use std::process::Output;

use serde_json::Value;

use crate::job::{Job, settings};
use crate::rig::{Cluster, eventually};

fn client(cluster: &Cluster, subcommand: &str, arguments: &[&str]) -> Output {
    let url = format!("https://{}", cluster.api.addresses[0]);
    cluster.command(subcommand).args(arguments).args(["--cluster", &url]).output().unwrap()
}

/// Waits until so many machines are shown, so many of them as down, and so many are awaited.
fn await_counts(cluster: &Cluster, expected: [usize; 3]) -> Value {
    eventually(&format!("the counts {expected:?}"), || {
        let status: Value = serde_json::from_slice(&client(cluster, "cluster", &["--json"]).stdout).ok()?;
        let machines = status["machines"].as_array()?;
        let down = machines.iter().filter(|it| it["health"] == "down").count();
        ([machines.len(), down, status["awaited"].as_array()?.len()] == expected).then_some(status)
    })
}

fn cut_the_power(cluster: &mut Cluster) {
    cluster.running().into_iter().for_each(|machine| cluster.kill(machine));
    (0..3).for_each(|machine| cluster.boot(machine));
}

#[test]
fn dead_machines_are_shown_and_awaited_until_one_command_retires_them_for_good() {
    let mut cluster = Cluster::start(3);
    for guest in 3..5 {
        cluster.add_address();
        cluster.boot(guest);
    }
    await_counts(&cluster, [5, 0, 0]);
    Job::submit(&cluster, &["phold.end=100000"], &tidewarp_checkpoint::Settings { copies: 5, ..settings() })
        .finish(&cluster);
    for wrong in [&*cluster.api.addresses[3], "nowhere"] {
        assert_eq!(client(&cluster, "retire", &[wrong]).status.code(), Some(2), "{wrong}");
    }

    cut_the_power(&mut cluster);
    eventually("a run that is short of copies", || {
        let status = await_counts(&cluster, [5, 2, 2]);
        let has_room = status["machines"][0]["report"]["disk"]["bytes"].as_u64() > Some(0);
        (has_room && status["copies"]["worst"][0]["copies"] == 3).then_some(())
    });
    let text = String::from_utf8(client(&cluster, "cluster", &[]).stdout).unwrap();
    assert!(text.contains("2 down") && text.contains("3 of 5") && text.contains("Awaited: "), "{text}");

    let retired = client(&cluster, "retire", &["--all-down"]);
    assert!(retired.status.success(), "{retired:?}");
    cut_the_power(&mut cluster);
    await_counts(&cluster, [3, 0, 0]);
}
