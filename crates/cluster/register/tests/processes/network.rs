//! Hosts in network namespaces of their own, which need no root, joined by one of two bridges.

use std::ffi::OsStr;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

pub struct Network {
    switch: Child,
    hosts: Vec<Child>,
}

impl Network {
    pub fn new(count: usize) -> Self {
        let switch = hold(Command::new("unshare").args(["--user", "--map-root-user", "--net"]));
        shell(&switch, "for side in near far; do ip link add $side type bridge; ip link set $side up; done");
        let hosts = (0..count).map(|host| {
            let holder = hold(enter(&switch, "unshare").arg("--net"));
            let link = format!("ip link add host{host} type veth peer name uplink netns {}", holder.id());
            shell(&switch, &format!("{link}; ip link set host{host} master near up"));
            let address = format!("ip address add {}/24 dev uplink", Self::address(host));
            shell(&holder, &format!("{address}; ip link set uplink up; ip link set lo up"));
            holder
        });
        Self { hosts: hosts.collect(), switch }
    }

    pub fn address(host: usize) -> String {
        format!("192.0.2.{}", host + 1)
    }

    pub fn command(&self, host: usize, program: impl AsRef<OsStr>) -> Command {
        enter(&self.hosts[host], program)
    }

    /// These hosts reach only each other. None heals the network.
    pub fn cut_off(&self, far: &[usize]) {
        for host in 0..self.hosts.len() {
            let side = if far.contains(&host) { "far" } else { "near" };
            shell(&self.switch, &format!("ip link set host{host} master {side}"));
        }
    }

    /// While it is blocked, the host sends nothing from this port of its own or to that of another.
    pub fn block_port(&self, host: usize, port: u16, blocked: bool) {
        let verb = if blocked { "add" } else { "delete" };
        for end in ["sport", "dport"] {
            shell(&self.hosts[host], &format!("ip rule {verb} ipproto tcp {end} {port} blackhole"));
        }
    }
}

/// Keeps a namespace open until the child is dropped, which closes its input.
fn hold(command: &mut Command) -> Child {
    let command = command.args(["sh", "-c", "echo ready; exec cat"]);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let ready = BufReader::new(child.stdout.take().unwrap()).lines().next();
    assert!(ready.is_some(), "this test needs user and network namespaces");
    child
}

fn enter(holder: &Child, program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new("nsenter");
    command
        .args(["--user", "--net", "--preserve-credentials", "--target", &holder.id().to_string()])
        .arg(program);
    command
}

fn shell(holder: &Child, script: &str) {
    let script = format!("PATH=$PATH:/usr/sbin:/sbin; {script}");
    assert!(enter(holder, "sh").args(["-ec", &script]).status().unwrap().success(), "{script}");
}
