//! Starts hosts as processes, injures them, and gathers what their clients saw.

use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tidewarp_credentials::Credentials;
use tidewarp_register::find_etcd;

use crate::history::{self, Observation, now};
use crate::host::{Line, PORT, ROLE_VARIABLE, Role};
use crate::network::Network;

#[derive(Default)]
struct Log {
    observations: Vec<Observation>,
    member: Option<u32>,
    declared: Option<Result<(), String>>,
}

pub struct Rig {
    folder: TempDir,
    /// Empty when the record is in a folder.
    pub addresses: Vec<String>,
    pub network: Option<Network>,
    processes: Vec<Option<Child>>,
    logs: Vec<Arc<Mutex<Log>>>,
}

impl Rig {
    pub fn sharing_a_folder(count: usize) -> Self {
        Self::new(count, Vec::new(), None)
    }

    pub fn on_loopback(count: usize) -> Self {
        let subnet = loopback_subnet();
        Self::new(count, (1..=count).map(|host| format!("{subnet}.{host}")).collect(), None)
    }

    pub fn in_namespaces(count: usize) -> Self {
        Self::new(count, (0..count).map(Network::address).collect(), Some(Network::new(count)))
    }

    fn new(count: usize, addresses: Vec<String>, network: Option<Network>) -> Self {
        find_etcd().unwrap();
        let folder = tempfile::tempdir().unwrap();
        Credentials::create(&folder.path().join("credentials"), &[""; 0]).unwrap();
        let (processes, logs) = (0..count).map(|_| Default::default()).unzip();
        Self { folder, addresses, network, processes, logs }
    }

    pub fn disk(&self, host: usize) -> PathBuf {
        self.folder.path().join(host.to_string())
    }

    pub fn start(&mut self, hosts: &[usize]) {
        for &me in hosts {
            let role = if self.addresses.is_empty() {
                Role::File(self.folder.path().to_owned())
            } else {
                let credentials = self.folder.path().join("credentials");
                Role::Supervised { hosts: self.addresses.clone(), me, folder: self.disk(me), credentials }
            };
            let program = std::env::current_exe().unwrap();
            let mut command =
                self.network.as_ref().map_or(Command::new(&program), |net| net.command(me, &program));
            command.args(["--exact", "host::main", "--ignored", "--nocapture"]);
            command.env(ROLE_VARIABLE, serde_json::to_string(&role).unwrap());
            let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();

            let (lines, log) = (BufReader::new(child.stdout.take().unwrap()).lines(), self.logs[me].clone());
            thread::spawn(move || {
                for line in lines.map_while(Result::ok).filter_map(|line| serde_json::from_str(&line).ok()) {
                    let mut log = log.lock().unwrap();
                    match line {
                        Line::Saw(observation) => log.observations.push(observation),
                        Line::Member(pid) => log.member = pid,
                        Line::Declared(outcome) => log.declared = Some(outcome),
                    }
                }
                log.lock().unwrap().member = None;
            });
            self.processes[me] = Some(child);
        }
    }

    /// Sends SIGKILL to the hosts alone, and sees that their members follow.
    pub fn kill(&mut self, hosts: &[usize]) {
        let members: Vec<u32> = hosts.iter().filter_map(|&host| self.member(host)).collect();
        self.signal_hosts(hosts, Signal::KILL);
        for &host in hosts {
            self.processes[host].take().unwrap().wait().unwrap();
            wait_until("its output ends", || self.member(host).is_none());
        }
        wait_until("members die with their hosts", || !members.iter().any(|&pid| is_alive(pid)));
    }

    /// Reaches the members too, as when a whole machine freezes.
    pub fn signal_machines(&self, hosts: &[usize], which: Signal) {
        hosts.iter().filter_map(|&host| self.member(host)).for_each(|pid| signal(pid, which));
        self.signal_hosts(hosts, which);
    }

    fn signal_hosts(&self, hosts: &[usize], which: Signal) {
        hosts.iter().for_each(|&host| signal(self.processes[host].as_ref().unwrap().id(), which));
    }

    pub fn member(&self, host: usize) -> Option<u32> {
        self.logs[host].lock().unwrap().member
    }

    pub fn declare_dead(&mut self, host: usize, dead: &[usize]) -> Result<(), String> {
        writeln!(self.processes[host].as_mut().unwrap().stdin.as_mut().unwrap(), "{dead:?}").unwrap();
        wait_until("the declaration is answered", || self.logs[host].lock().unwrap().declared.is_some());
        self.logs[host].lock().unwrap().declared.take().unwrap()
    }

    /// Waits until each of these hosts has won a swap that it began after this call.
    pub fn expect_progress(&self, hosts: &[usize]) {
        let since = now();
        wait_until(&format!("hosts {hosts:?} swap"), || {
            hosts
                .iter()
                .all(|&host| self.seen_since(host, since).iter().any(|observation| observation.written))
        });
    }

    /// These hosts must get no answer, for longer than any supervisor takes to act on their reports.
    pub fn expect_silence(&self, hosts: &[usize]) {
        let since = now();
        thread::sleep(Duration::from_secs(5));
        for &host in hosts {
            assert!(self.seen_since(host, since).is_empty(), "host {host} was answered without a quorum");
        }
    }

    /// Waits until these hosts' own members answer, which they do only once they have caught up.
    pub fn expect_members(&self, hosts: &[usize]) {
        for &host in hosts {
            wait_until(&format!("host {host} has a healthy member"), || {
                self.curl(host, "health", &["--http1.1"]).contains(r#""health":"true""#)
                    && self.member(host).is_some()
            });
        }
    }

    /// Asks a host's member, and returns the headers and the body of its answer.
    pub fn curl(&self, host: usize, path: &str, arguments: &[&str]) -> String {
        let mut curl = self.network.as_ref().map_or(Command::new("curl"), |net| net.command(host, "curl"));
        curl.current_dir(self.folder.path().join("credentials")).args(arguments);
        curl.args(["--silent", "--include", "--insecure", "--noproxy", "*", "--max-time", "5"]);
        curl.args(["--cert", "node.crt", "--key", "node.key"]);
        curl.arg(format!("https://{}:{}/{path}", self.addresses[host], PORT));
        String::from_utf8_lossy(&curl.output().unwrap().stdout).into_owned()
    }

    fn seen_since(&self, host: usize, since: Duration) -> Vec<Observation> {
        let log = self.logs[host].lock().unwrap();
        log.observations.iter().copied().filter(|observation| observation.began > since).collect()
    }

    /// Checks everything that was seen, and returns how many times the record began from nothing.
    pub fn records(&self) -> usize {
        let all: Vec<_> =
            (0..self.logs.len()).flat_map(|host| self.seen_since(host, Duration::ZERO)).collect();
        history::check(&all)
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        for mut child in self.processes.drain(..).flatten() {
            let _ = child.kill();
            let _ = child.wait();
        }
        self.folder.disable_cleanup(thread::panicking());
        if thread::panicking() {
            eprintln!("etcd's logs are kept in {}", self.folder.path().display());
        }
    }
}

/// So that tests which run at once can all use the same ports.
pub fn loopback_subnet() -> String {
    format!("127.{}.{}", fastrand::u8(1..255), fastrand::u8(..))
}

pub fn signal(pid: u32, which: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), which).unwrap();
    if which == Signal::STOP {
        crate::stopped::await_stop(pid);
    }
}

fn is_alive(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|status| !status.contains(") Z "))
}

pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let began = now();
    while !condition() {
        assert!(now() < began + Duration::from_secs(90), "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
    println!("{:5.2} s until {what}", (now() - began).as_secs_f64());
}
