//! The thread of the agent that drives a [`Relay`], between the workers' shared memory and the links to other machines.

mod batching;

use std::io;
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::Receiver;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

pub(crate) use batching::Batching;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use tidewarp_credentials::Credentials;
use tidewarp_worker::{Assignment, Relay, RelayFailure, Transmit};

use super::peer_sockets::{Arrival, PeerSockets};
use super::shared::{Endpoint, Segment, Signal};

const WAKER: Token = Token(usize::MAX - 1);
/// One read takes in whatever a socket usually has.
const READ_BYTES: usize = 128 << 10;
/// What may wait for the workers, and as much again for the links: this part of the agent's memory, within these bounds.
const BUFFERS_IN_THE_BUDGET: u64 = 32;
const BUFFERED_BYTES: [u64; 2] = [1 << 20, 16 << 20];
/// How soon whatever had no room is tried again.
const RETRY: Duration = Duration::from_millis(1);

/// Set once every machine is ready. Whoever sets it gives the relay [`Signal::Orders`].
pub(crate) type Go = Arc<OnceLock<()>>;

pub(crate) struct RelayThread {
    relay: Relay,
    go: Go,
    callers: Receiver<TcpStream>,
    poll: Poll,
    sockets: PeerSockets,
    endpoint: Endpoint,
    began: Instant,
}

impl RelayThread {
    pub(crate) fn new(
        assignment: &Assignment,
        go: Go,
        segment: Arc<Segment>,
        callers: Receiver<TcpStream>,
        credentials: &Credentials,
        budget_bytes: u64,
    ) -> io::Result<Self> {
        let most_bytes = (budget_bytes / BUFFERS_IN_THE_BUDGET).clamp(BUFFERED_BYTES[0], BUFFERED_BYTES[1]);
        let (relay, poll) = (Relay::new(assignment, most_bytes as usize), Poll::new()?);
        let [_, waker] = segment.descriptors();
        poll.registry().register(&mut SourceFd(&waker.as_raw_fd()), WAKER, Interest::READABLE)?;
        Ok(Self {
            sockets: PeerSockets::new(poll.registry(), credentials, assignment.epoch, relay.rank())?,
            endpoint: Endpoint::new(segment.clone(), segment.layout.relay()),
            relay,
            go,
            callers,
            poll,
            began: Instant::now(),
        })
    }

    /// Returns when it is signalled to stop. If the epoch cannot go on, it reports why and keeps its channels until then,
    /// so that its peers do not blame it for closing them.
    pub(crate) fn run(mut self, report: impl FnOnce(RelayFailure)) {
        let served = catch_unwind(AssertUnwindSafe(|| self.serve()));
        if let Err(failure) = served.unwrap_or_else(|_| Err(RelayFailure::Other("its relay panicked".into())))
        {
            report(failure);
            let segment = &self.endpoint.segment;
            while !segment.bell(segment.layout.relay()).take().has(Signal::Stop) {
                std::thread::sleep(RETRY);
            }
        }
    }

