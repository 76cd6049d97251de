//! The catalog, with no coordinator or agent.

mod commands;
mod copies;
mod entries;
