//! A command replaces or removes only what it made, and nothing that was saved.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use tidewarp_results::{State, part_name};

use crate::resuming::every_stop;
use crate::rig::{PHOLD, Rig, SLOWLY};
use crate::samples::files;

pub const STUDY: &str = "assign town/scenario.toml --iterations 2";
pub const COMPARISON: &str = "compare study --project town/project.toml --seeds 2";
const MINE: &str = "the only copy";

/// The example, and a study of it.
pub fn town_with_study() -> Rig {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok(&format!("{STUDY} --sequential --out study"));
    rig
}

pub fn plant(rig: &Rig, name: &str) {
    fs::create_dir_all(rig.path(name).parent().unwrap()).unwrap();
    rig.write(name, MINE);
}

#[track_caller]
pub fn assert_kept(rig: &Rig, name: &str) {
    assert_eq!(fs::read_to_string(rig.path(name)).ok().as_deref(), Some(MINE), "{name}");
}

/// The names come from what each command leaves, so a file that is added to it is tried too.
#[test]
fn every_name_that_a_command_writes_is_refused_if_it_is_taken() {
    let rig = town_with_study();
    rig.ok("run town/scenario.toml --out saved");
    let commands = [
        ("run town/scenario.toml --trace".into(), &["cluster.json"][..]),
        (format!("{STUDY} --counts town/counts.csv --workers 2"), &["machines"]),
        (format!("{COMPARISON} --iterations 1 --sequential"), &[]),
        ("salvage saved/machines/0".into(), &["after-gaps"]),
    ];
    for (command, passing) in commands {
        rig.ok(&format!("{command} --out out"));
        let left =
            fs::read_dir(rig.path("out")).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
        let names: Vec<_> = left.filter(|name| !name.starts_with('.')).collect();
        for name in names.iter().map(String::as_str).chain(passing.iter().copied()) {
            fs::remove_dir_all(rig.path("out")).unwrap();
            plant(&rig, &format!("out/{name}{}", if name.contains('.') { "" } else { "/mine.parquet" }));
            rig.refuses(&format!("{command} --out out"), "out");
        }
        fs::remove_dir_all(rig.path("out")).unwrap();
    }
}

#[test]
fn what_a_command_does_not_need_is_left_alone() {
    let rig = town_with_study();
    let names = ["out/local/survey.csv", "out/machines/0/list.txt", "out/.draft-letter", "out/report.html"];
    names.iter().for_each(|name| plant(&rig, name));
    rig.write("cut.toml", "[[close]]\nlinks = [\"D2-E2\", \"D6-E6\"]\n");
    let before = files(&rig.path("out"));
    rig.start("compare study --project cut.toml --out out --sequential --no-report").exits_with(2);
    assert_eq!(files(&rig.path("out")), before);
    rig.ok(&format!("{STUDY} --sequential --no-report --out out"));
    rig.refuses("report out", "report.html");
    names.iter().for_each(|name| assert_kept(&rig, name));

    // Its links.csv and counts.csv are just what these would write.
    rig.copy("town", "again");
    rig.ok("run town/scenario.toml --sequential --out town");
    rig.ok(&format!("{STUDY} --sequential --counts again/counts.csv --out again"));
}

#[test]
fn a_name_that_is_taken_later_is_refused_by_resume_or_else_set_aside() {
    let rig = Rig::new();
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --set phold.end=1000000000000 --out out"));
    rig.wait_for_parts(&mut run, "out", 1);
    plant(&rig, "out/timeline.parquet");
    run.interrupt();
    assert_kept(&rig, "out/set-aside/timeline.parquet");
    plant(&rig, "out/trace.json");
    rig.refuses("resume out --trace", "trace.json");
}

#[test]
fn a_study_does_not_take_over_a_run_in_place_of_its_own() {
    let rig = town_with_study();
    fs::remove_dir_all(rig.path("study/final")).unwrap();
    rig.ok("run town/scenario.toml --set seed=5 --sequential --out study/final");
    let before = files(&rig.path("study/final"));
    for options in ["", "--recompute"] {
        rig.start(&format!("resume study {options}")).exits_with(2).says("final");
        assert!(files(&rig.path("study/final")) == before);
    }
}

