//! How whoever watches a worker tells one endless call into the model from any number that end.
//!
//! Every call begins by writing one word: a new number, its LP, and no claim to be long. So no call can pass for the one before it,
//! or inherit what that one declared.

use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::LpId;

/// The bits below it have one more than the LP, or 0. Those above it have the call's number.
const LONG_WORK: u64 = 1 << LpId::BITS;

/// For engines: the word that their calls write, which may lie in memory that another process reads.
#[derive(Clone)]
pub struct Pulse {
    word: NonNull<AtomicU64>,
    _owner: Arc<dyn Send + Sync>,
}

/// For engines: what a [`Pulse`] shows.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Call {
    /// It changes whenever a call begins, or the engine is done with calls for now.
    pub number: u32,
    pub lp: Option<LpId>,
    /// See [`crate::declare_long_work`].
    pub is_long: bool,
}

// SAFETY: it is only a shared reference to an atomic, and an owner that is itself `Send` and `Sync`.
#[expect(unsafe_code, reason = "see `Pulse::word`")]
unsafe impl Send for Pulse {}

impl Pulse {
    pub fn within<T: Send + Sync + 'static>(owner: Arc<T>, word: impl FnOnce(&T) -> &AtomicU64) -> Self {
        Self { word: word(&owner).into(), _owner: owner }
    }

    #[inline(always)]
    pub fn begin_call(&self, lp: Option<LpId>) {
        let next = (self.word().load(Relaxed) | (2 * LONG_WORK - 1)).wrapping_add(1);
        self.word().store(next + lp.map_or(0, |lp| u64::from(lp) + 1), Relaxed);
    }

    pub fn declare_long_work(&self) {
        self.word().fetch_or(LONG_WORK, Relaxed);
    }

    #[inline(always)]
    #[expect(unsafe_code, reason = "to ask the owner for the word would cost every event an indirect call")]
    fn word(&self) -> &AtomicU64 {
        // SAFETY: the word was borrowed from the owner for as long as that might live. The `Arc` keeps the owner alive, in
        // its place, and from being borrowed mutably.
        unsafe { self.word.as_ref() }
    }
}

/// One that nobody watches.
impl Default for Pulse {
    fn default() -> Self {
        Self::within(Arc::new(AtomicU64::new(0)), |word| word)
    }
}

impl Call {
    pub fn shown_by(word: &AtomicU64) -> Self {
        let word = word.load(Relaxed);
        let (number, lp) = ((word / (2 * LONG_WORK)) as u32, (word as LpId).checked_sub(1));
        Self { number, lp, is_long: word & LONG_WORK != 0 }
    }
}
