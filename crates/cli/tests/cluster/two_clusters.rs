//! Clusters that have the same credentials, and machines and disks that go from one to the other.

use std::fs;
use std::process::Command;
use std::time::Duration;

use reqwest::{Method, StatusCode};
use rustix::process::{Resource, getrlimit, prlimit};
use serde_json::Value;
use tidewarp_api::{CLUSTER_HEADER, INCOMPLETE_HEADER};
use tidewarp_checkpoint::{EpochId, Lineage, PieceStore, RunId, Settings, Tombstone};
use tidewarp_node::RealDisk;

use crate::job::{Job, command, on_every_machine, settings, submission};
use crate::rig::{Cluster, PROGRAM, eventually};

const RUN: &str = "/runs/00000000000000aa";
const OTHER: &str = "/runs/00000000000000bb";

fn finish(cluster: &Cluster, run: &str) {
    finish_with(cluster, run, submission(&[], &settings()));
}

fn finish_with(cluster: &Cluster, run: &str, submission: Vec<u8>) {
    command(cluster, Method::PUT, run, submission);
    eventually("the run's end", || cluster.api.json(0, run).filter(|status| status["state"] == "finished"));
}

fn status_of(cluster: &Cluster, run: &str) -> StatusCode {
    let ask = || Some(cluster.api.request(Method::GET, 0, run).send().ok()?.status());
    eventually("an answer", || ask().filter(|&status| status != StatusCode::SERVICE_UNAVAILABLE))
}

fn has_file(cluster: &Cluster, machine: usize, start: &str) -> bool {
    let mut files = fs::read_dir(cluster.data(machine).join("saved")).into_iter().flatten();
    files.any(|file| file.unwrap().file_name().to_string_lossy().starts_with(start))
}

fn delete(cluster: &Cluster, run: &str) {
    command(cluster, Method::DELETE, run, Vec::new());
    let has_all = || cluster.running().into_iter().all(|machine| has_file(cluster, machine, "tombstones"));
    eventually("the tombstone to spread", || has_all().then_some(()));
}

fn move_disk((from, machine): (&Cluster, usize), (to, place): (&Cluster, usize)) {
    fs::create_dir_all(to.data(place)).unwrap();
    fs::remove_dir_all(to.data(place).join("saved")).ok();
    fs::rename(from.data(machine).join("saved"), to.data(place).join("saved")).unwrap();
}

#[test]
fn a_machine_that_has_gone_to_another_cluster_counts_as_down() {
    let mut first = Cluster::new(3);
    let mut second = first.beside(2);
    // It runs the second's only member of etcd.
    second.api.addresses[0] = first.api.addresses[2].clone();
    let second = second.booted();
    finish(&second, RUN);

    first.boot(0);
    std::thread::sleep(Duration::from_secs(3));
    assert!(first.agent(0)["coordinator"].is_null(), "it read the other cluster's record");
    first.boot(1);
    assert_eq!(Job::submit(&first, &[], &settings()).finish(&first).statistics.machines, 2);
    assert_eq!(eventually("the list", || first.api.json(0, "/runs")).as_array().unwrap().len(), 1);
    assert_eq!(eventually("the list", || second.api.json(0, "/runs")).as_array().unwrap().len(), 1);

    let ask = |machine| first.api.request(Method::GET, machine, "/agent");
    let own = eventually("an answer", || ask(0).send().ok()).headers()[CLUSTER_HEADER].clone();
    let answer = eventually("an answer", || ask(2).header(CLUSTER_HEADER, &own).send().ok());
    assert!(answer.text().unwrap().contains("another cluster"));
}

#[test]
fn a_disk_from_another_cluster_deletes_nothing_and_finds_its_tombstones_again_at_home() {
    let mut first = Cluster::start(2);
    let mut second = first.beside(2).booted();
    [&first, &second].iter().for_each(|cluster| finish(cluster, RUN));
    delete(&second, RUN);
    (0..2).for_each(|machine| second.kill(machine));

    move_disk((&second, 1), (&first, 2));
    first.boot(2);
    first.wait_until_healthy(2);
    eventually("a run on all three", || {
        (Job::submit(&first, &[], &settings()).finish(&first).statistics.machines == 3).then_some(())
    });
    assert_eq!(status_of(&first, RUN), StatusCode::OK);

    first.kill(2);
    move_disk((&first, 2), (&second, 0));
    // Of its two disks, only the one that has been away is left.
    let second = second.booted();
    let submit = || second.api.request(Method::PUT, 0, RUN).body(submission(&[], &settings())).send().ok();
    let answer =
        eventually("an answer", || submit().filter(|it| it.status() != StatusCode::SERVICE_UNAVAILABLE));
    assert_eq!(answer.status(), StatusCode::CONFLICT);
}