#[test]
fn the_study_of_an_earlier_build_is_resumed() {
    let rig = town_with_study();
    let digest = rig.json("study/study.json")["digest"].clone();
    for index in ["study/index.json", "study/final/index.json"] {
        rig.edit(index, |it| (it["inherited"], it["names"]) = (true.into(), serde_json::json!([])));
    }
    for options in ["", "--recompute"] {
        rig.ok(&format!("resume study {options}"));
        assert_eq!(rig.json("study/study.json")["digest"], digest);
        assert_eq!(rig.path("study/set-aside").exists(), options == "--recompute");
    }
    assert_eq!(rig.json("study/set-aside/study.json")["digest"], digest);
    for name in ["runs", "machines", "chain.json", "chain-record.json", "scenario-files.bin", "index.json"] {
        assert!(!rig.path("study/set-aside").join(name).exists(), "{name} is no output");
    }
}

#[test]
fn a_run_keeps_to_its_folder_when_that_is_moved() {
    for engine in ["--sequential", "--workers 2"] {
        let rig = Rig::new();
        let mut first = rig.start(&format!("run {PHOLD} --set phold.work_ns=40000 {engine} --out out"));
        rig.wait_for_parts(&mut first, "out", 1);
        first.process().signal(Signal::STOP);
        fs::rename(rig.path("out"), rig.path("first")).unwrap();
        rig.ok(&format!("run {PHOLD} --set seed=2 {engine} --out out"));
        let second = files(&rig.path("out"));
        first.process().signal(Signal::CONT);
        first.exits_with(0);
        assert!(files(&rig.path("out")) == second);
        rig.ok("verify first");
    }
}

/// Another seed stands for another build.
#[test]
fn a_sequential_run_that_gives_other_rows_changes_nothing() {
    for (signal, has_marks) in [(Signal::INT, true), (Signal::KILL, true), (Signal::KILL, false)] {
        let rig = Rig::new();
        let mut run = rig.start(&format!("run {PHOLD} --set phold.work_ns=40000 --sequential --out out"));
        rig.wait_for_parts(&mut run, "out", 3);
        run.process().signal(signal);
        run.wait();
        if !has_marks {
            crate::unproved_files::strip(&rig, "out");
        }
        let (saved, request) = (files(&rig.path("out/events")), rig.json("out/run.json"));
        rig.edit_overrides("out/run.json", |it| it.push("seed=9".into()));
        rig.start("resume out").exits_with(3).says("differ from those that were saved");
        assert!(files(&rig.path("out/events")) == saved);

        rig.write("out/run.json", &request.to_string());
        if has_marks {
            fs::copy(rig.path("out/events").join(part_name(1)), rig.path("out/events").join(part_name(0)))
                .unwrap();
        }
        rig.ok("resume out");
        rig.ok("verify out");
    }
}

#[test]
fn a_comparison_is_computed_again_without_its_study() {
    let rig = town_with_study();
    rig.ok(&format!("{COMPARISON} --iterations 2 --sequential --out bridge"));
    let digest = rig.json("bridge/comparison.json")["digest"].clone();
    fs::remove_dir_all(rig.path("study")).unwrap();
    rig.ok("resume bridge --recompute");
    assert_eq!(rig.json("bridge/comparison.json")["digest"], digest);

    // With no way to start again, what it has done is not forgotten.
    fs::remove_dir_all(rig.path("bridge/runs")).unwrap();
    rig.refuses("resume bridge --recompute", "study");
}

#[test]
fn a_foreign_tail_is_set_aside() {
    for (rig, expected) in every_stop() {
        plant(&rig, "out/events/tail.parquet");
        rig.ok("resume out");
        assert_kept(&rig, "out/set-aside/events/tail.parquet");
        rig.assert_results("out", &expected);
    }
}

