//! Keeps the state, rows and pieces that pass through an agent within its budget.
//!
//! A quarter of the budget holds them, and the rest goes to a file that has no name. So nothing waits for room that another
//! agent must free, and a piece of any size gets through. Another quarter is for work that needs something whole.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Once, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::fs::{FallocateFlags, fallocate};
use tidewarp_checkpoint::{PORTION_BYTES, Parcel, Spool, Stowed};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use xxhash_rust::xxh3::xxh3_64;

/// The file is divided into slots, each for one portion.
const SLOT_BYTES: u64 = PORTION_BYTES as u64;
/// A file that has lost a portion gets no more for this long, or the recovery would lose the next in the same way.
const DISTRUST: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub(crate) struct RealSpool {
    pub folder: Arc<Path>,
    share_bytes: usize,
    held: Arc<AtomicUsize>,
    /// `None` if the folder takes no file.
    overflow: Option<(Arc<Overflow>, mpsc::Sender<u64>)>,
    /// In kibibytes.
    workspace: Arc<Semaphore>,
}

struct Overflow {
    file: File,
    slots: AtomicU64,
    free: Mutex<Vec<u64>>,
    last_loss: Mutex<Option<Instant>>,
}

impl RealSpool {
    pub(crate) fn new(folder: &Path, budget_bytes: u64) -> io::Result<Self> {
        let share_bytes = (budget_bytes / 4) as usize;
        let file = tempfile::tempfile_in(folder).inspect_err(warn).ok();
        let overflow = file.map(|file| {
            let (slots, free, last_loss) = Default::default();
            let overflow = Arc::new(Overflow { file, slots, free, last_loss });
            // A parcel may be dropped on a thread that must not wait for the disk.
            let ((released, slots), own) = (mpsc::channel(), overflow.clone());
            let thread = std::thread::Builder::new().name("spool".into());
            thread.spawn(move || slots.iter().for_each(|slot| own.clear(slot))).map(|_| (overflow, released))
        });
        let workspace = Semaphore::new(kibibytes(share_bytes) as usize).into();
        Ok(Self {
            folder: folder.into(),
            share_bytes,
            held: Arc::default(),
            overflow: overflow.transpose()?,
            workspace,
        })
    }

    /// [`Spool::hold`] for a task, whose thread has others to serve.
    pub(crate) async fn hold_without_blocking(&self, portion: Vec<u8>) -> io::Result<Parcel> {
        match self.hold_if_room(portion) {
            Ok(parcel) => Ok(parcel),
            Err(portion) => {
                let spool = self.clone();
                Ok(tokio::task::spawn_blocking(move || spool.hold(portion)).await?)
            }
        }
    }

    /// Work that needs more than the whole share is done alone. Whoever has room must wait for no other process.
    pub(crate) async fn room_to_work(&self, bytes: usize) -> OwnedSemaphorePermit {
        let room = self.workspace.clone().acquire_many_owned(kibibytes(bytes.min(self.share_bytes)));
        room.await.expect("it is never closed")
    }

    fn hold_if_room(&self, portion: Vec<u8>) -> Result<Parcel, Vec<u8>> {
        let has_room = self.held.load(Relaxed) + portion.len() <= self.share_bytes;
        if has_room { Ok(self.hold_in_memory(portion)) } else { Err(portion) }
    }

    fn hold_in_memory(&self, portion: Vec<u8>) -> Parcel {
        self.held.fetch_add(portion.len(), Relaxed);
        Bytes::from_owner(Counted(portion, self.held.clone())).into()
    }

    fn stow(&self, portion: &[u8]) -> Option<Parcel> {
        let (overflow, released) = self.overflow.clone().filter(|(overflow, _)| overflow.is_trusted())?;
        let number = overflow.free().pop().unwrap_or_else(|| overflow.slots.fetch_add(1, Relaxed));
        let slot = Slot { overflow, released, number, length: portion.len(), hash: xxh3_64(portion) };
        slot.overflow.file.write_all_at(portion, number * SLOT_BYTES).inspect_err(warn).ok()?;
        Some(Parcel::stowed(slot, portion.len()))
    }
}

impl Spool for RealSpool {
    /// A machine whose disk is full may have the last copy of a piece, and must still be able to hand it over.
    fn hold(&self, portion: Vec<u8>) -> Parcel {
        let overflow = |portion: Vec<u8>| self.stow(&portion).unwrap_or_else(|| self.hold_in_memory(portion));
        self.hold_if_room(portion).unwrap_or_else(overflow)
    }
}

