//! Pieces, manifests and the highest epoch, kept on a disk and checked whenever they are read.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128;

use crate::piece::{parse_prefix, prefix};
use crate::{CheckpointId, Disk, Manifest, PieceId, RunId};

const MANIFEST: &str = ".manifest";
const EPOCH: &str = ".epoch";
const DRAFT: &str = ".draft";

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("{0} is damaged")]
    Damaged(String),
}

/// What a disk's file names say that it holds. Nothing in it has been read.
#[derive(Clone, Debug, Default)]
pub struct Contents {
    pub epoch: u64,
    pub manifests: BTreeSet<(RunId, CheckpointId)>,
    pub pieces: BTreeSet<PieceId>,
}

#[derive(Clone, Copy)]
pub struct PieceStore<'a>(pub &'a dyn Disk);

impl PieceStore<'_> {
    pub fn contents(self) -> io::Result<Contents> {
        let mut contents = Contents::default();
        for name in self.0.list()? {
            contents.epoch = contents.epoch.max(epoch_of(&name).unwrap_or(0));
            contents.manifests.extend(name.strip_suffix(MANIFEST).and_then(parse_prefix));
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
        let mut bytes = postcard::to_stdvec(manifest).map_err(io::Error::other)?;
        bytes.extend(xxh3_128(&bytes).to_le_bytes());
        self.keep(&manifest_name(manifest.run, manifest.id), &bytes)
    }

    pub fn manifest(self, run: RunId, id: CheckpointId) -> Result<Manifest, StoreError> {
        let name = manifest_name(run, id);
        let bytes = self.0.read(&name)?;
        bytes
            .split_last_chunk()
            .filter(|(body, checksum)| xxh3_128(body).to_le_bytes() == **checksum)
            .and_then(|(body, _)| postcard::from_bytes::<Manifest>(body).ok())
            .filter(|manifest| (manifest.run, manifest.id) == (run, id))
            .ok_or(StoreError::Damaged(name))
    }

    /// Deletes what a published manifest has made needless: older manifests, older state, and the pieces of
    /// checkpoints that were never finished.
    pub fn tidy(self, published: &Manifest) -> io::Result<()> {
        let listed: BTreeSet<PieceId> = published.pieces().map(|piece| piece.id).collect();
        let older = |(run, id)| run == published.run && id < published.id;
        self.remove_where(|name| {
            name.strip_suffix(MANIFEST).and_then(parse_prefix).is_some_and(older)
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
    prefix(run, id) + MANIFEST
}

fn epoch_of(name: &str) -> Option<u64> {
    name.strip_suffix(EPOCH)?.parse().ok()
}
