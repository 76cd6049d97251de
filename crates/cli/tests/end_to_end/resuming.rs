//! A run that was stopped, in any way, is finished by `resume` with the same results.

use std::fs;
use std::io::Read;
use std::net::TcpListener;
use std::path::PathBuf;

use rustix::process::Signal;
use tidewarp_results::{Folder, State};

use crate::holding::{after_parts, end_of_parts};
use crate::rig::{PHOLD, Results, Rig, SLOWLY, poll};

/// A run on this many machines, interrupted with three parts and a tail, and what it should come to.
pub fn interrupted_run(machines: u32) -> (Rig, Results) {
    let rig = Rig::new();
    let expected = rig.sequential(PHOLD);
    rig.interrupt_at(&slow_run(machines), after_parts(3));
    assert!(has_tail(&rig));
    (rig, expected)
}

/// The same on two machines, for each kind of place at which Ctrl-C can find a run.
pub fn every_stop() -> impl Iterator<Item = (Rig, Results)> {
    [|| interrupted_run(2), interrupted_at_a_parts_end, interrupted_at_full_speed]
        .into_iter()
        .map(|stop| stop())
}

fn interrupted_at_a_parts_end() -> (Rig, Results) {
    let rig = Rig::new();
    let expected = rig.sequential(PHOLD);
    rig.interrupt_at(&slow_run(2), end_of_parts(4));
    assert!(rig.parts("out", "events").len() == 4 && !has_tail(&rig));
    (rig, expected)
}

/// A checkpoint may be on its way.
fn interrupted_at_full_speed() -> (Rig, Results) {
    let rig = Rig::new();
    let expected = rig.sequential(PHOLD);
    rig.hold_at(after_parts(20));
    let mut run = rig.start(&slow_run(2));
    rig.wait_for_parts(&mut run, "out", 3);
    run.interrupt();
    rig.release();
    (rig, expected)
}

fn slow_run(machines: u32) -> String {
    format!("run {PHOLD} {SLOWLY} --machines {machines} --patience 5s --out out")
}

fn has_tail(rig: &Rig) -> bool {
    rig.path("out/events").join(Folder::TAIL).exists()
}

/// Every copy, on the machines' disks, of a part that the results folder has.
pub fn copies_of_part(rig: &Rig, index: usize) -> Vec<PathBuf> {
    let part = fs::read(&rig.parts("out", "events")[index]).unwrap();
    let disks =
        fs::read_dir(rig.path("out/machines")).unwrap().map(|data| data.unwrap().path().join("saved"));
    let files = disks.flat_map(fs::read_dir).flatten().map(|file| file.unwrap().path());
    files.filter(|file| fs::read(file).unwrap() == part).collect()
}

#[test]
fn ctrl_c_leaves_a_true_prefix_and_resume_finishes_it_with_other_workers() {
    for (kind, (rig, expected)) in every_stop().enumerate() {
        let stopped = rig.summary("out");
        assert!(stopped.state == State::Stopped && stopped.missing.is_empty());
        assert!(kind > 0 || stopped.published_gvt == Some(after_parts(3)));
        rig.ok("verify out");
        let read_parts =
            || rig.parts("out", "events").iter().map(|part| fs::read(part).unwrap()).collect::<Vec<_>>();
        let early_parts = read_parts();

        let mut again =
            rig.start_held("resume out --workers 5 --machines 3", after_parts(early_parts.len() + 1));
        rig.wait_for_workers(&mut again, "out", 5);
        again.interrupt();
        rig.release();
        assert!(rig.summary("out").published_gvt > stopped.published_gvt);

        rig.ok("resume out --workers 1");
        rig.assert_results("out", &expected);
        assert_eq!(rig.summary("out").workers, 1);
        assert!(read_parts().starts_with(&early_parts), "a part changed");
        assert!(rig.ok("resume out").contains("Finished"));
    }
}

#[test]
fn whoever_has_an_earlier_launchs_ports_is_never_shown_the_token() {
    let rig = Rig::new();
    let mut run = rig.start_held(&format!("run {PHOLD} {SLOWLY} --machines 2 --out out"), after_parts(3));
    let cluster = rig.wait_for_workers(&mut run, "out", 2);
    run.interrupt();
    rig.release();
    let addresses =
        cluster.0["machines"].as_array().unwrap().iter().map(|machine| machine["name"].as_str().unwrap());
    let strangers: Vec<_> =
        addresses.map(|address| poll(|| TcpListener::bind(address).ok()).unwrap()).collect();

    rig.ok("resume out");
    for stranger in strangers {
        stranger.set_nonblocking(true).unwrap();
        while let Ok((mut caller, _)) = stranger.accept() {
            let mut heard = [0; 4096];
            let count = caller.read(&mut heard).unwrap_or(0);
            let heard = String::from_utf8_lossy(&heard[..count]);
            assert!(!heard.contains("Bearer"), "{heard}");
        }
    }
}

#[test]
fn a_killed_command_is_resumed_and_a_damaged_part_is_fetched_again() {
    let rig = Rig::new();
    let expected = rig.sequential(PHOLD);
    rig.hold_at(after_parts(20));
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --out out"));
    rig.wait_for_parts(&mut run, "out", 2);
    run.process().signal(Signal::KILL);
    run.wait();
    rig.release();
    assert_eq!(rig.status("out")["state"], "stopped");
    rig.write("out/events/part-000000.parquet", "torn");
    rig.ok("resume out");
    rig.assert_results("out", &expected);
}

