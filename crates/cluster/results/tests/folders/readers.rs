//! A reader takes only what the index lists, as it lists it.

use std::fs;

use crate::rig::{Rig, TAIL, append, assert_says, part, rows};

#[test]
fn a_file_with_other_rows_is_refused() {
    for name in [&part(1), TAIL] {
        let rig = Rig::stopped(3);
        assert_eq!(rig.read().unwrap(), [true; 4]);
        rig.put(name, rows(0, 16).parquet);
        assert_says(rig.read(), &format!("{name} is not as it was written"));
    }
}

#[test]
fn a_part_or_a_tail_that_is_not_listed_is_refused_though_its_rows_are_right() {
    for name in [&part(3), TAIL] {
        let rig = Rig::new();
        append(&rig.begin().unwrap(), 3);
        rig.put(name, rows(3, 16).parquet);
        assert_says(rig.read(), &format!("{name} is not the run's"));
    }
}

#[test]
fn a_tail_is_not_joined_to_parts_that_it_does_not_follow() {
    let rig = Rig::stopped(3);
    let tail = fs::read(rig.path(TAIL)).unwrap();
    rig.remove(&part(2));
    assert_eq!(rig.read().unwrap(), [true; 2]);
    rig.remove(TAIL);
    append(&rig.resume().unwrap(), 5);
    rig.put(TAIL, tail);
    assert_says(rig.read(), "tail.parquet is that of an earlier stop");
}

#[test]
fn a_reader_that_has_a_file_in_hand_is_not_misled_when_it_is_replaced() {
    let rig = Rig::stopped(3);
    let (folder, tail) = (rig.folder(), fs::read(rig.path(TAIL)).unwrap());
    rig.report("first").unwrap();
    rig.report("second").unwrap();
    assert!(folder.check_as_written("report.html".as_ref(), b"first").unwrap());
    append(&rig.resume().unwrap(), 5);
    assert!(folder.check_as_written(TAIL.as_ref(), &tail).is_ok());
}

#[test]
fn another_scenario_is_known_for_one() {
    let folder = Rig::stopped(1);
    assert_eq!(
        ["its own", "another"].map(|it| folder.folder().is_of_scenario(it).unwrap()),
        [Some(true), Some(false)]
    );
}
