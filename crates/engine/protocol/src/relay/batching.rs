//! When the frames that workers have posted for other machines are worth a packet.
//!
//! Workers that share cores finish a step one after another. The batch goes when the last of them has posted or gone to
//! sleep, since by then nothing more is coming. The workers decide this among themselves, so the relay wakes only once.

use std::time::Duration;

/// A worker with much more to do than the others holds up their frames no longer than this.
const LONGEST_WAIT: Duration = Duration::from_millis(4);
/// If that worker is not even running, nobody notices the time, and the relay takes the batch when it is this old.
pub const OVERDUE_BATCH: Duration = Duration::from_millis(10);

/// A worker asks this after each slice of work, and once it has prepared to sleep. `are_done` says of each worker whether
/// it has posted to this batch or is asleep.
pub fn is_batch_ready(age: Duration, is_crowded: bool, mut are_done: impl Iterator<Item = bool>) -> bool {
    // Where each worker has a core, a packet costs less than the wait.
    !is_crowded || age > LONGEST_WAIT || are_done.all(|is_done| is_done)
}
