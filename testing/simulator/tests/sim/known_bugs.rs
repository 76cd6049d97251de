//! Bugs that are open, and are among the README's known issues. Each test is expected to fail.

use std::path::Path;

use tidewarp_simulator::{Case, Fault};

use crate::wire::finish_after;

#[test]
#[should_panic(expected = "the run waits for a fault to end")]
fn a_run_on_two_machines_soon_finds_two_relays_that_can_be_reached() {
    let blows = Vec::from_iter((1..11).map(|machine| (Fault::FilteredRelay, machine, 10, 120_000)));
    finish_after(0, 12, &blows, |plan| plan.settings.machines = Some(2));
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
