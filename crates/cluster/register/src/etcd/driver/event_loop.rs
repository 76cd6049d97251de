//! Gives the supervisor its clock, port, disk and child process.

use std::collections::{BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tidewarp_format::{Unreadable, VOTERS};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, MissedTickBehavior, sleep, timeout};

use super::hosts::fingerprint;
use super::membership::{change_and_list, ping, reach_quorum};
use super::port::{Caller, Port};
use super::process::MemberProcess;
use super::{SupervisionSettings, View};
use crate::etcd::client::{Channel, Endpoint};
use crate::etcd::supervisor::{Action, HostId, Identity, MemberList, Report, Supervisor, TICK, VoterSet};

const VOTER_SET_FILE: &str = "council";
/// For one exchange with another supervisor or with a member.
const PATIENCE: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// Beyond this the oldest is dropped, so idle ones cannot keep real callers out.
const MOST_STRANGERS: usize = 128;

enum Outcome {
    Asked(HostId, Option<Report>),
    Admitted(Option<Box<Caller>>),
    Answered(Option<Report>),
    Consulted(Identity, Option<MemberList>),
    /// If the member answered: the connection, and whether it reached a quorum.
    Probed(Identity, Option<(Channel, bool)>),
}

pub(super) struct EventLoop {
    settings: Arc<SupervisionSettings>,
    supervisor: Supervisor,
    origin: Instant,
    port: Arc<Port>,
    member: Option<(Identity, MemberProcess)>,
    tasks: JoinSet<Outcome>,
    asking: BTreeSet<HostId>,
    strangers: VecDeque<AbortHandle>,
    pub view: watch::Sender<View>,
    pub endpoints: watch::Sender<Vec<Endpoint>>,
}

impl EventLoop {
    pub fn new(settings: Arc<SupervisionSettings>, private_folder: File) -> crate::Result<Self> {
        let (hosts, fingerprint) = (settings.hosts.len(), fingerprint(&settings.hosts));
        let voter_set = recall(&settings.folder, fingerprint)?.filter(|voter_set| voter_set.fits(hosts));
        let voter_set = voter_set.unwrap_or_else(|| VoterSet::first(hosts));
        let me = settings.me.unwrap_or(hosts);
        let event_loop = Self {
            supervisor: Supervisor::new(Duration::ZERO, me, hosts, voter_set.clone(), fastrand::u64(..))
                .in_zone(settings.zone.clone()),
            origin: Instant::now(),
            port: Arc::new(Port::new(&settings.credentials, fingerprint, private_folder)),
            settings,
            member: None,
            tasks: JoinSet::new(),
            asking: BTreeSet::new(),
            strangers: VecDeque::new(),
            view: watch::Sender::new(View { voter_set, member_pid: None }),
            endpoints: watch::Sender::default(),
        };
        event_loop.publish_endpoints();
        Ok(event_loop)
    }

