//! One worker makes what goes on a machine's shelf. The others are waiting for it, so it may use all the cores.

use std::ops::Range;
use std::panic::resume_unwind;
use std::thread::{available_parallelism, scope};

/// Cuts a number of items into ranges of `fewest` or more, and gives what comes of each, in order.
pub fn on_all_cores<T: Send>(items: usize, fewest: usize, work: impl Fn(Range<usize>) -> T + Sync) -> Vec<T> {
    let cores = if items > fewest { available_parallelism().map_or(1, usize::from) } else { 1 };
    let share = items.div_ceil(cores).max(fewest);
    let from = |first: usize| work(first..items.min(first + share));
    scope(|scope| {
        let others =
            Vec::from_iter((share..items).step_by(share).map(|first| scope.spawn(move || from(first))));
        let others = others.into_iter().map(|it| it.join().unwrap_or_else(|panic| resume_unwind(panic)));
        std::iter::once(from(0)).chain(others).collect()
    })
}
