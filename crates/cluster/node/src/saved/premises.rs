//! All of a machine's folders, as an agent found them when it began to serve a generation, or to wait for one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use tidewarp_catalog::Item;
use tidewarp_checkpoint::{ClusterId, RunId, Tombstone};

use super::folder::unused_suffix;
use super::uniting::add_segment;
use super::{Descent, Loan, SavedFolder, Tenant, UsedIds, Volume};
use crate::os::SharedStorage;

/// What an agent serves.
#[derive(Clone, Debug)]
pub(crate) struct Seat {
    pub descent: Descent,
    /// The folders that belong to it, besides those that say so themselves.
    pub admitted: BTreeSet<String>,
    /// The runs in them that it has deleted. They are gone before the agent serves it.
    pub missed: BTreeSet<RunId>,
    /// From the related folders that are not admitted.
    pub loans: BTreeSet<Loan>,
}

impl Seat {
    pub(crate) fn new(descent: Descent) -> Self {
        Self { descent, admitted: BTreeSet::new(), missed: BTreeSet::new(), loans: BTreeSet::new() }
    }
}

pub(crate) struct Premises {
    volume: Arc<dyn Volume>,
    /// By their suffixes.
    pub tenants: BTreeMap<String, Tenant>,
    /// An empty folder, for an agent that waits.
    pub vacancy: SharedStorage,
}

impl Premises {
    pub(crate) fn survey(volume: &Arc<dyn Volume>) -> io::Result<Self> {
        let folders = SavedFolder::all_on(&**volume)?;
        Ok(Self {
            tenants: folders.iter().filter_map(|it| Some((it.suffix.clone(), it.tenant()?))).collect(),
            vacancy: volume.open(&unused_suffix(&folders, ClusterId(0))),
            volume: volume.clone(),
        })
    }

    /// Of each folder as it is now, with its generation.
    pub(crate) fn used_ids(&self) -> io::Result<Vec<(ClusterId, UsedIds)>> {
        let folders = SavedFolder::all_on(&*self.volume)?;
        let labelled = folders.iter().filter_map(|it| Some((it.descent.as_ref()?.latest.id, it)));
        labelled.map(|(id, folder)| Ok((id, folder.used_ids()?))).collect()
    }

    /// Gives a folder the deletions of its own generation that it has missed, before an offshoot is made of it. They are
    /// also noted as the parent's, since unlike later ones they hold for its other offshoots too.
    pub(crate) fn settle(&self, suffix: &str, deleted: &BTreeSet<RunId>) -> io::Result<()> {
        let folder = SavedFolder::open(self.volume.open(suffix), suffix.into())?;
        let tombstone = |&run| Tombstone { run, copies: 1 };
        let missed = deleted - &folder.used_ids()?.deleted;
        add_segment(&*folder.storage, missed.iter().map(tombstone).map(Item::Deleted).collect())?;
        if !deleted.is_empty() {
            folder.note_deletions(&deleted.iter().map(tombstone).collect()).ok();
        }
        Ok(())
    }
}
