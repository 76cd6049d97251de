//! `tidewarp rank`: many projects against one base. `journal/ranking.md` has the reasons.

mod order;
mod outputs;

use anyhow::Result;
pub use order::Measure;
use order::Order;
pub use outputs::{OUTPUTS, RankingRecord, write_page};
use serde::{Deserialize, Serialize};
use tidewarp::{Chain, note};

use crate::cases::{Cases, Terms};
use crate::earlier_work;
use crate::project::Project;
use crate::runner::ChainRunner;
use crate::study::State;
use crate::verdict::Verdict;

/// What the user asked for.
#[derive(Serialize, Deserialize)]
pub struct Ranking {
    pub projects: Vec<Project>,
    pub by: Measure,
    pub terms: Terms,
}

impl Ranking {
    pub(crate) fn carry_out(&self, mut chain: Chain) -> Result<()> {
        if earlier_work::is_one(&chain)? {
            let had_finished = chain.had_finished();
            match RankingRecord::of(chain.folder()) {
                Ok(Some(record)) if record.state == State::Finished => {
                    record.write_table(chain.folder())?;
                    return earlier_work::check_outputs(&chain).and_then(|()| record.finish(chain));
                }
                _ => earlier_work::begin_again(&mut chain, had_finished)?,
            }
        }
        let mut runner = ChainRunner::new(chain, self.terms.keeps_iterations);
        let named = Vec::from_iter((1..).map(|number| format!("project-{number}")).zip(&self.projects));
        let mut cases = match Cases::start(&mut runner, &self.terms, &named) {
            Ok(cases) => cases,
            Err(error) => return runner.fail_at_start(error),
        };
        loop {
            let wanted = self.wanted(&cases);
            let going_on = (0..).zip(&wanted).filter(|&(project, &goal)| goal > cases.iterations(project));
            match going_on.count() {
                0 => break,
                count => note(format_args!("Iterating {count} of the {} projects", wanted.len())),
            }
            // Figures from the middle of a stage allow for no ties at forks, so they do not replace verdicts.
            let has_verdicts = (0..wanted.len()).any(|project| cases.iterations(project) > 0);
            if has_verdicts && runner.chain.has_worked() {
                outputs::save(self, &mut runner, &cases, State::Running)?;
            }
            cases.advance(&mut runner, &wanted, |runner, cases, state| match has_verdicts {
                true => outputs::note_state(&runner.chain, state),
                false => outputs::save(self, runner, cases, state).map(drop),
            })?;
            cases.test(&mut runner)?;
        }
        let mut branches = cases.bases.iter().chain(&cases.projects).flatten();
        branches.try_for_each(|branch| branch.discard_with_whole(&mut runner))?;
        cases.discard_regions(&mut runner)?;
        outputs::save(self, &mut runner, &cases, State::Finished)?.finish(runner.chain)
    }

    /// The iterations that each project is to have had by the end of the next stage.
    fn wanted(&self, cases: &Cases) -> Vec<usize> {
        let verdicts = Vec::from_iter((0..self.projects.len()).map(|project| Verdict::of(cases, project)));
        let order = Order::of(self, &verdicts);
        let wanted = |(project, verdict): (usize, &Option<Verdict>)| {
            let done = cases.iterations(project);
            let goes_on = verdict.as_ref().is_none_or(|verdict| {
                let is_in_equilibrium = verdict.doubts.iter().all(|doubt| doubt.case.is_none());
                !(verdict.has_settled || is_in_equilibrium && order.is_clear(project))
            });
            self.terms.stage_after(done).filter(|_| goes_on).unwrap_or(done)
        };
        verdicts.iter().enumerate().map(wanted).collect()
    }
}
