//! Where each host's supervisor and member listen.

use xxhash_rust::xxh3::xxh3_64;

use crate::etcd::supervisor::{HostId, Identity};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    /// A name or an address, without brackets.
    pub name: String,
    /// The first of [`Host::PORTS`] in a row: the supervisor's, and etcd's for its peers.
    pub port: u16,
}

impl Host {
    pub const PORTS: u16 = 2;

    pub(super) fn supervisor_address(&self) -> String {
        self.address(0)
    }

    pub(super) fn peer_address(&self) -> String {
        self.address(1)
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

/// Two URLs for the same port. A joining etcd takes the id of the member that has its URLs, in a
/// list that may be stale: the identity in the first keeps it from taking a predecessor's. etcd
/// refuses a URL that is in use: the second keeps a late request from giving a host two members.
pub(super) fn peer_urls(hosts: &[Host], identity: Identity) -> Option<[String; 2]> {
    let address = hosts.get(identity.host)?.peer_address();
    Some([format!("https://{}@{address}", member_name(identity)), format!("https://{address}")])
}

pub(super) fn identity_in(peer_url: &str) -> Option<Identity> {
    let (host, nonce) = peer_url.strip_prefix("https://")?.split_once('@')?.0.split_once('-')?;
    Some(Identity { host: host.parse::<HostId>().ok()?, nonce: u64::from_str_radix(nonce, 16).ok()? })
}
