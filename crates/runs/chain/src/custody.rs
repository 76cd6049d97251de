//! Which of the agents' runs are a chain's own, to go on with and to delete.
//!
//! Between two commands the folder may have been copied or restored, and runs may have been deleted. So a command asks the
//! agents about each earlier run before it relies on that, and on a cluster gives its own runs ids that no other command has.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use tidewarp_checkpoint::{HistoryId, Outcome, RunId};
use tidewarp_client::Error;
use tidewarp_model::Scenario;
use tidewarp_results::Folder;
use tidewarp_run::distributed::{Cluster, Found, Reminder, Start, remind};
use tidewarp_run::exit::from_client;
use tidewarp_run::progress::note;
use tidewarp_run::request::Engine;

use crate::record::{Entry, Place, Record};
use crate::{Chain, fresh_nonce};

/// A rename keeps it, and a copy has another.
pub(crate) fn identity_of(folder: &Folder) -> anyhow::Result<String> {
    let found = fs::metadata(folder.place(""))?;
    let birth = found.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(format!("{:x}-{:x}", found.ino(), birth.unwrap_or_default().as_nanos()))
}

impl Record {
    /// Whether its folder is a copy that no command has yet worked in. If so, the user is told.
    pub(crate) fn is_copied_to(&self, folder: &Folder) -> anyhow::Result<bool> {
        let here = identity_of(folder)?;
        let is_copy = self.home.as_ref().is_some_and(|home| *home != here);
        if is_copy {
            note("This folder is a copy, so it leaves the original's runs on the cluster.");
        }
        Ok(is_copy)
    }

    /// The runs that it has left with the agents: its own, and those that another folder may need.
    pub(crate) fn own_and_shared(&self, folder: &Folder) -> anyhow::Result<(Vec<RunId>, Vec<RunId>)> {
        let (left, is_copy) = (self.left_with_agents(folder), self.is_copied_to(folder)?);
        let left = left.iter().flat_map(|id| id.parse::<RunId>());
        Ok(left.partition(|id| !is_copy && !self.shared.contains(&id.to_string())))
    }

    /// What shows that each of those is still wanted. A copy cannot be told from a folder that was moved to another disk.
    pub(crate) fn reminders<'a>(
        &self,
        folder: &Folder,
        for_own: Reminder<'a>,
    ) -> anyhow::Result<Vec<(RunId, Reminder<'a>)>> {
        let (own, shared) = self.own_and_shared(folder)?;
        let shared = shared.into_iter().map(|id| (id, Reminder::Plain));
        Ok(own.into_iter().map(|id| (id, for_own)).chain(shared).collect())
    }

    pub(crate) fn may_delete(&self, id: &str) -> bool {
        !self.shared.contains(id) && !self.perhaps_shared.contains(id)
    }
}