#[test]
fn under_other_hosts_the_disks_keep_their_runs_and_one_that_missed_a_deletion_does_not_undo_it() {
    const KEPT: &str = "/runs/00000000000000bb";
    let mut before = Cluster::start(3);
    [RUN, KEPT].iter().for_each(|run| finish(&before, run));
    before.kill(2);
    assert!(has_file(&before, 2, &RUN["/runs/".len()..]));
    delete(&before, RUN);
    (0..2).for_each(|machine| before.kill(machine));

    let after = before.beside(3);
    (0..3).for_each(|machine| move_disk((&before, machine), (&after, machine)));
    let after = after.booted();
    assert_eq!(status_of(&after, KEPT), StatusCode::OK);
    assert!(status_of(&after, RUN).is_client_error());
}

#[test]
fn under_other_hosts_a_deletion_holds_however_late_the_disk_comes_that_knows_of_it() {
    let mut before = Cluster::start(3);
    finish(&before, RUN);
    before.kill(2);
    delete(&before, RUN);
    (0..2).for_each(|machine| before.kill(machine));

    let mut after = before.beside(3);
    [0, 2].into_iter().for_each(|machine| move_disk((&before, machine), (&after, machine)));
    (1..3).for_each(|machine| after.boot(machine));
    let is_listed = |cluster: &Cluster| Some(!cluster.api.json(1, "/runs")?.as_array()?.is_empty());
    assert_lists_nothing_yet(&after);
    after.boot(0);
    eventually("its files to go", || (!has_file(&after, 2, &RUN["/runs/".len()..])).then_some(()));
    eventually("an empty list", || is_listed(&after).filter(|&is_listed| !is_listed));
}

#[test]
fn disks_that_come_from_another_cluster_one_at_a_time_delete_nothing() {
    let mut first = Cluster::start(3);
    let mut second = first.beside(2).booted();
    [&first, &second].iter().for_each(|cluster| finish(cluster, RUN));
    delete(&second, RUN);
    (0..2).for_each(|machine| second.kill(machine));
    for machine in 0..2 {
        first.kill(1 + machine);
        move_disk((&second, machine), (&first, 1 + machine));
        first.boot(1 + machine);
        first.wait_until_healthy(1 + machine);
        eventually("a verdict", || (!has_file(&first, 1 + machine, "came-from")).then_some(()));
        assert!(!has_file(&first, 1 + machine, "heir-of"));
    }
    assert!(!has_file(&first, 0, "tombstones"));
}

#[test]
fn disks_that_come_back_together_do_not_bring_the_deletion_of_a_run_that_stayed_at_home() {
    let mut first = Cluster::start(3);
    finish(&first, RUN);
    (0..3).for_each(|machine| first.kill(machine));
    let second = first.beside(2);
    (0..2).for_each(|machine| move_disk((&first, 1 + machine), (&second, machine)));
    let mut second = second.booted();
    assert_eq!(status_of(&second, RUN), StatusCode::OK);
    delete(&second, RUN);
    (0..2).for_each(|machine| second.kill(machine));

    (0..2).for_each(|machine| move_disk((&second, machine), (&first, 1 + machine)));
    let first = first.booted();
    eventually("a verdict", || (1..3).all(|machine| !has_file(&first, machine, "came-from")).then_some(()));
    assert!((1..3).all(|machine| !has_file(&first, machine, "heir-of")));
    assert!(has_file(&first, 0, &RUN["/runs/".len()..]));
}

/// Until it has said which cluster it came from for the last time.
fn await_verdict(cluster: &mut Cluster, machine: usize) {
    cluster.wait_until_healthy(machine);
    eventually("a verdict", || (!has_file(cluster, machine, "came-from")).then_some(()));
}

fn as_an_earlier_build_left_it(cluster: &Cluster, machine: usize) {
    for file in fs::read_dir(cluster.data(machine).join("saved")).unwrap().flatten() {
        if file.file_name().to_string_lossy().starts_with("cluster-") {
            fs::remove_file(file.path()).unwrap();
        }
    }
}

/// Starts a disk as a guest, and demands that its tombstones stay where they are.
fn assert_guest_deletes_nothing(cluster: &mut Cluster, guest: usize) {
    cluster.boot(guest);
    await_verdict(cluster, guest);
    assert!(has_file(cluster, guest, "once-in"), "it brought its deletions");
    assert_eq!(status_of(cluster, RUN), StatusCode::OK);
}

