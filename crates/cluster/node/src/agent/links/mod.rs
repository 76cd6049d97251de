//! The links to other agents.
//!
//! Each agent sends on connections that it dialled, one for each [`Lane`]. A message that cannot be sent is
//! dropped, never kept for later, and the state machine is told so.

#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, Once};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tidewarp_agent::AgentInput;
use tidewarp_checkpoint::{Address, ClusterId};
use tidewarp_credentials::Credentials;
use tidewarp_format::{AGENT_GREETING, Unreadable};
use tidewarp_messages::{Message, ToCoordinator, timing};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Handle as Runtime;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinHandle, JoinSet};
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use super::Coordination;
use super::handle::Handle;
use crate::saved::Trail;
use crate::transport::cork::Corkable;
use crate::transport::framing::{self, LARGEST_GREETING};
use crate::transport::unauthenticated::{Admission, TIME_TO_AUTHENTICATE};
use crate::transport::{net, parcels};

const MOST_QUEUED: usize = 16_384;
/// Small messages that are queued together share a write, up to about one TLS record.
const BATCH_BYTES: usize = 16 << 10;
const FIRST_BACK_OFF: Duration = Duration::from_millis(5);
const LONGEST_BACK_OFF: Duration = Duration::from_millis(160);

/// The values open a connection, and can begin neither TLS nor HTTP.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Lane {
    /// Served by the state machine's own thread, so that a poll passes through without waking another.
    Control = 0xf0,
    Bulk = 0xf1,
}

impl Lane {
    const BOTH: [Self; 2] = [Self::Control, Self::Bulk];

    pub(crate) fn announced_by(byte: u8) -> Option<Self> {
        Self::BOTH.into_iter().find(|&lane| lane as u8 == byte)
    }

    fn patience(self) -> Duration {
        Duration::from_secs(if self == Self::Control { 3 } else { 8 })
    }
}

/// The dialler greets, and sends messages only once it is greeted back by an agent of the same cluster, first hosts, etcd and build.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Greeting {
    pub address: Address,
    pub incarnation: u64,
    pub build: u64,
    /// A hash of its cluster's id and its first hosts.
    pub cluster: ClusterId,
    /// See [`Coordination::etcd_id`].
    #[serde(default)]
    pub etcd: Option<u64>,
    #[serde(default)]
    pub etcd_trail: Trail,
}

impl Greeting {
    async fn send(&self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        write(stream, &framing::wrap(&AGENT_GREETING.encode(self))).await
    }

    async fn receive(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Result<Self, Unreadable>> {
        Ok(AGENT_GREETING.decode(&framing::receive_bytes(stream, LARGEST_GREETING).await?))
    }
}

/// The sending ends of one peer's lanes.
struct Peer {
    control: mpsc::Sender<Message>,
    bulk: mpsc::Sender<Message>,
    /// The incarnation that last dialled us, or that an epoch last named.
    heard_from: watch::Sender<Option<u64>>,
}

pub(crate) struct Links {
    me: Greeting,
    /// It has the last word on the etcd in that greeting.
    coordination: Option<Arc<Coordination>>,
    agent: Handle,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    control_runtime: Runtime,
    bulk_runtime: Runtime,
    peers: Mutex<HashMap<Address, Peer>>,
    readers: tokio::sync::Mutex<HashMap<(Address, Lane), JoinHandle<()>>>,
    warned_of_version: Once,
    warned_of_build: Once,
    warned_of_cluster: Once,
}

impl Links {
    pub(crate) fn new(
        me: Greeting,
        coordination: Option<Arc<Coordination>>,
        agent: Handle,
        credentials: &Credentials,
        control_runtime: Runtime,
        bulk_runtime: Runtime,
    ) -> Arc<Self> {
        Arc::new(Self {
            me,
            coordination,
            agent,
            connector: credentials.node_client().into(),
            acceptor: credentials.node_server().into(),
            control_runtime,
            bulk_runtime,
            peers: Mutex::default(),
            readers: tokio::sync::Mutex::default(),
            warned_of_version: Once::new(),
            warned_of_build: Once::new(),
            warned_of_cluster: Once::new(),
        })
    }

    /// Drops the links to a peer, so that the next probe tests whether it takes new connections.
    pub(crate) fn dial_afresh(self: &Arc<Self>, peer: &Address) {
        self.with_peer(peer, |peer| peer.heard_from.send_replace(None));
    }

