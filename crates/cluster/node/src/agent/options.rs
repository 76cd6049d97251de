//! The agent's command line, and how it finds itself among the hosts.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tidewarp_checkpoint::{Address, ClusterId};
use tidewarp_messages::timing::{MACHINE_SILENCE, MEMBER_SILENCE};

use crate::saved::Line;
use crate::transport::net;

/// An agent's own memory, unless it is given more.
pub const USUAL_BUDGET: u64 = 512 << 20;

#[derive(Clone, Debug, clap::Args)]
pub struct AgentOptions {
    /// The cluster's first machines, as HOST or HOST:PORT, in the same order on every machine
    #[arg(long, required = true, value_delimiter = ',', value_name = "A,B,...")]
    pub hosts: Vec<String>,
    /// The cluster's id, to keep it when the hosts change. Agents log it as they start [default: a hash of the first five hosts and the --etcd-name]
    #[arg(long, value_name = "ID", value_parser = cluster_id, conflicts_with = "local")]
    pub cluster_id: Option<ClusterId>,
    /// Where this machine keeps checkpoints and output
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// Keeps checkpoints and output in an object store instead: s3://BUCKET/FOLDER or file:///FOLDER
    #[arg(long, value_name = "URL")]
    pub store: Option<String>,
    /// The cluster's credentials
    #[arg(long, env = "TIDEWARP_CREDENTIALS", value_name = "DIR")]
    pub credentials: PathBuf,
    /// The port of hosts that name none. A supervised etcd member takes the next two
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..))]
    pub port: u16,
    /// This machine's name [default: the host that resolves to this machine]
    #[arg(long, value_name = "HOST[:PORT]")]
    pub address: Option<String>,
    /// Machines that may fail together, such as a rack, share a zone. Copies and etcd's members are spread over zones
    #[arg(long, env = "TIDEWARP_ZONE", value_name = "NAME", value_parser = zone)]
    pub zone: Option<String>,
    /// The interface to listen on [default: all, unless the hosts are on loopback]
    #[arg(long, value_name = "IP")]
    pub listen: Option<IpAddr>,
    /// The operator's etcd [default: the first hosts' agents supervise one]
    #[arg(long, value_delimiter = ',', value_name = "URL,...", conflicts_with = "local")]
    pub etcd: Vec<String>,
    /// The authority that vouches for the operator's etcd, in PEM
    #[arg(long, requires = "etcd", value_name = "FILE")]
    pub etcd_ca: Option<PathBuf>,
    /// The certificate to show to the operator's etcd, in PEM
    #[arg(long, requires = "etcd_key", value_name = "FILE")]
    pub etcd_cert: Option<PathBuf>,
    /// That certificate's key, in PEM
    #[arg(long, requires = "etcd_cert", value_name = "FILE")]
    pub etcd_key: Option<PathBuf>,
    /// Clusters that share the operator's etcd need different names
    #[arg(long, default_value = "default", requires = "etcd", value_name = "NAME")]
    pub etcd_name: String,
    /// Compact the operator's etcd, which discards the history of its other users too
    #[arg(long, requires = "etcd")]
    pub etcd_compact: bool,
    /// The quota of the operator's etcd, if that does not tell it
    #[arg(long, requires = "etcd", conflicts_with = "etcd_compact", value_name = "SIZE", value_parser = size)]
    pub etcd_quota: Option<bytesize::ByteSize>,
    /// How many workers to take when a run does not say [default: the cores]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub cores: Option<u32>,
    /// The least silence, in milliseconds, for which a machine at work is taken for lost [default: 400]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(300..=6000))]
    pub machine_timeout: Option<u64>,
    /// What the agent itself may use, apart from its workers
    #[arg(long, default_value_t = bytesize::ByteSize(USUAL_BUDGET), value_name = "SIZE", value_parser = size)]
    pub memory: bytesize::ByteSize,
    /// Deletes runs that finished longer ago than this, such as 30d. Give every agent the same [default: none is deleted]
    #[arg(long, value_name = "DURATION", value_parser = age)]
    pub keep: Option<Duration>,
    /// On SIGTERM, the most time that is spent on draining this machine. With 0s, or on a second SIGTERM, it ends at once
    #[arg(long, default_value = "25s", value_name = "DURATION", value_parser = time_limit)]
    pub drain_timeout: Duration,
    #[arg(long, value_enum, default_value_t = LogFormat::Text)]
    pub log_format: LogFormat,
    /// For a cluster within one machine: a locked file in this folder stands in for etcd, and the API is plain HTTP
    #[arg(long, value_name = "DIR")]
    pub local: Option<PathBuf>,
    /// Standard input is a socket that already listens on the agent's port, so that nobody else can take that
    #[arg(long, requires = "local")]
    pub listener_on_stdin: bool,
    /// Write through no symbolic link in --data or --local, which lie in a results folder that others may write to
    #[arg(long, requires = "local", conflicts_with = "store", hide = true)]
    pub follow_no_links: bool,
    /// Die when this process, the agent's parent, does
    #[arg(long, value_name = "PID")]
    pub parent: Option<u32>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// Who this agent is, and who the others are.
