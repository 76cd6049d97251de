//! The folder in which an agent keeps its checkpoints.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use rustix::fs::{Advice, OFlags, fadvise};
use tidewarp_checkpoint::{Disk, Headway, PORTION_BYTES, Parcel, RunId, run_of};
use tidewarp_process::{Entered, Place};

use super::stalls::Stalls;
use super::writeback::write_back;

/// Shorter writes are gathered.
const SHORT_WRITE_BYTES: usize = 64 << 10;

/// Up to this many files, a full listing costs less than a sync.
const FEW_FILES: usize = 1000;

/// A file's inode and length, and the times of its last modification and change. Any write changes it.
type Stamp = (u64, u64, [i64; 4]);

/// A file as it was when it was last checked, or else first listed.
struct Seen {
    stamp: Stamp,
    is_intact: Option<bool>,
}

type Index = BTreeSet<(Option<RunId>, String)>;

/// A folder on this machine.
#[derive(Clone)]
pub struct RealDisk {
    folder: Place,
    seen: Arc<Mutex<HashMap<String, Seen>>>,
    /// Every file that it has listed or made, and has not removed.
    by_run: Arc<Mutex<Index>>,
    stalls: Stalls,
}

impl RealDisk {
    pub(crate) const FOLDER: &str = "saved";

    /// The folder under an agent's data folder that holds its checkpoints.
    pub fn inside(data: impl Into<PathBuf>) -> Self {
        Self::at(data.into().join(Self::FOLDER))
    }

    pub(crate) fn at(folder: PathBuf) -> Self {
        Self {
            folder: folder.into(),
            seen: Arc::default(),
            by_run: Arc::default(),
            stalls: Stalls::default(),
        }
    }

    /// The same folder, but nothing is written or removed through a symbolic link on the way to it.
    pub(crate) fn following_no_links(mut self) -> Self {
        self.folder.follows_links = false;
        self
    }

    /// Takes in those of the files that it lacks. They are copied only where the file system has no hard links.
    pub(crate) fn link_from(&self, source: &Self, names: &[String]) -> io::Result<()> {
        let folder = self.create()?;
        for name in names {
            match fs::hard_link(source.path(name), folder.join(name)) {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
                    tidewarp_checkpoint::Storage::put(self, name, &source.read(name)?)?
                }
                _ => {}
            }
        }
        File::open(&*folder)?.sync_all()
    }

    fn create(&self) -> io::Result<Entered> {
        if !self.folder.path.is_dir() {
            super::data_folder::create_private(&self.folder)?;
        }
        self.folder.enter()
    }

    fn create_file(&self, name: &str) -> io::Result<File> {
        let mut options = File::options();
        options.write(true).create(true).truncate(true).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        options.open(self.create()?.join(name))
    }

    /// For reading alone, since it may lead through a link.
    fn path(&self, name: &str) -> PathBuf {
        self.folder.path.join(name)
    }

    fn stamp(&self, name: &str) -> Option<Stamp> {
        let file = fs::metadata(self.path(name)).ok()?;
        Some((file.ino(), file.len(), [file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec()]))
    }

    fn by_run(&self) -> MutexGuard<'_, Index> {
        self.by_run.lock().expect("nothing panics while holding the lock")
    }

    fn forget(&self, name: &str) {
        self.seen().remove(name);
        self.by_run().remove(&(run_of(name), name.into()));
    }

    fn seen(&self) -> MutexGuard<'_, HashMap<String, Seen>> {
        self.seen.lock().expect("nothing panics while holding the lock")
    }
}

