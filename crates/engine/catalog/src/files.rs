//! A copy on a disk: a few immutable *segments*, whose items are merged as they are read.
//!
//! A write adds one segment, which takes in and replaces those that are not much larger. So there are about as many as
//! the logarithm of the items, and an item is written about as often.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{
    CATALOGS_ROOM, PieceStore, RunId, Storage, StoreError, TOMBSTONES_FILE, Tombstone, is_segment_name,
    segment_name,
};
use tidewarp_format::{CATALOG, TOMBSTONES};

use crate::{Catalog, Item, Position};

/// A segment of fewer items costs no more to write again than an empty one.
const SMALL: usize = 32;
/// Each is a synced write of its own, and many would be taken for a hung disk.
const MOST_NAMES: usize = 64;
const ROOM_BYTES: usize = 64 << 10;

#[derive(Default, Serialize, Deserialize)]
struct Body {
    /// It holds only if all the segments add up to a catalog with this digest.
    position: Option<(Position, u64)>,
    items: Vec<Item>,
}

#[derive(Clone, Debug)]
pub struct Segment {
    pub name: String,
    pub runs: Arc<[RunId]>,
    /// Whether the next write must replace it: it is damaged, or is not in the form of a segment.
    pub is_due: bool,
}

/// What a disk has of the catalog.
#[derive(Clone, Debug, Default)]
pub struct Stored {
    pub catalog: Catalog,
    pub position: Option<Position>,
    pub segments: Vec<Segment>,
}

/// Besides segments there are the empty files of a full disk's deletions, and the deletions of earlier releases.
pub fn is_catalogs(name: &str) -> bool {
    is_segment_name(name) || name == TOMBSTONES_FILE || Tombstone::parse(name).is_some()
}

/// A file that is damaged counts as empty, since other disks will fill it again. One that cannot be read is an error.
pub fn read(storage: &dyn Storage) -> io::Result<Stored> {
    read_where(storage, is_catalogs)
}

/// The files may have been given other names. If one is replaced while they are read, it begins again.
pub fn read_where(storage: &dyn Storage, is_wanted: impl Fn(&str) -> bool) -> io::Result<Stored> {
    let list = || io::Result::Ok(Vec::from_iter(storage.list()?.into_iter().filter(|name| is_wanted(name))));
    let mut names = list()?;
    loop {
        let stored = read_named(storage, names)?;
        let mut unread = stored.segments.iter().filter(|it| it.is_due && it.runs.is_empty()).peekable();
        if unread.peek().is_none() {
            return Ok(stored);
        }
        names = list()?;
        if unread.all(|it| names.contains(&it.name)) {
            return Ok(stored);
        }
    }
}

fn read_named(storage: &dyn Storage, names: Vec<String>) -> io::Result<Stored> {
    let (mut stored, mut positions) = (Stored::default(), Vec::new());
    for name in names {
        let (body, is_due) = match read_file(storage, &name) {
            Ok(body) => (body, !is_segment_name(&name)),
            Err(error) if error.leaves_doubt() || matches!(error, StoreError::Unreadable(_)) => {
                return Err(io::Error::other(format!("cannot read the file `{name}`: {error}")));
            }
            Err(_) => (Body::default(), true),
        };
        for item in &body.items {
            stored.catalog.merge(item);
        }
        positions.extend(body.position);
        stored.segments.push(Segment { name, runs: body.items.iter().map(Item::run).collect(), is_due });
    }
    positions.retain(|&(_, digest)| digest == stored.catalog.digest());
    stored.position = positions.into_iter().map(|(position, _)| position).max_by_key(|it| it.revision);
    Ok(stored)
}

fn read_file(storage: &dyn Storage, name: &str) -> Result<Body, StoreError> {
    let tombstones = match Tombstone::parse(name) {
        Some(tombstone) => vec![tombstone],
        None => {
            let bytes = PieceStore(storage).read_checked(name)?;
            match TOMBSTONES.unpack(&bytes) {
                Err(other) if other.is_version_0() => return Ok(CATALOG.unpack(&bytes)?),
                tombstones => tombstones?,
            }
        }
    };
    Ok(Body { position: None, items: tombstones.into_iter().map(Item::from).collect() })
}

