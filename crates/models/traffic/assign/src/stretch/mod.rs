//! A stretch: several iterations of a [region](crate::region)'s search, as one run on one core. `journal/stretches.md` has the trials.
//!
//! Its inner runs are those that the search would otherwise submit, and give the same rows. They share one graph and one copy
//! of the replayed delays, pass their tables on in memory, and lay out only the tiles that the region's trips come to.
//! That shortcut, and the kernel, are left out under `verify` and `--sequential`.

mod bytes_table;
mod inner;
mod on_kernel;
mod store;

use std::sync::{Arc, OnceLock};

use anyhow::Context as _;
use serde::{Deserialize, Serialize};
use tidewarp_model::{Context, EarlierRun, LpSet, Model, ModelSpec, Scenario, ScenarioError, Table, Time};
use tidewarp_traffic::Settings;

use self::bytes_table::{bytes_table, emit_bytes, read_bytes};
use self::inner::InnerRunner;
use self::store::{Rows, Store, Tables};
use crate::equilibrium::{Equilibrium, Examination, Stride};
use crate::iteration::{FinishedRun, Iteration};
use crate::loading::is_study_run;
use crate::plans::{Plans, planning_spec};
use crate::roads::{BaseNetwork, Roads};

/// The tables that follow the plans: the inner runs that the next stretch reads, and an [`Account`].
const KEPT: &str = "kept";
const ACCOUNT: &str = "account";

/// What it did. It names no run outside the stretch, so that its rows are the same in every folder.
#[derive(Serialize, Deserialize)]
pub(crate) struct Account {
    pub iterations: Vec<Iteration>,
    /// The bits of their gaps, since JSON may change a float's last digit.
    pub gaps: Vec<u64>,
    /// What the next loading will drive. If those leave trips with no way, there are no iterations.
    pub plans: FinishedRun,
    pub examination: Option<Examination>,
}

impl Account {
    pub fn table() -> Table {
        bytes_table(ACCOUNT)
    }

    pub fn read(run: &EarlierRun) -> serde_json::Result<Self> {
        serde_json::from_slice(&read_bytes(run, ACCOUNT))
    }
}

/// The model for a traffic scenario that has `stretch`. Any run can read its plans, which are the routes as they were last driven.
pub struct Stretch<N> {
    roads: Roads<N>,
    search: Equilibrium,
    stride: Stride,
    /// The stretch before it.
    after: Option<EarlierRun>,
    takes_shortcuts: bool,
    /// Whichever tile is built first does the work. It follows from the inputs alone, so it is no state.
    done: OnceLock<Result<Done, String>>,
}

struct Done {
    plans: Tables,
    kept: Vec<u8>,
    account: Vec<u8>,
}

impl<N: BaseNetwork> Model for Stretch<N> {
    const NAME: &'static str = "traffic";

    type State = ();
    type Event = ();
    type Cell = ();
    type Item = ();
    type TileConstants = ();

    fn accepts(scenario: &Scenario) -> bool {
        is_study_run::<N>(scenario, "stretch")
    }

    fn version(scenario: &Scenario) -> Result<u32, ScenarioError> {
        tidewarp_traffic::Edition::number_for(scenario)
    }

    fn from_scenario(scenario: &Scenario) -> Result<Self, ScenarioError> {
        let mut own = scenario.clone();
        own.overrides.retain(|key| !key.starts_with("stretch."));
        scenario.read(|root| {
            let (roads, keys) = (Roads::read(root, &Settings::read(root)?)?, root.get("stretch"));
            let (search, stride): (Equilibrium, _) =
                serde_json::from_str(&keys.get("order").text()?).map_err(|error| keys.error(error))?;
            let after = keys.get("after").optional().map(|name| name.earlier_run()).transpose()?;
            Ok(Self {
                roads,
                search: search.of_scenario(own),
                stride,
                after,
                takes_shortcuts: false,
                done: OnceLock::new(),
            })
        })
    }

    fn spec(&self) -> ModelSpec {
        let mut spec = planning_spec(self.roads.intersections(), 1);
        spec.tables.extend([KEPT, ACCOUNT].map(bytes_table));
        spec
    }

    fn allow_shortcuts(&mut self) {
        self.takes_shortcuts = true;
    }

    fn constants(&self, _: &LpSet) {
        tidewarp_model::declare_long_work();
        self.done();
    }

    fn start(&self, _: &mut Context<Self>) {}

    fn handle(&self, _: &mut Context<Self>, (): &()) {}

    fn close(&self, lp: &mut Context<Self>, _: &[(Time, ())]) {
        let Done { plans, kept, account } = match self.done() {
            Ok(done) => done,
            Err(reason) => return lp.fail(reason),
        };
        for (table, rows) in plans.iter().enumerate() {
            rows.numbers_of(lp.id())
                .iter()
                .for_each(|&number| lp.emit(table, &rows.row(number as usize)[2..]));
        }
        if lp.id() == 0 {
            emit_bytes(lp, plans.len(), kept);
            emit_bytes(lp, plans.len() + 1, account);
        }
    }
}

impl<N: BaseNetwork> Stretch<N> {
    fn done(&self) -> &Result<Done, String> {
        self.done.get_or_init(|| self.carry_out().map_err(|error| format!("{error:#}")))
    }

    fn carry_out(&self) -> anyhow::Result<Done> {
        let outside = self.search.scenario().earlier_runs.0.clone().context("there are no earlier runs")?;
        let store = Arc::new(Store::new(outside));
        if let Some(before) = &self.after {
            let runs: Vec<(String, Tables)> = postcard::from_bytes(&read_bytes(before, KEPT))?;
            runs.into_iter().for_each(|(run, tables)| store.add(run, tables));
        }
        let mut search = self.search.clone();
        let mut runner = InnerRunner::new(store.clone(), &self.roads, self.takes_shortcuts);
        let account = search.see_to(&mut runner, self.stride, |needed| store.keep_only(needed))?;

        let tables_of = |run: &FinishedRun| store.tables_of(&run.id).context("an inner run is gone");
        let last = account.iterations.last();
        let next = last.into_iter().flat_map(|last| [&last.loading, &account.plans]);
        let kept = next.map(|run| Ok((&run.id, tables_of(run)?))).collect::<anyhow::Result<Vec<_>>>()?;
        let (kept, driven) =
            (postcard::to_stdvec(&kept)?, tables_of(last.map_or(&account.plans, |it| &it.plans))?);
        drop(runner);
        store.keep_only(&[]);
        let mut plans: Vec<Rows> = Arc::into_inner(driven).context("an inner run is still being read")?;
        plans.truncate(Plans::tables().len());
        Ok(Done { plans: plans.into(), kept, account: serde_json::to_vec(&account)? })
    }
}
