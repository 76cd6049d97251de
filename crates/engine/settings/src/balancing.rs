//! The choices that a user can make about where tiles go.

use serde::{Deserialize, Serialize};
use strum::{Display, EnumString, VariantNames};

/// Where the tiles start.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Display, EnumString, VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Placement {
    /// Compact if the model has no map. Otherwise bricks, or scatter if there is no balancer.
    #[default]
    Auto,
    /// One connected part for each worker.
    Compact,
    /// Small cells dealt round a torus of machines, each of which has four neighbours.
    Scatter,
    /// The same with the rows offset, so that a machine has six neighbours, and can trade tiles without gaining more.
    Bricks,
}

/// What the balancer evens out.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Display, EnumString, VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Metric {
    /// The cost of committed events for each unit of virtual time, over the capacity to do it.
    #[default]
    Committed,
    /// The cost of all executed events, undone or not.
    CpuTime,
    /// Nothing: tiles move only to keep within the memory budget.
    None,
}

/// How the balancer chooses its moves.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Display, EnumString, VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Planner {
    /// Passes tiles from machine to machine, over the links that they already have.
    #[default]
    Diffusion,
    /// Slides the walls between the cells of the torus.
    Walls,
}

/// The numbers behind placement and balancing. Users need not touch them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The width and height, in tiles, of a machine's cell in the torus.
    pub cell: Option<[u32; 2]>,
    /// Without a `cell`: how many times the torus repeats across the map, if the tiles are small enough.
    pub repeats: f64,
    /// What a machine spends on packets and polls whatever it holds, over the mean machine's demand.
    pub fixed_cost: f64,
    /// How far above an equal part of a shared machine one worker can go, by running while the others wait.
    pub borrowing: f64,
    /// The weight that a tile's past count of events keeps from one period to the next.
    pub count_memory: f64,
    /// Likewise for the cost of its events, and for a machine's speed, which are noisier and change more slowly.
    pub timing_memory: f64,
    /// The cores that a crowded machine can get are the median of this many reports.
    pub machine_reports: u8,
    /// Likewise for a worker with a core of its own. It takes more, since it cannot tell saving from outside load.
    pub worker_reports: u8,
    /// Tiles leave crowded machines only when one that is overloaded is idle for no more than this part of its time.
    pub most_idle: f64,
    /// An overload smaller than this is left alone, however steady it seems.
    pub least_tolerance: f64,
    /// The tolerance grows by this multiple of the noise.
    pub noise_tolerance: f64,
    /// An overload larger than this is relieved, however noisy the measurements are.
    pub most_tolerance: f64,
    /// The most that a worker spends on moves, as a part of its time. It bounds the dip that they cause.
    pub moving_share: f64,
    /// A machine gets new links only if it is still overloaded by this much after using those that it has.
    pub linking_overload: f64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            cell: None,
            repeats: 10.0,
            fixed_cost: 0.4,
            borrowing: 3.0,
            count_memory: 0.3,
            timing_memory: 0.8,
            machine_reports: 5,
            worker_reports: 9,
            most_idle: 0.1,
            least_tolerance: 0.05,
            noise_tolerance: 4.0,
            most_tolerance: 0.25,
            moving_share: 0.3,
            linking_overload: 0.4,
        }
    }
}

impl Tuning {
    pub(crate) fn is_sound(&self) -> bool {
        let fractions = [self.count_memory, self.timing_memory, self.moving_share];
        let margins = [
            self.fixed_cost,
            self.most_idle,
            self.least_tolerance,
            self.noise_tolerance,
            self.most_tolerance,
            self.linking_overload,
        ];
        self.cell.iter().flatten().all(|side| (1..=1000).contains(side))
            && [self.repeats, self.borrowing].iter().all(|factor| (1.0..=1000.0).contains(factor))
            && self.machine_reports.min(self.worker_reports) >= 3
            && fractions.iter().all(|fraction| (0.0..1.0).contains(fraction))
            && margins.iter().all(|margin| (0.0..=1000.0).contains(margin))
    }
}
