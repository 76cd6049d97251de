//! Manifests, and the names on a disk.

use std::io;

use bytes::Bytes;
use tidewarp_checkpoint::{
    CheckpointId, Completeness, CutId, Disk, EpochId, HistoryId, Manifest, PieceId, PieceKind, PieceStore,
    RunId,
};
use tidewarp_format::MANIFEST;
use xxhash_rust::xxh3::xxh3_128;

/// Lists one name, and gives the same bytes for any.
struct OneFile {
    name: String,
    bytes: Bytes,
}

impl Disk for OneFile {
    fn read(&self, _name: &str) -> io::Result<Bytes> {
        Ok(self.bytes.clone())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(vec![self.name.clone()])
    }

    fn write(&self, _name: &str, _bytes: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }

    fn rename(&self, _from: &str, _to: &str) -> io::Result<()> {
        Ok(())
    }

    fn remove(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }
}

pub fn manifests() -> Vec<Vec<u8>> {
    let sample = |blank: Vec<u8>| {
        let manifest: Manifest = postcard::from_bytes(&blank).expect("a blank decodes");
        MANIFEST.encode(&manifest)
    };
    super::blanks::<Manifest>().into_iter().map(sample).collect()
}

pub fn manifest(input: &[u8]) -> bool {
    let claimed = MANIFEST.decode::<Manifest>(input).map(|manifest| (manifest.run(), manifest.id));
    let (run, id) = claimed.unwrap_or((RunId(0), CheckpointId::default()));
    let disk = |bytes: &[&[u8]]| OneFile { name: String::new(), bytes: bytes.concat().into() };
    assert!(PieceStore(&disk(&[input])).manifest(run, id).is_err(), "it has no checksum");

    let sealed = disk(&[input, &xxh3_128(input).to_le_bytes()]);
    let Ok(manifest) = PieceStore(&sealed).manifest(run, id) else { return false };
    manifest.digests();
    PieceStore(&sealed).tidy(&manifest, Completeness::Complete).is_ok()
}

pub fn file_names() -> Vec<Vec<u8>> {
    let piece = PieceId::of(
        HistoryId { run: RunId(7), scenario: 9 },
        PieceKind::State(CutId { epoch: 2, time: 3 }),
        b"state",
    );
    [&piece.to_string(), "0000000000000007-2-3-0000001f.manifest", "12-0000001f.epoch"].map(Vec::from).into()
}

pub fn file_name(input: &[u8]) -> bool {
    let disk = OneFile { name: String::from_utf8_lossy(input).into(), bytes: Bytes::new() };
    let contents = PieceStore(&disk).contents().expect("listing cannot fail");
    for piece in &contents.pieces {
        // A piece's name comes from a URL, and goes on to be a path.
        assert!(!piece.to_string().contains('/'));
        assert_eq!(PieceId::parse(&piece.to_string()), Some(*piece));
    }
    contents.epoch > EpochId::default() || !contents.pieces.is_empty() || !contents.manifests.is_empty()
}
