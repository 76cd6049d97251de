//! A chain of runs, as a search for equilibrium uses it.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tidewarp::{Chain, ChainedRun, EarlierRun, Exit, Folder, Room, Scenario, Side, Summary};
use tidewarp_assign::{CutOff, Equilibrium, FinishedRun, Iteration, Reader, Runner};
use tidewarp_import::earlier_rules;
use tidewarp_model::Table;
use tidewarp_model::hash::mix;
use tidewarp_results::hex;

use crate::Purpose;
use crate::study::OTHER_TRAFFIC;

pub struct ChainRunner<'a> {
    pub chain: Chain<'a>,
    /// Whether every run's tables are copied into the folder, and stay there.
    keeps_iterations: bool,
    /// Of the rows of every run so far, in order.
    digest: u64,
}

/// The same for one of several searches that go on side by side.
pub struct SideRunner<'r, 's, 'c, 'a> {
    pub side: &'r mut Side<'s, 'c, 'a>,
    keeps_iterations: bool,
    digests: Vec<String>,
    /// That of the runs that it has asked for, whichever command made them.
    pub cpu_s: f64,
}

/// The chain as it stands, for whoever directs its parts, or writes its outputs.
pub struct Overseer<'o, 'a> {
    pub chain: &'o mut Chain<'a>,
    keeps_iterations: bool,
    digest: &'o dyn Fn() -> u64,
}

impl Overseer<'_, '_> {
    /// Of the runs of the parts that have ended.
    pub fn digest(&self) -> String {
        hex((self.digest)())
    }

    /// As [`ChainRunner::discard`].
    pub fn discard<'r>(&mut self, runs: impl IntoIterator<Item = &'r FinishedRun>) -> Result<()> {
        self.chain.discard_all(runs.into_iter().filter(|_| !self.keeps_iterations).map(|run| &*run.id))
    }
}

impl<'a> ChainRunner<'a> {
    pub fn new(chain: Chain<'a>, keeps_iterations: bool) -> Self {
        Self { chain, keeps_iterations, digest: 0 }
    }

    pub fn digest(&self) -> String {
        hex(self.digest)
    }

    /// Runs a loading into an ordinary results folder of this name, and gives the milliseconds that its trips took.
    pub fn run_into(&mut self, name: &str, loading: Scenario, plans: &FinishedRun) -> Result<Option<u64>> {
        let run = self.chain.run_into(name, loading, &[&plans.id])?;
        self.absorb(&run.digest);
        Ok(run.totals.get("travel_ms").and_then(|total| total.as_u64()))
    }

    /// An iteration's full loading, under the rules that it was driven by, which may be an earlier build's. They are not
    /// looked for once `last_run`, the last to drive it, has finished.
    pub fn as_driven(
        &mut self,
        equilibrium: &Equilibrium,
        iteration: &Iteration,
        last_run: &str,
    ) -> Result<Scenario> {
        let (mut full, Iteration { plans, loading, storage_percent, .. }) =
            (equilibrium.full_loading(iteration), iteration);
        if !self.chain.has_finished(last_run)
            && self.chain.is_another_builds(&loading.id)
            && !earlier_rules(&full).is_empty()
        {
            let scenario = equilibrium.judged_loading(plans, *storage_percent);
            let rules = self.chain.rules_giving(outcome(iteration), scenario, &[&plans.id])?;
            full.overrides.extend(rules.ok_or_else(|| Exit::Stopped.because(OTHER_TRAFFIC))?);
        }
        Ok(full)
    }

