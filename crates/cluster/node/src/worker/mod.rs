//! The worker process: one thread that takes turns between its sockets and its simulation.

mod agent_link;

use std::io;
use std::net::{IpAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use mio::{Events, Poll};
use rustix::event::{PollFd, PollFlags, Timespec};
use serde::{Deserialize, Serialize};
use tidewarp_balance::HostSample;
use tidewarp_credentials::Credentials;
use tidewarp_kernel::Catalog;
use tidewarp_process::Priority;
use tidewarp_protocol::{Assignment, Host, Rest, Worker, WorkerOutput};

use self::agent_link::{AGENT, AgentLink};
use crate::os::host_sample::HostSampler;
use crate::transport::peer_sockets::{Arrival, LISTENER, PeerSockets};
use crate::transport::{framing, net};

/// One read takes in whatever a socket usually has.
const READ_BYTES: usize = 128 << 10;
const MOST_PORTS_TRIED: usize = 1024;

/// The first frame from the agent. The second is the [`Assignment`] with its files emptied, then comes each file
/// as it is, and the rest are orders. Decoding a file from a frame would need memory for it twice.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Setup {
    pub agent_pid: u32,
    pub agent_url: String,
    pub credentials: PathBuf,
    pub listen: IpAddr,
    /// Where the machine's workers' ports begin, for firewalls to know. With `None` the system chooses.
    pub first_port: Option<u16>,
}

impl Setup {
    /// A worker of the last epoch may not yet have let go of this slot's port, and then a later one will do.
    fn listener(&self, slot: u32) -> io::Result<TcpListener> {
        let Some(first) = self.first_port else { return net::listen((self.listen, 0).into()) };
        let ports = (first..=u16::MAX).skip(slot as usize).take(MOST_PORTS_TRIED);
        let mut attempts = ports.map(|port| net::listen((self.listen, port).into()));
        let is_taken = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
        attempts.find(|attempt| !attempt.as_ref().is_err_and(is_taken)).ok_or(io::ErrorKind::AddrInUse)?
    }
}

/// Serves the agent that started this process, until that kills it. Standard input is a socket to the agent.
///
/// `catalog` is given the agent's URL and the folder of its credentials, with which models can read earlier runs.
pub fn run_worker(catalog: impl FnOnce(&str, &Path) -> Catalog) -> anyhow::Result<()> {
    let began = Instant::now();
    // Models may panic while speculating, and the kernel catches that. Any other panic is reported below.
    std::panic::set_hook(Box::new(|panic| LAST_PANIC.set(panic.to_string())));
    let serve = std::panic::AssertUnwindSafe(|| serve(catalog, began));
    std::panic::catch_unwind(serve).unwrap_or_else(|_| Err(anyhow!("a worker {}", LAST_PANIC.take())))
}

thread_local! {
    static LAST_PANIC: std::cell::Cell<String> = const { std::cell::Cell::new(String::new()) };
}

