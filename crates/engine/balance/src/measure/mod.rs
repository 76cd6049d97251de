//! From workers' reports to estimates of demand and capacity.

pub mod capacity;
pub mod demand;
pub mod load;
pub mod median;
pub mod noise;
mod ratio;
pub mod scale;
pub mod sharing;
pub mod speeds;

/// The weight that timings keep from one period to the next. They are noisy, and what they measure changes slowly.
const TIMING_MEMORY: f64 = 0.8;