#[test]
fn a_cluster_that_began_with_anothers_disks_does_not_take_its_later_deletions() {
    let mut first = Cluster::start(4);
    finish(&first, RUN);
    (0..4).for_each(|machine| first.kill(machine));
    let second = first.beside(2);
    for machine in 0..2 {
        let (from, to) = (first.data(machine).join("saved"), second.data(machine).join("saved"));
        fs::create_dir_all(&to).unwrap();
        for file in fs::read_dir(from).unwrap().flatten() {
            fs::copy(file.path(), to.join(file.file_name())).unwrap();
        }
    }
    let mut second = second.booted();
    (0..2).for_each(|machine| await_verdict(&mut second, machine));

    let mut first = first.booted();
    delete(&first, RUN);
    first.kill(3);
    move_disk((&first, 3), (&second, 2));
    assert_guest_deletes_nothing(&mut second, 2);
}

#[test]
fn a_disk_that_comes_back_keeps_the_run_that_was_deleted_as_a_stray_while_it_was_down() {
    let mut first = Cluster::start(3);
    finish(&first, RUN);
    (0..3).for_each(|machine| first.kill(machine));
    let second = first.beside(3);
    (1..3).for_each(|machine| move_disk((&first, machine), (&second, machine)));
    let mut second = second.booted();
    assert_eq!(status_of(&second, RUN), StatusCode::OK);
    second.kill(2);
    delete(&second, RUN);
    (0..2).for_each(|machine| second.kill(machine));

    (1..3).for_each(|machine| move_disk((&second, machine), (&first, machine)));
    fs::remove_dir_all(first.data(0).join("saved")).unwrap();
    assert!(has_file(&first, 2, &RUN["/runs/".len()..]));
    let first = first.booted();
    assert!(has_file(&first, 2, &RUN["/runs/".len()..]), "its last files are gone");
}

#[test]
fn an_earlier_builds_disks_keep_their_deletions_at_home_and_bring_none_elsewhere() {
    let mut first = Cluster::start(2);
    let mut second = first.beside(3).booted();
    [&first, &second].iter().for_each(|cluster| finish(cluster, RUN));
    second.kill(2);
    delete(&second, RUN);
    (0..2).for_each(|machine| [&mut first, &mut second].into_iter().for_each(|it| it.kill(machine)));
    (0..2).for_each(|machine| as_an_earlier_build_left_it(&first, machine));
    (0..3).for_each(|machine| as_an_earlier_build_left_it(&second, machine));

    let mut first = first.booted();
    (0..2).for_each(|machine| await_verdict(&mut first, machine));
    move_disk((&second, 1), (&first, 2));
    assert_guest_deletes_nothing(&mut first, 2);

    let second = second.booted();
    eventually("its files to go", || (!has_file(&second, 2, &RUN["/runs/".len()..])).then_some(()));
    eventually("the tombstone to spread", || has_file(&second, 1, "tombstones").then_some(()));
    assert!(status_of(&second, RUN).is_client_error());
}

#[test]
fn a_stray_among_the_first_hosts_in_an_upgrade_deletes_nothing() {
    let mut first = Cluster::start(3);
    let mut second = first.beside(2).booted();
    [&first, &second].iter().for_each(|cluster| finish(cluster, RUN));
    delete(&second, RUN);
    (0..2).for_each(|machine| second.kill(machine));
    (0..3).for_each(|machine| first.kill(machine));
    move_disk((&second, 1), (&first, 2));
    (0..3).for_each(|machine| as_an_earlier_build_left_it(&first, machine));

    [2, 0].into_iter().for_each(|machine| first.boot(machine));
    first.wait_until_healthy(0);
    first.boot(1);
    (0..3).for_each(|machine| await_verdict(&mut first, machine));
    assert!(has_file(&first, 2, "once-in"), "it brought its deletions");
    assert_eq!(status_of(&first, RUN), StatusCode::OK);
}

/// The earlier build goes on working until most hosts have the later one, and so may delete a run after the first have left it.
#[test]
fn a_host_that_is_upgraded_late_brings_what_was_deleted_meanwhile() {
    let mut cluster = Cluster::start(3);
    finish(&cluster, RUN);
    (0..3).for_each(|machine| cluster.kill(machine));
    let deleted = [Tombstone { run: RUN["/runs/".len()..].parse().unwrap(), copies: 1 }];
    PieceStore(&RealDisk::inside(cluster.data(2))).keep_tombstones(&deleted.into_iter().collect()).unwrap();
    (0..3).for_each(|machine| as_an_earlier_build_left_it(&cluster, machine));

    (0..2).for_each(|machine| cluster.boot(machine));
    (0..2).for_each(|machine| await_verdict(&mut cluster, machine));
    cluster.boot(2);
    eventually("its files to go", || (!has_file(&cluster, 0, &RUN["/runs/".len()..])).then_some(()));
}

