//! Local runs in folders that are out of the ordinary.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

use crate::rig::{PHOLD, Rig};

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewarp");

/// POSIX allows either error for a rename onto a folder that is not empty, and XFS gives the rarer.
const RENAME_OF_XFS: &str = "#include <errno.h>
#include <fcntl.h>
int renameat(int, const char *, int, const char *);
int rename(const char *from, const char *to) {
    int result = renameat(AT_FDCWD, from, AT_FDCWD, to);
    if (result < 0 && errno == ENOTEMPTY) errno = EEXIST;
    return result;
}";

#[test]
fn a_run_finishes_with_the_errors_of_xfs() {
    let rig = Rig::new();
    rig.write("xfs.c", RENAME_OF_XFS);
    rig.start_as(Command::new("cc"), "-shared -fPIC -o xfs.so xfs.c").exits_with(0);
    let mut command = Command::new(PROGRAM);
    command.env("LD_PRELOAD", rig.path("xfs.so"));
    rig.start_as(command, &format!("run {PHOLD} --workers 2 --out out")).exits_with(0);
}

#[test]
fn a_run_finishes_under_a_name_that_is_not_utf8() {
    let (rig, out) = (Rig::new(), OsStr::from_bytes(b"Stra\xdfe"));
    std::fs::create_dir(rig.path(out)).unwrap();
    std::os::unix::fs::symlink(out, rig.path("link")).unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["run", "--out"]).arg(out);
    let mut run = rig.start_as(command, &format!("{PHOLD} {}", crate::rig::SLOWLY));
    rig.wait_for_workers(&mut run, "link", 2);
    run.exits_with(0);
}
