//! `tidewarp rank`: many projects against one base. `journal/ranking.md` has the reasons.

mod order;
mod outputs;
mod sequel;
mod travel;

use anyhow::Result;
pub use order::Measure;
use order::Order;
pub use outputs::{OUTPUTS, RankingRecord, write_page};
pub use sequel::AsRanked;
use serde::{Deserialize, Serialize};
use tidewarp::Chain;

use crate::cases::Cases;
use crate::earlier_work;
use crate::project::Project;
use crate::rounds::Round;
use crate::runner::{ChainRunner, Overseer};
use crate::study::State;
use crate::terms::Terms;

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

/// That of the project in this place among the user's.
fn name_for_runs(place: usize) -> String {
    format!("project-{}", place + 1)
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
        let named = Vec::from_iter((0..).map(name_for_runs).zip(&self.projects));
        let mut cases = Cases::new(&mut runner, &self.terms, &named)?;
        let is_clear = |rounds: &[Option<Round>], project| {
            Order::of(self, &Vec::from_iter(rounds.iter().map(|it| it.map(|it| it.figure)))).is_clear(project)
        };
        let save = |overseer: &mut Overseer, cases: &Cases, state| {
            outputs::save(self, overseer, cases, state).map(drop)
        };
        if let Err(error) = cases.judge(&mut runner, &is_clear, save) {
            return runner.fail_at_start(error);
        }
        if self.sums_travel {
            if runner.chain.has_worked() {
                runner.oversee(|overseer| save(overseer, &cases, State::Running))?;
            }
            let spent = travel::record(self, &mut runner, &cases)?;
            cases.trials.iter_mut().zip(spent).for_each(|(trial, cpu_s)| trial.cpu_s += cpu_s);
        }
        sequel::keep_last_routes(&mut runner, &cases)?;
        runner
            .oversee(|overseer| outputs::save(self, overseer, &cases, State::Finished))?
            .finish(runner.chain)
    }
}