/// A limit on the size of files stands for a full disk, since it needs no privilege.
fn boot_with_a_full_disk(cluster: &mut Cluster, machine: usize) {
    let script = cluster.path("full-disk");
    let text = format!("#!/bin/sh\ntrap '' XFSZ\nulimit -S -f 0\nexec {PROGRAM} \"$@\"\n");
    // A file that this process had written could still be open in another test's child, and so refuse to run.
    let write = Command::new("sh")
        .args(["-c", "printf %s \"$0\" > \"$1\" && chmod +x \"$1\"", &text])
        .arg(&script)
        .status();
    assert!(write.unwrap().success());
    cluster.boot_program(machine, &script);
    cluster.wait_until_healthy(machine);
}

#[test]
fn a_stray_that_was_full_at_its_first_start_deletes_nothing_at_its_next() {
    let mut cluster = Cluster::with_operators_etcd(2);
    finish(&cluster, RUN);
    let stray = RealDisk::inside(cluster.data(2));
    PieceStore(&stray).keep_epoch(EpochId { number: 1, lineage: Lineage(7) }).unwrap();
    let deleted = [Tombstone { run: RUN["/runs/".len()..].parse().unwrap(), copies: 1 }];
    PieceStore(&stray).keep_tombstones_as_names(&deleted.into_iter().collect()).unwrap();

    boot_with_a_full_disk(&mut cluster, 2);
    prlimit(Some(cluster.agent_pid(2)), Resource::Fsize, getrlimit(Resource::Fsize)).unwrap();
    eventually("a run on all three", || {
        (Job::submit(&cluster, &[], &settings()).finish(&cluster).statistics.machines == 3).then_some(())
    });
    cluster.kill(2);
    assert_guest_deletes_nothing(&mut cluster, 2);
}

/// The first cluster, whose third disk alone has its run, and whose first so many have another cluster's run with that id.
fn with_strays_of_the_same_id(strays: usize) -> (Cluster, Value) {
    let mut first = Cluster::start(3);
    finish_with(&first, RUN, submission(&[], &on_every_machine()));
    let digest = digest_of(&first);
    first.kill_together(0..3);
    let home = first.path("home");
    fs::rename(first.data(2).join("saved"), &home).unwrap();
    (0..2).for_each(|machine| fs::remove_dir_all(first.data(machine).join("saved")).unwrap());

    // The other cluster has the same addresses, so that nothing but the label shows that its disks have moved.
    let mut second = first.beside(2);
    second.api.addresses = first.api.addresses.clone();
    let mut second = second.booted();
    finish(&second, OTHER);
    finish_with(&second, RUN, submission(&["seed=2"], &settings()));
    assert_ne!(digest_of(&second), digest);
    second.kill_together(0..2);
    (0..strays).for_each(|machine| move_disk((&second, machine), (&first, machine)));
    fs::rename(home, first.data(2).join("saved")).unwrap();
    (first, digest)
}

fn is_deleted(cluster: &Cluster, run: &str) -> Option<bool> {
    Some(cluster.api.request(Method::GET, 0, run).send().ok()?.text().ok()?.contains("has been deleted"))
}

fn digest_of(cluster: &Cluster) -> Value {
    eventually("a digest", || Some(cluster.api.json(0, RUN)?["digest"].take()).filter(|it| !it.is_null()))
}

/// Waits until the cluster has given up waiting for a host, and says so with its list.
fn assert_lists_nothing_yet(cluster: &Cluster) {
    for machine in cluster.running() {
        let ask = || cluster.api.request(Method::GET, machine, "/runs").send().ok()?.error_for_status().ok();
        let list = eventually("the list", ask);
        assert!(list.headers().contains_key(INCOMPLETE_HEADER));
        assert_eq!(list.text().unwrap(), "[]");
    }
}

