//! Route choice on the sequential engine, with every table in memory.

mod loadings;
mod rig;
mod routes;
mod stretches;