    /// Retires the links that lead to other processes than these, before anything more is sent on them.
    pub(crate) fn expect(&self, members: &[Address], incarnations: &[u64]) {
        let peers = self.peers();
        for (address, &incarnation) in members.iter().zip(incarnations) {
            if let Some(peer) = peers.get(address) {
                peer.heard_from.send_if_modified(|known| known.replace(incarnation) != Some(incarnation));
            }
        }
    }

    /// Dials ahead of need, so that a run does not begin with handshakes. To any other peer a lane waits for its first
    /// message, since among hundreds of machines most would never carry one.
    pub(crate) fn introduce(self: &Arc<Self>, address: &Address) {
        self.peers().entry(address.clone()).or_insert_with(|| self.open(address, true));
    }

    /// Returns false if the message had to be dropped at once.
    pub(crate) fn send(self: &Arc<Self>, to: &Address, message: Message) -> bool {
        self.with_peer(to, |peer| {
            if message.is_bulk() { &peer.bulk } else { &peer.control }.try_send(message).is_ok()
        })
    }

    fn with_peer<T>(self: &Arc<Self>, address: &Address, act: impl FnOnce(&Peer) -> T) -> T {
        act(self.peers().entry(address.clone()).or_insert_with(|| self.open(address, false)))
    }

    fn peers(&self) -> MutexGuard<'_, HashMap<Address, Peer>> {
        self.peers.lock().expect("nothing panics while holding the lock")
    }

    fn open(self: &Arc<Self>, address: &Address, dials_ahead: bool) -> Peer {
        let heard_from = watch::Sender::new(None);
        let [control, bulk] = Lane::BOTH.map(|lane| {
            let (sender, queue) = mpsc::channel(MOST_QUEUED);
            let (links, peer) = (self.clone(), address.clone());
            let outbound = Outbound { links, peer, lane, queue, heard_from: heard_from.subscribe() };
            self.runtime(lane).spawn(outbound.run(dials_ahead));
            sender
        });
        Peer { control, bulk, heard_from }
    }

    fn runtime(&self, lane: Lane) -> &Runtime {
        if lane == Lane::Control { &self.control_runtime } else { &self.bulk_runtime }
    }

    pub(crate) async fn accept(
        self: &Arc<Self>,
        lane: Lane,
        socket: TcpStream,
        admission: Arc<Admission>,
    ) -> io::Result<()> {
        // A socket belongs to the runtime that registered it. The set ends the task if the connection is not admitted.
        let (links, socket, mut task) = (self.clone(), socket.into_std()?, JoinSet::new());
        let welcome = async move {
            let mut stream = links.acceptor.accept(TcpStream::from_std(socket)?).await?;
            let greeting = match Greeting::receive(&mut stream).await? {
                Ok(greeting) => greeting,
                Err(unreadable) => {
                    links
                        .warned_of_version
                        .call_once(|| tracing::warn!("refusing an agent: its {unreadable}"));
                    // Our own greeting tells it why.
                    return links.greeting().send(&mut stream).await;
                }
            };
            if !links.can_work_with(&greeting) {
                return links.greeting().send(&mut stream).await;
            }
            admission.admit();
            links.with_peer(&greeting.address, |peer| {
                peer.heard_from.send_replace(Some(greeting.incarnation))
            });
            let mut readers = links.readers.lock().await;
            let key = (greeting.address.clone(), lane);
            // What is left in an earlier connection must not come after what this one brings.
            if let Some(earlier) = readers.remove(&key) {
                earlier.abort();
                earlier.await.ok();
            }
            readers.insert(key, tokio::spawn(links.clone().read(greeting.address, stream)));
            Ok(())
        };
        task.spawn_on(welcome, self.runtime(lane));
        task.join_next().await.transpose()?.unwrap_or(Ok(()))
    }

    fn greeting(&self) -> Greeting {
        Greeting {
            etcd: self.coordination.as_ref().map_or(self.me.etcd, |it| it.etcd_id()),
            etcd_trail: self.coordination.as_ref().map_or_else(Trail::new, |it| it.etcd_trail()),
            ..self.me.clone()
        }
    }