fn kibibytes(bytes: usize) -> u32 {
    (bytes >> 10).try_into().unwrap_or(u32::MAX)
}

fn warn(error: &io::Error) {
    static WARNED: Once = Once::new();
    WARNED.call_once(|| tracing::warn!(%error, "what is beyond --memory cannot be put in the data folder"));
}

impl Overflow {
    fn free(&self) -> MutexGuard<'_, Vec<u64>> {
        self.free.lock().expect("nothing panics while holding the lock")
    }

    fn last_loss(&self) -> MutexGuard<'_, Option<Instant>> {
        self.last_loss.lock().expect("nothing panics while holding the lock")
    }

    fn is_trusted(&self) -> bool {
        self.last_loss().is_none_or(|then| then.elapsed() > DISTRUST)
    }

    fn note_loss(&self, error: &io::Error) {
        if self.is_trusted() {
            tracing::warn!(%error, "the data folder lost what was beyond --memory, which now stays in memory");
        }
        *self.last_loss() = Some(Instant::now());
    }

    /// Gives the room back to the disk, which most portions have then never reached.
    fn clear(&self, slot: u64) {
        let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        fallocate(&self.file, hole, slot * SLOT_BYTES, SLOT_BYTES).ok();
        self.free().push(slot);
    }
}

struct Counted(Vec<u8>, Arc<AtomicUsize>);

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.1.fetch_sub(self.0.len(), Relaxed);
    }
}

struct Slot {
    overflow: Arc<Overflow>,
    released: mpsc::Sender<u64>,
    number: u64,
    length: usize,
    /// Rows and state have no checksum of their own until they are pieces.
    hash: u64,
}

impl Slot {
    fn read(&self) -> io::Result<Bytes> {
        let mut portion = vec![0; self.length];
        self.overflow.file.read_exact_at(&mut portion, self.number * SLOT_BYTES)?;
        if xxh3_64(&portion) == self.hash {
            Ok(portion.into())
        } else {
            Err(io::Error::other("the spool is damaged"))
        }
    }
}

impl Stowed for Slot {
    fn fetch(&self) -> io::Result<Bytes> {
        self.read().inspect_err(|error| self.overflow.note_loss(error))
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.released.send(self.number).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spool_for_two_portions(folder: &Path) -> (RealSpool, Vec<u8>) {
        let bytes = (0..5 * PORTION_BYTES + 7).map(|position| (position % 251) as u8).collect();
        (RealSpool::new(folder, 8 * SLOT_BYTES).unwrap(), bytes)
    }

    #[test]
    fn what_is_beyond_its_share_goes_to_the_disk_and_comes_back_intact_or_not_at_all() {
        let folder = tempfile::tempdir().unwrap();
        let (spool, bytes) = spool_for_two_portions(folder.path());
        let parcel = spool.take_all(&mut &bytes[..]).unwrap();
        assert_eq!(spool.held.load(Relaxed), 2 * PORTION_BYTES);
        assert!(parcel.clone().into_bytes().unwrap() == bytes);
        spool.overflow.as_ref().unwrap().0.file.write_all_at(&[255], SLOT_BYTES).unwrap();
        assert!(parcel.into_bytes().is_err());
        assert_eq!((spool.held.load(Relaxed), folder.path().read_dir().unwrap().count()), (0, 0));
    }

    #[test]
    fn a_piece_gets_through_though_the_disk_takes_nothing() {
        let (spool, bytes) = spool_for_two_portions(Path::new("/proc"));
        assert!(spool.take_all(&mut &bytes[..]).unwrap().into_bytes().unwrap() == bytes);
    }

    #[test]
    fn a_piece_gets_through_at_the_second_try_though_the_file_gives_nothing_back() {
        let folder = tempfile::tempdir().unwrap();
        let (spool, bytes) = spool_for_two_portions(folder.path());
        let pass = || {
            let parcel = spool.take_all(&mut &bytes[..]).unwrap();
            spool.overflow.as_ref().unwrap().0.file.set_len(0).unwrap();
            parcel.into_bytes()
        };
        assert!(pass().is_err());
        assert!(pass().unwrap() == bytes);
    }

    #[tokio::test]
    async fn work_that_is_larger_than_the_budget_is_done_alone() {
        let (spool, _) = spool_for_two_portions(Path::new("/proc"));
        let _room = spool.room_to_work(usize::MAX).await;
        assert_eq!(spool.workspace.available_permits(), 0);
    }
}
