//! How a long call into a model shows that it is not stuck.

use std::cell::RefCell;

thread_local! {
    static WITNESS: RefCell<Option<Box<dyn Fn()>>> = const { RefCell::new(None) };
}

/// Says that a handler, or [`Model::constants`](crate::Model::constants), has finished one more piece of its work. The worker timeout
/// then begins again. It takes a few nanoseconds, and counts only on the thread that the model was called on.
pub fn note_headway() {
    WITNESS.with_borrow(|witness| witness.iter().for_each(|tell| tell()));
}

/// For engines: what [`note_headway`] does on this thread from now on.
pub fn on_headway(tell: impl Fn() + 'static) {
    WITNESS.set(Some(Box::new(tell)));
}
