//! Which run is the newest, when they were submitted under different records.

use std::fs;
use std::process::Output;

use crate::job::{Job, on_every_machine};
use crate::rig::{Cluster, eventually};
use crate::salvaging::{after_a_power_cut, assert_salvages, finished};

/// The only disk with the older run is away while a new record takes the later, whose id this returns.
fn with_an_older_run_found_late() -> (Cluster, String) {
    let mut cluster = Cluster::start(3);
    finished(&cluster, &[]);
    cluster.kill_together(0..3);
    (1..3).for_each(|machine| fs::remove_dir_all(cluster.data(machine)).unwrap());
    (1..3).for_each(|machine| cluster.boot(machine));
    let later = finished(&cluster, &["seed=6"]);
    cluster.boot(0);
    both_runs(&cluster);
    (cluster, later)
}

fn both_runs(cluster: &Cluster) -> Vec<String> {
    eventually("both runs", || {
        let listed = cluster.api.json(1, "/runs")?;
        let finished = listed.as_array()?.iter().filter(|run| run["state"] == "finished");
        let runs = Vec::from_iter(finished.filter_map(|run| Some(run["run"].as_str()?.to_owned())));
        (runs.len() == 2).then_some(runs)
    })
}

fn status(cluster: &Cluster) -> Output {
    cluster.command("status").args(["--cluster", &cluster.api.addresses[1]]).output().unwrap()
}

#[test]
fn status_does_not_take_an_older_run_that_was_found_late() {
    let (mut cluster, later) = with_an_older_run_found_late();
    let has_later = |said: &[u8]| String::from_utf8_lossy(said).contains(&later);
    let said = status(&cluster);
    assert!(has_later(&said.stdout), "{said:?}");

    cluster.kill_together(0..3);
    let cluster = cluster.booted();
    both_runs(&cluster);
    let said = status(&cluster);
    assert!(has_later(&said.stdout), "{said:?}");
}

#[test]
fn runs_are_listed_oldest_first() {
    let (cluster, later) = with_an_older_run_found_late();
    assert!(both_runs(&cluster)[1] == later, "the older run is listed last");
}

#[test]
fn the_order_outlasts_further_records_though_the_later_run_had_a_lower_epoch() {
    let mut cluster = Cluster::start(3);
    let on_every_disk =
        |_| Job::submit(&cluster, &[], &on_every_machine()).finish(&cluster).run().to_string();
    let mut runs = Vec::from_iter((0..4).map(on_every_disk));
    cluster.kill_together(0..3);
    (1..3).for_each(|machine| fs::remove_dir_all(cluster.data(machine)).unwrap());
    (1..3).for_each(|machine| cluster.boot(machine));
    runs.push(finished(&cluster, &["seed=6"]));
    let manifests_on = |cluster: &Cluster, machine| {
        let names =
            fs::read_dir(cluster.data(machine).join("saved")).unwrap().map(|it| it.unwrap().file_name());
        Vec::from_iter(
            names.filter_map(|name| name.into_string().ok()).filter(|name| name.ends_with(".manifest")),
        )
    };
    cluster.boot(0);
    eventually("the older runs to be saved again", || {
        let names = manifests_on(&cluster, 1);
        runs.iter().all(|run| names.iter().any(|name| name.starts_with(run))).then_some(())
    });
    let cluster = after_a_power_cut(after_a_power_cut(cluster));
    let listed = eventually("the list", || cluster.api.json(1, "/runs").filter(|it| it[4].is_object()));
    assert_eq!(Vec::from_iter(listed.as_array().unwrap().iter().map(|it| it["run"].as_str().unwrap())), runs);
    let said = status(&cluster);
    assert!(String::from_utf8_lossy(&said.stdout).contains(&runs[4]), "{said:?}");
    assert_salvages(cluster, &runs[4]);
}
