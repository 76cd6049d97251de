//! Making a finished run again once every copy of its tables is lost. `journal/lost-inputs.md` has the reasons.
//!
//! A command asks for all its runs from the start, so the chain knows how each was made. The run keeps its id, which later
//! scenarios and the command's own records hold. Only agents know the new tables by another.

use std::collections::BTreeSet;

use anyhow::Result;
use tidewarp_checkpoint::RunId;
use tidewarp_model::Scenario;
use tidewarp_run::exit::Exit;
use tidewarp_run::progress::note;

use crate::record::{Entry, Place, copy_path, hash_of};
use crate::running::Done;
use crate::{Chain, Share};

/// A run is given up after so many tries that each met a loss.
const MOST_TRIES: usize = 8;

/// How a run is made.
#[derive(Clone)]
pub struct Recipe {
    pub scenario: Scenario,
    pub inputs: Vec<String>,
    pub share: Share,
}

/// The ids by which agents knew a run's inputs when it began.
pub type Held = Vec<String>;

/// Whether an error shows that no disk with a word of this run is left. One that a user has deleted is told of in other words.
fn is_forgotten(id: RunId, said: &str) -> bool {
    said.contains(&format!("knows of no run {id}"))
}

impl Chain<'_> {
    pub(crate) fn held_ids(&self, inputs: &[&str]) -> Result<Held> {
        inputs.iter().map(|id| Ok(self.entry_of(id)?.held_id().to_owned())).collect()
    }

    /// For a run that has failed for so many `tries`. Gives the error back, unless it came of a loss that another try makes good.
    pub(crate) fn survive(
        &mut self,
        name: &str,
        inputs: Held,
        tries: usize,
        error: anyhow::Error,
    ) -> Result<()> {
        if tries >= MOST_TRIES || self.interrupt.is_raised() || self.request.engine.job().is_none() {
            return Err(error);
        }
        // A worker that cannot read a run names it.
        let said = format!("{error:#}");
        let lost = Vec::from_iter(inputs.into_iter().filter(|id| said.contains(id)));
        let id = self.id(name);
        let has_lost_itself = || {
            is_forgotten(id, &said) || self.cluster.get().is_some_and(|it| it.has_lost(id, &self.interrupt))
        };
        if self.has_finished(name) || lost.is_empty() && !has_lost_itself() {
            return Err(error);
        }
        note(format_args!("The run {name} begins again: {said}"));
        self.lost.extend(lost);
        self.forget(name);
        // A submission that was refused may yet be saved, so it is looked for again at the end.
        self.record.begun.insert(id.to_string(), id);
        self.save()?;
        self.delete_unwanted()
    }

    /// For a finished run whose tables could not be copied from the agents. Gives the error back, unless they have lost some.
    pub(crate) fn note_loss(&mut self, id: &str, tries: usize, error: anyhow::Error) -> Result<()> {
        let held = self.entry_of(id)?.held_id().to_owned();
        let (cluster, run) = (self.cluster()?, held.parse()?);
        let said = format!("{error:#}");
        let lacks_a_piece = || {
            is_forgotten(run, &said)
                || said.contains(&format!("piece {held}")) && cluster.answers(&self.interrupt)
        };
        if tries >= MOST_TRIES
            || self.interrupt.is_raised()
            || !(lacks_a_piece() || cluster.has_lost(run, &self.interrupt))
        {
            return Err(error);
        }
        self.lost.insert(held);
        Ok(())
    }

    /// Whether later runs can read it from the agents, for all that is known.
    pub(crate) fn is_with_agents(&self, entry: &Entry) -> bool {
        entry.place.is_with_agents() && !self.lost.contains(entry.held_id())
    }

    /// Sees to it that the agents or the folder have a run's tables.
    pub(crate) fn secure(&mut self, id: &str) -> Result<()> {
        if self.is_at_hand(id)? { Ok(()) } else { self.remake(id) }
    }

    /// Brings back each copy that the record lists and the folder has lost, so that a finished folder is whole.
    pub(crate) fn restore_copies(&mut self) -> Result<()> {
        let is_lost = |entry: &&Entry| entry.place.hash().is_some() && !self.has_intact_copy(entry);
        let lost = Vec::from_iter(self.record.runs.iter().filter(is_lost).cloned());
        for Entry { run, place, .. } in lost {
            self.keep(&run.id)?;
            if !place.is_with_agents() {
                self.keep_only_here(&run.id)?;
            }
        }
        Ok(())
    }

    fn is_at_hand(&mut self, id: &str) -> Result<bool> {
        self.confirm(id)?;
        let entry = self.entry_of(id)?;
        Ok(self.is_with_agents(entry) || self.has_intact_copy(entry))
    }

    pub(crate) fn has_intact_copy(&self, entry: &Entry) -> bool {
        entry.place.hash().is_some() && self.tables_of(entry).is_ok()
    }

    /// Makes it from the nearest runs that are at hand. Those in between are discarded again as soon as they have served.
    fn remake(&mut self, id: &str) -> Result<()> {
        self.save_runs()?;
        let (mut lacking, mut open) = (BTreeSet::new(), vec![id.to_owned()]);
        while let Some(id) = open.pop() {
            if lacking.insert(self.record.position(&id)?) {
                for input in self.recipe_of(&id)?.inputs {
                    if !self.is_at_hand(&input)? {
                        open.push(input);
                    }
                }
            }
        }
        let lacking = Vec::from_iter(lacking.into_iter().map(|at| self.record.runs[at].run.id.clone()));
        let mut borrowed = Vec::from_iter(lacking.iter().filter(|&it| it != id && self.has_discarded(it)));
        let recipes = lacking.iter().map(|id| self.recipe_of(id)).collect::<Result<Vec<_>>>()?;
        note(format_args!(
            "The tables of {} {}, so they are made again, with those of {} earlier runs.",
            self.entry_of(id)?.name,
            if self.has_discarded(id) { "were not kept" } else { "are lost" },
            lacking.len() - 1
        ));
        for (place, id) in lacking.iter().enumerate() {
            self.make_again(id, &recipes[place])?;
            let is_read = |id: &String| recipes[place + 1..].iter().any(|later| later.inputs.contains(id));
            borrowed.extract_if(.., |id| !is_read(id)).try_for_each(|id| self.discard(id))?;
        }
        Ok(())
    }

    /// Finished work is only mended, since what it reported may be another build's.
    fn recipe_of(&self, id: &str) -> Result<Recipe> {
        let entry = self.entry_of(id)?;
        let recipe = self.recipes.get(&entry.name).filter(|_| !self.had_finished() && !entry.is_inherited());
        recipe.cloned().ok_or_else(|| {
            let place = match entry.place.hash() {
                Some(_) => format!(
                    "{} is missing or damaged",
                    self.folder.path().join(copy_path(&entry.name)).display()
                ),
                None => format!("the agents no longer have run {} ({})", entry.held_id(), entry.name),
            };
            self.needs_recomputing(&place)
        })
    }

    fn needs_recomputing(&self, why: &str) -> anyhow::Error {
        let path = self.folder.path().display();
        Exit::Stopped
            .because(format!("{why}; `tidewarp resume --recompute {path}` starts again from the first run"))
    }

    fn make_again(&mut self, id: &str, Recipe { scenario, inputs, share }: &Recipe) -> Result<()> {
        let (old, inputs) = (self.entry_of(id)?.clone(), Vec::from_iter(inputs.iter().map(String::as_str)));
        let (name, mut tries) = (format!("{}-again", old.name), 1..);
        let Done { run, tables, files, stopwatch, .. } = loop {
            let errand = self.errand(&name, scenario.clone(), &inputs, *share)?.known_as(id);
            let held = errand.held.clone();
            match errand.carry_out(true) {
                Ok(done) => break done,
                Err(error) => self.survive(&name, held, tries.next().unwrap_or_default(), error)?,
            }
        };
        self.others_cpu_s += stopwatch.agents_cpu_s.get().unwrap_or(&0.0);
        if (&run.digest, &run.totals) != (&old.run.digest, &old.run.totals) {
            return Err(self.needs_recomputing(&format!(
                "the run {} was lost, and came out otherwise when it was made again",
                old.name
            )));
        }
        let held_as = self.id(&name).to_string();
        self.record.begun.remove(&name);
        self.record.forgotten.push(held_as.clone());
        if old.place.is_with_agents() && self.record.may_delete(old.held_id()) {
            self.record.unwanted.push(old.held_id().into());
        }
        let place = files.as_ref().map_or(Place::Agents, |files| Place::Folder(hash_of(files)));
        let held_as = files.is_none().then_some(held_as);
        self.folder.remove_tables(copy_path(&old.name))?;
        self.unsaved.add(id, files);
        self.unsaved.discarded.push(name);
        let position = self.record.position(id)?;
        self.record.runs[position] = Entry { place, held_as, tables, ..old };
        self.save()?;
        self.delete_unwanted()
    }
}
