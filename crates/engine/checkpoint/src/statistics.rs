//! What a run has cost so far. Unlike its results, these differ from one run to the next.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Statistics {
    pub counters: Counters,
    pub workers: u32,
    pub machines: u32,
    pub checkpoints: u64,
    pub recoveries: u64,
    pub gvt_rounds: u64,
    /// Spent between a poll and its last report, over all rounds.
    pub gvt_round_ns: u64,
    /// From submission until every worker was ready.
    pub startup_ns: u64,
    /// From submission to this checkpoint, leaving out any time without a coordinator.
    pub elapsed_ns: u64,
}

macro_rules! counters {
    ($($(#[$comment:meta])* $name:ident,)*) => {
        /// Amounts that add up over workers and over time.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
        #[serde(default)]
        pub struct Counters {
            $($(#[$comment])* pub $name: u64,)*
            /// The greatest, not the sum.
            pub peak_worker_rss_bytes: u64,
        }

        impl AddAssign for Counters {
            fn add_assign(&mut self, other: Self) {
                $(self.$name = self.$name.saturating_add(other.$name);)*
                self.peak_worker_rss_bytes = self.peak_worker_rss_bytes.max(other.peak_worker_rss_bytes);
            }
        }
    };
}

counters! {
    events_executed,
    events_undone,
    rollbacks,
    anti_messages,
    /// Events and anti-messages sent to another worker.
    remote_messages,
    /// Those that reached a worker that no longer held their tile.
    forwarded_messages,
    frames,
    frame_bytes,
    lps_migrated,
    /// Times that a worker undid its furthest work to stay within its memory budget.
    retreats,
    worker_cpu_ns,
    agent_cpu_ns,
    /// The rest are wall time, as workers saw it.
    executing_ns,
    cutting_ns,
    migrating_ns,
    waiting_for_neighbours_ns,
    waiting_for_gvt_ns,
    waiting_for_memory_ns,
}