#[derive(Clone, Debug)]
pub(crate) struct Identity {
    pub address: Address,
    pub hosts: Vec<Address>,
    pub line: Line,
    pub listen: SocketAddr,
}

impl Identity {
    pub(crate) fn position_of(&self, host: &str) -> Option<usize> {
        self.hosts.iter().position(|address| is_named(address, host))
    }

    /// Unless the name has a port.
    pub(crate) fn on_own_port(&self, name: &str) -> Address {
        with_port(name, self.listen.port())
    }
}

/// An operator may name a machine with or without its port.
pub(crate) fn is_named(address: &str, name: &str) -> bool {
    split(address).is_ok_and(|(_, port)| *with_port(name, port) == *address)
}

impl AgentOptions {
    /// Within one machine a death is noticed at once, so a silence is far more likely to be a lack of cores.
    pub(crate) fn machine_timeout(&self) -> Duration {
        let default = if self.local.is_some() { MACHINE_SILENCE } else { MEMBER_SILENCE };
        self.machine_timeout.map_or(default, Duration::from_millis)
    }

    /// With the operator's etcd.
    pub(crate) fn name_in_etcd(&self) -> Option<&str> {
        (!self.etcd.is_empty()).then_some(&self.etcd_name)
    }

    pub(crate) fn identity(&self) -> anyhow::Result<Identity> {
        let hosts: Vec<Address> = self.hosts.iter().map(|host| with_port(host, self.port)).collect();
        let mut seen = std::collections::BTreeSet::new();
        if let Some(twice) = hosts.iter().find(|&host| !seen.insert(host)) {
            bail!("--hosts names {twice} twice");
        }
        // A host that does not resolve may be one that a scheduler has yet to start.
        let resolved: Vec<_> =
            hosts.iter().filter_map(|host| Some((host, net::resolve(host).ok()?))).collect();
        let address = match &self.address {
            Some(address) => with_port(address, self.port),
            None => find_self(&resolved, self.port)?,
        };
        let own = net::resolve(&address).with_context(|| format!("cannot resolve {address}"))?;
        // Debian resolves a machine's own name to loopback, so its own address alone does not tell.
        let on_loopback = own.ip().is_loopback()
            && resolved.iter().filter(|(_, host)| host.ip().is_loopback()).count() == hosts.len();
        let ip = self.listen.unwrap_or(if on_loopback { own.ip() } else { any_address(own) });
        ensure!(self.local.is_none() || on_loopback && ip.is_loopback(), "--local works on loopback only");
        let name = self.name_in_etcd();
        let register = name.map_or(0, |name| xxhash_rust::xxh3::xxh3_64(name.as_bytes()));
        let line = Line { given: self.cluster_id, hash: ClusterId::of(&hosts, name), register };
        Ok(Identity { address, hosts, line, listen: SocketAddr::new(ip, own.port()) })
    }
}

/// A bare number is bytes, so a small one was meant as megabytes or gigabytes.
fn size(text: &str) -> Result<bytesize::ByteSize, &'static str> {
    let least = if text.ends_with(|it: char| it.is_ascii_alphabetic()) { 1 } else { 1 << 22 };
    text.parse().ok().filter(|it: &bytesize::ByteSize| it.0 >= least).ok_or("expected a size such as 512MiB")
}

fn cluster_id(text: &str) -> Result<ClusterId, &'static str> {
    ClusterId::parse(&text.to_ascii_lowercase()).ok_or("expected 16 hexadecimal digits")
}

