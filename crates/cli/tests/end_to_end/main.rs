//! The built program, with real processes and sockets, as a user would run it.

mod bad_input;
mod closures;
mod cluster;
mod comparing;
mod critical_path;
mod described_outputs;
mod editions;
mod equality;
mod file_systems;
mod following;
mod foreign_folders;
mod fork;
mod formats;
mod importing;
mod late_options;
mod origin_waits;
mod pacing;
mod parts;
mod ports;
mod processes;
mod reporting;
mod resuming;
mod rig;
mod salvaging;
#[path = "../samples/mod.rs"]
mod samples;
mod skims;
mod stopping;
mod studies;
mod study_figures;
mod unfinished_folders;
mod unproved_files;
mod users_files;
mod verdicts;
mod verifying;
mod whole_answers;
