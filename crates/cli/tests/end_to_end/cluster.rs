//! The client against agents of their own, with TLS and the real etcd.

use std::process::Command;
use std::sync::atomic::{AtomicU8, Ordering};

use rustix::process::Signal;

use crate::rig::{PHOLD, Rig, Running, SLOWLY};

/// Three machines, each on a loopback address that no other test has, so that their ports are free.
pub struct Machines {
    pub hosts: [String; 3],
    pub agents: Vec<Running>,
}

impl Machines {
    pub fn start(rig: &Rig) -> Self {
        Self::start_on(rig, Self::new_hosts(), "")
    }

    /// With an etcd that is not the agents' own, so that no loss of theirs can take the record with it.
    pub fn with_operators_etcd(rig: &Rig) -> (Self, Running) {
        let hosts = Self::new_hosts();
        let [clients, peers] = [2379, 2380].map(|port| format!("http://{}:{port}", hosts[0]));
        let options = format!(
            "--initial-cluster default={peers} --listen-peer-urls {peers} --initial-advertise-peer-urls {peers} \
             --listen-client-urls {clients} --advertise-client-urls {clients}"
        );
        let mut etcd = Command::new(tidewarp_register::find_etcd().unwrap());
        etcd.env_clear();
        (Self::start_on(rig, hosts, &format!("--etcd {clients}")), rig.start_as(etcd, &options))
    }

    pub fn new_hosts() -> [String; 3] {
        static CLUSTERS: AtomicU8 = AtomicU8::new(0);
        let [.., high, low] = std::process::id().to_be_bytes();
        let first = 3 * CLUSTERS.fetch_add(1, Ordering::Relaxed);
        [1, 2, 3].map(|host| format!("127.{}.{low}.{}", high | 0x80, first + host))
    }

    pub fn start_on(rig: &Rig, hosts: [String; 3], options: &str) -> Self {
        if !rig.path("keys").exists() {
            rig.ok("credentials keys");
        }
        let common = format!("--hosts {} --credentials keys {options}", hosts.join(","));
        let agent = |host| rig.start(&format!("agent {common} --address {host} --data {host}"));
        Self { agents: hosts.iter().map(agent).collect(), hosts }
    }

    /// Options that name just one agent.
    pub fn through(&self, machine: usize) -> String {
        format!("--cluster https://{}:7400 --credentials keys", self.hosts[machine])
    }
}

#[test]
fn clients_carry_on_at_the_same_row_when_their_agent_is_killed_or_frozen() {
    for signal in [Signal::KILL, Signal::STOP] {
        let rig = Rig::new();
        let (expected, machines) = (rig.sequential(PHOLD), Machines::start(&rig));
        let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} {} --out out", machines.through(0)));
        rig.wait_for_parts(&mut run, "out", 1);
        let mut follower = rig.start(&format!("follow {}", machines.through(0)));
        run.wait_until("the follower has rows", || (follower.printed().lines().count() > 1).then_some(()));
        machines.agents[0].process().signal(signal);
        assert!(follower.printed().len() < expected.tables[0].len(), "the fault came too late");

        assert!(follower.exits_with(0).stdout == expected.tables[0], "rows were skipped or repeated");
        run.exits_with(0);
        rig.assert_results("out", &expected);
    }
}

#[test]
fn a_cluster_queues_a_second_run_and_resumes_a_stopped_one() {
    let rig = Rig::new();
    let (expected, machines) = (rig.sequential(PHOLD), Machines::start(&rig));
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} {} --out first", machines.through(0)));
    rig.wait_for_parts(&mut run, "first", 1);
    let second = format!("run {PHOLD} --workers 4 --runs-at-once 1 {} --out second", machines.through(1));
    let mut second = rig.start(&second);
    let list = format!("runs {}", machines.through(2));
    second.wait_until("a place in the queue", || rig.ok(&list).contains("queued").then_some(()));

    let mut follower = rig.start("follow first");
    run.interrupt();
    let printed = follower.exits_with(3).says("interrupted").stdout.lines().count() as u64;
    assert_eq!(printed, 1 + rig.summary("first").rows["events"]);

    second.exits_with(0);
    rig.assert_results("second", &expected);
    rig.ok("resume first --workers 5");
    rig.assert_results("first", &expected);
    assert!(rig.ok(&format!("status {}", machines.through(2))).contains("is finished"));
    rig.ok("delete first second");
    assert!(rig.ok(&list).contains("no runs"));
}

