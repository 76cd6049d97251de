//! Hosts that are declared dead while they are only out of reach, so that two clusters go on for a while.

use std::net::TcpStream;
use std::ops::Range;
use std::time::Duration;

use rustix::process::Signal;

use crate::cluster::Machines;
use crate::rig::{PHOLD, Rig, SLOWLY, poll};

/// A frozen agent cannot be declared dead while its port takes connections. Once its queue is full, it is as silent as behind a cut.
fn fill_the_queue_of(host: &str) {
    let address = format!("{host}:7400").parse().unwrap();
    while TcpStream::connect_timeout(&address, Duration::from_millis(500)).is_ok() {}
}

/// The sides take turns at being frozen, so neither hears of the other until the end.
#[test]
fn nothing_that_either_side_saved_is_lost_when_they_meet_again() {
    let rig = Rig::new();
    let (expected, hosts) = (rig.sequential(PHOLD), [Machines::new_hosts(), Machines::new_hosts()].concat());
    rig.ok("credentials keys");
    let common = format!("--hosts {} --credentials keys", hosts[..5].join(","));
    let start = |host| rig.start(&format!("agent {common} --address {host} --data {host}"));
    let agents = Vec::from_iter(hosts[..5].iter().map(start));
    let signal = |side: Range<usize>, signal| {
        agents[side].iter().for_each(|agent| agent.process().signal_family(signal));
    };
    let through = |machine: usize| format!("--cluster https://{}:7400 --credentials keys", hosts[machine]);
    let (here, there) = (through(0), through(2));
    let slowly = SLOWLY.replace("--workers 2", "--workers 5");
    for out in ["both", "only-there"] {
        let mut run = rig.start(&format!("run {PHOLD} {slowly} --copies 5 {here} --out {out}"));
        rig.wait_for_parts(&mut run, out, 1);
        run.interrupt();
    }
    rig.copy("both", "both-again");

    signal(2..5, Signal::STOP);
    hosts[2..5].iter().for_each(|host| fill_the_queue_of(host));
    rig.ok(&format!("resume both --dead {} --copies 2 --wait 240s", hosts[2..5].join(",")));
    rig.ok(&format!("run {PHOLD} --workers 2 {here} --out new-here"));
    signal(0..2, Signal::STOP);
    signal(2..5, Signal::CONT);
    for out in ["both-again", "only-there"] {
        rig.ok(&format!("resume {out} --copies 2 {there} --wait 240s"));
    }
    rig.ok(&format!("run {PHOLD} --workers 2 {there} --out new-there"));
    signal(0..2, Signal::CONT);

    let is_one_cluster = |machine| {
        let list = rig.start(&format!("runs {}", through(machine))).wait().stdout;
        list.matches("finished").count() == 4
    };
    let has_healed = poll(|| (0..5).all(is_one_cluster).then_some(())).is_some();
    assert!(has_healed, "{}", rig.ok(&format!("runs {here}")));
    for out in ["both", "both-again", "only-there", "new-here", "new-there"] {
        rig.assert_results(out, &expected);
        let run = rig.json(&format!("{out}/run.json"))["engine"]["cluster"]["job"]["run"].as_u64().unwrap();
        for side in [&here, &there] {
            assert!(
                rig.ok(&format!("follow --run {run:016x} {side}")) == expected.tables[0],
                "{out} lost rows"
            );
        }
    }
}