#[test]
fn a_file_of_an_unknown_version_is_refused_by_resume_and_left_alone() {
    let rig = town_with_study();
    for name in ["study/study.json", "study/final/summary.json"] {
        rig.edit(name, |file| file["format"] = 7.into());
        rig.refuses("resume study", "is format 7");
        rig.edit(name, |file| file["format"] = 1.into());
    }
    for name in ["trips/part-000000.parquet", "timeline.parquet"] {
        let (path, key) = (rig.path("study/final").join(name), b"tidewarp.format\x18\x01");
        let bytes = fs::read(&path).unwrap();
        let version = bytes.windows(key.len()).rposition(|it| it == key).unwrap() + key.len();
        fs::write(&path, [&bytes[..version], b"7", &bytes[version + 1..]].concat()).unwrap();
        rig.refuses("resume study/final", "is format 7");
        fs::write(path, bytes).unwrap();
    }
    assert_eq!(rig.summary("study/final").state, State::Finished);
}

/// What a power cut would leave cannot be seen without a disk of its own, so the system calls are read instead.
#[test]
fn every_file_of_a_study_is_synced_and_so_is_its_name() {
    let rig = Rig::new();
    rig.ok("example town");
    let mut strace = Command::new("strace");
    strace.args(
        "-f -y -o calls -e trace=/^open,fsync,fdatasync,rename,renameat,renameat2,/^(rmdir|unlinkat)$"
            .split(' '),
    );
    strace.arg(env!("CARGO_BIN_EXE_tidewarp")).args(STUDY.split(' ')).args([
        "--sequential",
        "--out",
        "study",
    ]);
    assert!(strace.current_dir(rig.path("")).output().unwrap().status.success());
    let calls = fs::read_to_string(rig.path("calls")).unwrap();
    let calls: Vec<_> = calls.lines().collect();
    let is_synced =
        |calls: &[&str], name: &str| calls.iter().any(|it| it.contains("sync(") && it.contains(name));
    for (folder, file) in [("study/routes", "part-000000.parquet"), ("study", "skims.omx")] {
        // The folder is opened just before, and the file is named through it.
        let is_in_folder = |at: usize| {
            let Some(handle) = calls[at].rsplit('/').nth(1) else { return false };
            let opened = calls[..at].iter().rfind(|call| call.contains(&format!("= {handle}<")));
            opened.is_some_and(|call| call.ends_with(&format!("/{folder}>")))
        };
        let names_it = |at: usize| calls[at].contains("rename") && calls[at].contains(&format!("/{file}\""));
        let named = (0..calls.len()).rfind(|&at| names_it(at) && is_in_folder(at)).unwrap();
        let draft = calls[named].split('"').nth(1).unwrap().rsplit('/').next().unwrap();
        assert!(is_synced(&calls[..named], draft), "the contents of {file}");
        assert!(is_synced(&calls[named..], &format!("/{folder}>")), "the name of {file}");
    }
    let removes = |call: &str| call.contains("rmdir(") || call.contains("AT_REMOVEDIR");
    let removed = calls.iter().rposition(|call| removes(call) && call.contains("-loading\"")).unwrap();
    for name in ["-loading>(deleted)", "/study/runs>"] {
        assert!(is_synced(&calls[removed..], name), "{name} after {}", calls[removed]);
    }
}

