//! A cluster of agents, each on a loopback address and a folder of its own.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use reqwest::Method;
use reqwest::blocking::{Client, RequestBuilder};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::Value;
use tempfile::TempDir;
use tidewarp_credentials::Credentials;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewarp");
/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(90);

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(began.elapsed() < PATIENCE, "waited in vain for {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

pub fn signal(pid: Pid, signal: Signal) {
    // It may just have been replaced.
    kill_process(pid, signal).ok();
    await_effect(pid, signal);
}

fn await_effect(pid: Pid, signal: Signal) {
    if signal == Signal::STOP {
        crate::stopped::await_stop(pid.as_raw_nonzero().get() as u32);
    }
}

/// A client of every agent, including one more than the hosts, for a machine that joins.
#[derive(Clone)]
pub struct Api {
    pub http: Client,
    pub token: String,
    pub addresses: Vec<String>,
}

impl Api {
    pub fn without_token(&self, method: Method, machine: usize, path: &str) -> RequestBuilder {
        self.http.request(method, format!("https://{}{path}", self.addresses[machine]))
    }

    pub fn request(&self, method: Method, machine: usize, path: &str) -> RequestBuilder {
        self.without_token(method, machine, path).bearer_auth(&self.token)
    }

    pub fn get(&self, machine: usize, path: &str) -> Option<Vec<u8>> {
        let response = self.request(Method::GET, machine, path).send().ok()?.error_for_status().ok()?;
        response.bytes().ok().map(Into::into)
    }

    pub fn json(&self, machine: usize, path: &str) -> Option<Value> {
        serde_json::from_slice(&self.get(machine, path)?).ok()
    }

    pub fn machine_at(&self, address: &str) -> usize {
        self.addresses.iter().position(|other| other == address).expect("one of the machines")
    }
}

pub struct Cluster {
    pub api: Api,
    hosts: usize,
    agents: Vec<Option<Child>>,
    operators_etcd: Option<(Child, String)>,
    /// The URL that agents are given as `--store`.
    pub store: Option<String>,
    /// What agents are given as `--cluster-id`.
    pub id: Option<String>,
    /// Each letter is the `--zone` of one agent.
    pub zones: &'static str,
    /// Further options for every agent.
    pub flags: &'static [&'static str],
    /// Hosts that are listed after these, and never start.
    pub absent_hosts: Vec<String>,
    pub is_debugged: bool,
    pub folder: TempDir,
}

impl Cluster {
    pub fn start(hosts: usize) -> Self {
        Self::new(hosts).booted()
    }

    pub fn start_debugged(hosts: usize) -> Self {
        Self::new(hosts).debugged().booted()
    }

    /// Agents that start from now on do not replace a stopped worker at once, so that a test can hold a run.
    pub fn debugged(mut self) -> Self {
        self.is_debugged = true;
        self
    }

    /// With one etcd member that is not the agents' own.
    pub fn with_operators_etcd(hosts: usize) -> Self {
        Self::only_operators_etcd(hosts).booted()
    }

    /// The same, with no agent started.
    pub fn only_operators_etcd(hosts: usize) -> Self {
        Self::only_operators_etcd_with(hosts, &[])
    }

