//! A comparison, a ranking or a calibration that another build began. Its runs cannot be gone through again, since that
//! build may have decided by other rules which to make, and with what demand.

use anyhow::Result;
use tidewarp::{Chain, Exit, Folder, note};
use tidewarp_results::Error;

use crate::Purpose;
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
    (record.state == State::Finished).then_some(record)
}

/// Its results folders have their own scenarios and inputs.
pub fn mend(chain: &mut Chain) -> Result<()> {
    let runs = Chain::runs_in(chain.folder())?;
    let ids = Vec::from_iter(runs.iter().map(|run| &*run.id));
    for name in [PROJECT, BASE] {
        if chain.lacks_inputs_in(name)? {
            return Err(beyond_mending(chain, &format!("the scenario in {name}/")));
        }
        chain.run_into(name, chain.scenario().clone(), &ids)?;
    }
    check_outputs(chain)
}

/// Stops at an output that only going through the runs could mend.
pub fn check_outputs(chain: &Chain) -> Result<()> {
    let folder = chain.folder();
    for name in chain.purpose::<Purpose>()?.outputs() {
        if ![BASE, PROJECT].contains(&&*name) && !is_sound(folder, &name)? {
            return Err(beyond_mending(chain, &name));
        }
    }
    Ok(())
}

fn is_sound(folder: &Folder, name: &str) -> Result<bool, Error> {
    match folder.check_files(name.as_ref(), &[]) {
        Err(Error::Flawed { .. }) => Ok(false),
        checked => checked.and_then(|()| folder.has(name)),
    }
}

fn beyond_mending(chain: &Chain, what: &str) -> anyhow::Error {
    let path = chain.folder().path().display();
    Exit::Stopped.because(format!(
        "in {path}, {what} is missing or damaged, and another build made it; put back a copy, or \
         `tidewarp resume --recompute {path}` sets the results aside and makes them again"
    ))
}

/// Its cases or rounds must be treated alike from the start, so none of its iterations is kept.
pub fn begin_again(chain: &mut Chain, had_finished: bool) -> Result<()> {
    if had_finished {
        return Err(beyond_mending(chain, chain.purpose::<Purpose>()?.record_name()));
    }
    note(format_args!(
        "Another build began this work. It starts again from the study's routes, by the present method."
    ));
    chain.start_again();
    Ok(())
}
