//! Lends the cores that have no run of their own to the runs in this process that can use more than one.
//!
//! A pool with a thread for each core would take them from the runs that cannot, and those are the ones that all wait for.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{LazyLock, Mutex, PoisonError};
use std::thread::Scope;

use rustix::time::{ClockId, clock_gettime};

pub static CORES: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
static BUSY: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// The processor time of the threads that have helped this one.
    static HELPERS_NS: Cell<u64> = const { Cell::new(0) };
}

/// That of this thread so far, and of the work that it has shared out.
pub fn cpu_s_with_helpers() -> f64 {
    cpu_ns_with_helpers() as f64 / 1e9
}

fn cpu_ns_with_helpers() -> u64 {
    let own = clock_gettime(ClockId::ThreadCPUTime);
    own.tv_sec as u64 * 1_000_000_000 + own.tv_nsec as u64 + HELPERS_NS.get()
}

/// Counts a thread as busy for as long as it lives.
pub struct Core(());

impl Core {
    /// Takes one even if none is spare.
    pub fn take() -> Self {
        BUSY.fetch_add(1, Relaxed);
        Self(())
    }

    fn spare() -> Option<Self> {
        BUSY.fetch_update(Relaxed, Relaxed, |busy| (busy < *CORES).then_some(busy + 1)).ok().map(|_| Self(()))
    }
}

impl Drop for Core {
    fn drop(&mut self) {
        BUSY.fetch_sub(1, Relaxed);
    }
}

/// Does the work for each item, on this thread and on any cores that are spare meanwhile. The answers are in the items' order.
pub fn share_out<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let items = Vec::from_iter(items);
    let mut answers = Vec::from_iter(items.iter().map(|_| None));
    let queue = Mutex::new(items.into_iter().zip(&mut answers));
    let work = |(item, answer): (T, &mut Option<R>)| *answer = Some(work(item));
    let helpers_ns = AtomicU64::new(0);
    std::thread::scope(|scope| serve(scope, &queue, &work, &helpers_ns, None));
    HELPERS_NS.set(HELPERS_NS.get() + helpers_ns.into_inner());
    drop(queue);
    answers.into_iter().flatten().collect()
}

fn serve<'s, I: ExactSizeIterator + Send>(
    scope: &'s Scope<'s, '_>,
    queue: &'s Mutex<I>,
    work: &'s (impl Fn(I::Item) + Sync),
    helpers_ns: &'s AtomicU64,
    borrowed: Option<Core>,
) {
    while borrowed.is_none() || BUSY.load(Relaxed) <= *CORES {
        let mut items = queue.lock().unwrap_or_else(PoisonError::into_inner);
        let (Some(item), left) = (items.next(), items.len()) else { return };
        drop(items);
        if let Some(core) = (left > 0).then(Core::spare).flatten() {
            // The work gets done without it.
            let help = move || {
                serve(scope, queue, work, helpers_ns, Some(core));
                helpers_ns.fetch_add(cpu_ns_with_helpers(), Relaxed);
            };
            std::thread::Builder::new().spawn_scoped(scope, help).ok();
        }
        work(item);
    }
}