#[test]
fn another_clusters_run_never_answers_for_one_whose_disk_comes_later() {
    let (mut cluster, digest) = with_strays_of_the_same_id(2);
    (0..2).for_each(|machine| cluster.boot(machine));
    assert_lists_nothing_yet(&cluster);
    cluster.boot(2);
    assert_eq!(digest_of(&cluster), digest);
    assert_eq!(status_of(&cluster, OTHER), StatusCode::OK);

    // The disks remember which of the runs that they brought was taken in, and which was not.
    eventually("the runs to be settled", || {
        (0..2).all(|it| !has_file(&cluster, it, "brought")).then_some(())
    });
    cluster.kill_together(0..3);
    (0..2).for_each(|machine| cluster.boot(machine));
    assert_eq!(status_of(&cluster, OTHER), StatusCode::OK);
    cluster.boot(2);
    assert_eq!(digest_of(&cluster), digest);
}

#[test]
fn salvage_takes_the_run_that_was_saved_here_and_not_one_with_its_id_that_a_disk_has_brought() {
    let (mut cluster, digest) = with_strays_of_the_same_id(1);
    cluster.boot(0);
    eventually("the disk to be taken over", || has_file(&cluster, 0, "came-from").then_some(()));
    cluster.kill(0);
    let (mut salvage, out) = (cluster.command("salvage"), cluster.path("out"));
    salvage
        .args([0, 2].map(|it| cluster.data(it)))
        .args(["--run", &RUN["/runs/".len()..], "--out"])
        .arg(&out);
    assert!(salvage.output().unwrap().status.success());
    let summary: Value = serde_json::from_slice(&fs::read(out.join("summary.json")).unwrap()).unwrap();
    assert_eq!(summary["digest"], digest);
}

#[test]
fn a_brought_run_is_taken_in_once_the_silent_host_is_declared_dead() {
    let (mut cluster, _) = with_strays_of_the_same_id(1);
    (0..2).for_each(|machine| cluster.boot(machine));
    assert_lists_nothing_yet(&cluster);
    let dead = serde_json::json!({ "dead": [cluster.api.addresses[2]] });
    command(&cluster, Method::POST, &format!("{OTHER}/resume"), dead.to_string().into());
    assert_eq!(status_of(&cluster, OTHER), StatusCode::OK);
}

/// It is down. Its third host has a run, and the others have disks from a cluster that has deleted that id and another.
fn with_strays_that_have_deleted_its_run() -> Cluster {
    let mut first = Cluster::start(3);
    let mut second = first.beside(2).booted();
    finish(&first, RUN);
    for run in [RUN, OTHER] {
        finish(&second, run);
        command(&second, Method::DELETE, run, Vec::new());
    }
    first.kill_together(0..3);
    second.kill_together(0..2);
    (0..2).for_each(|machine| move_disk((&second, machine), (&first, machine)));
    first
}

fn assert_only_the_other_is_deleted(cluster: &Cluster) {
    eventually("the deletions to be inherited", || {
        is_deleted(cluster, OTHER).filter(|&is_deleted| is_deleted)
    });
    assert!(!eventually("an answer", || is_deleted(cluster, RUN)), "the strays have deleted the run");
}

#[test]
fn disks_that_come_together_from_another_cluster_do_not_delete_a_run_that_was_saved_here() {
    assert_only_the_other_is_deleted(&with_strays_that_have_deleted_its_run().booted());
}

/// It is down. Of the other four, which it names, the second has a new disk.
fn before_an_upgrade_with_a_host_that_missed_a_whole_record() -> (Cluster, Vec<usize>) {
    let mut cluster = Cluster::start(5);
    finish(&cluster, RUN);
    let absent = (1..5).find(|&machine| has_file(&cluster, machine, &RUN["/runs/".len()..])).unwrap();
    let others = Vec::from_iter((0..5).filter(|&machine| machine != absent));
    cluster.kill_together(0..5);
    others.iter().for_each(|&machine| cluster.boot(machine));
    finish_with(&cluster, OTHER, submission(&[], &Settings { copies: 4, ..settings() }));
    delete(&cluster, RUN);
    cluster.kill_together(others.clone());
    (0..5).for_each(|machine| as_an_earlier_build_left_it(&cluster, machine));
    fs::remove_dir_all(cluster.data(others[1])).unwrap();
    (cluster, others)
}

#[test]
fn an_upgrade_keeps_a_deletion_though_a_new_disk_takes_a_run_before_the_last_host_is_up() {
    let (mut cluster, others) = before_an_upgrade_with_a_host_that_missed_a_whole_record();
    (0..5).filter(|&machine| machine != others[3]).for_each(|machine| cluster.boot(machine));
    finish_with(&cluster, "/runs/00000000000000cc", submission(&[], &Settings { copies: 4, ..settings() }));
    cluster.boot(others[3]);
    eventually("the deletion to hold", || is_deleted(&cluster, RUN).filter(|&is_deleted| is_deleted));
}

