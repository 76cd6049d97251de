//! An etcd that the agents run themselves: the I/O around [`crate::etcd::supervisor`].

mod event_loop;
mod hosts;
mod membership;
mod port;
mod process;

use std::fs::File;
use std::net::{IpAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use event_loop::EventLoop;
pub use hosts::Host;
pub use process::find_etcd;
use tidewarp_credentials::Credentials;
use tokio::sync::{mpsc, watch};

use crate::etcd::client::{EtcdRegister, History};
use crate::etcd::supervisor::{HostId, VoterSet};
use crate::{Error, Register, Result};

/// Only its owner may enter. It holds the member's keys and its socket for clients.
const PRIVATE_FOLDER: &str = "private";
/// etcd wants even a socket's name to look like `host:port`.
const CLIENT_SOCKET: &str = "clients:0";
/// For the last life's sockets to close, and for a declaration to bear fruit.
const PATIENCE: Duration = Duration::from_secs(15);

pub struct SupervisionSettings {
    /// The same list, in the same order, on every machine.
    pub hosts: Vec<Host>,
    /// This machine's position in it. A machine that is not listed uses etcd, but never runs it.
    pub me: Option<usize>,
    pub zone: Option<String>,
    pub listen: IpAddr,
    /// For the supervisor alone: it deletes what it finds there.
    pub folder: PathBuf,
    pub credentials: Credentials,
    /// The binary. Only hosts that come to run a member need to have it.
    pub etcd: PathBuf,
}

impl SupervisionSettings {
    fn listening_host(&self) -> Option<Host> {
        Some(Host { name: self.listen.to_string(), port: self.hosts[self.me?].port })
    }

    /// Writes a certificate that names every host, since etcd checks the name that it dials.
    fn prepare_private_folder(&self) -> Result<File> {
        let folder = self.folder.join(PRIVATE_FOLDER);
        process::remove_folder(&folder).map_err(Error::at(&folder))?;
        let names: Vec<&str> = self.hosts.iter().map(|host| host.name.as_str()).collect();
        self.credentials.for_hosts(&names)?.save(&folder)?;
        File::open(&folder).map_err(Error::at(&folder))
    }
}

struct View {
    voter_set: VoterSet,
    member_pid: Option<u32>,
}

/// Every agent of a cluster holds one. Dropping it kills this host's member.
pub struct Supervision {
    settings: Arc<SupervisionSettings>,
    register: Register,
    view: watch::Receiver<View>,
    declarations: mpsc::UnboundedSender<Vec<HostId>>,
}

impl Supervision {
    /// Returns at once. The register answers when a majority of the voters have done the same.
    pub fn start(settings: SupervisionSettings) -> Result<Self> {
        let SupervisionSettings { hosts, me, .. } = &settings;
        if me.unwrap_or(0) >= hosts.len() || hosts.iter().any(|host| host.port > u16::MAX - Host::PORTS) {
            return Err(Error::Settings("etcd needs a list of hosts, each with room for its ports".into()));
        }
        let listener = settings.listening_host().map(|host| take_ports(&host)).transpose()?;
        let private_folder = settings.prepare_private_folder()?;

        let settings = Arc::new(settings);
        let event_loop = EventLoop::new(settings.clone(), private_folder)?;
        let register = Register::in_etcd(EtcdRegister::new(
            event_loop.endpoints.subscribe(),
            "supervised",
            History::Compact,
        ));
        let view = event_loop.view.subscribe();
        let (declarations, inbox) = mpsc::unbounded_channel();

        // A thread of its own, because the member dies with the thread that started it.
        let supervise = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.expect("the system grants an event loop").block_on(async {
                let listener = listener.map(tokio::net::TcpListener::from_std).transpose();
                event_loop.run(listener.expect("the event loop takes a listener"), inbox).await;
            });
        };
        thread::Builder::new().name("etcd-supervisor".into()).spawn(supervise).map_err(Error::unreachable)?;
        Ok(Self { settings, register, view, declarations })
    }

    pub fn register(&self) -> Register {
        self.register.clone()
    }

    pub fn member_pid(&self) -> Option<u32> {
        self.view.borrow().member_pid
    }

    /// What etcd needs in order to answer, for telling the operator when it does not.
    pub fn requirement(&self) -> String {
        let voter_set = self.view.borrow().voter_set.clone();
        if !voter_set.awaited().is_empty() {
            return Error::Silent(self.names(voter_set.awaited())).to_string();
        }
        if voter_set.is_first() && self.settings.zone.is_some() {
            return "with zones, etcd first forms once every listed host is up or declared dead".into();
        }
        let (majority, voters) = (voter_set.majority(), self.names(voter_set.voters()).join(", "));
        format!(
            "etcd needs {majority} of these hosts: {voters}; if they are gone for good, declare them dead"
        )
    }

    /// Takes the operator's word that these hosts are dead, forms a new etcd on the first of the
    /// others, and returns once it answers. Does nothing if the present one still does.
    pub async fn declare_dead(&self, dead: &[usize]) -> Result<()> {
        if self.settings.me.is_some_and(|me| dead.contains(&me)) {
            return Err(Error::Settings("a host that was declared dead is the one answering".into()));
        }
        let deadline = Instant::now() + PATIENCE;
        if self.register.read().await.is_ok() {
            return Ok(());
        }
        self.declarations.send(dead.to_vec()).map_err(Error::unreachable)?;
        loop {
            let Err(error) = self.register.read().await else { return Ok(()) };
            if Instant::now() > deadline {
                let silent = self.names(self.view.borrow().voter_set.awaited());
                return Err(if silent.is_empty() { error } else { Error::Silent(silent) });
            }
        }
    }

    fn names<'a>(&self, hosts: impl IntoIterator<Item = &'a HostId>) -> Vec<String> {
        hosts.into_iter().map(|&host| self.settings.hosts[host].name.clone()).collect()
    }
}

/// Holding the first port shows that no other agent is this host, and finding the second free shows
/// that the member of its last life is dead.
fn take_ports(host: &Host) -> Result<TcpListener> {
    let deadline = Instant::now() + PATIENCE;
    let bind = |address: String| loop {
        match TcpListener::bind(&address)
            .and_then(|listener| listener.set_nonblocking(true).map(|()| listener))
        {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse && Instant::now() < deadline => {
                thread::sleep(Duration::from_millis(20));
            }
            outcome => {
                break outcome
                    .map_err(|error| Error::Settings(format!("cannot listen on {address}: {error}")));
            }
        }
    };
    let listener = bind(host.supervisor_address())?;
    bind(host.peer_address())?;
    Ok(listener)
}
