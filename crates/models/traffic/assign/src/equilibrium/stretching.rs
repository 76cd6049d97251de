//! A search in a region goes on by [stretches](crate::stretch). This is both ends of one: the order, and the work.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidewarp_model::{EarlierRun, Scenario};

use super::{Equilibrium, Runner, with};
use crate::iteration::FinishedRun;
use crate::strain::strain_table;
use crate::stretch::{Account, Errand, StretchAccount};

/// What a stretch's worker needs, for the network and for each of the region's trips. `journal/stretches.md` has the measurements.
const LEAST_BYTES: u64 = 64 << 20;
const BYTES_FOR_A_TRIP: u64 = 1000;
const BYTES_FOR_A_TRIP_BEYOND: u64 = 30;

/// A runner whose runs' tables can be had.
pub trait Reader: Runner {
    /// No later run may read them.
    fn take_tables(&mut self, run: &FinishedRun) -> Result<EarlierRun>;
}

/// Some iterations in a row.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stride {
    pub iterations: usize,
    /// How many may follow them.
    pub left: usize,
    /// Whether the last is given an [`Examination`].
    pub examines: bool,
}

/// What further runs show of a search's last loading.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Examination {
    /// The time of all trips once it was [tipped both ways](Equilibrium::tip_both_ways), if it had forks.
    pub tipped_ms: Option<[u64; 2]>,
    /// The columns of the [`strain_table`], if it is of a region.
    pub strains: Vec<[u64; 4]>,
}

impl Equilibrium {
    /// Iterates as a stretch, in one run that wants a single worker. The last one's [run](Self::stretch) is then no longer needed.
    /// Of the runs that its iterations name, only the last one's `plans` can be read.
    pub fn stride(&mut self, runner: &mut dyn Reader, stride: Stride) -> Result<Option<Examination>> {
        let (account, stretch) = self.order(runner, &self.stretch_name(stride), Errand::Iterate(stride))?;
        self.iterations.extend(account.iterations);
        self.iterations.last_mut().context("a stride has no iteration")?.plans.id = stretch.id;
        self.plans = account.plans;
        Ok(account.examination)
    }

    /// The name of the run for a stride from here.
    pub fn stretch_name(&self, stride: Stride) -> String {
        format!(
            "{}{:03}-to-{:03}",
            self.prefix,
            self.iterations.len() + 1,
            self.iterations.len() + stride.iterations
        )
    }

    /// The run that holds what its next stretch will read.
    pub fn stretch(&self) -> Option<&FinishedRun> {
        self.region.as_ref()?.stretch.as_ref()
    }

    /// Roughly the memory that one of its stretches takes.
    pub fn stretch_bytes(&self) -> u64 {
        let all_trips = self.region.as_ref().map_or(self.trips, |region| region.all_trips);
        LEAST_BYTES + BYTES_FOR_A_TRIP * self.trips + BYTES_FOR_A_TRIP_BEYOND * all_trips
    }

    /// As [`Self::branch`], by a stretch.
    pub fn branch_within(
        &self,
        runner: &mut dyn Reader,
        name: &str,
        changes: &crate::Changes,
    ) -> Result<Self> {
        let (mut branch, name) = (self.named_branch(name), format!("{}{name}-diversions", self.prefix));
        branch.scenario.overrides.push(super::project_key(changes)?);
        branch.hierarchy = None;
        let (account, stretch) = branch.order(runner, &name, Errand::Divert(name.clone()))?;
        branch.plans = FinishedRun { id: stretch.id, ..account.plans };
        branch.unless_cut_off()
    }

    /// Makes the further runs that show how far its last loading can be trusted. `spent` is told of each.
    pub fn examine(
        &self,
        runner: &mut dyn Reader,
        mut spent: impl FnMut(FinishedRun),
    ) -> Result<Examination> {
        let mut tipped_ms = None;
        if self.iterations.last().is_some_and(|last| last.has_forks()) {
            let tipped = self.tip_both_ways(runner)?;
            tipped_ms = Some([tipped[0].total("travel_ms")?, tipped[1].total("travel_ms")?]);
            tipped.into_iter().for_each(&mut spent);
        }
        let mut strains = Vec::new();
        if let Some(run) = self.strain(runner)? {
            let add = |row: &[u64]| strains.push([row[2], row[3], row[4], row[5]]);
            runner.take_tables(&run)?.read(&strain_table(), EarlierRun::ALL_ROWS, add);
        }
        Ok(Examination { tipped_ms, strains })
    }

    fn order(
        &mut self,
        runner: &mut dyn Reader,
        name: &str,
        errand: Errand,
    ) -> Result<(Account, FinishedRun)> {
        let order = serde_json::to_string(&serde_json::to_string(&(&*self, errand))?)?;
        let after = self.stretch().map(|run| format!("stretch.after='{}'", run.id));
        let scenario = with(&self.scenario, [format!("stretch.order={order}")].into_iter().chain(after));
        let stretch = self.run(
            runner,
            name,
            scenario,
            &Vec::from_iter(self.stretch().into_iter().chain(&self.hierarchy)),
        )?;
        let copy =
            runner.run(&format!("{name}-account"), StretchAccount::scenario(&stretch)?, &[&stretch])?;
        self.region.as_mut().context("only a region has stretches")?.stretch = Some(stretch.clone());
        Ok((StretchAccount::read(&runner.take_tables(&copy)?)?, stretch))
    }

    pub(crate) fn of_scenario(self, scenario: Scenario) -> Self {
        Self { scenario, ..self }
    }

    pub(crate) fn scenario(&self) -> &Scenario {
        &self.scenario
    }

    /// Within a stretch. After each iteration `keep_only` is told which runs are still needed.
    pub(crate) fn see_to(
        &mut self,
        runner: &mut dyn Reader,
        errand: &Errand,
        keep_only: impl Fn(&[&str]),
    ) -> Result<Account> {
        let Stride { iterations: count, left, examines } = match errand {
            Errand::Iterate(stride) => *stride,
            Errand::Divert(name) => {
                let last = self.iterations.last().context("there is no iteration to branch from")?;
                let plans = self.replan(runner, name, &last.loading, 0)?;
                return Ok(Account { iterations: Vec::new(), plans, examination: None });
            }
        };
        for later in (0..count).rev() {
            let last = self.iterate(runner, self.damping(left.saturating_add(later)))?;
            let needed = [&*last.loading.id, &last.next_plans().id, &last.plans.id];
            keep_only(&needed[..if later == 0 { 3 } else { 2 }]);
        }
        let examination = examines.then(|| self.examine(runner, drop)).transpose()?;
        let mut iterations = self.iterations.split_off(self.iterations.len() - count);
        iterations.iter_mut().take(1).flat_map(|first| &mut first.planned).for_each(|run| run.id.clear());
        Ok(Account { iterations, plans: self.plans.clone(), examination })
    }
}
