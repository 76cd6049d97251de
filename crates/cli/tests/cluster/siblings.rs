//! Agents that share a computer, in a cluster that has another.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use rustix::process::{Pid, Signal};

use crate::job::{Job, SLOW};
use crate::rig::{Cluster, PROGRAM, eventually, signal};

const SIBLINGS: [usize; 3] = [0, 2, 3];

/// Agent 1 may use only one of the cores, so it counts as another computer.
fn two_computers() -> Cluster {
    let mut cluster = Cluster::only_operators_etcd(4).debugged();
    let cores = rustix::thread::sched_getaffinity(None).unwrap();
    let core = (0..).find(|&it| cores.is_set(it)).unwrap();
    assert!(cores.count() > 1, "this test needs two cores");
    let pinned = cluster.path("pinned");
    fs::write(&pinned, format!("#!/bin/sh\nexec taskset -c {core} {PROGRAM} \"$@\"")).unwrap();
    fs::set_permissions(&pinned, fs::Permissions::from_mode(0o700)).unwrap();
    SIBLINGS.into_iter().for_each(|machine| cluster.boot(machine));
    cluster.boot_program(1, &pinned);
    for machine in 0..4 {
        cluster.wait_until_healthy(machine);
        eventually("an agent to find its computer", || {
            cluster.log(machine).contains("found its computer").then_some(())
        });
    }
    cluster
}

/// Which file a worker's frames pass through.
fn segment_of(worker: Pid) -> Option<u64> {
    let mut files =
        fs::read_dir(format!("/proc/{}/fd", worker.as_raw_nonzero())).ok()?.flatten().map(|it| it.path());
    let frames =
        files.find(|it| fs::read_link(it).is_ok_and(|it| it.to_string_lossy().contains("tidewarp-frames")));
    Some(fs::metadata(frames?).ok()?.ino())
}

fn has_relay(agent: Pid) -> bool {
    let threads = fs::read_dir(format!("/proc/{}/task", agent.as_raw_nonzero())).unwrap().flatten();
    threads.filter_map(|it| fs::read_to_string(it.path().join("comm")).ok()).any(|it| it == "relay\n")
}

/// Strikes the head or another sibling while the run needs it, and demands the oracle's result from the rest.
fn outlives(is_head: bool, strike: fn(&mut Cluster, usize)) {
    let mut cluster = two_computers();
    let mut job = Job::submit(&cluster, &[SLOW], &crate::job::settings());
    let hold = job.hold_after(&cluster, 0);
    let victim = eventually("siblings with one segment and one relay", || {
        let segment = |machine| segment_of(*cluster.workers(machine).first()?);
        // One that the tests beside it starve of a core may be left out.
        let working = Vec::from_iter(SIBLINGS.into_iter().filter_map(|it| Some((it, segment(it)?))));
        let (heads, others): (Vec<_>, Vec<_>) =
            working.iter().map(|it| it.0).partition(|&it| has_relay(cluster.agent_pid(it)));
        let are_one = working.iter().all(|it| it.1 == working[0].1 && Some(it.1) != segment(1));
        (are_one && heads.len() == 1).then_some(if is_head { *heads.first()? } else { *others.first()? })
    });
    let frozen = cluster.workers(victim);
    strike(&mut cluster, victim);
    hold.workers.iter().filter(|it| !frozen.contains(it)).for_each(|&it| signal(it, Signal::CONT));
    job.finish_recovered(&cluster, &hold);
}

#[test]
fn the_head_is_killed() {
    outlives(true, Cluster::kill);
}

#[test]
fn the_head_is_paused() {
    outlives(true, |cluster, victim| cluster.signal_machine(victim, Signal::STOP));
}

#[test]
fn another_sibling_is_killed() {
    outlives(false, Cluster::kill);
}
