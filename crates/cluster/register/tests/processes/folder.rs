//! The record in a folder.

use std::fs;

use bytes::Bytes;
use rustix::process::Signal;
use tidewarp_register::{Register, Swap};

use crate::rig::Rig;

#[test]
fn a_process_stopped_or_killed_in_mid_swap_holds_nobody_up() {
    let mut rig = Rig::sharing_a_folder(3);
    rig.start(&[0, 1, 2]);
    for round in 0..12 {
        let (victim, others) = (round % 3, [(round + 1) % 3, (round + 2) % 3]);
        rig.expect_progress(&[victim]);
        rig.signal_machines(&[victim], Signal::STOP);
        rig.expect_progress(&others);
        if round % 2 == 0 {
            rig.signal_machines(&[victim], Signal::CONT);
        } else {
            rig.kill(&[victim]);
            rig.start(&[victim]);
        }
    }
    assert_eq!(rig.records(), 1);
}

#[tokio::test]
async fn old_values_are_deleted_and_a_damaged_one_reads_as_empty() {
    let folder = tempfile::tempdir().unwrap();
    let register = Register::file(folder.path()).unwrap();
    let (first, second) = (Bytes::from("first"), Bytes::from("second"));
    assert_eq!(register.swap(None, first.clone()).await.unwrap(), Swap::Done);
    assert_eq!(register.swap(None, second.clone()).await.unwrap(), Swap::Conflict(Some(first.clone())));
    assert_eq!(register.swap(Some(first), second.clone()).await.unwrap(), Swap::Done);
    assert_eq!(Register::file(folder.path()).unwrap().read().await.unwrap(), Some(second.clone()));

    let files: Vec<_> =
        fs::read_dir(folder.path().join("record")).unwrap().map(|file| file.unwrap().path()).collect();
    assert_eq!(files.len(), 2, "a marker and a value");
    files.iter().for_each(|file| fs::write(file, "secund").unwrap());
    assert_eq!(register.read().await.unwrap(), None);
    assert_eq!(register.swap(None, second).await.unwrap(), Swap::Done);
}
