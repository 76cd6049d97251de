//! Lets a long read or write show that it is getting on, so that no limit takes a slow disk for one that hangs.
//!
//! A task blocks one thread, and passes through stores, readers and spools. So its steps are noted by thread.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

thread_local! {
    static WATCHED: RefCell<Option<Headway>> = const { RefCell::new(None) };
}

/// Shared by a task and whoever waits for it.
#[derive(Clone, Default)]
pub struct Headway(Arc<AtomicBool>);

impl Headway {
    /// More bytes have moved for the task on this thread, if there is one.
    pub fn note_step() {
        WATCHED.with_borrow(|watched| watched.iter().for_each(|it| it.0.store(true, Relaxed)));
    }

    pub fn watch<T>(self, task: impl FnOnce() -> T) -> T {
        let outer = WATCHED.replace(Some(self));
        let result = task();
        WATCHED.set(outer);
        result
    }

    /// Whether there has been a step since the last call.
    pub fn take(&self) -> bool {
        self.0.swap(false, Relaxed)
    }

    /// Whether the other side still holds it.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}
