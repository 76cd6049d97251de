//! A summary from a manifest.

use std::cell::LazyCell;
use std::path::Path;

use tidewarp_checkpoint::Manifest;
use tidewarp_model::ModelSpec;
use tidewarp_results::{Folder, State, Summary, hex, named_totals, part_name};
use tidewarp_rows::{RowDigest, read_words};

use crate::ModelSet;
use crate::vetting::{Vetted, vet};

/// The run counts as finished if there is no reason to give. Its times are those that the cluster measured.
pub fn summarise(manifest: &Manifest, folder: &Folder, reason: Option<String>) -> anyhow::Result<Summary> {
    let (tables, digests) = (&manifest.spec.tables, manifest.digests());
    let (statistics, counters) = (&manifest.statistics, &manifest.statistics.counters);
    Ok(Summary {
        warnings: Vec::new(),
        state: if reason.is_none() { State::Finished } else { State::Stopped },
        reason,
        published_gvt: manifest.published_gvt(),
        salvaged_gvt: None,
        scenario_fingerprint: Some(hex(manifest.scenario.id.history.scenario)),
        event_digest: hex(manifest.event_digest),
        missing: missing_files(manifest, folder),
        events_committed: manifest.events_committed,
        events_executed: counters.events_executed,
        workers: statistics.workers,
        wall_s: statistics.elapsed_ns as f64 / 1e9,
        saved_s: statistics.elapsed_ns as f64 / 1e9,
        cpu_s: (counters.worker_cpu_ns + counters.agent_cpu_ns) as f64 / 1e9,
        peak_worker_rss_bytes: counters.peak_worker_rss_bytes,
        lps_migrated: counters.lps_migrated,
        checkpoints: statistics.checkpoints,
        recoveries: statistics.recoveries,
        model: named_totals(&manifest.spec, &manifest.totals),
        statistics: serde_json::to_value(statistics)?,
        ..Summary::of_rows(tables, &digests)
    })
}

/// The manifest's parts and tails that the folder has no file for.
pub fn missing_files(manifest: &Manifest, folder: &Folder) -> Vec<String> {
    let mut missing = Vec::new();
    for ((table, parts), tail) in manifest.spec.tables.iter().zip(&manifest.parts).zip(&manifest.tails) {
        let names = (0..parts.len()).map(|index| format!("{}/{}", table.name, part_name(index)));
        missing.extend(names.filter(|name| !folder.place(name).exists()));
        if tail
            .as_ref()
            .is_some_and(|tail| !folder.has_rows_after(&table.name, parts.len(), tail.digest.rows))
        {
            missing.push(format!("{}/{}", table.name, Folder::TAIL));
        }
    }
    missing
}

/// A killed command may have copied rows that the agents have since lost, and have yet to compute again. They count as far as
/// they prove to be the run's.
pub fn with_folders_rows(
    summary: Summary,
    manifest: Option<&Manifest>,
    folder: &Folder,
    spec: &ModelSpec,
    models: &ModelSet,
) -> anyhow::Result<Summary> {
    let tables = &spec.tables;
    let mut digests = manifest.map_or(vec![RowDigest::default(); tables.len()], Manifest::digests);
    for ((number, table), digest) in tables.iter().enumerate().zip(&mut digests) {
        let parts = manifest.map_or(&[][..], |manifest| &manifest.parts[number]);
        let mut so_far = parts.iter().fold(RowDigest::default(), |all, part| all.then(part.digest));
        let good_rows = LazyCell::new(|| match vet(folder, spec, std::slice::from_ref(table), models) {
            Ok(Vetted::Proved) => u64::MAX,
            Ok(Vetted::Stray { good_rows, .. }) => good_rows,
            Err(_) => 0,
        });
        let (vettable, mut later) = (folder.unbroken_files(&table.name)?, Vec::new());
        let names = (parts.len()..).map(|index| Path::new(&table.name).join(part_name(index)));
        later.extend(names.take_while(|name| folder.place(name).is_file()));
        let (tail, parts_held) = (Path::new(&table.name).join(Folder::TAIL), parts.len() + later.len());
        if let Ok(Some(bytes)) = folder.read_tail_after(&table.name, parts_held)
            && folder.parts_before_tail(&table.name, &bytes)?.is_none_or(|before| before == parts_held)
        {
            later.push(tail);
        }
        for name in later {
            let Some(words) = folder.read(&name)?.and_then(|bytes| read_words(table, bytes.into()).ok())
            else {
                break;
            };
            let longer = so_far.then(RowDigest::of_rows(table.width(), &words));
            if !(folder.is_proved(&name)? || vettable.contains(&name) && longer.rows <= *good_rows) {
                break;
            }
            so_far = longer;
        }
        if so_far.rows > digest.rows {
            *digest = so_far;
        }
    }
    let Summary { digest, whole_digest, rows, .. } = Summary::of_rows(tables, &digests);
    // The manifest shows whose scenario gave its own rows, and no others.
    let scenario_fingerprint = summary.scenario_fingerprint.clone().filter(|_| rows == summary.rows);
    Ok(Summary { digest, whole_digest, rows, scenario_fingerprint, ..summary })
}