    fn serve(&mut self) -> Result<(), RelayFailure> {
        let segment = self.endpoint.segment.clone();
        let (bell, batching) = (segment.bell(segment.layout.relay()), Batching(&segment));
        let (mut events, mut buffer) = (Events::with_capacity(256), vec![0; READ_BYTES]);
        let mut is_batch_ready = false;
        loop {
            let signals = bell.take();
            if signals.has(Signal::Stop) {
                return Ok(());
            }
            if signals.has(Signal::Orders) {
                self.sockets.accept(self.callers.try_iter());
                if self.go.get().is_some() {
                    self.relay.start();
                }
            }
            self.relay.note_backlog(self.endpoint.unsent_bytes(), self.sockets.backlog());
            is_batch_ready |= signals.has(Signal::Frames) || batching.time_left().is_zero();
            if is_batch_ready && self.relay.takes_from_workers() {
                is_batch_ready = false;
                batching.begin_next();
                self.take_batch()?;
            }
            self.sockets.dial_again_if_unanswered();
            let now = Instant::now();
            self.sockets.close_overdue_strangers(now);
            self.sockets.break_off_the_silent(now);
            let may_read_on = self.read_links(&mut buffer)?;
            self.endpoint.flush();
            self.send()?;

            let is_held = is_batch_ready || self.endpoint.is_blocked() || self.sockets.has_unread();
            let timeout =
                if is_held || self.relay.next_transmit().is_some() { RETRY } else { batching.time_left() };
            let timeout = if !may_read_on && bell.prepare_to_sleep() { timeout } else { Duration::ZERO };
            match self.poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                    return Err(RelayFailure::Other(error.to_string()));
                }
                _ => events.iter().for_each(|event| self.sockets.note(event)),
            }
        }
    }

    fn take_batch(&mut self) -> Result<(), RelayFailure> {
        let mut result = Ok(());
        self.endpoint.receive(|packet| result = result.clone().and(self.relay.handle_posted(packet)));
        self.relay.end_batch(self.began.elapsed());
        result.map_err(RelayFailure::Other)
    }

    /// Says whether a link that it read has more.
    fn read_links(&mut self, buffer: &mut [u8]) -> Result<bool, RelayFailure> {
        let (now, layout, mut result) = (self.began.elapsed(), self.endpoint.segment.layout, Ok(()));
        let chosen = self.sockets.choose_readable(|machine| self.relay.takes_from_link(machine));
        let may_read_on = self.sockets.serve(chosen, buffer, |arrival| {
            result = result.clone().and(match arrival {
                Arrival::Broken(machine) => Err(self.relay.broken_link(machine)),
                Arrival::Unanswered(machine) => Err(self.relay.unreachable(machine)),
                Arrival::Batch { from, bytes } => self.relay.handle_link(now, from, bytes, |packet| {
                    self.endpoint.queue(layout.endpoint_of(packet.to), packet);
                }),
            });
        });
        result.map(|()| may_read_on)
    }

    fn send(&mut self) -> Result<(), RelayFailure> {
        let now = self.began.elapsed();
        while let Some(Transmit { to, address, bytes }) = self.relay.poll_transmit(now) {
            if self.sockets.send(to, &bytes, address).is_err() {
                return Err(self.relay.broken_link(to));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_worker::{Origin, Packet};

    use super::*;
    use crate::transport::shared::Layout;

    #[test]
    fn a_panic_is_reported_as_a_reason_to_end_the_epoch() {
        let assignment = Assignment {
            epoch: Default::default(),
            worker: 0,
            slot: 0,
            scenario: Default::default(),
            settings: Default::default(),
            gvt: 0,
            machines: vec![("here".into(), 1), ("there".into(), 1)],
            owners: Vec::new(),
            saved_tiles: None,
            workers_beside: 0,
            siblings: None,
            is_wary: false,
        };
        let layout = Layout { first_worker: 0, workers: 1, is_crowded: false };
        let segment = Arc::new(Segment::create(layout).unwrap());
        let mut no_such_worker = Endpoint::new(segment.clone(), 9);
        no_such_worker.queue(1, Packet { origin: Origin { from: 0, is_urgent: false }, to: 1, frame: b"" });
        no_such_worker.flush();
        segment.signal(1, Signal::Frames);
        let (_, callers) = std::sync::mpsc::channel();
        let credentials = Credentials::generate(&["127.0.0.1"]).unwrap();
        let thread =
            RelayThread::new(&assignment, Go::default(), segment.clone(), callers, &credentials, 0).unwrap();
        let mut told = None;
        thread.run(|failure| {
            told = Some(failure);
            segment.signal(1, Signal::Stop);
        });
        assert!(matches!(told, Some(RelayFailure::Other(reason)) if reason == "its relay panicked"));
    }
}
