//! Draining this machine, at a client's request or before the agent ends.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use futures_util::future::join_all;
use tidewarp_agent::{Agent, AgentInput};
use tidewarp_api::LONGEST_DRAIN_REQUEST;
use tidewarp_messages::{DrainVerdict, DrainWait, Vote};
use tokio::time::{Instant, sleep, timeout};

use super::{Api, Context, Failure, Shared};

const LOOK_INTERVAL: Duration = Duration::from_millis(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Time for a host that has just restarted to get its new member.
const LONGEST_WAIT_FOR_A_MEMBER: Duration = Duration::from_secs(10);

#[derive(PartialEq)]
enum Leaving {
    ForGood,
    ForNow,
}

pub(super) async fn begin(State(api): Shared) -> Result<StatusCode, Failure> {
    let machine = &api.context.identity.address;
    let conflict = |why: String| Failure::new(StatusCode::CONFLICT, why);
    if !api.context.agent.inspect(Agent::is_draining).await {
        api.look_at_other_folders().await?;
    }
    let judge = api.context.agent.inspect(|agent| agent.coordinator().cloned()).await;
    match api.drain(Leaving::ForGood, LONGEST_DRAIN_REQUEST, |_| true).await {
        Some(DrainVerdict::Drained) => Ok(StatusCode::NO_CONTENT),
        Some(DrainVerdict::Waiting(wait)) => Err(Failure::unsure(format!("it is still draining: {wait}"))),
        // A coordinator that is cut off sees too few machines, and may not know that it has been replaced.
        Some(DrainVerdict::Refused(why)) => match judge == Some(api.record().await?.coordinator.clone()) {
            true => Err(conflict(format!("{machine} cannot be drained: {why}"))),
            false => Err(Failure::unsure("the cluster's coordinator has just changed")),
        },
        None => Err(conflict(format!("the drain of {machine} was undone"))),
    }
}

pub(super) async fn undo(State(api): Shared) -> StatusCode {
    api.context.agent.tell(AgentInput::Undrain).await;
    StatusCode::NO_CONTENT
}

impl Api {
    /// It does not wait where that could not help, as when all the agents are being stopped.
    pub(super) async fn drain_before_exit(&self, limit: Duration) {
        if limit.is_zero() || !self.context.agent.inspect(Agent::is_led).await {
            return;
        }
        timeout(LONGEST_DRAIN_REQUEST.min(limit), self.review_foreign_runs()).await.ok();
        let may_end =
            |it| !matches!(it, DrainWait::Coordinator | DrainWait::Unadopted(_) | DrainWait::OtherFormat(_));
        if let Some(DrainVerdict::Waiting(wait)) = self.drain(Leaving::ForNow, limit, may_end).await {
            tracing::warn!("this agent ends before its machine is drained: {wait}");
        }
    }

    /// Asks each of etcd's members whether it serves, for as long as this host has a vote and is draining.
    pub(super) async fn poll_voters(&self) {
        let Context { identity, agent, coordination, .. } = &self.context;
        loop {
            self.drain_has_begun.notified().await;
            let mut served_at = BTreeMap::new();
            while agent.inspect(Agent::is_draining).await {
                let mut voters = coordination.voters();
                if voters.iter().all(|&host| identity.hosts[host] != identity.address) {
                    voters.clear();
                }
                let answers = join_all(voters.iter().map(|&host| coordination.member_serves(host))).await;
                let votes = voters.into_iter().zip(answers).map(|(host, serves)| {
                    let then = served_at.entry(host).or_insert_with(Instant::now);
                    let vote = if serves {
                        *then = Instant::now();
                        Vote::Serving
                    } else if then.elapsed() < LONGEST_WAIT_FOR_A_MEMBER {
                        Vote::Awaited
                    } else {
                        Vote::Lost
                    };
                    (identity.hosts[host].clone(), vote)
                });
                let votes = votes.collect();
                agent.tell(AgentInput::Votes(votes)).await;
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Gives the last verdict, or `None` if the drain has been undone.
    async fn drain(
        &self,
        leaving: Leaving,
        limit: Duration,
        is_worth_waiting: fn(DrainWait) -> bool,
    ) -> Option<DrainVerdict> {
        let (identity, agent) = (&self.context.identity, &self.context.agent);
        let mut voters = self.voters();
        if !voters.contains(&identity.address) {
            voters.clear();
        }
        agent.tell(AgentInput::Drain { voters, is_for_good: leaving == Leaving::ForGood }).await;
        self.drain_has_begun.notify_one();
        let began = Instant::now();
        loop {
            match agent.inspect(Agent::drain_verdict).await {
                Some(DrainVerdict::Waiting(wait)) if is_worth_waiting(wait) && began.elapsed() < limit => {}
                verdict => return verdict,
            }
            sleep(LOOK_INTERVAL).await;
        }
    }
}
