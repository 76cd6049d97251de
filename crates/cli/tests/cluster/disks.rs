//! Disks that come back empty, old or corrupt, that fill up, and that are lost.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use reqwest::{Method, StatusCode};
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use tidewarp_api::Submission;
use tidewarp_checkpoint::{Manifest, Outcome, PieceId, PieceStore, Settings};
use tidewarp_format::SUBMISSION;
use tidewarp_model::Scenario;
use tidewarp_node::RealDisk;
use tidewarp_results::{Folder, part_name};

use crate::job::{Job, SCENARIO, settings};
use crate::rig::{Cluster, eventually, signal};

fn saved_files(data: &Path) -> Vec<PathBuf> {
    fs::read_dir(data.join("saved")).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn corrupt(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    match bytes.len() {
        length if length % 2 == 0 => bytes.truncate(length / 2),
        length => bytes[length / 2] ^= 1,
    }
    fs::write(file, bytes).unwrap();
}

fn holds_everything(data: &Path, manifest: &Manifest) -> bool {
    let disk = RealDisk::inside(data.to_owned());
    manifest.pieces().all(|held| PieceStore(&disk).piece(held.id).is_ok())
}

/// Returns a copy of the machine's data folder.
fn back_up(cluster: &Cluster, machine: usize) -> PathBuf {
    let backup = cluster.path(&format!("backup{machine}"));
    cluster.signal_machine(machine, Signal::STOP);
    let copied = std::process::Command::new("cp").arg("-r").args([&cluster.data(machine), &backup]).status();
    assert!(copied.unwrap().success());
    cluster.signal_machine(machine, Signal::CONT);
    backup
}

fn restore(data: &Path, backup: &Path) {
    fs::remove_dir_all(data).unwrap();
    fs::rename(backup, data).unwrap();
}

/// With three copies on three machines the run cannot go on until the victim is back and has caught up.
fn comes_back(spoil: impl FnOnce(&Path, &Path)) {
    let mut cluster = Cluster::start_debugged(3);
    let (mut job, first) = Job::held(&cluster, &Settings { copies: 3, ..settings() });
    let victim = cluster.follower();
    let (data, backup) = (cluster.data(victim), back_up(&cluster, victim));
    first.release();

    let mut second = job.hold_after(&cluster, job.manifest(&cluster).gvt);
    // The backup may hold a checkpoint that was not yet published when it was made, and would then not be old.
    if holds_everything(&backup, &second.manifest) {
        second.release();
        second = job.hold_after(&cluster, second.manifest.gvt);
    }
    cluster.kill(victim);
    spoil(&data, &backup);
    assert!(!holds_everything(&data, &second.manifest));
    cluster.boot(victim);
    let status = eventually("its first answer", || cluster.api.json(victim, &job.path));
    assert!(status["published_gvt"].as_u64().unwrap() >= second.manifest.gvt);
    let manifest = job.finish_recovered(&cluster, &second);
    assert!(holds_everything(&data, &manifest));
}

#[test]
fn a_machine_comes_back_with_an_empty_disk() {
    comes_back(|data, _| fs::remove_dir_all(data).unwrap());
}

#[test]
fn a_machine_comes_back_with_an_old_disk() {
    comes_back(restore);
}

#[test]
fn a_machine_comes_back_with_every_file_corrupt() {
    comes_back(|data, _| saved_files(data).iter().for_each(|file| corrupt(file)));
}

#[test]
fn a_part_that_was_listed_is_never_denied_while_its_run_catches_up() {
    let mut cluster = Cluster::start_debugged(3);
    let (mut job, mut hold) = Job::held(&cluster, &settings());
    let backups = [0, 1, 2].map(|machine| back_up(&cluster, machine));
    let later = job.manifest(&cluster).parts[0].len() + 1;
    while hold.manifest.parts[0].len() <= later {
        hold.release();
        hold = job.hold_after(&cluster, hold.manifest.gvt);
    }
    let part = hold.manifest.parts[0][later].piece.id;
    (0..3).for_each(|machine| cluster.kill(machine));
    for (machine, backup) in backups.iter().enumerate() {
        restore(&cluster.data(machine), backup);
        cluster.boot(machine);
    }
    let bytes = eventually("the part to be made again", || {
        let answer = cluster.api.request(Method::GET, 0, &format!("/pieces/{part}")).send().ok()?;
        assert_ne!(answer.status(), StatusCode::NOT_FOUND);
        answer.error_for_status().ok()?.bytes().ok()
    });
    assert!(part.matches(&bytes));
    job.finish(&cluster);

    let never_listed = format!("/pieces/{}", PieceId { hash: !part.hash, ..part });
    assert_eq!(
        cluster.api.request(Method::GET, 0, &never_listed).send().unwrap().status(),
        StatusCode::NOT_FOUND
    );
}

#[test]
fn a_part_that_rots_after_the_run_is_served_from_its_other_copy_and_repaired() {
    let cluster = Cluster::start(3);
    let job = &mut Job::submit(&cluster, &[], &settings());
    let held = &job.finish(&cluster).parts[0][0].piece;
    let machine = cluster.api.machine_at(&held.holders[0]);
    corrupt(&cluster.data(machine).join("saved").join(held.id.to_string()));
    assert!(
        held.id
            .matches(&eventually("the part", || cluster.api.get(machine, &format!("/pieces/{}", held.id))))
    );
    let is_intact =
        |&machine: &usize| PieceStore(&RealDisk::inside(cluster.data(machine))).piece(held.id).is_ok();
    eventually("a second intact copy", || ((0..3).filter(is_intact).count() >= 2).then_some(()));
}

#[test]
fn a_full_disk_takes_its_machine_out() {
    let cluster = Cluster::start_debugged(3);
    let (mut job, hold) = Job::held(&cluster, &settings());
    // Unlike a small file system, a limit on file sizes needs no privilege. Writes fail just the same.
    let no_room = Rlimit { current: Some(0), maximum: Some(0) };
    prlimit(Some(cluster.agent_pid(cluster.follower())), Resource::Fsize, no_room).unwrap();
    hold.release();
    assert_eq!(job.finish_recovered(&cluster, &hold).statistics.machines, 2);
    assert!((0..3).all(|machine| cluster.api.get(machine, "/agent").is_some()), "an agent died of it");
}

#[test]
fn losing_every_holder_of_a_piece_stops_the_run_until_it_is_recomputed() {
    let mut cluster = Cluster::start_debugged(5);
    let (mut job, hold) = Job::held(&cluster, &Settings { patience: Duration::from_secs(2), ..settings() });
    let lost = &hold.manifest.parts[0][0].piece;
    cluster.kill_together(Vec::from_iter(lost.holders.iter().map(|holder| cluster.api.machine_at(holder))));
    let Outcome::Stopped { reason } = job.wait_for_end(&cluster).outcome else { panic!("it went on") };
    let reason = reason.to_string();
    assert!(lost.holders.iter().all(|holder| reason.contains(&**holder)), "{reason}");
    let survivor = &cluster.api.addresses[cluster.running()[0]];
    let follower = cluster.command("follow").arg(format!("https://{survivor}{}", job.path)).output().unwrap();
    let complaint = String::from_utf8_lossy(&follower.stderr);
    assert_eq!(follower.status.code(), Some(3), "{complaint}");
    assert!(lost.holders.iter().all(|holder| complaint.contains(&**holder)), "{complaint}");
    assert!(complaint.contains(&format!("{}-", lost.id.history.run)), "no piece is named in: {complaint}");

    job.order(&cluster, "resume", serde_json::json!({ "recompute": true, "settings": settings() }));
    job.finish_recovered(&cluster, &hold);
}

#[test]
fn a_command_that_never_saw_the_lost_manifest_reports_no_earlier_gvt() {
    let mut cluster = Cluster::only_operators_etcd(3);
    (0..2).for_each(|machine| cluster.boot(machine));
    let (scenario, out) = (cluster.path("scenario.toml"), cluster.path("out"));
    fs::write(&scenario, SCENARIO).unwrap();
    let mut run = cluster.command("run");
    run.arg(scenario).arg("--out").arg(&out).args(["--cluster", &cluster.api.addresses[..3].join(",")]);
    run.args(["--set", "phold.work_ns=1_000_000", "--checkpoint-interval", "50ms"]);
    let mut run = run.arg("--no-report").stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    eventually("a first part", || out.join("events/part-000000.parquet").exists().then_some(()));

    // The command has already asked for the next manifest, so it takes more than one to leave it behind.
    signal(Pid::from_child(&run), Signal::STOP);
    let published = || cluster.api.json(0, "/runs")?[0]["published_gvt"].as_u64();
    let told = (0..4).fold(0, |told, _| eventually("a later GVT", || published().filter(|&gvt| gvt > told)));
    (0..2).for_each(|machine| cluster.kill(machine));
    cluster.boot(2);
    signal(Pid::from_child(&run), Signal::CONT);

    assert_eq!(run.wait().unwrap().code(), Some(3));
    let summary = Folder::at(&out).summary().unwrap().unwrap();
    assert!(summary.published_gvt >= Some(told), "{:?} is before {told}", summary.published_gvt);
    assert!(summary.missing.contains(&"the last manifest".into()), "{:?}", summary.missing);

    let status = cluster.command("status").arg(&out).arg("--json").output().unwrap();
    assert!(status.status.success(), "{status:?}");
    let status: serde_json::Value = serde_json::from_slice(&status.stdout).unwrap();
    assert!(status["state"] == "stopped" && status["published_gvt"].as_u64() >= Some(told), "{status}");
}

#[test]
fn a_run_that_stops_while_old_disks_catch_up_with_its_folder_counts_the_folders_rows() {
    let mut cluster = Cluster::start(3);
    let (scenario, out) = (cluster.path("scenario.toml"), cluster.path("out"));
    let text = "model = 'phold'\nseed = 1\nphold = { lps = 500, end = 1_000_000_000_000, work_ns = 600_000 }\n\
                output.tables = ['events']";
    fs::write(&scenario, text).unwrap();
    let resume = |cluster: &Cluster| cluster.command("resume").arg(&out).spawn().unwrap();
    let cut_the_power_at = |part, mut command: Child, cluster: &mut Cluster| {
        for part in 0..part {
            eventually("the next part", || out.join("events").join(part_name(part)).exists().then_some(()));
        }
        command.kill().and_then(|()| command.wait()).unwrap();
        cluster.kill_together(0..3);
    };

    let mut run = cluster.command("run");
    run.arg(scenario).arg("--out").arg(&out).args(["--checkpoint-interval", "100ms"]);
    cut_the_power_at(1, run.args(["--cluster", &cluster.api.addresses[0]]).spawn().unwrap(), &mut cluster);
    let disks = [0, 1, 2].map(|machine| (cluster.data(machine), cluster.path(&format!("old-{machine}"))));
    for (disk, old) in &disks {
        fs::create_dir(old).unwrap();
        assert!(Command::new("cp").arg("-a").arg(disk.join("saved")).arg(old).status().unwrap().success());
    }
    let mut cluster = cluster.booted();
    cut_the_power_at(24, resume(&cluster), &mut cluster);
    for (disk, old) in &disks {
        eventually("etcd to leave the disk", || fs::remove_dir_all(disk).ok());
        fs::rename(old, disk).unwrap();
    }

    let cluster = cluster.booted();
    let listed = || cluster.api.json(0, "/runs")?[0]["run"].as_str().map(|run| format!("/runs/{run}"));
    let path = eventually("the run", listed);
    let mut command = resume(&cluster);
    std::thread::sleep(Duration::from_secs(1));
    signal(Pid::from_child(&command), Signal::TERM);
    assert_eq!(command.wait().unwrap().code(), Some(3));
    let followed = cluster.command("follow").arg(&out).output().unwrap().stdout;
    let held = String::from_utf8(followed).unwrap().lines().count() as u64 - 1;
    let saved = eventually("the run's rows", || cluster.api.json(0, &path)?["tables"][0]["rows"].as_u64());
    assert!(saved < held, "the disks had caught up");
    assert_eq!(Folder::at(&out).summary().unwrap().unwrap().rows["events"], held);
}

#[test]
fn a_run_that_only_unlisted_machines_hold_is_read_through_every_host() {
    let mut cluster = Cluster::with_operators_etcd(3);
    // As on a full disk, which keeps room only for the catalog.
    let (coordinator, no_room) = (cluster.coordinator(), Rlimit { current: Some(4000), maximum: Some(4000) });
    for host in 0..3 {
        prlimit(Some(cluster.agent_pid(host)), Resource::Fsize, no_room).unwrap();
    }
    cluster.add_address();
    for guest in [3, 4] {
        cluster.boot(guest);
        cluster.wait_until_healthy(guest);
    }
    let mut job = Job::submit(&cluster, &[&format!("seed=1{}", " ".repeat(5000))], &settings());
    let manifest = job.finish(&cluster);
    assert!(manifest.scenario.holders.iter().all(|holder| cluster.api.machine_at(holder) >= 3));

    let paths =
        ["", "/manifest", "/tables/events/parts", "/tables/events"].map(|path| format!("{}{path}", job.path));
    let piece = format!("/pieces/{}", manifest.parts[0][0].piece.id);
    let read_through = |cluster: &Cluster, host| {
        paths.iter().chain([&piece]).for_each(|path| _ = eventually(path, || cluster.api.get(host, path)));
    };
    (0..3).for_each(|host| read_through(&cluster, host));

    // A new coordinator, and a host that remembers nothing.
    cluster.kill(coordinator);
    eventually("another coordinator", || (cluster.coordinator() != coordinator).then_some(()));
    cluster.boot(coordinator);
    read_through(&cluster, coordinator);
}

#[test]
fn a_finished_run_is_read_after_a_power_cut_from_fewer_machines_than_it_has_copies() {
    let mut cluster = Cluster::start(3);
    let mut job = Job::submit(&cluster, &[], &Settings { copies: 3, ..settings() });
    let before = job.finish(&cluster);
    (0..3).for_each(|machine| cluster.signal_machine(machine, Signal::KILL));
    (0..3).for_each(|machine| cluster.kill(machine));
    // The power may fail before any catalog has the finish.
    let is_catalog = |file: &PathBuf| file.file_name().unwrap().to_string_lossy().starts_with("catalog-");
    let files = (0..3).flat_map(|machine| saved_files(&cluster.data(machine)));
    files.filter(is_catalog).for_each(|file| fs::remove_file(file).unwrap());
    (0..2).for_each(|machine| cluster.boot(machine));
    let after = job.wait_for_end(&cluster);
    assert_eq!((after.published_gvt(), after.outcome), (Some(before.gvt), Outcome::Finished));
}

#[test]
fn a_submission_that_is_refused_leaves_no_files() {
    let cluster = Cluster::with_operators_etcd(2);
    let little_room = Rlimit { current: Some(1 << 20), maximum: Some(1 << 20) };
    prlimit(Some(cluster.agent_pid(cluster.follower())), Resource::Fsize, little_room).unwrap();
    let scenario =
        Scenario::new("test.toml", &format!("{SCENARIO}\n#{}", "x".repeat(2 << 20)), &[""; 0]).unwrap();
    let body = SUBMISSION.encode(&Submission { scenario, settings: settings() });
    let refusal = eventually("an answer", || {
        let request = cluster.api.request(Method::PUT, 0, "/runs/7").timeout(Duration::from_secs(80));
        request.body(body.clone()).send().ok().filter(|answer| answer.status() != 503)
    });
    assert_eq!(refusal.status(), 410);
    let is_scenario = |file: PathBuf| file.extension().is_some_and(|it| it == "scenario");
    let is_left = || (0..2).flat_map(|machine| saved_files(&cluster.data(machine))).any(is_scenario);
    eventually("the scenario to go", || (!is_left()).then_some(()));
}

#[test]
fn a_machine_that_was_down_for_a_refusal_removes_the_scenario_when_it_is_back() {
    let mut cluster = Cluster::with_operators_etcd(2);
    let run = crate::salvaging::finished(&cluster, &[]);
    let is_scenario = |file: &PathBuf| file.extension().is_some_and(|it| it == "scenario");
    let kept = saved_files(&cluster.data(1)).into_iter().find(is_scenario).unwrap();

    // As if it had saved the scenario of run 7, and been killed before it was told of the refusal.
    cluster.kill(1);
    let left =
        kept.with_file_name(kept.file_name().unwrap().to_str().unwrap().replace(&run, "0000000000000007"));
    fs::copy(&kept, &left).unwrap();
    cluster.boot(1);
    eventually("the scenario to go", || (!left.exists()).then_some(()));
    assert!(kept.exists());
}

/// Its disk has 20 MiB, and only the agent sees it. Gives the path of a file with which to fill that.
fn boot_on_a_small_disk(cluster: &mut Cluster, machine: usize) -> String {
    let unshare = "unshare --map-root-user --mount";
    let (data, program) = (cluster.data(machine), cluster.path(&format!("on-small-disk-{machine}")));
    let script = format!("mount -t tmpfs -o size=20m none {}; exec \"$0\" \"$@\"", data.display());
    let line =
        format!("#!/bin/sh\nexec {unshare} sh -ec '{script}' {} \"$@\"", env!("CARGO_BIN_EXE_tidewarp"));
    fs::create_dir_all(&data).and_then(|()| fs::write(&program, line)).unwrap();
    fs::set_permissions(&program, std::os::unix::fs::PermissionsExt::from_mode(0o700)).unwrap();
    cluster.boot_program(machine, &program);
    format!("/proc/{}/root{}/filler", cluster.agent_pid(machine).as_raw_nonzero(), data.display())
}

#[test]
fn hosts_on_small_disks_that_are_full_keep_room_for_the_catalog() {
    let mut cluster = Cluster::only_operators_etcd(3);
    let fillers = [0, 1, 2].map(|host| boot_on_a_small_disk(&mut cluster, host));
    for (host, filler) in fillers.iter().enumerate() {
        cluster.wait_until_healthy(host);
        fs::write(filler, vec![1; 20 << 20]).unwrap_err();
    }
    cluster.add_address();
    for guest in [3, 4] {
        cluster.boot(guest);
        cluster.wait_until_healthy(guest);
    }
    let run = Job::submit(&cluster, &[], &settings()).finish(&cluster).run();
    let knows_it = |filler: &&String| {
        let disk = RealDisk::inside(Path::new(filler).parent().unwrap());
        tidewarp_catalog::files::read(&disk).unwrap().catalog.entry(run).is_some()
    };
    assert!(fillers.iter().filter(knows_it).count() >= 2);
}

#[test]
fn a_small_disk_that_is_nearly_full_is_told_of_before_any_write_fails() {
    let mut cluster = Cluster::only_operators_etcd(2);
    let filler = boot_on_a_small_disk(&mut cluster, 0);
    cluster.boot(1);
    let shows = |path, text: &str| {
        eventually(text, || String::from_utf8(cluster.api.get(0, path)?).ok().filter(|it| it.contains(text)))
    };
    shows("/metrics", "tidewarp_disk_bytes 20971520");
    assert_eq!((&*shows("/health", "ok"), cluster.log(0).contains("nearly full")), ("ok", false));

    fs::write(&filler, vec![1; 19 << 20]).unwrap();
    shows("/health", "ok, but its disk is nearly full");
    shows("/metrics", "tidewarp_disk_nearly_full 1");
    assert_eq!(cluster.log(0).matches("nearly full").count(), 1);
    fs::remove_file(filler).unwrap();
    shows("/metrics", "tidewarp_disk_nearly_full 0");
}
