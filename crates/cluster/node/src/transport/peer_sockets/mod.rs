//! The channels between this machine's relay and others, opened on first use.
//!
//! Two relays share one connection, so that acknowledgements ride on frames. The dialler greets, the listener
//! greets back, and only then do frames flow; until then nothing is lost by dialling again. When both dial at once,
//! as neighbours usually do, the lower-numbered machine's connection is the one that gets its answer.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Registry, Token};
use rustls::{ClientConfig, ClientConnection, ServerConfig, ServerConnection};
use slab::Slab;
use tidewarp_checkpoint::{Address, EpochId};
use tidewarp_credentials::Credentials;
use tidewarp_format::WORKER_GREETING;
use tidewarp_messages::timing::{FIRST_DIAL_PATIENCE, LONG_DIAL};
use tidewarp_worker::{Rank, RelayGreeting};

use super::connection::Connection;
use super::doors::Doors;
use crate::transport::net;
use crate::transport::unauthenticated::{TIME_TO_AUTHENTICATE, most_strangers};

/// Connections that have not said who they are. A further one closes the oldest.
const MOST_STRANGERS: usize = 512;
/// A relay whose connection is closed by a flood of strangers dials again.
const MOST_DIALS: u32 = 8;
/// How often it looks whether its peers still answer.
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) enum Arrival<'a> {
    Batch {
        from: Rank,
        bytes: &'a [u8],
    },
    Broken(Rank),
    /// It has long been dialled in vain.
    Unanswered(Rank),
}

#[derive(Clone, Copy)]
enum Role {
    Stranger,
    Dialling(Rank),
    Open(Rank),
}

enum Channel {
    Dialling {
        slot: usize,
        address: SocketAddr,
        dials: u32,
        dialled_at: Instant,
        began: Instant,
        held: Vec<Vec<u8>>,
    },
    Open {
        slot: usize,
    },
    /// For good: a later frame would follow a gap.
    Broken,
}

pub(crate) struct PeerSockets {
    epoch: EpochId,
    me: Rank,
    registry: Registry,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    connections: Slab<(Role, Connection)>,
    channels: HashMap<Rank, Channel>,
    /// Oldest first, each with the time when it came.
    strangers: VecDeque<(usize, Instant)>,
    /// The connections that may have something to read, and whether the peer has closed them.
    unread: BTreeMap<usize, bool>,
    next_review: Instant,
}

impl PeerSockets {
    pub(crate) fn new(
        registry: &Registry,
        credentials: &Credentials,
        epoch: EpochId,
        me: Rank,
    ) -> io::Result<Self> {
        Ok(Self {
            epoch,
            me,
            registry: registry.try_clone()?,
            client: credentials.node_client(),
            server: credentials.node_server(),
            connections: Slab::new(),
            channels: HashMap::new(),
            strangers: VecDeque::new(),
            unread: BTreeMap::new(),
            next_review: Instant::now(),
        })
    }

    /// The bytes that each channel has not yet been able to send.
    pub(crate) fn backlog(&self) -> impl Iterator<Item = (Rank, usize)> {
        self.channels.iter().map(|(&peer, channel)| match channel {
            Channel::Dialling { held, .. } => (peer, held.iter().map(Vec::len).sum()),
            Channel::Open { slot } => (peer, self.connections[*slot].1.unsent_bytes()),
            Channel::Broken => (peer, 0),
        })
    }

    /// Fails when the channel breaks. After that, frames for it are dropped without a word.
    pub(crate) fn send(&mut self, to: Rank, frame: &[u8], machine: &Address) -> io::Result<()> {
        let sent = match self.channels.get_mut(&to) {
            Some(Channel::Open { slot }) => {
                let (_, connection) = &mut self.connections[*slot];
                connection.queue(frame).and_then(|()| connection.flush())
            }
            Some(Channel::Dialling { held, .. }) => {
                held.push(frame.into());
                Ok(())
            }
            Some(Channel::Broken) => Ok(()),
            None => net::resolve(machine)
                .and_then(|address| self.dial(to, address, 1, Instant::now(), vec![frame.into()])),
        };
        sent.inspect_err(|_| drop(self.abandon(to)))
    }

