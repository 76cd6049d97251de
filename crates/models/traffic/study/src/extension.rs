//! `resume --iterations` and `resume --gap`: a study goes on for longer, as if it had been asked to from the start.

use anyhow::Result;
use tidewarp::{Chain, Exit, Folder, note};

use crate::Purpose;
use crate::study::{FINAL, State, Study, StudyRecord, percent};

impl Purpose {
    /// Gives the chain's study another limit, a smaller goal, or both. [`Self::carry_out`] then goes on to them.
    pub fn extend(chain: &mut Chain, most_iterations: Option<usize>, goal: Option<f64>) -> Result<()> {
        let refuse = |why: String| Err(Exit::BadInput.because(why));
        let purpose = Chain::purpose_in::<Self>(chain.folder())?;
        let Self::Study(old) = &purpose else {
            return refuse("--iterations and --gap are for a study, which `tidewarp assign` makes".into());
        };
        purpose.check_scenario(chain.folder())?;
        let mut new = Study {
            most_iterations: most_iterations.unwrap_or(old.most_iterations),
            goal: goal.unwrap_or(old.goal),
            ..old.clone()
        };
        if (new.most_iterations, new.goal) == (old.most_iterations, old.goal) {
            return Ok(());
        }
        if new.goal > old.goal {
            return refuse(format!("--gap: expected no more than the study's goal of {}", percent(old.goal)));
        }
        let history = StudyRecord::history_in(chain);
        let (done, was_at_limit) = (history.len(), history.len() >= old.most_iterations);
        let last = history.last().filter(|last| {
            was_at_limit || last.has_converged(old.goal) || chain.has_begun_into(FINAL, &last.plans.id)
        });
        if last.is_none() && chain.has_finished(FINAL) {
            return refuse(format!(
                "{} is not as it was written; a plain `resume` mends it",
                StudyRecord::NAME
            ));
        }
        if last.is_some_and(|last| last.has_converged(new.goal)) {
            note(format_args!("The study has converged, so only a smaller --gap takes it further."));
            return Ok(());
        }
        let begun = done + usize::from(last.is_none());
        if new.most_iterations <= begun && (last.is_some() || new.most_iterations != old.most_iterations) {
            return refuse(format!(
                "the study has come to iteration {begun}; expected more --iterations, in all"
            ));
        }
        new.earlier_limits.extend((begun >= old.most_iterations).then_some(begun));
        if let Some(last) = last {
            set_aside_results(chain, &purpose, done)?;
            chain.go_back_to(&last.replanning.id, FINAL)?;
        }
        chain.amend_purpose(&Self::Study(new))
    }
}

/// If the command is killed meanwhile, a plain `resume` makes them again.
fn set_aside_results(chain: &Chain, purpose: &Purpose, iterations: usize) -> Result<()> {
    let folder = chain.folder();
    if let Some(record) = folder.read_json::<StudyRecord>(StudyRecord::NAME)? {
        folder.write_json(StudyRecord::NAME, &StudyRecord { state: State::Running, ..record })?;
    }
    for name in purpose.outputs().iter().map(String::as_str).chain([Folder::REPORT]) {
        if ![StudyRecord::NAME, "iterations.parquet"].contains(&name)
            && folder.owns(name)?
            && folder.has(name)?
        {
            folder.set_aside(name.as_ref())?;
        }
    }
    if let Some(place) = folder.take_set_aside().first().and_then(|moved| moved.to.parent()) {
        note(format_args!("The results of iteration {iterations} are now in {}.", place.display()));
    }
    Ok(())
}
