//! An etcd that the agents run themselves: the I/O around [`crate::etcd::supervisor`].

mod event_loop;
mod gate;
mod hosts;
mod membership;
mod port;
mod postscript;
mod private_folder;
mod process;
mod room;
mod sockets;

use std::fs::File;
use std::net::{IpAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use event_loop::EventLoop;
pub use hosts::Host;
use port::Port;
pub use process::find_etcd;
use room::PRIVATE_FOLDER;
use tidewarp_credentials::Credentials;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;

use crate::etcd::client::{Endpoint, EtcdRegister, History};
use crate::etcd::supervisor::{HostId, VoterSet};
use crate::{Error, Register, Result};

/// For the last life's sockets to close, and for a declaration to bear fruit.
const PATIENCE: Duration = Duration::from_secs(15);
/// For the living hosts to tell their zones.
const CANVASS: Duration = Duration::from_secs(3);
/// For a host that is up to take a connection.
const KNOCK: Duration = Duration::from_millis(500);

pub struct SupervisionSettings {
    /// The same list, in the same order, on every machine.
    pub hosts: Vec<Host>,
    /// Tells apart clusters that have the same hosts. They share no etcd.
    pub cluster: u64,
    /// This machine's position among the hosts. A machine that is not listed uses etcd, but never runs it.
    pub me: Option<usize>,
    pub zone: Option<String>,
    pub listen: IpAddr,
    /// For the supervisor alone: it deletes what it finds there.
    pub folder: PathBuf,
    pub credentials: Credentials,
    /// The binary, as [`find_etcd`] gives it. A host that has only a bare name to try is made a voter only as a last resort.
    pub etcd: PathBuf,
}

impl SupervisionSettings {
    fn listening_host(&self) -> Option<Host> {
        Some(Host { name: self.listen.to_string(), port: self.hosts[self.me?].port })
    }

    /// The system kills a member only after its agent has ended, and until then it could still vote.
    fn await_end_of_last_member(&self) -> Result<()> {
        let Ok(private_folder) = File::open(self.folder.join(PRIVATE_FOLDER)) else { return Ok(()) };
        let deadline = Instant::now() + PATIENCE;
        while sockets::has_listener(&private_folder) {
            if Instant::now() > deadline {
                return Err(Error::Settings(format!(
                    "a member of etcd still runs in {}",
                    self.folder.display()
                )));
            }
            thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    fn endpoint(&self, port: &Port, host: HostId) -> Endpoint {
        let (address, tls) = (self.hosts[host].supervisor_address(), Some(self.credentials.node_client()));
        Endpoint { address, tls, name: Some(port.etcd_name()) }
    }

    /// With a certificate that names this host, since etcd checks the name that it dials.
    fn member_credentials(&self) -> Result<Credentials> {
        Ok(self.credentials.for_hosts(&Vec::from_iter(self.me.map(|me| &self.hosts[me].name)))?)
    }
}

struct View {
    voter_set: VoterSet,
    without_etcd: Vec<HostId>,
    member_pid: Option<u32>,
    is_weighing_losses: bool,
}

struct Declaration {
    dead: Vec<HostId>,
    /// Whether etcd can do without them.
    has_quorum: bool,
    /// It is dropped once the view shows the declaration.
    _receipt: oneshot::Sender<()>,
}

/// Every agent of a cluster holds one. Dropping it kills this host's member.
pub struct Supervision {
    settings: Arc<SupervisionSettings>,
    register: Register,
    view: watch::Receiver<View>,
    port: Arc<Port>,
    declarations: mpsc::UnboundedSender<Declaration>,
}

impl Supervision {
    /// Returns at once. The register answers when a majority of the voters have done the same.
    pub fn start(settings: SupervisionSettings) -> Result<Self> {
        let SupervisionSettings { hosts, me, .. } = &settings;
        if me.unwrap_or(0) >= hosts.len() || hosts.iter().any(|host| host.port > u16::MAX - Host::PORTS) {
            return Err(Error::Settings("etcd needs a list of hosts, each with room for its ports".into()));
        }
        let listeners = settings.listening_host().map(|host| take_ports(&host)).transpose()?;
        settings.await_end_of_last_member()?;

        let settings = Arc::new(settings);
        let event_loop = EventLoop::new(settings.clone(), listeners.as_ref().map(|[_, peers]| peers))?;
        let register = Register::in_etcd(EtcdRegister::new(
            event_loop.endpoints.subscribe(),
            "supervised",
            History::Flush,
        ));
        let (view, port) = (event_loop.view.subscribe(), event_loop.port.clone());
        let (declarations, inbox) = mpsc::unbounded_channel();

        // A thread of its own, because the member dies with the thread that started it.
        let supervise = move || {
            // etcd's traffic passes through the other thread, so a slow disk under this one does not hold it up.
            let mut runtime = tokio::runtime::Builder::new_multi_thread();
            let runtime = runtime.thread_name("etcd-gates").worker_threads(1).enable_all().build();
            runtime.expect("the system grants an event loop").block_on(async {
                let register = |listener| {
                    tokio::net::TcpListener::from_std(listener).expect("the event loop takes a listener")
                };
                event_loop.run(listeners.map(|both| both.map(register)), inbox).await;
            });
        };
        thread::Builder::new().name("etcd-supervisor".into()).spawn(supervise).map_err(Error::unreachable)?;
        Ok(Self { settings, register, view, port, declarations })
    }

    /// Earlier builds left the cluster's keys in a supervisor's folder.
    pub fn remove_left_keys(folder: &Path) {
        for name in ["ca.key", "node.key", "token"] {
            std::fs::remove_file(folder.join(PRIVATE_FOLDER).join(name)).ok();
        }
    }

    pub fn register(&self) -> Register {
        self.register.clone()
    }

    pub fn member_pid(&self) -> Option<u32> {
        self.view.borrow().member_pid
    }

    /// The positions of the hosts that run members.
    pub fn voters(&self) -> Vec<usize> {
        self.view.borrow().voter_set.voters().iter().copied().collect()
    }

    /// Whether that host's member reaches a quorum now.
    pub async fn member_serves(&self, host: usize) -> bool {
        let endpoint = self.settings.endpoint(&self.port, host);
        event_loop::in_time(async { membership::reach_quorum(&endpoint.connect().await?).await })
            .await
            .is_some()
    }

    /// What etcd needs in order to answer, for telling the operator when it does not.
    pub fn requirement(&self) -> String {
        let voter_set = self.view.borrow().voter_set.clone();
        if !voter_set.awaited().is_empty() {
            return Error::Silent(self.names(voter_set.awaited())).to_string();
        }
        if voter_set.is_being_handed_over() {
            let living =
                Vec::from_iter((0..self.settings.hosts.len()).filter(|it| !voter_set.dead.contains(it)));
            return format!(
                "etcd is changing its members, and needs all of these hosts: {}; if any is gone for good, declare it dead",
                self.names(&living).join(", ")
            );
        }
        let without_etcd = self.names(&self.view.borrow().without_etcd).join(", ");
        if !without_etcd.is_empty() {
            return format!(
                "no etcd is installed on {without_etcd}; install it there, and restart those agents"
            );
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
    /// others, and returns once it answers. If the present one can do without them, its members change only if others are better spread.
    pub async fn declare_dead(&self, dead: &[usize]) -> Result<()> {
        if self.settings.me.is_some_and(|me| dead.contains(&me)) {
            return Err(Error::Settings("a host that was declared dead is the one answering".into()));
        }
        let deadline = Instant::now() + PATIENCE;
        // A handover cannot end without each of its voters.
        let is_unhindered = |it: &View| {
            !it.voter_set.is_being_handed_over()
                || !dead.iter().any(|host| it.voter_set.voters().contains(host))
        };
        let is_unhindered = timeout(CANVASS, self.view.clone().wait_for(is_unhindered)).await.is_ok();
        let (voters, answers) = (self.voters(), is_unhindered && self.register.read().await.is_ok());
        // Its silence may be only a stall, and a new etcd would cost the record.
        let has_quorum = answers || self.can_spare(dead);
        let (_receipt, is_taken) = oneshot::channel();
        self.declarations
            .send(Declaration { dead: dead.to_vec(), has_quorum, _receipt })
            .map_err(Error::unreachable)?;
        is_taken.await.ok();
        if has_quorum {
            let mut view = self.view.clone();
            let is_decided = |it: &View| !it.is_weighing_losses && it.voter_set.awaited().is_empty();
            timeout(CANVASS, view.wait_for(is_decided)).await.ok();
            if answers && self.voters() == voters {
                return Ok(());
            }
            timeout(PATIENCE / 2, view.wait_for(|it| !it.voter_set.is_being_handed_over())).await.ok();
        }
        loop {
            let Err(error) = self.register.read().await else { return Ok(()) };
            if Instant::now() > deadline {
                let silent = self.names(&self.silent_hosts(dead).await);
                return Err(if silent.is_empty() { error } else { Error::Silent(silent) });
            }
        }
    }

    /// Whether the voters are settled, and most of them are left to run members.
    fn can_spare(&self, dead: &[HostId]) -> bool {
        let View { voter_set, without_etcd, .. } = &*self.view.borrow();
        let awaits_zones = voter_set.is_first() && self.settings.zone.is_some();
        let left =
            voter_set.voters().iter().filter(|host| !dead.contains(host) && !without_etcd.contains(host));
        !awaits_zones && voter_set.is_settled() && left.count() >= voter_set.majority()
    }

    /// Those that a change of voters awaits, or else the voters that are off and were not declared dead.
    async fn silent_hosts(&self, dead: &[HostId]) -> Vec<HostId> {
        let voter_set = self.view.borrow().voter_set.clone();
        let mut silent = Vec::from_iter(voter_set.awaited().iter().copied());
        if silent.is_empty() {
            for &host in voter_set.voters().iter().filter(|host| !dead.contains(host)) {
                let call = tokio::net::TcpStream::connect(self.settings.hosts[host].supervisor_address());
                silent.extend((!matches!(timeout(KNOCK, call).await, Ok(Ok(_)))).then_some(host));
            }
        }
        silent
    }

    fn names<'a>(&self, hosts: impl IntoIterator<Item = &'a HostId>) -> Vec<String> {
        hosts.into_iter().map(|&host| self.settings.hosts[host].name.clone()).collect()
    }
}

/// Holding them shows that no other agent is this host, and that no caller can reach a member of its last life.
fn take_ports(host: &Host) -> Result<[TcpListener; 2]> {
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
    Ok([bind(host.supervisor_address())?, bind(host.peer_address())?])
}
