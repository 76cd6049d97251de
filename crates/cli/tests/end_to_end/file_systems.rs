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
    for asking in ["status", "follow"] {
        let mut command = Command::new(PROGRAM);
        command.arg(asking).arg(out);
        rig.start_as(command, "").exits_with(0);
    }
}

/// A limit on the size of files stands for a full disk.
#[test]
fn a_sequential_run_or_study_with_no_room_stops_and_is_resumed() {
    let rig = Rig::new();
    rig.ok("example town");
    for (work, out) in
        [(&*format!("run {PHOLD}"), "run"), ("assign town/scenario.toml --iterations 2", "study")]
    {
        for line in [format!("{work} --sequential --out {out}"), format!("resume {out}")] {
            let mut command = Command::new("bash");
            command.args(["-c", r#"trap "" XFSZ; ulimit -f 32; exec "$0" "$@""#, PROGRAM]);
            rig.start_as(command, &line).exits_with(3).says("File too large");
        }
        rig.ok(&format!("resume {out}"));
    }
    rig.ok("verify run");
}

#[test]
fn a_study_that_is_killed_as_it_begins_keeps_its_counts() {
    let rig = Rig::new();
    rig.ok("example town");
    for renaming in 1..=6 {
        let out = format!("study-{renaming}");
        let study = format!(
            "assign town/scenario.toml --iterations 1 --sequential --counts town/counts.csv --out {out}"
        );
        let mut strace = Command::new("strace");
        strace.args(["-o", "calls", "-e", &format!("inject=/^rename:signal=KILL:when={renaming}"), PROGRAM]);
        assert_ne!(rig.start_as(strace, &study).wait().code, Some(0));
        rig.ok(&if rig.path(&out).join("chain.json").exists() { format!("resume {out}") } else { study });
        assert!(rig.path(&out).join("counts.csv").exists() && !rig.path(&out).join("set-aside").exists());
    }
}
