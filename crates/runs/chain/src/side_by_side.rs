//! Parts of a chain that do not depend on each other, and so can go on at once.

use std::collections::{BTreeMap, HashMap};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::mpsc::channel;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use tidewarp_model::{Scenario, Table};
use tidewarp_results::Writer;
use tidewarp_run::CORES;
use tidewarp_run::models::AnyModel;
use tidewarp_run::request::Engine;

use crate::excerpt::excerpt;
use crate::record::Entry;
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
/// Whoever directs the parts is called at least so often.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// All the room that there is for one kind of part.
const WHOLE_ROOM: u64 = 1 << 40;

/// What each of the runs that go on side by side is given.
#[derive(Clone, Copy, PartialEq)]
pub enum Share {
    /// As many workers as can be had.
    Even,
    /// The same, but on a cluster about so many, which can start while runs of one core go on there. An even share would wait
    /// until the last of those had ended.
    Workers(u32),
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

/// The parts that are going on, and those that are about to.
pub struct Room<P, T> {
    /// What is taken of [`WHOLE_ROOM`] by parts of one core, and by others. Neither kind waits for the other.
    taken: [u64; 2],
    /// The most parts of several cores that may go on at once.
    most_even: u64,
    solo: SoloLimits,
    starting: Vec<(P, Share, T)>,
    is_open: bool,
}

struct SoloLimits {
    most: u64,
    /// What each takes of this process's memory, if that is not its own figure.
    bytes_each: Option<u64>,
}

impl<P, T> Room<P, T> {
    /// Whether such a part can start now. None can once any has failed.
    pub fn fits(&self, share: Share) -> bool {
        let (kind, size) = self.size_of(share);
        self.is_open && self.taken[kind] + size <= WHOLE_ROOM
    }

    /// The record has the parts' runs in the order of their places, each of which must be a part's own.
    pub fn start(&mut self, place: P, share: Share, task: T) {
        let (kind, size) = self.size_of(share);
        self.taken[kind] += size;
        self.starting.push((place, share, task));
    }

    /// Whether no part has failed.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    fn size_of(&self, share: Share) -> (usize, u64) {
        let Share::OneCore { bytes } = share else { return (1, WHOLE_ROOM / self.most_even.max(1)) };
        let in_memory = *MACHINE_BYTES / 2 / self.solo.bytes_each.unwrap_or(bytes).max(1);
        (0, WHOLE_ROOM / self.solo.most.min(in_memory).max(1))
    }
}

