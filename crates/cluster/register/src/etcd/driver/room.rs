//! Where a member keeps its files. It dies of a full disk, and without etcd a run cannot even record that it has
//! stopped for want of room. No member's files are ever read again, so on a disk that is nearly full or read-only it does without.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::fs::{FallocateFlags, fallocate, statvfs};
use rustix::io::Errno;

use super::process::remove_folder;

/// Four segments of its log, and its database.
const MEMBER_BYTES: u64 = 320 << 20;
/// It has fewer files and folders than this, and none is larger than a segment.
const MEMBER_FILES: u64 = 32;
const SEGMENT_BYTES: u64 = 64 << 20;
pub(super) const DATA_FOLDER: &str = "data";
pub(super) const PRIVATE_FOLDER: &str = "private";
const MEMORY: &str = "/dev/shm";
const PREFIX: &str = "tidewarp-etcd-";

pub(super) enum Room {
    Disk(PathBuf),
    /// The janitor removes the folder when its input closes, and so however the agent ends.
    Memory {
        folder: PathBuf,
        janitor: Child,
        _lock: File,
    },
}

impl Room {
    /// It has no earlier member's files, and is `folder` if that has the room or memory has none. If `is_suspect`, all the
    /// room is taken on trial, since nothing else shows a quota.
    pub fn find(folder: &Path, is_suspect: bool) -> io::Result<Self> {
        let folder = std::path::absolute(folder)?;
        let cleared = [DATA_FOLDER, PRIVATE_FOLDER].iter().try_for_each(|it| remove_folder(&folder.join(it)));
        remove_abandoned();
        if (cleared.is_err() || try_room(&folder, is_suspect).is_err())
            && has_bytes(Path::new(MEMORY))
            && let Ok(room) = Self::in_memory()
        {
            tracing::warn!(
                "the disk is nearly full or read-only, so the member of etcd keeps its files in {MEMORY}"
            );
            return Ok(room);
        }
        cleared.map(|()| Self::Disk(folder))
    }

    pub fn path(&self) -> &Path {
        let (Self::Disk(folder) | Self::Memory { folder, .. }) = self;
        folder
    }

    fn in_memory() -> io::Result<Self> {
        let folder = Path::new(MEMORY).join(format!("{PREFIX}{:x}", fastrand::u64(..)));
        DirBuilder::new().mode(0o700).create(&folder)?;
        let _lock = File::open(&folder)?;
        _lock.lock()?;
        let mut janitor = Command::new("/bin/sh");
        janitor
            .args(["-c", r#"trap '' HUP INT TERM; read -r _; exec rm -rf "$0""#])
            .arg(&folder)
            .process_group(0);
        let janitor = janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        Ok(Self::Memory { folder, janitor, _lock })
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        if let Self::Memory { janitor, .. } = self {
            // This closes its input first.
            janitor.wait().ok();
        }
    }
}

fn has_bytes(folder: &Path) -> bool {
    statvfs(folder).is_ok_and(|it| it.f_bavail.saturating_mul(it.f_frsize) >= MEMBER_BYTES)
}

/// Makes as many files as a member would, and removes them.
fn try_room(folder: &Path, at_full_size: bool) -> io::Result<()> {
    let trial = folder.join(DATA_FOLDER);
    let make = |number: u64| {
        let file = File::create(trial.join(number.to_string()))?;
        let bytes = if at_full_size && number < MEMBER_BYTES / SEGMENT_BYTES { SEGMENT_BYTES } else { 1 };
        match fallocate(&file, FallocateFlags::empty(), 0, bytes) {
            Ok(()) | Err(Errno::OPNOTSUPP | Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    };
    let outcome = fs::create_dir_all(&trial).and_then(|()| match has_bytes(&trial) {
        true => (0..MEMBER_FILES).try_for_each(make),
        false => Err(io::ErrorKind::StorageFull.into()),
    });
    remove_folder(&trial).and(outcome)
}

/// A janitor may have been killed along with its agent. An empty folder may be one that is about to be locked.
fn remove_abandoned() {
    let entries = fs::read_dir(MEMORY).into_iter().flatten().flatten();
    for folder in
        entries.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX)).map(|it| it.path())
    {
        if fs::read_dir(&folder).is_ok_and(|mut files| files.next().is_some())
            && File::open(folder.join(".")).is_ok_and(|lock| lock.try_lock().is_ok())
        {
            fs::remove_dir_all(folder).ok();
        }
    }
}
