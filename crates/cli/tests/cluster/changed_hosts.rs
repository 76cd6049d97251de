//! A cluster whose list of hosts changes, and which keeps its disks.

use std::fs;
use std::time::{Duration, Instant};

use reqwest::Method;
use tidewarp_api::INCOMPLETE_HEADER;
use tidewarp_catalog::files;
use tidewarp_node::{RealDisk, SavedFolder};

use crate::job::{ENDLESS, Job, settings, submission};
use crate::moved_disks::*;
use crate::rig::{Cluster, eventually};
use crate::samples::copy;

/// It is down, and has kept one run and deleted another. The third disk has missed that.
fn after_a_missed_deletion() -> (Cluster, String) {
    let mut cluster = Cluster::start(3);
    finish(&cluster, KEPT);
    miss_a_deletion(&mut cluster, RUN);
    let id = switch_off(&mut cluster);
    (cluster, id)
}

#[test]
fn the_disks_keep_their_runs_and_a_deletion_holds_however_late_the_disk_comes_that_knows_of_it() {
    let (before, _) = after_a_missed_deletion();
    let mut after = before.beside(3);
    [0, 2].into_iter().for_each(|machine| move_disk((&before, machine), (&after, machine)));
    (1..3).for_each(|machine| after.boot(machine));
    for machine in 1..3 {
        let ask = || after.api.request(Method::GET, machine, "/runs").send().ok()?.error_for_status().ok();
        let list = eventually("the list", ask);
        assert!(list.headers().contains_key(INCOMPLETE_HEADER));
        assert_eq!(list.text().unwrap(), "[]");
    }
    after.boot(0);
    assert_eq!([KEPT, RUN].map(|run| status_of(&after, run)), [200, 404]);
    assert!(!has_file(&after, 2, RUN));
    assert_serves_all_parts(&after, KEPT);
    delete(&after, KEPT);
}

#[test]
fn a_disk_that_joins_later_is_relabelled_and_does_not_bring_back_what_it_missed_the_deletion_of() {
    let (before, _) = after_a_missed_deletion();
    let after = before.beside(2);
    (0..3).for_each(|machine| move_disk((&before, machine), (&after, machine)));
    let mut after = after.booted();
    finish(&after, OTHER);
    after.boot(2);
    eventually("its files to go", || (!has_file(&after, 2, RUN)).then_some(()));
    eventually("it to know of the later run", || after.api.json(2, &format!("/runs/{OTHER}")));
    assert_eq!([KEPT, RUN].map(|run| status_of(&after, run)), [200, 404]);
}

#[test]
fn among_mostly_new_hosts_a_disk_that_missed_a_deletion_does_not_bring_the_run_back() {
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
    switch_off(&mut first);
    let second = first.beside(2);
    (0..2).for_each(|machine| copy(&first.data(machine).join("saved"), &second.data(machine).join("saved")));
    let mut second = second.booted();
    assert_eq!(status_of(&second, RUN), 200);

    let mut first = first.booted();
    delete(&first, RUN);
    first.kill(2);
    move_disk((&first, 2), (&second, 2));
    second.boot(2);
    eventually("its deletion to be refused", || second.log(2).contains("left untouched").then_some(()));
    finish(&second, OTHER);
    assert_serves_all_parts(&second, RUN);

    let refusals = |cluster: &Cluster| cluster.log(2).matches("left untouched").count();
    let knows_both = |folder: SavedFolder| {
        let catalog = files::read(&*folder.storage).ok()?.catalog;
        [RUN, OTHER].iter().all(|run| catalog.entry(run.parse().unwrap()).is_some()).then_some(())
    };
    eventually("the guest to know the runs", || {
        SavedFolder::all_in(&second.data(2)).ok()?.into_iter().flatten().find_map(knows_both)
    });
    second.kill_together(0..3);
    let before = refusals(&second);
    second.boot(2);
    eventually("the guest to refuse it alone too", || (refusals(&second) > before).then_some(()));
    assert_serves_all_parts(&second.booted(), RUN);
}

fn assert_old_disks_are_taken_over_after_a_guest(stopped: usize) {
    let (before, _) = after_a_missed_deletion();
    let mut after = before.beside(3).booted();
    after.boot(3);
    for machine in 2..4 {
        let catalog = || Some(files::read(&RealDisk::inside(after.data(machine))).ok()?.catalog);
        eventually("the disk to name the guest", || catalog().filter(|it| it.guests().count() == 1));
    }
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
    switch_off(&mut cluster);
    cluster.add_address();
    cluster.api.addresses.swap(2, 4);
    fs::remove_dir_all(cluster.data(2)).unwrap();

    let cluster = cluster.booted();
    assert_serves_all_parts(&cluster, KEPT);
    let list = eventually("a list that awaits nobody", || {
        let list = cluster.api.request(Method::GET, 0, "/runs").send().ok()?;
        (list.status() == 200 && !list.headers().contains_key(INCOMPLETE_HEADER)).then_some(list.text().ok()?)
    });
    assert!(list.contains(KEPT) && !list.contains(RUN));
    finish(&cluster, OTHER);
}

#[test]
fn replacing_a_host_needs_no_command() {
    assert_a_host_can_be_replaced(Cluster::new(3));
}

#[test]
fn nor_does_it_with_an_operators_etcd() {
    assert_a_host_can_be_replaced(Cluster::only_operators_etcd(3));
}