    pub fn only_operators_etcd_with(hosts: usize, etcds_flags: &[&str]) -> Self {
        let mut cluster = Self::new(hosts);
        let url = |port| format!("http://{}", cluster.api.addresses[hosts].replace("7400", port));
        let (peers, clients) = (url("2380"), url("2379"));
        let etcd = Command::new(tidewarp_register::find_etcd().unwrap())
            .current_dir(cluster.folder.path())
            .args(["--initial-cluster", &format!("default={peers}")])
            .args(["--listen-peer-urls", &peers, "--initial-advertise-peer-urls", &peers])
            .args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients])
            .args(etcds_flags)
            .stderr(Stdio::null())
            .spawn();
        cluster.operators_etcd = Some((etcd.unwrap(), clients));
        cluster
    }

    /// Two hosts with these options.
    pub fn pair(flags: &'static [&'static str]) -> Self {
        let mut cluster = Self::only_operators_etcd(2);
        cluster.flags = flags;
        cluster.booted()
    }

    /// Gives the cluster one more machine that may join.
    pub fn add_address(&mut self) {
        let mut address: std::net::SocketAddrV4 = self.api.addresses.last().unwrap().parse().unwrap();
        address.set_ip((address.ip().to_bits() + 1).into());
        self.api.addresses.push(address.to_string());
        self.agents.push(None);
    }

    pub fn operators_etcd(&self) -> &str {
        &self.operators_etcd.as_ref().expect("the cluster has one").1
    }

    pub fn booted(mut self) -> Self {
        (0..self.hosts).for_each(|machine| self.boot(machine));
        (0..self.hosts).for_each(|machine| self.wait_until_healthy(machine));
        self
    }

    /// With no agent started.
    pub fn new(hosts: usize) -> Self {
        // A network of its own within 127/8 keeps parallel tests, and their fixed ports, apart.
        let [a, b, c, ..] = RandomState::new().hash_one(()).to_le_bytes();
        let address = |machine| format!("127.{}.{b}.{}:7400", a | 1, usize::from(c & 0xf0) + machine + 1);
        let folder = tempfile::tempdir().unwrap();
        let credentials = Credentials::create(&folder.path().join("credentials"), &["localhost"]).unwrap();
        let tls = Arc::unwrap_or_clone(credentials.client().unwrap().api_client());
        let http = Client::builder().no_proxy().use_preconfigured_tls(tls).timeout(Duration::from_secs(3));
        let api = Api {
            http: http.build().unwrap(),
            token: credentials.token().reveal().into(),
            addresses: (0..=hosts).map(address).collect(),
        };
        Self {
            api,
            hosts,
            agents: (0..=hosts).map(|_| None).collect(),
            operators_etcd: None,
            store: None,
            id: None,
            zones: "",
            flags: &[],
            absent_hosts: Vec::new(),
            is_debugged: false,
            folder,
        }
    }

    /// Another cluster with the same credentials, and no agent started.
    pub fn beside(&self, hosts: usize) -> Self {
        let mut other = Self::new(hosts);
        fs::remove_dir_all(other.path("credentials")).unwrap();
        Credentials::load(&self.path("credentials")).unwrap().save(&other.path("credentials")).unwrap();
        other.api = Api { addresses: other.api.addresses.clone(), ..self.api.clone() };
        other
    }

    pub fn log(&self, machine: usize) -> String {
        fs::read_to_string(self.path(&format!("{machine}.log"))).unwrap_or_default()
    }

    /// No machine has been sick, unless for want of a core.
    pub fn assert_none_ailed(&self) {
        for log in (0..self.agents.len()).map(|machine| self.log(machine)) {
            for line in log.lines().filter(|line| line.contains("this machine is sick")) {
                assert!(line.contains("almost no time on a core"), "{line}");
            }
        }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn data(&self, machine: usize) -> PathBuf {
        self.path(&format!("data-{machine}"))
    }

    pub fn command(&self, subcommand: &str) -> Command {
        self.command_of(Path::new(PROGRAM), subcommand)
    }

    fn command_of(&self, program: &Path, subcommand: &str) -> Command {
        let mut command = Command::new(program);
        command.env("TIDEWARP_ETCD", tidewarp_register::find_etcd().unwrap());
        command.envs(self.is_debugged.then_some(("TIDEWARP_DEBUG_WORKERS", "1")));
        command.arg(subcommand).env("TIDEWARP_CREDENTIALS", self.path("credentials"));
        command
    }

    pub fn boot(&mut self, machine: usize) {
        self.boot_program(machine, Path::new(PROGRAM));
    }

    /// This agent reaches the operator's etcd by another way than the rest.
    pub fn boot_with_etcd_at(&mut self, machine: usize, url: String) {
        let usual = std::mem::replace(&mut self.operators_etcd.as_mut().unwrap().1, url);
        self.boot(machine);
        self.operators_etcd.as_mut().unwrap().1 = usual;
    }

    /// The agents that boot from now on list so many of the first machines as hosts.
    pub fn list_hosts(&mut self, hosts: usize) {
        self.hosts = hosts;
    }

    pub fn boot_program(&mut self, machine: usize, program: &Path) {
        let log = File::options().create(true).append(true).open(self.path(&format!("{machine}.log")));
        let agent = self
            .command_of(program, "agent")
            .args(["--hosts", &[&self.api.addresses[..self.hosts], &self.absent_hosts].concat().join(",")])
            .args(["--address", &self.api.addresses[machine], "--cores", "1"])
            .args(["--parent", &std::process::id().to_string()])
            .args(self.operators_etcd.iter().flat_map(|(_, url)| ["--etcd", url]))
            .args(self.id.iter().flat_map(|id| ["--cluster-id", id]))
            .args(self.store.iter().flat_map(|url| ["--store", url]))
            .args(self.zones.get(machine..=machine).into_iter().flat_map(|zone| ["--zone", zone]))
            .args(self.flags)
            .arg("--data")
            .arg(self.data(machine))
            .stderr(log.unwrap())
            .process_group(0)
            .spawn();
        assert!(self.agents[machine].replace(agent.unwrap()).is_none());
    }

    pub fn wait_until_healthy(&mut self, machine: usize) {
        eventually("an agent to know its coordinator", || {
            let ended = self.agents[machine].as_mut().unwrap().try_wait().unwrap();
            assert_eq!(ended, None, "agent {machine} ended");
            self.api.get(machine, "/health")
        });
    }

    pub fn agent_pid(&self, machine: usize) -> Pid {
        Pid::from_child(self.agents[machine].as_ref().unwrap())
    }

    /// Kills only the agent. Its workers and its etcd member have to follow by themselves.
    pub fn kill(&mut self, machine: usize) {
        self.kill_together([machine]);
    }

    /// A starved agent takes a second to die, in which the next could make new copies.
    pub fn kill_together(&mut self, machines: impl IntoIterator<Item = usize>) {
        let mut agents: Vec<_> =
            machines.into_iter().map(|machine| self.agents[machine].take().unwrap()).collect();
        agents.iter_mut().for_each(|agent| agent.kill().unwrap());
        agents.iter_mut().for_each(|agent| _ = agent.wait().unwrap());
    }

    /// Sends SIGTERM to these agents, and waits for them to end well.
    pub fn terminate(&mut self, machines: &[usize]) {
        machines.iter().for_each(|&machine| signal(self.agent_pid(machine), Signal::TERM));
        self.wait_for_ends(machines);
    }

    pub fn wait_for_ends(&mut self, machines: &[usize]) {
        for &machine in machines {
            let ended = || self.agents[machine].as_mut().unwrap().try_wait().unwrap();
            assert!(eventually("an agent's end", ended).success());
            self.agents[machine] = None;
        }
    }

    /// Signals the agent and its workers.
    pub fn signal_machine(&self, machine: usize, signal: Signal) {
        kill_process_group(self.agent_pid(machine), signal).unwrap();
        await_effect(self.agent_pid(machine), signal);
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.agents.len()).filter(|&machine| self.agents[machine].is_some()).collect()
    }

    /// Agents', workers' and etcd's alike.
    pub fn listening_addresses(&self) -> Vec<String> {
        let table = fs::read_to_string("/proc/net/tcp").unwrap();
        let listening = table.lines().filter_map(|line| {
            let fields: Vec<_> = line.split_whitespace().collect();
            let (ip, port) = fields[1].split_once(':').filter(|_| fields[3] == "0A")?;
            let ip = std::net::Ipv4Addr::from(u32::from_str_radix(ip, 16).ok()?.to_ne_bytes());
            let is_ours = self.api.addresses.contains(&format!("{ip}:7400"));
            is_ours.then_some(format!("{ip}:{}", u16::from_str_radix(port, 16).ok()?))
        });
        listening.collect()
    }

    pub fn agent(&self, machine: usize) -> Value {
        eventually("an agent's answer", || self.api.json(machine, "/agent"))
    }

    pub fn workers(&self, machine: usize) -> Vec<Pid> {
        let pids: Vec<i32> = serde_json::from_value(self.agent(machine)["worker_pids"].take()).unwrap();
        pids.into_iter().filter_map(Pid::from_raw).collect()
    }

    pub fn coordinator(&self) -> usize {
        let name = || self.agent(self.running()[0])["coordinator"].as_str().map(String::from);
        self.api.machine_at(&eventually("a coordinator", name))
    }

    pub fn follower(&self) -> usize {
        (self.coordinator() + 1) % self.hosts
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.running().into_iter().for_each(|machine| self.kill(machine));
        if let Some((etcd, _)) = &mut self.operators_etcd {
            etcd.kill().and_then(|()| etcd.wait()).ok();
        }
        for machine in (0..=self.hosts).filter(|_| std::thread::panicking()) {
            eprintln!("--- agent {machine}, {}\n{}", self.api.addresses[machine], self.log(machine));
        }
    }
}