/// Every heartbeat carries it.
fn zone(text: &str) -> Result<String, &'static str> {
    (text.len() <= 255).then(|| text.into()).ok_or("expected a name of at most 255 bytes")
}

/// A bare number would be milliseconds, and so delete every run as it finishes.
fn age(text: &str) -> Result<Duration, &'static str> {
    let days = || Some(text.strip_suffix('d')?.trim_end().parse::<u32>().ok()? as u64 * 86_400_000);
    let has_unit = text.ends_with(|it: char| it.is_ascii_alphabetic());
    let millis = days().or_else(|| tidewarp_model::parse_duration(text)).filter(|&it| it > 0 && has_unit);
    millis.map(Duration::from_millis).ok_or("expected a duration such as 12h or 30d")
}

/// A bare number would be milliseconds, where seconds were probably meant.
fn time_limit(text: &str) -> Result<Duration, &'static str> {
    let has_unit = text.ends_with(|it: char| it.is_ascii_alphabetic());
    let millis = tidewarp_model::parse_duration(text).filter(|&it| it == 0 || has_unit);
    millis.map(Duration::from_millis).ok_or("expected a duration such as 25s")
}

fn find_self(hosts: &[(&Address, SocketAddr)], port: u16) -> anyhow::Result<Address> {
    let mut here = hosts.iter().filter(|(_, address)| UdpSocket::bind((address.ip(), 0)).is_ok());
    match (here.next(), here.next()) {
        (Some((host, _)), None) => Ok(Address::clone(host)),
        (Some((one, _)), Some((other, _))) => {
            bail!("{one} and {other} are both this machine; give --address")
        }
        (None, _) => {
            let (_, host) = hosts.first().context("none of the hosts can be resolved")?;
            // This sends nothing. It only has the system choose a route.
            let socket = UdpSocket::bind((any_address(*host), 0))?;
            socket.connect(host).context("there is no route to the hosts; give --address")?;
            Ok(SocketAddr::new(socket.local_addr()?.ip(), port).to_string().into())
        }
    }
}

fn any_address(like: SocketAddr) -> IpAddr {
    if like.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

pub(crate) fn split(address: &str) -> anyhow::Result<(&str, u16)> {
    let parts = address
        .rsplit_once(':')
        .and_then(|(name, port)| Some((name.trim_matches(['[', ']']), port.parse().ok()?)));
    parts.with_context(|| format!("{address} is not HOST:PORT"))
}

fn with_port(host: &str, port: u16) -> Address {
    match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(ip) => SocketAddr::new(ip, port).to_string().into(),
        Err(_) if host.contains(':') => host.into(),
        Err(_) => format!("{host}:{port}").into(),
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    fn identity(line: &str) -> anyhow::Result<(String, String)> {
        let words = "agent --data d --credentials c".split(' ').chain(line.split(' '));
        let matches = AgentOptions::augment_args(Command::new("agent")).try_get_matches_from(words)?;
        let identity = AgentOptions::from_arg_matches(&matches)?.identity()?;
        Ok((identity.address.to_string(), identity.listen.to_string()))
    }

    #[test]
    fn an_agent_finds_itself_and_listens_no_wider_than_it_must() {
        let found = |line| identity(line).unwrap();
        assert_eq!(found("--hosts 192.0.2.200,localhost"), ("localhost:7400".into(), "0.0.0.0:7400".into()));
        let line = "--hosts 127.0.0.1:8,127.0.0.2 --port 9 --address 127.0.0.2";
        assert_eq!(found(line), ("127.0.0.2:9".into(), "127.0.0.2:9".into()));
        assert_eq!(&*with_port("::1", 9), "[::1]:9");
    }

    #[test]
    fn doubtful_lines_are_refused() {
        let refusal = |line| identity(line).unwrap_err().to_string();
        assert!(refusal("--hosts 127.0.0.1,127.0.0.2").contains("--address"));
        assert!(refusal("--hosts 127.0.0.1,127.0.0.1:7400").contains("twice"));
        assert!(refusal("--hosts 192.0.2.200,localhost --local file").contains("loopback"));
        assert!(refusal("--hosts localhost --cluster-id night").contains("16 hexadecimal"));
        assert!(refusal("--hosts localhost --etcd-name night").contains("--etcd <"));
    }
}
