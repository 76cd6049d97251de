//! The agent's worker processes.

use std::io;
use std::os::fd::OwnedFd;
use std::process::Stdio;

use bytes::Bytes;
use tidewarp_process::EXECUTABLE;
use tidewarp_protocol::{AgentInput, Assignment, Order};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::OwnedWriteHalf;
use tokio::process::{Child, ChildStderr, Command};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use super::handle::{Event, Handle};
use crate::transport::framing::{self, LARGEST_FRAME};
use crate::worker::Setup;

/// Left alone, glibc raises both thresholds as far as 32 MiB after a large block is freed, and then keeps such
/// blocks resident. A worker's resident memory has to follow what it uses.
const ALLOCATOR_SETTINGS: &str = "glibc.malloc.mmap_threshold=1048576:glibc.malloc.trim_threshold=2097152";
/// Huge pages save a tenth of a large worker's time, but come in steps too coarse for a small budget.
const LEAST_BUDGET_FOR_HUGE_PAGES: u64 = 256 << 20;
/// A worker moves this much of its saved state for each slice of work. The system may allow less.
const SOCKET_BYTES: usize = 4 << 20;
const STDERR_TAIL_BYTES: usize = 2048;

struct SpawnRequest {
    budget_bytes: u64,
    news: oneshot::Sender<io::Result<(Child, UnixStream)>>,
}

pub(crate) struct Workers {
    agent: Handle,
    setup: Bytes,
    spawner: std::sync::mpsc::Sender<SpawnRequest>,
    /// Rises when all are stopped, so that their late messages can be told from those of their successors.
    pub generation: u64,
    orders: Vec<mpsc::UnboundedSender<Bytes>>,
    /// Dropping a task kills its process.
    tasks: JoinSet<()>,
}

impl Workers {
    pub(crate) fn new(agent: Handle, setup: &Setup) -> io::Result<Self> {
        let (spawner, wanted) = std::sync::mpsc::channel::<SpawnRequest>();
        let runtime = tokio::runtime::Handle::current();
        // A worker dies with the thread that started it, so that thread must last as long as the agent.
        std::thread::Builder::new().name("spawner".into()).spawn(move || {
            let _runtime = runtime.enter();
            for birth in wanted.iter().filter(|birth| !birth.news.is_closed()) {
                birth.news.send(spawn(birth.budget_bytes)).ok();
            }
        })?;
        let setup = framing::encode(setup).into();
        Ok(Self { agent, setup, spawner, generation: 0, orders: Vec::new(), tasks: JoinSet::new() })
    }

    pub(crate) fn start(&mut self, assignment: Box<Assignment>) {
        let (news, born) = oneshot::channel();
        self.spawner.send(SpawnRequest { budget_bytes: assignment.settings.memory, news }).ok();
        let (orders, queue) = mpsc::unbounded_channel();
        self.orders.push(orders);
        let (agent, setup, generation) = (self.agent.clone(), self.setup.clone(), self.generation);
        self.tasks.spawn(async move {
            let (epoch, worker) = (assignment.epoch, assignment.worker);
            let tell = |input| agent.post(Event::FromWorker { generation, input });
            let life = async {
                let (mut child, socket) = born.await.map_err(io::Error::other)??;
                agent.worker_pids.lock().extend(child.id());
                let (pid, errors) = (child.id(), child.stderr.take());
                let (reader, writer) = socket.into_split();
                let listen = async {
                    let mut reader = BufReader::new(reader);
                    while let Ok(notice) = framing::receive(&mut reader, LARGEST_FRAME).await {
                        tell(AgentInput::Notice { epoch, worker, notice }).await;
                    }
                };
                let hear_out = async { tokio::join!(listen, stderr_tail(errors)).1 };
                tokio::pin!(hear_out);
                let stderr_tail = tokio::select! {
                    words = &mut hear_out => words,
                    _ = instruct(writer, setup, assignment, queue) => hear_out.await,
                };
                let status = child.wait().await?;
                agent.worker_pids.lock().retain(|&other| Some(other) != pid);
                io::Result::Ok(if stderr_tail.is_empty() { status.to_string() } else { stderr_tail })
            };
            let reason = life.await.unwrap_or_else(|error| format!("it could not be started: {error}"));
            tracing::warn!(%epoch, worker, reason, "worker ended");
            tell(AgentInput::WorkerExited { epoch, worker, reason }).await;
        });
    }

    /// The queues need no bound: a worker that reads nothing answers no poll, and then no further one comes.
    pub(crate) fn order(&self, order: &Order) {
        let frame = Bytes::from(framing::encode(order));
        for orders in &self.orders {
            orders.send(frame.clone()).ok();
        }
    }

    pub(crate) fn stop(&mut self) {
        self.generation += 1;
        self.tasks = JoinSet::new();
        self.orders.clear();
        self.agent.worker_pids.lock().clear();
    }
}

fn spawn(budget_bytes: u64) -> io::Result<(Child, UnixStream)> {
    let huge_pages = u8::from(budget_bytes >= LEAST_BUDGET_FOR_HUGE_PAGES);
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
        .env("GLIBC_TUNABLES", format!("{ALLOCATOR_SETTINGS}:glibc.malloc.hugetlb={huge_pages}:{operators}"))
        .stdin(OwnedFd::from(theirs))
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?;
    Ok((child, UnixStream::from_std(ours)?))
}

async fn instruct(
    mut writer: OwnedWriteHalf,
    setup: Bytes,
    mut assignment: Box<Assignment>,
    mut orders: mpsc::UnboundedReceiver<Bytes>,
) -> io::Result<()> {
    let files: Vec<_> = assignment.scenario.files.values_mut().map(std::mem::take).collect();
    writer.write_all(&setup).await?;
    writer.write_all(&framing::encode_without_blocking(assignment).await?).await?;
    for file in files {
        writer.write_all(&framing::header(file.len())).await?;
        writer.write_all(&file).await?;
    }
    while let Some(order) = orders.recv().await {
        writer.write_all(&order).await?;
    }
    Ok(())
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
