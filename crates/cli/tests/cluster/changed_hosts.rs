//! A cluster whose list of hosts changes, and which keeps its disks.

use std::fs;

use reqwest::Method;
use tidewarp_api::INCOMPLETE_HEADER;
use tidewarp_catalog::files;
use tidewarp_node::RealDisk;

use crate::job::{ENDLESS, Job, command, settings, submission};
use crate::moved_disks::*;
use crate::rig::{Cluster, eventually};
use crate::samples::{self, copy};

/// It is down, and has kept one run and deleted another. The third disk has missed that.
fn after_a_missed_deletion() -> (Cluster, String) {
    let mut cluster = Cluster::start(3);
    finish(&cluster, KEPT);
    miss_a_deletion(&mut cluster, RUN);
    let id = switch_off(&mut cluster);
    (cluster, id)
}

/// With the same id, other addresses and no agent started.
fn successor(before: &Cluster, hosts: usize, id: &str) -> Cluster {
    let mut after = before.beside(hosts);
    after.id = Some(id.into());
    after
}

/// With the machines that it awaits.
fn list(cluster: &Cluster, machine: usize) -> (String, Option<String>) {
    let ask = || cluster.api.request(Method::GET, machine, "/runs").send().ok()?.error_for_status().ok();
    let list = eventually("the list", ask);
    let awaited = list.headers().get(INCOMPLETE_HEADER).map(|it| it.to_str().unwrap().into());
    (list.text().unwrap(), awaited)
}

fn complete_list(cluster: &Cluster) -> String {
    eventually("a list that awaits nobody", || Some(list(cluster, 0)).filter(|it| it.1.is_none())).0
}

#[test]
fn the_disks_keep_their_runs_and_a_deletion_holds_however_late_the_disk_comes_that_knows_of_it() {
    let (before, id) = after_a_missed_deletion();
    let mut after = successor(&before, 3, &id);
    [0, 2].into_iter().for_each(|machine| move_disk((&before, machine), (&after, machine)));
    (1..3).for_each(|machine| after.boot(machine));
    for machine in 1..3 {
        let awaited = list(&after, machine).1.expect("the list says that it is incomplete");
        assert!(awaited.contains(&after.api.addresses[0]), "{awaited}");
    }

    // The tombstone is enough: the old hosts are still awaited.
    after.boot(0);
    eventually("the deletion to be known", || (status_of(&after, RUN) == 404).then_some(()));
    for machine in 0..3 {
        assert!(!list(&after, machine).0.contains(RUN));
        assert_eq!(after.api.get(machine, &format!("/runs/{RUN}/tables/events")), None);
    }
    eventually("its files to go", || (!has_file(&after, 2, RUN)).then_some(()));

    declare_dead(&after, KEPT, &before.api.addresses[..3]);
    assert!(!complete_list(&after).contains(RUN));
    assert_eq!([KEPT, RUN].map(|run| status_of(&after, run)), [200, 404]);
    assert_serves_all_parts(&after, KEPT);
    delete(&after, KEPT);
}

#[test]
fn a_disk_that_joins_later_does_not_bring_back_what_it_missed_the_deletion_of() {
    let (before, id) = after_a_missed_deletion();
    let after = successor(&before, 2, &id);
    (0..3).for_each(|machine| move_disk((&before, machine), (&after, machine)));
    let mut after = after.booted();
    finish(&after, OTHER);
    after.boot(2);
    eventually("its files to go", || (!has_file(&after, 2, RUN)).then_some(()));
    eventually("it to know of the later run", || after.api.json(2, &format!("/runs/{OTHER}")));
    assert_eq!([KEPT, RUN].map(|run| status_of(&after, run)), [200, 404]);
}

#[test]
fn in_another_cluster_a_disk_that_missed_a_deletion_does_not_bring_the_run_back() {
    let (before, id) = after_a_missed_deletion();
    let after = before.beside(3);
    move_disk((&before, 2), (&after, 0));
    move_disk((&before, 0), (&after, 3));
    let mut after = after.booted();
    assert_eq!([KEPT, RUN].map(|run| status_of(&after, run)), [404, 404]);
    after.boot(3);
    eventually("the disk that knows", || {
        after.api.json(0, "/foreign").filter(|it| !it.to_string().contains(RUN))
    });
    adopt(&after, &id);
    assert_eq!([KEPT, RUN].map(|run| status_of(&after, run)), [200, 404]);
}

