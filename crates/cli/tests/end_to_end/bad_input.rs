//! Bad input is refused with exit code 2, before anything starts.

use std::fs;

use crate::rig::{PHOLD, Rig, SLOWLY};

#[test]
fn mistakes_in_a_scenario_name_the_file_line_key_and_what_is_allowed() {
    let rig = Rig::new();
    let good = fs::read_to_string(rig.path("small.toml")).unwrap();
    let cases = [
        ("rivers = 1", "lakes = 1", "city.lakes: unknown key; allowed here: intersections"),
        ("rivers = 1", "rivers = 'many'", "city.rivers: found \"many\"; expected a whole number from 0"),
        ("radius = 0.04", "radius = nan", "demand.hotspot[0].radius: found NaN; expected a number from 0"),
        (
            "intersections = 16_384",
            "intersections = 3",
            "city.intersections: found 3; expected a whole number from 4",
        ),
        (
            "share = 0.35",
            "share = 1.5",
            "demand.hotspot[0].path[1].share: found 1.5; expected a number from 0",
        ),
        (
            "model = \"traffic\"",
            "model = 'trains'",
            "model: found \"trains\"; expected one of \"phold\", \"traffic\"",
        ),
        ("seed = 7", "seed = = 7", "`seed = = 7` is not valid TOML"),
    ];
    for (right, wrong, message) in cases {
        let line = 1 + good.lines().position(|line| line.contains(right)).unwrap();
        rig.write("bad.toml", &good.replace(right, wrong));
        rig.start("run bad.toml --out out").exits_with(2).says(&format!("bad.toml:{line}: {message}"));
    }
    rig.write("bad.toml", &good.replace("share = 0.10", "share = 0.90"));
    rig.start("run bad.toml --out out").exits_with(2).says("bad.toml:").says(".share: ");
    assert!(!rig.path("out").exists());
}

#[test]
fn mistakes_on_the_command_line() {
    let rig = Rig::new();
    rig.write("imported.toml", "model = 'traffic'\n[files]\nnetwork = 'absent.bin'");
    let cases = [
        ("run absent.toml --out out", "absent.toml: cannot read"),
        ("run imported.toml --out out", "imported.toml:3: files.network: cannot read absent.bin"),
        ("run phold.toml --out out --set phold.lps=0", "(--set phold.lps=0): phold.lps: found 0"),
        ("run phold.toml --out out --workers 0", "workers must be 1"),
        ("run phold.toml --out out --copies 1", "copies must be at least 2"),
        ("run phold.toml --out out --copies 3 --machines 2", "--machines must be at least 3"),
        ("run phold.toml --out out --memory lots", "--memory"),
        ("run phold.toml --out out --balancer best", "committed, cpu-time, none"),
        ("run phold.toml --out out --cluster https://127.0.0.1:1", "--credentials"),
        ("run phold.toml --out small.toml", "small.toml"),
        ("resume out", "out"),
        ("verify .", "holds no run"),
        ("status out", "holds no run"),
        ("salvage absent --out out", "can be read"),
    ];
    for (line, message) in cases {
        rig.start(line).exits_with(2).says(message);
    }
    assert!(!rig.path("out").exists());
}

#[test]
fn a_folder_that_holds_a_run_is_never_overwritten() {
    let rig = Rig::new();
    let expected = rig.sequential(PHOLD);
    rig.start(&format!("run {PHOLD} --set seed=2 --out sequential"))
        .exits_with(2)
        .says("already holds a run");
    rig.assert_results("sequential", &expected);
}

#[test]
fn a_folder_in_use_is_refused() {
    let rig = Rig::new();
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --set phold.end=1000000000000 --out out"));
    rig.wait_for_workers(&mut run, "out", 2);
    rig.start(&format!("run {PHOLD} --out out")).exits_with(2).says("in use");
    rig.start("resume out").exits_with(2).says("in use");
}
