//! Disks that come back empty, old or corrupt, that fill up, and that are lost.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, Signal, prlimit};
use tidewarp_checkpoint::{Manifest, Outcome, PieceStore, Settings};
use tidewarp_node::RealDisk;

use crate::job::{Job, settings};
use crate::rig::{Cluster, eventually};

fn saved_files(data: &Path) -> Vec<PathBuf> {
    fs::read_dir(data.join("saved")).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn corrupt(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    match bytes.len() {
        length if length % 2 == 0 => bytes.truncate(length / 2),
        length => bytes[length / 2] ^= 1,
    }
    fs::write(file, bytes).unwrap();
}

fn holds_everything(cluster: &Cluster, machine: usize, manifest: &Manifest) -> bool {
    let disk = RealDisk::inside(cluster.data(machine));
    manifest.pieces().all(|held| PieceStore(&disk).piece(held.id).is_ok())
}

/// With three copies on three machines the run cannot go on until the victim is back and has caught up.
fn comes_back(spoil: impl FnOnce(&Path, &Path)) {
    let mut cluster = Cluster::start(3);
    let (mut job, first) = Job::held(&cluster, &Settings { copies: 3, ..settings() });
    let victim = cluster.follower();
    let (data, backup) = (cluster.data(victim), cluster.path("backup"));
    cluster.signal_machine(victim, Signal::STOP);
    let copied = std::process::Command::new("cp").arg("-r").args([&data, &backup]).status();
    assert!(copied.unwrap().success());
    cluster.signal_machine(victim, Signal::CONT);
    first.release();

    let second = job.hold_after(&cluster, job.manifest(&cluster).gvt);
    cluster.kill(victim);
    spoil(&data, &backup);
    assert!(!holds_everything(&cluster, victim, &second.manifest));
    cluster.boot(victim);
    let status = eventually("its first answer", || cluster.api.json(victim, &job.path));
    assert!(status["published_gvt"].as_u64().unwrap() >= second.manifest.gvt);
    let manifest = job.finish_recovered(&cluster, &second);
    assert!(holds_everything(&cluster, victim, &manifest));
}

#[test]
fn a_machine_comes_back_with_an_empty_disk() {
    comes_back(|data, _| fs::remove_dir_all(data).unwrap());
}

#[test]
fn a_machine_comes_back_with_an_old_disk() {
    comes_back(|data, backup| {
        fs::remove_dir_all(data).unwrap();
        fs::rename(backup, data).unwrap();
    });
}

#[test]
fn a_machine_comes_back_with_every_file_corrupt() {
    comes_back(|data, _| saved_files(data).iter().for_each(|file| corrupt(file)));
}

#[test]
fn a_part_that_rots_after_the_run_is_served_from_its_other_copy_and_repaired() {
    let cluster = Cluster::start(3);
    let job = &mut Job::submit(&cluster, &[], &settings());
    let held = &job.finish(&cluster).parts[0][0].piece;
    let machine = cluster.api.machine_at(&held.holders[0]);
    corrupt(&cluster.data(machine).join("saved").join(held.id.to_string()));
    assert!(
        held.id
            .matches(&eventually("the part", || cluster.api.get(machine, &format!("/pieces/{}", held.id))))
    );
    let is_intact =
        |&machine: &usize| PieceStore(&RealDisk::inside(cluster.data(machine))).piece(held.id).is_ok();
    eventually("a second intact copy", || ((0..3).filter(is_intact).count() >= 2).then_some(()));
}

#[test]
fn a_full_disk_takes_its_machine_out() {
    let cluster = Cluster::start(3);
    let (mut job, hold) = Job::held(&cluster, &settings());
    // Unlike a small file system, a limit on file sizes needs no privilege. Writes fail just the same.
    let no_room = Rlimit { current: Some(0), maximum: Some(0) };
    prlimit(Some(cluster.agent_pid(cluster.follower())), Resource::Fsize, no_room).unwrap();
    hold.release();
    assert_eq!(job.finish_recovered(&cluster, &hold).statistics.machines, 2);
    assert!((0..3).all(|machine| cluster.api.get(machine, "/agent").is_some()), "an agent died of it");
}

#[test]
fn losing_every_holder_of_a_piece_stops_the_run_until_it_is_recomputed() {
    let mut cluster = Cluster::start(5);
    let (mut job, hold) = Job::held(&cluster, &Settings { patience: Duration::from_secs(2), ..settings() });
    let lost = &hold.manifest.parts[0][0].piece;
    for holder in &lost.holders {
        cluster.kill(cluster.api.machine_at(holder));
    }
    let Outcome::Stopped { reason } = job.wait_for_end(&cluster).outcome else { panic!("it went on") };
    let reason = reason.to_string();
    assert!(lost.holders.iter().all(|holder| reason.contains(&**holder)), "{reason}");
    let survivor = &cluster.api.addresses[cluster.running()[0]];
    let follower = cluster.command("follow").arg(format!("https://{survivor}{}", job.path)).output().unwrap();
    let complaint = String::from_utf8_lossy(&follower.stderr);
    assert_eq!(follower.status.code(), Some(3), "{complaint}");
    assert!(lost.holders.iter().all(|holder| complaint.contains(&**holder)), "{complaint}");
    assert!(complaint.contains(&format!("{}-", lost.id.history.run)), "no piece is named in: {complaint}");

    job.order(&cluster, "resume", serde_json::json!({ "recompute": true, "settings": settings() }));
    job.finish_recovered(&cluster, &hold);
}
