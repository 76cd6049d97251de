//! The index itself may be taken, lost, damaged, out of date, or wanted by two commands at once.

use std::fs;

use tidewarp_results::Folder;

use crate::rig::{MINE, Rig, append, assert_says, part, summary};

#[test]
fn a_new_run_refuses_someone_elses_index() {
    let rig = Rig::new();
    rig.put(Folder::INDEX, MINE);
    assert_says(rig.begin(), "index.json is in the way");
    rig.assert_kept(Folder::INDEX);
}

#[test]
fn a_damaged_one_proves_nothing_and_is_set_aside() {
    let rig = Rig::stopped(2);
    rig.put(Folder::INDEX, MINE);
    assert_eq!(rig.read().unwrap(), [false; 3]);
    append(&rig.resume().unwrap(), 3);
    assert_eq!(rig.read().unwrap(), [true; 3]);
    rig.assert_kept("set-aside/index.json");
}

#[test]
fn a_later_one_is_refused_by_name_and_left_alone() {
    let (rig, later) = (Rig::stopped(2), r#"{"format": 77}"#);
    rig.put(Folder::INDEX, later);
    assert_says(rig.read(), "index.json is format 77");
    assert_says(rig.resume(), "index.json is format 77");
    assert_says(rig.report("page"), "index.json is format 77");
    assert_eq!(fs::read_to_string(rig.path(Folder::INDEX)).unwrap(), later);
}

/// Its name is not synced before the parts get theirs.
#[test]
fn parts_that_a_power_cut_has_left_unlisted_are_taken_back() {
    let rig = Rig::new();
    let writer = rig.begin().unwrap();
    append(&writer, 1);
    let earlier = fs::read(rig.path(Folder::INDEX)).unwrap();
    append(&writer, 3);
    drop(writer);
    rig.put(Folder::INDEX, earlier);
    assert_says(rig.read(), &part(1));
    append(&rig.resume().unwrap(), 3);
    assert_eq!(rig.read().unwrap(), [true; 3]);
    assert!(!rig.path(Folder::SET_ASIDE).exists());
}

#[test]
fn reports_and_a_run_lose_none_of_each_others_entries() {
    let rig = Rig::new();
    let writer = rig.begin().unwrap();
    std::thread::scope(|scope| {
        for author in 0..3 {
            let rig = &rig;
            scope.spawn(move || (0..20).for_each(|page| rig.report(&format!("{author} {page}")).unwrap()));
        }
        scope.spawn(|| (0..60).for_each(|_| assert!(!rig.read().unwrap().contains(&false))));
        append(&writer, 60);
    });
    assert_eq!(rig.read().unwrap(), [true; 60]);
    assert!(rig.folder().is_proved(Folder::REPORT.as_ref()).unwrap());
    assert!(!rig.path(Folder::SET_ASIDE).exists());
}

#[test]
fn it_keeps_a_withdrawn_summary_until_there_is_another() {
    let rig = Rig::stopped(2);
    rig.resume().unwrap().write_summary(&summary(2)).unwrap();
    rig.resume().unwrap().withdraw_summary().unwrap();
    assert_eq!(rig.folder().summary().unwrap(), None);
    assert_eq!(rig.resume().unwrap().last_summary().unwrap(), Some(summary(2)));
    rig.resume().unwrap().write_summary(&summary(3)).unwrap();
    rig.remove(Folder::SUMMARY);
    assert_eq!(rig.resume().unwrap().last_summary().unwrap(), None);
}
