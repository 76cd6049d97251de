//! `salvage` reads results from disks alone.

use std::fs;

use crate::holding::after_parts;
use crate::resuming::{copies_of_part, every_stop};
use crate::rig::{PHOLD, Results, Rig, TOWN};

#[test]
fn one_disk_of_two_gives_a_whole_finished_run() {
    let rig = Rig::new();
    let expected = rig.sequential(TOWN);
    rig.ok(&format!("run {TOWN} --workers 3 --checkpoint-interval 50ms --out out"));
    rig.ok("salvage out/machines/1 absent --out salvaged");
    rig.assert_results("salvaged", &expected);
    rig.ok("verify salvaged");
    rig.start(&format!("run {PHOLD} --out salvaged")).exits_with(2);
}

#[test]
fn a_damaged_copy_is_passed_over_and_a_lost_part_is_listed() {
    every_stop().for_each(damage_and_salvage);
}

fn damage_and_salvage((rig, expected): (Rig, Results)) {
    let (saved, copies) = (rig.parts("out", "events").len(), copies_of_part(&rig, 1));
    copies_of_part(&rig, 0)
        .iter()
        .take(1)
        .chain(&copies[1..])
        .for_each(|copy| fs::write(copy, "rotten").unwrap());
    rig.ok("salvage out/machines/0 out/machines/1 --out all");
    // The stop may have overtaken a checkpoint that was on the disks, and not yet published.
    let (all, out, salvaged) = (rig.summary("all"), rig.summary("out"), rig.parts("all", "events").len());
    if all.salvaged_gvt > out.published_gvt {
        assert!(salvaged >= saved);
        assert!(rig.start("follow all").wait().stdout.starts_with(&rig.start("follow out").wait().stdout));
    } else {
        assert_eq!((all.salvaged_gvt, all.digest, salvaged), (out.published_gvt, out.digest, saved));
    }
    rig.ok("verify all");

    fs::remove_file(&copies[0]).unwrap();
    rig.start("salvage out/machines/0 out/machines/1 --out some")
        .exits_with(3)
        .says("events/part-000001.parquet: rows ");
    assert_eq!(rig.summary("some").missing[0], "events/part-000001.parquet");
    assert_eq!(rig.parts("some", "events").len(), 1);
    assert_eq!(rig.parts("some/after-gaps", "events").len(), salvaged - 2);
    assert!(expected.tables[0].starts_with(&rig.start("follow some").exits_with(3).stdout));
}

#[test]
fn the_furthest_results_are_taken_though_a_later_epoch_has_less() {
    for (rig, _) in every_stop() {
        rig.copy("out", "behind");
        rig.interrupt_at("resume out", after_parts(rig.parts("out", "events").len() + 6));
        // Each attempt takes new epochs, and is stopped before it has come far.
        rig.hold_at(0);
        for _ in 0..2 {
            let mut attempt = rig.start("resume behind --checkpoint-interval 1h");
            rig.wait_for_workers(&mut attempt, "behind", 2);
            attempt.interrupt();
        }
        assert!(rig.summary("behind").published_gvt < rig.summary("out").published_gvt);
        rig.ok("salvage behind/machines/0 out/machines/0 behind/machines/1 --out salvaged");
        assert!(rig.summary("salvaged").salvaged_gvt >= rig.summary("out").published_gvt);
        rig.ok("verify salvaged");
    }
}

/// A disk looks the same whether or not the record came to name its last manifest.
#[test]
fn no_checkpoint_is_called_published_or_saved() {
    for (rig, _) in every_stop() {
        rig.copy("out", "finished");
        rig.ok("resume finished");
        for run in ["out", "finished"] {
            let out = format!("{run}-salvaged");
            let said = rig.ok(&format!("salvage {run}/machines/0 --out {out}"));
            let summary = rig.summary(&out);
            assert_eq!(summary.published_gvt, None);
            assert!(summary.salvaged_gvt >= rig.summary(run).published_gvt);
            for words in [said, summary.reason.unwrap_or_default()] {
                assert!(!words.contains("saved"), "{words}");
            }
        }
    }
}

#[test]
fn disks_with_no_manifest_give_nothing() {
    Rig::new().start("salvage . --out out").exits_with(3).says("no intact manifest");
}

