//! A comparison or a ranking that another build began. Its runs cannot be gone through again, since that build may have
//! decided by other rules which to make.

use anyhow::Result;
use tidewarp::{Chain, Exit, note};

use crate::cases::BASE;
use crate::comparison::ComparisonRecord;
use crate::runner::check_own;
use crate::study::State;
use crate::verdict::PROJECT;

pub fn is_one(chain: &Chain) -> Result<bool> {
    Ok(Chain::runs_in(chain.folder())?.iter().any(|run| chain.is_another_builds(&run.id)))
}

pub fn finished_record(chain: &Chain) -> Option<ComparisonRecord> {
    let record = chain.folder().read_json::<ComparisonRecord>(ComparisonRecord::NAME).ok()??;
    check_own(chain.folder(), ComparisonRecord::NAME, &record.digest).ok()?;
    (record.state == State::Finished && chain.has_finished(BASE)).then_some(record)
}

/// Its results folders have their own scenarios and inputs.
pub fn mend(chain: &mut Chain) -> Result<()> {
    let runs = Chain::runs_in(chain.folder())?;
    let ids = Vec::from_iter(runs.iter().map(|run| &*run.id));
    [PROJECT, BASE]
        .into_iter()
        .try_for_each(|name| chain.run_into(name, chain.scenario().clone(), &ids).map(drop))
}

/// Its cases must be treated alike from the start, so none of its iterations is kept.
pub fn begin_again(chain: &mut Chain, had_finished: bool) -> Result<()> {
    if had_finished {
        return Err(Exit::Stopped.because(
            "its verdict is missing or damaged, and another build made it; `tidewarp resume --recompute` sets the results \
             aside and makes them again",
        ));
    }
    note(format_args!(
        "Another build began this work. It starts again from the study's routes, by the present method."
    ));
    chain.start_again();
    Ok(())
}