/// The run that is taken meanwhile has this id. The power is cut, and then the last host comes.
fn upgrade_slowly_with_a_power_cut(cluster: &mut Cluster, late: usize, run: &str) {
    let early = Vec::from_iter((0..5).filter(|&machine| machine != late));
    early.iter().for_each(|&machine| cluster.boot(machine));
    finish_with(cluster, run, submission(&[], &Settings { copies: 4, ..settings() }));
    cluster.kill_together(early.clone());
    early.iter().for_each(|&machine| cluster.boot(machine));
    assert_eq!(status_of(cluster, run), StatusCode::OK);
    cluster.boot(late);
}

#[test]
fn an_upgrade_keeps_a_deletion_though_the_record_under_which_a_new_disk_took_a_run_is_lost() {
    let (mut cluster, others) = before_an_upgrade_with_a_host_that_missed_a_whole_record();
    upgrade_slowly_with_a_power_cut(&mut cluster, others[3], KEPT);
    eventually("the deletion to hold", || is_deleted(&cluster, RUN).filter(|&is_deleted| is_deleted));
    assert_eq!(status_of(&cluster, KEPT), StatusCode::OK);
}

#[test]
fn an_upgrade_spares_a_run_that_took_a_deleted_id_before_most_disks_were_there() {
    const USED_AGAIN: &str = "/runs/00000000000000dd";
    let (mut cluster, others) = before_an_upgrade_with_a_host_that_missed_a_whole_record();
    let deleted = [0xaa, 0xdd].map(|run| Tombstone { run: RunId(run), copies: 2 });
    for machine in [others[0], others[2], others[3]] {
        let disk = RealDisk::inside(cluster.data(machine));
        PieceStore(&disk).keep_tombstones(&deleted.into_iter().collect()).unwrap();
    }
    upgrade_slowly_with_a_power_cut(&mut cluster, others[3], USED_AGAIN);
    (0..5).for_each(|machine| await_verdict(&mut cluster, machine));
    eventually("the deletion to hold", || is_deleted(&cluster, RUN).filter(|&is_deleted| is_deleted));
    assert_eq!(status_of(&cluster, USED_AGAIN), StatusCode::OK);
}

#[test]
fn an_upgrade_with_a_new_disk_keeps_a_deletion_that_a_host_missed_with_its_whole_record() {
    let mut cluster = before_an_upgrade_with_a_host_that_missed_a_whole_record().0.booted();
    (0..5).for_each(|machine| await_verdict(&mut cluster, machine));
    eventually("the deletion to hold", || is_deleted(&cluster, RUN).filter(|&is_deleted| is_deleted));
    assert_eq!(status_of(&cluster, OTHER), StatusCode::OK);
}

#[test]
fn an_earlier_builds_disks_do_not_pass_for_an_upgrade_beside_a_host_that_has_this_clusters_label() {
    let mut cluster = with_strays_that_have_deleted_its_run();
    cluster.boot(2);
    eventually("the third host", || cluster.api.request(Method::GET, 2, "/health").send().ok());
    for machine in 0..2 {
        as_an_earlier_build_left_it(&cluster, machine);
        cluster.boot(machine);
    }
    assert_only_the_other_is_deleted(&cluster);
}

#[test]
fn among_mostly_new_hosts_a_deletion_holds_however_late_the_disk_comes_that_knows_of_it() {
    let mut before = Cluster::start(3);
    finish(&before, RUN);
    before.kill(2);
    delete(&before, RUN);
    before.kill_together(0..2);

    let mut after = before.beside(5);
    [0, 2].into_iter().for_each(|machine| move_disk((&before, machine), (&after, machine)));
    (1..5).for_each(|machine| after.boot(machine));
    assert_lists_nothing_yet(&after);
    after.boot(0);
    assert_eq!(status_of(&after, RUN), StatusCode::NOT_FOUND);
    eventually("its files to go", || (!has_file(&after, 2, &RUN["/runs/".len()..])).then_some(()));
}

