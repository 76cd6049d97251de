//! Where each host's supervisor and member listen.

use std::collections::HashMap;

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

/// The hosts that choose the first voters.
const FIRST_HOSTS: usize = 5;
/// Set in every name that is not a position.
const NAMED: HostId = 1 << (HostId::BITS - 1);

/// Equal for lists that choose the same first voters, so a list may change after those.
pub(super) fn fingerprint(hosts: &[Host]) -> u64 {
    let first: Vec<String> = hosts.iter().take(FIRST_HOSTS).map(Host::supervisor_address).collect();
    xxh3_64(first.join(",").as_bytes())
}

/// What a host is called on the disk, in etcd and between supervisors, since its position may be another's in the next list.
/// The first hosts go by their positions, which the fingerprint fixes.
pub(super) fn name_of(hosts: &[Host], host: HostId) -> HostId {
    match hosts.get(host) {
        Some(_) if host < FIRST_HOSTS => host,
        Some(it) => xxh3_64(it.supervisor_address().as_bytes()) as HostId | NAMED,
        None => host | NAMED,
    }
}

/// A name that is not on the list stays as it is. So does a position, as files of version 1 have them.
pub(super) fn position_of(hosts: &[Host]) -> impl Fn(HostId) -> HostId {
    let positions = HashMap::<_, _>::from_iter((0..hosts.len()).map(|host| (name_of(hosts, host), host)));
    move |name| positions.get(&name).copied().unwrap_or(name)
}

pub(super) fn member_name(hosts: &[Host], identity: Identity) -> String {
    format!("{}-{:x}", name_of(hosts, identity.host), identity.nonce)
}

/// Two URLs for the same port. A joining etcd takes the id of the member that has its URLs, in a
/// list that may be stale: the identity in the first keeps it from taking a predecessor's. etcd
/// refuses a URL that is in use: the second keeps a late request from giving a host two members.
pub(super) fn peer_urls(hosts: &[Host], identity: Identity) -> Option<[String; 2]> {
    let address = hosts.get(identity.host)?.peer_address();
    Some([format!("https://{}@{address}", member_name(hosts, identity)), format!("https://{address}")])
}

/// With the host's name in place of its position.
pub(super) fn identity_in(peer_url: &str) -> Option<Identity> {
    let (host, nonce) = peer_url.strip_prefix("https://")?.split_once('@')?.0.split_once('-')?;
    Some(Identity { host: host.parse::<HostId>().ok()?, nonce: u64::from_str_radix(nonce, 16).ok()? })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_finds_its_own_host_in_any_list_and_never_another() {
        let list =
            |numbers: &[u16]| Vec::from_iter(numbers.iter().map(|&port| Host { name: "h".into(), port }));
        let old = list(&[0, 1, 2, 3, 4, 5, 6, 7]);
        for tail in [&[6, 7][..], &[7, 6, 5], &[9, 5, 6, 7, 8], &[]] {
            let new = list(&[&[0, 1, 2, 3, 4], tail].concat());
            // The last is a machine that is not listed.
            for host in 0..=old.len() {
                let found = new.get(position_of(&new)(name_of(&old, host)));
                assert_eq!(found, old.get(host).filter(|it| new.contains(it)), "{host} with {tail:?}");
            }
        }
    }
}