#[test]
fn nor_with_an_object_store() {
    let mut cluster = Cluster::new(3);
    fs::create_dir(cluster.path("store")).unwrap();
    cluster.store = Some(format!("file://{}", cluster.path("store").display()));
    assert_a_host_can_be_replaced(cluster);
}

fn assert_a_spare_can_stand_in_for_a_while(cluster: Cluster) {
    let mut cluster = cluster.booted();
    finish(&cluster, KEPT);
    miss_a_deletion(&mut cluster, RUN);
    switch_off(&mut cluster);
    cluster.add_address();
    cluster.api.addresses.swap(2, 4);
    move_disk((&cluster, 2), (&cluster, 4));

    let mut cluster = cluster.booted();
    digest_of(&cluster, KEPT);
    finish(&cluster, OTHER);
    switch_off(&mut cluster);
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
fn a_deletion_holds_for_disks_that_have_each_served_alone_and_are_adopted_back() {
    let (cluster, _) = after_a_missed_deletion();
    let slips = [0, 1, 2].map(|machine| {
        let alone = cluster.beside(1);
        move_disk((&cluster, machine), (&alone, 0));
        let mut alone = alone.booted();
        eventually("it to be relabelled", || has_file(&alone, 0, "generation-1").then_some(()));
        let id = switch_off(&mut alone);
        move_disk((&alone, 0), (&cluster, machine));
        id
    });
    let cluster = cluster.booted();
    slips.iter().for_each(|id| adopt(&cluster, id));
    digest_of(&cluster, KEPT);
    assert_eq!(status_of(&cluster, RUN), 404);
}

#[test]
fn the_id_of_a_deleted_run_stays_barred_under_other_hosts() {
    let (mut cluster, _) = after_a_missed_deletion();
    cluster.api.addresses.swap(0, 1);
    let cluster = cluster.booted();
    finish(&cluster, OTHER);
    let submit =
        || cluster.api.request(Method::PUT, 0, &format!("/runs/{RUN}")).body(submission(&[], &settings()));
    let answer = eventually("an answer", || submit().send().ok().filter(|it| it.status() != 503));
    assert_eq!(answer.status(), 409);
}

#[test]
fn a_record_that_was_left_in_an_operators_etcd_is_not_believed_on_the_return() {
    for stagger in [0, 4].map(Duration::from_secs) {
        let mut cluster = Cluster::with_operators_etcd(3);
        finish(&cluster, RUN);
        switch_off(&mut cluster);
        (0..3).for_each(|machine| cluster.boot_without_operators_etcd(machine));
        digest_of(&cluster, RUN);
        finish(&cluster, KEPT);
        delete(&cluster, RUN);
        switch_off(&mut cluster);

        cluster.boot(0);
        let began = Instant::now();
        while began.elapsed() < stagger {
            let answer = cluster.api.request(Method::GET, 0, &format!("/runs/{KEPT}")).send();
            assert!(!answer.is_ok_and(|it| it.status() == 404));
            std::thread::sleep(Duration::from_millis(50));
        }
        (1..3).for_each(|machine| cluster.boot(machine));
        assert_eq!([KEPT, RUN].map(|run| status_of(&cluster, run)), [200, 404]);
    }
}

#[test]
fn a_run_that_is_submitted_while_a_host_is_late_joins_the_earlier_ones() {
    let (mut cluster, id) = after_a_missed_deletion();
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
    switch_off(&mut cluster);
    cluster.list_hosts(2);
    let mut cluster = cluster.booted();
    finish(&cluster, KEPT);
    delete(&cluster, RUN);
    cluster.kill_together(0..2);
    cluster.list_hosts(4);
    let cluster = cluster.booted();
    eventually("the offshoot's run", || cluster.api.json(3, &format!("/runs/{KEPT}")));
    assert_eq!([KEPT, RUN].map(|run| status_of(&cluster, run)), [200, 404]);
}

#[test]
fn a_machine_that_starts_alone_does_not_vouch_for_a_record_in_an_operators_etcd() {
    let mut cluster = Cluster::with_operators_etcd(3);
    cluster.boot(3);
    cluster.wait_until_healthy(3);
    finish(&cluster, KEPT);
    let job = Job::submit(&cluster, &[ENDLESS], &settings());
    let gvt = |cluster: &Cluster| {
        eventually("a status", || cluster.api.json(3, &job.path))["published_gvt"].as_u64()
    };
    let cancel = || {
        cluster
            .api
            .request(Method::POST, 0, &format!("{}/cancel", job.path))
            .send()
            .ok()?
            .error_for_status()
            .ok()
    };
    eventually("the cancel", cancel);
    let published = gvt(&cluster).unwrap();
    cluster.kill_together(0..4);

    cluster.boot(3);
    assert_eq!(gvt(&cluster), None);
    let ask = |method, path: &str| {
        cluster.api.request(method, 3, path).timeout(Duration::from_secs(60)).send().unwrap()
    };
    let list = eventually("the list", || ask(Method::GET, "/runs").error_for_status().ok());
    assert!(list.headers().contains_key(INCOMPLETE_HEADER));
    for method in [Method::GET, Method::DELETE] {
        assert_eq!(ask(method, &format!("/runs/{OTHER}")).status(), 503);
    }
    cluster.boot(1);
    assert_eq!(eventually("the GVT", || gvt(&cluster)), published);
    cluster.boot(0);
    assert_eq!(status_of(&cluster, OTHER), 404);
}
