//! One run, from its request to its results folder. A [`Venue`] carries it out: in this process, by agents on this machine, or on a cluster.

pub mod access;
pub mod audit;
pub mod distributed;
pub mod earlier_runs;
pub mod exit;
pub mod finish;
pub mod hold;
pub mod hooks;
mod in_process;
pub mod interrupt;
pub mod models;
pub mod outlook;
pub mod progress;
pub mod report;
pub mod request;
pub mod sequential;
mod venue;
pub mod vetting;

use std::time::Duration;

pub use in_process::spare_cores::{CORES, share_out};
pub use models::ModelSet;
pub use venue::{Attachments, Cores, Task, Venue};

/// How often a command looks at a folder in which another is at work.
pub const FOLDER_INTERVAL: Duration = Duration::from_millis(100);
