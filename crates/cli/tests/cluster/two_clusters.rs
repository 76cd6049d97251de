//! Two clusters, and the machines, disks and etcd that go from one to the other.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use reqwest::{Method, StatusCode};
use rustix::process::{Resource, getrlimit, prlimit};
use serde_json::Value;
use tidewarp_api::CLUSTER_HEADER;
use tidewarp_catalog::Catalog;
use tidewarp_checkpoint::{EpochId, Lineage, PieceStore, Tombstone, is_segment_name};
use tidewarp_node::RealDisk;

use crate::job::{Job, command, settings, submission};
use crate::moved_disks::*;
use crate::rig::{Cluster, PROGRAM, eventually};
use crate::samples::{copy, files};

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
fn a_disk_from_another_cluster_is_left_untouched_and_finds_its_tombstones_again_at_home() {
    let mut first = Cluster::start(2);
    let mut second = first.beside(2).booted();
    [&first, &second].iter().for_each(|cluster| [RUN, OTHER].iter().for_each(|run| finish(cluster, run)));
    delete(&first, OTHER);
    delete(&second, RUN);
    switch_off(&mut second);

    move_disk((&second, 1), (&first, 2));
    let before = files(&first.data(2).join("saved"));
    first.boot(2);
    finish(&first, KEPT);
    assert_eq!(status_of(&first, RUN), StatusCode::OK);
    assert!(files(&first.data(2).join("saved")) == before);

    first.kill(2);
    move_disk((&first, 2), (&second, 0));
    // Of its two disks, only the one that has been away is left.
    let second = second.booted();
    assert_eq!([OTHER, KEPT].map(|run| status_of(&second, run)), [200, 404]);
    let submit =
        || second.api.request(Method::PUT, 0, &format!("/runs/{RUN}")).body(submission(&[], &settings()));
    let answer = eventually("an answer", || submit().send().ok().filter(|it| it.status() != 503));
    assert_eq!(answer.status(), StatusCode::CONFLICT);
}

/// It is down. Its third host alone has two runs. The other hosts' disks served another cluster at the same addresses, which
/// has another scenario under the first id, has deleted the second, and has a third run. Gives that cluster's id too, and
/// the first run's digest here.
pub fn with_two_strangers() -> (Cluster, String, Value) {
    let mut first = Cluster::start(3);
    [RUN, OTHER].iter().for_each(|run| finish(&first, run));
    let digest = digest_of(&first, RUN);
    switch_off(&mut first);

    let mut second = first.beside(2);
    second.api.addresses = first.api.addresses.clone();
    let mut second = second.booted();
    finish_with(&second, RUN, &["seed=2"]);
    assert_ne!(digest_of(&second, RUN), digest);
    [OTHER, KEPT].iter().for_each(|run| finish(&second, run));
    delete(&second, OTHER);
    let id = switch_off(&mut second);
    (0..2).for_each(|machine| move_disk((&second, machine), (&first, machine)));
    (first, id, digest)
}

fn assert_strangers_wait_to_be_adopted(mut cluster: Cluster, from: &str, digest: &Value) {
    let before = [0, 1].map(|machine| files(&cluster.data(machine).join("saved")));
    (0..2).for_each(|machine| cluster.boot(machine));
    assert_eq!(eventually("the list", || cluster.api.get(0, "/runs")), b"[]");
    assert!(
        !ask(&cluster, "adopt", &["--from", from, "--wait", "1s"]).status.success(),
        "an id may be taken"
    );
    cluster.boot(2);
    assert_eq!([RUN, OTHER, KEPT].map(|run| status_of(&cluster, run)), [200, 200, 404]);

    let advice = String::from_utf8(ask(&cluster, "runs", &[]).stderr).unwrap();
    let machines = cluster.api.addresses[..2].join(", ");
    assert!(
        advice.contains(&format!("on {machines}. To take them in: tidewarp adopt --from {from}")),
        "{advice}"
    );
    assert!(ask(&cluster, "adopt", &["--from", from, "--dry-run"]).status.success());
    assert_eq!(ask(&cluster, "adopt", &["--from", "nowhere"]).status.code(), Some(2));
    assert_eq!(status_of(&cluster, KEPT), 404);

    let output = ask(&cluster, "adopt", &["--from", from]);
    assert!(
        output.status.code() == Some(1) && String::from_utf8_lossy(&output.stderr).contains(RUN),
        "{output:?}"
    );
    [RUN, OTHER, KEPT].iter().for_each(|run| assert_serves_all_parts(&cluster, run));
    assert_eq!(digest_of(&cluster, RUN), *digest);

    switch_off(&mut cluster);
    let cluster = cluster.booted();
    assert_serves_all_parts(&cluster, KEPT);
    [RUN, KEPT].iter().for_each(|run| command(&cluster, Method::DELETE, &format!("/runs/{run}"), Vec::new()));
    assert!([0, 1].map(|machine| files(&cluster.data(machine).join("saved"))) == before);
}

