//! What a results folder lacks, by every account of what its run has saved: its summary, its index and a manifest.

use std::collections::BTreeSet;
use std::path::Path;

use tidewarp_checkpoint::{Manifest, Part, PieceKind};
use tidewarp_model::{ModelSpec, Table};
use tidewarp_results::{Audit, Folder, part_name};
use tidewarp_rows::{RowDigest, read_words};

use crate::distributed::{LocalCheckpoints, missing_files};

/// The saved parts and tails that are absent or damaged, in order. `offered` is the manifest that agents have published.
pub fn lacking(folder: &Folder, spec: &ModelSpec, offered: Option<&Manifest>) -> anyhow::Result<Vec<String>> {
    let summary = folder.summary()?;
    let mut lacking = BTreeSet::from_iter(folder.lacks(spec, summary.as_ref())?);
    let Audit { absent, damaged, .. } = folder.audit(spec.tables.iter().map(|table| &table.name))?;
    lacking.extend(absent.into_iter().chain(damaged));
    lacking.extend(match offered {
        Some(manifest) => unlike(manifest, folder),
        None => left_with_local_agents(folder)?,
    });
    // A resumed run takes the summary away before it touches the tail.
    if folder.summary()? == summary {
        Ok(Vec::from_iter(lacking))
    } else {
        self::lacking(folder, spec, offered)
    }
}

/// The files that a killed command had yet to put at the end of a table. It needs no model, and reads no part.
pub fn uncopied(folder: &Folder, table: &str) -> anyhow::Result<Vec<String>> {
    let mut names = [folder.lacks_by_its_index(table)?, left_with_local_agents(folder)?].concat();
    names.retain(|name| Path::new(name).starts_with(table));
    Ok(names)
}

fn left_with_local_agents(folder: &Folder) -> anyhow::Result<Vec<String>> {
    let checkpoints = LocalCheckpoints::beyond_the_summary(folder)?;
    Ok(checkpoints.furthest().map_or(Vec::new(), |manifest| missing_files(manifest, folder)))
}

/// The manifest's parts and tails that the folder does not hold byte for byte.
fn unlike(manifest: &Manifest, folder: &Folder) -> Vec<String> {
    let mut names = Vec::new();
    for (number, table) in manifest.spec.tables.iter().enumerate() {
        for (index, part) in manifest.parts_and_tail(number).enumerate() {
            let (is_tail, mut name) = (part.piece.id.kind != PieceKind::Part, part_name(index));
            let mut file = folder.read_part(&table.name, index);
            if is_tail && matches!(file, Ok(None)) {
                (name, file) = (Folder::TAIL.into(), folder.read(Path::new(&table.name).join(Folder::TAIL)));
            }
            let is_right = |bytes: Vec<u8>| match is_tail {
                true => holds_tail(folder, table, part, &bytes),
                false => part.piece.id.matches(&bytes),
            };
            if !file.is_ok_and(|file| file.is_some_and(is_right)) {
                names.push(format!("{}/{name}", table.name));
            }
        }
    }
    names
}

/// Agents keep a tail in another form, and a folder that is further on has its rows at the start of a longer file.
fn holds_tail(folder: &Folder, table: &Table, tail: &Part, file: &[u8]) -> bool {
    read_words(table, file.to_vec().into()).is_ok_and(|words| {
        let first = words.get(..tail.digest.rows as usize * table.width());
        first.is_some_and(|first| RowDigest::of_rows(table.width(), first) == tail.digest)
            && folder.is_as_written(table, &words, file)
    })
}
