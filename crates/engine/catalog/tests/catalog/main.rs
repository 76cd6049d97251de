//! The catalog, with no coordinator or agent.

mod cancels;
mod copies;
mod entries;
