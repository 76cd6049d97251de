//! One worker process, from its start to its end.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::process::Stdio;
use std::sync::Arc;

use bytes::Bytes;
use tidewarp_process::EXECUTABLE;
use tidewarp_protocol::{AgentInput, Assignment};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::OwnedWriteHalf;
use tokio::process::{Child, ChildStderr, Command};
use tokio::sync::{OnceCell, mpsc, oneshot};

use crate::agent::handle::Handle;
use crate::transport::descriptors;
use crate::transport::framing::{self, LARGEST_FRAME};
use crate::transport::scenario_files::ScenarioFiles;
use crate::transport::shared::{Segment, Signal};
use crate::worker::Setup;

/// Memory that goes back to the system has to be zeroed when it is next wanted, so a worker keeps what it has freed, up
/// to these parts of its budget: for one block, and for the top of the heap. glibc allows the first to be 32 MiB at most.
const KEPT_BLOCK_DIVISOR: u64 = 16;
const KEPT_TOP_DIVISOR: u64 = 8;
/// Huge pages save a tenth of a large worker's time, but come in steps too coarse for a small budget.
const LEAST_BUDGET_FOR_HUGE_PAGES: u64 = 256 << 20;
/// A worker moves this much of its saved state for each slice of work. The system may allow less.
const SOCKET_BYTES: usize = 4 << 20;
const STDERR_TAIL_BYTES: usize = 2048;

type Spawned = io::Result<(Child, UnixStream)>;

/// A worker dies with the thread that started it, so one thread starts them all, and lasts as long as the agent.
#[derive(Clone)]
pub(super) struct Spawner(std::sync::mpsc::Sender<(u64, oneshot::Sender<Spawned>)>);

impl Spawner {
    pub(super) fn start() -> io::Result<Self> {
        let (requests, wanted) = std::sync::mpsc::channel::<(u64, oneshot::Sender<Spawned>)>();
        let runtime = tokio::runtime::Handle::current();
        std::thread::Builder::new().name("spawner".into()).spawn(move || {
            let _runtime = runtime.enter();
            for (budget_bytes, answer) in wanted.iter().filter(|(_, answer)| !answer.is_closed()) {
                answer.send(spawn(budget_bytes)).ok();
            }
        })?;
        Ok(Self(requests))
    }

    async fn spawn(&self, budget_bytes: u64) -> Spawned {
        let (answer, spawned) = oneshot::channel();
        self.0.send((budget_bytes, answer)).ok();
        spawned.await.map_err(io::Error::other)?
    }
}

fn spawn(budget_bytes: u64) -> Spawned {
    let huge_pages = u8::from(budget_bytes >= LEAST_BUDGET_FOR_HUGE_PAGES);
    let (block, top) = ((budget_bytes / KEPT_BLOCK_DIVISOR).min(32 << 20), budget_bytes / KEPT_TOP_DIVISOR);
    let allocator = format!(
        "glibc.malloc.mmap_threshold={block}:glibc.malloc.trim_threshold={top}:glibc.malloc.hugetlb={huge_pages}"
    );
    // The operator's own settings come last, and so prevail.
    let operators = std::env::var("GLIBC_TUNABLES").unwrap_or_default();
    let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
    socket2::SockRef::from(&theirs).set_send_buffer_size(SOCKET_BYTES)?;
    ours.set_nonblocking(true)?;
    let mut command = Command::new(EXECUTABLE);
    tidewarp_process::die_with_this_thread(command.as_std_mut());
    let child = command
        .arg0(std::env::args_os().next().unwrap_or_default())
        .arg("worker")
        .env("GLIBC_TUNABLES", format!("{allocator}:{operators}"))
        .stdin(OwnedFd::from(theirs))
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?;
    Ok((child, UnixStream::from_std(ours)?))
}

pub(super) struct WorkerProcess {
    pub agent: Handle,
    pub setup: Setup,
    pub segment: Arc<Segment>,
    /// The first worker of the epoch to get here makes them for all.
    pub files: Arc<OnceCell<ScenarioFiles>>,
}

impl WorkerProcess {
    /// Gives the reason why the worker ended. Dropping the future kills it.
    pub(super) async fn run(
        &self,
        spawner: Spawner,
        mut assignment: Box<Assignment>,
        orders: mpsc::UnboundedReceiver<Bytes>,
    ) -> io::Result<String> {
        let (epoch, worker) = (assignment.epoch, assignment.worker);
        let files: Vec<_> = assignment.scenario.files.values_mut().map(std::mem::take).collect();
        let share = async || tokio::task::spawn_blocking(move || ScenarioFiles::share(&files)).await?;
        let files = self.files.get_or_try_init(share).await?;
        let (mut child, socket) = spawner.spawn(assignment.settings.memory).await?;
        let _listed = child.id().map(|pid| self.agent.worker_pids.list(pid, epoch, worker));
        let [frames, bell] = self.segment.descriptors();
        descriptors::send(&socket, [frames, bell, files.memory.as_fd()])?;
        let errors = child.stderr.take();
        let (reader, writer) = socket.into_split();
        let listen = async {
            let mut reader = BufReader::new(reader);
            while let Ok(notice) = framing::receive(&mut reader, LARGEST_FRAME).await {
                let input = AgentInput::Notice { epoch, worker, notice };
                self.agent.tell(input).await;
            }
        };
        let hear_out = async { tokio::join!(listen, stderr_tail(errors)).1 };
        tokio::pin!(hear_out);
        let stderr_tail = tokio::select! {
            words = &mut hear_out => words,
            _ = self.instruct(writer, assignment, files, orders) => hear_out.await,
        };
        let status = child.wait().await?;
        Ok(if stderr_tail.is_empty() { status.to_string() } else { stderr_tail })
    }

    async fn instruct(
        &self,
        mut writer: OwnedWriteHalf,
        assignment: Box<Assignment>,
        files: &ScenarioFiles,
        mut orders: mpsc::UnboundedReceiver<Bytes>,
    ) -> io::Result<()> {
        let slot = self.segment.layout.endpoint_of(assignment.worker);
        writer.write_all(&framing::encode(&self.setup)).await?;
        writer.write_all(&framing::encode_without_blocking(assignment).await?).await?;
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

/// The end of what a worker wrote to its standard error.
async fn stderr_tail(errors: Option<ChildStderr>) -> String {
    let mut words = Vec::new();
    if let Some(mut errors) = errors {
        while errors.read_buf(&mut words).await.is_ok_and(|count| count > 0) {
            words.drain(..words.len().saturating_sub(STDERR_TAIL_BYTES));
        }
    }
    String::from_utf8_lossy(&words).trim().into()
}