/// Adds the items of these runs to the disk, and gives the segments that it then has.
pub fn write(storage: &dyn Storage, stored: Stored, mut runs: BTreeSet<RunId>) -> io::Result<Vec<Segment>> {
    let Stored { catalog, position, mut segments } = stored;
    if runs.is_empty() && position.is_none() && !segments.iter().any(|it| it.is_due) {
        return Ok(segments);
    }
    segments.sort_by_key(|it| (it.is_due, std::cmp::Reverse(it.runs.len())));
    let mut replaced = Vec::new();
    while let Some(old) = segments.pop_if(|it| it.is_due || it.runs.len() <= SMALL.max(2 * runs.len())) {
        runs.extend(&*old.runs);
        replaced.push(old.name);
    }
    let items = Vec::from_iter(runs.iter().filter_map(|&run| catalog.get(run)).cloned());
    if !catalog.is_empty() {
        let bytes = CATALOG.pack(&Body { position: position.map(|it| (it, catalog.digest())), items });
        let name = segment_name(&bytes);
        PieceStore(storage).keep_checked(&name, bytes)?;
        replaced.retain(|old| *old != name);
        segments.retain(|old| old.name != name);
        segments.push(Segment { name, runs: runs.into_iter().collect(), is_due: false });
    }
    // A file that stays costs only space, until the next start.
    replaced.iter().for_each(|name| _ = storage.delete(name));
    Ok(segments)
}

/// What came of [`write_somehow`].
#[derive(Clone)]
pub enum Written {
    /// With the segments that the disk now has, and whether it has room set aside.
    All(Vec<Segment>, bool),
    /// With the empty files that now stand for deletions.
    OnlyNames(Vec<Segment>),
}

/// [`write()`], for a disk that may be full. It sets room aside while it can, unless it `has_room` already, and uses that
/// when it must. So a host still takes note of runs that other machines hold.
pub fn write_somehow(
    storage: &dyn Storage,
    stored: &Stored,
    runs: &BTreeSet<RunId>,
    has_room: bool,
) -> Written {
    if let Ok(segments) = write(storage, stored.clone(), runs.clone()) {
        let has_room = has_room || storage.get_start(CATALOGS_ROOM, 1).is_ok();
        return Written::All(segments, has_room || storage.put(CATALOGS_ROOM, &vec![0; ROOM_BYTES]).is_ok());
    }
    storage.delete(CATALOGS_ROOM).ok();
    let (small, large) = stored.segments.iter().cloned().partition(|it| it.runs.len() <= SMALL);
    match write(storage, Stored { segments: small, ..stored.clone() }, runs.clone()) {
        Ok(segments) => Written::All([large, segments].concat(), false),
        Err(_) => Written::OnlyNames(write_deletions_as_names(storage, stored, runs)),
    }
}

/// For a disk that is too full for a segment, but takes empty files. Gives those that it has made.
fn write_deletions_as_names(storage: &dyn Storage, stored: &Stored, runs: &BTreeSet<RunId>) -> Vec<Segment> {
    let deleted = runs.iter().filter_map(|&run| stored.catalog.get(run)?.tombstone());
    let new = deleted.filter(|it| stored.segments.iter().all(|old| old.name != it.name()));
    let write = |tombstone: Tombstone| {
        let name = tombstone.name();
        storage.put(&name, &[]).ok().map(|()| Segment { name, runs: [tombstone.run].into(), is_due: true })
    };
    new.take(MOST_NAMES).map_while(write).collect()
}

/// Names those that are gone or damaged. Decay shows only to a thorough look.
pub fn find_bad(storage: &dyn Storage, mut names: Vec<String>, is_thorough: bool) -> Vec<String> {
    names.retain(|name| {
        let is_trusted =
            storage.last_check(name) == Some(true) && (!is_thorough || storage.vouches_for(name));
        let is_intact = || match Tombstone::parse(name) {
            Some(_) => storage.get(name).is_ok(),
            None => PieceStore(storage).read_checked(name).is_ok(),
        };
        !is_trusted && !is_intact()
    });
    names
}
