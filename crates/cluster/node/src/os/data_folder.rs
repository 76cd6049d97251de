//! Makes a data folder one agent's alone. Two agents on one folder would count one disk as two copies, and remove each
//! other's files.
//!
//! A lock shows that within one machine, but a shared file system may not pass it on. So the folder's holder is also named
//! in a file. A newcomer who finds another name there writes a question in its place, and is refused if a live holder puts
//! its name back. A holder that was too slow to do so finds the newcomer's name, and ends. No clock is compared.

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use tidewarp_process::Place;

const CLAIM: &str = "tidewarp-agent";
const QUESTION: char = '?';
const ANSWER_INTERVAL: Duration = Duration::from_millis(250);
const TIME_TO_ANSWER: Duration = Duration::from_secs(3);
/// The types of file system whose folders lie in one place, whichever machine mounts them.
const SHARED: [&str; 19] = [
    "afs",
    "beegfs",
    "ceph",
    "ceph-fuse",
    "cifs",
    "gcsfuse",
    "gfs2",
    "glusterfs",
    "gpfs",
    "juicefs",
    "lustre",
    "nfs",
    "nfs4",
    "ocfs2",
    "panfs",
    "s3fs",
    "smb3",
    "sshfs",
    "wekafs",
];

/// Makes the folder if need be, and waits so long for an agent's last life to let go of it.
pub(crate) fn lock(data: &Path, handover: Duration) -> anyhow::Result<File> {
    fs::create_dir_all(data)?;
    let (folder, began) = (File::open(data)?, Instant::now());
    loop {
        match folder.try_lock() {
            Ok(()) => return Ok(folder),
            Err(TryLockError::WouldBlock) if began.elapsed() < handover => sleep(Duration::from_millis(10)),
            Err(TryLockError::WouldBlock) => bail!("another agent has it"),
            Err(TryLockError::Error(error)) => bail!(error),
        }
    }
}

/// Makes a durable folder for saved files, which is never open to other users.
pub(crate) fn create_private(folder: &Place) -> io::Result<()> {
    make_private(&folder.make()?);
    folder.path.ancestors().take(3).filter(|it| it.is_dir()).try_for_each(|it| File::open(it)?.sync_all())
}

/// Closes a folder, and the files yet to be made there, to other users, unless its disk is read-only.
pub(crate) fn make_private(folder: &Path) {
    if let Ok(found) = folder.metadata() {
        // A default ACL takes the place of the umask.
        rustix::fs::removexattr(folder, "system.posix_acl_default").ok();
        fs::set_permissions(folder, Permissions::from_mode(found.permissions().mode() & !0o077)).ok();
    }
}

pub(crate) fn check_is_own_disk(data: &Path) -> anyhow::Result<()> {
    let kind = data
        .ancestors()
        .chain([Path::new(".")])
        .find_map(tidewarp_process::file_system_of)
        .unwrap_or_default();
    ensure!(
        !SHARED.contains(&kind.trim_start_matches("fuse.")),
        "it is on a shared file system ({kind}), where one failure could destroy every copy. Give --data a disk of this \
         machine, or add --store file:///FOLDER to keep all the copies in one place"
    );
    Ok(())
}

/// Holds the folder until the process ends, and ends the process if another agent takes it.
pub(crate) fn claim(data: &Path, address: &str) -> anyhow::Result<()> {
    let machine = fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
    let claim = Claim { file: data.join(CLAIM), name: format!("{address} on {machine}").trim().into() };
    // Of those who start together on a new folder, just one makes the file.
    let is_new = File::create_new(&claim.file).is_ok();
    if !is_new && claim.read().ok().as_ref() != Some(&claim.name) {
        let question = format!("{QUESTION}{}", claim.name);
        if claim.write(&question).is_err() {
            // A disk that is full or read-only may hold the last copy of a piece.
            return Ok(());
        }
        sleep(TIME_TO_ANSWER);
        let answer = claim.read().with_context(|| claim.file.display().to_string())?;
        ensure!(
            answer == question,
            "the agent {} has it; give each its own",
            answer.trim_start_matches(QUESTION)
        );
    }
    claim.write(&claim.name).ok();
    thread::Builder::new().name("claim".into()).spawn(move || claim.defend())?;
    Ok(())
}

struct Claim {
    file: PathBuf,
    name: String,
}

impl Claim {
    fn read(&self) -> io::Result<String> {
        Ok(String::from_utf8_lossy(&fs::read(&self.file)?).lines().next().unwrap_or_default().into())
    }

    /// In place, so that it needs no room.
    fn write(&self, line: &str) -> io::Result<()> {
        let file = File::options().write(true).open(&self.file)?;
        file.write_all_at(format!("{line}\n").as_bytes(), 0)
    }

    fn defend(&self) {
        loop {
            sleep(ANSWER_INTERVAL);
            match self.read() {
                Ok(line) if line.is_empty() || line.starts_with(QUESTION) => _ = self.write(&self.name),
                Ok(other) if other != self.name && other.contains(" on ") => {
                    tracing::error!("the agent {other} has taken this one's data folder; give each its own");
                    std::process::exit(1);
                }
                _ => {}
            }
        }
    }
}
