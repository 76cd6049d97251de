//! Supplies an epoch's workers with the rows of earlier runs, and with the arrays that one of them makes for all.
//!
//! The first to ask for a tile's rows has those of all the machine's tiles fetched. Holders send only the rows that are asked
//! for, so the cluster as a whole moves each row once.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, StreamExt, stream};
use roaring::RoaringBitmap;
use tidewarp_checkpoint::{Manifest, RunId};
use tidewarp_messages::timing::VIGIL;
use tidewarp_model::{Label, Table, WorkerId};
use tidewarp_rows::{RowsError, Sheaf, Wanted};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::UnixStream;
use tokio::runtime::Handle as Runtime;
use tokio::sync::{OnceCell, OwnedMutexGuard};
use xxhash_rust::xxh3::xxh3_128;

use super::shelf::{Item, Shelf, Stock};
use crate::transport::descriptors;
use crate::transport::framing::{self, LARGEST_FRAME};
use crate::transport::shared_files::{Draft, SharedFiles};
use crate::worker::inputs::{Answer, Lack, Request};

const PARTS_AT_ONCE: usize = 16;
/// A worker that takes longer than this to make its arrays is held to the worker timeout again.
const LONGEST_MAKING: Duration = Duration::from_secs(600);

/// The cluster's finished runs.
pub(crate) trait Archive: Send + Sync {
    fn manifest(&self, run: RunId) -> BoxFuture<'_, Result<Arc<Manifest>, Lack>>;

    /// A sheaf of some rows of a part, which is named by its table and its position.
    fn select<'a>(
        &'a self,
        manifest: Arc<Manifest>,
        part: [usize; 2],
        wanted: &'a Wanted,
    ) -> BoxFuture<'a, Result<Bytes, Lack>>;
}

pub(super) struct Supply {
    archive: Arc<dyn Archive>,
    shelf: Shelf,
    runtime: Runtime,
    manifests: Mutex<HashMap<RunId, Arc<OnceCell<Arc<Manifest>>>>>,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    /// Those that the machine has had in this epoch, or is about to have.
    lps: RoaringBitmap,
    in_use: HashMap<Label, Item>,
    workers: HashMap<WorkerId, Errand>,
}

/// How things stand with a worker's requests.
#[derive(Clone, Copy, Default)]
struct Errand {
    is_awaiting_rows: bool,
    is_awaiting_maker: bool,
    making_since: Option<Instant>,
    answered_at: Option<Instant>,
}

type Batches = Vec<Arc<(RoaringBitmap, SharedFiles)>>;

impl Supply {
    pub(super) fn new(archive: Arc<dyn Archive>, shelf: Shelf, runtime: Runtime) -> Self {
        shelf.begin_epoch();
        Self { archive, shelf, runtime, manifests: Default::default(), notes: Mutex::default() }
    }

    /// Gives the worker's end of a socket, which is served until the worker closes it. So a fetch outlives a failed epoch.
    pub(super) fn open(self: Arc<Self>, worker: WorkerId) -> io::Result<std::os::unix::net::UnixStream> {
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        self.runtime.clone().spawn(async move { self.serve(worker, UnixStream::from_std(ours)?).await });
        Ok(theirs)
    }

    /// Whether the worker has been waiting for an answer so lately that its use of a core shows nothing.
    pub(super) fn has_just_served(&self, worker: WorkerId) -> bool {
        self.errand(worker).answered_at.is_some_and(|time| time.elapsed() < VIGIL)
    }

    /// See [`tidewarp_agent::Usage::is_preparing`]. One that waits for a sibling is not, since that may be stuck. A maker in
    /// another run is held to that run's timeout.
    pub(super) fn is_preparing(&self, worker: WorkerId) -> bool {
        let Errand { is_awaiting_rows, is_awaiting_maker, making_since, .. } = self.errand(worker);
        let is_making = making_since.is_some_and(|time| time.elapsed() < LONGEST_MAKING);
        let awaits_another_run =
            is_awaiting_maker && self.notes().workers.values().all(|it| it.making_since.is_none());
        is_awaiting_rows || is_making || awaits_another_run || self.has_just_served(worker)
    }

    /// Whether it has something on the shelf locked, or is about to.
    pub(super) fn is_making(&self, worker: WorkerId) -> bool {
        let errand = self.errand(worker);
        errand.making_since.is_some() || errand.is_awaiting_maker
    }

