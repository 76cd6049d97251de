//! Taking a chain further than it was first asked to go.

use serde::Serialize;

use super::Chain;
use super::record::{Place, copy_path};
use crate::progress::note;
use crate::request::Engine;

impl Chain<'_> {
    /// Replaces what the chain is for. A new chain with this purpose must make the runs that this one has finished.
    pub fn amend_purpose(&mut self, purpose: &impl Serialize) -> anyhow::Result<()> {
        self.record.purpose = serde_json::to_value(purpose)?;
        self.save()
    }

    /// Forgets the runs after the one with this id, and the one named `last`, which ends the chain and may be half done.
    /// Whatever later runs will read must have been fetched. [`Chain::amend_purpose`] then saves the change.
    pub fn go_back_to(&mut self, id: &str, last: &str) -> anyhow::Result<()> {
        let kept = self.record.position(id)? + 1;
        let mut names = Vec::from_iter(self.record.runs[kept..].iter().map(|entry| entry.name.clone()));
        if self.has_finished(last) {
            self.note_freed_runs()?;
        } else {
            names.push(last.into());
        }
        self.record.has_finished = false;
        names.iter().try_for_each(|name| self.forget(name))
    }

    /// A run of this name is then made anew, under another id.
    pub(super) fn forget(&mut self, name: &str) -> anyhow::Result<()> {
        let id = self.id(name);
        if self.request.engine.job().is_some()
            && let Err(error) = self.cluster()?.call_off(id, &self.interrupt)
        {
            note(format_args!("warning: run {id} is no longer needed, but could not be deleted: {error}"));
        }
        self.folder.remove_tables(copy_path(name))?;
        self.record.runs.retain(|entry| entry.name != name);
        self.record.forgotten.push(id.to_string());
        Ok(())
    }

    /// Local agents keep nothing of a chain that has ended, and a cluster's user may have deleted its runs.
    fn note_freed_runs(&mut self) -> anyhow::Result<()> {
        let is_on_cluster = matches!(self.request.engine, Engine::Cluster { .. });
        let cluster = is_on_cluster.then(|| self.cluster().cloned()).transpose()?;
        for entry in self.record.runs.iter_mut().filter(|entry| entry.place.is_with_agents()) {
            let id = entry.run.id.parse()?;
            if !cluster.as_ref().is_some_and(|cluster| cluster.has_finished(id, &entry.run.digest)) {
                entry.place = match &entry.place {
                    Place::AgentsAndFolder(hash) => Place::Folder(hash.clone()),
                    _ => Place::Discarded,
                };
            }
        }
        Ok(())
    }
}