    /// Lets go of runs that no later one reads.
    pub fn discard<'r>(&mut self, runs: impl IntoIterator<Item = &'r FinishedRun>) -> Result<()> {
        self.oversee(|overseer| overseer.discard(runs))
    }

    /// As [`Chain::side_by_side`]. The digest takes their runs in the items' order.
    pub fn side_by_side<T: Send, R: Send>(
        &mut self,
        items: &mut [T],
        work: impl Fn(&mut SideRunner, &mut T) -> Result<R> + Sync,
    ) -> Result<Vec<R>> {
        let keeps_iterations = self.keeps_iterations;
        let done = self.chain.side_by_side(items, |side, item| {
            SideRunner::with_digests(side, keeps_iterations, |runner| work(runner, item))
        })?;
        done.iter().flat_map(|(digests, _)| digests).for_each(|digest| self.absorb(digest));
        Ok(done.into_iter().map(|(_, answer)| answer).collect())
    }

    /// As [`Chain::as_they_come`]. The digest takes the runs in the order of their places, whenever they end.
    pub fn as_they_come<P: Ord + Clone + Send, T: Send, R: Send>(
        &mut self,
        work: impl Fn(&mut SideRunner, T) -> Result<R> + Sync,
        mut direct: impl FnMut(&mut Overseer<'_, 'a>, Vec<(P, R)>, &mut Room<P, T>) -> Result<()>,
    ) -> Result<()> {
        let (keeps_iterations, before, mut by_place) = (self.keeps_iterations, self.digest, BTreeMap::new());
        let digest = |by_place: &BTreeMap<P, Vec<String>>| {
            by_place.values().flatten().fold(before, |so_far, digest| then(so_far, digest))
        };
        let outcome = self.chain.as_they_come(
            |side, task| SideRunner::with_digests(side, keeps_iterations, |runner| work(runner, task)),
            |chain, done, room| {
                let mut answers = Vec::new();
                for (place, (digests, answer)) in done {
                    by_place.insert(P::clone(&place), digests);
                    answers.push((place, answer));
                }
                direct(
                    &mut Overseer { chain, keeps_iterations, digest: &|| digest(&by_place) },
                    answers,
                    room,
                )
            },
        );
        self.digest = digest(&by_place);
        outcome
    }

    pub fn oversee<R>(&mut self, work: impl FnOnce(&mut Overseer<'_, 'a>) -> R) -> R {
        let (keeps_iterations, digest) = (self.keeps_iterations, self.digest);
        work(&mut Overseer { chain: &mut self.chain, keeps_iterations, digest: &|| digest })
    }

    /// Leaves the folder free for another try, if the error shows that the input was bad.
    pub fn fail_at_start(self, mut error: anyhow::Error) -> Result<()> {
        if format!("{error:#}").contains("no room: the request has") {
            error = Exit::BadInput.because(format!(
                "{error:#}. If the cluster does not have the study's last runs, their tables travel with each run. \
                 Make the study again on this cluster, and go on from that"
            ));
        }
        if error.is::<CutOff>() || self.chain.was_refused(&error) {
            return self.chain.abandon().and(Err(Exit::BadInput.mark()(error)));
        }
        Err(error)
    }

    fn absorb(&mut self, digest: &str) {
        self.digest = then(self.digest, digest);
    }
}

impl SideRunner<'_, '_, '_, '_> {
    /// Gives the digests of the runs that some work asks for, with its answer.
    fn with_digests<R>(
        side: &mut Side,
        keeps_iterations: bool,
        work: impl FnOnce(&mut SideRunner) -> Result<R>,
    ) -> Result<(Vec<String>, R)> {
        let mut runner = SideRunner { side, keeps_iterations, digests: Vec::new(), cpu_s: 0.0 };
        work(&mut runner).map(|answer| (runner.digests, answer))
    }

    /// Lets these stand in the digest for the runs so far, where other runs could have come to the same.
    pub fn count_as(&mut self, digests: impl Iterator<Item = String>) {
        self.digests = digests.collect();
    }

    /// As [`ChainRunner::run_into`].
    pub fn run_into(&mut self, name: &str, loading: Scenario, plans: &FinishedRun) -> Result<()> {
        self.digests.push(self.side.run_into(name, loading, &[&plans.id])?.digest);
        Ok(())
    }

    /// As [`ChainRunner::discard`].
    pub fn discard<'r>(&mut self, runs: impl IntoIterator<Item = &'r FinishedRun>) -> Result<()> {
        self.side.chain().discard_all(runs.into_iter().filter(|_| !self.keeps_iterations).map(|run| &*run.id))
    }

    pub fn discard_iteration(&mut self, iteration: &Iteration, next: &Iteration) -> Result<()> {
        self.discard(iteration.spent_after(next))
    }
}

