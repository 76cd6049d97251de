//! Bugs that are open, and are among the README's known issues. Each test is expected to fail.

use std::path::Path;

use tidewarp_simulator::{Case, Fault};

use crate::blame::goes_on;

#[test]
#[should_panic(expected = "stopped for a reason that is not so")]
fn two_good_machines_of_twelve_are_enough() {
    goes_on(12, &Vec::from_iter((0..10).map(|machine| (Fault::DoomedWorkers, machine, 100, 120_000))));
}

#[test]
#[should_panic(expected = "the run waits for a fault to end")]
fn half_of_the_relays_cannot_be_reached() {
    goes_on(8, &[0, 2, 4, 6].map(|machine| (Fault::FilteredRelay, machine, 100, 120_000)));
}

/// They come from fresh seeds, and have not been diagnosed. For some it may be the checker that is wrong.
#[test]
#[should_panic]
fn the_other_open_cases_keep_the_promises() {
    let files =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("open-cases").read_dir().into_iter().flatten().flatten();
    let seeds = files.filter(|file| file.file_name().to_string_lossy().starts_with("seed-"));
    let cases = seeds.filter_map(|file| Case::parse(&std::fs::read_to_string(file.path()).ok()?).ok());
    cases.for_each(|case| _ = case.attempt(0, false));
}
