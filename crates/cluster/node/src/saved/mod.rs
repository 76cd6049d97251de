//! Whose the files on a machine are.
//!
//! A machine keeps one folder for each cluster that it has served. Empty files there give its [`Descent`]: the cluster's
//! id, which it keeps for life, and a [`Generation`] for each change of its hosts or its etcd. An agent changes only the
//! folder of the generation that it serves, its [`Home`], and none while it waits to learn which that is.
//!
//! - The first hosts' folders decide which generation is served: see [`Verdict`].
//! - A folder of an earlier generation is the cluster's own, with all its runs and deletions, however late it comes.
//! - New hosts that lack most of the old ones are an *offshoot*, since the old cluster may be carrying on. Its folders
//!   join unless they would delete one of the offshoot's runs.
//! - A related folder that does not join gives the cluster its files of the runs that both keep: see [`Loan`].
//! - Any other folder stays as it is. An operator may adopt its runs, which links or copies their files.

mod adoption;
#[cfg(test)]
mod adoption_tests;
#[cfg(test)]
mod crash_tests;
mod descent;
mod folder;
mod foreign;
mod half_moved;
mod home;
mod loans;
mod premises;
#[cfg(test)]
mod tests;
mod uniting;
#[cfg(test)]
mod uniting_tests;
pub(crate) mod unreadable_catalog;
mod verdict;
#[cfg(test)]
mod verdict_tests;
mod volume;
mod whereabouts;

pub(crate) use adoption::{Account, Order};
pub(crate) use descent::{Descent, Generation};
pub use folder::{Owner, SavedFolder};
pub(crate) use foreign::{ForeignCopy, Kinship, Portion};
pub(crate) use home::Home;
pub(crate) use loans::Loan;
pub(crate) use premises::{Premises, Seat};
pub(crate) use verdict::{Tenant, UsedIds, Verdict};
pub(crate) use volume::{AgentInBucket, DataFolder, Volume};
pub(crate) use whereabouts::open_volume;
