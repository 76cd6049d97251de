//! Which of several runs `salvage` takes from a cluster's disks.

use std::fs;

use reqwest::Method;
use serde_json::Value;

use crate::job::{Job, command, settings};
use crate::rig::{Cluster, eventually};

pub fn finished(cluster: &Cluster, overrides: &[&str]) -> String {
    let mut job = Job::submit(cluster, overrides, &settings());
    job.finish(cluster).run().to_string()
}

/// Waits until a new record lists the runs.
pub fn after_a_power_cut(mut cluster: Cluster) -> Cluster {
    cluster.kill_together(0..3);
    let cluster = cluster.booted();
    eventually("the new record to list the runs", || cluster.api.json(0, "/runs"));
    cluster
}

pub fn assert_salvages(mut cluster: Cluster, run: &str) {
    cluster.running().into_iter().for_each(|machine| cluster.kill(machine));
    let disks = (0..3).map(|machine| cluster.data(machine));
    let salvage =
        cluster.command("salvage").args(disks).arg("--out").arg(cluster.path("out")).output().unwrap();
    assert!(
        String::from_utf8_lossy(&salvage.stdout).contains(&format!("checkpoint of run {run}")),
        "{salvage:?}"
    );
}

#[test]
fn it_is_not_an_older_run_that_was_repaired_since() {
    let cluster = Cluster::start(3);
    let (older, later) = (finished(&cluster, &[]), finished(&cluster, &["seed=6"]));
    let files = || fs::read_dir(cluster.data(0).join("saved")).unwrap().map(|file| file.unwrap().path());
    let manifests_of = |run: &str| {
        let prefix = format!("/{run}-");
        files().filter(move |file| {
            file.extension() == Some("manifest".as_ref()) && file.to_string_lossy().contains(&prefix)
        })
    };
    let before: Vec<_> = manifests_of(&older).collect();
    before.iter().for_each(|manifest| fs::remove_file(manifest).unwrap());
    eventually("a repair", || manifests_of(&older).find(|manifest| !before.contains(manifest)));
    assert_salvages(cluster, &later);
}

#[test]
fn a_later_run_that_only_the_catalogs_show_is_named() {
    let mut cluster = Cluster::start(3);
    let (_, later) = (finished(&cluster, &[]), finished(&cluster, &["seed=6"]));
    cluster.kill_together(0..3);
    let disks = (0..3).map(|machine| cluster.data(machine));
    let files = disks.clone().flat_map(|it| fs::read_dir(it.join("saved")).unwrap()).map(Result::unwrap);
    files
        .filter(|it| it.file_name().to_string_lossy().starts_with(&later))
        .for_each(|it| fs::remove_file(it.path()).unwrap());
    let salvage =
        cluster.command("salvage").args(disks).arg("--out").arg(cluster.path("out")).output().unwrap();
    assert!(
        salvage.status.code() == Some(3) && String::from_utf8_lossy(&salvage.stderr).contains(&later),
        "{salvage:?}"
    );
}

/// Its label files read the region's cordon from an earlier run.
#[test]
fn a_projects_loading_in_a_region_is_salvaged() {
    let mut cluster = Cluster::start(2);
    let run = |cluster: &Cluster, line: &str| {
        let (command, words) = line.split_once(' ').unwrap();
        let output =
            cluster.command(command).args(words.split(' ')).current_dir(cluster.path("")).output().unwrap();
        assert!(
            output.status.success() && !String::from_utf8_lossy(&output.stderr).contains("panicked"),
            "{output:?}"
        );
    };
    run(&cluster, "example town");
    run(&cluster, "assign town/scenario.toml --out study --iterations 1 --sequential");
    let options = format!(
        "--seeds 2 --iterations 1 --keep-iterations --region 2 --cluster https://{}",
        cluster.api.addresses[0]
    );
    run(&cluster, &format!("compare study --project town/project.toml --out bridge {options}"));
    cluster.kill_together(0..2);
    let record: Value =
        serde_json::from_slice(&fs::read(cluster.path("bridge/chain-record.json")).unwrap()).unwrap();
    let is_wanted = |name: &str| name.contains("-project-0") && name.ends_with("-loading");
    let loading =
        record["runs"].as_array().unwrap().iter().find(|it| is_wanted(it["name"].as_str().unwrap()));
    let (id, disks) =
        (loading.unwrap()["id"].as_str().unwrap(), [0, 1].map(|it| cluster.data(it).display().to_string()));
    run(&cluster, &format!("salvage {} --run {id} --out out", disks.join(" ")));
}

