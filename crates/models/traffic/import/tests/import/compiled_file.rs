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
    let (scenario, file) = scenario_and_file();
    assert!(
        forgeries_that_run(scenario, &file, HEADER_BYTES) > file.len(),
        "the forged checksum should pass"
    );
}

#[test]
fn so_are_forged_rules() {
    let scenario = crate::gmns_signals::signalled()
        .with("demand.csv", "o,d,depart,class\nA,D,7:00,sov\nA,D,7:00,truck\nA,D,7:01,truck\n")
        .with("use_definition.csv", "use,pce\nsov,1\ntruck,2.5\n")
        .edit("movement.csv", "\n1,B,west,bridge", ",penalty\n1,B,west,bridge,7")
        .with("link_tod.csv", "link_id,time_day,toll,free_speed,lanes\nbridge,11111111_0702_0800,300,20,3\n")
        .import(&["--vot", "20"])
        .scenario("");
    let file = scenario.files["network"].to_vec();
    let listed: u64 =
        file[CHECKSUM.end..HEADER_BYTES].as_chunks().0.iter().copied().map(u64::from_le_bytes).sum();
    let first = HEADER_BYTES + listed as usize;
    assert!(file.len() - first > 100 && forgeries_that_run(scenario, &file, first) > 100);
}

/// Changes each byte from `first` on, and mends the checksum.
fn forgeries_that_run(mut scenario: Scenario, file: &[u8], first: usize) -> usize {
    let mut ran = 0;
    for position in first..file.len() {
        for byte in [0, 1, 2, 5, 0x7f, 0x80, 0xff] {
            let mut forged = file.to_vec();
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
    ran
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
