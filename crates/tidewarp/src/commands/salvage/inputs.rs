//! A run on a cluster reads earlier runs' tables from the agents. A results folder must bring them along.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidewarp_checkpoint::RunId;
use tidewarp_model::Scenario;
use tidewarp_rows::{attachment_key, encode_part};
use tidewarp_run::earlier_runs::ids_named_in;
use tidewarp_run::progress::note;

use super::{Disks, Doubts};
use crate::Models;

/// Says whether the scenario then has all that it reads.
pub(super) fn attach(
    scenario: &mut Scenario,
    disks: &mut Disks,
    models: &Models,
    doubts: &mut Doubts,
) -> anyhow::Result<bool> {
    let (named, mut has_all) = (BTreeSet::from_iter(ids_named_in(scenario)), true);
    for &run in &named {
        let is_attached = scenario.files.keys().any(|key| key.starts_with(&format!("{run}/")));
        let others = named.iter().filter(|&&it| it != run).map(ToString::to_string).collect();
        if is_attached || !models.reads_beyond(scenario, others) {
            continue;
        }
        let tables = tables_of(run, disks, doubts)?;
        has_all &= tables.is_some();
        match tables {
            Some(tables) => scenario.files.extend(tables),
            None => note(format_args!(
                "It read the tables of run {run}, which these disks do not hold in full, so `verify` and `report` \
                 cannot use the results."
            )),
        }
    }
    Ok(has_all)
}

fn tables_of(
    run: RunId,
    disks: &mut Disks,
    doubts: &mut Doubts,
) -> anyhow::Result<Option<BTreeMap<String, Bytes>>> {
    let Some(manifest) = disks.manifests_of(run, doubts).into_iter().find(|it| it.is_final()) else {
        return Ok(None);
    };
    disks.learn(manifest.history())?;
    let mut files = BTreeMap::new();
    for (number, table) in manifest.spec.tables.iter().enumerate() {
        let key = |index| attachment_key(&run.to_string(), &table.name, index);
        // An empty table has no part on the disks.
        files.insert(key(0), encode_part(table, &[])?.parquet);
        for (index, part) in manifest.parts_and_tail(number).enumerate() {
            let Some(file) = disks.parquet(table, part, doubts)? else { return Ok(None) };
            files.insert(key(index), file.parquet);
        }
    }
    Ok(Some(files))
}
