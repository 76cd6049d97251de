//! Pieces, manifests and the highest epoch, kept on a disk and checked whenever they are read.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, BufReader, Read};

use bytes::Bytes;
use tidewarp_format::{Format, MANIFEST, TOMBSTONES, Unreadable};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64, xxh3_128};

use crate::storage::{DRAFT, SPACE, drafted};
use crate::{
    Address, CheckpointId, EpochId, FileId, Headway, Manifest, Parcel, PieceId, RunId, Share, Storage,
    Tombstone, Tombstones,
};

/// Where releases before the catalog kept their deletions.
pub const TOMBSTONES_FILE: &str = "tombstones";
/// Room that the catalog keeps for itself.
pub const CATALOGS_ROOM: &str = "catalog-room";
const TRIAL: &str = "tidewarp-trial";
const SEGMENT: &str = "catalog-";
const MANIFEST_SUFFIX: &str = ".manifest";
const EPOCH: &str = ".epoch";
/// Reading a smaller file costs about as much as reading this many bytes.
const LEAST_READ: usize = 100_000;
const READ_BYTES: usize = 64 << 10;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("{0} is damaged")]
    Damaged(String),
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
}

impl StoreError {
    /// Whether the read itself failed, so that the file may well be intact.
    pub fn leaves_doubt(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() != io::ErrorKind::NotFound)
    }
}

/// What a disk's file names say that it holds. Only the versions of manifests have been read.
#[derive(Clone, Debug, Default)]
pub struct Contents {
    pub epoch: EpochId,
    pub manifests: BTreeSet<(RunId, CheckpointId)>,
    pub pieces: BTreeSet<PieceId>,
    /// Runs with a manifest whose version this build does not read. None of their files is listed above.
    pub unreadable: BTreeMap<RunId, Unreadable>,
}

/// What an agent knows of its disk when it starts.
#[derive(Clone, Debug, Default)]
pub struct DiskSummary {
    /// The highest that the machine has taken part in.
    pub epoch: EpochId,
    pub shares: Vec<Share>,
    /// The manifests whose reads failed.
    pub in_doubt: Vec<FileId>,
    /// The runs that are in a format which this build does not read.
    pub unreadable: Vec<RunId>,
    /// The runs that it has pieces of, with or without a manifest.
    pub with_pieces: BTreeSet<RunId>,
    /// Those with a piece that no manifest here asks of the machine, but for a witness's scenario.
    pub with_surplus: BTreeSet<RunId>,
    /// All the pieces that none asks for.
    pub unasked: Vec<PieceId>,
}

/// How much of a checkpoint is known to be synced on as many machines as it should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Completeness {
    Complete,
    /// It is complete, but the run has been further on, or may have been. That checkpoint may list an old tail.
    Behind,
    /// Some pieces have no copy within reach, so it can replace no other checkpoint.
    Incomplete,
}

/// The files that a reading could not vouch for.
#[derive(Clone, Debug, Default)]
pub struct Flaws {
    /// Missing or damaged.
    pub bad: Vec<FileId>,
    /// See [`StoreError::leaves_doubt`].
    pub in_doubt: Vec<FileId>,
}

impl Flaws {
    /// Passes on what was read, or else takes note of the file.
    pub fn sift<T>(&mut self, file: FileId, read: Result<T, StoreError>) -> Option<T> {
        read.map_err(|error| if error.leaves_doubt() { &mut self.in_doubt } else { &mut self.bad }.push(file))
            .ok()
    }
}

#[derive(Clone, Copy)]
pub struct PieceStore<'a>(pub &'a dyn Storage);

