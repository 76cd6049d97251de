//! Reads what earlier releases stored. It runs only when something is opened, and hands on present forms.

pub mod disk;
pub mod format_0;
pub mod network;
pub mod rules;