    /// To the state machine, an agent of another cluster or another build is down, though it is told of the latter. So is one that may have another etcd.
    fn can_work_with(&self, greeting: &Greeting) -> bool {
        let (peer, etcds) = (&greeting.address, self.greeting().etcd.zip(greeting.etcd));
        let has_other_etcd = etcds.is_some_and(|(own, theirs)| own != theirs);
        self.coordination.iter().filter(|_| has_other_etcd).for_each(|it| it.doubt_etcd_id());
        let of_its_cluster = self.coordination.iter().filter(|_| greeting.cluster == self.me.cluster);
        of_its_cluster.for_each(|it| it.take_etcd_trail(&greeting.etcd_trail));
        if greeting.cluster != self.me.cluster || has_other_etcd {
            self.warned_of_cluster.call_once(|| {
                tracing::warn!(%peer, "an agent is of another cluster: its --cluster-id, its first five hosts or its etcd differ")
            });
        } else if greeting.build != self.me.build {
            let (agent, news) = (self.agent.clone(), AgentInput::OtherBuild(peer.clone()));
            tokio::spawn(async move { agent.tell(news).await });
            self.warned_of_build.call_once(
                || tracing::warn!(%peer, "an agent runs another build, and cannot work with this one"),
            );
        }
        (greeting.cluster, greeting.build) == (self.me.cluster, self.me.build)
            && etcds.is_some()
            && !has_other_etcd
    }

    /// A break is not reported from here: the sender learns of it, and so does our own link if the sender died.
    async fn read(self: Arc<Self>, from: Address, mut stream: server::TlsStream<TcpStream>) {
        let Ok(()) = self.greeting().send(&mut stream).await else { return };
        let error = loop {
            let mut told_at = None;
            let note_bytes = |message: Option<&Message>| {
                if told_at.get_or_insert_with(Instant::now).elapsed() < timing::ARRIVAL_NEWS {
                    return;
                }
                let news = match message {
                    Some(&Message::ToAgent { epoch, .. }) => AgentInput::Arriving(epoch),
                    // A frame, such as a large manifest's, does not show what it is until it has come.
                    None | Some(Message::Repair(_)) => AgentInput::Arriving(Default::default()),
                    Some(&Message::ToCoordinator { epoch, .. }) => {
                        let message = Message::ToCoordinator { epoch, body: ToCoordinator::Headway };
                        AgentInput::Message { from: from.clone(), message }
                    }
                    _ => return,
                };
                told_at = Some(Instant::now());
                let agent = self.agent.clone();
                tokio::spawn(async move { agent.tell(news).await });
            };
            let message = match parcels::receive_watched(&mut stream, &self.agent.spool, note_bytes).await {
                Ok(message) => message,
                Err(error) => break error,
            };
            self.agent.traffic.messages_received.inc();
            self.agent.tell(AgentInput::Message { from: from.clone(), message }).await;
        };
        if net::shows_absence(&error) {
            // Our own links would never notice while they are idle.
            self.with_peer(&from, |peer| peer.heard_from.send_replace(None));
        }
    }
}

/// The task behind one lane to one peer.
struct Outbound {
    links: Arc<Links>,
    peer: Address,
    lane: Lane,
    queue: mpsc::Receiver<Message>,
    heard_from: watch::Receiver<Option<u64>>,
}