#[test]
fn clients_of_a_lost_cluster_stop_and_name_its_machines() {
    let rig = Rig::new();
    let Machines { hosts, agents } = Machines::start(&rig);
    let access = format!("--cluster {} --credentials keys", hosts[0]);
    let mut run = rig
        .start(&format!("run {PHOLD} {SLOWLY} --set phold.end=1000000000000 {access} --wait 15s --out out"));
    rig.wait_for_parts(&mut run, "out", 1);

    rig.ok("credentials others");
    rig.start(&format!("status --cluster {} --credentials others --wait 1s", hosts[0]))
        .exits_with(3)
        .says("certificate");
    std::fs::copy(rig.path("keys/ca.crt"), rig.path("others/ca.crt")).unwrap();
    rig.start(&format!("cancel --cluster {} --credentials others", hosts[0])).exits_with(2).says("token");

    drop(agents);
    let ended = run.exits_with(3);
    hosts.iter().for_each(|host| _ = ended.says(host));
    rig.ok("verify out");
}

#[test]
fn a_store_is_neither_added_nor_taken_away_until_the_runs_have_been_moved() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    rig.ok(&format!("run {PHOLD} --workers 3 --copies 3 {} --out out", machines.through(0)));
    let Machines { hosts, agents } = machines;
    drop(agents);
    let store = format!("--store file://{}", rig.path("store").display());
    for agent in Machines::start_on(&rig, hosts.clone(), &store).agents {
        crate::rig::poll(|| agent.complaints().contains("--store would hide").then_some(())).unwrap();
    }
    std::fs::create_dir(rig.path("store")).unwrap();
    for host in &hosts {
        std::fs::rename(rig.path(host).join("saved"), rig.path(format!("store/{host}:7400"))).unwrap();
    }
    let machines = Machines::start_on(&rig, hosts, &store);
    assert!(rig.ok(&format!("follow {}", machines.through(0))) == rig.ok("follow out"));
    drop(machines.agents);
    for agent in Machines::start_on(&rig, machines.hosts, "").agents {
        crate::rig::poll(|| agent.complaints().contains("--store would hide").then_some(())).unwrap();
    }
}

#[test]
fn a_folder_leads_to_its_cluster_without_the_machine_that_was_named() {
    let rig = Rig::new();
    let mut machines = Machines::start(&rig);
    rig.ok(&format!("run {PHOLD} --workers 2 --copies 3 {} --out out", machines.through(0)));
    drop(machines.agents.remove(0));
    let run = rig.json("out/run.json")["engine"]["cluster"]["job"]["run"].as_u64().unwrap();
    let shows_it = |line: &str| line.contains(&format!("{run:016x}")) && line.contains("finished");
    let look = || rig.start("runs out").wait().stdout.lines().any(shows_it).then_some(());
    machines.agents[0].wait_until("the run is listed as finished", look);
}

#[test]
fn it_leads_to_the_whole_list_at_once_if_the_record_has_outlived_that_machine() {
    let rig = Rig::new();
    let (mut machines, _etcd) = Machines::with_operators_etcd(&rig);
    rig.ok(&format!("run {PHOLD} --workers 2 --copies 3 {} --out out", machines.through(0)));
    drop(machines.agents.remove(0));
    assert!(rig.ok("runs out").contains("finished"));
}
