//! Pieces, manifests and the highest epoch, kept on a disk and checked whenever they are read.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use tidewarp_format::{Format, MANIFEST, Unreadable};
use xxhash_rust::xxh3::xxh3_128;

use crate::piece::{parse_prefix, prefix};
use crate::{CheckpointId, Disk, Manifest, PieceId, RunId};

pub(crate) const MANIFEST_SUFFIX: &str = ".manifest";
const EPOCH: &str = ".epoch";
const DRAFT: &str = ".draft";

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("{0} is damaged")]
    Damaged(String),
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
}

/// What a disk's file names say that it holds. Only the versions of manifests have been read.
#[derive(Clone, Debug, Default)]
pub struct Contents {
    pub epoch: u64,
    pub manifests: BTreeSet<(RunId, CheckpointId)>,
    pub pieces: BTreeSet<PieceId>,
    /// Runs with a manifest whose version this build does not read. None of their files is listed above.
    pub unreadable: BTreeMap<RunId, Unreadable>,
}

#[derive(Clone, Copy)]
pub struct PieceStore<'a>(pub &'a dyn Disk);

impl PieceStore<'_> {
    pub fn contents(self) -> io::Result<Contents> {
        let mut names = self.0.list()?;
        let unreadable = names.iter().filter_map(|name| Some((run_of(name)?, self.unknown_version(name)?)));
        let mut contents = Contents { unreadable: unreadable.collect(), ..Contents::default() };
        names.retain(|name| run_of(name).is_none_or(|run| !contents.unreadable.contains_key(&run)));
        for name in names {
            contents.epoch = contents.epoch.max(epoch_of(&name).unwrap_or(0));
            contents.manifests.extend(name.strip_suffix(MANIFEST_SUFFIX).and_then(parse_prefix));
            contents.pieces.extend(PieceId::parse(&name));
        }
        Ok(contents)
    }

    /// Each epoch has a file of its own, so that a slow write of an old one cannot replace a newer.
    pub fn keep_epoch(self, epoch: u64) -> io::Result<()> {
        self.keep(&format!("{epoch}{EPOCH}"), &[])?;
        self.remove_where(|name| epoch_of(name).is_some_and(|other| other < epoch))
    }

    pub fn keep_piece(self, id: PieceId, bytes: &[u8]) -> io::Result<()> {
        self.keep(&id.to_string(), bytes)
    }

    pub fn piece(self, id: PieceId) -> Result<Bytes, StoreError> {
        let bytes = self.0.read(&id.to_string())?;
        if id.matches(&bytes) { Ok(bytes) } else { Err(StoreError::Damaged(id.to_string())) }
    }

    pub fn keep_manifest(self, manifest: &Manifest) -> io::Result<()> {
        let name = manifest_name(manifest.run, manifest.id);
        if let Some(unreadable) = self.unknown_version(&name) {
            return Err(io::Error::other(unreadable));
        }
        let mut bytes = MANIFEST.encode(manifest);
        bytes.extend(xxh3_128(&bytes).to_le_bytes());
        self.keep(&name, &bytes)
    }

    pub fn manifest(self, run: RunId, id: CheckpointId) -> Result<Manifest, StoreError> {
        let name = manifest_name(run, id);
        let bytes = self.0.read(&name)?;
        let Some(intact) = unseal(&bytes) else { return Err(StoreError::Damaged(name)) };
        let manifest: Manifest = MANIFEST.decode(intact).map_err(|unreadable| unreadable.named(&name))?;
        if (manifest.run, manifest.id) == (run, id) { Ok(manifest) } else { Err(StoreError::Damaged(name)) }
    }

    /// Deletes what a published manifest has made needless: older manifests, older state, and the pieces of
    /// checkpoints that were never finished.
    pub fn tidy(self, published: &Manifest) -> io::Result<()> {
        // Such a manifest may list any of the run's pieces.
        let is_unknown =
            |name: &String| run_of(name) == Some(published.run) && self.unknown_version(name).is_some();
        if self.0.list()?.iter().any(is_unknown) {
            return Ok(());
        }
        let listed: BTreeSet<PieceId> = published.pieces().map(|piece| piece.id).collect();
        let older = |(run, id)| run == published.run && id < published.id;
        self.remove_where(|name| {
            name.strip_suffix(MANIFEST_SUFFIX).and_then(parse_prefix).is_some_and(older)
                || PieceId::parse(name).is_some_and(|id| older((id.run, id.born)) && !listed.contains(&id))
        })
    }

    /// Deletes half-written files. Nothing else may be writing.
    pub fn remove_drafts(self) -> io::Result<()> {
        self.remove_where(|name| name.ends_with(DRAFT))
    }

    /// Finds out whether this many bytes can be written.
    pub fn try_space(self, bytes: usize) -> io::Result<()> {
        self.0.remove(&self.write_draft("space", &vec![0; bytes])?)
    }

    /// The refusal of a file that is an intact manifest, but of a version that this build does not read.
    fn unknown_version(self, name: &str) -> Option<Unreadable> {
        if !name.ends_with(MANIFEST_SUFFIX) {
            return None;
        }
        let unreadable = MANIFEST.body(&self.0.read_start(name, Format::LONGEST_HEADER).ok()?).err()?;
        unseal(&self.0.read(name).ok()?).map(|_| unreadable.named(name))
    }

    fn keep(self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.0.rename(&self.write_draft(name, bytes)?, name)
    }

    fn write_draft(self, name: &str, bytes: &[u8]) -> io::Result<String> {
        // Two threads may be writing the same piece, for two epochs.
        static DRAFTS: AtomicU64 = AtomicU64::new(0);
        let draft = format!("{name}.{}{DRAFT}", DRAFTS.fetch_add(1, Ordering::Relaxed));
        let written = self.0.write(&draft, bytes).and_then(|()| self.0.sync(&draft));
        if written.is_err() {
            self.0.remove(&draft).ok();
        }
        written.map(|()| draft)
    }

    fn remove_where(self, needless: impl Fn(&str) -> bool) -> io::Result<()> {
        for name in self.0.list()?.iter().filter(|name| needless(name)) {
            // A file that stays costs only space, and the next tidying tries again.
            self.0.remove(name).ok();
        }
        Ok(())
    }
}

pub fn manifest_name(run: RunId, id: CheckpointId) -> String {
    prefix(run, id) + MANIFEST_SUFFIX
}

/// A manifest without its checksum, if that holds. Every version ends in the same kind of checksum, so that damage
/// to the version itself is known for what it is.
pub(crate) fn unseal(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (xxh3_128(body).to_le_bytes() == *checksum).then_some(body)
}

/// In every version, the name of a run's file begins with the run's id.
fn run_of(name: &str) -> Option<RunId> {
    name.get(..16)?.parse().ok()
}

fn epoch_of(name: &str) -> Option<u64> {
    name.strip_suffix(EPOCH)?.parse().ok()
}
