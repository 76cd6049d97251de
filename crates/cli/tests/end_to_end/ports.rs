//! A local run's ports carry its token in the clear, so nobody else may ever be behind them.

use std::net::TcpListener;
use std::time::Duration;

use rustix::process::Signal;

use crate::rig::{Cluster, PHOLD, Rig, Running, SLOWLY, poll};

fn endless_run(rig: &Rig) -> (Running, Cluster) {
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --set phold.end=1000000000000 --out out"));
    let cluster = rig.wait_for_workers(&mut run, "out", 2);
    (run, cluster)
}

fn take_port(cluster: &Cluster, machine: usize) -> Option<TcpListener> {
    TcpListener::bind(cluster.0["machines"][machine]["name"].as_str().unwrap()).ok()
}

#[test]
fn a_port_is_not_free_while_its_agent_is_dead() {
    let rig = Rig::new();
    let (run, cluster) = endless_run(&rig);
    run.process().signal(Signal::STOP);
    let agent = cluster.agents()[1];
    agent.signal(Signal::KILL);
    poll(|| (!agent.is_alive()).then_some(())).unwrap();
    // Its other threads take a moment more to let go of its files.
    std::thread::sleep(Duration::from_millis(500));
    assert!(take_port(&cluster, 1).is_none());
}

#[test]
fn nothing_is_sent_to_the_ports_of_a_command_that_was_killed() {
    let rig = Rig::new();
    let (mut run, cluster) = endless_run(&rig);
    let mut follower = rig.start("follow out --wait 3s");
    poll(|| (follower.printed().lines().count() > 1).then_some(())).unwrap();
    follower.process().signal(Signal::STOP);
    run.process().signal(Signal::KILL);
    run.wait();
    // After a power cut the file would still be there.
    poll(|| (!rig.path("out/cluster.json").exists()).then_some(())).unwrap();
    rig.write("out/cluster.json", &cluster.0.to_string());
    let thieves = [0, 1].map(|machine| poll(|| take_port(&cluster, machine)).unwrap());
    follower.process().signal(Signal::CONT);
    follower.wait();

    // As when `resume` has taken the folder, and not yet started its agents.
    let _writer = tidewarp_results::Writer::reopen(&rig.path("out")).unwrap();
    rig.start("status out --wait 1s").wait();
    for thief in thieves {
        thief.set_nonblocking(true).unwrap();
        assert!(thief.accept().is_err(), "a client called");
    }
}

#[test]
fn the_file_that_names_them_does_not_outlive_a_command_that_was_killed() {
    let rig = Rig::new();
    let (run, _) = endless_run(&rig);
    run.process().signal(Signal::KILL);
    poll(|| (!rig.path("out/cluster.json").exists()).then_some(())).expect("it is removed");
}
