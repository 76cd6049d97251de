//! How a worker's model gets the rows of earlier runs and its shelved arrays: from the agent, in shared memory.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{self, Write};
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tidewarp_kernel::Simulation;
use tidewarp_model::{Label, RowSource, Selection, Table, TileId, Time};
use tidewarp_rows::{AttachedRuns, Sheaf, Wanted};

use super::INPUT_GONE;
use crate::transport::shared_files::SharedFiles;
use crate::transport::{descriptors, framing};

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// The machine has these LPs, or is about to. There is no answer.
    Expect(RoaringBitmap),
    Outline {
        run: String,
    },
    /// For the batches after those that the worker knows, which between them have these rows.
    Rows {
        run: String,
        table: Table,
        wanted: Wanted,
        known: usize,
    },
    /// These rows will be asked for, if the run has that table. There is no answer.
    Ahead {
        run: String,
        table: Table,
        wanted: Wanted,
    },
    /// If the answer has no batch, the worker is to make one.
    Shelved(Label),
    /// What it was last told to make. The memory follows, and there is no answer.
    Made(Vec<Range<usize>>),
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub tables: Vec<String>,
    pub fingerprint: u128,
    /// The LPs of each, and where its files lie. Their memories follow.
    pub batches: Vec<(RoaringBitmap, Vec<Range<usize>>)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Lack {
    /// No worker could have it in any epoch.
    Gone(String),
    Other(String),
}

impl From<io::Error> for Lack {
    fn from(error: io::Error) -> Self {
        Self::Other(error.to_string())
    }
}

pub(super) struct Inputs {
    attached: AttachedRuns,
    state: Mutex<State>,
}

struct State {
    agent: UnixStream,
    simulation: Option<Weak<dyn Simulation>>,
    /// The machine's tiles of which the agent has not been told. Most models read nothing, and then it never is.
    untold: Vec<TileId>,
    /// The names of each run's tables, and its fingerprint.
    outlines: HashMap<String, (Vec<String>, u128)>,
    views: HashMap<ViewName, Arc<View>>,
    /// Each run and table, and whether that was for the machine's LPs.
    asked_ahead: HashSet<(String, String, bool)>,
}

/// A run, a table, and the times that were asked for, unless it was LPs.
type ViewName = (String, String, Option<Range<Time>>);

#[derive(Clone, Default)]
struct View {
    lps: RoaringBitmap,
    batches: Vec<Arc<[Sheaf]>>,
}

impl Inputs {
    pub(super) fn new(agent: OwnedFd, files: BTreeMap<String, Bytes>, tiles: Vec<TileId>) -> Self {
        let (outlines, views, asked_ahead) = Default::default();
        let state =
            State { agent: agent.into(), simulation: None, untold: tiles, outlines, views, asked_ahead };
        Self { attached: AttachedRuns::new(files), state: Mutex::new(state) }
    }

    pub(super) fn serve(&self, simulation: &Arc<dyn Simulation>) {
        self.state().simulation = Some(Arc::downgrade(simulation));
    }

    /// For tiles that are moving to this machine, so that their rows are fetched together.
    pub(super) fn expect(&self, tiles: impl Iterator<Item = TileId>) {
        let mut state = self.state();
        if !state.views.is_empty() {
            state.untold.extend(tiles);
            // The next request meets the same error.
            state.tell_of_tiles().ok();
        }
    }