#[test]
fn a_cluster_that_began_with_copies_of_anothers_disks_does_not_take_its_later_deletions() {
    let mut first = Cluster::start(3);
    finish(&first, RUN);
    let id = switch_off(&mut first);
    let second = first.beside(2);
    (0..2).for_each(|machine| copy(&first.data(machine).join("saved"), &second.data(machine).join("saved")));
    let mut second = second.booted();
    adopt(&second, &id);
    assert_eq!(status_of(&second, RUN), 200);

    let mut first = first.booted();
    delete(&first, RUN);
    first.kill(2);
    move_disk((&first, 2), (&second, 2));
    let untouched = samples::files(&second.data(2).join("saved"));
    second.boot(2);
    let await_the_deletion = |cluster: &Cluster| {
        let is_it = |it: &serde_json::Value| it["run"] == RUN && it["adoption"] == "deleted_there";
        let is_shown = || cluster.api.json(0, "/foreign")?.as_array()?.iter().any(is_it).then_some(());
        eventually("the other cluster's deletion to be seen", is_shown);
    };
    await_the_deletion(&second);
    finish(&second, OTHER);
    assert_serves_all_parts(&second, RUN);

    second.kill_together(0..3);
    second.boot(2);
    second.agent(2);
    let second = second.booted();
    await_the_deletion(&second);
    assert_serves_all_parts(&second, RUN);
    assert!(samples::files(&second.data(2).join("saved")) == untouched);
}

fn assert_old_disks_are_taken_over_after_a_guest(stopped: usize) {
    let (before, id) = after_a_missed_deletion();
    let mut after = successor(&before, 3, &id).booted();
    after.boot(3);
    for machine in 2..4 {
        let catalog = || Some(files::read(&RealDisk::inside(after.data(machine))).ok()?.catalog);
        eventually("the disk to name every machine", || catalog().filter(|it| it.guests().count() == 4));
    }
    assert!(list(&after, 0).1.unwrap().contains(&id));
    after.kill_together(Vec::from_iter(0..stopped));
    (0..2).for_each(|machine| move_disk((&before, machine), (&after, machine)));
    (0..stopped).for_each(|machine| after.boot(machine));
    assert_eq!([KEPT, RUN].map(|run| status_of(&after, run)), [200, 404]);
    assert_serves_all_parts(&after, KEPT);
}

#[test]
fn hosts_that_have_had_a_guest_but_no_run_still_take_over_the_old_disks() {
    assert_old_disks_are_taken_over_after_a_guest(4);
}

#[test]
fn so_do_they_if_the_guest_and_a_host_stay_up() {
    assert_old_disks_are_taken_over_after_a_guest(2);
}

fn assert_a_host_can_be_replaced(cluster: Cluster) {
    let mut cluster = cluster.booted();
    [RUN, KEPT].iter().for_each(|run| finish(&cluster, run));
    delete(&cluster, RUN);
    switch_off_for_a_change(&mut cluster);
    cluster.add_address();
    cluster.api.addresses.swap(2, 4);
    fs::remove_dir_all(cluster.data(2)).unwrap();

    let cluster = cluster.booted();
    assert_serves_all_parts(&cluster, KEPT);
    declare_dead(&cluster, KEPT, &cluster.api.addresses[4..]);
    let list = complete_list(&cluster);
    assert!(list.contains(KEPT) && !list.contains(RUN));
    finish(&cluster, OTHER);
}

#[test]
fn a_host_can_be_replaced() {
    assert_a_host_can_be_replaced(Cluster::new(3));
}

#[test]
fn so_can_it_with_an_operators_etcd() {
    assert_a_host_can_be_replaced(Cluster::only_operators_etcd(3));
}

#[test]
fn and_with_an_object_store() {
    let mut cluster = Cluster::new(3);
    fs::create_dir(cluster.path("store")).unwrap();
    cluster.store = Some(format!("file://{}", cluster.path("store").display()));
    assert_a_host_can_be_replaced(cluster);
}

