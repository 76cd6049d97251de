//! A results folder that has come further than its cluster's disks.

use std::fs;
use std::process::{Child, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal};
use tidewarp_results::Folder;

use crate::rig::{Cluster, eventually, signal};
use crate::samples::copy;

const ENDLESS: &str = "model = 'phold'\nseed = 1\n[phold]\nlps = 500\nend = 1_000_000_000_000\nwork_ns = 600_000\n\
                       [output]\ntables = ['events']";

fn start(cluster: &Cluster, verb: &str, rest: &str) -> Child {
    let mut command = cluster.command(verb);
    command.args(rest.split(' ')).current_dir(cluster.path(".")).stdout(Stdio::piped()).spawn().unwrap()
}

fn cut_the_power_at(parts: usize, mut command: Child, cluster: &mut Cluster) {
    let folder = Folder::at(cluster.path("out"));
    eventually("the parts", || (folder.part_numbers("events").ok()?.len() >= parts).then_some(()));
    command.kill().and_then(|()| command.wait()).unwrap();
    cluster.kill_together(0..3);
}

#[test]
fn a_resumption_that_is_interrupted_while_it_catches_up_counts_all_the_folders_rows() {
    let mut cluster = Cluster::start(3);
    fs::write(cluster.path("endless.toml"), ENDLESS).unwrap();
    let line = format!(
        "endless.toml --out out --cluster https://{} --checkpoint-interval 100ms",
        cluster.api.addresses[0]
    );
    cut_the_power_at(1, start(&cluster, "run", &line), &mut cluster);
    let backups = [0, 1, 2].map(|it| (cluster.data(it), cluster.path(&format!("backup-{it}"))));
    backups.iter().for_each(|(data, backup)| copy(&data.join("saved"), &backup.join("saved")));
    let mut cluster = cluster.booted();
    cut_the_power_at(24, start(&cluster, "resume", "out"), &mut cluster);
    for (data, backup) in &backups {
        fs::remove_dir_all(data).and_then(|()| fs::rename(backup, data)).unwrap();
    }

    let cluster = cluster.booted();
    let mut command = start(&cluster, "resume", "out");
    std::thread::sleep(Duration::from_secs(1));
    signal(Pid::from_child(&command), Signal::TERM);
    assert_eq!(command.wait().unwrap().code(), Some(3));
    let counted = Folder::at(cluster.path("out")).summary().unwrap().unwrap().rows.get("events").copied();
    let followed = start(&cluster, "follow", "out").wait_with_output().unwrap().stdout;
    assert_eq!(counted, Some(followed.iter().filter(|&&byte| byte == b'\n').count() as u64 - 1));
}
