//! The channels between this machine's relay and others, opened on first use.
//!
//! Two relays share one connection, so that acknowledgements ride on frames. The dialler greets, the listener
//! greets back, and only then do frames flow; until then nothing is lost by dialling again. When both dial at once,
//! as neighbours usually do, the lower-numbered machine's connection is the one that gets its answer.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use rustls::{ClientConfig, ClientConnection, ServerConfig, ServerConnection};
use serde::{Deserialize, Serialize};
use slab::Slab;
use tidewarp_checkpoint::Address;
use tidewarp_checkpoint::EpochId;
use tidewarp_credentials::Credentials;
use tidewarp_format::WORKER_GREETING;

use super::connection::Connection;
use crate::transport::net;

pub(crate) const LISTENER: Token = Token(usize::MAX - 2);
/// Connections that have not said who they are. A further one closes the oldest.
const MOST_STRANGERS: usize = 512;
/// A relay whose connection is closed by a flood of strangers dials again.
const MOST_DIALS: u32 = 8;

/// A machine's position among the members.
type Rank = u32;

pub(crate) enum Arrival<'a> {
    Batch { from: Rank, bytes: &'a [u8] },
    Broken(Rank),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Greeting {
    epoch: EpochId,
    from: Rank,
    to: Rank,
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
    listener: TcpListener,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    connections: Slab<(Role, Connection)>,
    channels: HashMap<Rank, Channel>,
    /// Oldest first.
    strangers: VecDeque<usize>,
    machines: HashMap<Address, SocketAddr>,
    held_bytes: usize,
}

impl PeerSockets {
    pub(crate) fn new(
        registry: &Registry,
        listener: std::net::TcpListener,
        credentials: &Credentials,
        epoch: EpochId,
        me: Rank,
    ) -> io::Result<Self> {
        let mut listener = TcpListener::from_std(listener);
        registry.register(&mut listener, LISTENER, Interest::READABLE)?;
        Ok(Self {
            epoch,
            me,
            registry: registry.try_clone()?,
            listener,
            client: credentials.node_client(),
            server: credentials.node_server(),
            connections: Slab::new(),
            channels: HashMap::new(),
            strangers: VecDeque::new(),
            machines: HashMap::new(),
            held_bytes: 0,
        })
    }

    pub(crate) fn buffered_bytes(&self) -> usize {
        self.held_bytes
            + self.connections.iter().map(|(_, (_, connection))| connection.buffered_bytes()).sum::<usize>()
    }

    /// Fails when the channel breaks. After that, frames for it are dropped without a word.
    pub(crate) fn send(
        &mut self,
        to: Rank,
        frame: &[u8],
        endpoint: impl FnOnce() -> Option<(Address, u16)>,
    ) -> io::Result<()> {
        let sent = match self.channels.get_mut(&to) {
            Some(Channel::Open { slot }) => {
                let (_, connection) = &mut self.connections[*slot];
                connection.queue(frame).and_then(|()| connection.flush())
            }
            Some(Channel::Dialling { held, .. }) => {
                self.held_bytes += frame.len();
                held.push(frame.into());
                Ok(())
            }
            Some(Channel::Broken) => Ok(()),
            None => self.locate(endpoint()).and_then(|address| self.dial(to, address, 1, vec![frame.into()])),
        };
        sent.inspect_err(|_| drop(self.abandon(to)))
    }

    pub(crate) fn accept(&mut self) {
        while let Ok((socket, _)) = self.listener.accept() {
            if self.strangers.len() == MOST_STRANGERS {
                self.close(self.strangers[0]);
            }
            let tls = ServerConnection::new(self.server.clone()).map_err(io::Error::other);
            if let Ok(slot) = tls.and_then(|tls| self.enrol(Role::Stranger, socket, tls.into())) {
                self.strangers.push_back(slot);
            }
        }
    }

    pub(crate) fn handle(&mut self, event: &Event, buffer: &mut [u8], mut deliver: impl FnMut(Arrival)) {
        let Token(slot) = event.token();
        if !self.connections.contains(slot) || self.serve(slot, event, buffer, &mut deliver).is_ok() {
            return;
        }
        let (Role::Dialling(peer) | Role::Open(peer)) = self.connections[slot].0 else {
            return self.close(slot);
        };
        let redialled = match self.abandon(peer) {
            Some(Channel::Dialling { address, dials, held, .. }) if dials < MOST_DIALS => {
                self.dial(peer, address, dials + 1, held).is_ok()
            }
            _ => false,
        };
        if !redialled {
            deliver(Arrival::Broken(peer));
        }
    }

    fn serve(
        &mut self,
        slot: usize,
        event: &Event,
        buffer: &mut [u8],
        deliver: &mut impl FnMut(Arrival),
    ) -> io::Result<()> {
        let (role, connection) = &mut self.connections[slot];
        let mut greeter = None;
        let closed = event.is_read_closed() || event.is_error();
        if event.is_readable() || closed {
            connection
                .receive(buffer, closed, |bytes| {
                    // Frames may follow hard on the answer to our greeting.
                    if let (Role::Open(from), _) | (Role::Dialling(_), Some(from)) = (*role, greeter) {
                        deliver(Arrival::Batch { from, bytes });
                        return Ok(());
                    }
                    let Greeting { epoch, from, to } =
                        WORKER_GREETING.decode(bytes).map_err(|unreadable| {
                            tracing::warn!("refusing a relay: its {unreadable}");
                            io::Error::other(unreadable)
                        })?;
                    let expected =
                        if let Role::Dialling(peer) = *role { from == peer } else { greeter.is_none() };
                    greeter = Some(from).filter(|_| expected && (epoch, to) == (self.epoch, self.me));
                    greeter.map(drop).ok_or(io::ErrorKind::InvalidData.into())
                })
                .inspect_err(|_| {
                    // Frames may have been delivered, so it is too late to dial again.
                    if let (Some(peer), Role::Dialling(_)) = (greeter, *role)
                        && let Some(Channel::Dialling { dials, .. }) = self.channels.get_mut(&peer)
                    {
                        *dials = MOST_DIALS;
                    }
                })?;
        }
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
            self.strangers.retain(|&stranger| stranger != slot);
            self.greet(slot, peer)?;
        }
        if let Some(Channel::Dialling { slot: dialled, held, .. }) = earlier {
            if accepted {
                self.close(dialled);
            }
            self.held_bytes -= total_bytes(&held);
            held.into_iter().try_for_each(|frame| self.connections[slot].1.queue(&frame))?;
        }
        Ok(())
    }

    fn locate(&mut self, endpoint: Option<(Address, u16)>) -> io::Result<SocketAddr> {
        let (machine, port) = endpoint.ok_or(io::ErrorKind::NotFound)?;
        let mut address = match self.machines.get(&machine) {
            Some(&address) => address,
            None => net::resolve(&machine)?,
        };
        self.machines.insert(machine, address);
        address.set_port(port);
        Ok(address)
    }

    fn dial(&mut self, peer: Rank, address: SocketAddr, dials: u32, held: Vec<Vec<u8>>) -> io::Result<()> {
        let tls = ClientConnection::new(self.client.clone(), tidewarp_credentials::node_name());
        let tls = tls.map_err(io::Error::other)?.into();
        let slot = self.enrol(Role::Dialling(peer), TcpStream::connect(address)?, tls)?;
        self.greet(slot, peer).inspect_err(|_| self.close(slot))?;
        self.held_bytes += total_bytes(&held);
        self.channels.insert(peer, Channel::Dialling { slot, address, dials, held });
        Ok(())
    }

    fn greet(&mut self, slot: usize, to: Rank) -> io::Result<()> {
        let greeting = WORKER_GREETING.encode(&Greeting { epoch: self.epoch, from: self.me, to });
        self.connections[slot].1.queue(&greeting)
    }

    fn enrol(&mut self, role: Role, socket: TcpStream, tls: rustls::Connection) -> io::Result<usize> {
        let connection = Connection::new(socket, tls, &self.registry, Token(self.connections.vacant_key()))?;
        Ok(self.connections.insert((role, connection)))
    }

    /// Marks a channel broken, and returns what it was.
    fn abandon(&mut self, peer: Rank) -> Option<Channel> {
        let channel = self.channels.insert(peer, Channel::Broken)?;
        if let Channel::Dialling { held, .. } = &channel {
            self.held_bytes -= total_bytes(held);
        }
        if let Channel::Dialling { slot, .. } | Channel::Open { slot } = channel {
            self.close(slot);
        }
        Some(channel)
    }

    fn close(&mut self, slot: usize) {
        if let (Role::Stranger, _) = self.connections.remove(slot) {
            self.strangers.retain(|&stranger| stranger != slot);
        }
    }
}

fn total_bytes(frames: &[Vec<u8>]) -> usize {
    frames.iter().map(Vec::len).sum()
}

#[cfg(test)]
mod tests;
