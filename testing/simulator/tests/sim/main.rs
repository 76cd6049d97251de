//! Drawn seeds, and scripted cases on the same rig. The checker checks the promises in all of them.

mod audit;
mod blackouts;
mod blame;
mod cases;
mod churn;
mod copies;
mod costs;
mod drains;
mod kills;
mod known_bugs;
mod large;
mod many_machines;
mod members;
mod migration;
mod offered;
mod orders;
mod pacing;
mod patience;
mod priorities;
mod rarities;
mod regressions;
mod relays;
mod seeds;
mod storms;
mod upgrades;
mod wire;
