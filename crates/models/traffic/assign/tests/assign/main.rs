//! Route choice on the sequential engine, with every table in memory.

mod jams;
mod loadings;
mod rig;
mod routes;
mod stretches;
