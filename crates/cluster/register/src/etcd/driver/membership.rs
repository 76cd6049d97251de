//! Carries the supervisor's questions and changes to a running etcd.

use std::time::Duration;

use bytes::Bytes;
use tidewarp_format::REPLACEMENT;

use super::hosts::{Host, identity_in, name_of, peer_urls, position_of};
use crate::etcd::client::messages::{AddMember, ListMembers, PromoteMember, RemoveMember, Transaction};
use crate::etcd::client::{Channel, Endpoint};
use crate::etcd::supervisor::{Change, Claim, Member, MemberList};
use crate::{Error, Result};

const CLAIM_KEY: Bytes = Bytes::from_static(b"/tidewarp/replacement");

pub(super) async fn change_and_list(
    endpoint: &Endpoint,
    hosts: &[Host],
    change: Option<Change>,
) -> Result<MemberList> {
    let channel = endpoint.connect().await?;
    if let Some(change) = change
        && let Err(error) = apply(&channel, hosts, change).await
    {
        // Usually another host made the same change first. The member list will tell.
        tracing::debug!(%error, ?change, "etcd refused a change");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    // etcd 3.4 lists members from local state. The read first brings that up to date.
    let (claim, position) = (read_claim(&channel, hosts).await?.1, position_of(hosts));
    let members = channel.call(ListMembers {}).await?.members.into_iter().map(|member| {
        let identity = member.peer_urls.iter().find_map(|url| identity_in(url));
        let identity = identity.ok_or_else(|| Error::unreachable("a member is not ours"))?.renamed(&position);
        Ok(Member {
            id: member.id,
            identity,
            started: !member.client_url.is_empty(),
            is_learner: member.is_learner,
        })
    });
    Ok(MemberList { claim, members: members.collect::<Result<_>>()? })
}

/// Returns the connection if the member answers, which needs no quorum.
pub(super) async fn ping(endpoint: &Endpoint, open: Option<Channel>) -> Result<Channel> {
    let channel = endpoint.reuse_or_connect(open).await?;
    channel.call(ListMembers {}).await?;
    Ok(channel)
}

pub(super) async fn reach_quorum(channel: &Channel) -> Result<()> {
    channel.get(CLAIM_KEY).await.map(drop)
}

async fn apply(channel: &Channel, hosts: &[Host], change: Change) -> Result<()> {
    match change {
        Change::Remove(id) => channel.call(RemoveMember { id }).await,
        Change::Promote(id) => channel.call(PromoteMember { id }).await,
        Change::Add(identity) | Change::AddLearner(identity) => {
            let urls = peer_urls(hosts, identity).ok_or_else(|| Error::unreachable("the host is unknown"))?;
            channel
                .call(AddMember {
                    peer_urls: urls.into(),
                    is_learner: matches!(change, Change::AddLearner(_)),
                })
                .await
        }
        Change::Claim { expected, new } => {
            let (modified, claim) = read_claim(channel, hosts).await?;
            if claim == expected {
                let add = new.add.renamed(|host| name_of(hosts, host));
                let value = REPLACEMENT.pack(&Claim { add, ..new }).into();
                channel.call(Transaction::put_if_unchanged(CLAIM_KEY, modified, value)).await?;
            }
            Ok(())
        }
    }
}

async fn read_claim(channel: &Channel, hosts: &[Host]) -> Result<(i64, Option<Claim>)> {
    let Some(entry) = channel.get(CLAIM_KEY).await? else { return Ok((0, None)) };
    let claim: Claim = REPLACEMENT.unpack(&entry.value).map_err(Error::unreachable)?;
    Ok((entry.modified, Some(Claim { add: claim.add.renamed(position_of(hosts)), ..claim })))
}
