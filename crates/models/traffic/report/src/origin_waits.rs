//! Sums `origin_waits`: the time for which trips stood off the road, by the link that they waited for.
//!
//! No other table shows these waits. So a run that did not write this one is driven again, if that is quick.

use std::collections::HashMap;
use std::sync::atomic::Ordering;

use anyhow::Result;
use arrow_array::RecordBatch;
use arrow_array::types::UInt32Type;
use parking_lot::Mutex;
use tidewarp_assign::{BaseNetwork, Loading};
use tidewarp_import::{Imported, earlier_rules};
use tidewarp_model::{LpId, Model, Scenario};
use tidewarp_results::{State, Summary, hex};
use tidewarp_sequential::{Oracle, Sequential};
use tidewarp_traffic::{City, Traffic};
use tidewarp_web::report::INTERRUPTED;

use crate::parts::column;
use crate::roads::Roads;

/// Half a minute's work at most.
const MOST_REPLAYED_EVENTS: u64 = 50_000_000;
/// Each takes about 500 bytes, however few the events are, on a machine that may only have sent the run to a cluster.
const MOST_REPLAYED_LPS: u32 = 1_000_000;
const EVENTS_AT_A_TIME: u64 = 100_000;

/// By origin and exit.
#[derive(Default)]
pub struct OriginWaits(Mutex<HashMap<(LpId, u32), u64>>);

impl OriginWaits {
    pub const TABLE: &str = "origin_waits";
    pub const COLUMNS: &[&str] = &["lp", "exit", "wait_ms"];

    pub fn add(&self, batch: &RecordBatch) -> Result<()> {
        let numbers = |name| column::<UInt32Type>(batch, name);
        let mut sums = self.0.lock();
        for ((&origin, &exit), &wait_ms) in
            numbers("lp")?.iter().zip(numbers("exit")?).zip(numbers("wait_ms")?)
        {
            *sums.entry((origin, exit)).or_default() += u64::from(wait_ms);
        }
        Ok(())
    }

    /// `None` after Ctrl-C, or if the run is too large or does not come out the same, as when it was stopped.
    pub fn replayed(scenario: &Scenario, lps: u32, summary: &Summary) -> Option<Self> {
        let replay = |rules: Option<String>| {
            let mut scenario = scenario.clone();
            scenario.overrides.extend(rules.into_iter().chain(["output.delays=true".into()]));
            Self::replayed_on::<City>(&scenario, summary)
                .or_else(|| Self::replayed_on::<Imported>(&scenario, summary))
        };
        let is_small = summary.events_committed <= MOST_REPLAYED_EVENTS && lps <= MOST_REPLAYED_LPS;
        let mut editions = [None].into_iter().chain(earlier_rules(scenario).into_iter().map(Some));
        (summary.state == State::Finished && is_small).then(|| editions.find_map(replay))?
    }

    fn replayed_on<N: BaseNetwork>(scenario: &Scenario, summary: &Summary) -> Option<Self> {
        if Loading::<N>::accepts(scenario) {
            Self::replayed_by::<Loading<N>>(scenario, summary)
        } else {
            Self::replayed_by::<Traffic<N>>(scenario, summary)
        }
    }

    fn replayed_by<M: Model>(scenario: &Scenario, summary: &Summary) -> Option<Self> {
        let model = M::accepts(scenario).then(|| M::from_scenario(scenario))?.ok()?;
        let table = model.spec().tables.iter().position(|table| table.name == Self::TABLE)?;
        let (mut run, mut sums, mut goes_on) = (Oracle::new(&model).ok()?, HashMap::new(), true);
        while goes_on {
            if INTERRUPTED.load(Ordering::Relaxed) {
                return None;
            }
            goes_on = run.advance(EVENTS_AT_A_TIME).ok()?;
            for &[_, origin, exit, wait_ms] in run.rows()[table].as_chunks().0 {
                *sums.entry((origin as LpId, exit as u32)).or_default() += wait_ms;
            }
            run.rows().iter_mut().for_each(Vec::clear);
        }
        (hex(run.outcome().event_digest) == summary.event_digest).then(|| Self(sums.into()))
    }

    /// From milliseconds of simulated vehicles, by link.
    pub fn of_links(waits: &HashMap<u32, u64>, roads: &Roads) -> Self {
        let sums =
            roads.links().filter_map(|link| Some(((link.from, link.exit.into()), *waits.get(&link.id)?)));
        Self(Mutex::new(sums.collect()))
    }

    /// In milliseconds of real vehicles.
    pub fn by_link(&self, roads: &Roads) -> HashMap<u32, u64> {
        let sums = self.0.lock();
        if sums.is_empty() {
            return HashMap::new();
        }
        let waited =
            |from, exit: u16| Some((*sums.get(&(from, exit.into()))? as f64 * roads.expansion()) as u64);
        roads.links().filter_map(|link| Some((link.id, waited(link.from, link.exit)?))).collect()
    }
}
