//! What the tests of disks that change hands have in common.

use std::fs;
use std::path::Path;
use std::process::Output;

use reqwest::{Method, StatusCode};
use serde_json::Value;
use tidewarp_api::CLUSTER_HEADER;
use tidewarp_checkpoint::PieceStore;
use tidewarp_node::RealDisk;

use crate::job::{command, on_every_machine, settings, submission};
use crate::rig::{Cluster, eventually};

pub const RUN: &str = "00000000000000aa";
pub const OTHER: &str = "00000000000000bb";
pub const KEPT: &str = "00000000000000cc";

/// On all the disks, of two machines or three.
pub fn finish(cluster: &Cluster, run: &str) {
    finish_with(cluster, run, &[]);
}

/// On three machines. The third is then switched off, and misses the run's deletion.
pub fn miss_a_deletion(cluster: &mut Cluster, run: &str) {
    command(cluster, Method::PUT, &format!("/runs/{run}"), submission(&[], &settings()));
    digest_of(cluster, run);
    let store = RealDisk::inside(cluster.data(2));
    let manifest = || PieceStore(&store).contents_of(run.parse().unwrap()).ok()?.manifests.pop_first();
    eventually("the third disk to have it", manifest);
    cluster.kill(2);
    delete(cluster, run);
}

pub fn finish_with(cluster: &Cluster, run: &str, overrides: &[&str]) {
    let settings = if cluster.running().len() == 3 { on_every_machine() } else { settings() };
    command(cluster, Method::PUT, &format!("/runs/{run}"), submission(overrides, &settings));
    digest_of(cluster, run);
}

/// Waits until the run is known to have finished.
pub fn digest_of(cluster: &Cluster, run: &str) -> Value {
    let status = || cluster.api.json(cluster.running()[0], &format!("/runs/{run}"));
    eventually("the run's end", || status().filter(|status| status["state"] == "finished"))["digest"].take()
}

pub fn status_of(cluster: &Cluster, run: &str) -> StatusCode {
    let request = || cluster.api.request(Method::GET, cluster.running()[0], &format!("/runs/{run}"));
    eventually("an answer", || Some(request().send().ok()?.status()).filter(|&status| status != 503))
}

pub fn has_file(cluster: &Cluster, machine: usize, start: &str) -> bool {
    has_file_in(&cluster.data(machine).join("saved"), start)
}

pub fn has_file_in(folder: &Path, start: &str) -> bool {
    let mut files = fs::read_dir(folder).into_iter().flatten();
    files.any(|file| file.unwrap().file_name().to_string_lossy().starts_with(start))
}

pub fn delete(cluster: &Cluster, run: &str) {
    command(cluster, Method::DELETE, &format!("/runs/{run}"), Vec::new());
    let is_gone = || cluster.running().into_iter().all(|machine| !has_file(cluster, machine, run));
    eventually("the deletion to spread", || is_gone().then_some(()));
}

pub fn id_of(cluster: &Cluster) -> String {
    let ask = || cluster.api.request(Method::GET, cluster.running()[0], "/agent").send().ok();
    eventually("an answer", ask).headers()[CLUSTER_HEADER].to_str().unwrap().into()
}

/// Stops every agent, and gives the cluster's id.
pub fn switch_off(cluster: &mut Cluster) -> String {
    let id = id_of(cluster);
    cluster.kill_together(cluster.running());
    id
}

/// Stops every agent. Those that start from now on keep the cluster's id, whatever their hosts.
pub fn switch_off_for_a_change(cluster: &mut Cluster) {
    cluster.id = Some(switch_off(cluster));
}

pub fn declare_dead(cluster: &Cluster, run: &str, machines: &[String]) {
    let dead = serde_json::json!({ "dead": machines });
    command(cluster, Method::POST, &format!("/runs/{run}/resume"), dead.to_string().into());
}

pub fn move_disk((from, machine): (&Cluster, usize), (to, place): (&Cluster, usize)) {
    fs::remove_dir_all(to.data(place)).ok();
    fs::rename(from.data(machine), to.data(place)).unwrap();
}

pub fn remove_label(cluster: &Cluster, machine: usize) {
    for file in fs::read_dir(cluster.data(machine).join("saved")).unwrap().flatten() {
        if file.file_name().to_string_lossy().starts_with("cluster-") {
            fs::remove_file(file.path()).unwrap();
        }
    }
}

pub fn ask(cluster: &Cluster, subcommand: &str, options: &[&str]) -> Output {
    let url = format!("https://{}", cluster.api.addresses[cluster.running()[0]]);
    cluster.command(subcommand).args(["--cluster", &url]).args(options).output().unwrap()
}

pub fn adopt(cluster: &Cluster, from: &str) {
    let output = ask(cluster, "adopt", &["--from", from]);
    assert!(output.status.success(), "{output:?}");
}

pub fn assert_serves_all_parts(cluster: &Cluster, run: &str) {
    let listing =
        eventually("the parts", || cluster.api.json(0, &format!("/runs/{run}/tables/events/parts")));
    assert_eq!(listing["state"], "finished");
    let parts = listing["parts"].as_array().unwrap();
    assert!(!parts.is_empty());
    for part in parts {
        eventually("a part", || {
            cluster.api.get(0, part["url"].as_str().unwrap().split_once(":7400").unwrap().1)
        });
    }
}
