//! Gives the supervisor its clock, port, disk and child process.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustls::ServerConfig;
use tidewarp_format::{Unreadable, VOTERS};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, sleep, timeout};

use super::gate::{self, Caller};
use super::hosts::{Host, fingerprint, name_of, position_of};
use super::membership::{change_and_list, ping, reach_quorum};
use super::port::Port;
use super::postscript::Postscript;
use super::process::{MemberProcess, Outfit};
use super::room::Room;
use super::sockets::MemberSockets;
use super::{Declaration, SupervisionSettings, View};
use crate::etcd::client::{Channel, Endpoint};
use crate::etcd::supervisor::{Action, HostId, Identity, MemberList, Report, Supervisor, TICK, VoterSet};

const VOTER_SET_FILE: &str = "council";
/// For one exchange with another supervisor or with a member.
const PATIENCE: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
const INSPECTION_INTERVAL: Duration = Duration::from_secs(1);

enum Outcome {
    Asked(HostId, Option<Report>),
    Refused(HostId),
    Answered(Option<Report>),
    Consulted(Identity, Option<MemberList>),
    /// If the member answered: the connection, and whether it reached a quorum.
    Probed(Identity, Option<(Channel, bool)>),
}

pub(super) struct EventLoop {
    settings: Arc<SupervisionSettings>,
    supervisor: Supervisor,
    origin: Instant,
    pub port: Arc<Port>,
    peer_server: Arc<ServerConfig>,
    sockets: Arc<MemberSockets>,
    member: Option<(Identity, MemberProcess)>,
    outfit: Outfit,
    /// Whether the last member ended of itself, perhaps for want of room.
    has_lost_member: bool,
    next_inspection: Duration,
    tasks: JoinSet<Outcome>,
    asking: BTreeSet<HostId>,
    pub view: watch::Sender<View>,
    pub endpoints: watch::Sender<Vec<Endpoint>>,
}

impl EventLoop {
    pub fn new(
        settings: Arc<SupervisionSettings>,
        peers: Option<&std::net::TcpListener>,
    ) -> crate::Result<Self> {
        let (hosts, fingerprint) = (settings.hosts.len(), fingerprint(&settings.hosts));
        let voter_set = recall(&settings.folder, &settings.hosts)?.filter(|voter_set| voter_set.fits(hosts));
        let voter_set = voter_set.unwrap_or_else(|| VoterSet::first(hosts));
        let me = settings.me.unwrap_or(hosts);
        let mut event_loop = Self {
            supervisor: Supervisor::new(Duration::ZERO, me, hosts, voter_set.clone(), fastrand::u64(..))
                .placed(settings.zone.clone(), settings.etcd.is_absolute()),
            origin: Instant::now(),
            port: Arc::new(Port::new(
                &settings.credentials,
                fingerprint ^ settings.cluster,
                settings.hosts.clone(),
            )),
            peer_server: settings.member_credentials()?.etcd_peer_server()?,
            sockets: Arc::default(),
            outfit: Outfit {
                keys: settings.member_credentials()?.for_etcd()?,
                port: peers
                    .map(std::net::TcpListener::try_clone)
                    .transpose()
                    .map_err(crate::Error::unreachable)?,
            },
            has_lost_member: false,
            next_inspection: Duration::ZERO,
            settings,
            member: None,
            tasks: JoinSet::new(),
            asking: BTreeSet::new(),
            view: watch::Sender::new(View {
                voter_set,
                without_etcd: Vec::new(),
                member_pid: None,
                is_weighing_losses: false,
            }),
            endpoints: watch::Sender::default(),
        };
        let names = (0..hosts).map(|host| name_of(&event_loop.settings.hosts, host) as u64);
        event_loop.supervisor.list = names.fold(0, u64::wrapping_add);
        event_loop.inspect_files();
        event_loop.publish_endpoints();
        Ok(event_loop)
    }