#[test]
fn another_clusters_disks_neither_delete_a_run_nor_answer_for_one_though_its_host_is_down() {
    let (cluster, from, digest) = with_two_strangers();
    assert_strangers_wait_to_be_adopted(cluster, &from, &digest);
}

#[test]
fn nor_do_disks_with_no_label() {
    let (cluster, _, digest) = with_two_strangers();
    (0..2).for_each(|machine| remove_label(&cluster, machine));
    assert_strangers_wait_to_be_adopted(cluster, "unlabelled", &digest);
}

/// What a start under the disk's own hosts leaves as it is. It drops a power cut's drafts, and merges the catalog's segments.
fn whole_files(cluster: &Cluster, machine: usize) -> (BTreeMap<PathBuf, Vec<u8>>, Catalog) {
    let mut whole = files(&cluster.data(machine).join("saved"));
    whole.retain(|name, _| name.to_str().is_none_or(|it| !it.ends_with(".draft") && !is_segment_name(it)));
    (whole, tidewarp_catalog::files::read(&RealDisk::inside(cluster.data(machine))).unwrap().catalog)
}

#[test]
fn nor_do_they_delete_a_run_that_only_an_unlisted_machine_has_when_the_agents_are_given_their_id() {
    let (mut cluster, id, digest) = with_two_strangers();
    cluster.id = Some(id);
    move_disk((&cluster, 2), (&cluster, 3));
    let mut cluster = cluster.booted();
    assert_eq!(status_of(&cluster, KEPT), 200);
    let before = whole_files(&cluster, 3);
    cluster.boot(3);
    eventually("its runs to be named", || {
        cluster.api.json(0, "/foreign").filter(|it| it.to_string().contains(OTHER))
    });
    finish(&cluster, "00000000000000dd");
    let after = whole_files(&cluster, 3);
    assert!(after == before, "{:?} became {:?}", before.0.keys(), after.0.keys());
    let (mut salvage, out) = (cluster.command("salvage"), cluster.path("out"));
    salvage.args((0..4).map(|it| cluster.data(it))).args(["--run", OTHER, "--out"]).arg(&out);
    assert!(salvage.output().unwrap().status.success());
    assert_eq!(
        serde_json::from_slice::<Value>(&fs::read(out.join("summary.json")).unwrap()).unwrap()["digest"],
        digest
    );

    // Without the strangers, the first cluster serves its runs again.
    switch_off(&mut cluster);
    cluster.id = None;
    (0..2).for_each(|machine| fs::remove_dir_all(cluster.data(machine)).unwrap());
    move_disk((&cluster, 3), (&cluster, 2));
    for folder in fs::read_dir(cluster.data(2)).unwrap().map(Result::unwrap) {
        if folder.file_name().to_string_lossy().starts_with("saved-") {
            fs::remove_dir_all(folder.path()).unwrap();
        }
    }
    let cluster = cluster.booted();
    assert_eq!(digest_of(&cluster, OTHER), digest);
    assert_serves_all_parts(&cluster, OTHER);
}

#[test]
fn salvage_takes_the_run_that_was_saved_here_and_not_another_clusters_with_its_id() {
    let (cluster, _, digest) = with_two_strangers();
    let mut cluster = cluster.booted();
    switch_off(&mut cluster);
    let salvaged = |run| {
        let (mut salvage, out) = (cluster.command("salvage"), cluster.path(run));
        salvage.args([0, 2].map(|it| cluster.data(it))).args(["--run", run, "--out"]).arg(&out);
        assert!(salvage.output().unwrap().status.success());
        serde_json::from_slice::<Value>(&fs::read(out.join("summary.json")).unwrap()).unwrap()["digest"]
            .take()
    };
    assert_eq!([RUN, OTHER, KEPT].map(salvaged), [(); 3].map(|()| digest.clone()));
}

#[test]
fn salvage_names_another_clusters_run_with_the_id_and_can_be_told_to_take_it() {
    let (cluster, other, digest) = with_two_strangers();
    let salvage = |out: &str, more: &[&str]| {
        let (mut salvage, out) = (cluster.command("salvage"), cluster.path(out));
        salvage.args((0..3).map(|it| cluster.data(it))).args(["--run", RUN, "--out"]).arg(&out).args(more);
        let said = String::from_utf8(salvage.output().unwrap().stderr).unwrap();
        let summary: Value = serde_json::from_slice(&fs::read(out.join("summary.json")).unwrap()).unwrap();
        (summary["digest"] == digest, said)
    };
    let (is_the_firsts, said) = salvage("second", &[]);
    let first = said.split_once("--from ").unwrap().1.split(' ').next().unwrap();
    assert!(!is_the_firsts && first != other && salvage("first", &["--from", first]).0, "{said}");
}

