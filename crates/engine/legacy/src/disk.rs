//! Shows a data folder of format 0 as the present build would have written it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tidewarp_checkpoint::{
    HistoryId, PieceId, PieceKind, RunId, Storage, has_checksum, is_stores_name, manifest_name, run_of,
    with_checksum,
};
use tidewarp_format::{MANIFEST, SCENARIO};
use xxhash_rust::xxh3::xxh3_128;

use crate::format_0::{self, OldManifest};

type SharedStorage = Arc<dyn Storage + Send + Sync>;

/// Reading through it changes nothing on the disk.
pub struct Translation {
    disk: SharedStorage,
    /// By their present names.
    files: BTreeMap<String, File>,
    pub old_manifests: Vec<String>,
    old_pieces: Vec<String>,
}

enum File {
    Renamed(String),
    Rewritten(Bytes),
}

/// `None` if the files with these names include no manifest of format 0.
pub fn translate(disk: &SharedStorage, names: &[String]) -> io::Result<Option<Translation>> {
    let (mut files, mut old_manifests, mut old_pieces) = (BTreeMap::new(), Vec::new(), Vec::new());
    let names = Vec::from_iter(names.iter().filter(|name| !is_stores_name(name)));
    for &name in names.iter().filter(|name| name.ends_with(".manifest")) {
        let Some(old) =
            Some(disk.get(name)?).filter(|it| has_checksum(it)).and_then(|it| OldManifest::decode(&it))
        else {
            continue;
        };
        let of_run = names.iter().filter(|other| other.split('-').next() == name.split('-').next());
        let pieces = BTreeMap::from_iter(of_run.filter_map(|&name| Some((hash_in(name)?, name))));
        let scenario = pieces.get(&old.scenario_hash()).map(|name| disk.get(name)).transpose()?;
        let scenario = scenario.filter(|it| xxh3_128(it) == old.scenario_hash());
        // Every machine was given the scenario. Without it, the run's files cannot be given their names.
        let Some(scenario) = scenario.and_then(|bytes| format_0::scenario(&bytes)) else { continue };
        let piece = SCENARIO.encode(&scenario);
        old_pieces.push(pieces[&old.scenario_hash()].clone());
        let manifest = old.upgrade(&scenario, &piece);
        for id in manifest.pieces().map(|piece| piece.id) {
            if let Some(&name) = pieces.get(&id.hash) {
                files.insert(id.to_string(), File::Renamed(name.clone()));
                old_pieces.push(name.clone());
            }
        }
        files.insert(manifest.scenario.id.to_string(), File::Rewritten(piece.into()));
        let sealed = with_checksum(MANIFEST.encode(&manifest));
        files.insert(manifest_name(manifest.run(), manifest.id), File::Rewritten(sealed.into()));
        old_manifests.push(name.clone());
    }
    Ok((!files.is_empty()).then(|| Translation { disk: disk.clone(), files, old_manifests, old_pieces }))
}

/// Shows the parts of runs whose scenarios are known from other disks, since this one may have lost their manifests or
/// scenarios. `None` if there are no such parts.
pub fn name_parts(
    disk: &SharedStorage,
    names: &[String],
    scenarios: &BTreeMap<RunId, u64>,
) -> Option<Translation> {
    let rename = |name: &String| {
        let (run, hash) = part_named(name)?;
        let history = HistoryId { run, scenario: *scenarios.get(&run)? };
        Some((PieceId { history, kind: PieceKind::Part, hash }.to_string(), File::Renamed(name.clone())))
    };
    let files = BTreeMap::from_iter(names.iter().filter_map(rename));
    // A manifest that could not be translated would hide its run's files.
    let runs = BTreeSet::from_iter(files.keys().map(|name| run_of(name)));
    let is_old =
        |name: &&String| name.ends_with(".manifest") && !is_stores_name(name) && runs.contains(&run_of(name));
    let old_manifests = names.iter().filter(is_old).cloned().collect();
    (!files.is_empty()).then(|| Translation {
        disk: disk.clone(),
        files,
        old_manifests,
        old_pieces: Vec::new(),
    })
}

/// The run and the hash of a part of format 0.
pub fn part_named(name: &str) -> Option<(RunId, u128)> {
    run_of(name).zip(hash_in(name)).filter(|(_, hash)| name.ends_with(&format!("-{hash:032x}.parquet")))
}

impl Translation {
    /// Makes the disk hold what is shown. It may be cut short, since nothing old goes until all that is new is there.
    pub fn apply(&self) -> io::Result<()> {
        let (manifests, pieces): (Vec<_>, Vec<_>) =
            self.files.keys().partition(|name| name.ends_with(".manifest"));
        pieces.into_iter().chain(manifests).try_for_each(|name| self.disk.put(name, &self.get(name)?))?;
        self.old_manifests.iter().try_for_each(|name| self.disk.delete(name))?;
        // A file that stays costs only space.
        self.old_pieces.iter().for_each(|name| _ = self.disk.delete(name));
        Ok(())
    }
}

/// A piece was named `RUN-EPOCH-SEQUENCE-HASH.KIND`.
fn hash_in(name: &str) -> Option<u128> {
    u128::from_str_radix(name.split(['-', '.']).nth(3)?, 16).ok()
}

impl Storage for Translation {
    fn list(&self) -> io::Result<Vec<String>> {
        let others = self.disk.list()?.into_iter().filter(|name| !self.old_manifests.contains(name));
        Ok(others.chain(self.files.keys().cloned()).collect())
    }

    fn get(&self, name: &str) -> io::Result<Bytes> {
        match self.files.get(name) {
            Some(File::Rewritten(bytes)) => Ok(bytes.clone()),
            Some(File::Renamed(old)) => self.disk.get(old),
            None => self.disk.get(name),
        }
    }

    fn get_start(&self, name: &str, bytes: usize) -> io::Result<Bytes> {
        if self.files.contains_key(name) { self.get(name) } else { self.disk.get_start(name, bytes) }
    }

    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.disk.put(name, bytes)
    }

    fn move_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.move_file(from, to)
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.disk.delete(name)
    }
}