    pub(crate) fn accept(&mut self, callers: impl Iterator<Item = std::net::TcpStream>) {
        for socket in callers.map(TcpStream::from_std) {
            if self.strangers.len() >= most_strangers(MOST_STRANGERS) {
                self.close(self.strangers[0].0);
            }
            let tls = ServerConnection::new(self.server.clone()).map_err(io::Error::other);
            if let Ok(slot) = tls.and_then(|tls| self.enrol(Role::Stranger, socket, tls.into())) {
                self.strangers.push_back((slot, Instant::now()));
            }
        }
    }

    pub(crate) fn close_overdue_strangers(&mut self, now: Instant) {
        while let Some(&(slot, since)) = self.strangers.front()
            && now >= since + TIME_TO_AUTHENTICATE
        {
            self.close(slot);
        }
    }

    pub(crate) fn note(&mut self, event: &Event) {
        let Token(slot) = event.token();
        if let Some((_, connection)) = self.connections.get_mut(slot) {
            let has_failed = connection.flush().is_err();
            let closed = event.is_read_closed() || event.is_error() || has_failed;
            if event.is_readable() || closed {
                *self.unread.entry(slot).or_default() |= closed;
            }
        }
    }

    pub(crate) fn dial_again_if_unanswered(&mut self) {
        for channel in self.channels.values() {
            if let Channel::Dialling { slot, dials, dialled_at, .. } = *channel
                && dialled_at.elapsed() > FIRST_DIAL_PATIENCE * (1 << (dials - 1))
                && self.connections[slot].1.abort_unless_connected()
            {
                self.unread.insert(slot, true);
            }
        }
    }

    pub(crate) fn break_off_the_silent(&mut self, now: Instant) {
        if now >= self.next_review {
            self.next_review = now + REVIEW_INTERVAL;
            for (slot, (_, connection)) in &mut self.connections {
                self.unread.extend(connection.abort_if_unanswered(now).then_some((slot, true)));
            }
        }
    }

    pub(crate) fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// The connections that have something to read, but for the open channels that are not `wanted`.
    pub(crate) fn choose_readable(&self, wanted: impl Fn(Rank) -> bool) -> Vec<usize> {
        let is_wanted =
            |slot: &usize| !matches!(self.connections[*slot].0, Role::Open(peer) if !wanted(peer));
        self.unread.keys().copied().filter(is_wanted).collect()
    }

    /// Reads once from each, and says whether one of them has more.
    pub(crate) fn serve(
        &mut self,
        chosen: Vec<usize>,
        buffer: &mut [u8],
        mut deliver: impl FnMut(Arrival),
    ) -> bool {
        for &slot in &chosen {
            if let Some(closed) = self.unread.remove(&slot)
                && self.read(slot, closed, buffer, &mut deliver).is_err()
            {
                self.fail(slot, &mut deliver);
            }
        }
        chosen.iter().any(|slot| self.unread.contains_key(slot))
    }

    fn fail(&mut self, slot: usize, deliver: &mut impl FnMut(Arrival)) {
        let (Role::Dialling(peer) | Role::Open(peer)) = self.connections[slot].0 else {
            return self.close(slot);
        };
        let redialled = match self.abandon(peer) {
            Some(Channel::Dialling { address, dials, began, held, .. }) if dials < MOST_DIALS => {
                self.dial(peer, address, dials + 1, began, held).is_ok()
            }
            Some(Channel::Dialling { began, .. }) if began.elapsed() >= LONG_DIAL => {
                return deliver(Arrival::Unanswered(peer));
            }
            _ => false,
        };
        if !redialled {
            deliver(Arrival::Broken(peer));
        }
    }

