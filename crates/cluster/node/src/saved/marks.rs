//! The empty files that say whose a folder is, and how it was last served.

use std::collections::BTreeSet;

use tidewarp_catalog::files::is_catalogs;
use tidewarp_checkpoint::ClusterId;
use xxhash_rust::xxh3::xxh3_64;

pub(super) const LABEL: &str = "cluster-";
pub(super) const SERVED: &str = "served-";
/// See [`place_mark`].
const PLACE: &str = "place-";
/// Releases up to `9ef12375` gave a cluster a new id with its new hosts, and named the last one so.
pub(super) const HEIR_OF: &str = "heir-of-";

/// What an agent's command line says of its cluster.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Line {
    /// From `--cluster-id`.
    pub given: Option<ClusterId>,
    /// Of the first hosts and the `--etcd-name`.
    pub hash: ClusterId,
    /// A hash of the `--etcd-name`, or 0 if the agents run their own etcd.
    pub register: u64,
}

impl Line {
    pub(crate) fn cluster(self) -> ClusterId {
        self.given.unwrap_or(self.hash)
    }

    /// Agents with one `hash` have the same just if their clusters are. It is 0 for a cluster whose hosts never changed.
    pub(crate) fn shift(self) -> u64 {
        self.cluster().0 ^ self.hash.0
    }

    /// Of a disk's folders, the last to be served has the highest `turn`.
    pub(super) fn mark(self, turn: u32) -> String {
        format!("{SERVED}{turn}-{}-{:016x}", self.hash, self.register)
    }
}

/// Says under which name a folder was last served. A backup that is restored beside it has another name, and so is known for a copy.
pub(super) fn place_mark(suffix: &str) -> String {
    format!("{PLACE}{:016x}", xxh3_64(suffix.as_bytes()))
}

pub(super) fn is_place_mark(name: &str) -> bool {
    name.strip_prefix(PLACE).and_then(ClusterId::parse).is_some()
}

/// The turn and the line that [`Line::mark`] was given.
pub(super) fn parse_served(name: &str) -> Option<(u32, Line)> {
    let mut words = name.strip_prefix(SERVED)?.split('-');
    let (turn, hash) = (words.next()?.parse().ok()?, ClusterId::parse(words.next()?)?);
    let line = Line { given: None, hash, register: ClusterId::parse(words.next()?)?.0 };
    Some((turn, line)).filter(|_| line.mark(turn) == name)
}

/// `211d5a8e` added one to a folder for each change of hosts: a number, an id that begins as their hash does, and the cluster's.
/// The label stands for number 0.
fn parse_change(name: &str) -> Option<(u32, ClusterId, ClusterId)> {
    if let Some(id) = name.strip_prefix(LABEL) {
        return ClusterId::parse(id).map(|id| (0, id, id));
    }
    let (number, ids) = name.strip_prefix("generation-")?.split_once('-')?;
    let (id, cluster) = ids.split_once('-')?;
    Some((number.parse().ok()?, ClusterId::parse(id)?, ClusterId::parse(cluster)?))
}

pub(super) struct Marks {
    pub cluster: ClusterId,
    /// The name of the file that says so.
    pub label: String,
    pub turn: u32,
    /// The first half of the last [`Line::hash`].
    hosts: u64,
    /// The same for the hosts that it had when it got its label.
    pub labelled_hosts: u64,
    /// Earlier releases noted none.
    pub register: Option<u64>,
    /// The clusters that earlier releases made it of, with the latest last.
    pub forebears: Vec<ClusterId>,
}

impl Marks {
    /// `None` for a folder with no label.
    pub(super) fn read(names: &[String]) -> Option<Self> {
        let mut changes = BTreeSet::from_iter(names.iter().filter_map(|it| Some((parse_change(it)?, it))));
        let parents =
            Vec::from_iter(names.iter().filter_map(|it| ClusterId::parse(it.strip_prefix(HEIR_OF)?)));
        // In an object store those releases renamed a label in two steps.
        if changes.iter().any(|&((number, id, _), _)| number == 0 && !parents.contains(&id)) {
            changes.retain(|&((number, id, _), _)| number > 0 || !parents.contains(&id));
        }
        let ((_, id, cluster), label) = changes.pop_last()?;
        let formers = names.iter().filter_map(|name| deleter(name)).chain(parents);
        let forebears = formers.chain(changes.iter().map(|it| it.0.2)).filter(|&it| it != cluster).collect();
        let served = names.iter().filter_map(|name| parse_served(name)).max_by_key(|it| it.0);
        let old_turn = |name: &String| name.strip_prefix("turn-")?.split_once("-of-")?.0.parse().ok();
        let turn = served.map(|it| it.0).or(names.iter().filter_map(old_turn).max()).unwrap_or(0);
        let (hosts, register) = (served.map_or(id, |it| it.1.hash).0 >> 32, served.map(|it| it.1.register));
        Some(Self {
            cluster,
            label: label.clone(),
            turn,
            hosts,
            labelled_hosts: id.0 >> 32,
            register,
            forebears,
        })
    }

    pub(super) fn has_hosts_of(&self, line: Line) -> bool {
        self.hosts == line.hash.0 >> 32
    }
}

/// The cluster whose deletions an earlier release set aside in this file. On a full disk it kept a catalog's own name after a dot.
pub(super) fn deleter(name: &str) -> Option<ClusterId> {
    let rest = name.strip_prefix("tombstones-of-")?;
    ClusterId::parse(rest.split_once('.').filter(|(_, old)| is_catalogs(old)).map_or(rest, |(id, _)| id))
}
