//! The built program, with real processes and sockets, as a user would run it.

mod bad_input;
mod cluster;
mod equality;
mod following;
mod importing;
mod pacing;
mod processes;
mod reporting;
mod resuming;
mod rig;
mod salvaging;
mod verifying;
