//! Lets work for readers give way to the run, without a low priority.
//!
//! A thread of low priority is set aside wherever it happens to be, on a busy machine for most of a second. If it then holds
//! a lock, such as the allocator's, the agent falls silent. So these threads sleep instead, at points where they hold none.

use std::future::poll_fn;
use std::pin::pin;
use std::time::{Duration, Instant};

use super::clocks::thread_cpu_time;

/// Beside one worker on its core, this leaves a thread a tenth of the time.
const REST_FOR_EACH_WAIT: u32 = 8;
/// The wait may have been a pause of the whole machine.
const LONGEST_REST: Duration = Duration::from_secs(1);

/// Does the work, and then sleeps in proportion to the time for which others had its core. On an idle machine that is none.
pub(crate) fn give_way_after<T>(work: impl FnOnce() -> T) -> T {
    let (used_before, began) = (thread_cpu_time(), Instant::now());
    let outcome = work();
    let waited = began.elapsed().saturating_sub(thread_cpu_time() - used_before);
    std::thread::sleep(LONGEST_REST.min(waited * REST_FOR_EACH_WAIT));
    outcome
}

/// It is the thread that sleeps, so that the other tasks there give way too.
pub(crate) async fn give_way_between_polls<T>(work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    poll_fn(|context| give_way_after(|| work.as_mut().poll(context))).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_had_to_wait_rests_for_longer() {
        let began = Instant::now();
        give_way_after(|| std::thread::sleep(Duration::from_millis(20)));
        assert!(began.elapsed() > Duration::from_millis(100));
    }
}
