//! Where a member keeps its files. It dies of a full disk, and without etcd a run cannot even record that it has
//! stopped for want of room. No member's files are ever read again, so on a disk that is nearly full or read-only it does without.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::fs::{Access, access, statvfs};

use super::process::remove_folder;

/// Four segments of its log, and its database.
const MEMBER_BYTES: u64 = 320 << 20;
pub(super) const MEMORY: &str = "/dev/shm";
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
    /// It is empty, and under `folder` if that has the room or memory has none.
    pub fn find(folder: &Path) -> io::Result<Self> {
        let on_disk = std::path::absolute(folder.join("data"))?;
        let cleared = remove_folder(&on_disk);
        remove_abandoned();
        let has_room = |path| {
            access(path, Access::WRITE_OK).is_ok()
                && statvfs(path).is_ok_and(|it| it.f_bavail.saturating_mul(it.f_frsize) >= MEMBER_BYTES)
        };
        if !(cleared.is_ok() && has_room(folder))
            && has_room(Path::new(MEMORY))
            && let Ok(room) = Self::in_memory()
        {
            tracing::warn!(
                "the disk is nearly full or read-only, so the member of etcd keeps its files in {MEMORY}"
            );
            return Ok(room);
        }
        cleared.map(|()| Self::Disk(on_disk))
    }

    pub fn path(&self) -> &Path {
        let (Self::Disk(folder) | Self::Memory { folder, .. }) = self;
        folder
    }

    pub fn in_memory() -> io::Result<Self> {
        remove_abandoned();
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
