//! Bugs that are open, and are among the known issues. Each case in `open-cases/` is expected to fail.

use std::panic::catch_unwind;

use tidewarp_simulator::Case;

const MOST_ATTEMPTS: u64 = 400;

fn fail_with(complaint: &str, names: &[&str]) {
    for name in names {
        let path = format!("{}/open-cases/{name}.ron", env!("CARGO_MANIFEST_DIR"));
        let case = Case::parse(&std::fs::read_to_string(path).unwrap()).unwrap();
        let failure = (0..MOST_ATTEMPTS).find_map(|it| catch_unwind(|| case.attempt(it, false)).err());
        let failure = failure.unwrap_or_else(|| panic!("{name} no longer fails"));
        let said = failure.downcast_ref::<String>().map(String::as_str).or(failure.downcast_ref().copied());
        assert!(said.is_some_and(|it| it.contains(complaint)), "{name} fails otherwise: {said:?}");
    }
}

/// A known issue: the coordinator cannot tell its own lapses from those of the spares.
#[test]
fn a_run_should_keep_its_size_under_a_slow_coordinator() {
    fail_with("machines, and now has", &["allotment-shrinks"]);
}
