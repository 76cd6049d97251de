//! Bugs that are open, and are among the README's known issues. Each test is expected to fail.

use tidewarp_simulator::Fault;

use crate::wire::finish_after;

#[test]
#[should_panic(expected = "the run waits for a fault to end")]
fn a_run_on_two_machines_soon_finds_two_relays_that_can_be_reached() {
    let blows = Vec::from_iter((1..11).map(|machine| (Fault::FilteredRelay, machine, 10, 120_000)));
    finish_after(0, 12, &blows, |plan| plan.settings.machines = Some(2));
}
