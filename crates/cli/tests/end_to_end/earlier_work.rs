//! What another build finished stays as it is, and `resume` succeeds only if all of it is there.

use std::fs;

use crate::rig::Rig;
use crate::samples::unpack;

/// Makes `out` from a study of the example town.
fn made_by_another_build(line: &str) -> Rig {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("assign town/scenario.toml --iterations 2 --sequential --no-report --out study");
    rig.ok(&format!("{line} --sequential --no-report --out out"));
    rig.edit("out/chain-record.json", |record| {
        record["runs"].as_array_mut().unwrap().iter_mut().for_each(|it| it["maker"] = "another".into());
    });
    rig
}

/// Another bound stands for another solver: this build would not find the demand that the runs had.
fn calibration_by_another_solver() -> Rig {
    let rig = made_by_another_build("calibrate study --counts town/counts.csv --rounds 1");
    rig.edit("out/chain-record.json", |it| it["purpose"]["calibration"]["most_change"] = 0.01.into());
    rig
}

fn assert_stops_without(rig: &Rig, out: &str, name: &str) {
    let (path, resume) = (rig.path(out).join(name), format!("resume {out} --no-report"));
    let sound = fs::read(&path).unwrap();
    let stops = || {
        rig.start(&resume).exits_with(3).says(name.split('/').next().unwrap()).says("another build made it");
    };
    fs::write(&path, &sound[..20]).unwrap();
    stops();
    fs::remove_file(&path).unwrap();
    stops();
    fs::write(&path, sound).unwrap();
    rig.ok(&resume);
}

#[test]
fn a_finished_calibration_keeps_its_demand() {
    let rig = calibration_by_another_solver();
    let names = ["validation.csv", "calibration.json", "demand.csv", "scenario.toml", "network.bin"];
    let outputs = || names.map(|name| fs::read(rig.path("out").join(name)).unwrap());
    let before = outputs();
    fs::remove_file(rig.path("out/validation.csv")).unwrap();
    assert!(rig.ok("resume out").contains(rig.json("out/calibration.json")["digest"].as_str().unwrap()));
    names[1..].iter().for_each(|name| assert_stops_without(&rig, "out", name));
    assert!(outputs() == before);
}

#[test]
fn an_unfinished_calibration_starts_again() {
    let rig = calibration_by_another_solver();
    // An earlier release's `--recompute` left the finished outputs in place meanwhile.
    rig.edit("out/chain-record.json", |record| {
        record["runs"].as_array_mut().unwrap().pop();
        record["has_finished"] = false.into();
    });
    rig.start("resume out --no-report").exits_with(0).says("starts again");
    rig.ok("calibrate study --counts town/counts.csv --rounds 1 --max-change 1% --sequential --out fresh");
    for name in ["demand.csv", "network.bin", "validation.csv"] {
        let [resumed, fresh] = ["out", "fresh"].map(|out| fs::read(rig.path(out).join(name)).unwrap());
        assert!(resumed == fresh, "{name}");
    }
    rig.ok("verify out");
}

#[test]
fn a_ranking_that_cannot_be_mended_stops() {
    let rig = made_by_another_build("rank study town/project.toml --seeds 2 --iterations 2");
    assert_stops_without(&rig, "out", "iterations.parquet");
}

#[test]
fn a_comparison_that_cannot_be_mended_stops_until_it_is_made_again() {
    let rig = Rig::new();
    unpack("9ef12375", &rig.path("."));
    for name in ["link_changes.parquet", "iterations.parquet", "base/scenario-files.bin"] {
        assert_stops_without(&rig, "comparison", name);
    }
    fs::remove_dir_all(rig.path("comparison/base")).unwrap();
    rig.start("resume comparison").exits_with(3).says("base/");
    rig.write("comparison/project/scenario-files.bin", "");
    rig.ok("resume comparison --recompute --no-report");
    rig.ok("verify comparison/project");
}