#[test]
fn a_command_killed_before_any_checkpoint_is_resumed() {
    let rig = Rig::new();
    let expected = rig.sequential(PHOLD);
    rig.hold_at(0);
    let mut run = rig.start(&format!("run {PHOLD} --workers 2 --set phold.work_ns=10000 --out out"));
    run.wait_until("the request is written", || rig.path("out/run.json").exists().then_some(()));
    drop(run);
    rig.release();
    rig.ok("resume out");
    rig.assert_results("out", &expected);
}

#[test]
fn cancel_stops_a_run_that_can_be_resumed() {
    let rig = Rig::new();
    let expected = rig.sequential(PHOLD);
    let mut run = rig.start_held_after_parts(&format!("run {PHOLD} {SLOWLY} --out out"), "out", 1);
    assert_eq!(rig.status("out")["state"], "running");
    rig.ok("cancel out --reason lunch");
    run.exits_with(3).says("lunch");
    rig.release();
    assert_eq!(rig.status("out")["reason"], "lunch");
    rig.ok("resume out");
    rig.assert_results("out", &expected);
}

#[test]
fn one_surviving_disk_is_enough() {
    for (rig, expected) in every_stop() {
        fs::remove_dir_all(rig.path("out/machines/0")).unwrap();
        fs::remove_dir_all(rig.path("out/events")).unwrap();
        rig.ok("resume out");
        rig.assert_results("out", &expected);
    }
}

#[test]
fn a_piece_with_no_copy_left_stops_the_run_until_recompute_is_asked_for() {
    for (rig, expected) in every_stop() {
        let copies = copies_of_part(&rig, 1);
        assert_eq!(copies.len(), 2);
        fs::remove_file(&copies[0]).unwrap();
        fs::write(&copies[1], "rotten").unwrap();
        let part = rig.path("out/events/part-000001.parquet");
        let lost = fs::read(&part).unwrap();
        fs::remove_file(&part).unwrap();

        rig.start("resume out").exits_with(3).says(copies[0].file_name().unwrap().to_str().unwrap());
        assert_eq!(rig.summary("out").missing[0], "events/part-000001.parquet");
        rig.ok("resume out --recompute --workers 3");
        rig.assert_results("out", &expected);
        assert!(fs::read(part).unwrap() == lost);
    }
}

#[test]
fn a_finished_run_is_mended_too() {
    let rig = Rig::new();
    let expected = rig.sequential(PHOLD);
    rig.ok(&format!("run {PHOLD} --workers 2 --patience 5s --out out"));
    let (part, copies) = (rig.path("out/events/part-000000.parquet"), copies_of_part(&rig, 0));
    let mut damaged = fs::read(&part).unwrap();
    damaged[1000] ^= 1;
    fs::write(&part, damaged).unwrap();
    rig.ok("resume out");
    rig.assert_results("out", &expected);

    copies.iter().chain([&part]).for_each(|copy| fs::remove_file(copy).unwrap());
    rig.start("resume out --wait 10s").exits_with(3).says("--recompute");
    rig.ok("resume out --recompute");
    rig.assert_results("out", &expected);
}

#[test]
fn with_every_disk_lost_the_run_stops_and_does_not_start_afresh() {
    for (rig, _) in every_stop() {
        fs::remove_dir_all(rig.path("out/machines")).unwrap();
        rig.start("resume out").exits_with(3);
        fs::remove_dir_all(rig.path("out/local")).unwrap();
        // The record has given the new disks its entry for the run.
        rig.start("resume out").exits_with(3).says("no copy is left");
        for name in ["out/machines", "out/local"] {
            fs::remove_dir_all(rig.path(name)).unwrap();
        }
        rig.start("resume out").exits_with(3).says("every checkpoint is lost");
        assert_eq!(rig.summary("out").state, State::Stopped);
    }
}

#[test]
fn a_sequential_run_is_interrupted_and_resumed_too() {
    let rig = Rig::new();
    let scenario = format!("{PHOLD} --set phold.lps=8000");
    rig.ok(&format!("run {scenario} --sequential --out whole"));
    rig.interrupt_at(&format!("run {scenario} --set phold.work_ns=2000 --sequential --out out"), 500_000);
    assert!(!rig.parts("out", "events").is_empty());
    rig.ok("resume out");
    assert_eq!(rig.summary("out").digest, rig.summary("whole").digest);
    rig.ok("verify out");
}

#[test]
fn a_run_that_stops_behind_its_folder_counts_the_tail_too() {
    for further in [after_parts(5), end_of_parts(5)] {
        stop_behind_the_folder(further);
    }
}

fn stop_behind_the_folder(further: u64) {
    let (rig, _) = interrupted_run(2);
    rig.copy("out", "behind");
    rig.interrupt_at("resume out", further);
    let whole = rig.summary("out");
    fs::remove_file(rig.path("out/summary.json")).unwrap();
    for name in ["machines", "local"] {
        fs::remove_dir_all(rig.path("out").join(name)).unwrap();
        rig.copy(&format!("behind/{name}"), &format!("out/{name}"));
    }
    let files =
        (0..2).flat_map(|machine| fs::read_dir(rig.path(format!("out/machines/{machine}/saved"))).unwrap());
    let states =
        files.map(|file| file.unwrap().path()).filter(|file| file.extension() == Some("state".as_ref()));
    states.for_each(|file| fs::remove_file(file).unwrap());
    rig.start("resume out --patience 1s").exits_with(3);
    let stopped = rig.summary("out");
    assert_eq!((stopped.rows, stopped.digest), (whole.rows, whole.digest));
}
