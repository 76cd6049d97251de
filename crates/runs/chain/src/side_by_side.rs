//! Parts of a chain that do not depend on each other, and so can go on at once.

use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use tidewarp_model::Scenario;
use tidewarp_results::Writer;
use tidewarp_run::CORES;
use tidewarp_run::models::AnyModel;
use tidewarp_run::request::Engine;

use crate::results_folder::run_into;
use crate::{Chain, ChainedRun, running};

/// A run of fewer events is over before workers could share it out. With them, that is about 200,000 trips.
const FEWEST_EVENTS_FOR_WORKERS: u64 = 6_000_000;
/// With more threads than cores, the last few parts do not leave cores idle.
const THREADS_FOR_A_CORE: usize = 2;
/// With more, workers would gain more on the loadings than they lose to each other.
const CORES_FOR_A_PART: usize = 8;
/// The memory that a run in this process is allowed for, with its inputs and its tables.
const BYTES_FOR_AN_EVENT: u64 = 30;
/// A cluster's queue gives each of the runs that wait a few machines of its own.
const RUNS_SUBMITTED: u32 = 32;

/// The most runs of one core each that are submitted together. The queue starts one for each core of the cluster.
const SOLO_RUNS_SUBMITTED: u64 = 400;

/// What each of the runs that go on side by side is given.
#[derive(Clone, Copy, PartialEq)]
pub enum Share {
    /// As many workers as can be had.
    Even,
    /// One core and about so much memory, for a run that can use no more. It may work for minutes without an event. It is a
    /// worker's on a cluster, and otherwise a thread of this process.
    OneCore { bytes: u64 },
}

/// One part's way to the chain.
pub struct Side<'s, 'c, 'a> {
    chain: &'s Mutex<&'c mut Chain<'a>>,
    /// The first of any part's.
    error: &'s OnceLock<anyhow::Error>,
    ids: Vec<String>,
    share: Share,
}

fn is_small(model: &dyn AnyModel) -> bool {
    model.expected_events().is_some_and(|events| events < FEWEST_EVENTS_FOR_WORKERS)
}

/// How many runs of such a model this process carries out at once.
fn threads_for(model: &dyn AnyModel) -> usize {
    let in_memory = |events: u64| tidewarp_process::machine_bytes() / 2 / (BYTES_FOR_AN_EVENT * events);
    match is_small(model) {
        true => THREADS_FOR_A_CORE * *CORES,
        false => model.expected_events().map_or(1, |events| (in_memory(events) as usize).clamp(1, *CORES)),
    }
}

/// Whether a chain of so many parts ends sooner in this process, where searches use the spare cores, than on workers.
pub fn needs_no_workers(model: &dyn AnyModel, parts: usize) -> bool {
    let threads = threads_for(model);
    is_small(model)
        || parts > 1 && *CORES <= if threads < parts { 2 * threads } else { CORES_FOR_A_PART * parts }
}

