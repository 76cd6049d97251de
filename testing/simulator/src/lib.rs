//! A deterministic simulator: real agents, workers and kernels over a fake network, clock, register and disks.
//!
//! A seed draws a [`Plan`]. The world carries it out while a checker checks the four promises, and once the faults
//! have healed it demands the oracle's result or a justified stop. Nothing here reads a clock or starts a thread
//! within a seed, so a failure replays exactly. `journal/simulator.md` says what is modelled and what is not.

mod calendar;
mod campaign;
mod case;
mod disk;
mod logs;
mod marks;
mod models;
mod plan;
mod recording;
mod rng;
mod script;
mod streams;
mod world;

pub use campaign::{Campaign, Failure, try_seed};
pub use case::Case;
pub use marks::{Ending, Mark, Stop};
pub use models::{Stress, Subject};
pub use plan::{
    Cluster, Disks, FIRST_SEED_OF_CLOCKS, FIRST_SEED_OF_COMPUTERS, FIRST_SEED_OF_DRAINS,
    FIRST_SEED_OF_PRIORITIES, FIRST_SEED_OF_SETTINGS, FIRST_SEED_OF_SMALL_RUNS, FULL_SIZE_EVERY, Fault,
    LAST_PINNED_SEED, Plan, PlannedFault,
};
pub use recording::Recording;
pub use script::{Aim, Hop, Script, Unscripted};
pub use world::{Story, record, record_with, simulate};
