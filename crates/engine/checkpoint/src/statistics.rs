//! What a run has cost so far. Unlike its results, these differ from one run to the next.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use tidewarp_model::Time;

use crate::Holdups;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Statistics {
    pub counters: Counters,
    pub workers: u32,
    pub machines: u32,
    pub checkpoints: u64,
    pub recoveries: u64,
    pub gvt_rounds: u64,
    /// The pace's latest step, with which the next epoch begins.
    pub step: Time,
    /// Spent between a poll and its last report, over all rounds.
    pub gvt_round_ns: u64,
    /// The processor time of the coordinator's own thread, and the messages that it took, while the run was going. Runs
    /// that overlap each count all of it.
    pub coordinator_cpu_ns: u64,
    pub coordinator_messages: u64,
    /// From submission until the machines were chosen, the model was built and its tiles were placed.
    pub planned_ns: u64,
    /// From submission until every worker was ready for its first event.
    pub startup_ns: u64,
    /// From submission until GVT showed that the last event had run.
    pub last_event_ns: u64,
    /// From submission to this checkpoint, leaving out any time without a coordinator.
    pub elapsed_ns: u64,
    /// The latest checkpoints, oldest first. A manifest cannot know its own last two times, and has 0 for them.
    pub saves: Vec<SaveTimes>,
    pub critical_path: Holdups,
}

/// When each step of a checkpoint was complete on every machine, counted from submission.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SaveTimes {
    pub gvt: Time,
    pub ordered_ns: u64,
    pub cut_ns: u64,
    pub exchanged_ns: u64,
    pub merged_ns: u64,
    pub pieces_kept_ns: u64,
    pub manifest_kept_ns: u64,
    pub published_ns: u64,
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
    packing_rows_ns,
    migrating_ns,
    waiting_for_neighbours_ns,
    waiting_for_gvt_ns,
    waiting_for_memory_ns,
}
