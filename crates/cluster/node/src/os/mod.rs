//! What this machine offers: a place to save files, and figures about its processors.

pub(crate) mod bucket;
pub(crate) mod build;
pub(crate) mod clocks;
pub(crate) mod courtesy;
pub(crate) mod data_folder;
pub(crate) mod disk;
pub(crate) mod host_sample;
pub(crate) mod room;
pub(crate) mod speed;
pub(crate) mod spool;
mod stalls;
mod trust;
mod upload_pace;
mod writeback;

use std::sync::Arc;

use tidewarp_checkpoint::Storage;

/// A [`disk::RealDisk`] or a [`bucket::Bucket`].
pub(crate) type SharedStorage = Arc<dyn Storage + Send + Sync>;
