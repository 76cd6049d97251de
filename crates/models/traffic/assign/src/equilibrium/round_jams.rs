//! On the way out of gridlock, a large study drives only the trips that come near its [jams](crate::jams), since storage matters
//! to no others. It then puts them back, and goes on with all.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::{Equilibrium, Runner, with};
use crate::iteration::{FinishedRun, Iteration};

/// With more of the links to drive, an iteration of the trips near jams would save too little to pay for its estimates.
const MOST_LINKS_PERCENT: u64 = 50;

/// What a study has set aside meanwhile.
#[derive(Clone, Serialize, Deserialize)]
pub struct Aside {
    /// The run that took those trips out.
    pub jams: FinishedRun,
    all_plans: FinishedRun,
    /// The last loading of all trips. Beyond the jams, routes are timed with its delays too.
    background: FinishedRun,
    /// The time that its trips took, and that the router took them to.
    background_ms: [u64; 2],
}

impl Aside {
    fn runs(&self) -> [&FinishedRun; 3] {
        [&self.jams, &self.all_plans, &self.background]
    }

    /// Those that [`Self::key`] names.
    pub fn region(&self) -> [&FinishedRun; 2] {
        [&self.jams, &self.background]
    }

    /// For a replanning or an admission.
    pub fn key(&self) -> String {
        format!("region={{cordon='{}',background='{}'}}", self.jams.id, self.background.id)
    }

    /// An iteration of the trips near the jams, as an estimate for all.
    pub fn for_all(&self, own: Iteration) -> Result<Iteration> {
        let (expected_ms, [driven_ms, timed_ms]) =
            (own.expected_ms + self.jams.total("others_ms")?, self.background_ms.map(u128::from));
        let excess_ms = own.expected_ms as f64 * own.gap / (1.0 + own.gap);
        Ok(Iteration {
            unfinished: self.jams.total("trips")? - own.loading.total("trips_finished")?,
            travel_ms: (u128::from(expected_ms) * driven_ms / timed_ms.max(1)) as u64,
            expected_ms,
            gap: excess_ms / (expected_ms as f64 - excess_ms).max(1.0),
            trips_near_jams: Some(self.jams.total("trips")?),
            ..own
        })
    }
}

impl Equilibrium {
    /// The runs that its last iteration has made needless.
    pub fn spent(&self) -> Vec<&FinishedRun> {
        let Some((last, earlier)) = self.iterations.split_last() else { return Vec::new() };
        let mut runs = Vec::from_iter(earlier.last().into_iter().flat_map(|it| it.spent_after(last)));
        runs.extend(last.locked.iter().chain(&last.jams));
        // Those since the last that drove all trips have read it, and the first of them has taken theirs out.
        if let Some([whole, first, ..]) =
            earlier.iter().rposition(Iteration::drove_all).map(|at| &earlier[at..])
        {
            runs.extend([&whole.loading, whole.next_plans()].into_iter().chain(&first.jams));
        }
        runs.retain(|run| self.aside.iter().all(|aside| !aside.runs().contains(run)));
        runs
    }

    /// Makes its plans those of the trips near the jams, or of all, before the loading of this name. Gives the run that looked
    /// for jams, if one did.
    pub(super) fn choose_trips(
        &mut self,
        runner: &mut dyn Runner,
        keeps_to_jams: bool,
        loading: &str,
    ) -> Result<Option<FinishedRun>> {
        let name = |run: &str| format!("{}{:03}-{run}", self.prefix, self.iterations.len() + 1);
        match &self.aside {
            Some(aside) if !keeps_to_jams => {
                let key = format!("cordon={{plans='{}',put_back='{}'}}", aside.all_plans.id, self.plans.id);
                let inputs = [&aside.all_plans, &self.plans];
                self.plans = runner.run(&name("all-plans"), with(&self.scenario, [key]), &inputs)?;
                self.aside = None;
                Ok(None)
            }
            None if keeps_to_jams && !runner.went_without(&name("jams"), loading) => {
                let last = self.iterations.last().context("there is no loading to find jams in")?;
                let key = format!("jams={{plans='{}',loading='{}'}}", self.plans.id, last.loading.id);
                let jams =
                    runner.run(&name("jams"), with(&self.scenario, [key]), &[&self.plans, &last.loading])?;
                let (links, other_links) = (jams.total("links")?, jams.total("other_links")?);
                if (1..(links + other_links) * MOST_LINKS_PERCENT / 100).contains(&links) {
                    self.aside = Some(Aside {
                        all_plans: std::mem::replace(&mut self.plans, jams.clone()),
                        jams: jams.clone(),
                        background: last.loading.clone(),
                        background_ms: [last.travel_ms, last.expected_ms],
                    });
                }
                Ok(Some(jams))
            }
            _ => Ok(None),
        }
    }
}