#[test]
fn adoption_passes_over_a_run_whose_deletion_one_disk_missed_and_can_be_completed_later() {
    let mut cluster = Cluster::start(3);
    miss_a_deletion(&mut cluster, RUN);
    finish(&cluster, KEPT);
    switch_off(&mut cluster);
    (0..3).for_each(|machine| remove_label(&cluster, machine));
    // The parts are left only on a machine that comes late.
    move_disk((&cluster, 1), (&cluster, 3));
    for (name, _) in
        files(&cluster.data(0)).into_iter().filter(|(it, _)| it.extension() == Some("parquet".as_ref()))
    {
        fs::remove_file(cluster.data(0).join(name)).unwrap();
    }

    let mut cluster = cluster.booted();
    adopt(&cluster, "unlabelled");
    assert_eq!(status_of(&cluster, RUN), 404);
    assert!(has_file(&cluster, 2, RUN), "adoption removes nothing");
    cluster.boot(3);
    let is_named =
        || cluster.api.json(0, "/foreign").filter(|it| it.to_string().contains(&cluster.api.addresses[3]));
    assert_eq!(eventually("the late machine", is_named)[0]["adoption"], "waiting");
    adopt(&cluster, "unlabelled");
    digest_of(&cluster, KEPT);
    assert_serves_all_parts(&cluster, KEPT);
}

#[test]
fn the_runs_that_ca1633c_had_marked_as_brought_wait_to_be_adopted() {
    const FORMER: &str = "00000000000000f1";
    let mut cluster = Cluster::start(2);
    finish(&cluster, RUN);
    switch_off(&mut cluster);
    let record = PieceStore(&RealDisk::inside(cluster.data(0))).contents().unwrap().epoch.lineage;
    let aside = cluster.beside(2);
    (0..2).for_each(|machine| move_disk((&cluster, machine), (&aside, machine)));
    let mut cluster = cluster.booted();
    finish(&cluster, KEPT);
    switch_off(&mut cluster);
    for machine in 0..2 {
        // That release had no catalog.
        let files = fs::read_dir(aside.data(machine).join("saved")).unwrap().map(Result::unwrap);
        files
            .filter(|it| it.file_name().to_string_lossy().starts_with("catalog-"))
            .for_each(|it| fs::remove_file(it.path()).unwrap());
        copy(&aside.data(machine).join("saved"), &cluster.data(machine).join("saved"));
        for mark in [format!("brought-{record}-from-{FORMER}"), format!("came-from-{FORMER}")] {
            fs::write(cluster.data(machine).join("saved").join(mark), "").unwrap();
        }
    }
    let cluster = cluster.booted();
    assert_eq!([RUN, KEPT].map(|run| status_of(&cluster, run)), [404, 200]);
    adopt(&cluster, FORMER);
    assert_serves_all_parts(&cluster, RUN);
}

#[test]
fn runs_are_adopted_within_an_object_store() {
    let mut cluster = Cluster::new(2);
    fs::create_dir(cluster.path("store")).unwrap();
    cluster.store = Some(format!("file://{}", cluster.path("store").display()));
    let mut cluster = cluster.booted();
    finish(&cluster, RUN);
    let label = format!("cluster-{}", switch_off(&mut cluster));
    for address in &cluster.api.addresses[..2] {
        fs::remove_file(cluster.path("store").join(address).join(&label)).unwrap();
    }
    let cluster = cluster.booted();
    assert_eq!(status_of(&cluster, RUN), 404);
    adopt(&cluster, "unlabelled");
    assert_serves_all_parts(&cluster, RUN);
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
    tidewarp_checkpoint::Storage::put(
        &stray,
        &Tombstone { run: RUN.parse().unwrap(), copies: 1 }.name(),
        b"",
    )
    .unwrap();

    boot_with_a_full_disk(&mut cluster, 2);
    prlimit(Some(cluster.agent_pid(2)), Resource::Fsize, getrlimit(Resource::Fsize)).unwrap();
    finish(&cluster, OTHER);
    cluster.kill(2);
    cluster.boot(2);
    finish(&cluster, KEPT);
    assert_eq!(status_of(&cluster, RUN), StatusCode::OK);
}

#[test]
fn a_record_in_an_operators_etcd_is_refused_by_another_cluster() {
    let mut cluster = Cluster::with_operators_etcd(2);
    finish(&cluster, RUN);
    let id = switch_off(&mut cluster);
    let aside = cluster.beside(2);
    (0..2).for_each(|machine| move_disk((&cluster, machine), (&aside, machine)));

    // In another order, and with empty disks, the same hosts are another cluster.
    cluster.api.addresses.swap(0, 1);
    (0..2).for_each(|machine| cluster.boot(machine));
    let run = format!("/runs/{RUN}");
    for (method, path) in [(Method::GET, "/runs"), (Method::GET, "/health"), (Method::DELETE, &run)] {
        eventually("a refusal", || {
            let answer =
                cluster.api.request(method.clone(), 0, path).timeout(Duration::from_secs(20)).send().ok()?;
            assert_eq!(answer.status(), 503);
            answer.text().ok().filter(|text| text.contains(&id) && text.contains("--etcd-name"))
        });
    }
    switch_off(&mut cluster);

    cluster.api.addresses.swap(0, 1);
    (0..2).for_each(|machine| move_disk((&aside, machine), (&cluster, machine)));
    assert_serves_all_parts(&cluster.booted(), RUN);
}
