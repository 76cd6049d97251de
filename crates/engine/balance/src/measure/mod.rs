//! From workers' reports to estimates of demand and capacity.

pub mod capacity;
pub mod demand;
pub mod load;
pub mod median;
pub mod noise;
mod ratio;