    async fn serve(self: &Arc<Self>, worker: WorkerId, mut socket: UnixStream) -> io::Result<()> {
        // Making one thing may need another. If the worker ends meanwhile, a sibling that waits takes its place.
        let mut making: Vec<(Instant, OwnedMutexGuard<Stock>)> = Vec::new();
        let mut errand = Errand::default();
        loop {
            errand.making_since = making.first().map(|(since, _)| *since);
            self.notes().workers.insert(worker, errand);
            let request = framing::receive(&mut socket, LARGEST_FRAME).await?;
            let is_awaiting_rows = matches!(request, Request::Outline { .. } | Request::Rows { .. });
            let is_awaiting_maker = matches!(request, Request::Shelved(_));
            self.notes().workers.insert(worker, Errand { is_awaiting_rows, is_awaiting_maker, ..errand });
            let mut batches = Batches::new();
            let answer = match request {
                Request::Expect(lps) => {
                    self.notes().lps |= lps;
                    continue;
                }
                Request::Ahead { run, table, wanted } => {
                    let supply = self.clone();
                    // Whoever needs the rows meets any error again.
                    tokio::spawn(async move { supply.rows(&run, &table, wanted).await.ok() });
                    continue;
                }
                Request::Made(ranges) => {
                    let [memory] =
                        socket.async_io(Interest::READABLE, || descriptors::receive(&socket)).await?;
                    let (since, mut stock) = making.pop().ok_or(io::ErrorKind::InvalidData)?;
                    let files = SharedFiles { memory, ranges };
                    tracing::debug!(worker, bytes = files.bytes(), took = ?since.elapsed(), "arrays have been made");
                    stock.batches.push(Arc::new((RoaringBitmap::new(), files)));
                    continue;
                }
                Request::Shelved(label) => {
                    let stock = self.item(label).lock_owned().await;
                    batches.clone_from(&stock.batches);
                    making.extend(batches.is_empty().then(|| (Instant::now(), stock)));
                    Ok(Answer::default())
                }
                Request::Outline { run } => self.manifest(&run).await.map(|manifest| Answer {
                    tables: manifest.spec.tables.iter().map(|table| table.name.clone()).collect(),
                    fingerprint: hash_of(&manifest, 0..manifest.parts.len(), ()),
                    batches: Vec::new(),
                }),
                Request::Rows { run, table, wanted, known } => {
                    self.rows(&run, &table, wanted).await.map(|all| {
                        batches.extend(all.into_iter().skip(known));
                        Answer::default()
                    })
                }
            };
            let listed = batches.iter().map(|batch| (batch.0.clone(), batch.1.ranges.clone())).collect();
            socket.write_all(&framing::encode(&answer.map(|it| Answer { batches: listed, ..it }))).await?;
            for batch in batches {
                let send = || descriptors::send(&socket, [batch.1.memory.as_fd()]);
                socket.async_io(Interest::WRITABLE, send).await?;
            }
            errand.answered_at = Some(Instant::now());
        }
    }

    /// It is asked for in each epoch, so a run whose input has been deleted stops, whatever the shelf holds.
    async fn manifest(&self, run: &str) -> Result<Arc<Manifest>, Lack> {
        let run = run.parse().map_err(|_| Lack::Other("that is not the id of a run".into()))?;
        let known = self
            .manifests
            .lock()
            .expect("nothing panics while holding the lock")
            .entry(run)
            .or_default()
            .clone();
        known.get_or_try_init(|| self.archive.manifest(run)).await.cloned()
    }

    async fn rows(&self, run: &str, table: &Table, wanted: Wanted) -> Result<Batches, Lack> {
        let manifest = self.manifest(run).await?;
        let number = manifest.spec.tables.iter().position(|it| it.name == table.name);
        let number = number.ok_or_else(|| Lack::Gone(format!("it has no table `{}`", table.name)))?;
        if manifest.spec.tables[number] != *table {
            return Err(Lack::Other(RowsError::WrongColumns(table.name.clone()).to_string()));
        }
        let times = if let Wanted::During(times) = &wanted { Some(times) } else { None };
        let label = Label { hash: hash_of(&manifest, number..number + 1, times), is_lasting: false };
        let mut stock = self.item(label).lock_owned().await;
        let unstocked = |lps| stock.batches.iter().fold(lps, |lps: RoaringBitmap, batch| lps - &batch.0);
        let missing = match wanted {
            Wanted::Of(lps) => Some(unstocked(lps)).filter(|lps| !lps.is_empty()).map(|lps| {
                let mut share = unstocked(lps | &self.notes().lps);
                share.optimize();
                Wanted::Of(share)
            }),
            times => stock.batches.is_empty().then_some(times),
        };
        if let Some(missing) = missing {
            let files = self.fetch(&manifest, number, &missing, &mut stock).await?;
            let lps = if let Wanted::Of(lps) = missing { lps } else { RoaringBitmap::new() };
            stock.batches.push(Arc::new((lps, files)));
        }
        Ok(stock.batches.clone())
    }