/// A folder in a file's place stands for a bad sector or a busy store: the read fails, and says nothing of the contents.
#[test]
fn a_read_that_fails_is_named_and_is_not_taken_for_damage_or_absence() {
    let rig = Rig::new();
    rig.ok(&format!("run {PHOLD} --workers 2 --out out"));
    for kind in ["scenario", "manifest", "parquet"] {
        rig.copy("out/machines/0", kind);
        let files = fs::read_dir(rig.path(kind).join("saved")).unwrap().map(|file| file.unwrap().path());
        for file in Vec::from_iter(files.filter(|file| file.extension() == Some(kind.as_ref()))) {
            fs::remove_file(&file).and_then(|()| fs::create_dir(&file)).unwrap();
        }
        let ended = rig.start(&format!("salvage {kind} --out from-{kind}")).exits_with(3);
        ended.says("could not be read").says("Is a directory");
        for claim in ["damaged", "none of these disks", "Nothing is missing"] {
            assert!(!format!("{ended:?}").contains(claim), "{ended:?}");
        }
        rig.ok(&format!("salvage {kind} out/machines/1 --out beside-{kind}"));
        rig.ok(&format!("verify beside-{kind}"));
    }
    assert_eq!(rig.summary("from-scenario").digest, rig.summary("out").digest);
}

#[test]
fn one_agents_unreadable_folder_in_a_store_hides_no_other_and_may_have_more() {
    for (rig, _) in every_stop() {
        fs::create_dir_all(rig.path("store/alpha:7400")).unwrap();
        let _unreadable =
            std::os::unix::net::UnixListener::bind(rig.path("store/alpha:7400/tombstones")).unwrap();
        rig.copy("out/machines/1/saved", "store/beta:7400");
        let line = format!("salvage file://{} --out salvaged", rig.path("store").display());
        rig.start(&line).exits_with(3).says("could not be read");
        assert!(rig.summary("salvaged").salvaged_gvt >= rig.summary("out").published_gvt);
    }
}

#[test]
fn an_unreadable_catalog_hides_no_part_but_leaves_in_doubt_which_run_is_the_latest() {
    let rig = Rig::new();
    rig.ok(&format!("run {PHOLD} --workers 2 --out out"));
    let file = rig.path("out/machines/0/saved/tombstones");
    let _unreadable = std::os::unix::net::UnixListener::bind(file).unwrap();
    rig.start("salvage out/machines/0 --out latest").exits_with(3).says("could not be read");
    let request: serde_json::Value =
        serde_json::from_slice(&fs::read(rig.path("out/run.json")).unwrap()).unwrap();
    let run = request["engine"]["local"]["job"]["run"].as_u64().unwrap();
    rig.ok(&format!("salvage out/machines/0 --run {run:016x} --out named"));
    ["latest", "named"].iter().for_each(|it| rig.assert_results(it, &rig.results("out")));
}

#[test]
fn agents_name_a_read_that_fails_too() {
    let rig = Rig::new();
    let machines = crate::cluster::Machines::start(&rig);
    rig.ok(&format!("run {PHOLD} --workers 2 {} --out out", machines.through(0)));
    let files = machines.hosts.iter().flat_map(|host| fs::read_dir(rig.path(host).join("saved")).unwrap());
    let parts =
        files.map(|file| file.unwrap().path()).filter(|file| file.extension() == Some("parquet".as_ref()));
    for part in Vec::from_iter(parts) {
        fs::remove_file(&part).and_then(|()| fs::create_dir(&part)).unwrap();
    }
    rig.start(&format!("follow {} --wait 5s", machines.through(0))).exits_with(3).says("Is a directory");
}

#[test]
fn nothing_advises_resuming_a_salvaged_folder() {
    let rig = Rig::new();
    rig.ok(&format!("run {PHOLD} --workers 2 --no-report --out out"));
    rig.ok("salvage out/machines/0 --out saved");
    std::fs::remove_file(&rig.parts("saved", "events")[0]).unwrap();
    for command in ["status saved", "report saved"] {
        assert!(!rig.start(command).wait().says("`tidewarp salvage`").stderr.contains("resume"));
    }
}
