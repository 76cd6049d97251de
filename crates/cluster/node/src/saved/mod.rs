//! Whose the files on a machine are.
//!
//! A machine keeps one folder for each cluster that it has served, and an empty file in the folder names that cluster.
//! An agent changes only its own cluster's folder, its [`Home`]. Runs get there from another folder in two ways:
//!
//! - If that cluster was this one under other hosts, its *parent*, the folder is relabelled and becomes the home.
//! - An operator adopts them. Their files are then linked or copied, and the other folder stays as it was.
//!
//! In neither case does the other cluster's deletion become this one's. It only keeps that cluster's own run out,
//! and a parent's keeps the id from being used again.

#[cfg(test)]
mod adoption_tests;
mod folder;
mod foreign;
mod half_moved;
mod home;
mod parent;
#[cfg(test)]
mod tests;
mod unadopted;
mod uniting;
#[cfg(test)]
mod uniting_tests;
pub(crate) mod unreadable_catalog;
mod volume;
mod whereabouts;

pub use folder::{Owner, SavedFolder};
pub(crate) use foreign::{ForeignCopy, Kinship};
pub(crate) use home::{Home, Portion, UsedIds};
pub(crate) use parent::{Origin, Parentage};
pub(crate) use volume::{AgentInBucket, DataFolder, Volume};
pub(crate) use whereabouts::open_volume;
