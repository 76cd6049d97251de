//! Carries the supervisor's questions and changes to a running etcd.

use std::time::Duration;

use bytes::Bytes;
use tidewarp_format::REPLACEMENT;

use super::hosts::{Host, identity_in, peer_urls};
use crate::etcd::client::messages::{AddMember, ListMembers, RemoveMember, Transaction};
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
    let (_, claim) = read_claim(&channel).await?;
    let members = channel.call(ListMembers {}).await?.members.into_iter().map(|member| {
        let identity = member.peer_urls.iter().find_map(|url| identity_in(url));
        let identity = identity.ok_or_else(|| Error::unreachable("a member is not ours"))?;
        Ok(Member { id: member.id, identity, started: !member.client_url.is_empty() })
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
        Change::Add(identity) => {
            let urls = peer_urls(hosts, identity).ok_or_else(|| Error::unreachable("the host is unknown"))?;
            channel.call(AddMember { peer_urls: urls.into() }).await
        }
        Change::Claim { expected, new } => {
            let (modified, claim) = read_claim(channel).await?;
            if claim == expected {
                let value = REPLACEMENT.pack(&new).into();
                channel.call(Transaction::put_if_unchanged(CLAIM_KEY, modified, value)).await?;
            }
            Ok(())
        }
    }
}

async fn read_claim(channel: &Channel) -> Result<(i64, Option<Claim>)> {
    let Some(entry) = channel.get(CLAIM_KEY).await? else { return Ok((0, None)) };
    Ok((entry.modified, Some(REPLACEMENT.unpack(&entry.value).map_err(Error::unreachable)?)))
}
