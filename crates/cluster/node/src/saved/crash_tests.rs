//! An adoption among three machines, with a power cut at every write, and again at every write of the next start.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::FutureExt;
use tidewarp_catalog::files::{self, Stored};
use tidewarp_catalog::{Detail, Entry, Retention, Standing};
use tidewarp_checkpoint::{Address, Manifest, Outcome, PieceStore, RunId, StopReason, Storage};
use tidewarp_fixtures::{FINAL, HISTORY, entry, manifest};
use tidewarp_model::hash::mix;

use super::tests::{HERE, THERE, open};
use super::{Home, Kinship, Order, Volume};
use crate::os::SharedStorage;

const MACHINES: [&str; 3] = ["a", "b", "c"];
const SEEDS: u64 = 60;
/// Reads of a file with these bytes fail.
const BAD_SECTOR: &[u8] = b"bad sector";

/// A machine's disk, or one of its folders. All the machines lose power once `writes_left` is used up.
#[derive(Clone, Default)]
struct Disk {
    files: Arc<Mutex<BTreeMap<(String, String), Bytes>>>,
    suffix: String,
    writes_left: Arc<AtomicUsize>,
}

impl Disk {
    fn write(&self, name: &str, bytes: Option<Bytes>) -> io::Result<()> {
        self.writes_left
            .fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1))
            .or(Err(io::ErrorKind::Other))?;
        let (mut files, key) = (self.files.lock().unwrap(), (self.suffix.clone(), name.to_owned()));
        match bytes {
            Some(bytes) => files.insert(key, bytes),
            None => files.remove(&key),
        };
        Ok(())
    }
}

impl Storage for Disk {
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.write(name, Some(Bytes::copy_from_slice(bytes)))
    }
    fn get(&self, name: &str) -> io::Result<Bytes> {
        let files = self.files.lock().unwrap();
        let bytes = files.get(&(self.suffix.clone(), name.into())).ok_or(io::ErrorKind::NotFound)?;
        if bytes == BAD_SECTOR { Err(io::ErrorKind::Other.into()) } else { Ok(bytes.clone()) }
    }
    fn get_start(&self, name: &str, bytes: usize) -> io::Result<Bytes> {
        self.get(name).map(|it| it.slice(..bytes.min(it.len())))
    }
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self
            .files
            .lock()
            .unwrap()
            .keys()
            .filter(|it| it.0 == self.suffix)
            .map(|it| it.1.clone())
            .collect())
    }
    fn delete(&self, name: &str) -> io::Result<()> {
        self.write(name, None)
    }
    fn move_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.put(to, &self.get(from)?).and_then(|()| self.delete(from))
    }
}

impl Volume for Disk {
    fn suffixes(&self) -> io::Result<Vec<String>> {
        Ok(self.files.lock().unwrap().keys().map(|it| it.0.clone()).collect())
    }
    fn open(&self, suffix: &str) -> SharedStorage {
        Arc::new(Self { suffix: suffix.into(), ..self.clone() })
    }
    fn link(&self, from: &str, to: &str, names: &[String]) -> io::Result<()> {
        names.iter().try_for_each(|name| self.open(to).put(name, &self.open(from).get(name)?))
    }
}

#[derive(Clone)]
struct Run {
    last: Manifest,
    /// What some disk's catalog says of it, unless it is from before catalogs.
    decision: Option<Entry>,
}

struct Site {
    disks: [Disk; 3],
    runs: Vec<Run>,
}

