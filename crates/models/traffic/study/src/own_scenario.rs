//! An earlier build noted no fingerprint of a chain's scenario. Until a last loading has kept it, only the runs can show
//! that it is the chain's own.

use anyhow::Result;
use tidewarp::{Chain, Exit, note};
use tidewarp_assign::{Iteration, first_plans, judged_loading};

use crate::runner::outcome;

const OTHER_RUNS: &str = "the scenario in chain.json does not give the runs that have finished; put back the folder's own, \
                          or if another build's rules made them, `tidewarp resume --recompute` starts again";

/// A study's first plans show its demand, and its latest loading its roads. `study` has its iterations so far.
pub fn check_against_runs(chain: &mut Chain, study: &[Iteration]) -> Result<()> {
    let Some(first_run) = chain.first_run().filter(|_| !chain.has_fingerprint()) else { return Ok(()) };
    note(format_args!("The scenario has no fingerprint, so finished runs are being made again to check it."));
    let digest = study.first().map_or(&first_run.digest, |first| &first.first_plans().digest).clone();
    let scenario = chain.scenario().clone();
    let mut is_own =
        chain.rules_giving(|again| again.digest == digest, first_plans(&scenario), &[])?.is_some();
    if is_own && let Some(last @ Iteration { plans, storage_percent, .. }) = study.last() {
        let loading = judged_loading(&scenario, plans, *storage_percent);
        // A kill may have come between their being discarded and the next iteration's being recorded.
        is_own = chain.fetch(&plans.id).is_err()
            || chain.rules_giving(outcome(last), loading, &[&plans.id])?.is_some();
    }
    if is_own { Ok(()) } else { Err(Exit::Stopped.because(OTHER_RUNS)) }
}
