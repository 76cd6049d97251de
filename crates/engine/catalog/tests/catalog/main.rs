//! The catalog, with no coordinator or agent.

mod copies;
mod entries;
