//! A comparison that a build without choice at forks began. Its runs cannot be gone through again, since that build decided by other
//! rules which to make.

use anyhow::Result;
use tidewarp::{Chain, note};

use crate::comparison::{BASE, ComparisonRecord, PROJECT};
use crate::runner::check_own;

/// Only such a build's replannings made trips switch.
pub fn is_one(chain: &Chain) -> Result<bool> {
    let mut runs = Chain::runs_in(chain.folder())?.into_iter().filter(|run| chain.has_run(&run.id));
    Ok(runs.any(|run| ["own_ms", "switched"].iter().all(|&total| run.totals.contains_key(total))))
}

pub fn finished_record(chain: &Chain) -> Option<ComparisonRecord> {
    let record = chain.folder().read_json::<ComparisonRecord>(ComparisonRecord::NAME).ok()??;
    check_own(chain.folder(), ComparisonRecord::NAME, &record.digest).ok().map(|()| record)
}

/// Its results folders have their own scenarios and inputs.
pub fn mend(chain: &mut Chain) -> Result<()> {
    let runs = Chain::runs_in(chain.folder())?;
    let ids = Vec::from_iter(runs.iter().map(|run| &*run.id));
    [PROJECT, BASE]
        .into_iter()
        .try_for_each(|name| chain.run_into(name, chain.scenario().clone(), &ids).map(drop))
}

/// Its two cases must be treated alike from the start, so none of its iterations is kept.
pub fn begin_again(chain: &mut Chain) {
    note(format_args!(
        "An earlier build began this comparison. It starts again from the study's routes, by the present method."
    ));
    chain.start_again();
}
