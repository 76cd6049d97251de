//! A search's last loading, driven again to count its links.

use anyhow::{Context, Result};
use tidewarp::{EarlierRun, Scenario, Time};
use tidewarp_assign::{Equilibrium, FinishedRun, Reader};
use tidewarp_traffic::link_stats_table;

use crate::runner::SideRunner;

pub struct Count<'a> {
    search: &'a Equilibrium,
    plans: &'a FinishedRun,
    pub loading: Scenario,
}

/// The vehicles that left a link in the bin that has this end.
pub struct Bin {
    pub link: u32,
    pub end: Time,
    pub volume: f64,
    pub mean_travel_ms: Time,
}

impl<'a> Count<'a> {
    pub fn of(search: &'a Equilibrium) -> Result<Self> {
        let last = search.iterations.last().context("there is no iteration to count")?;
        Ok(Self {
            search,
            plans: &last.plans,
            loading: search.judged_loading(&last.plans, last.storage_percent),
        })
    }

    /// Leaves in the folder each link's figures for the whole loading, and the waits at origins.
    pub fn keep(&self, runner: &mut SideRunner) -> Result<()> {
        let mut loading = self.loading.clone();
        loading.overrides.extend(["output.tables=[link_stats]", "output.bin=24000h"].map(String::from));
        let name = format!("{}-count", self.search.last_name());
        let id = self.search.run(runner, &name, loading, &[self.plans])?.id;
        let mut chain = runner.side.chain();
        chain.keep(&id).and_then(|()| chain.keep_only_here(&id))
    }

    /// `purpose` ends the run's name.
    pub fn read(
        &self,
        runner: &mut SideRunner,
        purpose: &str,
        bin_ms: Time,
        mut visit: impl FnMut(Bin),
    ) -> Result<()> {
        let mut loading = self.loading.clone();
        loading.overrides.extend(crate::calibration::counting_keys(bin_ms));
        let name = format!("{}-{purpose}", self.search.next_names()[0]);
        let counted = self.search.run(runner, &name, loading, &[self.plans])?;
        runner.table_of(&counted, &link_stats_table())?.read(
            &link_stats_table(),
            EarlierRun::ALL_ROWS,
            |row| {
                let &[end, _, link, volume, mean_travel_ms, ..] = row else { unreachable!() };
                visit(Bin { link: link as u32, end, volume: volume as f64, mean_travel_ms });
            },
        );
        runner.discard([&counted])
    }
}