static MACHINE_BYTES: std::sync::LazyLock<u64> = std::sync::LazyLock::new(tidewarp_process::machine_bytes);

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

    /// One table of a finished run, as a run of its own that can be [fetched](Chain::fetch) at no cost.
    pub fn excerpt(&mut self, id: &str, table: &Table) -> anyhow::Result<ChainedRun> {
        let run = excerpt(self.chain, id, table)?;
        self.ids.push(run.id.clone());
        Ok(run)
    }

    /// For anything else. The other parts cannot begin or end a run while this is held.
    pub fn chain(&self) -> MutexGuard<'_, &'c mut Chain<'a>> {
        self.chain.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<'a> Chain<'a> {
    /// Does the work for each item, and records their runs in the items' order. Runs in this process go on several
    /// threads, and those on a cluster are submitted together. Runs on local workers follow each other.
    pub fn side_by_side<T: Send, R: Send>(
        &mut self,
        items: &mut [T],
        work: impl Fn(&mut Side, &mut T) -> anyhow::Result<R> + Sync,
    ) -> anyhow::Result<Vec<R>> {
        let (mut waiting, mut done) = (items.iter_mut().enumerate(), BTreeMap::new());
        self.as_they_come(work, |_, answers, room| {
            done.extend(answers);
            while let Some((place, item)) = room.fits(Share::Even).then(|| waiting.next()).flatten() {
                room.start(place, Share::Even, item);
            }
            Ok(())
        })?;
        Ok(done.into_values().collect())
    }

    /// Does the work for each task that `direct` starts. That is called at first, with the answers of parts as they end, and now
    /// and then besides. It is over when that leaves nothing going on.
    pub fn as_they_come<P: Ord + Clone + Send, T: Send, R: Send>(
        &mut self,
        work: impl Fn(&mut Side, T) -> anyhow::Result<R> + Sync,
        mut direct: impl FnMut(&mut Chain<'a>, Vec<(P, R)>, &mut Room<P, T>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (most_even, solo) = (self.most_even()?, self.solo_limits());
        let mut room = Room { taken: [0; 2], most_even, solo, starting: Vec::new(), is_open: true };
        let (chain, error) = (Mutex::new(&mut *self), OnceLock::new());
        let (mut ids_by_place, (sender, receiver)) = (BTreeMap::new(), channel());
        std::thread::scope(|scope| {
            let (mut answers, mut going) = (Vec::new(), 0);
            loop {
                let mut locked = chain.lock().unwrap_or_else(PoisonError::into_inner);
                (room.solo, room.is_open) = (locked.solo_limits(), error.get().is_none());
                direct(&mut locked, std::mem::take(&mut answers), &mut room).map_err(|it| error.set(it)).ok();
                drop(locked);
                for (place, share, task) in std::mem::take(&mut room.starting) {
                    let mut side = Side { chain: &chain, error: &error, ids: Vec::new(), share };
                    let (size, sender, work) = (room.size_of(share), sender.clone(), &work);
                    scope.spawn(move || {
                        let outcome = catch_unwind(AssertUnwindSafe(|| work(&mut side, task)));
                        let answer = outcome.map(|it| it.map_err(|failure| side.error.set(failure)).ok());
                        sender.send((place, size, side.ids, answer)).ok();
                    });
                    going += 1;
                }
                if going == 0 {
                    return;
                }
                let first = receiver.recv_timeout(LOOK_INTERVAL);
                for (place, (kind, size), ids, answer) in first.into_iter().chain(receiver.try_iter()) {
                    let answer = answer.unwrap_or_else(|panic| resume_unwind(panic));
                    answers.extend(answer.map(|answer| (P::clone(&place), answer)));
                    ids_by_place.insert(place, ids);
                    (going, room.taken[kind]) = (going - 1, room.taken[kind] - size);
                }
            }
        });
        let ranks: HashMap<&String, usize> = ids_by_place.values().flatten().zip(0..).collect();
        // An earlier command may have been stopped before it had saved their order.
        let rank_of = |entry: &Entry| ranks.get(&entry.run.id).copied();
        let mut own = Vec::from_iter(self.record.runs.iter().filter(|it| rank_of(it).is_some()).cloned());
        own.sort_by_cached_key(rank_of);
        if !self.had_finished() {
            self.record
                .runs
                .iter_mut()
                .filter(|it| rank_of(it).is_some())
                .zip(own)
                .for_each(|(old, new)| *old = new);
        }
        error.into_inner().map_or(Ok(()), Err)?;
        self.request.engine.job().is_some().then(|| self.save_runs()).transpose().map(drop)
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

    /// About how many its workers have. There are none for runs in this process.
    pub fn workers_cores(&self) -> anyhow::Result<u64> {
        self.request.engine.job().map_or(Ok(0), |_| self.cluster()?.cores(&self.interrupt))
    }

    fn solo_limits(&self) -> SoloLimits {
        let (most, bytes_each) = match &self.request.engine {
            Engine::Cluster { .. } => (SOLO_RUNS_SUBMITTED, Some(4 * self.most_bytes_sent)),
            Engine::Local { job, .. } => (job.settings.workers.map_or(*CORES as u64, u64::from), None),
            _ => ((THREADS_FOR_A_CORE * *CORES) as u64, None),
        };
        SoloLimits { most, bytes_each }
    }

    fn most_even(&self) -> anyhow::Result<u64> {
        Ok(match &self.request.engine {
            Engine::Cluster { job, .. } => job.settings.runs_at_once.unwrap_or(RUNS_SUBMITTED).into(),
            Engine::Sequential => threads_for(&*self.models.build(self.scenario())?) as u64,
            _ => 1,
        })
    }
}
