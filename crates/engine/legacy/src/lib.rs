//! Reads what earlier releases stored. It runs only when something is opened, and hands on present forms.

pub mod disk;
mod format_0;
pub mod network;
pub mod record;
pub mod results;
pub mod rules;
