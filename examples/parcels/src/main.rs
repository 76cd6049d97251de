//! Depots on a ring road. Each has one sorter, and passes parcels on until they reach their destination.

use bytemuck::{Pod, Zeroable};
use tidewarp::hash::mix;
use tidewarp::{ColumnKind, Context, Model, ModelSpec, Scenario, ScenarioError, Table, Time};

struct Parcels {
    seed: u64,
    day: std::ops::Range<Time>,
    depots: u32,
    posted_every: Time,
    sorting: Time,
    driving: Time,
}

/// Something that happens to a parcel. The derived order settles ties in time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
struct Event {
    kind: u32,
    destination: u32,
    posted: Time,
}

const POSTED: u32 = 0;
const ARRIVED: u32 = 1;
const SORTED: u32 = 2;
/// A depot's one queue. The parcel at its front is being sorted.
const BELT: usize = 0;
const DELIVERIES: usize = 0;

impl Model for Parcels {
    const NAME: &'static str = "parcels";
    /// The depot's random number generator.
    type State = u64;
    type Event = Event;
    type Item = Event;
    type Cell = ();
    type TileConstants = ();

    fn from_scenario(scenario: &Scenario) -> Result<Self, ScenarioError> {
        scenario.read(|root| {
            let network = root.get("network");
            let duration = |key| network.get(key).duration(1..=86_400_000);
            Ok(Self {
                seed: root.get("seed").integer(0..=u64::MAX)?,
                day: root.get("start").clock()?..root.get("end").clock()?,
                depots: network.get("depots").integer(2..=10_000_000)?,
                posted_every: duration("posted_every")?,
                sorting: duration("sorting")?,
                driving: duration("driving")?,
            })
        })
    }

    fn spec(&self) -> ModelSpec {
        let tables = vec![Table::new("deliveries", &[("took_ms", ColumnKind::U64)])];
        ModelSpec { time_of_day: true, tables, ..ModelSpec::new(self.depots, self.day.clone(), self.driving) }
    }

    fn start(&self, depot: &mut Context<Self>) {
        *depot.state = mix(self.seed) ^ u64::from(depot.id());
        self.post_next(depot);
    }

    fn handle(&self, depot: &mut Context<Self>, event: &Event) {
        if event.kind == POSTED {
            self.post_next(depot);
        }
        if event.kind != SORTED {
            depot.push_back(BELT, *event);
        } else if let Some(parcel) = depot.pop_front(BELT) {
            if parcel.destination == depot.id() {
                depot.emit(DELIVERIES, &[depot.now() - parcel.posted]);
            } else {
                depot.send((depot.id() + 1) % self.depots, self.driving, Event { kind: ARRIVED, ..parcel });
            }
        }
        let was_idle = event.kind == SORTED || depot.queue(BELT).len() == 1;
        if was_idle && let Some(&next) = depot.front(BELT) {
            depot.send(depot.id(), self.sorting, Event { kind: SORTED, ..next });
        }
    }
}

impl Parcels {
    fn post_next(&self, depot: &mut Context<Self>) {
        *depot.state = mix(*depot.state);
        let wait = 1 + *depot.state % (2 * self.posted_every);
        let destination = (depot.id() + 1 + (*depot.state >> 62) as u32) % self.depots;
        depot.send(depot.id(), wait, Event { kind: POSTED, destination, posted: depot.now() + wait });
    }
}

fn main() -> std::process::ExitCode {
    tidewarp::main::<Parcels>()
}
