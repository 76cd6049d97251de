//! A worker process's part in one epoch, as its agent sees it.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::process::ExitStatusExt;
use std::sync::Arc;

use bytes::Bytes;
use tidewarp_process::kills_for_memory;
use tidewarp_protocol::{AgentInput, Assignment, Notice};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::WriteHalf;
use tokio::process::{Child, ChildStderr};
use tokio::sync::{OnceCell, mpsc, watch};

use super::pool::Pool;
use crate::agent::handle::Handle;
use crate::transport::descriptors;
use crate::transport::framing::{self, LARGEST_FRAME};
use crate::transport::scenario_files::ScenarioFiles;
use crate::transport::shared::{Segment, Signal};
use crate::worker::{INPUT_GONE, Setup};

/// A worker moves this much of its saved state for each slice of work. The system may allow less.
const SOCKET_BYTES: usize = 4 << 20;
const KILLED: i32 = rustix::process::Signal::KILL.as_raw();
const STDERR_TAIL_BYTES: usize = 2048;

#[derive(Clone)]
pub(super) struct WorkerProcess {
    pub agent: Handle,
    pub pool: Pool,
    pub setup: Setup,
    pub segment: Arc<Segment>,
    /// The first worker of the epoch to get here makes them for all.
    pub files: Arc<OnceCell<ScenarioFiles>>,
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
        orders: mpsc::UnboundedReceiver<Bytes>,
    ) -> io::Result<Option<String>> {
        let (epoch, worker) = (assignment.epoch, assignment.worker);
        let files: Vec<_> = assignment.scenario.files.values_mut().map(std::mem::take).collect();
        let share = async || tokio::task::spawn_blocking(move || ScenarioFiles::share(&files)).await?;
        let files = self.files.get_or_try_init(share).await?;
        let mut process = self.pool.take(assignment.settings.memory).await?;
        let listed = process.child.id().map(|pid| self.agent.worker_pids.list(pid, epoch, worker));
        let (mut socket, theirs) = UnixStream::pair()?;
        let (theirs, [frames, bell]) = (theirs.into_std()?, self.segment.descriptors());
        theirs.set_nonblocking(false)?;
        socket2::SockRef::from(&theirs).set_send_buffer_size(SOCKET_BYTES)?;
        descriptors::send(&process.control, [theirs.as_fd(), frames, bell, files.memory.as_fd()])?;
        drop(theirs);

        let mut epoch_end = self.epoch_end.clone();
        tokio::select! {
            biased;
            _ = epoch_end.changed() => {}
            end = self.converse(&mut process.child, &mut socket, assignment, files, orders) => return end.map(Some),
        }
        self.segment.signal(self.segment.layout.endpoint_of(worker), Signal::Stop);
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
        assignment: Box<Assignment>,
        files: &ScenarioFiles,
        orders: mpsc::UnboundedReceiver<Bytes>,
    ) -> io::Result<String> {
        let (epoch, worker, (reader, writer)) = (assignment.epoch, assignment.worker, socket.split());
        let listen = async {
            let mut reader = BufReader::new(reader);
            while let Ok(notice) = framing::receive(&mut reader, LARGEST_FRAME).await {
                self.agent.tell(AgentInput::Notice { epoch, worker, notice }).await;
            }
        };
        let stderr_tail = {
            let hear_out = async { tokio::join!(listen, stderr_tail(child.stderr.as_mut())).1 };
            tokio::pin!(hear_out);
            tokio::select! {
                words = &mut hear_out => words,
                _ = self.instruct(writer, assignment, files, orders) => hear_out.await,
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
        assignment: Box<Assignment>,
        files: &ScenarioFiles,
        mut orders: mpsc::UnboundedReceiver<Bytes>,
    ) -> io::Result<()> {
        let slot = self.segment.layout.endpoint_of(assignment.worker);
        writer.write_all(&framing::encode(&self.setup)).await?;
        framing::send(&mut writer, assignment).await?;
        writer.write_all(&framing::encode(&files.ranges)).await?;
        while let Some(mut order) = orders.recv().await {
            // The worker reads only when it is signalled, and an order may be larger than the socket holds.
            while !order.is_empty() {
                writer.write_buf(&mut order).await?;
                self.segment.signal(slot, Signal::Orders);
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