impl Outbound {
    async fn run(mut self, dials_ahead: bool) {
        let (mut first, mut back_off, mut last_reached) = (None, FIRST_BACK_OFF, None);
        if !dials_ahead {
            first = self.queue.recv().await;
            self.heard_from.mark_unchanged();
        }
        loop {
            let known = *self.heard_from.borrow();
            let dialled = self.dial().await;
            let is_refused =
                dialled.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused);
            if let Some(incarnation) = last_reached.take_if(|_| is_refused) {
                self.links.agent.tell(AgentInput::PeerEnded { peer: self.peer.clone(), incarnation }).await;
            }
            let loss = match dialled {
                Ok((stream, incarnation)) => {
                    (back_off, last_reached) = (FIRST_BACK_OFF, Some(incarnation));
                    let news = self.heard_from.clone();
                    let loss = self.carry(stream, incarnation, &mut first).await.err();
                    // What is still queued is for the successor.
                    if is_superseded(&news, incarnation) {
                        tracing::debug!(peer = %self.peer, lane = ?self.lane, "link retired");
                        let peer = self.peer.clone();
                        self.links.agent.tell(AgentInput::LinkRetired { peer, incarnation }).await;
                        self.heard_from.mark_unchanged();
                        continue;
                    }
                    first = None;
                    loss
                }
                // The machine has come back meanwhile, and what is queued may be for its new process.
                Err(_) if self.heard_from.borrow().is_some_and(|it| known != Some(it)) => continue,
                // A dial ahead of need loses nothing by failing.
                Err(error) => first.take().map(|_| error),
            };
            if let Some(error) = loss {
                tracing::debug!(peer = %self.peer, lane = ?self.lane, %error, "link broke");
                self.links.agent.traffic.links_broken.inc();
                while self.queue.try_recv().is_ok() {}
                self.links.agent.tell(AgentInput::LinkBroken { peer: self.peer.clone() }).await;
                tokio::time::sleep(back_off).await;
                back_off = LONGEST_BACK_OFF.min(2 * back_off);
            }
            tokio::select! {
                message = self.queue.recv() => first = message,
                _ = self.heard_from.changed() => {}
            }
        }
    }

    async fn dial(&self) -> io::Result<(client::TlsStream<Corkable>, u64)> {
        let mut socket = net::connect(&self.peer, self.lane.patience()).await?;
        let handshake = async {
            socket.write_u8(self.lane as u8).await?;
            let mut stream = self
                .links
                .connector
                .connect(tidewarp_credentials::node_name(), Corkable::new(socket))
                .await?;
            self.links.greeting().send(&mut stream).await?;
            let greeting = match Greeting::receive(&mut stream).await? {
                Ok(greeting) if self.links.can_work_with(&greeting) => greeting,
                _ => return Err(io::Error::other("the peer is of another cluster or another build")),
            };
            // One machine under two names must not pass for two copies.
            if greeting.address != self.peer {
                tracing::warn!(dialled = %self.peer, answered = %greeting.address, "an agent has another name");
                return Err(io::ErrorKind::InvalidData.into());
            }
            stream.get_mut().0.holds_back = self.lane == Lane::Bulk;
            Ok((stream, greeting.incarnation))
        };
        // Its machine has answered, so it is given as long as it would give a caller.
        tokio::time::timeout(TIME_TO_AUTHENTICATE, handshake).await?
    }

    async fn carry(
        &mut self,
        stream: client::TlsStream<Corkable>,
        incarnation: u64,
        first: &mut Option<Message>,
    ) -> io::Result<std::convert::Infallible> {
        let (mut reader, mut writer) = tokio::io::split(stream);
        let (traffic, news) = (&self.links.agent.traffic, self.heard_from.clone());
        let sending = async {
            loop {
                let message = match first.take() {
                    Some(message) => message,
                    None => self.queue.recv().await.ok_or(io::ErrorKind::BrokenPipe)?,
                };
                if is_superseded(&news, incarnation) {
                    *first = Some(message);
                    return Err(io::Error::other("the peer has restarted"));
                }
                if self.lane != Lane::Control {
                    traffic.bytes_sent.inc_by(parcels::send(&mut writer, message).await? as u64);
                    continue;
                }
                // Only bulk messages have parcels.
                let encode = |message| framing::encode_without_blocking(parcels::unload(message).0);
                let mut batch = encode(message).await?;
                while batch.len() < BATCH_BYTES
                    && !is_superseded(&news, incarnation)
                    && let Ok(message) = self.queue.try_recv()
                {
                    batch.extend(encode(message).await?);
                }
                write(&mut writer, &batch).await?;
                traffic.bytes_sent.inc_by(batch.len() as u64);
            }
        };
        // A machine that lost its power closed nothing, so its return is the first sign that this link is dead.
        let restarted = async {
            while self.heard_from.changed().await.is_ok() && *self.heard_from.borrow() == Some(incarnation) {}
        };
        let error = tokio::select! {
            failure = sending => return failure,
            // The peer never writes, so this returns only when the connection ends.
            ended = reader.read_u8() => ended.err().unwrap_or(io::ErrorKind::InvalidData.into()),
            () = restarted => io::Error::other("the peer has restarted"),
        };
        // One more dial, in case the peer is already back.
        self.heard_from.mark_changed();
        Err(error)
    }
}

/// Whether word of another process has come since a link to this one was dialled.
fn is_superseded(news: &watch::Receiver<Option<u64>>, incarnation: u64) -> bool {
    news.has_changed().unwrap_or(false) && news.borrow().is_some_and(|it| it != incarnation)
}

async fn write(stream: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}
