//! From estimates to a better layout.

pub mod initial;
pub mod input;
pub mod memory;
pub mod repartition_gate;
pub mod shift;
pub mod slow_machines;
pub mod transfer;