#[test]
fn a_new_folder_is_synced_before_its_name_and_a_file_in_its_place_is_set_aside() {
    let (rig, mut strace) = (Rig::new(), Command::new("strace"));
    strace.args("-y -o calls -e trace=fsync,/^mkdir,/^rename".split(' ')).arg(env!("CARGO_BIN_EXE_tidewarp"));
    rig.start_as(strace, &format!("run {PHOLD} --sequential --no-report --out out")).exits_with(0);
    let calls = fs::read_to_string(rig.path("calls")).unwrap();
    let calls = Vec::from_iter(calls.lines());
    for (named, synced) in [("/out\"", "/out>"), ("/events\"", "/events>"), ("/index.json\"", "/out>")] {
        let next = calls[1 + calls.iter().rposition(|call| call.contains(named)).unwrap()];
        assert!(next.starts_with("fsync") && next.contains(synced), "{next} follows {named}");
    }
    let expected = rig.results("out");
    fs::remove_file(rig.path("out/summary.json")).unwrap();
    fs::remove_dir_all(rig.path("out/events")).unwrap();
    plant(&rig, "out/events");
    rig.ok("resume out --no-report");
    rig.assert_results("out", &expected);
    assert_kept(&rig, "out/set-aside/events");
}

#[test]
fn a_local_run_syncs_its_registers_marker_and_the_removal_of_its_credentials() {
    let (rig, mut strace) = (Rig::new(), Command::new("strace"));
    strace.args("-f --seccomp-bpf -y -o calls -e trace=fsync".split(' ')).arg(env!("CARGO_BIN_EXE_tidewarp"));
    rig.start_as(strace, &format!("run {PHOLD} --workers 2 --no-report --out out")).exits_with(0);
    let calls = fs::read_to_string(rig.path("calls")).unwrap();
    for name in ["/current.0-0-0>", "/credentials>(deleted)"] {
        assert!(calls.contains(name), "{name}");
    }
}

#[test]
fn a_local_study_frees_only_what_its_agents_wrote() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok(&format!("{STUDY} --workers 2 --out study"));
    assert!(!rig.path("study/machines").exists() && !rig.path("study/local/register").exists());
    // A stopped study has this name.
    rig.claim("study", "machines");
    let saved =
        ["notes.draft", "thesis.1.draft", "book.draft/one.txt", "an.epoch", "backup-2027010509300000"];
    let saved = saved.into_iter().chain(["2027010509300000-notes.txt", "2027010509300000-1.deleted.old"]);
    let register = ["notes.txt", "draft.txt", "draft.a/one.txt", "spares/2027", "spares/draft.b/one.txt"];
    let mut names = Vec::from_iter(saved.map(|name| format!("study/machines/0/saved/{name}")));
    names.extend(register.map(|name| format!("study/local/register/{name}")));
    names.iter().for_each(|name| plant(&rig, name));
    rig.ok("resume study --recompute");
    plant(&rig, "study/local/register/record/value.txt");
    rig.ok("resume study");
    names.iter().for_each(|name| assert_kept(&rig, name));
    assert_kept(&rig, "study/set-aside/local/register/record/value.txt");
    let left = files(&rig.path("study/machines")).len() + files(&rig.path("study/local/register")).len();
    assert_eq!(left, names.len());
}

#[test]
fn files_with_just_the_names_of_an_agents_are_set_aside() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok(&format!("{STUDY} --workers 2 --out study"));
    rig.claim("study", "machines");
    let piece = format!("2027010509300000-2027010509300000-{:032}.parquet", 1);
    let names = [
        "tombstones",
        "catalog-room",
        "tidewarp-trial",
        "1-20270105.epoch",
        "2027010509300000-1.deleted",
        &piece,
    ];
    let names = names.map(|name| format!("machines/0/saved/{name}"));
    names.iter().for_each(|name| plant(&rig, &format!("study/{name}")));
    rig.ok("resume study --recompute");
    names.iter().for_each(|name| assert_kept(&rig, &format!("study/set-aside/{name}")));
    assert_eq!(files(&rig.path("study/set-aside/machines")).len(), names.len());
}

#[test]
fn a_users_own_folder_named_runs_is_not_looked_into() {
    let rig = Rig::new();
    std::fs::create_dir_all(rig.path("out/runs/monday")).unwrap();
    std::os::unix::fs::symlink("monday", rig.path("out/runs/latest")).unwrap();
    std::os::unix::fs::symlink("..", rig.path("out/runs/monday/all")).unwrap();
    rig.ok("run phold.toml --workers 2 --out out");
}