impl PieceStore<'_> {
    pub fn contents(self) -> io::Result<Contents> {
        Ok(self.contents_among(self.0.list()?))
    }

    /// It looks into no other run's manifests, of which there may be thousands.
    pub fn contents_of(self, run: RunId) -> io::Result<Contents> {
        Ok(self.contents_among(
            self.0.list_of(&[Some(run)])?.into_iter().filter(|name| run_of(name) == Some(run)).collect(),
        ))
    }

    fn contents_among(self, mut names: Vec<String>) -> Contents {
        let unreadable = names.iter().filter_map(|name| Some((run_of(name)?, self.unknown_version(name)?)));
        let mut contents = Contents { unreadable: unreadable.collect(), ..Contents::default() };
        names.retain(|name| !run_of(name).is_some_and(|run| contents.unreadable.contains_key(&run)));
        for name in names {
            contents.epoch = contents.epoch.max(epoch_of(&name).unwrap_or_default());
            contents.manifests.extend(manifest_of(&name));
            contents.pieces.extend(PieceId::parse(&name));
        }
        contents
    }

    /// Reads every manifest, and leaves out those that are damaged or are of deleted runs.
    pub fn summary(self, machine: &Address, deleted: &Tombstones) -> io::Result<DiskSummary> {
        let (Contents { epoch, manifests, pieces, unreadable }, mut flaws) =
            (self.contents()?, Flaws::default());
        let read = |(run, id)| flaws.sift(FileId::Manifest(run, id), self.manifest(run, id));
        let kept = manifests.into_iter().filter(|&(run, _)| !deleted.contains(run)).filter_map(read);
        let shares = Vec::from_iter(kept.map(|manifest| Share::of(&manifest, machine)));
        let with_surplus = Share::unasked(&shares, &pieces)
            .map(|it| it.history.run)
            .filter(|&it| !deleted.contains(it))
            .collect();
        let asked = BTreeSet::from_iter(shares.iter().flat_map(|it| &it.files));
        let is_unasked =
            |it: &PieceId| !asked.contains(&FileId::Piece(*it)) && !deleted.contains(it.history.run);
        Ok(DiskSummary {
            unasked: pieces.iter().copied().filter(is_unasked).collect(),
            epoch,
            shares,
            with_surplus,
            in_doubt: flaws.in_doubt,
            unreadable: unreadable.into_keys().collect(),
            with_pieces: pieces.iter().map(|it| it.history.run).filter(|&it| !deleted.contains(it)).collect(),
        })
    }

    /// Each epoch has a file of its own, so that a slow write of an old one cannot replace a newer.
    pub fn keep_epoch(self, epoch: EpochId) -> io::Result<()> {
        self.0.put(&epoch_name(epoch), &[])?;
        // The older ones do no harm, and the inventory that follows will tell if the disk cannot be listed.
        let is_older = |name: &&String| epoch_of(name).is_some_and(|other| other < epoch);
        self.0.list_of(&[None]).iter().flatten().filter(is_older).for_each(|name| _ = self.0.delete(name));
        Ok(())
    }

    pub fn keep_piece(self, id: PieceId, bytes: &[u8]) -> io::Result<()> {
        self.keep(&id.to_string(), bytes)
    }

    pub fn keep_parcel(self, id: PieceId, parcel: &Parcel) -> io::Result<()> {
        let name = id.to_string();
        self.0.put_parcel(&name, parcel).inspect(|()| self.0.note_check(&name, true))
    }

    pub fn piece(self, id: PieceId) -> Result<Bytes, StoreError> {
        self.read(&id.to_string(), |bytes| id.matches(bytes))
    }

    /// For a piece that may be too large for the memory. What `read` made of it is given only if all of it proves intact.
    pub fn read_through<T>(
        self,
        id: PieceId,
        read: impl FnOnce(&mut dyn BufRead) -> T,
    ) -> Result<T, StoreError> {
        self.stream(id, read).map(|(made, _)| made)
    }

    /// Gives the piece's size too.
    fn stream<T>(
        self,
        id: PieceId,
        read: impl FnOnce(&mut dyn BufRead) -> T,
    ) -> Result<(T, usize), StoreError> {
        let name = id.to_string();
        let result = self.0.open_file(&name).map_err(Into::into).and_then(|file| {
            let file = Hashed { file, hasher: Xxh3Default::new(), bytes: 0 };
            let mut reader = BufReader::with_capacity(READ_BYTES, file);
            let made = read(&mut reader);
            io::copy(&mut reader, &mut io::sink())?;
            let Hashed { hasher, bytes, .. } = reader.get_ref();
            if hasher.digest128() == id.hash {
                Ok((made, *bytes))
            } else {
                Err(StoreError::Damaged(name.clone()))
            }
        });
        self.0.note_check(&name, result.is_ok());
        result
    }

    /// Reads a piece only if this process has not found it intact since it was last written to.
    pub fn vouch_for(self, id: PieceId) -> Result<(), StoreError> {
        if self.0.last_check(&id.to_string()) == Some(true) {
            return Ok(());
        }
        self.stream(id, |_| ()).map(drop)
    }

    /// Of `files` it reads only those that are not listed or have been written to. It takes about so many bytes of
    /// `unread`, and reads all that the storage does not vouch for.
    pub fn scrub(
        self,
        files: impl Iterator<Item = FileId>,
        unread: &mut Vec<FileId>,
        mut bytes: usize,
    ) -> Flaws {
        let mut flaws = Flaws::default();
        // If the listing fails, each file is read.
        let listed = BTreeSet::from_iter(self.0.list().unwrap_or_default());
        while let Some(file) = unread.pop_if(|_| bytes > 0) {
            Headway::note_step();
            let name = file.to_string();
            if self.0.vouches_for(&name) && self.0.last_check(&name) == Some(true) {
                continue;
            }
            let size = flaws.sift(file, self.verify(file)).unwrap_or(0);
            bytes = bytes.saturating_sub(size.max(LEAST_READ));
        }
        let is_suspect = |name: String| !listed.contains(&name) || self.0.last_check(&name) == Some(false);
        for file in files.inspect(|_| Headway::note_step()).filter(|file| is_suspect(file.to_string())) {
            flaws.sift(file, self.verify(file));
        }
        flaws
    }

    /// Reads it from the device, and gives its size.
    pub fn verify(self, file: FileId) -> Result<usize, StoreError> {
        self.0.evict(&file.to_string());
        match file {
            FileId::Piece(piece) => self.stream(piece, |_| ()).map(|((), bytes)| bytes),
            FileId::Manifest(..) => self.read(&file.to_string(), has_checksum).map(|bytes| bytes.len()),
        }
    }

    pub fn keep_manifest(self, manifest: &Manifest) -> io::Result<()> {
        let name = manifest_name(manifest.run(), manifest.id);
        if let Some(unreadable) = self.unknown_version(&name) {
            return Err(io::Error::other(unreadable));
        }
        self.keep_checked(&name, MANIFEST.encode(manifest))
    }

    pub fn manifest(self, run: RunId, id: CheckpointId) -> Result<Manifest, StoreError> {
        let name = manifest_name(run, id);
        let body = self.read_checked(&name)?;
        let manifest: Manifest = MANIFEST.decode(&body).map_err(|unreadable| unreadable.named(&name))?;
        if (manifest.run(), manifest.id) == (run, id) { Ok(manifest) } else { Err(StoreError::Damaged(name)) }
    }

    pub fn keep_tombstones_in(self, name: &str, tombstones: &Tombstones) -> io::Result<()> {
        self.keep_checked(name, TOMBSTONES.pack(&Vec::from_iter(tombstones.iter())))
    }

    /// Adds the checksum that [`Self::read_checked`] takes off.
    pub fn keep_checked(self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        self.keep(name, &with_checksum(bytes))
    }

    /// Deletes runs at the user's word. One with a manifest of an unknown version is left to the build that wrote it.
    /// Gives the runs of which the disk has refused to remove some file.
    pub fn remove_runs(self, tombstones: &Tombstones) -> io::Result<Tombstones> {
        // A draft belongs to a write that is under way, whose failure would be taken for the disk's.
        let is_spared = |name: &str| name.ends_with(DRAFT) || Tombstone::parse(name).is_some();
        let mut names = self.0.list_of(&Vec::from_iter(tombstones.iter().map(|it| Some(it.run))))?;
        names.retain(|name| run_of(name).is_some_and(|run| tombstones.contains(run)) && !is_spared(name));
        let unreadable = self.contents_among(names.clone()).unreadable;
        names.retain(|name| run_of(name).is_some_and(|run| !unreadable.contains_key(&run)));
        let left = names.iter().filter(|name| is_stores_name(name) && self.remove(name).is_err());
        let left = BTreeSet::from_iter(left.filter_map(|name| run_of(name)));
        Ok(tombstones.iter().filter(|it| left.contains(&it.run)).collect())
    }

    /// Deletes half-written files, and finishes deletions that were cut short. Nothing else may be writing.
    pub fn remove_leftovers(self, deleted: &Tombstones) -> io::Result<()> {
        // Agents also keep empty files under other names. The rest may be a user's.
        let is_empty = |name: &str| self.0.get_start(name, 1).is_ok_and(|start| start.is_empty());
        self.remove_where(|name| drafted(name).is_some() && (is_stores_name(name) || is_empty(name)))?;
        self.remove_runs(deleted).map(drop)
    }

    /// Finds out whether the disk can be listed, and this many bytes written.
    pub fn try_space(self, bytes: usize) -> io::Result<()> {
        self.0.list().and_then(|_| self.0.try_space(bytes))
    }

    /// Writes a small file, and reads it back. The inner error is the reading's. Only one such trial may be under way.
    pub fn try_round_trip(self) -> io::Result<Result<(), StoreError>> {
        self.keep_checked(TRIAL, Vec::from_iter(0..=u8::MAX))?;
        self.0.evict(TRIAL);
        let read = self.read_checked(TRIAL).map(drop);
        self.0.delete(TRIAL).ok();
        Ok(read)
    }

    fn keep(self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.0.put(name, bytes).inspect(|()| self.0.note_check(name, true))
    }

    fn read(self, name: &str, is_intact: impl Fn(&[u8]) -> bool) -> Result<Bytes, StoreError> {
        let check =
            |bytes: Bytes| if is_intact(&bytes) { Ok(bytes) } else { Err(StoreError::Damaged(name.into())) };
        let result = self.0.get(name).map_err(Into::into).and_then(check);
        self.0.note_check(name, result.is_ok());
        Headway::note_step();
        result
    }

    /// Gives a file without the checksum that it ends in.
    pub fn read_checked(self, name: &str) -> Result<Bytes, StoreError> {
        self.read(name, has_checksum).map(|bytes| bytes.slice(..bytes.len() - size_of::<u128>()))
    }

    /// The refusal of a file that is an intact manifest, but of a version that this build does not read.
    fn unknown_version(self, name: &str) -> Option<Unreadable> {
        if !name.ends_with(MANIFEST_SUFFIX) {
            return None;
        }
        let unreadable = MANIFEST.body(&self.0.get_start(name, Format::LONGEST_HEADER).ok()?).err()?;
        has_checksum(&self.0.get(name).ok()?).then(|| unreadable.named(name))
    }

    fn remove_where(self, needless: impl Fn(&str) -> bool) -> io::Result<()> {
        for name in self.0.list()?.iter().filter(|name| needless(name)) {
            self.0.delete(name).ok();
        }
        Ok(())
    }
}

