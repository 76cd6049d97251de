//! One worker, driven by hand.

use std::sync::Arc;
use std::time::Duration;

use tidewarp_balance::HostSample;
use tidewarp_checkpoint::{Pacing, Settings};
use tidewarp_kernel::Catalog;
use tidewarp_messages::{Pace, Poll};
use tidewarp_model::Time;
use tidewarp_phold::Phold;
use tidewarp_simulator::Subject;
use tidewarp_worker::{Assignment, Frame, Host, Notice, Rest, Stamp, Worker, WorkerOutput};

const STEP: Time = 100;
const STEPS: Time = 50;

/// Its clock gains so many milliseconds each time that it is read.
pub struct TickingHost<const MS: u64>(pub Duration);
/// Every visit takes a whole slice.
type SlowHost = TickingHost<1>;

impl<const MS: u64> Host for TickingHost<MS> {
    fn now(&mut self) -> Duration {
        self.0 += Duration::from_millis(MS);
        self.0
    }

    fn send_now(&mut self, _: Notice) {}

    fn stamp(&mut self) -> Stamp {
        Stamp { wall: self.0, cpu: self.0 }
    }

    fn woken_at(&mut self) -> Stamp {
        self.stamp()
    }

    fn take_turn(&mut self, _: Time) -> bool {
        true
    }

    fn sample(&mut self) -> HostSample {
        HostSample::default()
    }

    fn resident_bytes(&mut self) -> (u64, u64) {
        (0, 0)
    }

    fn release_free_memory(&mut self) {}

    fn buffered_bytes(&mut self) -> u64 {
        0
    }
}

#[test]
fn with_no_pacing_a_worker_still_sends_its_events_after_every_step() {
    let end = STEPS * STEP;
    let Subject { scenario, simulation, .. } = Subject::of::<Phold>(&format!(
        "seed = 1\nphold = {{ lps = 64, start_events = 64, lookahead = 1, mean_delay = 1000, end = {end} }}"
    ));
    let catalog: Catalog = Arc::new(move |_| Ok(simulation.clone()));
    let assignment = Assignment {
        epoch: Default::default(),
        worker: 0,
        slot: 0,
        scenario,
        settings: Settings { pacing: Pacing::Off, step: Some(STEP), ..Settings::default() },
        gvt: 0,
        machines: vec![("here".into(), 2)],
        owners: (0..64).map(|tile| tile % 2).collect(),
        saved_tiles: None,
        workers_beside: 0,
        siblings: None,
        is_wary: false,
    };
    let mut host: SlowHost = TickingHost(Duration::ZERO);
    let mut worker = Worker::new(assignment, &catalog, &mut host).unwrap();
    let pace = Pace { step: STEP, window: 1, slack: 0 };
    let poll = Poll {
        round: 1,
        gvt: 0,
        cut: None,
        moves: Vec::new(),
        measure: false,
        was_tick_clear: false,
        stop: None,
        pace,
        sent_us: 0,
    };
    worker.handle_poll(&poll, &mut host);
    while worker.work(&mut host) == Rest::None {}

    let steps_told = std::iter::from_fn(|| worker.poll_output()).filter_map(|output| match output {
        WorkerOutput::Frame { bytes, .. } => {
            Some(postcard::from_bytes::<Frame>(&bytes).unwrap().clock / STEP)
        }
        WorkerOutput::Notice(_) => None,
    });
    assert_eq!(steps_told.collect::<Vec<_>>(), (1..=STEPS).collect::<Vec<_>>());
}
