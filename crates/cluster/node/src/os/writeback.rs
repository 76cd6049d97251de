//! Sends a large file to its disk in steps. A sync alone would show nothing until its end, which on a slow disk takes minutes.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use libc::{SYNC_FILE_RANGE_WAIT_BEFORE as WAIT, SYNC_FILE_RANGE_WRITE as START};
use tidewarp_checkpoint::Headway;

const STEP_BYTES: u64 = 1 << 20;
/// So many are on their way at once, which keeps a fast disk busy.
const STEPS_AHEAD: u64 = 16;

/// The file must still be synced.
pub(super) fn write_back(file: &File) -> io::Result<()> {
    let steps = file.metadata()?.len() / STEP_BYTES;
    (0..steps.min(STEPS_AHEAD)).try_for_each(|step| take_step(file, step, START))?;
    for step in 0..steps {
        take_step(file, step, WAIT)?;
        take_step(file, step + STEPS_AHEAD, START)?;
    }
    Ok(())
}

/// An error of the disk is reported only once, so the sync might miss it. Any other means that the call is not offered here.
#[allow(unsafe_code, reason = "neither std nor rustix can wait for a part of a file")]
fn take_step(file: &File, step: u64, action: u32) -> io::Result<()> {
    // SAFETY: the call takes only numbers, and the descriptor is open while `file` is borrowed.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), (step * STEP_BYTES) as _, STEP_BYTES as _, action) }
        == 0
    {
        Headway::note_step();
        return Ok(());
    }
    let error = io::Error::last_os_error();
    match error.raw_os_error() {
        Some(libc::ENOSYS | libc::EINVAL | libc::ESPIPE | libc::EOPNOTSUPP | libc::EPERM) => Ok(()),
        _ => Err(error),
    }
}