struct Hashed {
    file: Box<dyn Read + Send>,
    hasher: Xxh3Default,
    bytes: usize,
}

impl Read for Hashed {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.file.read(buffer)?;
        self.hasher.update(&buffer[..count]);
        self.bytes += count;
        Headway::note_step();
        Ok(count)
    }
}

pub fn manifest_name(run: RunId, id: CheckpointId) -> String {
    format!("{run}-{id}{MANIFEST_SUFFIX}")
}

/// Whether a store gives just this name to one of its files, or to a draft of one.
pub fn is_stores_name(name: &str) -> bool {
    let spellings = [
        Some(TOMBSTONES_FILE.into()),
        Some(CATALOGS_ROOM.into()),
        Some(TRIAL.into()),
        PieceId::parse(name).map(|id| id.to_string()),
        manifest_of(name).map(|(run, id)| manifest_name(run, id)),
        epoch_of(name).map(epoch_name),
        Tombstone::parse(name).map(Tombstone::name),
    ];
    spellings.iter().flatten().any(|spelling| spelling == name)
        || is_segment_name(name)
        || drafted(name).is_some_and(|name| name == SPACE || is_stores_name(name))
}

/// For a file of the catalog that has these bytes.
pub fn segment_name(bytes: &[u8]) -> String {
    format!("{SEGMENT}{:016x}", xxh3_64(bytes))
}

