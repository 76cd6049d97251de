//! Starts worker processes, and keeps those of an epoch that has ended for the next.

use std::io;
use std::os::fd::OwnedFd;
use std::process::Stdio;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tidewarp_process::EXECUTABLE;
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::process::{Child, Command};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::timeout;

/// Memory that goes back to the system has to be zeroed when it is next wanted, so a worker keeps what it has freed, up
/// to these parts of its budget: for one block, and for the top of the heap. glibc allows the first to be 32 MiB at most.
const KEPT_BLOCK_DIVISOR: u64 = 16;
const KEPT_TOP_DIVISOR: u64 = 8;
/// Huge pages save a tenth of a large worker's time, but come in steps too coarse for a small budget.
const LEAST_BUDGET_FOR_HUGE_PAGES: u64 = 256 << 20;
/// A worker that takes longer than this to drop what it had is killed.
const LONGEST_RESET: Duration = Duration::from_secs(1);
/// An epoch waits only this long for one, and then starts another.
const RESET_PATIENCE: Duration = Duration::from_millis(200);
/// A worker is also killed when it has been idle for this long, to give its memory back.
const LONGEST_IDLENESS: Duration = Duration::from_secs(60);

/// Dropping it kills it.
pub(super) struct Process {
    pub child: Child,
    /// Carries each epoch's descriptors to the worker, and one byte back when it has been reset.
    pub control: UnixStream,
    /// What its allocator is tuned for.
    budget_bytes: u64,
}

/// Gives the process once it has answered. Dropping it kills the process.
type Reset = JoinSet<Option<Process>>;
type Request = (u64, oneshot::Sender<io::Result<Process>>);

#[derive(Clone)]
pub(super) struct Pool {
    /// A worker dies with the thread that started it, so one thread starts them all, and lasts as long as the agent.
    spawner: std::sync::mpsc::Sender<Request>,
    idle: Arc<Mutex<Vec<(Instant, Reset)>>>,
}

impl Pool {
    pub(super) fn new() -> io::Result<Self> {
        let (spawner, requests) = std::sync::mpsc::channel::<Request>();
        let runtime = tokio::runtime::Handle::current();
        std::thread::Builder::new().name("spawner".into()).spawn(move || {
            let _runtime = runtime.enter();
            for (budget_bytes, answer) in requests.iter().filter(|(_, answer)| !answer.is_closed()) {
                answer.send(spawn(budget_bytes)).ok();
            }
        })?;
        Ok(Self { spawner, idle: Arc::default() })
    }

    pub(super) async fn take(&self, budget_bytes: u64) -> io::Result<Process> {
        let idle = self.idle().pop();
        if let Some((_, mut reset)) = idle
            && let Ok(Some(Ok(Some(mut process)))) = timeout(RESET_PATIENCE, reset.join_next()).await
            && process.budget_bytes == budget_bytes
            && matches!(process.child.try_wait(), Ok(None))
        {
            return Ok(process);
        }
        let (answer, spawned) = oneshot::channel();
        self.spawner.send((budget_bytes, answer)).ok();
        spawned.await.map_err(io::Error::other)?
    }

    /// For a worker that has been signalled to stop. Its socket stays open meanwhile, since a failed write would end it.
    pub(super) fn keep(&self, mut process: Process, socket: UnixStream) {
        let (mut reset, pool) = (Reset::new(), self.clone());
        reset.spawn(async move {
            let answer = timeout(LONGEST_RESET, process.control.read_u8()).await;
            drop(socket);
            matches!(answer, Ok(Ok(_))).then_some(process)
        });
        self.idle().push((Instant::now(), reset));
        tokio::spawn(async move {
            tokio::time::sleep(LONGEST_IDLENESS).await;
            pool.idle().retain(|(since, _)| since.elapsed() < LONGEST_IDLENESS);
        });
    }

    pub(super) fn kill_the_idle(&self) {
        self.idle().clear();
    }

    fn idle(&self) -> MutexGuard<'_, Vec<(Instant, Reset)>> {
        self.idle.lock().expect("nothing panics while holding the lock")
    }
}

fn spawn(budget_bytes: u64) -> io::Result<Process> {
    let huge_pages = u8::from(budget_bytes >= LEAST_BUDGET_FOR_HUGE_PAGES);
    let (block, top) = ((budget_bytes / KEPT_BLOCK_DIVISOR).min(32 << 20), budget_bytes / KEPT_TOP_DIVISOR);
    let allocator = format!(
        "glibc.malloc.mmap_threshold={block}:glibc.malloc.trim_threshold={top}:glibc.malloc.hugetlb={huge_pages}"
    );
    // The operator's own settings come last, and so prevail.
    let operators = std::env::var("GLIBC_TUNABLES").unwrap_or_default();
    let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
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
    Ok(Process { child, control: UnixStream::from_std(ours)?, budget_bytes })
}