/// The earlier build ran a second cluster from a copy of a disk, and deleted runs there before it had begun any epoch.
#[test]
fn an_earlier_builds_copy_of_a_disk_deletes_no_run_that_the_record_has_had_from_the_start() {
    let mut cluster = Cluster::start(2);
    finish(&cluster, RUN);
    let copy = RealDisk::inside(cluster.data(2));
    let epoch = PieceStore(&RealDisk::inside(cluster.data(0))).contents().unwrap().epoch;
    PieceStore(&copy).keep_epoch(epoch).unwrap();
    let deleted = [0xaa, 0xbb].map(|run| Tombstone { run: RunId(run), copies: 1 });
    PieceStore(&copy).keep_tombstones_as_names(&deleted.into_iter().collect()).unwrap();

    cluster.boot(2);
    eventually("the deletions to be inherited", || {
        is_deleted(&cluster, OTHER).filter(|&is_deleted| is_deleted)
    });
    assert_eq!(status_of(&cluster, RUN), StatusCode::OK);
}

#[test]
fn the_runs_do_not_wait_for_a_host_that_has_been_replaced() {
    let mut before = Cluster::start(3);
    finish_with(&before, RUN, submission(&[], &on_every_machine()));
    before.kill_together(0..3);
    let mut after = before.beside(3);
    after.api.addresses[..2].clone_from_slice(&before.api.addresses[..2]);
    (0..2).for_each(|machine| move_disk((&before, machine), (&after, machine)));
    let after = after.booted();
    assert_eq!(status_of(&after, RUN), StatusCode::OK);
    let list = eventually("the list", || {
        after.api.request(Method::GET, 0, "/runs").send().ok()?.error_for_status().ok()
    });
    assert_eq!(list.headers()[INCOMPLETE_HEADER], before.api.addresses[2]);
}

#[test]
fn the_deletions_do_not_wait_for_a_host_that_has_been_replaced() {
    let mut before = Cluster::start(3);
    [RUN, OTHER].iter().for_each(|run| finish_with(&before, run, submission(&[], &on_every_machine())));
    delete(&before, RUN);
    before.kill_together(0..3);
    let mut after = before.beside(3);
    after.api.addresses[..2].clone_from_slice(&before.api.addresses[..2]);
    (0..2).for_each(|machine| move_disk((&before, machine), (&after, machine)));
    let after = after.booted();
    eventually("the deletion to be inherited", || is_deleted(&after, RUN).filter(|&is_deleted| is_deleted));
    assert_eq!(status_of(&after, OTHER), StatusCode::OK);
}

#[test]
fn an_earlier_builds_disks_that_served_at_other_addresses_do_not_pass_for_an_upgrade() {
    let mut first = Cluster::start(3);
    let mut second = first.beside(2).booted();
    finish_with(&first, RUN, submission(&[], &on_every_machine()));
    [RUN, OTHER].iter().for_each(|run| finish(&second, run));
    delete(&second, RUN);
    first.kill_together(0..3);
    second.kill_together(0..2);
    for machine in 0..2 {
        as_an_earlier_build_left_it(&second, machine);
        move_disk((&second, machine), (&first, machine));
    }

    let mut first = first.booted();
    (0..2).for_each(|machine| await_verdict(&mut first, machine));
    assert_eq!([RUN, OTHER].map(|run| status_of(&first, run)), [StatusCode::OK; 2]);
}

#[test]
fn an_earlier_builds_disks_that_have_no_run_do_not_pass_for_an_upgrade() {
    let cluster = with_strays_that_have_deleted_its_run();
    (0..3).for_each(|machine| as_an_earlier_build_left_it(&cluster, machine));
    assert_only_the_other_is_deleted(&cluster.booted());
}

const KEPT: &str = "/runs/00000000000000cc";

/// No agent is up. The first two disks served another cluster at these addresses, under an earlier build.
fn with_strays_that_kept_their_addresses() -> Cluster {
    let mut first = Cluster::start(3);
    // It was once upgraded itself.
    fs::write(first.data(2).join("saved/heir-of-0000000000000007"), "").unwrap();
    finish_with(&first, RUN, submission(&[], &on_every_machine()));
    first.kill_together(0..3);
    give_strays_that_kept_their_addresses(&first);
    first
}

fn give_strays_that_kept_their_addresses(first: &Cluster) {
    let mut second = first.beside(2);
    second.api.addresses[..2].clone_from_slice(&first.api.addresses[..2]);
    let mut second = second.booted();
    [RUN, OTHER, KEPT].iter().for_each(|run| finish(&second, run));
    [RUN, OTHER].iter().for_each(|run| command(&second, Method::DELETE, run, Vec::new()));
    second.kill_together(0..2);
    for machine in 0..2 {
        as_an_earlier_build_left_it(&second, machine);
        move_disk((&second, machine), (first, machine));
    }
}

