//! An agent's side of a drain. It lasts until it is refused or undone, or the process ends.

use std::time::Duration;

use tidewarp_checkpoint::{Address, RunId};
use tidewarp_messages::timing::DRAIN_VERDICT;
use tidewarp_messages::{DrainVerdict, DrainWait, Draining, LeaderHeartbeat, Vote};

use super::Agent;

#[derive(Default)]
pub struct Drain {
    draining: Option<Draining>,
    /// The coordinator's last, and when that came.
    verdict: Option<(DrainVerdict, Duration)>,
}

impl Agent {
    /// `None` unless a drain has been asked for.
    pub fn drain_verdict(&self) -> Option<DrainVerdict> {
        let (verdict, heard_at) = self.drain.verdict?;
        let is_stale = self.next_tick > heard_at + DRAIN_VERDICT && self.drain.draining.is_some();
        Some(if is_stale { DrainVerdict::Waiting(DrainWait::Coordinator) } else { verdict })
    }

    pub fn is_draining(&self) -> bool {
        self.drain.draining.is_some()
    }

    /// A run that a drain must wait for, since another cluster's folder may have its only copy.
    pub fn unadopted(&self) -> Option<RunId> {
        self.provenance.unadopted.iter().copied().find(|&run| !self.catalog.is_deleted(run))
    }

    /// For its next heartbeat.
    pub(super) fn draining(&self) -> Option<Draining> {
        self.drain.draining.clone().map(|it| Draining { unadopted: self.unadopted(), ..it })
    }

    pub(super) fn begin_drain(&mut self, now: Duration, voters: Vec<Address>, is_for_good: bool) {
        let draining = match self.drain.draining.clone() {
            None => {
                tracing::info!("this machine is draining");
                let voters = voters.into_iter().map(|host| (host, Vote::Awaited)).collect();
                Draining { is_for_good, voters, ..Draining::default() }
            }
            Some(begun) if is_for_good && !begun.is_for_good => Draining { is_for_good, ..begun },
            Some(_) => return,
        };
        let verdict = Some((DrainVerdict::Waiting(DrainWait::Census), now));
        self.drain = Drain { draining: Some(draining), verdict };
        self.heartbeat.bring_forward(now);
    }

    pub(super) fn note_votes(&mut self, now: Duration, votes: Vec<(Address, Vote)>) {
        if let Some(draining) = self.drain.draining.as_mut().filter(|it| it.voters != votes) {
            draining.voters = votes;
            self.heartbeat.bring_forward(now);
        }
    }

    pub(super) fn hear_of_drain(&mut self, now: Duration, heartbeat: &LeaderHeartbeat) {
        let is_for_this_process = heartbeat.holdings.is_some_and(|(of, _)| of == self.config.incarnation);
        let verdict = heartbeat.drain.filter(|_| is_for_this_process);
        let Some((verdict, draining)) = verdict.zip(self.drain.draining.as_mut()) else { return };
        match verdict {
            DrainVerdict::Drained if !draining.is_released => {
                tracing::info!("this machine is drained, and can be switched off");
                draining.is_released = true;
            }
            // While all the agents are being stopped, one new coordinator after another says that.
            DrainVerdict::Waiting(DrainWait::Census) => return,
            DrainVerdict::Refused(_) if draining.is_released => return,
            DrainVerdict::Refused(refusal) => {
                tracing::info!("this machine cannot be drained: {refusal}");
                self.drain.draining = None;
            }
            DrainVerdict::Drained | DrainVerdict::Waiting(_) => {}
        }
        self.drain.verdict = Some((verdict, now));
    }
}
