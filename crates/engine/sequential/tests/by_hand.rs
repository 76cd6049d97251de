//! A run small enough to work out by hand.

use tidewarp_model::hash::event_fingerprint;
use tidewarp_model::{ColumnKind, Context, Model, ModelSpec, Scenario, ScenarioError, Table, Time};
use tidewarp_sequential::{Fault, run};

/// Two LPs start with the events 9 and 3 at time 10. Each event goes on to the other LP, as late as its value.
struct Relay {
    typical_delay: Time,
    fails_at: Time,
}

impl Model for Relay {
    const NAME: &'static str = "relay";
    type State = ();
    type Event = u64;
    type Cell = ();
    type Item = ();
    type TileConstants = ();

    fn from_scenario(_: &Scenario) -> Result<Self, ScenarioError> {
        unreachable!("the tests build it directly")
    }

    fn spec(&self) -> ModelSpec {
        let tables = vec![Table::new("seen", &[("event", ColumnKind::U64)])];
        ModelSpec { tables, ..ModelSpec::new(2, 10..16, self.typical_delay) }
    }

    fn start(&self, lp: &mut Context<Self>) {
        lp.send(lp.id(), 0, 9);
        lp.send(lp.id(), 0, 3);
    }

    fn handle(&self, lp: &mut Context<Self>, &event: &u64) {
        assert!(lp.now() != self.fails_at, "unlucky");
        lp.emit(0, &[event]);
        lp.send(1 - lp.id(), event, event);
    }

    fn close(&self, lp: &mut Context<Self>, unhandled: &[(Time, u64)]) {
        unhandled.iter().for_each(|&(time, _)| lp.emit(0, &[time]));
    }
}

#[test]
fn events_run_by_time_then_lp_then_content_whatever_the_page_size() {
    let handled = [[10, 0, 3], [10, 0, 9], [10, 1, 3], [10, 1, 9], [13, 0, 3], [13, 1, 3]];
    let closing = [[16, 0, 16], [16, 0, 19], [16, 1, 16], [16, 1, 19]];
    let fingerprints = handled.map(|[time, lp, event]| event_fingerprint(time, 10, lp as u32, &event));
    for typical_delay in [1, 64, 1 << 40] {
        let (outcome, tables) = run(&Relay { typical_delay, fails_at: 0 }).unwrap();
        assert_eq!(tables[0], [handled.as_flattened(), closing.as_flattened()].concat());
        assert_eq!(outcome.events, 6);
        assert_eq!(outcome.event_digest, fingerprints.into_iter().fold(0, u64::wrapping_add));
    }
}

#[test]
fn a_panic_in_the_model_names_its_time_and_lp() {
    let fault = Fault { time: 13, lp: 0, reason: "unlucky".into() };
    assert_eq!(run(&Relay { typical_delay: 1, fails_at: 13 }), Err(fault));
}