    /// Runs until the sender of declarations is dropped.
    pub async fn run(
        mut self,
        listener: Option<TcpListener>,
        mut declarations: mpsc::UnboundedReceiver<Vec<HostId>>,
    ) {
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = ticks.tick() => self.handle_tick(),
                socket = accept(listener.as_ref()) => self.admit(socket),
                Some(finished) = self.tasks.join_next() => finished.into_iter().for_each(|outcome| self.handle(outcome)),
                dead = declarations.recv() => match dead {
                    Some(dead) => self.supervisor.handle_declaration(self.origin.elapsed(), &dead),
                    None => return,
                },
            }
            while let Some(action) = self.supervisor.poll_action() {
                self.perform(action);
            }
            let member_pid = self.member.as_ref().map(|(_, process)| process.id());
            self.view.send_replace(View { voter_set: self.supervisor.voter_set().clone(), member_pid });
        }
    }

    fn handle_tick(&mut self) {
        self.member.iter().for_each(|(_, process)| process.trim_log());
        if self.member.take_if(|(_, process)| process.has_ended()).is_some() {
            tracing::warn!(folder = %self.settings.folder.display(), "the member of etcd ended; see its log");
            self.supervisor.handle_exit(self.origin.elapsed());
        }
        self.supervisor.handle_tick(self.origin.elapsed());
    }

    fn handle(&mut self, outcome: Outcome) {
        let now = self.origin.elapsed();
        if let Outcome::Asked(host, _) = &outcome {
            self.asking.remove(host);
        }
        match outcome {
            Outcome::Asked(_, Some(report)) | Outcome::Answered(Some(report)) => {
                self.supervisor.handle_report(now, report)
            }
            Outcome::Admitted(Some(caller)) => self.answer(*caller),
            Outcome::Asked(_, None) | Outcome::Admitted(None) | Outcome::Answered(None) => {}
            Outcome::Consulted(asker, member_list) => {
                self.supervisor.handle_member_list(now, asker, member_list)
            }
            Outcome::Probed(identity, answer) => {
                if let Some((_, served)) = answer {
                    self.supervisor.handle_answer(now, identity, served);
                }
                if self.member.as_ref().is_some_and(|(running, _)| *running == identity) {
                    self.probe(identity, answer.and_then(|(channel, served)| served.then_some(channel)));
                }
            }
        }
    }

    fn perform(&mut self, action: Action) {
        match action {
            Action::Ask(host) => self.ask(host),
            Action::Consult { asker, via, change } => {
                let (endpoint, settings) = (self.endpoint(via), self.settings.clone());
                self.tasks.spawn(async move {
                    Outcome::Consulted(
                        asker,
                        in_time(change_and_list(&endpoint, &settings.hosts, change)).await,
                    )
                });
            }
            Action::Start { identity, members, founding } => {
                match MemberProcess::start(&self.settings, identity, &members, founding) {
                    Ok(process) => {
                        tracing::info!(pid = process.id(), founding, "started a member of etcd");
                        self.member = Some((identity, process));
                        self.probe(identity, None);
                    }
                    Err(error) => {
                        tracing::warn!(%error, etcd = %self.settings.etcd.display(), "cannot start a member of etcd");
                        self.supervisor.handle_exit(self.origin.elapsed());
                    }
                }
            }
            Action::Stop => {
                tracing::warn!("giving up the member of etcd");
                self.member = None;
            }
            Action::Remember(voter_set) => {
                self.publish_endpoints();
                if let Err(error) = remember(&self.settings.folder, self.port.fingerprint, &voter_set) {
                    tracing::warn!(%error, "cannot save which hosts run etcd; the others will remind us");
                }
            }
        }
    }

    fn ask(&mut self, host: HostId) {
        if self.asking.insert(host) {
            let (port, ours) = (self.port.clone(), self.supervisor.report(self.origin.elapsed()));
            let address = self.settings.hosts[host].supervisor_address();
            self.tasks.spawn(async move { Outcome::Asked(host, in_time(port.ask(&address, ours)).await) });
        }
    }

    fn admit(&mut self, socket: TcpStream) {
        self.strangers.retain(|stranger| !stranger.is_finished());
        if self.strangers.len() >= MOST_STRANGERS
            && let Some(oldest) = self.strangers.pop_front()
        {
            oldest.abort();
        }
        let port = self.port.clone();
        let admission = async move { Outcome::Admitted(in_time(port.admit(socket)).await.map(Box::new)) };
        self.strangers.push_back(self.tasks.spawn(admission));
    }

    fn answer(&mut self, caller: Caller) {
        let port = self.port.clone();
        if Port::wants_etcd(&caller) {
            tokio::spawn(async move { port.join_to_member(caller).await });
        } else {
            let ours = self.supervisor.report(self.origin.elapsed());
            self.tasks.spawn(async move { Outcome::Answered(in_time(port.swap(caller, ours)).await) });
        }
    }

    fn probe(&mut self, identity: Identity, open: Option<Channel>) {
        let endpoint = self.endpoint(identity.host);
        self.tasks.spawn(async move {
            sleep(if open.is_some() { PROBE_INTERVAL } else { TICK }).await;
            let Some(channel) = in_time(ping(&endpoint, open)).await else {
                return Outcome::Probed(identity, None);
            };
            let served = in_time(reach_quorum(&channel)).await.is_some();
            Outcome::Probed(identity, Some((channel, served)))
        });
    }

    fn publish_endpoints(&self) {
        self.endpoints.send_replace(
            self.supervisor.voter_set().voters().iter().map(|&host| self.endpoint(host)).collect(),
        );
    }

    fn endpoint(&self, host: HostId) -> Endpoint {
        let tls = Some(self.settings.credentials.node_client());
        Endpoint { address: self.settings.hosts[host].supervisor_address(), tls }
    }
}

async fn accept(listener: Option<&TcpListener>) -> TcpStream {
    let Some(listener) = listener else { return std::future::pending().await };
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            // Out of file descriptors, most likely; trying again at once would spin.
            Err(_) => sleep(TICK).await,
        }
    }
}

async fn in_time<T, E: std::fmt::Display>(exchange: impl Future<Output = Result<T, E>>) -> Option<T> {
    timeout(PATIENCE, exchange)
        .await
        .ok()?
        .inspect_err(|error| tracing::trace!(%error, "an exchange failed"))
        .ok()
}

/// A missing or damaged file is forgotten, since the others remind us. One of a later version must not be replaced.
fn recall(folder: &Path, fingerprint: u64) -> Result<Option<VoterSet>, Unreadable> {
    let path = folder.join(VOTER_SET_FILE);
    let Ok(bytes) = fs::read(&path) else { return Ok(None) };
    VOTERS.body(&bytes).map_err(|unreadable| unreadable.named(format_args!("file {}", path.display())))?;
    let saved: Option<(u64, VoterSet)> = VOTERS.unpack(&bytes).ok();
    Ok(saved.and_then(|(saved_for, voter_set)| (saved_for == fingerprint).then_some(voter_set)))
}

fn remember(folder: &Path, fingerprint: u64, voter_set: &VoterSet) -> io::Result<()> {
    let draft = folder.join(VOTER_SET_FILE).with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(&VOTERS.pack(&(fingerprint, voter_set)))?;
    file.sync_all()?;
    fs::rename(draft, folder.join(VOTER_SET_FILE))?;
    File::open(folder)?.sync_all()
}
