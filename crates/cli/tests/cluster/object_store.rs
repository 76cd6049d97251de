//! Agents that keep their pieces in an object store. `scripts/test.sh s3` runs this against an S3 server.

use std::fs;

use crate::job::{Job, settings};
use crate::rig::Cluster;

#[test]
fn a_run_outlives_every_machine_and_its_disk_and_can_be_salvaged_from_the_store() {
    let mut cluster = Cluster::new(3).debugged();
    let on_this_machine = format!("file://{}", cluster.path("store").display());
    let url = std::env::var("TIDEWARP_TEST_STORE").unwrap_or(on_this_machine);
    cluster.store = Some(url.clone());
    let mut cluster = cluster.booted();
    let (mut job, hold) = Job::held(&cluster, &settings());
    for machine in 0..3 {
        cluster.kill(machine);
    }
    for machine in 0..3 {
        assert!(!cluster.data(machine).join("saved").exists(), "pieces were kept on a disk");
        // etcd may take a moment to die with its agent, and write meanwhile.
        fs::rename(cluster.data(machine), cluster.path(&format!("lost-{machine}"))).unwrap();
    }
    let mut cluster = cluster.booted();
    job.finish_recovered(&cluster, &hold);

    (0..3).for_each(|machine| cluster.kill(machine));
    let out = cluster.path("salvaged");
    let salvage = cluster.command("salvage").arg(&url).arg("--out").arg(&out).output().unwrap();
    assert!(salvage.status.success(), "{salvage:?}");
    let summary = tidewarp_results::Folder::at(&out).summary().unwrap().unwrap();
    assert_eq!(summary.state, tidewarp_results::State::Finished);
    let verify = cluster.command("verify").arg(&out).output().unwrap();
    assert!(verify.status.success(), "{verify:?}");
}

#[test]
fn an_agent_removes_what_its_last_life_left_half_written_in_a_folder() {
    let mut cluster = Cluster::only_operators_etcd(1);
    cluster.store = Some(format!("file://{}", cluster.path("store").display()));
    let [own, neighbours] = [0, 1].map(|machine| {
        let folder = cluster.path("store").join(&cluster.api.addresses[machine]);
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join("tombstones#1"), "half").unwrap();
        folder.join("tombstones#1")
    });
    let _cluster = cluster.booted();
    assert!(!own.exists() && neighbours.exists());
}