pub fn is_segment_name(name: &str) -> bool {
    let hash = name.strip_prefix(SEGMENT).and_then(|hash| u64::from_str_radix(hash, 16).ok());
    hash.is_some_and(|hash| name == format!("{SEGMENT}{hash:016x}"))
}

fn epoch_name(epoch: EpochId) -> String {
    format!("{}-{}{EPOCH}", epoch.number, epoch.lineage)
}

pub fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(xxh3_128(&bytes).to_le_bytes());
    bytes
}

/// Every version of a manifest ends in the same kind of checksum, so that damage to the version itself is known for what
/// it is.
pub fn has_checksum(bytes: &[u8]) -> bool {
    bytes.split_last_chunk().is_some_and(|(body, checksum)| xxh3_128(body).to_le_bytes() == *checksum)
}

/// In every version, the name of a run's file begins with the run's id.
pub fn run_of(name: &str) -> Option<RunId> {
    name.get(..16)?.parse().ok()
}

fn manifest_of(name: &str) -> Option<(RunId, CheckpointId)> {
    let (run, id) = name.strip_suffix(MANIFEST_SUFFIX)?.split_once('-')?;
    Some((run.parse().ok()?, CheckpointId::parse(id)?)).filter(|&(run, id)| manifest_name(run, id) == name)
}

fn epoch_of(name: &str) -> Option<EpochId> {
    let (number, lineage) = name.strip_suffix(EPOCH)?.split_once('-')?;
    let epoch = EpochId { number: number.parse().ok()?, lineage: lineage.parse().ok()? };
    (epoch_name(epoch) == name).then_some(epoch)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_epochs_own_spelling_names_it() {
        assert_eq!(epoch_of("1-00000002.epoch"), Some(EpochId { number: 1, lineage: crate::Lineage(2) }));
        assert_eq!(["1-2.epoch", "01-00000002.epoch"].map(epoch_of), [None; 2]);
    }

    #[test]
    fn nor_does_a_users_file_pass_for_a_runs() {
        assert_eq!(Tombstone::parse("2024-1.deleted"), None);
        assert_eq!(PieceId::parse("2024-01-31.parquet"), None);
        assert_eq!(manifest_of("2024-1-31-2.manifest"), None);
    }
}
