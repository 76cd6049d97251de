//! `follow` gives every row once and in order, from any position, and tells a stop from the end.

use std::process::Command;

use arrow_ipc::reader::StreamReader;
use rustix::process::Signal;

use crate::rig::{PHOLD, Rig, SLOWLY};

#[test]
fn a_local_run_is_followed_to_its_end_from_any_row() {
    let rig = Rig::new();
    let expected = rig.sequential(PHOLD);
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --out out"));
    rig.wait_for_parts(&mut run, "out", 1);
    let followers =
        [0, 1, 54_321, 79_814, 99_999].map(|from| (from, rig.start(&format!("follow out --from {from}"))));
    for (from, mut follower) in followers {
        let (printed, mut wanted) = (follower.exits_with(0).stdout, expected.tables[0].lines());
        assert!(printed.lines().eq(wanted.next().into_iter().chain(wanted.skip(from))), "from row {from}");
    }
    run.exits_with(0);
    rig.start("follow out --table trips").exits_with(2).says("events");
}

#[test]
fn a_follower_of_a_killed_run_gets_an_error_and_not_an_end() {
    let rig = Rig::new();
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --set phold.end=1000000000000 --out out"));
    rig.wait_for_parts(&mut run, "out", 1);
    let mut follower = rig.start("follow out");
    run.process().signal(Signal::KILL);
    assert!(follower.exits_with(3).says("killed").stdout.lines().count() > 1);
}

#[test]
fn rows_can_be_had_as_an_arrow_stream() {
    let rig = Rig::new();
    rig.ok(&format!("run {PHOLD} --sequential --out out"));
    let mut follow = Command::new(env!("CARGO_BIN_EXE_tidewarp"));
    let printed =
        follow.args(["follow", "--format", "arrow", "--from", "814"]).arg(rig.path("out")).output().unwrap();
    let batches = StreamReader::try_new(&printed.stdout[..], None).unwrap();
    assert_eq!(batches.map(|batch| batch.unwrap().num_rows()).sum::<usize>(), 79_000);
}