fn serve(catalog: impl FnOnce(&str, &Path) -> Catalog, began: Instant) -> anyhow::Result<()> {
    let mut poll = Poll::new()?;
    let mut agent = AgentLink::inherit()?;
    let setup: Setup = agent.wait_for()?;
    // The agent has seen to this already, but the system forgets it if the program has privileges of its own.
    tidewarp_process::die_with_parent(setup.agent_pid)?;
    tidewarp_process::lower_priority(Priority::Simulation);
    // Otherwise `top` would show the name of the link that it was started through.
    rustix::thread::set_name(c"tidewarp-worker")?;
    let mut assignment: Assignment = agent.wait_for()?;
    for file in assignment.scenario.files.values_mut() {
        *file = agent.wait_for_bytes()?.into();
    }
    agent.register(poll.registry())?;

    let listener = setup.listener(assignment.slot).context("cannot listen for other workers")?;
    let port = listener.local_addr()?.port();
    let credentials = Credentials::load(&setup.credentials)?;
    let mut channels =
        PeerSockets::new(poll.registry(), listener, &credentials, assignment.epoch, assignment.worker)?;
    let mut host = Machine { began, sampler: HostSampler::new(), buffered_bytes: 0 };
    let catalog = catalog(&setup.agent_url, &setup.credentials);
    let mut worker = Worker::new(assignment, &catalog, port).map_err(|reason| anyhow!(reason))?;

    let (mut events, mut buffer) = (Events::with_capacity(1024), vec![0; READ_BYTES]);
    let mut orders_wait = false;
    loop {
        if std::mem::take(&mut orders_wait) {
            agent.receive(&mut buffer, |frame| {
                worker.handle_order(framing::decode(frame)?, &mut host);
                Ok(())
            })?;
            // An answer to a poll holds up the whole round, so it does not wait for the next slice of work.
            dispatch(&mut worker, &mut channels, &mut agent, &poll)?;
        }
        host.buffered_bytes = channels.buffered_bytes() + agent.buffered_bytes();
        let rest = worker.work(&mut host);
        let any_broke = dispatch(&mut worker, &mut channels, &mut agent, &poll)?;
        let timeout = match rest {
            _ if any_broke => Some(Duration::ZERO),
            Rest::None => Some(Duration::ZERO),
            Rest::Until(time) => Some(time.saturating_sub(host.now())),
            Rest::UntilInput => None,
        };
        wait(&mut poll, &mut events, timeout)?;
        for event in &events {
            match event.token() {
                AGENT => orders_wait = true,
                LISTENER => channels.accept(),
                _ => channels.handle(event, &mut buffer, |arrival| match arrival {
                    Arrival::Frame { from, bytes } => worker.handle_frame(from, bytes),
                    Arrival::Broken(peer) => worker.handle_broken_channel(peer),
                }),
            }
        }
    }
}

/// Sends all that the worker has to say, and returns whether that showed a channel to be broken.
fn dispatch(
    worker: &mut Worker,
    channels: &mut PeerSockets,
    agent: &mut AgentLink,
    poll: &Poll,
) -> io::Result<bool> {
    let mut any_broke = false;
    while let Some(output) = worker.poll_output() {
        match output {
            WorkerOutput::Notice(notice) => agent.queue(&notice),
            WorkerOutput::Frame { to, bytes } => {
                let endpoint = || worker.endpoint(to).map(|(machine, port)| (machine.clone(), port));
                if channels.send(to, bytes, endpoint).is_err() {
                    worker.handle_broken_channel(to);
                    any_broke = true;
                }
            }
        }
    }
    agent.flush(poll.registry())?;
    Ok(any_broke)
}

/// `epoll_wait` rounds up to milliseconds, so a short wait is spent in `ppoll`, which does not.
fn wait(poll: &mut Poll, events: &mut Events, mut timeout: Option<Duration>) -> io::Result<()> {
    if let Some(short) = timeout.filter(|time| !time.is_zero() && *time < Duration::from_millis(5)) {
        let short = Timespec { tv_sec: 0, tv_nsec: short.subsec_nanos().into() };
        if rustix::event::poll(&mut [PollFd::new(poll.registry(), PollFlags::IN)], Some(&short)) == Ok(0) {
            events.clear();
            return Ok(());
        }
        timeout = Some(Duration::ZERO);
    }
    match poll.poll(events, timeout) {
        Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
        result => result,
    }
}

struct Machine {
    began: Instant,
    sampler: HostSampler,
    buffered_bytes: usize,
}

impl Host for Machine {
    fn now(&mut self) -> Duration {
        self.began.elapsed()
    }

    fn sample(&mut self) -> HostSample {
        self.sampler.sample()
    }

    fn resident_bytes(&mut self) -> (u64, u64) {
        tidewarp_process::resident_bytes()
    }

    fn buffered_bytes(&mut self) -> u64 {
        self.buffered_bytes as u64
    }
}
