//! Carries out the runs within a stretch, one after another.

use std::marker::PhantomData;
use std::sync::Arc;

use anyhow::{Result, bail};
use fixedbitset::FixedBitSet;
use tidewarp_model::{EarlierRun, EarlierRuns, LpSet, Model, ModelSpec, Scenario, Table};
use tidewarp_rows::{RowDigest, digest_without_asides};
use tidewarp_sequential::{Oracle, Sequential};

use super::on_kernel;
use super::store::{Rows, Store};
use crate::plans::Plans;
use crate::roads::{BaseNetwork, Roads};
use crate::{Admission, ChoosingLoading, FinishedRun, Reader, Replanning, Runner, Strain};

/// Each of its runs has its name for an id.
pub struct InnerRunner<N> {
    store: Arc<Store>,
    /// Otherwise every run is on the sequential engine, and no tile is dormant.
    takes_shortcuts: bool,
    /// The intersections at which a loading may do anything before a vehicle has come. `None` for all.
    starters: Option<FixedBitSet>,
    network: PhantomData<N>,
}

impl<N: BaseNetwork> InnerRunner<N> {
    pub fn new(store: Arc<Store>, roads: &Roads<N>, takes_shortcuts: bool) -> Self {
        // Rules change by the clock, wherever they are.
        let region = roads.region.as_ref().filter(|_| takes_shortcuts && roads.rulebook().is_none());
        let starters = region.map(|region| {
            let mut starters = FixedBitSet::with_capacity(roads.intersections() as usize);
            region
                .cordon
                .read(&Plans::tables()[0], EarlierRun::ALL_ROWS, |row| starters.insert(row[1] as usize));
            // Any intersection with an exit into the region may be a fork, and so have a row.
            let inside = Vec::from_iter((0..roads.intersections()).filter(|&at| !region.excludes(at)));
            for some in inside.chunks(1 << 12) {
                starters.extend(roads.links(&LpSet::new(some.into())).iter().map(|link| link.from as usize));
            }
            starters
        });
        Self { store, takes_shortcuts, starters, network: PhantomData }
    }

    fn is_dormant(&self, lps: &LpSet) -> bool {
        self.starters.as_ref().is_some_and(|starters| lps.iter().all(|lp| !starters.contains(lp as usize)))
    }

    /// It lays out the whole network, unless it works `only_at_origins`.
    fn plan<M: Model>(&self, name: &str, scenario: &Scenario, only_at_origins: bool) -> Result<FinishedRun> {
        let model = M::from_scenario(scenario)?;
        let mut run = Oracle::with_dormant_tiles(&model, |lps| only_at_origins && self.is_dormant(lps))?;
        while run.advance(u64::MAX)? {}
        let rows = run.rows().iter_mut().map(std::mem::take).collect();
        Ok(self.keep(name, model.spec(), (run.outcome().totals.clone(), rows)))
    }

    fn load(&self, name: &str, scenario: &Scenario) -> Result<FinishedRun> {
        if !self.takes_shortcuts {
            return self.plan::<ChoosingLoading<N>>(name, scenario, false);
        }
        let model = ChoosingLoading::<N>::from_scenario(scenario)?;
        Ok(self.keep(name, model.spec(), on_kernel::run(model, |lps| self.is_dormant(lps))?))
    }

    fn keep(&self, name: &str, spec: ModelSpec, (totals, rows): (Vec<u64>, Vec<Vec<u64>>)) -> FinishedRun {
        let totals = spec.totals.into_iter().map(|total| total.name).zip(totals).collect();
        let tables = Vec::from_iter(
            spec.tables.iter().zip(rows).map(|(table, words)| Rows::new(table.clone(), words)),
        );
        let digests = Vec::from_iter(tables.iter().map(|it| RowDigest::of_rows(it.table.width(), &it.words)));
        self.store.add(name.into(), tables.into());
        let digest = format!("{:016x}", digest_without_asides(&spec.tables, &digests));
        FinishedRun { id: name.into(), digest, totals }
    }
}

impl<N: BaseNetwork> Runner for InnerRunner<N> {
    fn run(&mut self, name: &str, scenario: Scenario, _: &[&FinishedRun]) -> Result<FinishedRun> {
        let scenario = &Scenario { earlier_runs: EarlierRuns(Some(self.store.clone())), ..scenario };
        if Strain::<N>::accepts(scenario) {
            self.plan::<Strain<N>>(name, scenario, false)
        } else if Replanning::<N>::accepts(scenario) {
            // Trips that share a tree are heard at their destination.
            let has_trees = scenario.root()?.get("replanning").get("has_trees").or(false).flag()?;
            self.plan::<Replanning<N>>(name, scenario, !has_trees)
        } else if Admission::<N>::accepts(scenario) {
            self.plan::<Admission<N>>(name, scenario, false)
        } else if ChoosingLoading::<N>::accepts(scenario) {
            self.load(name, scenario)
        } else {
            bail!("{name} is no run of an iteration")
        }
    }

    fn has_finished(&self, _: &str) -> bool {
        false
    }
}

impl<N: BaseNetwork> Reader for InnerRunner<N> {
    fn table_of(&mut self, run: &FinishedRun, _: &Table) -> Result<EarlierRun> {
        Ok(EarlierRuns(Some(self.store.clone())).named(&run.id))
    }
}
