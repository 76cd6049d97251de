//! The record has room of its own, and does not take much.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewarp_credentials::Credentials;
use tidewarp_register::{Host, Register, Supervision, SupervisionSettings, Swap, find_etcd};

use crate::host::PORT;
use crate::rig::loopback_subnet;

const DISK_VARIABLE: &str = "TIDEWARP_TEST_DISK";

/// Runs the calling test again in namespaces of its own, where it can mount a small disk.
fn on_small_disk(test: impl AsyncFnOnce(&Path)) {
    if let Some(disk) = std::env::var_os(DISK_VARIABLE) {
        return tokio::runtime::Runtime::new().unwrap().block_on(test(disk.as_ref()));
    }
    let disk = tempfile::tempdir().unwrap();
    let mounts =
        r#"mount -t tmpfs -o size=8m none "$0" && mount -t tmpfs -o size=1g none /dev/shm && exec "$@""#;
    let mut again = Command::new("unshare");
    again.args(["--map-root-user", "--mount", "sh", "-c", mounts]).arg(disk.path());
    again.arg(std::env::current_exe().unwrap()).args(["--exact", std::thread::current().name().unwrap()]);
    assert!(again.env(DISK_VARIABLE, disk.path()).status().unwrap().success());
}

/// Each time, the disk is first filled with whatever has been freed.
async fn write_on_full_disk(register: &Register, disk: &Path) {
    for round in 0..40 {
        fs::write(disk.join(format!("filler-{round}")), vec![0; 9 << 20]).unwrap_err();
        write(register, vec![round; 500 * usize::from(round)].into()).await;
    }
}

async fn write(register: &Register, value: Bytes) {
    let began = Instant::now();
    loop {
        assert!(began.elapsed() < Duration::from_secs(90), "the record cannot be written");
        if let Ok(old) = register.read().await
            && matches!(register.swap(old, value.clone()).await, Ok(Swap::Done))
            && let Ok(new) = register.read().await
        {
            return assert_eq!(new, Some(value));
        }
    }
}

fn supervise(folder: &Path) -> Supervision {
    let name = format!("{}.1", loopback_subnet());
    let settings = SupervisionSettings {
        cluster: 0,
        listen: name.parse().unwrap(),
        hosts: vec![Host { name, port: PORT }],
        me: Some(0),
        zone: None,
        folder: folder.join("etcd"),
        credentials: Credentials::generate(&[""; 0]).unwrap(),
        etcd: find_etcd().unwrap(),
    };
    Supervision::start(settings).unwrap()
}

#[test]
fn the_record_in_a_folder_can_be_written_on_a_full_disk() {
    on_small_disk(async |disk| {
        write_on_full_disk(&Register::file(disk).unwrap(), disk).await;
        write(&Register::file(disk).unwrap(), "after a restart".into()).await;
    });
}

#[test]
fn a_supervised_etcd_answers_on_a_full_disk_and_leaves_nothing_in_memory() {
    on_small_disk(async |disk| {
        let supervision = supervise(disk);
        write_on_full_disk(&supervision.register(), disk).await;
        drop(supervision);
        crate::rig::wait_until("its files are gone", || fs::read_dir("/dev/shm").unwrap().count() == 0);
    });
}

#[test]
fn a_supervised_etcd_starts_on_a_disk_that_has_no_room_at_all() {
    on_small_disk(async |disk| {
        fs::write(disk.join("filler"), vec![0; 9 << 20]).unwrap_err();
        write(&supervise(disk).register(), "a record".into()).await;
        crate::rig::wait_until("its files are gone", || fs::read_dir("/dev/shm").unwrap().count() == 0);
    });
}

#[test]
fn and_on_a_read_only_one_that_has_the_files_of_its_last_life() {
    on_small_disk(async |disk| {
        ["private", "data"].iter().for_each(|it| fs::create_dir_all(disk.join("etcd").join(it)).unwrap());
        assert!(
            Command::new("mount").args(["-o", "remount,ro,size=1g"]).arg(disk).status().unwrap().success()
        );
        write(&supervise(disk).register(), "a record".into()).await;
    });
}

#[test]
fn and_on_one_that_has_bytes_but_few_inodes_or_none() {
    on_small_disk(async |disk| {
        for inodes in [1, 5, 7, 12] {
            let options = format!("remount,size=1g,nr_inodes={inodes}");
            assert!(Command::new("mount").args(["-o", &options]).arg(disk).status().unwrap().success());
            write(&supervise(disk).register(), "a record".into()).await;
        }
    });
}

#[tokio::test]
async fn a_member_does_not_keep_every_large_record_in_memory() {
    let folder = tempfile::tempdir().unwrap();
    let supervision = supervise(folder.path());
    for round in 0..1500 {
        write(&supervision.register(), vec![round as u8; 256 << 10].into()).await;
    }
    let status = fs::read_to_string(format!("/proc/{}/status", supervision.member_pid().unwrap())).unwrap();
    let kibibytes = status.split_whitespace().skip_while(|&word| word != "RssAnon:").nth(1).unwrap();
    assert!(kibibytes.parse::<u64>().unwrap() < 300 << 10, "{kibibytes} KiB");
}
