//! When the frames that workers have posted for other machines are worth a packet.
//!
//! Workers that share cores finish a step one after another, and the batch goes when the last of them has posted. One that
//! is asleep is waited for too, since it is usually about to be released. A batch without it would release only some of the
//! next machine's workers, whose batch would then be split in turn. But GVT waits for each link in a chain of corrections, so
//! an urgent frame waits for nobody. `journal/hops.md` has the figures.

use std::time::Duration;

/// The relay takes a batch of this age, whoever has not posted to it.
pub const OVERDUE_BATCH: Duration = Duration::from_millis(4);

/// A worker asks this when it has posted, so that the relay need wake only once for a batch.
pub fn is_batch_ready(
    is_crowded: bool,
    is_urgent: bool,
    mut have_posted: impl Iterator<Item = bool>,
) -> bool {
    // Where each worker has a core, a packet costs less than the wait.
    !is_crowded || is_urgent || have_posted.all(|has_posted| has_posted)
}
