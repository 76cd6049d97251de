//! Going through a chain again. Its outputs change only if it starts again or goes further, and the old ones are then set aside.

use serde::Serialize;
use tidewarp_results::Folder;
use tidewarp_run::progress::note;

use crate::{Chain, fresh_nonce};

impl Chain<'_> {
    /// Whether an earlier command brought it to its end, and nothing more has been asked since.
    pub fn had_finished(&self) -> bool {
        self.record.has_finished
    }

    /// Forgets its own runs, as `--recompute` does. The folder stays as it is until the first run can be made again.
    pub fn start_again(&mut self) {
        self.record.start_again(fresh_nonce(), &self.folder);
        (self.is_starting_again, self.runs_at_start) = (true, self.record.runs.len());
        self.folder.spare(self.outputs.clone());
    }

    /// Whether it has forgotten its runs, and begun none since.
    pub fn is_starting_again(&self) -> bool {
        self.is_starting_again
    }

    /// Replaces what the chain is for. A new chain with this purpose must make the runs that this one has finished.
    pub fn amend_purpose(&mut self, purpose: &impl Serialize) -> anyhow::Result<()> {
        self.record.purpose = serde_json::to_value(purpose)?;
        self.record.hash_purpose();
        self.save()
    }

    /// Forgets the runs after the one with this id, and the one named `last`, which ends the chain and may be half done.
    /// Whatever later runs will read must have been fetched. [`Chain::amend_purpose`] then saves the change, and
    /// [`Chain::set_aside_outputs`] completes it.
    pub fn go_back_to(&mut self, id: &str, last: &str) -> anyhow::Result<()> {
        let kept = self.record.position(id)? + 1;
        let mut names = Vec::from_iter(self.record.runs[kept..].iter().map(|entry| entry.name.clone()));
        names.extend((!self.has_finished(last)).then(|| last.into()));
        names.iter().for_each(|name| self.forget(name));
        self.unsaved.discarded.extend(names);
        (self.record.has_finished, self.record.has_old_outputs) = (false, true);
        Ok(())
    }

    /// Moves away the outputs from before it started again or went back, but for those that the command has `renewed`.
    pub fn set_aside_outputs(&mut self, renewed: &[&str]) -> anyhow::Result<()> {
        if !self.record.has_old_outputs {
            return Ok(());
        }
        for name in self.outputs.iter().map(String::as_str).chain([Folder::REPORT]) {
            if !renewed.contains(&name) && self.folder.owns(name)? && self.folder.has(name)? {
                self.folder.set_aside(name.as_ref())?;
            }
        }
        let places = String::from_iter(
            self.folder.take_set_aside().iter().map(|it| format!("\n  {}", it.to.display())),
        );
        if !places.is_empty() {
            note(format_args!("The earlier results are now in:{places}"));
        }
        self.folder.spare(Vec::new());
        self.record.has_old_outputs = false;
        self.save()
    }
}
