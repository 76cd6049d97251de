//! Taking over the runs that another chain has finished, in place of making them again.
//!
//! A run is taken only once it is asked for, and only if this build made it from the very same scenario, which names its inputs.
//! So a chain comes to the same with a lender as without. Tables that the lender has let go of are made again if they are needed.

use anyhow::Result;
use tidewarp_model::Scenario;
use tidewarp_results::{Folder, hex};
use tidewarp_run::progress::note;
use xxhash_rust::xxh3::xxh3_64;

use crate::Chain;
use crate::record::{ADOPTED, Entry, Place, Record};

pub(crate) struct Lender {
    folder: Folder,
    pub record: Record,
}

/// Tells a run from any other of its chain's scenario.
pub(crate) fn fingerprint_of(scenario: &Scenario) -> String {
    hex(xxh3_64(scenario.overrides.join("\n").as_bytes()))
}

impl Chain<'_> {
    /// From now on it takes what it can from the chain in this folder, which is only read. That may be gone.
    pub fn borrow_from(&mut self, folder: Folder) {
        // `verify` is to make every run itself.
        if self.expected.is_some() || self.had_finished() {
            return;
        }
        let is_alike = |record: &Record| {
            let mut own = record.runs.iter().filter(|entry| !entry.name.starts_with(ADOPTED));
            record.scenario == self.record.scenario && own.all(|it| it.maker.as_ref() == Some(&self.maker))
        };
        match Record::load_intact(&folder).ok().filter(is_alike) {
            Some(record) => {
                note(format_args!("The runs that {} has finished are taken over.", folder.path().display()));
                self.lender = Some(Lender { folder, record });
            }
            None => note(format_args!(
                "The runs in {} are gone, or another build made them, so they are made again.",
                folder.path().display()
            )),
        }
    }

    /// As [`Self::keep`], for tables that are about to be read. Those that a lender no longer had are made again.
    pub(crate) fn retrieve(&mut self, id: &str) -> Result<()> {
        if self.has_discarded(id) && !self.had_finished() {
            self.secure(id)?;
        }
        self.keep(id)
    }

    /// Enters the lender's run of this name, if it has this fingerprint and the chain has none of its own.
    pub(crate) fn borrow(&mut self, name: &str, fingerprint: &str) -> Result<()> {
        let Some(Lender { folder, record }) =
            self.lender.as_ref().filter(|_| self.record.named(name).is_none())
        else {
            return Ok(());
        };
        let Some(entry) = record.named(name).filter(|it| it.fingerprint.as_deref() == Some(fingerprint))
        else {
            return Ok(());
        };
        let files = entry.place.hash().and_then(|_| entry.read(folder).ok());
        let place = files.as_ref().and(entry.place.hash()).cloned().map_or(Place::Discarded, Place::Folder);
        let entry = Entry { place, held_as: None, ..entry.clone() };
        // Outputs that are written from borrowed runs alone must not pass for the old ones of a chain that starts again.
        self.begin_work()?;
        self.unsaved.add(&entry.run.id, files);
        self.add(entry)?;
        if self.unsaved.may_wait(true) { Ok(()) } else { self.save() }
    }
}
