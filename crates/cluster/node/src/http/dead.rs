//! An operator's word that machines are gone for good.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use futures_util::future::join_all;
use tidewarp_agent::{Agent, AgentInput};
use tidewarp_api::{AgentStatus, Declaration};
use tidewarp_checkpoint::Address;
use tidewarp_messages::Command;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::commands::json;
use super::peers::BufferedRequest;
use super::{Api, Failure, Shared};
use crate::agent::is_named;

/// For a machine that is up to take a connection.
const KNOCK: Duration = Duration::from_millis(500);

/// For a client that must bring etcd back before it can ask for a run's cancels.
pub(super) async fn declare(State(api): Shared, request: BufferedRequest) -> Result<StatusCode, Failure> {
    let Declaration { dead } = json(&request.body)?;
    api.declare_dead(dead, &request).await.map(|_| StatusCode::NO_CONTENT)
}

pub(super) async fn retire(State(api): Shared, request: BufferedRequest) -> Result<Response, Failure> {
    let Declaration { dead } = json(&request.body)?;
    let machines = api.declare_dead(dead, &request).await?;
    api.command(Command::Retire(machines), &request).await
}

impl Api {
    /// Tells etcd's supervisors, and gives the machines' addresses.
    pub(super) async fn declare_dead(
        &self,
        dead: Vec<String>,
        request: &BufferedRequest,
    ) -> Result<Vec<Address>, Failure> {
        let identity = &self.context.identity;
        if dead.len() > identity.hosts.len() + Declaration::MOST_GUESTS {
            return Err(Failure::bad_input("`dead` names far more machines than the cluster has"));
        }
        let hosts: Vec<usize> = dead.iter().filter_map(|name| identity.position_of(name)).collect();
        let others = Vec::from_iter(dead.iter().filter(|name| identity.position_of(name).is_none()));
        let guests =
            if others.is_empty() { Vec::new() } else { self.context.agent.inspect(Agent::guests).await };
        let (mut known, mut unknown) =
            (Vec::from_iter(hosts.iter().map(|&it| identity.hosts[it].clone())), Vec::new());
        for name in others {
            match Vec::from_iter(guests.iter().filter(|guest| is_named(guest, name)))[..] {
                [] => unknown.push(identity.on_own_port(name)),
                [guest] => known.push(guest.clone()),
                _ => {
                    return Err(Failure::bad_input(format!(
                        "{name} has had several agents, so give its port"
                    )));
                }
            }
        }
        // Another disk may know it for a guest's. But while etcd is down, it is more likely that of a host, mistyped.
        if let Some(name) = unknown.first()
            && self.record().await.is_err()
        {
            return Err(Failure::bad_input(format!(
                "{name} is not one of the cluster's hosts, nor known to have joined it"
            )));
        }
        if known.contains(&identity.address) || unknown.contains(&identity.address) {
            return Err(Failure::new(StatusCode::CONFLICT, Declaration::refusal(&identity.address)));
        }
        // The agent that passed it on has asked the hosts, but may not have known every guest.
        let unasked = &known[if request.was_passed_on() { hosts.len() } else { 0 }..];
        if !unasked.is_empty() {
            let search =
                self.fetch_from_any(unasked.to_vec(), "/agent", |body| serde_json::from_slice(&body).ok());
            if let Ok(Some(AgentStatus { address, .. })) = timeout(Declaration::TIME_TO_ANSWER, search).await
            {
                return Err(Failure::new(StatusCode::CONFLICT, Declaration::refusal(&address)));
            }
        }
        if !hosts.is_empty() && !request.was_passed_on() {
            self.check_none_is_only_paused(&known).await?;
            self.context.coordination.declare_dead(&hosts).await.map_err(Failure::unsure)?;
        }
        Ok([known, unknown].concat())
    }

    /// The system takes connections for an agent that is paused or hung, and its member may have a quorum again when it wakes.
    async fn check_none_is_only_paused(&self, machines: &[Address]) -> Result<(), Failure> {
        let knock = |voter: Address| async move {
            let mut socket = timeout(KNOCK, TcpStream::connect(&*voter)).await.ok()?.ok()?;
            // A proxy closes the connection if nothing is behind it.
            timeout(KNOCK, socket.read_u8()).await.is_err().then_some(voter)
        };
        let knocks = self.voters().into_iter().filter(|it| machines.contains(it)).map(knock);
        match join_all(knocks).await.into_iter().flatten().next() {
            Some(voter) if self.record().await.is_err() => Err(Failure::new(
                StatusCode::CONFLICT,
                format!(
                    "{voter} still takes connections, so its agent is only paused or hung, and to declare it dead could split \
                     the cluster; kill that agent first"
                ),
            )),
            _ => Ok(()),
        }
    }

    pub(super) fn voters(&self) -> Vec<Address> {
        self.context
            .coordination
            .voters()
            .into_iter()
            .map(|host| self.context.identity.hosts[host].clone())
            .collect()
    }

    pub(super) async fn prepare_for_command(&self) -> Result<(), Failure> {
        self.context.agent.tell(AgentInput::Voters(self.voters())).await;
        Ok(())
    }
}