impl Chain<'_> {
    pub(crate) fn is_on_cluster(&self) -> bool {
        matches!(self.request.engine, Engine::Cluster { .. })
    }

    /// Notes what earlier commands may have left with the agents.
    pub(crate) fn take_over(&mut self) -> anyhow::Result<()> {
        if self.request.engine.job().is_none() {
            return Ok(());
        }
        let (is_on_cluster, record) = (self.is_on_cluster(), &mut self.record);
        record.begun.extend(record.under_way(&self.folder)?);
        self.unconfirmed = record.left_with_agents(&self.folder).into_iter().collect();
        if is_on_cluster {
            record.nonce = fresh_nonce();
            // An earlier release noted no home, and the agents hold its runs unasked.
            record.holds_runs |= record.home.is_none();
            let earlier =
                self.unconfirmed.iter().cloned().chain(record.begun.values().map(ToString::to_string));
            if record.is_copied_to(&self.folder)? {
                record.shared.extend(earlier);
                record.missing.clear();
            } else if record.home.is_none() {
                record.perhaps_shared.extend(earlier);
            }
            record.home = Some(identity_of(&self.folder)?);
        }
        Ok(())
    }

    /// A run goes on only if it is this folder's own and the agents have it, with this very scenario. Otherwise it is submitted under a new id.
    pub(crate) fn start(&mut self, name: &str, scenario: &Scenario) -> anyhow::Result<Start> {
        let Some(&id) = self.record.begun.get(name) else { return Ok(Start::Submit) };
        match self.cluster()?.find(id, &self.interrupt)? {
            _ if self.record.shared.contains(&id.to_string()) => {}
            Found::Run(manifest) if manifest.history() != HistoryId::of(id, scenario) => {}
            // An earlier release may have begun it, by a method whose rows this one would not repeat.
            Found::Run(_) if self.record.runs.last().is_some_and(Entry::is_inherited) => {}
            // Its submission may still be on its way, so it is looked for again at the end.
            Found::Nothing => _ = self.record.begun.insert(id.to_string(), id),
            Found::Run(_) | Found::RunWithoutManifest => {
                return Ok(Start::Resume {
                    recompute: false,
                    dead: Vec::new(),
                    earlier: None,
                    is_replacement: false,
                });
            }
        }
        self.forget(name);
        self.save()?;
        self.delete_unwanted()?;
        Ok(Start::Submit)
    }

    /// A run of this name is then made anew, under another id.
    pub(crate) fn forget(&mut self, name: &str) {
        let id = self.id(name).to_string();
        let held_as = self.record.named(name).and_then(|entry| entry.held_as.clone());
        self.record.runs.retain(|entry| entry.name != name);
        self.record.begun.remove(name);
        self.record.unwanted.extend(self.request.engine.job().map(|_| held_as.unwrap_or(id.clone())));
        self.record.forgotten.push(id);
    }

    /// `--keep` knows an earlier release's run for a study's only if it is made for other runs to read. Any other is fetched
    /// at once, so only the last can be lost, and its inputs are still there to make it again.
    pub(crate) fn forget_if_expired(&mut self, name: &str, inputs: &[&str]) -> anyhow::Result<()> {
        if let Some(last) = self.record.runs.last().filter(|it| it.name == name && it.is_inherited())
            && last.place == Place::Agents
            && self.is_on_cluster()
            && !self.had_finished()
            && !inputs.iter().any(|input| self.has_discarded(input))
            && matches!(self.cluster()?.find(last.run.id.parse()?, &self.interrupt)?, Found::Nothing)
        {
            self.forget(name);
        }
        Ok(())
    }

    /// For a run that is about to be read. If the agents no longer have it, or another folder may delete it, the folder's copy serves.
    pub(crate) fn confirm(&mut self, id: &str) -> anyhow::Result<()> {
        let position = self.record.position(id)?;
        let held = self.record.runs[position].held_id().to_owned();
        if !self.unconfirmed.contains(&held) || !self.record.runs[position].place.is_with_agents() {
            return Ok(());
        }
        let found = self.cluster()?.find(held.parse()?, &self.interrupt)?;
        if matches!(found, Found::Nothing) {
            self.note_missing(&held);
        }
        let entry = &mut self.record.runs[position];
        let is_there = found.has_finished_with(&entry.run.digest);
        match entry.place.hash() {
            Some(hash) if self.record.shared.contains(&held) || !is_there => {
                entry.place = Place::Folder(hash.clone())
            }
            None if !is_there => _ = self.lost.insert(held.clone()),
            _ => {}
        }
        self.unconfirmed.remove(&held);
        Ok(())
    }

    /// For its own finished runs that the agents still keep.
    pub(crate) fn set_copies(&self) -> anyhow::Result<()> {
        let (own, shared) = self.record.own_and_shared(&self.folder)?;
        if !shared.is_empty() {
            note(format_args!(
                "warning: --copies is not sent for the {} runs that this folder had when it was copied, since they are the original's",
                shared.len()
            ));
        }
        for id in own {
            let cluster = self.cluster()?;
            if !matches!(cluster.find(id, &self.interrupt)?, Found::Nothing) {
                cluster.set_copies(id, &self.interrupt).map_err(from_client)?;
            }
        }
        Ok(())
    }

    /// Deletes a finished run that the saved record no longer needs, now or else later.
    pub(crate) fn free(&mut self, position: usize) -> anyhow::Result<()> {
        let id = &*self.record.runs[position].held_id().to_owned();
        if self.record.may_delete(id) {
            let delete = if self.unconfirmed.contains(id) { Cluster::call_off } else { Cluster::delete };
            match delete(self.cluster()?, id.parse()?, &self.interrupt) {
                Ok(()) => {}
                Err(Error::NotFound(_)) => self.note_missing(id),
                Err(refusal) if refusal.is_overtaken() => note_spared(id),
                Err(_) => self.record.unwanted.push(id.into()),
            }
        }
        Ok(())
    }

    /// The record must have been saved. What cannot be deleted is left for the next command.
    pub(crate) fn delete_unwanted(&mut self) -> anyhow::Result<()> {
        self.record
            .unwanted
            .retain(|id| !self.record.shared.contains(id) && self.request.engine.job().is_some());
        for id in &self.record.perhaps_shared & &BTreeSet::from_iter(self.record.unwanted.clone()) {
            // Another folder would just make an unfinished one again.
            let found = self.cluster()?.find(id.parse()?, &self.interrupt)?;
            if matches!(found, Found::Run(manifest) if manifest.outcome == Outcome::Finished) {
                self.record.unwanted.retain(|it| *it != id);
            }
        }
        while let Some(id) = &self.record.unwanted.last().cloned() {
            match self.cluster()?.call_off(id.parse()?, &self.interrupt) {
                Ok(()) => {}
                Err(Error::NotFound(_)) => self.note_missing(id),
                Err(refusal) if refusal.is_overtaken() => note_spared(id),
                Err(error) => {
                    note(format_args!(
                        "warning: run {id} is no longer needed, but could not be deleted: {error}"
                    ));
                    break;
                }
            }
            self.record.unwanted.pop();
        }
        Ok(())
    }

    fn note_missing(&mut self, id: &str) {
        if self.is_on_cluster() && self.record.may_delete(id) {
            self.record.missing.insert(id.into());
        }
    }

    /// Leaves the last runs of a finished chain to its cluster's `--keep`. If an earlier command did, it says that they are still wanted.
    pub(crate) fn release_runs(&mut self) -> anyhow::Result<()> {
        let mut reminders = self.record.reminders(&self.folder, Reminder::Resumption)?;
        // A release is a reminder too.
        reminders
            .retain(|(_, it)| !self.is_new && (!self.record.holds_runs || matches!(it, Reminder::Plain)));
        let is_in_reach = remind(&self.request.engine, &self.access, &reminders);
        let left = BTreeSet::from_iter(self.record.left_with_agents(&self.folder));
        let mut held = &left & &self.record.missing;
        if self.record.holds_runs {
            held.extend(&(&left | &self.record.perhaps_shared) - &self.record.shared);
            let begun = std::mem::take(&mut self.record.begun);
            self.record.unwanted.extend(begun.values().map(ToString::to_string));
        } else if !is_in_reach || self.record.missing.is_empty() {
            return Ok(());
        }
        self.record.unwanted.extend(&std::mem::take(&mut self.record.missing) - &left);
        self.delete_unwanted()?;
        let held = held.iter().map(|id| id.parse()).collect::<Result<_, _>>()?;
        for id in self.cluster()?.release(held, &self.interrupt)? {
            self.note_missing(&id.to_string());
        }
        self.record.holds_runs = !self.record.unwanted.is_empty();
        self.save()
    }
}

/// To try again with a new ticket would undo the command that has overtaken the deletion.
fn note_spared(id: &str) {
    note(format_args!(
        "warning: run {id} is no longer needed, but stays since it has just had another command; `tidewarp delete` frees it"
    ));
}
