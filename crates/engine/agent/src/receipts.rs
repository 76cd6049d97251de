//! The receipts that a computer's head is gathering from its siblings and itself.

use std::mem::discriminant;
use std::time::Duration;

use tidewarp_messages::Receipt;
use tidewarp_messages::timing::TICK;

/// Each with the time when it came, and its sender's rank.
#[derive(Default)]
pub struct Receipts(Vec<(Duration, u32, Receipt)>);

impl Receipts {
    /// Gives those of its kind, once there are as many as the computer has agents.
    pub fn add(
        &mut self,
        now: Duration,
        rank: usize,
        receipt: Receipt,
        agents: usize,
    ) -> Option<Vec<(u32, Receipt)>> {
        let kind = discriminant(&receipt);
        self.0.push((now, rank as u32, receipt));
        let is_alike = |(.., other): &(_, _, Receipt)| discriminant(other) == kind;
        let are_all_in = self.0.iter().filter(|it| is_alike(it)).count() >= agents;
        are_all_in.then(|| self.0.extract_if(.., |it| is_alike(it)).map(|(_, rank, it)| (rank, it)).collect())
    }

    /// A sibling may have no such receipt to give, or be slow. The coordinator must then not take the others for slow too.
    pub fn take_if_overdue(&mut self, now: Duration) -> Option<Vec<(u32, Receipt)>> {
        let is_overdue = self.0.first().is_some_and(|(since, ..)| now >= *since + TICK);
        is_overdue.then(|| self.0.drain(..).map(|(_, rank, it)| (rank, it)).collect())
    }
}
