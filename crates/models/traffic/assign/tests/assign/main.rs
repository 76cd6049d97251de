//! Route choice on the sequential engine, with every table in memory.

mod easing;
mod jams;
mod loadings;
mod rig;
mod routes;
mod stretches;
