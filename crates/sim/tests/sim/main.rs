//! Drawn seeds, and scripted cases on the same rig. The referee checks the promises in all of them.

mod audit;
mod migration;
mod seeds;
mod wire;
