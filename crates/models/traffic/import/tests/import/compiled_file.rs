//! The compiled file reaches agents from outside, so no bytes in it may cause a panic.

use tidewarp_import::{ImportedTraffic, Labels};
use tidewarp_model::{Model, Scenario};
use xxhash_rust::xxh3::xxh3_64;

use crate::gmns::town_with_demand;

const CHECKSUM: std::ops::Range<usize> = 8..16;
const HEADER_BYTES: usize = 80;

fn scenario_and_file() -> (Scenario, Vec<u8>) {
    let incident = "[[incident]]\nlinks = ['ring1']\nfrom = '07:00'\nto = '07:30'\ncapacity = 0.5";
    let scenario = town_with_demand("A,D,3\nC,D,2\nA,C,1\n").import(&[]).scenario(incident);
    let file = scenario.files["network"].to_vec();
    (scenario, file)
}

#[test]
fn any_accidental_damage_is_noticed() {
    let (mut scenario, file) = scenario_and_file();
    for position in 0..file.len() {
        let mut flipped = file.clone();
        flipped[position] ^= 0x10;
        for damaged in [flipped, file[..position].to_vec()] {
            scenario.files.insert("network".into(), damaged.into());
            let error = ImportedTraffic::from_scenario(&scenario).err().expect("damage went unnoticed");
            assert!(error.0.contains("files.network") && error.0.contains("tidewarp import"), "{error}");
        }
    }
}

#[test]
fn a_forged_file_is_refused_or_runs_without_a_fault() {
    let (mut scenario, file) = scenario_and_file();
    let mut ran = 0;
    for position in HEADER_BYTES..file.len() {
        for byte in [0, 1, 2, 5, 0x7f, 0x80, 0xff] {
            let mut forged = file.clone();
            forged[position] = byte;
            let checksum = xxh3_64(&forged[HEADER_BYTES..]);
            forged[CHECKSUM].copy_from_slice(&checksum.to_le_bytes());
            scenario.files.insert("network".into(), forged.into());

            Labels::of(&scenario).iter().flatten().for_each(|labels| drop(labels.tables()));
            if let Ok(model) = ImportedTraffic::from_scenario(&scenario) {
                model.spec().geometry(&model);
                tidewarp_sequential::run(&model)
                    .unwrap_or_else(|fault| panic!("byte {position} = {byte}: {fault}"));
                ran += 1;
            }
        }
    }
    assert!(ran > file.len(), "the forged checksum should pass");
}

#[test]
fn the_same_input_compiles_to_the_same_bytes() {
    let compile = || crate::numbering::grid(12, |_| true).import(&[]).scenario("").files;
    assert_eq!(compile(), compile());
}

#[test]
fn an_unknown_version_is_refused_by_name() {
    let (mut scenario, mut file) = scenario_and_file();
    file[7] = b'A';
    scenario.files.insert("network".into(), file.into());
    let error = ImportedTraffic::from_scenario(&scenario).err().unwrap().0;
    assert!(error.contains("version A"), "{error}");
}

#[test]
fn the_version_before_barred_links_is_still_read() {
    let (mut scenario, mut file) = scenario_and_file();
    file[7] = b'7';
    scenario.files.insert("network".into(), file.into());
    assert!(ImportedTraffic::from_scenario(&scenario).is_ok());
}
