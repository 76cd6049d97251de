//! A local run's processes: listed, restarted, and never left behind.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use rustix::process::Signal;

use crate::rig::{PHOLD, Rig, SLOWLY, poll};

#[test]
fn no_process_outlives_a_finished_run() {
    let rig = Rig::new();
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --out out"));
    let cluster = rig.wait_for_workers(&mut run, "out", 2);
    assert_eq!(rig.path("out/cluster.json").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    run.exits_with(0).says("copies of each checkpoint share this host");
    assert!(![cluster.agents(), cluster.workers()].concat().iter().any(|process| process.is_alive()));
    assert!(!rig.path("out/cluster.json").exists());

    let timeline = tidewarp_results::Folder::at(rig.path("out")).timeline().unwrap();
    assert!((0..2).all(|worker| timeline.iter().any(|row| row.worker == worker && row.events_committed > 0)));
}

#[test]
fn no_process_outlives_a_signal_not_even_a_paused_one() {
    for signal in [Signal::INT, Signal::TERM, Signal::HUP, Signal::KILL] {
        let rig = Rig::new();
        // Under `nohup` the command would inherit the tests' deafness to a hangup.
        let mut command = Command::new("env");
        command.args(["--default-signal=HUP", env!("CARGO_BIN_EXE_tidewarp")]);
        let mut run =
            rig.start_as(command, &format!("run {PHOLD} {SLOWLY} --set phold.end=1000000000000 --out out"));
        let cluster = rig.wait_for_workers(&mut run, "out", 2);
        let processes = [cluster.agents(), cluster.workers()].concat();
        // An id may pass to another process as soon as its own has gone.
        let births = Vec::from_iter(processes.iter().map(|process| process.birth()));
        cluster.workers()[0].signal(Signal::STOP);
        cluster.agents()[1].signal(Signal::STOP);
        run.process().signal(signal);
        let are_gone =
            || !processes.iter().zip(&births).any(|(it, birth)| it.is_alive() && it.birth() == *birth);
        match run.wait().code {
            Some(code) => assert_eq!((code, are_gone()), (3, true), "after {signal:?}"),
            None => {
                poll(|| are_gone().then_some(())).unwrap_or_else(|| panic!("processes outlived {signal:?}"))
            }
        }
    }
}

#[test]
fn a_stopped_worker_is_replaced_however_long_the_timeout() {
    let rig = Rig::new();
    let expected = rig.sequential(PHOLD);
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --worker-timeout 50m --out out"));
    rig.wait_for_workers(&mut run, "out", 2).workers()[0].signal(Signal::STOP);
    run.exits_with(0);
    rig.assert_results("out", &expected);
    assert!(rig.summary("out").recoveries > 0);
}

#[test]
fn a_killed_worker_and_a_killed_agent_are_replaced() {
    let rig = Rig::new();
    let expected = rig.sequential(PHOLD);
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --out out"));
    for victim in 0..2 {
        rig.wait_for_parts(&mut run, "out", rig.parts("out", "events").len() + 2);
        let cluster = rig.wait_for_workers(&mut run, "out", 2);
        let victim = [cluster.workers()[1], cluster.agents()[0]][victim];
        victim.signal(Signal::KILL);
        poll(|| {
            let cluster = rig.wait_for_workers(&mut run, "out", 2);
            (![cluster.agents(), cluster.workers()].concat().contains(&victim)).then_some(())
        })
        .expect("cluster.json is kept current");
    }
    run.exits_with(0);
    rig.assert_results("out", &expected);
    assert!(rig.summary("out").recoveries >= 2);
}
