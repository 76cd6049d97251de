//! Lends the cores that have no run of their own to the runs in this process that can use more than one.
//!
//! A pool with a thread for each core would take them from the runs that cannot, and those are the ones that all wait for.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, Mutex, PoisonError};
use std::thread::Scope;

pub static CORES: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
static BUSY: AtomicUsize = AtomicUsize::new(0);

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
    std::thread::scope(|scope| serve(scope, &queue, &work, None));
    drop(queue);
    answers.into_iter().flatten().collect()
}

fn serve<'s, I: ExactSizeIterator + Send>(
    scope: &'s Scope<'s, '_>,
    queue: &'s Mutex<I>,
    work: &'s (impl Fn(I::Item) + Sync),
    borrowed: Option<Core>,
) {
    while borrowed.is_none() || BUSY.load(Relaxed) <= *CORES {
        let mut items = queue.lock().unwrap_or_else(PoisonError::into_inner);
        let (Some(item), left) = (items.next(), items.len()) else { return };
        drop(items);
        if let Some(core) = (left > 0).then(Core::spare).flatten() {
            // The work gets done without it.
            std::thread::Builder::new()
                .spawn_scoped(scope, move || serve(scope, queue, work, Some(core)))
                .ok();
        }
        work(item);
    }
}
