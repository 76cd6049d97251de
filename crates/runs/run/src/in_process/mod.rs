//! A run in this process whose rows are only for later runs to read.

pub mod lock_step;
pub mod spare_cores;

use std::sync::mpsc::{RecvTimeoutError, channel};

use tidewarp_results::{State, Summary, named_totals};
use tidewarp_rows::{RowDigest, attachment_key, encode_part};

use self::spare_cores::{Core, cpu_s_with_helpers, share_out};
use crate::FOLDER_INTERVAL;
use crate::exit::Exit;
use crate::interrupt::{self, Interrupt};
use crate::models::AnyModel;
use crate::progress::{Progress, Sample};
use crate::{Attachments, hold};

const ROWS_IN_A_PART: usize = 1 << 18;

/// Gives the tables too, as those of a run with this id. Unless it `may_spread` over spare cores, the sequential engine runs it.
pub fn simulate(
    model: &dyn AnyModel,
    id: &str,
    interrupt: &Interrupt,
    may_spread: bool,
) -> anyhow::Result<(Summary, Attachments)> {
    let (spec, _core, began_s) = (model.spec(), Core::take(), cpu_s_with_helpers());
    let started = if may_spread && lock_step::suits(&spec) {
        model.start_lock_step()
    } else {
        model.start_sequential()
    };
    let (mut oracle, mut progress) = (started.map_err(Exit::Stopped.mark())?, Progress::brief(&spec));
    while hold::advance(&mut *oracle, interrupt).map_err(Exit::Stopped.mark())? {
        if interrupt.is_raised() {
            return Err(Exit::Stopped.because(interrupt::REASON));
        }
        progress.show(Sample {
            gvt: oracle.outcome().gvt,
            committed: oracle.outcome().events,
            efficiency: 1.0,
        });
    }
    let (mut digests, mut tables) = (Vec::new(), Attachments::new());
    for (table, words) in spec.tables.iter().zip(oracle.rows()) {
        let mut digest = RowDigest::default();
        let parts = words.chunks(ROWS_IN_A_PART * table.width()).chain(words.is_empty().then_some(&[][..]));
        for (index, part) in share_out(parts, |words| encode_part(table, words)).into_iter().enumerate() {
            let part = part?;
            tables.insert(attachment_key(id, &table.name, index), part.parquet);
            digest = digest.then(part.digest);
        }
        digests.push(digest);
    }
    let model = named_totals(&spec, &oracle.outcome().totals);
    let cpu_s = cpu_s_with_helpers() - began_s;
    Ok((Summary { state: State::Finished, model, cpu_s, ..Summary::of_rows(&spec.tables, &digests) }, tables))
}

/// The same on a thread of its own, for a model whose calls are too long to wait for. An interruption leaves that thread behind.
pub fn simulate_aside(
    model: Box<dyn AnyModel>,
    id: &str,
    interrupt: &Interrupt,
) -> anyhow::Result<(Summary, Attachments)> {
    let ((sender, receiver), id, theirs) = (channel(), id.to_owned(), interrupt.clone());
    let thread = std::thread::Builder::new()
        .spawn(move || sender.send(simulate(&*model, &id, &theirs, false)).ok())?;
    loop {
        match receiver.recv_timeout(FOLDER_INTERVAL) {
            Ok(outcome) => return outcome,
            Err(RecvTimeoutError::Timeout) if interrupt.is_raised() => {
                return Err(Exit::Stopped.because(interrupt::REASON));
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => {
                std::panic::resume_unwind(thread.join().expect_err("only a panic sends nothing"))
            }
        }
    }
}