impl Site {
    /// Each file, and the last word on each run, lies on a drawn part of the machines.
    fn draw(seed: u64) -> Self {
        let mut state = seed;
        let mut draw = |choices: u64| {
            state = mix(state.wrapping_add(0x9e37_79b9));
            state % choices
        };
        let writes_left = Arc::new(AtomicUsize::new(usize::MAX));
        let disks = MACHINES.map(|_| Disk { writes_left: writes_left.clone(), ..Disk::default() });
        let folders = disks.each_ref().map(|disk| open(Arc::new(disk.clone()), THERE));
        let among =
            |bits: u64| folders.iter().enumerate().filter(move |(at, _)| bits >> at & 1 == 1).map(|it| it.1);
        let mut runs = Vec::new();
        for run in (1..=3).map(RunId) {
            let [old, last] = [(1, 20), (2, if draw(2) == 0 { 50 } else { FINAL })].map(|(epoch, gvt)| {
                let mut manifest = manifest(epoch, gvt);
                manifest.pieces_mut().for_each(|piece| piece.id.history.run = run);
                manifest
            });
            // A finish counts only if it has both its copies.
            let last_holders = if last.is_final() { [3, 5, 6][draw(3) as usize] } else { 1 + draw(7) };
            for (manifest, holders) in [(&old, draw(8)), (&last, last_holders)] {
                among(holders).for_each(|it| PieceStore(it).keep_manifest(manifest).unwrap());
            }
            for piece in last.pieces() {
                among(1 + draw(7)).for_each(|it| PieceStore(it).keep_piece(piece.id, b"").unwrap());
            }
            let decision = (draw(4) > 0).then(|| {
                let held = Entry {
                    detail: Detail::Kept { retention: Retention::Held, patience: None },
                    ..entry(&last, Standing::Current)
                };
                held.after_stopping(StopReason::Cancelled("lunch".into()))
            });
            let accounts = decision.iter().flat_map(|it| [entry(&old, Standing::Current), it.clone()]);
            for (entry, holders) in accounts.zip([7, 1 + draw(7)]) {
                let stored = Stored { catalog: [entry.into()].into_iter().collect(), ..Stored::default() };
                among(holders).for_each(|it| _ = files::write(it, stored.clone(), [run].into()).unwrap());
            }
            runs.push(Run { last, decision });
        }
        Self { disks, runs }
    }

    fn copy(&self) -> Self {
        let writes_left = Arc::new(AtomicUsize::new(usize::MAX));
        let disks = self.disks.each_ref().map(|disk| Disk {
            files: Arc::new(disk.files.lock().unwrap().clone().into()),
            suffix: String::new(),
            writes_left: writes_left.clone(),
        });
        Self { disks, runs: self.runs.clone() }
    }

    fn allow(&self, writes: usize) {
        self.disks[0].writes_left.store(writes, Relaxed);
    }

    /// `None` if the power fails first.
    fn start(&self, writes: usize) -> Option<Vec<Home>> {
        self.allow(usize::MAX);
        let homes = Vec::from_iter(self.disks.iter().map(|disk| open(Arc::new(disk.clone()), HERE)));
        self.allow(writes);
        homes.iter().zip(MACHINES).try_for_each(|(home, name)| home.finish_adoption(&name.into())).ok()?;
        Some(homes)
    }

    fn ids(&self) -> BTreeMap<RunId, u64> {
        self.runs.iter().map(|it| (it.last.run(), HISTORY.scenario)).collect()
    }

    fn adopt(&self, homes: &[Home]) -> io::Result<Vec<(RunId, Address)>> {
        let is_new = |run: &RunId| homes.iter().all(|it| entry_in(it, *run).is_none());
        let give = |machine: Address, order: Order| {
            let home = &homes[MACHINES.iter().position(|it| **it == *machine).unwrap()];
            std::future::ready(home.obey(&order, &machine, drop))
        };
        let order = Order { from: Some(THERE), runs: self.ids(), entries: None };
        let (new, machines) =
            (self.ids().into_keys().filter(is_new).collect(), MACHINES.map(Into::into).into());
        order.carry_out(new, machines, give).now_or_never().unwrap()
    }

    /// Gives the runs that the cluster would show, and demands that each is whole.
    fn adopted(&self, homes: &[Home]) -> usize {
        let names = BTreeSet::from_iter(homes.iter().flat_map(|it| it.list().unwrap()));
        let is_adopted = |Run { last, decision }: &&Run| {
            let run = last.run();
            let entries = Vec::from_iter(homes.iter().filter_map(|it| entry_in(it, run)));
            let is_its_manifest =
                |name: &&String| name.starts_with(&run.to_string()) && name.ends_with(".manifest");
            if entries.is_empty() {
                assert_eq!(
                    names.iter().find(is_its_manifest),
                    None,
                    "a manifest shows a run without its entry"
                );
                return false;
            }
            assert!(last.pieces().all(|it| names.contains(&it.id.to_string())), "{run} lacks a piece");
            assert!(names.contains(&format!("{run}-{}.manifest", last.id)), "{run} lacks its last manifest");
            for entry in entries {
                assert_eq!((entry.gvt, entry.outcome == Outcome::Finished), (last.gvt, last.is_final()));
                assert!(decision.as_ref().is_none_or(|it| *it == entry), "{decision:?} became {entry:?}");
            }
            true
        };
        self.runs.iter().filter(is_adopted).count()
    }

