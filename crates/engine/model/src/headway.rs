//! How a long call into a model shows that it is not stuck.

use std::cell::RefCell;

/// What a model has said of the call that it is in.
#[derive(Clone, Copy)]
pub enum SignOfLife {
    /// See [`note_headway`].
    Headway,
    /// See [`declare_long_work`].
    LongWork,
}

type Witness = Box<dyn Fn(SignOfLife)>;

thread_local! {
    static WITNESS: RefCell<Option<Witness>> = const { RefCell::new(None) };
}

/// Says that a handler, or [`Model::constants`](crate::Model::constants), has finished one more piece of its work. The worker timeout
/// then begins again. It takes a few nanoseconds, and counts only on the thread that the model was called on.
pub fn note_headway() {
    tell(SignOfLife::Headway);
}

/// Says that the rest of this call may take any time. Its worker is waited for as long as it uses the processor, so an endless loop
/// there is never found. It suits work that has no pieces to note, such as laying out a large network.
pub fn declare_long_work() {
    tell(SignOfLife::LongWork);
}

fn tell(sign: SignOfLife) {
    WITNESS.with_borrow(|witness| witness.iter().for_each(|witness| witness(sign)));
}

/// For engines: what [`note_headway`] and [`declare_long_work`] do on this thread from now on.
pub fn on_signs_of_life(witness: impl Fn(SignOfLife) + 'static) {
    WITNESS.set(Some(Box::new(witness)));
}