#[test]
fn an_earlier_builds_disks_that_kept_their_addresses_delete_no_run_of_a_host_that_was_upgraded_before() {
    let mut cluster = with_strays_that_kept_their_addresses();
    cluster.boot(2);
    eventually("the third host", || cluster.api.request(Method::GET, 2, "/health").send().ok());
    (0..2).for_each(|machine| cluster.boot(machine));
    assert_only_the_other_is_deleted(&cluster);
}

/// Under a record of its own, on two hosts and an unlisted machine.
fn finish_with_a_guest(cluster: &mut Cluster, run: &str) {
    [0, 1, 3].into_iter().for_each(|machine| cluster.boot(machine));
    [0, 1, 3].into_iter().for_each(|machine| cluster.wait_until_healthy(machine));
    finish_with(cluster, run, submission(&[], &Settings { copies: 3, ..settings() }));
    cluster.kill_together([0, 1, 3]);
}

#[test]
fn nor_one_that_only_an_unlisted_machine_has() {
    let mut cluster = Cluster::new(3);
    finish_with_a_guest(&mut cluster, RUN);
    assert_strays_spare_the_guests_run(cluster);
}

#[test]
fn nor_if_that_machine_was_upgraded_with_the_run_on_it() {
    let mut cluster = Cluster::new(3);
    finish_with_a_guest(&mut cluster, RUN);
    let lineage = PieceStore(&RealDisk::inside(cluster.data(3))).contents().unwrap().epoch.lineage;
    finish_with_a_guest(&mut cluster, "/runs/00000000000000dd");
    fs::write(cluster.data(3).join(format!("saved/heir-of-00000000{lineage}")), "").unwrap();
    assert_strays_spare_the_guests_run(cluster);
}

fn assert_strays_spare_the_guests_run(mut cluster: Cluster) {
    give_strays_that_kept_their_addresses(&cluster);
    [0, 2, 3].into_iter().for_each(|machine| cluster.boot(machine));
    eventually("the run to be listed", || cluster.api.json(0, RUN));
    // The third host may have been given a copy by now. This keeps it from counting as at home for that.
    let mut marks = fs::read_dir(cluster.data(0).join("saved")).unwrap().flatten();
    let former = marks.find_map(|it| Some(it.file_name().to_str()?.strip_prefix("came-from-")?.to_owned()));
    fs::write(cluster.data(2).join(format!("saved/once-in-{}", former.unwrap())), "").unwrap();
    cluster.boot(1);
    assert_only_the_other_is_deleted(&cluster);
}

/// This bug is open, and is among the README's known issues.
#[test]
#[should_panic(expected = "the strays have deleted the run")]
fn nor_do_they_while_that_host_is_down() {
    let mut cluster = with_strays_that_kept_their_addresses();
    (0..2).for_each(|machine| cluster.boot(machine));
    assert_eq!(status_of(&cluster, KEPT), StatusCode::OK);
    cluster.boot(2);
    assert_only_the_other_is_deleted(&cluster);
}

#[test]
fn an_id_is_not_used_again_while_its_deletion_waits_for_a_host() {
    let mut cluster = Cluster::start(3);
    finish(&cluster, RUN);
    delete(&cluster, RUN);
    cluster.kill_together(0..3);
    (0..3).for_each(|machine| as_an_earlier_build_left_it(&cluster, machine));
    (0..2).for_each(|machine| cluster.boot(machine));
    finish(&cluster, OTHER);
    let submit = || cluster.api.request(Method::PUT, 0, RUN).body(submission(&[], &settings())).send().ok();
    assert!(!eventually("an answer", submit).status().is_success());
}

#[test]
#[should_panic(expected = "the deleted run is back")]
fn a_deletion_holds_in_an_upgrade_though_no_disk_that_knows_of_it_has_a_run() {
    let mut cluster = Cluster::start(3);
    finish_with(&cluster, RUN, submission(&[], &on_every_machine()));
    cluster.kill_together(0..3);
    (0..2).for_each(|machine| fs::remove_dir_all(cluster.data(machine).join("saved")).unwrap());
    for machine in 0..2 {
        let disk = RealDisk::inside(cluster.data(machine));
        PieceStore(&disk).keep_epoch(EpochId { number: 9, lineage: Lineage(7) }).unwrap();
        let deleted = [Tombstone { run: RunId(0xaa), copies: 2 }];
        PieceStore(&disk).keep_tombstones_as_names(&deleted.into_iter().collect()).unwrap();
    }
    as_an_earlier_build_left_it(&cluster, 2);
    assert!(status_of(&cluster.booted(), RUN).is_client_error(), "the deleted run is back");
}
