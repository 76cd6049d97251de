//! Bugs that are open, and are among the known issues. Each test is expected to fail.

use tidewarp_simulator::Case;

#[test]
#[should_panic(expected = "machines, and now has")]
fn a_run_should_keep_its_size_under_a_slow_coordinator() {
    let case = Case::parse(include_str!("../../open-cases/slow-coordinator-keeps-a-spare-out.ron")).unwrap();
    (0..400).for_each(|attempt| _ = case.attempt(attempt, false));
}
