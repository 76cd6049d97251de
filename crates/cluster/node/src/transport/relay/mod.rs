//! Carries the frames of a machine's workers to other machines, on one link for each.
//!
//! A packet costs as much as hundreds of events, so the frames that all the workers send in a step should share one. The
//! relay is a thread of the agent, and lives for one epoch. It sleeps until [`Batching`] says that a batch is ready.

mod batching;
mod routes;

use std::io;
use std::net::TcpListener;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

pub(crate) use batching::Batching;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use routes::{Hop, Routes};
use tidewarp_checkpoint::{Address, EpochId};
use tidewarp_credentials::Credentials;
use tidewarp_model::WorkerId;

use super::packet::{self, Packet};
use super::peer_sockets::{Arrival, LISTENER, PeerSockets};
use super::shared::{Endpoint, Segment, Signal};

const WAKER: Token = Token(usize::MAX - 1);
/// One read takes in whatever a socket usually has.
const READ_BYTES: usize = 128 << 10;
/// With this much waiting for the workers it reads no socket, and with this much waiting for the sockets it takes nothing
/// from the workers. They count what they cannot send against their own budgets.
const MOST_BUFFERED_BYTES: usize = 16 << 20;
/// Frames that only pass through wait this long for others to join them.
const FORWARDING_DELAY: Duration = Duration::from_millis(1);
/// How soon a full inbox is tried again.
const RETRY: Duration = Duration::from_millis(1);

pub(crate) struct Plan {
    pub epoch: EpochId,
    pub machines: Vec<(Address, u32)>,
    pub own_workers: Range<WorkerId>,
    /// The port of every worker's relay. It is set before any worker sends.
    pub ports: Arc<OnceLock<Arc<[u16]>>>,
}

pub(crate) struct Relay {
    plan: Plan,
    poll: Poll,
    sockets: PeerSockets,
    endpoint: Endpoint,
    routes: Routes,
    /// By the machine that they are for, and by the link that they are to take.
    collected: Batches,
    outgoing: Batches,
    /// When the frames that are passing through must go on.
    forward_at: Option<Instant>,
}

/// The packets that are to go together, by machine.
struct Batches {
    bytes: Vec<Vec<u8>>,
    addressees: Vec<u32>,
}

impl Batches {
    fn new(machines: usize) -> Self {
        Self { bytes: vec![Vec::new(); machines], addressees: Vec::new() }
    }

    /// The caller must add something.
    fn of(&mut self, machine: u32) -> &mut Vec<u8> {
        let bytes = &mut self.bytes[machine as usize];
        self.addressees.extend(bytes.is_empty().then_some(machine));
        bytes
    }

    fn drain<E>(&mut self, mut take: impl FnMut(u32, &[u8]) -> Result<(), E>) -> Result<(), E> {
        for machine in self.addressees.drain(..) {
            let bytes = &mut self.bytes[machine as usize];
            take(machine, bytes)?;
            bytes.clear();
            bytes.shrink_to(READ_BYTES);
        }
        Ok(())
    }
}

impl Relay {
    pub(crate) fn new(
        plan: Plan,
        segment: Arc<Segment>,
        listener: TcpListener,
        credentials: &Credentials,
    ) -> io::Result<Self> {
        let workers_per_machine: Vec<u32> = plan.machines.iter().map(|&(_, workers)| workers).collect();
        let (routes, poll) = (Routes::new(&workers_per_machine, plan.own_workers.clone()), Poll::new()?);
        let [_, waker] = segment.descriptors();
        poll.registry().register(&mut SourceFd(&waker.as_raw_fd()), WAKER, Interest::READABLE)?;
        Ok(Self {
            sockets: PeerSockets::new(poll.registry(), listener, credentials, plan.epoch, routes.me())?,
            endpoint: Endpoint::new(segment.clone(), segment.layout.relay()),
            collected: Batches::new(plan.machines.len()),
            outgoing: Batches::new(plan.machines.len()),
            plan,
            poll,
            routes,
            forward_at: None,
        })
    }

