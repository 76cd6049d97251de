//! Disks that come from another cluster while a host is silent, one at a time, or back to where they began.

use reqwest::Method;
use tidewarp_api::INCOMPLETE_HEADER;

use crate::job::{command, settings, submission};
use crate::moved_disks::*;
use crate::rig::{Cluster, eventually};
use crate::two_clusters::with_two_strangers;

#[test]
fn the_list_names_a_silent_host_and_runs_are_adopted_once_it_is_declared_dead() {
    let (mut cluster, from, _) = with_two_strangers();
    (0..2).for_each(|machine| cluster.boot(machine));
    for machine in 0..2 {
        let ask = || cluster.api.request(Method::GET, machine, "/runs").send().ok()?.error_for_status().ok();
        let list = eventually("the list", ask);
        assert!(list.headers()[INCOMPLETE_HEADER].to_str().unwrap().contains(&cluster.api.addresses[2]));
        assert_eq!(list.text().unwrap(), "[]");
    }
    const NEW: &str = "00000000000000dd";
    finish(&cluster, NEW);
    declare_dead(&cluster, NEW, &cluster.api.addresses[2..3]);
    adopt(&cluster, &from);
    digest_of(&cluster, KEPT);
    assert_serves_all_parts(&cluster, KEPT);
}

#[test]
fn disks_that_come_from_another_cluster_one_at_a_time_delete_nothing() {
    let mut first = Cluster::start(3);
    let mut second = first.beside(2).booted();
    [&first, &second].iter().for_each(|cluster| finish(cluster, RUN));
    delete(&second, RUN);
    switch_off(&mut second);
    for machine in 0..2 {
        first.kill(1 + machine);
        move_disk((&second, machine), (&first, 1 + machine));
        first.boot(1 + machine);
        first.wait_until_healthy(1 + machine);
    }
    finish(&first, OTHER);
    digest_of(&first, RUN);
    assert_serves_all_parts(&first, RUN);
}

#[test]
fn disks_that_come_back_together_do_not_bring_the_deletion_of_a_run_that_stayed_at_home() {
    let mut first = Cluster::start(3);
    // With two copies, so that two machines can delete it.
    command(&first, Method::PUT, &format!("/runs/{RUN}"), submission(&[], &settings()));
    digest_of(&first, RUN);
    let id = switch_off(&mut first);
    let second = first.beside(2);
    (0..2).for_each(|machine| move_disk((&first, 1 + machine), (&second, machine)));
    let mut second = second.booted();
    adopt(&second, &id);
    assert_eq!(status_of(&second, RUN), 200);
    let homes = [0, 1].map(|machine| second.data(machine).join(format!("saved-{}", id_of(&second))));
    let is_kept = || homes.iter().any(|home| has_file_in(home, RUN));
    assert!(is_kept());
    command(&second, Method::DELETE, &format!("/runs/{RUN}"), Vec::new());
    eventually("its files to leave the cluster's own folders", || (!is_kept()).then_some(()));
    switch_off(&mut second);

    (0..2).for_each(|machine| move_disk((&second, machine), (&first, 1 + machine)));
    let first = first.booted();
    finish(&first, OTHER);
    assert_serves_all_parts(&first, RUN);
    assert!(has_file(&first, 0, RUN), "its last files are gone");
}
