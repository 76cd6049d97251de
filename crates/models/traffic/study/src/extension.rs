//! `resume --iterations` and `resume --gap`: a study goes on for longer, as if it had been asked to from the start.

use anyhow::Result;
use tidewarp::{Chain, Exit, note};
use tidewarp_assign::Ending;

use crate::Purpose;
use crate::study::{FINAL, State, Study, StudyRecord, percent};

impl Purpose {
    /// Gives the chain's study another limit, a smaller goal, or both. [`Self::carry_out`] then goes on to them.
    pub fn extend(chain: &mut Chain, most_iterations: Option<usize>, goal: Option<f64>) -> Result<()> {
        let refuse = |why: String| Err(Exit::BadInput.because(why));
        let purpose = chain.purpose::<Self>()?;
        let Self::Study(old) = &purpose else {
            return refuse("--iterations and --gap are for a study, which `tidewarp assign` makes".into());
        };
        purpose.check_scenario(chain.folder())?;
        let asked = old.without_deadline();
        let mut new = Study {
            most_iterations: most_iterations.unwrap_or(asked.most_iterations),
            goal: goal.unwrap_or(old.goal),
            ..asked
        };
        if new.goal > old.goal {
            return refuse(format!("--gap: expected no more than the study's goal of {}", percent(old.goal)));
        }
        if chain.is_starting_again() {
            return chain.amend_purpose(&Self::Study(new));
        }
        if new.goal == old.goal && most_iterations.is_none_or(|most| most == old.most_iterations) {
            return Ok(());
        }
        let history = StudyRecord::history_in(chain);
        let (done, was_at_limit) = (history.len(), history.len() >= old.most_iterations);
        let [old_ending, ending] = [old, &new].map(|study| study.ending(&history));
        let last = history.last().filter(|last| {
            was_at_limit || old_ending.is_some() || chain.has_begun_into(FINAL, &last.plans.id)
        });
        if last.is_none() && chain.has_finished(FINAL) {
            return refuse(format!(
                "{} is not as it was written; a plain `resume` mends it",
                StudyRecord::NAME
            ));
        }
        match ending {
            Some(Ending::Converged) => {
                note(format_args!("The study has converged, so only a smaller --gap takes it further."));
            }
            Some(Ending::Level) => note(format_args!(
                "The study's hours are level and its gap has stopped falling, so only --gap 0 takes it further."
            )),
            None => {}
        }
        if ending.is_some() && ending == old_ending {
            if new.goal == old.goal {
                return Ok(());
            }
            chain.folder().remove_derived()?;
            // A finished study's record is not written again.
            if let Some(record) = chain.folder().read_json(StudyRecord::NAME)? {
                chain.folder().write_json(StudyRecord::NAME, &StudyRecord { goal: new.goal, ..record })?;
            }
            return chain.amend_purpose(&Self::Study(Study { goal: new.goal, ..old.clone() }));
        }
        let begun = done + usize::from(last.is_none());
        let least = begun + usize::from(ending.is_none());
        if new.most_iterations < least && (last.is_some() || new.most_iterations != old.most_iterations) {
            return refuse(format!(
                "the study has come to iteration {begun}; expected more --iterations, in all"
            ));
        }
        new.earlier_limits.extend((begun >= old.most_iterations).then_some(begun));
        let Some(last) = last else { return chain.amend_purpose(&Self::Study(new)) };
        let (state, goal) = (State::Running, new.goal);
        chain.go_back_to(&last.replanning.id, FINAL)?;
        // Its history says what earlier commands chose to do. It comes first, so that no kill leaves it alone saying "finished".
        let folder = chain.folder();
        if let Some(record) = folder.read_json(StudyRecord::NAME)? {
            folder.keep_a_copy(StudyRecord::NAME.as_ref())?;
            let record =
                StudyRecord { state, goal, ending: None, converged: false, settled: false, ..record };
            folder.write_json(StudyRecord::NAME, &record)?;
        }
        chain.amend_purpose(&Self::Study(new))?;
        chain.set_aside_outputs(&[StudyRecord::NAME])
    }
}