/// What a plain loading of an iteration's routes must give. Its rows are others if the iteration's own had choice.
pub fn outcome(iteration: &Iteration) -> impl Fn(&Summary) -> bool {
    move |again| {
        let FinishedRun { digest, totals, .. } = &iteration.loading;
        (iteration.had_choice() || again.digest == *digest)
            && again.model.iter().all(|(name, total)| totals.get(name).copied() == total.as_u64())
    }
}

fn then(so_far: u64, digest: &str) -> u64 {
    digest.bytes().fold(so_far, |hash, byte| mix(hash ^ u64::from(byte)))
}

pub fn digest_of_runs(folder: &Folder) -> Result<String> {
    Ok(hex(Chain::runs_in(folder)?.iter().fold(0, |so_far, run| then(so_far, &run.digest))))
}

/// Refuses the record of a finished study or comparison, which claims this digest, unless it is the folder's own.
pub fn check_own(folder: &Folder, name: &str, digest: &str) -> Result<()> {
    // Earlier builds listed no checksums, and the index may be lost.
    if folder.check_as_written(name.as_ref(), &folder.read(name)?.unwrap_or_default())? {
        return Ok(());
    }
    let (told, path) = (Chain::digests_in(folder)?, folder.path().display());
    // Release 0.7 noted no digest, and in a region its digest is not that of the runs.
    let has_regions = || anyhow::Ok(Chain::names_in(folder)?.iter().any(|name| name.ends_with("-cordon")));
    let is_own = told.iter().any(|it| it == digest)
        || digest_of_runs(folder)? == digest
        || told.is_empty() && has_regions()? && is_of_its_study(folder, name)?;
    ensure!(is_own, "in {path}, {name} describes other runs; `tidewarp resume {path}` mends it");
    Ok(())
}

/// Whether the record of a comparison or a ranking names the study that its chain goes on from.
fn is_of_its_study(folder: &Folder, name: &str) -> Result<bool> {
    let terms = match Chain::purpose_in(folder)? {
        Purpose::Comparison(comparison) => comparison.terms,
        Purpose::Ranking(ranking) => ranking.terms,
        Purpose::Study(_) | Purpose::Calibration(_) => return Ok(false),
    };
    Ok(folder.read_json::<serde_json::Value>(name)?.is_some_and(|it| it["study"] == *terms.study.digest))
}

impl Runner for ChainRunner<'_> {
    fn has_finished(&self, name: &str) -> bool {
        self.chain.has_finished(name)
    }

    /// Only a study goes on from such runs. Other work starts again.
    fn is_inherited(&self, name: &str) -> bool {
        self.chain.is_inherited(name)
    }

    fn run(&mut self, name: &str, scenario: Scenario, inputs: &[&FinishedRun]) -> Result<FinishedRun> {
        let run = self.chain.run(name, scenario, &ids(inputs))?;
        if self.keeps_iterations {
            self.chain.keep(&run.id)?;
        }
        self.absorb(&run.digest);
        Ok(finished(run))
    }
}

impl Runner for SideRunner<'_, '_, '_, '_> {
    fn has_finished(&self, name: &str) -> bool {
        self.side.chain().has_finished(name)
    }

    fn run(&mut self, name: &str, scenario: Scenario, inputs: &[&FinishedRun]) -> Result<FinishedRun> {
        let run = self.side.run(name, scenario, &ids(inputs))?;
        if self.keeps_iterations {
            self.side.chain().keep(&run.id)?;
        }
        self.digests.push(run.digest.clone());
        self.cpu_s += run.cpu_s;
        Ok(finished(run))
    }
}

impl Reader for SideRunner<'_, '_, '_, '_> {
    fn table_of(&mut self, run: &FinishedRun, table: &Table) -> Result<EarlierRun> {
        let excerpt = self.side.excerpt(&run.id, table)?;
        self.digests.push(excerpt.digest);
        self.side.chain().fetch(&excerpt.id)
    }
}

fn ids<'r>(runs: &[&'r FinishedRun]) -> Vec<&'r str> {
    runs.iter().map(|run| run.id.as_str()).collect()
}

fn finished(run: ChainedRun) -> FinishedRun {
    let totals = run.totals.into_iter().filter_map(|(name, total)| Some((name, total.as_u64()?))).collect();
    FinishedRun { id: run.id, digest: run.digest, totals }
}
