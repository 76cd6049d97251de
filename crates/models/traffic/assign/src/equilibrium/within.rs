//! A search that goes on within a [region](crate::region), and comes out of it again.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use tidewarp_model::Scenario;

use super::{Equilibrium, Runner, project_key, with};
use crate::changes::Changes;
use crate::iteration::FinishedRun;

#[derive(Clone)]
pub struct RegionRuns {
    cordon: FinishedRun,
    background: FinishedRun,
    /// Those of the whole network.
    pub all_trips: u64,
}

impl Equilibrium {
    /// Goes on with only the trips that come within some time of these changes, or that they could attract. `pilot` has none, or
    /// the plans that an earlier region came to without the changes and with them. The links that those strain are then taken in.
    pub fn within(
        &self,
        runner: &mut dyn Runner,
        name: &str,
        changes: &Changes,
        reach_ms: u32,
        pilot: &[FinishedRun],
    ) -> Result<Self> {
        let background = self.iterations.last().context("there is no loading to replay")?.loading.clone();
        let around =
            Vec::from_iter(BTreeSet::from_iter(changes.values().flat_map(|link| [link.from, link.to])));
        let (plans, loading, prefix) = (&self.plans.id, &background.id, format!("{}{name}-", self.prefix));
        let tried = String::from_iter(
            ["without", "with"].iter().zip(pilot).map(|(key, run)| format!(",{key}='{}'", run.id)),
        );
        let keys = format!(
            "cordon={{plans='{plans}',loading='{loading}',around='{around:?}',reach_ms={reach_ms}{tried}}}"
        );
        let inputs = Vec::from_iter([&self.plans, &background].into_iter().chain(pilot));
        let scenario = with(&self.scenario, [project_key(changes)?, keys]);
        let cordon = runner.run(&format!("{prefix}cordon"), scenario, &inputs)?;
        Ok(Self {
            scenario: with(
                &self.scenario,
                [format!("region={{cordon='{}',background='{loading}'}}", cordon.id)],
            ),
            prefix,
            trips: cordon.total("trips")?,
            plans: cordon.clone(),
            region: Some(RegionRuns { cordon, background, all_trips: self.trips }),
            ..self.clone()
        })
    }

    /// The trips that it drives.
    pub fn trips(&self) -> u64 {
        self.trips
    }

    /// The run that drew its region, if it has one.
    pub fn cordon(&self) -> Option<&FinishedRun> {
        self.region.as_ref().map(|region| &region.cordon)
    }

    /// Puts its last routes back among those of the search that it was taken out of, and drives them all once.
    pub fn put_back(&self, runner: &mut dyn Runner, whole: &Self) -> Result<Self> {
        let (own, all) = (&self.iterations.last().context("there are no routes")?.plans, &whole.plans);
        let (mut scenario, prefix) =
            (self.scenario.clone(), format!("{}{:03}-whole-", self.prefix, self.iterations.len()));
        scenario.overrides.retain(|key| !key.starts_with("region="));
        let joining = with(&scenario, [format!("cordon={{plans='{}',put_back='{}'}}", all.id, own.id)]);
        let plans = runner.run(&format!("{prefix}plans"), joining, &[all, own])?;
        let mut search = Self { scenario, prefix, plans, outset: self.outset, ..whole.clone() };
        search.iterate(runner, search.damping(0))?;
        Ok(search)
    }

    /// Makes one of its runs. In a region they all read two more.
    pub fn run(
        &self,
        runner: &mut dyn Runner,
        name: &str,
        scenario: Scenario,
        inputs: &[&FinishedRun],
    ) -> Result<FinishedRun> {
        let of_region = self.region.iter().flat_map(|region| [&region.cordon, &region.background]);
        let all = inputs.iter().copied().chain(of_region.filter(|run| !inputs.contains(run)));
        runner.run(name, scenario, &Vec::from_iter(all))
    }
}
