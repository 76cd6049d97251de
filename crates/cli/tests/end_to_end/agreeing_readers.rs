//! Whatever happens to a folder, its readers agree with each other and with a sequential run.

use std::fs;
use std::path::Path;

use rustix::process::Signal;
use tidewarp_results::Folder;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cluster::Machines;
use crate::rig::{PHOLD, Rig, SLOWLY, poll};

const ENDLESS: &str = "--set phold.end=1000000000000";

/// Changes the name of the library in the footer, which leaves the rows as they are.
fn damage_footer(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    let place = bytes.windows(7).rposition(|word| word == b"parquet" || word == b"tidewar").unwrap();
    bytes[place] ^= 0x20;
    fs::write(file, bytes).unwrap();
}

fn end_by(signal: Signal, rig: &Rig, line: &str, out: &str, parts: usize) {
    let mut command = rig.start(line);
    rig.wait_for_parts(&mut command, out, parts);
    command.process().signal(signal);
    command.wait();
    poll(|| (!Folder::at(rig.path(out)).is_in_use().unwrap()).then_some(())).unwrap();
}

#[test]
fn after_drawn_commands_kills_and_damage() {
    let rig = Rig::new();
    for seed in 0..3 {
        let (out, mut printed) = (format!("out-{seed}"), String::new());
        let mut line = format!("run {PHOLD} {SLOWLY} {ENDLESS} --no-report --out {out}");
        for step in 0..3 {
            let draw = |what, choices: usize| xxh3_64_with_seed(&[step, what], seed) as usize % choices;
            let parts = rig.parts(&out, "events").len() + 2 + draw(0, 2);
            end_by([Signal::KILL, Signal::INT][draw(1, 2)], &rig, &line, &out, parts);
            line = format!("resume {out} --no-report");
            rig.ok(&format!("verify {out}"));
            let (folder, all) =
                (Folder::at(rig.path(&out)), rig.start(&format!("follow {out}")).exits_with(3));
            assert!(all.stdout.starts_with(&printed) || printed.starts_with(&all.stdout), "seed {seed}");
            // Rows that only the agents' disks have are printed, and their file is called missing.
            let has_more = all.stdout.lines().count() as u64 - 1 > folder.rows_of("events").unwrap();
            let missing = || rig.status(&out)["missing"].as_array().cloned().unwrap();
            assert!(!has_more || !missing().is_empty(), "seed {seed}");
            assert!(!all.stderr.contains("not every saved row"), "seed {seed}: {}", all.stderr);
            printed = all.stdout;

            let names = folder.file_names("events").unwrap();
            let name = names[draw(2, names.len())].to_str().unwrap();
            match draw(3, 3) {
                0 => fs::remove_file(folder.place(name)).unwrap(),
                1 => fs::write(folder.place(name), "cut short").unwrap(),
                _ => damage_footer(&folder.place(name)),
            }
            assert!(missing().contains(&name.into()), "seed {seed}: status leaves out {name}");
            let some = rig.start(&format!("follow {out}")).exits_with(3);
            assert!(printed.starts_with(&some.stdout) || some.stdout.starts_with(&printed), "seed {seed}");
            assert!(
                some.stdout.len() >= printed.len() || some.stderr.contains(name),
                "seed {seed}: {}",
                some.stderr
            );
            if folder.has(name).unwrap() {
                rig.start(&format!("verify {out}")).exits_with(4);
            }
        }
    }
}

#[test]
fn a_damaged_footer_or_scenario_bars_a_deletion() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    rig.ok(&format!("run {PHOLD} --workers 2 {} --out out", machines.through(0)));
    damage_footer(&rig.parts("out", "events")[1]);
    rig.start("delete out").exits_with(2).says("part-000001");
    rig.ok("resume out");
    let request = rig.json("out/run.json");
    fs::remove_file(rig.path("out/index.json")).unwrap();
    rig.edit("out/run.json", |it| it["scenario"]["overrides"].as_array_mut().unwrap().push("seed=9".into()));
    rig.start("delete out").exits_with(2).says("do not hold the scenario");
    rig.write("out/run.json", &request.to_string());
    rig.ok("delete out");
}

#[test]
fn a_resumption_that_reaches_no_agent_records_neither_a_summary_nor_its_copies() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    end_by(
        Signal::KILL,
        &rig,
        &format!("run {PHOLD} {SLOWLY} {ENDLESS} {} --out out", machines.through(0)),
        "out",
        1,
    );
    drop(machines);
    let request = rig.json("out/run.json");
    rig.start("resume out --copies 3 --wait 1s").exits_with(3);
    assert!(rig.json("out/summary.json").is_null());
    assert_eq!(rig.json("out/run.json"), request);
}

#[test]
fn a_users_hidden_files_and_notes_are_kept() {
    let (rig, hidden) = (Rig::new(), ["out/.made", "out/.tidewarp-checksums", "out/.earlier-summary.json"]);
    fs::create_dir(rig.path("out")).unwrap();
    hidden.iter().for_each(|name| rig.write(name, "mine"));
    end_by(Signal::INT, &rig, &format!("run {PHOLD} {SLOWLY} {ENDLESS} --out out"), "out", 1);
    let noted = [Folder::REQUEST, Folder::SUMMARY];
    noted.iter().for_each(|name| rig.edit(&format!("out/{name}"), |it| it["note"] = "mine".into()));
    end_by(Signal::INT, &rig, "resume out", "out", rig.parts("out", "events").len() + 1);
    assert!(hidden.iter().all(|name| rig.path(name).exists()));
    assert!(noted.iter().all(|name| rig.json(&format!("out/set-aside/{name}"))["note"] == "mine"));
    assert_eq!(fs::read_dir(rig.path("out/set-aside")).unwrap().count(), noted.len());
}
