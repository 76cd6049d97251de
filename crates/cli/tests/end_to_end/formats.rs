//! Commands read what earlier builds saved, and refuse by name what later ones did.

use std::fs;

use tidewarp_format::MANIFEST;

use crate::rig::Rig;
use crate::samples::{copy, copy_as_format_77, files, manifest_in, sample};

#[test]
fn every_version_is_salvaged_verified_and_reported() {
    for version in 0..=MANIFEST.version {
        let rig = Rig::new();
        copy(&sample(version), &rig.path("."));
        rig.ok("salvage data --out salvaged");
        rig.assert_results("salvaged", &rig.results("results"));
        assert_eq!(rig.summary("salvaged").events_executed, rig.summary("results").events_executed);
        assert_eq!(files(&rig.path("data")), files(&sample(version).join("data")));
        for folder in ["results", "salvaged"] {
            for command in ["verify", "report", "resume"] {
                rig.ok(&format!("{command} {folder}"));
            }
        }
    }
}

#[test]
fn a_later_manifest_is_refused_by_name_but_a_flipped_version_is_damage() {
    let rig = Rig::new();
    copy_as_format_77(&rig.path("later"));
    copy(&sample(MANIFEST.version).join("data"), &rig.path("data"));
    for disks in ["later", "data later"] {
        let refusal = rig.start(&format!("salvage {disks} --out out")).exits_with(2);
        refusal.says(".manifest is format 77, and this build reads up to ");
    }

    let manifest = manifest_in(&rig.path("data"));
    let mut bytes = fs::read(&manifest).unwrap();
    bytes["tidewarp manifest ".len()] = b'9';
    fs::write(manifest, bytes).unwrap();
    rig.start("salvage data --out out").exits_with(3).says("damaged");
}

#[test]
fn a_later_results_folder_is_refused_by_name_and_left_untouched() {
    let rig = Rig::new();
    copy(&sample(1), &rig.path("."));
    rig.write("results/run.json", r#"{"format": 77, "engine": "unheard of"}"#);
    rig.write("results/.draft-of-a-later-build", "");
    let before = files(&rig.path("results"));
    for command in ["resume", "verify", "report"] {
        rig.start(&format!("{command} results")).exits_with(2).says("run.json is format 77, and this build");
    }
    assert_eq!(files(&rig.path("results")), before);
}

#[test]
fn an_unfinished_run_of_version_0_is_resumed_only_if_it_comes_out_the_same() {
    let rig = Rig::new();
    copy(&sample(0), &rig.path("."));
    let results = rig.results("results");
    fs::remove_file(rig.path("results/summary.json")).unwrap();
    rig.copy("results", "other");
    rig.ok("resume results");
    rig.assert_results("results", &results);

    rig.edit_overrides("other/run.json", |all| all.push("seed=8".into()));
    let before = files(&rig.path("other"));
    rig.start("resume other").exits_with(1).says("differs");
    assert_eq!(files(&rig.path("other")), before);
}
