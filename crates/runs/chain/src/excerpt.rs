//! One small table of a run, for the command to read, while the others stay where they are.
//!
//! It is entered in the record as if a run of its own had made it. So it outlasts its run's tables, and `verify` checks it.

use std::sync::{Mutex, PoisonError};

use anyhow::{Context, Result};
use tidewarp_model::Table;
use tidewarp_results::Summary;
use tidewarp_rows::{attachment_key, encode_part, read_words};
use tidewarp_run::finish::Stopwatch;

use crate::record::{Attachments, check_name};
use crate::running::Done;
use crate::{Chain, ChainedRun};

/// Leaves the chain to others while it waits for the agents.
pub(crate) fn excerpt(shared: &Mutex<&mut Chain>, id: &str, table: &Table) -> Result<ChainedRun> {
    let lock = || shared.lock().unwrap_or_else(PoisonError::into_inner);
    let name = format!("{}-{}", lock().entry_of(id)?.name, table.name);
    check_name(&name)?;
    lock().borrow(&name, id)?;
    let mut tries = 0;
    let parts = loop {
        let mut chain = lock();
        if let Some(entry) = chain.record.named(&name).filter(|entry| chain.has_intact_copy(entry)) {
            return Ok(entry.run.clone());
        }
        chain.secure(id)?;
        let entry = chain.entry_of(id)?;
        if !chain.is_with_agents(entry) {
            let mut files = chain.tables_of(entry)?;
            break Vec::from_iter(
                (0..).map_while(|part| files.remove(&attachment_key(id, &table.name, part))),
            );
        }
        let place = entry.tables.iter().position(|it| it == table).context("the run has no such table")?;
        let (cluster, held, interrupt) =
            (chain.cluster()?.clone(), entry.held_id().parse()?, chain.interrupt.clone());
        drop(chain);
        tries += 1;
        match cluster.parts_of(held, place, &interrupt) {
            Ok(parts) => break parts,
            Err(error) => lock().note_loss(id, tries, error)?,
        }
    };
    let words = parts.into_iter().map(|part| read_words(table, part)).collect::<Result<Vec<_>, _>>()?;
    let (part, tables) = (encode_part(table, &words.concat())?, vec![table.clone()]);
    let mut chain = lock();
    let run = ChainedRun::of(chain.id(&name).to_string(), Summary::of_rows(&tables, &[part.digest]));
    let files = Some(Attachments::from([(attachment_key(&run.id, &table.name, 0), part.parquet)]));
    chain.take_in(
        Done { name, fingerprint: id.into(), run, tables, files, stopwatch: Stopwatch::start() },
        true,
    )
}
