//! Where each host's supervisor and member listen.

use xxhash_rust::xxh3::xxh3_64;

use crate::supervisor::{HostId, Identity};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    /// A name or an address, without brackets.
    pub name: String,
    /// The first of [`Host::PORTS`] in a row: the supervisor's, etcd's for peers, etcd's for clients.
    pub port: u16,
}

impl Host {
    pub const PORTS: u16 = 3;

    pub(super) fn supervisor_address(&self) -> String {
        self.address(0)
    }

    pub(super) fn peer_address(&self) -> String {
        self.address(1)
    }

    pub(super) fn client_address(&self) -> String {
        self.address(2)
    }

    fn address(&self, offset: u16) -> String {
        let (name, port) = (&self.name, self.port + offset);
        if name.contains(':') { format!("[{name}]:{port}") } else { format!("{name}:{port}") }
    }
}

/// Equal for lists that choose the same first voters, so a list may grow at its end.
pub(super) fn fingerprint(hosts: &[Host]) -> u64 {
    let first: Vec<String> = hosts.iter().take(5).map(Host::supervisor_address).collect();
    xxh3_64(first.join(",").as_bytes())
}

pub(super) fn member_name(identity: Identity) -> String {
    format!("{}-{:x}", identity.host, identity.nonce)
}

/// A joining etcd takes the id of whichever member has its URL, from a list that may be stale. With
/// the identity in the URL, as its user name, it can never take a predecessor's.
pub(super) fn peer_url(hosts: &[Host], identity: Identity) -> Option<String> {
    Some(format!("https://{}@{}", member_name(identity), hosts.get(identity.host)?.peer_address()))
}

pub(super) fn identity_in(peer_url: &str) -> Option<Identity> {
    let (host, nonce) = peer_url.strip_prefix("https://")?.split_once('@')?.0.split_once('-')?;
    Some(Identity { host: host.parse::<HostId>().ok()?, nonce: u64::from_str_radix(nonce, 16).ok()? })
}
