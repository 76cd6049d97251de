//! Follows the critical path through each measurement, and adds it up by cause and by machine.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewarp_checkpoint::{Address, ByCause, Cause, Holdups, MachineHoldup};
use tidewarp_messages::Measurement;
use tidewarp_model::WorkerId;
use tidewarp_telemetry::{Holder, Span, Trace, critical_path};

/// These go into every manifest.
const MOST_MACHINES_NAMED: usize = 12;
/// However large the budget is.
const MOST_SPANS_TRACED: usize = 8_000_000;
/// A shorter wait for a frame is usual, and shows only that the path runs through its sender.
const LONG_DELAY_US: u64 = 10_000;
/// One stall must not be most of what is known.
const LEAST_PATH_US: u64 = 4_000_000;

#[derive(Default)]
pub struct HoldupMeter {
    all: ByCause,
    machines: BTreeMap<Address, ByCause>,
    /// Where the last path ended, unless the workers have been started since.
    followed_until_us: Option<u64>,
    /// In this epoch: the path's length, and its long delays by sender.
    path_us: u64,
    delays_us: BTreeMap<Address, u64>,
    pub trace: Trace,
    spans_traced: usize,
}

impl HoldupMeter {
    pub fn resuming(Holdups { causes_us, machines }: Holdups) -> Self {
        let machines = machines.into_iter().map(|holdup| (holdup.machine, holdup.causes_us)).collect();
        Self { all: causes_us, machines, ..Self::default() }
    }

    pub fn trace_bytes(&self) -> usize {
        self.spans_traced * size_of::<Span>()
            + size_of_val(&self.trace.logs[..])
            + size_of_val(&self.trace.critical_path[..])
    }

    pub fn begin_epoch(&mut self) {
        (self.followed_until_us, self.path_us, self.delays_us) = Default::default();
    }

    pub fn share_of_delays(&self, machine: &Address) -> f64 {
        self.delays_us.get(machine).map_or(0.0, |&us| us as f64 / self.path_us.max(LEAST_PATH_US) as f64)
    }

    /// Takes a measurement from every worker, in order, and gives the machine that held the run longest since the last.
    pub fn follow<'a>(
        &mut self,
        measurements: &[Measurement],
        machine_of: impl Fn(WorkerId) -> &'a Address,
        round_us: u64,
        is_traced: bool,
    ) -> Option<Holder> {
        let logs: Vec<_> = measurements.iter().map(|measurement| &measurement.spans).collect();
        let last = measurements.iter().min_by_key(|measurement| measurement.clock)?;
        let since_us = self.followed_until_us.unwrap_or(last.spans.start_us);
        let legs = critical_path(&logs, last.load.worker, since_us, round_us);
        let (start_us, end_us) = (legs.last()?.start_us, legs[0].end_us);
        self.followed_until_us = Some(end_us);

        // The logs may not reach all the way back.
        let scale = (end_us - since_us) as f64 / (end_us - start_us) as f64;
        let mut latest = BTreeMap::<&Address, ByCause>::new();
        for leg in &legs {
            let time_us = ((leg.end_us - leg.start_us) as f64 * scale) as u64;
            latest.entry(machine_of(leg.worker)).or_default().add(leg.cause, time_us);
            self.path_us = self.path_us.saturating_add(leg.end_us - leg.start_us);
            if leg.cause == Cause::Network && leg.end_us - leg.start_us >= LONG_DELAY_US {
                let delays_us = self.delays_us.entry(machine_of(leg.worker).clone()).or_default();
                *delays_us = delays_us.saturating_add(leg.end_us - leg.start_us);
            }
        }
        for (&machine, causes) in &latest {
            for (&cause, &time_us) in &causes.0 {
                self.all.add(cause, time_us);
                self.machines.entry(machine.clone()).or_default().add(cause, time_us);
            }
        }
        if is_traced && self.spans_traced < MOST_SPANS_TRACED {
            self.spans_traced += logs.iter().map(|log| log.spans.len()).sum::<usize>();
            let named =
                (0..).zip(logs).map(|(worker, log)| (machine_of(worker).clone(), worker, log.clone()));
            self.trace.logs.extend(named);
            self.trace
                .critical_path
                .extend(legs.iter().rev().map(|&leg| (machine_of(leg.worker).clone(), leg)));
        }
        let (machine, causes) = latest.into_iter().max_by_key(|(_, causes)| causes.total())?;
        let share = (causes.total() as f64 / (end_us - since_us) as f64) as f32;
        Some(Holder { machine: machine.clone(), cause: causes.greatest()?, share })
    }

    pub fn holdups(&self) -> Holdups {
        let mut machines: Vec<_> = self.machines.iter().collect();
        machines.sort_by_key(|(_, causes)| Reverse(causes.total()));
        let named = machines.into_iter().take(MOST_MACHINES_NAMED);
        let holdup = |(machine, causes): (&Address, &ByCause)| MachineHoldup {
            machine: machine.clone(),
            causes_us: causes.clone(),
        };
        Holdups { causes_us: self.all.clone(), machines: named.map(holdup).collect() }
    }
}