#[test]
fn it_is_the_last_run_after_any_number_of_power_cuts() {
    let (mut cluster, mut last) = (Cluster::start(3), String::new());
    for seed in ["seed=1", "seed=2", "seed=3"] {
        last = finished(&cluster, &[seed]);
        cluster = after_a_power_cut(cluster);
    }
    assert_salvages(cluster, &last);
}

#[test]
fn it_is_not_a_run_whose_deletion_one_disk_missed() {
    let mut cluster = Cluster::start(3);
    let (kept, deleted) = (finished(&cluster, &[]), finished(&cluster, &["seed=6"]));
    cluster.kill(2);
    command(&cluster, Method::DELETE, &format!("/runs/{deleted}"), Vec::new());
    assert_salvages(cluster, &kept);
}

/// With the run that was kept. The third disk missed the deletion of a later one. No agent has started yet.
fn under_other_hosts(hosts: usize) -> (Cluster, String) {
    let mut cluster = Cluster::start(3);
    let (kept, deleted) = (finished(&cluster, &[]), finished(&cluster, &["seed=6"]));
    cluster.kill(2);
    command(&cluster, Method::DELETE, &format!("/runs/{deleted}"), Vec::new());
    (0..2).for_each(|machine| cluster.kill(machine));

    let after = cluster.beside(hosts);
    for machine in 0..3 {
        fs::create_dir_all(after.data(machine)).unwrap();
        fs::rename(cluster.data(machine).join("saved"), after.data(machine).join("saved")).unwrap();
    }
    (after, kept)
}

#[test]
fn it_is_not_a_deleted_run_after_the_hosts_have_changed() {
    let (after, kept) = under_other_hosts(2);
    assert_salvages(after.booted(), &kept);
}

#[test]
fn it_is_not_a_deleted_run_while_one_of_the_new_hosts_is_down() {
    let (mut after, kept) = under_other_hosts(3);
    (1..3).for_each(|machine| after.boot(machine));
    (1..3).for_each(|machine| after.wait_until_healthy(machine));
    assert_salvages(after, &kept);
}

/// The disk that knows the highest epoch is away while a new record takes the last run.
#[test]
fn it_is_not_an_older_run_whose_epoch_had_a_higher_number() {
    let mut cluster = Cluster::start(3);
    (0..5).for_each(|seed| drop(finished(&cluster, &[&format!("seed={seed}")])));
    (0..3).for_each(|machine| cluster.kill(machine));
    (1..3).for_each(|machine| fs::remove_dir_all(cluster.data(machine)).unwrap());
    (1..3).for_each(|machine| cluster.boot(machine));
    let last = finished(&cluster, &["seed=6"]);
    let disks = (0..3).map(|machine| cluster.data(machine));
    let salvage =
        cluster.command("salvage").args(disks).arg("--out").arg(cluster.path("early")).output().unwrap();
    assert!(
        String::from_utf8_lossy(&salvage.stdout).contains(&format!("checkpoint of run {last}")),
        "{salvage:?}"
    );

    cluster.boot(0);
    let manifests = || {
        let files =
            fs::read_dir(cluster.data(1).join("saved")).unwrap().map(|file| file.unwrap().file_name());
        Vec::from_iter(files.filter_map(|name| Some(name.to_str()?.strip_suffix(".manifest")?.to_owned())))
    };
    eventually("a repair", || manifests().into_iter().find(|name| !name.starts_with(&last)));
    assert_salvages(cluster, &last);
}

#[test]
fn each_run_of_a_study_can_be_salvaged_and_the_last_verified() {
    let mut cluster = Cluster::start(2);
    let succeeds = |cluster: &Cluster, line: &str| {
        let (verb, words) = line.split_once(' ').unwrap();
        let output =
            cluster.command(verb).args(words.split(' ')).current_dir(cluster.path("")).output().unwrap();
        assert!(output.status.success(), "{line}: {output:?}");
    };
    succeeds(&cluster, "example demo");
    let url = format!("https://{}", cluster.api.addresses[0]);
    succeeds(
        &cluster,
        &format!("assign demo/scenario.toml --iterations 2 --no-report --out out --cluster {url}"),
    );
    let runs = eventually("the list", || cluster.api.json(0, "/runs"));
    cluster.kill_together(0..2);
    for run in runs.as_array().unwrap().iter().map(|it| it["run"].as_str().unwrap()) {
        succeeds(&cluster, &format!("salvage data-0 data-1 --run {run} --out {run}"));
    }
    for line in ["salvage data-0 data-1 --out last", "verify last", "report last"] {
        succeeds(&cluster, line);
    }
}