    fn read(
        &mut self,
        slot: usize,
        closed: bool,
        buffer: &mut [u8],
        deliver: &mut impl FnMut(Arrival),
    ) -> io::Result<()> {
        let (role, connection) = &mut self.connections[slot];
        let mut greeter = None;
        let received = connection.receive(buffer, closed, |bytes| {
            // Frames may follow hard on the answer to our greeting.
            if let (Role::Open(from), _) | (Role::Dialling(_), Some(from)) = (*role, greeter) {
                deliver(Arrival::Batch { from, bytes });
                return Ok(());
            }
            let greeting: RelayGreeting = WORKER_GREETING.decode(bytes).map_err(|unreadable| {
                tracing::warn!("refusing a relay: its {unreadable}");
                io::Error::other(unreadable)
            })?;
            let expected =
                if let Role::Dialling(peer) = *role { greeting.from == peer } else { greeter.is_none() };
            greeter = Some(greeting.from).filter(|_| expected && greeting.is_for(self.epoch, self.me));
            greeter.map(drop).ok_or(io::ErrorKind::InvalidData.into())
        });
        // Frames may have been delivered, so it is too late to dial again.
        if let (Err(_), Some(peer), Role::Dialling(_)) = (&received, greeter, *role)
            && let Some(Channel::Dialling { dials, .. }) = self.channels.get_mut(&peer)
        {
            *dials = MOST_DIALS;
        }
        self.unread.extend(received?.then_some((slot, closed)));
        if let Some(peer) = greeter {
            self.open(slot, peer)?;
        }
        self.connections[slot].1.flush()
    }

    /// Makes a greeted connection the channel to `peer`, unless another has the better claim. The loser is left for
    /// its dialler to close, which would otherwise take the closing for a failure.
    fn open(&mut self, slot: usize, peer: Rank) -> io::Result<()> {
        let accepted = matches!(self.connections[slot].0, Role::Stranger);
        match self.channels.get(&peer) {
            Some(Channel::Open { .. }) => return Ok(()),
            Some(Channel::Dialling { .. }) if accepted && self.me < peer => return Ok(()),
            Some(Channel::Broken) => return Err(io::ErrorKind::ConnectionAborted.into()),
            Some(Channel::Dialling { .. }) | None => {}
        }
        self.connections[slot].0 = Role::Open(peer);
        let earlier = self.channels.insert(peer, Channel::Open { slot });
        if accepted {
            self.strangers.retain(|&(stranger, _)| stranger != slot);
            self.greet(slot, peer)?;
        }
        if let Some(Channel::Dialling { slot: dialled, held, .. }) = earlier {
            if accepted {
                self.close(dialled);
            }
            held.into_iter().try_for_each(|frame| self.connections[slot].1.queue(&frame))?;
        }
        Ok(())
    }

    fn dial(
        &mut self,
        peer: Rank,
        address: SocketAddr,
        dials: u32,
        began: Instant,
        held: Vec<Vec<u8>>,
    ) -> io::Result<()> {
        let tls = ClientConnection::new(self.client.clone(), tidewarp_credentials::node_name());
        let tls = tls.map_err(io::Error::other)?.into();
        let slot = self.enrol(Role::Dialling(peer), TcpStream::connect(address)?, tls)?;
        self.connections[slot].1.preamble = Doors::preamble(self.epoch);
        self.greet(slot, peer).inspect_err(|_| self.close(slot))?;
        self.channels.insert(
            peer,
            Channel::Dialling { slot, address, dials, dialled_at: Instant::now(), began, held },
        );
        Ok(())
    }

    fn greet(&mut self, slot: usize, to: Rank) -> io::Result<()> {
        let greeting = WORKER_GREETING.encode(&RelayGreeting { epoch: self.epoch, from: self.me, to });
        self.connections[slot].1.queue(&greeting)
    }

    fn enrol(&mut self, role: Role, socket: TcpStream, tls: rustls::Connection) -> io::Result<usize> {
        let connection = Connection::new(socket, tls, &self.registry, Token(self.connections.vacant_key()))?;
        Ok(self.connections.insert((role, connection)))
    }

    /// Marks a channel broken, and returns what it was.
    fn abandon(&mut self, peer: Rank) -> Option<Channel> {
        let channel = self.channels.insert(peer, Channel::Broken)?;
        if let Channel::Dialling { slot, .. } | Channel::Open { slot } = channel {
            self.close(slot);
        }
        Some(channel)
    }

    fn close(&mut self, slot: usize) {
        self.unread.remove(&slot);
        if let (Role::Stranger, connection) = self.connections.remove(slot) {
            connection.discard();
            self.strangers.retain(|&(stranger, _)| stranger != slot);
        }
    }
}

#[cfg(test)]
mod tests;
