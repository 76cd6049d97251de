//! No changed bit makes a command panic, and a `resume` that succeeds leaves a folder that verifies.

use std::fs;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::rig::Rig;

/// Gives the contents as they were.
fn flip_a_bit(rig: &Rig, name: &str, seed: u64) -> Vec<u8> {
    let sound = fs::read(rig.path(name)).unwrap();
    // A header decides how all the rest is read.
    let span = if seed.is_multiple_of(2) { sound.len().min(200) } else { sound.len() };
    let (bit, mut bytes) = (xxh3_64_with_seed(name.as_bytes(), seed) as usize % (8 * span), sound.clone());
    bytes[bit / 8] ^= 1 << (bit % 8);
    fs::write(rig.path(name), bytes).unwrap();
    sound
}

#[test]
fn a_studys_copy_of_its_inputs_is_refused_until_the_study_has_mended_it() {
    let (rig, name) = (Rig::new(), "study/final/scenario-files.bin");
    rig.ok("example town");
    rig.ok("assign town/scenario.toml --iterations 1 --sequential --no-report --out study");
    for seed in 0..9 {
        let sound = flip_a_bit(&rig, name, seed);
        if seed == 8 {
            fs::remove_file(rig.path(name)).unwrap();
        }
        for line in ["verify study", "report study", "verify study/final", "resume study/final"] {
            rig.start(line).exits_with(2).says("`tidewarp resume study/final/..` mend it");
        }
        rig.ok("resume study/final/.. --no-report");
        assert!(fs::read(rig.path(name)).unwrap() == sound, "seed {seed}");
    }
    rig.ok("verify study");
}

#[test]
fn a_studys_copy_of_its_inputs_is_mended_without_its_index() {
    let (rig, name) = (Rig::new(), "study/final/scenario-files.bin");
    rig.ok("example town");
    rig.ok("assign town/scenario.toml --iterations 1 --sequential --no-report --out study");
    for seed in 0..4 {
        fs::remove_file(rig.path("study/final/index.json")).unwrap();
        let sound = flip_a_bit(&rig, name, seed);
        rig.ok("resume study --no-report");
        assert!(fs::read(rig.path(name)).unwrap() == sound, "seed {seed}");
    }
    rig.ok("verify study");
}

#[test]
fn the_only_copy_of_a_scenarios_files_is_refused() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("assign town/scenario.toml --iterations 1 --sequential --no-report --out study");
    rig.ok("run town/scenario.toml --sequential --no-report --out run");
    for (seed, out) in (0..).zip(["study", "study", "run", "run"]) {
        let name = format!("{out}/scenario-files.bin");
        let sound = flip_a_bit(&rig, &name, seed);
        for command in ["verify", "report", "resume"] {
            rig.start(&format!("{command} {out}")).exits_with(2).says("scenario-files.bin");
        }
        fs::write(rig.path(&name), sound).unwrap();
    }
}