    /// Returns when it is signalled to stop, or with the reason why the epoch cannot go on.
    pub(crate) fn run(mut self) -> Result<(), String> {
        let segment = self.endpoint.segment.clone();
        let (bell, batching) = (segment.bell(segment.layout.relay()), Batching(&segment));
        let (mut events, mut buffer) = (Events::with_capacity(256), vec![0; READ_BYTES]);
        let mut is_batch_ready = false;
        loop {
            let signals = bell.take();
            if signals.has(Signal::Stop) {
                return Ok(());
            }
            is_batch_ready |= signals.has(Signal::Frames) || batching.is_overdue();
            if is_batch_ready && self.sockets.buffered_bytes() < MOST_BUFFERED_BYTES {
                is_batch_ready = false;
                batching.begin_next();
                self.collect()?;
                self.send()?;
            } else if self.forward_at.is_some_and(|due| Instant::now() >= due) {
                self.send()?;
            }
            self.endpoint.flush();
            if self.endpoint.unsent_bytes() > MOST_BUFFERED_BYTES {
                std::thread::sleep(RETRY);
                continue;
            }
            let is_waiting = self.endpoint.is_blocked() || self.forward_at.is_some() || is_batch_ready;
            let timeout = if is_waiting { RETRY } else { batching::OVERDUE };
            let timeout = if bell.prepare_to_sleep() { timeout } else { Duration::ZERO };
            match self.poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error.to_string()),
                _ => self.serve(&events, &mut buffer)?,
            }
        }
    }

    fn collect(&mut self) -> Result<(), String> {
        let mut result = Ok(());
        self.endpoint.receive(|packet| match self.routes.machine_of(packet.to) {
            Some(machine) => packet.append_to(self.collected.of(machine)),
            None => result = Err(format!("a frame is for worker {}, which does not exist", packet.to)),
        });
        self.routes.choose(&self.collected.addressees);
        result.and(self.collected.drain(|machine, bytes| {
            self.outgoing.of(self.routes.first_hop(machine)).extend_from_slice(bytes);
            Ok(())
        }))
    }

    fn send(&mut self) -> Result<(), String> {
        self.forward_at = None;
        self.outgoing.drain(|machine, batch| {
            let address = &self.plan.machines[machine as usize].0;
            let port = || self.plan.ports.get()?.get(self.routes.first_worker_of(machine)).copied();
            self.sockets
                .send(machine, batch, || Some((address.clone(), port()?)))
                .map_err(|_| broken(address))
        })
    }

    fn serve(&mut self, events: &Events, buffer: &mut [u8]) -> Result<(), String> {
        let mut faulty = None;
        let mut arrive = |arrival: Arrival| match arrival {
            Arrival::Broken(machine) => faulty = Some(machine),
            Arrival::Batch { from, bytes } => {
                let mut pass_on = |packet: Packet| match self.routes.last_hop(packet.to) {
                    Some(Hop::Slot(slot)) => self.endpoint.queue(slot, packet),
                    Some(Hop::Machine(machine)) => {
                        self.forward_at.get_or_insert_with(|| Instant::now() + FORWARDING_DELAY);
                        packet.append_to(self.outgoing.of(machine));
                    }
                    None => faulty = Some(from),
                };
                if !packet::split(bytes, &mut pass_on).is_empty() {
                    faulty = Some(from);
                }
            }
        };
        for event in events {
            match event.token() {
                WAKER => {}
                LISTENER => self.sockets.accept(),
                _ => self.sockets.handle(event, buffer, &mut arrive),
            }
        }
        let name = |machine: u32| {
            self.plan.machines.get(machine as usize).map_or("an unknown machine", |(name, _)| name)
        };
        faulty.map_or(Ok(()), |machine| Err(broken(name(machine))))
    }
}

fn broken(machine: &str) -> String {
    format!("the channel to {machine} broke")
}