    /// The machines whose old folders may go, each with a run.
    fn spared(&self, homes: &[Home]) -> Vec<(usize, RunId, bool)> {
        let mut spared = Vec::new();
        for (machine, home) in homes.iter().enumerate() {
            for copy in home.foreign_copies(&self.ids()).unwrap() {
                let last = &self.runs[copy.run.0 as usize - 1].last;
                let entry = homes.iter().find_map(|it| entry_in(it, copy.run));
                let kinship = entry.map(|it| copy.kinship_by(&it).unwrap_or_else(|| copy.kinship_with(last)));
                spared.push((machine, copy.run, kinship == Some(Kinship::Redundant)));
            }
        }
        spared
    }
}

fn entry_in(home: &Home, run: RunId) -> Option<Entry> {
    files::read(home).unwrap().catalog.entry(run).cloned()
}

#[test]
fn a_power_cut_at_any_write_leaves_each_run_wholly_adopted_or_foreign_and_a_repeat_finishes_it() {
    let (mut partly_adopted, mut cuts_in_a_start) = (0, 0);
    for seed in 0..SEEDS {
        let untouched = Site::draw(seed);
        for writes in 0.. {
            let cut = untouched.copy();
            let has_ended = cut.adopt(&cut.start(writes).unwrap()).is_ok();
            for writes_in_a_start in 0.. {
                let site = cut.copy();
                let has_started = site.start(writes_in_a_start).is_some();
                let homes = site.start(usize::MAX).unwrap();
                let adopted = site.adopted(&homes);
                assert!(adopted == site.runs.len() || !has_ended, "seed {seed}");
                partly_adopted += usize::from(0 < adopted && adopted < site.runs.len());

                // The old folders of the spared runs are removed, as by a drain.
                let spared = site.spared(&homes);
                let is_spared = |run| spared.iter().filter(|it| it.1 == run).all(|it| it.2);
                for run in site.ids().into_keys().filter(|&run| is_spared(run)) {
                    for disk in &site.disks {
                        let mut files = disk.files.lock().unwrap();
                        files.retain(|(suffix, name), _| {
                            !suffix.is_empty() || !name.starts_with(&run.to_string())
                        });
                    }
                }
                site.adopt(&homes).unwrap();
                assert_eq!(site.adopted(&homes), site.runs.len(), "seed {seed}, after {writes} writes");
                assert!(site.spared(&homes).iter().all(|it| it.2), "seed {seed}, after {writes} writes");
                if has_started {
                    break;
                }
                cuts_in_a_start += 1;
            }
            if has_ended {
                break;
            }
        }
    }
    assert!(partly_adopted > 0 && cuts_in_a_start > 0);
}

#[test]
fn a_file_that_cannot_be_read_keeps_out_only_a_run_that_no_other_disk_can_give() {
    let mut outcomes = BTreeSet::new();
    for (seed, machine) in (0..SEEDS).zip((0..MACHINES.len()).cycle()) {
        let untouched = Site::draw(seed);
        let is_read = |name: &String| name.ends_with(".manifest") || files::is_catalogs(name);
        let names = untouched.disks[machine].list().unwrap();
        for name in names.iter().filter(|it| is_read(it)) {
            let site = untouched.copy();
            site.disks[machine].put(name, BAD_SECTOR).unwrap();
            let homes = site.start(usize::MAX).unwrap();
            assert_eq!(
                homes[machine].portions().unwrap()[0].failing.len(),
                usize::from(files::is_catalogs(name))
            );
            let left_out = site.adopt(&homes).unwrap();
            let others = site.disks.iter().enumerate().filter(|it| it.0 != machine);
            let elsewhere = BTreeSet::from_iter(others.flat_map(|it| it.1.list().unwrap()));
            let at_home = BTreeSet::from_iter(homes.iter().flat_map(|it| it.list().unwrap()));
            for Run { last, .. } in &site.runs {
                let is_its =
                    |it: &&String| it.starts_with(&last.run().to_string()) && it.ends_with(".manifest");
                let entry = homes.iter().find_map(|it| entry_in(it, last.run()));
                outcomes.insert(entry.is_some());
                let Some(entry) = entry else {
                    assert_eq!(left_out, [(last.run(), MACHINES[machine].into())], "seed {seed}, {name}");
                    assert!(is_its(&name) && names.iter().filter(is_its).any(|it| !elsewhere.contains(it)));
                    assert_eq!(at_home.iter().find(is_its), None);
                    continue;
                };
                assert!(entry.gvt == last.gvt || files::is_catalogs(name), "seed {seed}, {name}");
                assert!(last.pieces().all(|it| at_home.contains(&it.id.to_string())));
                assert!(
                    at_home.contains(&format!("{}-{}.manifest", last.run(), last.id)),
                    "seed {seed}, {name}"
                );
            }
        }
    }
    assert_eq!(outcomes.len(), 2);
}