impl<'c, 'a> Side<'_, 'c, 'a> {
    /// As [`Chain::run`].
    pub fn run(&mut self, name: &str, scenario: Scenario, inputs: &[&str]) -> anyhow::Result<ChainedRun> {
        anyhow::ensure!(self.error.get().is_none(), "another part of the chain has stopped");
        let run = running::run(self.chain, name, &scenario, inputs, Some(self.share))?;
        self.ids.push(run.id.clone());
        Ok(run)
    }

    /// As [`Chain::run_into`].
    pub fn run_into(
        &mut self,
        name: &str,
        scenario: Scenario,
        inputs: &[&str],
    ) -> anyhow::Result<ChainedRun> {
        let run = run_into(self.chain, name, scenario, inputs)?;
        self.ids.push(run.id.clone());
        Ok(run)
    }

    /// For anything else. The other parts cannot begin or end a run while this is held.
    pub fn chain(&self) -> MutexGuard<'_, &'c mut Chain<'a>> {
        self.chain.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Chain<'_> {
    /// Does the work for each item, and records their runs in the items' order. Runs in this process go on several
    /// threads, and those on a cluster are submitted together. Runs on local workers follow each other.
    pub fn side_by_side<T: Send, R: Send>(
        &mut self,
        items: &mut [T],
        work: impl Fn(&mut Side, &mut T) -> anyhow::Result<R> + Sync,
    ) -> anyhow::Result<Vec<R>> {
        self.side_by_side_with(Share::Even, items, work)
    }

    /// The same, with this share for each run.
    pub fn side_by_side_with<T: Send, R: Send>(
        &mut self,
        share: Share,
        items: &mut [T],
        work: impl Fn(&mut Side, &mut T) -> anyhow::Result<R> + Sync,
    ) -> anyhow::Result<Vec<R>> {
        if items.is_empty() {
            return Ok(Vec::new());
        }
        let threads = self.most_at_once(share)?.min(items.len());
        let (queue, done) = (Mutex::new(items.iter_mut().enumerate()), Mutex::new(Vec::new()));
        let (earlier, chain, error) = (self.record.runs.len(), Mutex::new(&mut *self), OnceLock::new());
        let take = || queue.lock().unwrap_or_else(PoisonError::into_inner).next();
        let serve = || {
            for (place, item) in std::iter::from_fn(take).take_while(|_| error.get().is_none()) {
                let mut side = Side { chain: &chain, error: &error, ids: Vec::new(), share };
                let answer = work(&mut side, item).map_err(|failure| error.set(failure)).ok();
                done.lock().unwrap_or_else(PoisonError::into_inner).push((place, side.ids, answer));
            }
        };
        std::thread::scope(|scope| {
            (1..threads).for_each(|_| drop(scope.spawn(serve)));
            serve();
        });
        let mut done = done.into_inner().unwrap_or_else(PoisonError::into_inner);
        done.sort_by_key(|&(place, ..)| place);
        let ids = Vec::from_iter(done.iter().flat_map(|(_, ids, _)| ids));
        let first = self.record.runs.iter().position(|entry| ids.contains(&&entry.run.id));
        if self.record.runs.len() > earlier {
            let later = &mut self.record.runs[first.unwrap_or(earlier)..];
            later.sort_by_cached_key(|entry| ids.iter().position(|id| **id == entry.run.id));
        }
        error.into_inner().map_or(Ok(()), Err)?;
        self.request.engine.job().is_some().then(|| self.save_runs()).transpose()?;
        Ok(done.into_iter().filter_map(|(.., answer)| answer).collect())
    }

    /// For the command's own work on the folder, which is done once the function that this gives has returned. With a cluster
    /// the command's cores are idle, so it begins now. Otherwise it waits for that call.
    pub fn meanwhile(
        &self,
        work: impl FnOnce(&Writer) -> anyhow::Result<()> + Send + 'static,
    ) -> Box<dyn FnOnce() -> anyhow::Result<()>> {
        let folder = self.folder.clone();
        if !matches!(self.request.engine, Engine::Cluster { .. }) {
            return Box::new(move || work(&folder));
        }
        let thread = std::thread::spawn(move || work(&folder));
        Box::new(|| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    }

    fn most_at_once(&self, share: Share) -> anyhow::Result<usize> {
        if let Share::OneCore { bytes } = share {
            let in_memory = |each: u64| (tidewarp_process::machine_bytes() / 2 / each.max(1)).max(1);
            let most = match &self.request.engine {
                Engine::Cluster { .. } => SOLO_RUNS_SUBMITTED.min(in_memory(4 * self.most_bytes_sent)),
                Engine::Local { job, .. } => {
                    in_memory(bytes).min(job.settings.workers.map_or(*CORES as u64, u64::from))
                }
                _ => in_memory(bytes).min((THREADS_FOR_A_CORE * *CORES) as u64),
            };
            return Ok(most as usize);
        }
        Ok(match &self.request.engine {
            Engine::Cluster { job, .. } => job.settings.runs_at_once.unwrap_or(RUNS_SUBMITTED) as usize,
            Engine::Sequential => threads_for(&*self.models.build(self.scenario())?),
            _ => 1,
        })
    }
}
