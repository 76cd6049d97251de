//! A worker process's part in one epoch, as its agent sees it.

use std::io;
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::process::ExitStatusExt;
use std::sync::Arc;

use bytes::Bytes;
use tidewarp_agent::AgentInput;
use tidewarp_checkpoint::{Parcel, Spool};
use tidewarp_coordinator::open_scenario;
use tidewarp_model::Scenario;
use tidewarp_process::kills_for_memory;
use tidewarp_worker::{Assignment, Notice, RelayFailure};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::WriteHalf;
use tokio::process::{Child, ChildStderr};
use tokio::sync::{OnceCell, mpsc, watch};

use super::pool::Pool;
use super::supply::Supply;
use crate::agent::handle::Handle;
use crate::os::spool::RealSpool;
use crate::transport::shared::{Segment, Signal};
use crate::transport::shared_files::SharedFiles;
use crate::transport::siblings::Lease;
use crate::transport::{descriptors, framing, parcels};
use crate::worker::{INPUT_GONE, Setup};

/// A worker moves this much of its saved state for each slice of work. The system may allow less.
const SOCKET_BYTES: usize = 4 << 20;
const KILLED: i32 = rustix::process::Signal::KILL.as_raw();
const STDERR_TAIL_BYTES: usize = 2048;

/// The scenario of an epoch's workers. The first of them to need it opens it for all.
pub(super) struct SharedScenario {
    piece: Parcel,
    opened: OnceCell<Opened>,
}

struct Opened {
    /// With its text and its files emptied.
    outline: Scenario,
    text: Parcel,
    files: SharedFiles,
}

/// What a worker needs to fill in the outline.
struct Contents {
    text: Parcel,
    ranges: Vec<Range<usize>>,
}

impl SharedScenario {
    pub(super) fn new(piece: Parcel) -> Self {
        Self { piece, opened: OnceCell::new() }
    }

    async fn open(&self, spool: &RealSpool) -> io::Result<&Opened> {
        let open = async || {
            let (room, piece, spool) =
                (spool.room_to_work(self.piece.len()).await, self.piece.clone(), spool.clone());
            let open = move || {
                let _room = room;
                let mut outline = open_scenario(piece).map_err(io::Error::other)?;
                let files: Vec<_> = outline.files.values_mut().map(std::mem::take).collect();
                let text = spool.take_all(&mut std::mem::take(&mut outline.text).as_bytes())?;
                Ok(Opened { outline, text, files: SharedFiles::share(files)? })
            };
            tokio::task::spawn_blocking(open).await?
        };
        self.opened.get_or_try_init(open).await
    }
}

#[derive(Clone)]
pub(super) struct WorkerProcess {
    pub agent: Handle,
    pub pool: Pool,
    pub supply: Arc<Supply>,
    pub lease: Arc<Lease>,
    /// What [`kills_for_memory`] gave as the epoch began.
    pub earlier_kills: u64,
    /// It closes when the epoch is over.
    pub epoch_end: watch::Receiver<()>,
}

impl WorkerProcess {
    /// Gives the reason why the worker ended, if that was before the epoch did. Dropping the future kills it.
    pub(super) async fn run(
        &self,
        mut assignment: Box<Assignment>,
        scenario: Arc<SharedScenario>,
        orders: mpsc::UnboundedReceiver<Bytes>,
    ) -> io::Result<Option<String>> {
        let (epoch, worker) = (assignment.epoch, assignment.worker);
        let mut epoch_end = self.epoch_end.clone();
        let segment = tokio::select! {
            biased;
            segment = self.lease.segment() => segment,
            _ = epoch_end.changed() => return Ok(None),
        };
        let segment = match segment {
            Ok(segment) => segment,
            Err(head) => {
                let notice = Notice::RelayFailed(RelayFailure::ChannelBroke(head));
                self.agent.tell(AgentInput::Notice { epoch, worker, notice }).await;
                return Ok(None);
            }
        };
        let Opened { outline, text, files } = scenario.open(&self.agent.spool).await?;
        assignment.scenario =
            Scenario { model_version: assignment.scenario.model_version, ..outline.clone() };
        let mut process = self.pool.take(assignment.settings.memory).await?;
        let listed = process.child.id().map(|pid| self.agent.worker_pids.list(pid, epoch, worker));
        let (mut socket, theirs) = UnixStream::pair()?;
        let (theirs, [frames, bell]) = (theirs.into_std()?, segment.descriptors());
        theirs.set_nonblocking(false)?;
        socket2::SockRef::from(&theirs).set_send_buffer_size(SOCKET_BYTES)?;
        let supply = self.supply.clone().open(worker)?;
        descriptors::send(
            &process.control,
            [theirs.as_fd(), frames, bell, files.memory.as_fd(), supply.as_fd()],
        )?;
        let contents = Contents { text: text.clone(), ranges: files.ranges.clone() };
        drop((theirs, supply, scenario));

        tokio::select! {
            biased;
            _ = epoch_end.changed() => {}
            end = self.converse(&mut process.child, &mut socket, segment, assignment, contents, orders) => return end.map(Some),
        }
        segment.signal(segment.layout.endpoint_of(worker), Signal::Stop);
        // Once it is in the pool, another epoch may list it.
        drop(listed);
        self.pool.keep(process, socket);
        Ok(None)
    }