    fn outline(&self, run: &str) -> Result<(Vec<String>, u128), String> {
        let mut state = self.state();
        if !state.outlines.contains_key(run) {
            let Answer { tables, fingerprint, .. } =
                state.ask(&Request::Outline { run: run.into() }).unwrap_or_else(|lack| give_up(run, lack));
            state.outlines.insert(run.into(), (tables, fingerprint));
        }
        Ok(state.outlines[run].clone())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl RowSource for Inputs {
    fn has(&self, run: &str, table: &Table) -> Result<bool, String> {
        match self.attached.include(run) {
            true => self.attached.has(run, table),
            false => Ok(self.outline(run)?.0.contains(&table.name)),
        }
    }

    fn fingerprint(&self, run: &str) -> Result<u128, String> {
        if self.attached.include(run) { self.attached.fingerprint(run) } else { Ok(self.outline(run)?.1) }
    }

    fn read(
        &self,
        run: &str,
        table: &Table,
        rows: Selection,
        visit: &mut dyn FnMut(&[u64]),
    ) -> Result<(), String> {
        if self.attached.include(run) {
            return self.attached.read_through(self, run, table, rows, visit);
        }
        let wanted = rows.into();
        let view = self.state().view(run, table, &wanted).unwrap_or_else(|lack| give_up(run, lack));
        let sheaves = view.batches.iter().flat_map(|batch| &**batch);
        Sheaf::read(sheaves, table, &wanted, visit).map_err(|error| error.to_string())
    }

    fn ask_ahead(&self, run: &str, table: &Table, rows: Selection) {
        let mut state = self.state();
        let name = (run.into(), table.name.clone(), matches!(rows, Selection::Of(_)));
        if state.asked_ahead.insert(name) && !self.attached.include(run) {
            let request = Request::Ahead { run: run.into(), table: table.clone(), wanted: rows.into() };
            // The next request meets the same error.
            state.tell_of_tiles().and_then(|()| state.tell(&request)).ok();
        }
    }

    fn shelved(&self, label: Label, make: &mut dyn FnMut() -> Vec<Bytes>) -> Vec<Bytes> {
        let mut get = || -> Result<_, Lack> {
            let mut state = self.state();
            if let Some((_, ranges)) = state.ask(&Request::Shelved(label))?.batches.pop() {
                return Ok(state.take_files(ranges)?.map_for(true)?);
            }
            drop(state);
            let (files, mut state) = (SharedFiles::share_in_huge_pages(make())?, self.state());
            // It does so before its siblings do, or they would get in each other's way.
            let arrays = files.map_for(true)?;
            state.tell(&Request::Made(files.ranges.clone()))?;
            descriptors::send(&state.agent, [files.memory.as_fd()])?;
            Ok(arrays)
        };
        get().unwrap_or_else(|lack| panic!("cannot share an array with the other workers: {lack:?}"))
    }
}

impl State {
    fn view(&mut self, run: &str, table: &Table, wanted: &Wanted) -> Result<Arc<View>, Lack> {
        let times = if let Wanted::During(times) = wanted { Some(times.clone()) } else { None };
        let name = (run.to_owned(), table.name.clone(), times);
        let is_enough = |view: &View| !matches!(wanted, Wanted::Of(lps) if !lps.is_subset(&view.lps));
        let mut view = match self.views.get(&name) {
            Some(view) if is_enough(view) => return Ok(view.clone()),
            view => view.map_or_else(View::default, |view| View::clone(view)),
        };
        self.tell_of_tiles()?;
        let (known, wanted) = (view.batches.len(), wanted.clone());
        for (lps, ranges) in
            self.ask(&Request::Rows { run: run.into(), table: table.clone(), wanted, known })?.batches
        {
            let sheaves = self.take_files(ranges)?.map()?.into_iter().map(|bytes| Sheaf::open(table, bytes));
            view.batches.push(sheaves.collect::<Result<_, _>>().map_err(io::Error::other)?);
            view.lps |= lps;
        }
        Ok(self.views.entry(name).insert_entry(view.into()).get().clone())
    }

    fn tell_of_tiles(&mut self) -> io::Result<()> {
        let simulation = self.simulation.as_ref().and_then(Weak::upgrade);
        let Some(simulation) = simulation.filter(|_| !self.untold.is_empty()) else { return Ok(()) };
        let mut lps = simulation.lps_of(&std::mem::take(&mut self.untold));
        lps.sort_unstable();
        self.tell(&Request::Expect(lps.into_iter().collect()))
    }

    fn tell(&mut self, request: &Request) -> io::Result<()> {
        self.agent.write_all(&framing::encode(request))
    }

    fn ask(&mut self, request: &Request) -> Result<Answer, Lack> {
        self.tell(request)?;
        framing::decode(&framing::wait_for(&mut self.agent)?)?
    }

    fn take_files(&self, ranges: Vec<Range<usize>>) -> io::Result<SharedFiles> {
        let [memory] = descriptors::receive(&self.agent)?;
        Ok(SharedFiles { memory, ranges })
    }
}

/// Ends a worker that cannot have its input. If that is gone, its run then stops, and does not try again.
fn give_up(run: &str, lack: Lack) -> ! {
    let (words, code) = match lack {
        Lack::Other(reason) => (format!("cannot read run {run}: {reason}"), 1),
        Lack::Gone(reason) => (format!("its input, run {run}, is gone: {reason}"), INPUT_GONE),
    };
    eprintln!("{words}");
    std::process::exit(code)
}
