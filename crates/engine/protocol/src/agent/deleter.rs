//! Removes deleted runs from the disk, one batch at a time.

use std::collections::BTreeMap;

use tidewarp_checkpoint::{RunId, Tombstone};

use crate::task::Task;

#[derive(Default)]
pub struct Deleter {
    waiting: BTreeMap<RunId, Tombstone>,
    under_way: Vec<Tombstone>,
}

impl Deleter {
    pub fn add(&mut self, tombstone: Tombstone) {
        self.waiting.insert(tombstone.run, tombstone);
    }

    pub fn tombstone(&self, run: RunId) -> Option<Tombstone> {
        self.waiting.get(&run).or(self.under_way.iter().find(|tombstone| tombstone.run == run)).copied()
    }

    pub fn unwritten(&self) -> Vec<Tombstone> {
        self.waiting.values().chain(&self.under_way).copied().collect()
    }

    pub fn next_task(&mut self) -> Option<Task> {
        if !self.under_way.is_empty() || self.waiting.is_empty() {
            return None;
        }
        self.under_way = std::mem::take(&mut self.waiting).into_values().collect();
        Some(Task::Delete(self.under_way.clone()))
    }

    /// If the task failed, the coordinator's next heartbeat asks again.
    pub fn note_done(&mut self) {
        self.under_way.clear();
    }
}