    async fn fetch(
        &self,
        manifest: &Arc<Manifest>,
        table: usize,
        wanted: &Wanted,
        stock: &mut Stock,
    ) -> Result<SharedFiles, Lack> {
        let mut parts = Vec::from_iter(0..manifest.parts[table].len());
        parts.retain(|part| stock.extents.get(part).copied().is_none_or(wanted.may_be_in()));
        // Machines that all began with the same part would all wait for its holders.
        let first = RandomState::new().hash_one(()) as usize % parts.len().max(1);
        parts.rotate_left(first);
        let select = |&part: &usize| {
            self.archive.select(manifest.clone(), [table, part], wanted).map(move |it| (part, it))
        };
        // A slow holder keeps no other part from being asked for.
        let mut sheaves =
            stream::iter(Vec::from_iter(parts.iter().map(select))).buffer_unordered(PARTS_AT_ONCE);
        let (mut draft, mut arrivals, began) = (Draft::new()?, Vec::new(), Instant::now());
        while let Some((part, bytes)) = sheaves.next().await {
            let bytes = bytes?;
            let sheaf = Sheaf::open(&manifest.spec.tables[table], bytes.clone()).map_err(io::Error::other)?;
            stock.extents.insert(part, sheaf.extent());
            draft.add(&bytes)?;
            arrivals.push(part);
        }
        let mut files = draft.seal()?;
        files.ranges = BTreeMap::from_iter(arrivals.into_iter().zip(files.ranges)).into_values().collect();
        let (table, bytes, took) = (&manifest.spec.tables[table].name, files.bytes(), began.elapsed());
        tracing::debug!(table, parts = parts.len(), bytes, ?took, "rows have been fetched");
        Ok(files)
    }

    fn item(&self, label: Label) -> Item {
        self.notes().in_use.entry(label).or_insert_with(|| self.shelf.item(label)).clone()
    }

    fn errand(&self, worker: WorkerId) -> Errand {
        self.notes().workers.get(&worker).copied().unwrap_or_default()
    }

    fn notes(&self) -> MutexGuard<'_, Notes> {
        self.notes.lock().expect("nothing panics while holding the lock")
    }
}

impl Drop for Supply {
    fn drop(&mut self) {
        self.runtime.spawn(self.shelf.clone().clear_when_idle());
    }
}

/// Of the contents of some tables, and of something else.
fn hash_of(manifest: &Manifest, tables: std::ops::Range<usize>, other: impl serde::Serialize) -> u128 {
    let contents = tables.map(|table| {
        (
            &manifest.spec.tables[table],
            Vec::from_iter(manifest.parts[table].iter().map(|it| it.piece.id.hash)),
        )
    });
    xxh3_128(&framing::encode(&(Vec::from_iter(contents), other)))
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    struct NoRuns;

    impl Archive for NoRuns {
        fn manifest(&self, _: RunId) -> BoxFuture<'_, Result<Arc<Manifest>, Lack>> {
            unreachable!()
        }

        fn select<'a>(
            &'a self,
            _: Arc<Manifest>,
            _: [usize; 2],
            _: &'a Wanted,
        ) -> BoxFuture<'a, Result<Bytes, Lack>> {
            unreachable!()
        }
    }

    #[tokio::test]
    async fn a_worker_has_more_time_while_another_runs_worker_makes_what_it_needs() {
        let shelf = Shelf::default();
        let [first, second] =
            [(); 2].map(|()| Arc::new(Supply::new(Arc::new(NoRuns), shelf.clone(), Runtime::current())));
        let mut sockets = Vec::new();
        for (supply, worker) in [(&first, 0), (&first, 1), (&second, 0)] {
            let mut socket = supply.clone().open(worker).unwrap();
            socket
                .write_all(&framing::encode(&Request::Shelved(Label { hash: 1, is_lasting: true })))
                .unwrap();
            sockets.push(socket);
            while !supply.errand(worker).is_awaiting_maker && supply.errand(worker).making_since.is_none() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        }
        assert_eq!([first.is_preparing(1), second.is_preparing(0)], [false, true]);
    }
}
