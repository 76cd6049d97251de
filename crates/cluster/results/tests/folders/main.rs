//! What a results folder keeps, refuses and sets aside, with no program around it.

mod earlier_builds;
mod index;
mod readers;
mod rig;
mod writers;
