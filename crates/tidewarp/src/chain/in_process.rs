//! A run by the sequential engine whose rows are only for later runs to read.
//!
//! A results folder starts with small parts, for readers who follow it. Syncing those would take a small network
//! longer than the run, so these parts are all large.

use std::path::Path;

use tidewarp_results::{State, Summary, Writer, named_totals, part_name};
use tidewarp_rows::{RowDigest, encode_part};

use crate::exit::Exit;
use crate::interrupt::{self, Interrupt};
use crate::models::AnyModel;
use crate::progress::{Progress, Sample};
use crate::sequential::EVENTS_IN_A_STEP;

const ROWS_IN_A_PART: usize = 1 << 18;

/// Writes the tables under `path` in the folder.
pub fn simulate(
    model: &dyn AnyModel,
    folder: &Writer,
    path: &Path,
    interrupt: &Interrupt,
) -> anyhow::Result<Summary> {
    let spec = model.spec();
    let (mut oracle, mut progress) =
        (model.start_sequential().map_err(Exit::Stopped.mark())?, Progress::brief(&spec));
    while oracle.advance(EVENTS_IN_A_STEP).map_err(Exit::Stopped.mark())? {
        if interrupt.is_raised() {
            return Err(Exit::Stopped.because(interrupt::REASON));
        }
        progress.show(Sample {
            gvt: oracle.outcome().gvt,
            committed: oracle.outcome().events,
            efficiency: 1.0,
        });
    }
    let mut digests = Vec::new();
    for (table, words) in spec.tables.iter().zip(oracle.rows()) {
        let mut digest = RowDigest::default();
        let parts = words.chunks(ROWS_IN_A_PART * table.width()).chain(words.is_empty().then_some(&[][..]));
        for (index, words) in parts.enumerate() {
            let part = encode_part(table, words)?;
            folder.write(path.join(&table.name).join(part_name(index)), &part.parquet)?;
            digest = digest.then(part.digest);
        }
        digests.push(digest);
    }
    let model = named_totals(&spec, &oracle.outcome().totals);
    Ok(Summary { state: State::Finished, model, ..Summary::of_rows(&spec.tables, &digests) })
}