    /// Returns only when the process has ended, and says why it did.
    async fn converse(
        &self,
        child: &mut Child,
        socket: &mut UnixStream,
        segment: &Segment,
        assignment: Box<Assignment>,
        contents: Contents,
        orders: mpsc::UnboundedReceiver<Bytes>,
    ) -> io::Result<String> {
        let (epoch, worker, (reader, writer)) = (assignment.epoch, assignment.worker, socket.split());
        let listen = async {
            let mut reader = BufReader::new(reader);
            while let Ok(notice) = parcels::receive(&mut reader, &self.agent.spool).await {
                self.agent.tell(AgentInput::Notice { epoch, worker, notice }).await;
            }
        };
        let stderr_tail = {
            let hear_out = async { tokio::join!(listen, stderr_tail(child.stderr.as_mut())).1 };
            tokio::pin!(hear_out);
            tokio::select! {
                words = &mut hear_out => words,
                _ = self.instruct(writer, segment, assignment, contents, orders) => hear_out.await,
            }
        };
        let status = child.wait().await?;
        let notice = match (status.code(), status.signal()) {
            (Some(INPUT_GONE), _) => Some(Notice::InputGone(stderr_tail.clone())),
            (_, Some(KILLED)) if kills_for_memory() > self.earlier_kills => Some(Notice::OutOfMemory),
            _ => None,
        };
        if let Some(notice) = notice {
            self.agent.tell(AgentInput::Notice { epoch, worker, notice }).await;
        }
        Ok(if stderr_tail.is_empty() { status.to_string() } else { stderr_tail })
    }

    async fn instruct(
        &self,
        mut writer: WriteHalf<'_>,
        segment: &Segment,
        assignment: Box<Assignment>,
        contents: Contents,
        mut orders: mpsc::UnboundedReceiver<Bytes>,
    ) -> io::Result<()> {
        let slot = segment.layout.endpoint_of(assignment.worker);
        let spool_folder = self.agent.spool.folder.as_os_str().into();
        let setup = Setup { agent_pid: std::process::id(), layout: segment.layout, spool_folder };
        writer.write_all(&framing::encode(&setup)).await?;
        parcels::send(&mut writer, *assignment).await?;
        writer.write_all(&framing::header(contents.text.len())).await?;
        parcels::pour(&mut writer, contents.text).await?;
        writer.write_all(&framing::encode(&contents.ranges)).await?;
        while let Some(mut order) = orders.recv().await {
            // The worker reads only when it is signalled, and an order may be larger than the socket holds.
            while !order.is_empty() {
                writer.write_buf(&mut order).await?;
                segment.signal(slot, Signal::Orders);
            }
        }
        Ok(())
    }
}

/// The end of what a process wrote to its standard error.
pub(crate) async fn stderr_tail(errors: Option<&mut ChildStderr>) -> String {
    let mut words = Vec::new();
    if let Some(errors) = errors {
        while errors.read_buf(&mut words).await.is_ok_and(|count| count > 0) {
            words.drain(..words.len().saturating_sub(STDERR_TAIL_BYTES));
        }
    }
    String::from_utf8_lossy(&words).trim().into()
}
