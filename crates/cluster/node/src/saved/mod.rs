//! Whose the files on a machine are.
//!
//! A machine keeps one folder for each cluster that it has served. The agent's command line says which is its [`Home`], and it
//! changes no other. An operator may adopt the others' runs, which links or copies their files.

mod adoption;
#[cfg(test)]
mod adoption_tests;
#[cfg(test)]
mod crash_tests;
mod etcd_tie;
mod folder;
mod foreign;
mod half_moved;
mod home;
mod marks;
#[cfg(test)]
mod tests;
pub(crate) mod unreadable_catalog;
mod volume;
mod whereabouts;

pub(crate) use adoption::{Account, Order};
pub(crate) use etcd_tie::{EtcdTie, Tie, Trail};
pub use folder::{Owner, SavedFolder};
pub(crate) use foreign::{ForeignCopy, Kinship, Portion};
pub(crate) use home::Home;
pub use home::WrongLine;
pub(crate) use marks::Line;
pub(crate) use volume::{AgentInBucket, DataFolder, Volume};
pub(crate) use whereabouts::open_volume;
