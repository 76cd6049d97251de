//! `tidewarp rank`: many projects against one base. `journal/ranking.md` has the reasons.

mod order;
mod outputs;
mod travel;

use anyhow::Result;
pub use order::Measure;
use order::Order;
pub use outputs::{OUTPUTS, RankingRecord, write_page};
use serde::{Deserialize, Serialize};
use tidewarp::{Chain, note};

use crate::cases::Cases;
use crate::earlier_work;
use crate::margins::Lever;
use crate::project::Project;
use crate::runner::ChainRunner;
use crate::study::State;
use crate::terms::Terms;
use crate::verdict::Verdict;

/// What the user asked for.
#[derive(Serialize, Deserialize)]
pub struct Ranking {
    pub projects: Vec<Project>,
    pub by: Measure,
    pub terms: Terms,
    /// Whether it keeps how far each case drove.
    #[serde(default)]
    pub sums_travel: bool,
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
        cases.advance(&mut runner, |runner, cases, state| {
            outputs::save(self, runner, cases, state).map(drop)
        })?;
        while self.double(&mut runner, &mut cases)? {
            cases.advance(&mut runner, |runner, _, state| outputs::note_state(&runner.chain, state))?;
        }
        if self.sums_travel {
            travel::record(self, &mut runner, &cases)?;
        }
        crate::demand::zones::discard(&mut runner, &cases)?;
        cases.discard(&mut runner, &[])?;
        outputs::save(self, &mut runner, &cases, State::Finished)?.finish(runner.chain)
    }

    /// Gives more work to the projects whose places are in doubt, and says whether there are any. The figures so far are saved.
    fn double(&self, runner: &mut ChainRunner, cases: &mut Cases) -> Result<bool> {
        if runner.chain.has_worked() {
            outputs::save(self, runner, cases, State::Running)?;
        }
        let verdicts = Vec::from_iter((0..self.projects.len()).map(|project| Verdict::of(cases, project)));
        let (order, mut going_on) = (Order::of(self, &verdicts), 0);
        for (project, verdict) in verdicts.into_iter().enumerate() {
            let Some(mut verdict) = verdict else { continue };
            if verdict.has_sound_figures() && order.is_clear(project) {
                // A region that is too small may be wrong, and not only unsure.
                verdict.levers.retain(|&lever| lever == Lever::Reach);
            }
            going_on += usize::from(cases.double(runner, project, &verdict)?);
        }
        if going_on > 0 {
            note(format_args!("Going on with {going_on} of the {} projects", self.projects.len()));
        }
        Ok(going_on > 0)
    }
}