impl Disk for RealDisk {
    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.create_file(name)?.write_all(bytes)
    }

    fn write_parcel(&self, name: &str, parcel: &Parcel) -> io::Result<()> {
        let mut file = BufWriter::with_capacity(SHORT_WRITE_BYTES, self.create_file(name)?);
        let mut write = |portion: &[u8]| file.write_all(portion).inspect(|()| Headway::note_step());
        parcel.pour(|bytes| bytes.chunks(PORTION_BYTES).try_for_each(&mut write)).and_then(|()| file.flush())
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        let file = File::open(self.path(name))?;
        write_back(&file).and_then(|()| file.sync_all()).inspect(|()| Headway::note_step())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let folder = self.folder.enter()?;
        fs::rename(folder.join(from), folder.join(to))?;
        self.forget(from);
        self.by_run().insert((run_of(to), to.into()));
        File::open(&*folder)?.sync_all()
    }

    fn read(&self, name: &str) -> io::Result<Bytes> {
        self.stalls.watch(&name.into(), || fs::read(self.path(name))).map(Bytes::from)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn Read + Send>> {
        Ok(Box::new(self.stalls.open(name, || File::open(self.path(name)))?))
    }

    fn read_start(&self, name: &str, bytes: usize) -> io::Result<Bytes> {
        let mut start = Vec::with_capacity(bytes);
        self.open(name)?.take(bytes as u64).read_to_end(&mut start)?;
        Ok(start.into())
    }

    fn evict(&self, name: &str) {
        // If that fails, so does the read that follows, or else it comes from memory as any other would.
        let evict = || File::open(self.path(name)).map(|file| fadvise(file, 0, None, Advice::DontNeed));
        self.stalls.watch(&name.into(), evict).ok();
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.forget(name);
        self.folder.enter().and_then(|folder| fs::remove_file(folder.join(name))).inspect_err(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                self.by_run().insert((run_of(name), name.into()));
            }
        })
    }

    fn note_check(&self, name: &str, is_intact: bool) {
        match self.stamp(name) {
            Some(stamp) => {
                self.by_run().insert((run_of(name), name.into()));
                self.seen().insert(name.into(), Seen { stamp, is_intact: Some(is_intact) })
            }
            // Anyone may ask for a file that does not exist, and must not be able to fill the memory.
            None => self.seen().remove(name),
        };
    }

    fn last_check(&self, name: &str) -> Option<bool> {
        let (stamp, is_intact) = self.seen().get(name).map(|seen| (seen.stamp, seen.is_intact))?;
        if !self.stalls.hangs(name) && Some(stamp) == self.stamp(name) { is_intact } else { Some(false) }
    }

    fn list_of(&self, runs: &[Option<RunId>]) -> io::Result<Vec<String>> {
        let index = self.by_run();
        if index.len() <= FEW_FILES {
            drop(index);
            return self.list();
        }
        let files_of =
            |&run: &Option<RunId>| index.range((run, String::new())..).take_while(move |it| it.0 == run);
        let mut names = Vec::from_iter(runs.iter().flat_map(files_of).map(|(_, name)| name.clone()));
        drop(index);
        names.retain(|name| !matches!(self.path(name).try_exists(), Ok(false)));
        Ok(names)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let names: Vec<String> = match fs::read_dir(&self.folder.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            entries => entries?
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into()))
                .collect::<io::Result<_>>()?,
        };
        for name in names.iter().filter(|&name| !self.seen().contains_key(name)) {
            if let Some(stamp) = self.stamp(name) {
                self.seen().entry(name.clone()).or_insert(Seen { stamp, is_intact: None });
                self.by_run().insert((run_of(name), name.clone()));
            }
        }
        Ok(names)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_holds_until_the_file_is_touched_or_found_damaged_and_only_in_this_process() {
        let folder = tempfile::tempdir().unwrap();
        let disk = RealDisk::inside(folder.path());
        let spoilers: [fn(&RealDisk); 2] =
            [|disk| disk.write("a", b"other").unwrap(), |disk| disk.note_check("a", false)];
        for spoil in spoilers {
            disk.write("a", b"one").unwrap();
            disk.note_check("a", true);
            assert_eq!(
                (disk.last_check("a"), RealDisk::inside(folder.path()).last_check("a")),
                (Some(true), None)
            );
            spoil(&disk);
            assert_eq!(disk.last_check("a"), Some(false));
        }
    }

    #[test]
    fn a_large_file_shows_headway_both_as_it_is_written_and_as_it_is_synced() {
        let (folder, headway) = (tempfile::tempdir().unwrap(), Headway::default());
        let disk = RealDisk::inside(folder.path());
        headway.clone().watch(|| disk.write_parcel("a", &vec![7; 3 << 20].into())).unwrap();
        assert!(headway.take());
        headway.clone().watch(|| write_back(&File::open(disk.path("a")).unwrap())).unwrap();
        assert!(headway.take());
    }

    #[test]
    fn a_trial_and_a_scrub_read_from_the_device_and_not_from_memory() {
        let folder = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        if tidewarp_process::file_system_of(folder.path()).as_deref() == Some("tmpfs") {
            return eprintln!("skipped: the tests were built in memory, which has no device");
        }
        let bytes_from_device = || {
            let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
            counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse::<usize>().ok()).unwrap()
        };
        let (disk, bytes) = (RealDisk::inside(folder.path()), vec![7; 1 << 20]);
        let store = tidewarp_checkpoint::PieceStore(&disk);
        let piece = tidewarp_checkpoint::PieceId::of(
            tidewarp_fixtures::HISTORY,
            tidewarp_checkpoint::PieceKind::Part,
            &bytes,
        );
        store.keep_piece(piece, &bytes).unwrap();

        let before = bytes_from_device();
        store.try_round_trip().unwrap().unwrap();
        let after_trial = bytes_from_device();
        let flaws =
            store.scrub(std::iter::empty(), &mut vec![tidewarp_checkpoint::FileId::Piece(piece)], usize::MAX);
        assert!(flaws.bad.is_empty() && flaws.in_doubt.is_empty());
        assert!(after_trial > before && bytes_from_device() >= after_trial + bytes.len());
    }

    #[test]
    fn one_runs_files_are_found_among_many_without_listing_the_rest() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, name) = (RealDisk::inside(folder.path()), |run, file| format!("{}-{file}", RunId(run)));
        (0..2 * FEW_FILES as u64).for_each(|run| disk.write(&name(run, "listed"), b"").unwrap());
        disk.list().unwrap();
        for file in ["made", "removed", "vanished"] {
            tidewarp_checkpoint::Storage::put(&disk, &name(7, file), b"").unwrap();
        }
        disk.remove(&name(7, "removed")).unwrap();
        fs::remove_file(disk.path(&name(7, "vanished"))).unwrap();
        assert_eq!(disk.list_of(&[Some(RunId(7))]).unwrap(), [name(7, "listed"), name(7, "made")]);
    }

    #[test]
    fn a_file_that_could_not_be_removed_is_still_found_among_many() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, name) = (RealDisk::inside(folder.path()), |run| format!("{}-file", RunId(run)));
        (1..=2 * FEW_FILES as u64).for_each(|run| disk.write(&name(run), b"").unwrap());
        fs::create_dir(disk.path(&name(0))).unwrap();
        disk.list().unwrap();
        disk.remove(&name(0)).unwrap_err();
        assert_eq!(disk.list_of(&[Some(RunId(0))]).unwrap(), [name(0)]);
    }

    #[test]
    fn a_write_is_seen_though_this_process_has_never_read_the_file() {
        let folder = tempfile::tempdir().unwrap();
        RealDisk::inside(folder.path()).write("a", b"one").unwrap();
        let restarted = RealDisk::inside(folder.path());
        restarted.list().unwrap();
        assert_eq!(restarted.last_check("a"), None);
        fs::write(folder.path().join("saved/a"), b"").unwrap();
        assert_eq!(restarted.last_check("a"), Some(false));
    }
}