fn assert_a_spare_can_stand_in_for_a_while(cluster: Cluster) {
    let mut cluster = cluster.booted();
    finish(&cluster, KEPT);
    miss_a_deletion(&mut cluster, RUN);
    switch_off_for_a_change(&mut cluster);
    cluster.add_address();
    cluster.api.addresses.swap(2, 4);
    move_disk((&cluster, 2), (&cluster, 4));

    let mut cluster = cluster.booted();
    digest_of(&cluster, KEPT);
    finish(&cluster, OTHER);
    switch_off(&mut cluster);
    cluster.id = None;
    cluster.api.addresses.swap(2, 4);
    move_disk((&cluster, 4), (&cluster, 2));

    let cluster = cluster.booted();
    assert_eq!([OTHER, KEPT, RUN].map(|run| status_of(&cluster, run)), [200, 200, 404]);
}

#[test]
fn the_hosts_can_be_changed_back() {
    assert_a_spare_can_stand_in_for_a_while(Cluster::new(3));
}

#[test]
fn so_can_they_with_an_operators_etcd() {
    assert_a_spare_can_stand_in_for_a_while(Cluster::only_operators_etcd(3));
}

#[test]
fn a_deletion_holds_for_disks_that_have_each_served_alone() {
    let (cluster, _) = after_a_missed_deletion();
    for machine in 0..3 {
        let alone = cluster.beside(1);
        move_disk((&cluster, machine), (&alone, 0));
        let mut alone = alone.booted();
        assert_eq!(complete_list(&alone), "[]");
        switch_off(&mut alone);
        move_disk((&alone, 0), (&cluster, machine));
    }
    let cluster = cluster.booted();
    assert!(!complete_list(&cluster).contains(RUN));
    digest_of(&cluster, KEPT);
    assert_eq!(status_of(&cluster, RUN), 404);
}

#[test]
fn the_id_of_a_deleted_run_stays_barred_under_other_hosts() {
    let (mut cluster, id) = after_a_missed_deletion();
    cluster.id = Some(id);
    cluster.api.addresses.swap(0, 1);
    let cluster = cluster.booted();
    finish(&cluster, OTHER);
    let submit =
        || cluster.api.request(Method::PUT, 0, &format!("/runs/{RUN}")).body(submission(&[], &settings()));
    let answer = eventually("an answer", || submit().send().ok().filter(|it| it.status() != 503));
    assert_eq!(answer.status(), 409);
}

#[test]
fn a_run_that_is_submitted_while_a_host_is_late_joins_the_earlier_ones() {
    let (mut cluster, id) = after_a_missed_deletion();
    cluster.id = Some(id.clone());
    cluster.api.addresses.swap(0, 1);
    (0..2).for_each(|machine| cluster.boot(machine));
    finish(&cluster, OTHER);
    cluster.boot(2);
    assert_eq!([KEPT, RUN].map(|run| status_of(&cluster, run)), [200, 404]);
    assert_eq!(status_of(&cluster, OTHER), 200);
    [KEPT, OTHER].iter().for_each(|run| assert_serves_all_parts(&cluster, run));
    assert_eq!(switch_off(&mut cluster), id);
}

#[test]
fn half_of_the_hosts_keep_their_work_when_the_others_are_listed_again() {
    let mut cluster = Cluster::start(4);
    finish(&cluster, RUN);
    switch_off_for_a_change(&mut cluster);
    cluster.list_hosts(2);
    let mut cluster = cluster.booted();
    finish(&cluster, KEPT);
    delete(&cluster, RUN);
    cluster.kill_together(0..2);
    cluster.list_hosts(4);
    let cluster = cluster.booted();
    eventually("their run", || cluster.api.json(3, &format!("/runs/{KEPT}")));
    assert_eq!([KEPT, RUN].map(|run| status_of(&cluster, run)), [200, 404]);
}

#[test]
fn a_machine_that_starts_alone_answers_from_the_record_in_an_operators_etcd() {
    let mut cluster = Cluster::with_operators_etcd(3);
    cluster.boot(3);
    cluster.wait_until_healthy(3);
    finish(&cluster, KEPT);
    let job = Job::submit(&cluster, &[ENDLESS], &settings());
    let gvt = |cluster: &Cluster| {
        eventually("a status", || cluster.api.json(3, &job.path))["published_gvt"].as_u64()
    };
    command(&cluster, Method::POST, &format!("{}/cancel", job.path), Vec::new());
    let published = gvt(&cluster).unwrap();
    cluster.kill_together(0..4);

    cluster.boot(3);
    assert_eq!(gvt(&cluster), Some(published));
    let (runs, awaited) = list(&cluster, 3);
    assert!(runs.contains(KEPT) && awaited.is_none());
    assert_eq!(status_of(&cluster, OTHER), 404);
}