    /// Runs until the sender of declarations is dropped.
    pub async fn run(
        mut self,
        listeners: Option<[TcpListener; 2]>,
        mut declarations: mpsc::UnboundedReceiver<Declaration>,
    ) {
        let (callers, mut supervisors) = mpsc::unbounded_channel();
        listeners.into_iter().for_each(|listeners| self.open_gates(listeners, callers.clone()));
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let mut taken = None;
            tokio::select! {
                _ = ticks.tick() => self.handle_tick(),
                Some(caller) = supervisors.recv() => self.answer(caller),
                Some(finished) = self.tasks.join_next() => finished.into_iter().for_each(|outcome| self.handle(outcome)),
                declaration = declarations.recv() => match declaration {
                    Some(declaration) => self.declare(taken.insert(declaration)),
                    None => return,
                },
            }
            while let Some(action) = self.supervisor.poll_action() {
                self.perform(action);
            }
            let member_pid = self.member.as_ref().map(|(_, process)| process.id());
            let (voter_set, without_etcd) =
                (self.supervisor.voter_set().clone(), self.supervisor.voters_without_etcd());
            let is_weighing_losses = self.supervisor.is_weighing_losses();
            self.view.send_replace(View { voter_set, without_etcd, member_pid, is_weighing_losses });
        }
    }

    fn declare(&mut self, Declaration { dead, has_quorum, .. }: &Declaration) {
        match has_quorum {
            true => self.supervisor.handle_losses(dead),
            false => self.supervisor.handle_declaration(self.origin.elapsed(), dead),
        }
    }

    fn open_gates(&self, [own, peers]: [TcpListener; 2], supervisors: mpsc::UnboundedSender<Caller>) {
        let (port, sockets) = (self.port.clone(), self.sockets.clone());
        tokio::spawn(gate::keep(own, self.port.server.clone(), move |caller| {
            if !Port::wants_etcd(&caller) {
                supervisors.send(caller).ok();
            } else if !port.wants_another_etcd(&caller) {
                let sockets = sockets.clone();
                tokio::spawn(async move { sockets.join_client(caller).await });
            }
        }));
        let sockets = self.sockets.clone();
        tokio::spawn(gate::keep(peers, self.peer_server.clone(), move |caller| {
            let sockets = sockets.clone();
            tokio::spawn(async move { sockets.join_peer(caller).await });
        }));
    }

    fn handle_tick(&mut self) {
        self.member.iter().for_each(|(_, process)| process.trim_log());
        if self.origin.elapsed() >= self.next_inspection {
            self.next_inspection = self.origin.elapsed() + INSPECTION_INTERVAL;
            self.inspect_files();
        }
        if self.member.take_if(|(_, process)| process.has_ended()).is_some() {
            tracing::warn!(folder = %self.settings.folder.display(), "the member of etcd ended; see its log");
            self.has_lost_member = true;
            self.supervisor.handle_exit(self.origin.elapsed());
        }
        self.supervisor.handle_tick(self.origin.elapsed());
    }

    /// Any of them may be removed under a living agent.
    fn inspect_files(&mut self) {
        if self.member.take_if(|(_, process)| process.has_lost_files()).is_some() {
            tracing::warn!("the member of etcd has lost its files, and is replaced");
            self.supervisor.handle_exit(self.origin.elapsed());
        }
        let (folder, voter_set) = (&self.settings.folder, self.supervisor.voter_set());
        if !voter_set.is_first() && !folder.join(VOTER_SET_FILE).exists() {
            remember(folder, &self.settings.hosts, voter_set).ok();
        }
        let opened = File::options().append(true).open(folder.join(VOTER_SET_FILE));
        self.supervisor.cannot_forget = opened.is_err_and(|error| error.kind() != io::ErrorKind::NotFound);
    }

    fn handle(&mut self, outcome: Outcome) {
        let now = self.origin.elapsed();
        if let Outcome::Asked(host, _) | Outcome::Refused(host) = &outcome {
            self.asking.remove(host);
        }
        match outcome {
            Outcome::Asked(_, Some(report)) | Outcome::Answered(Some(report)) => {
                self.supervisor.handle_report(now, report)
            }
            Outcome::Refused(host) => self.supervisor.handle_refusal(now, host),
            Outcome::Asked(_, None) | Outcome::Answered(None) => {}
            Outcome::Consulted(asker, member_list) => {
                self.supervisor.handle_member_list(now, asker, member_list)
            }
            Outcome::Probed(identity, answer) => {
                if let Some((_, served)) = answer {
                    self.supervisor.handle_answer(now, identity, served);
                }
                if let Some((_, process)) = self.member.as_mut().filter(|(running, _)| *running == identity) {
                    process.has_answered |= answer.is_some();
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
                let started = Room::find(&self.settings.folder, self.has_lost_member).and_then(|room| {
                    MemberProcess::start(&self.settings, &self.outfit, room, identity, &members, founding)
                });
                self.has_lost_member = started.is_err();
                match started {
                    Ok(process) => {
                        self.sockets.move_to(process.private_folder());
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
                if let Err(error) = remember(&self.settings.folder, &self.settings.hosts, &voter_set) {
                    tracing::warn!(%error, "cannot save which hosts run etcd; the others will remind us");
                    // An empty disk is safe, and one that names earlier voters is not.
                    fs::remove_file(self.settings.folder.join(VOTER_SET_FILE)).ok();
                }
            }
        }
    }

    fn ask(&mut self, host: HostId) {
        if self.asking.insert(host) {
            let (port, ours) = (self.port.clone(), self.supervisor.report(self.origin.elapsed()));
            let address = self.settings.hosts[host].supervisor_address();
            self.tasks.spawn(async move {
                match timeout(PATIENCE, port.ask(&address, ours)).await {
                    Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused => {
                        Outcome::Refused(host)
                    }
                    answer => Outcome::Asked(host, answer.ok().and_then(Result::ok)),
                }
            });
        }
    }

    fn answer(&mut self, caller: Caller) {
        let (port, ours) = (self.port.clone(), self.supervisor.report(self.origin.elapsed()));
        self.tasks.spawn(async move { Outcome::Answered(in_time(port.swap(caller, ours)).await) });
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
        self.settings.endpoint(&self.port, host)
    }
}

pub(super) async fn in_time<T, E: std::fmt::Display>(
    exchange: impl Future<Output = Result<T, E>>,
) -> Option<T> {
    timeout(PATIENCE, exchange)
        .await
        .ok()?
        .inspect_err(|error| tracing::trace!(%error, "an exchange failed"))
        .ok()
}

/// A missing or damaged file is forgotten, since the others remind us. One of a later version must not be replaced.
fn recall(folder: &Path, hosts: &[Host]) -> Result<Option<VoterSet>, Unreadable> {
    let path = folder.join(VOTER_SET_FILE);
    let Ok(bytes) = fs::read(&path) else { return Ok(None) };
    VOTERS.body(&bytes).map_err(|unreadable| unreadable.named(format_args!("file {}", path.display())))?;
    let saved = Postscript::unpack_after::<(u64, VoterSet)>(VOTERS, &bytes);
    let Ok(((saved_for, mut voter_set), postscript)) = saved else { return Ok(None) };
    postscript.add_to(&mut voter_set);
    let voter_set = (saved_for == fingerprint(hosts)).then(|| voter_set.renamed(position_of(hosts)));
    // Positions hold only until the list is edited.
    let has_positions = VOTERS.only(VOTERS.version).body(&bytes).is_err();
    if let Some(voter_set) = voter_set.as_ref().filter(|it| has_positions && it.fits(hosts.len())) {
        remember(folder, hosts, voter_set).ok();
    }
    Ok(voter_set)
}

fn remember(folder: &Path, hosts: &[Host], voter_set: &VoterSet) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let draft = folder.join(VOTER_SET_FILE).with_extension("draft");
    let mut file = File::create(&draft)?;
    let voter_set = voter_set.renamed(|host| name_of(hosts, host));
    file.write_all(&Postscript::of(&voter_set).pack_after(VOTERS, &(fingerprint(hosts), &voter_set)))?;
    file.sync_all()?;
    fs::rename(draft, folder.join(VOTER_SET_FILE))?;
    File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_positions_is_converted_and_then_outlasts_an_edit_of_the_list() {
        let folder = tempfile::tempdir().unwrap();
        let mut hosts = Vec::from_iter((0..8).map(|port| Host { name: "h".into(), port }));
        let (serial, voters, awaited) = (1u64, [6usize].to_vec(), Vec::<usize>::new());
        let old = VOTERS.only(1).pack(&(fingerprint(&hosts), serial, voters, awaited));
        fs::write(folder.path().join(VOTER_SET_FILE), old).unwrap();
        let voters = |hosts: &[Host]| recall(folder.path(), hosts).unwrap().unwrap().voters().clone();
        assert_eq!(voters(&hosts), [6].into());
        hosts.remove(5);
        assert_eq!(voters(&hosts), [5].into());
    }
}
