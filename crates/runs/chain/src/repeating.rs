//! Making a chain's runs again with the sequential engine, for `verify`. Most of their rows are gone, so their digests
//! are compared.

use std::collections::HashMap;

use tidewarp_results::{Folder, Needs};
use tidewarp_run::ModelSet;
use tidewarp_run::access::Access;
use tidewarp_run::exit::Exit;
use tidewarp_run::report::AfterRun;
use tidewarp_run::request::{Engine, Request};

use crate::record::{ADOPTED, Entry, Place, Record};
use crate::{Chain, ChainedRun};

/// The command that made a chain.
#[derive(Clone, Copy)]
pub struct Command {
    /// Names what it writes at the top of the folder.
    pub outputs: fn(&Folder) -> anyhow::Result<Vec<String>>,
    /// Asks for its runs.
    pub resume: fn(Chain) -> anyhow::Result<()>,
}

pub struct Expected {
    /// By name, the recorded runs that are yet to be made again.
    runs: HashMap<String, ChainedRun>,
    /// Whether an earlier release made them all. Its method is then taken to be another as soon as any other run is made.
    are_inherited: bool,
}

/// Ends a repetition once it has caught up with the record.
#[derive(Debug)]
struct CaughtUp;

impl std::fmt::Display for CaughtUp {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("every recorded run has been made again")
    }
}

impl std::error::Error for CaughtUp {}

impl Expected {
    pub fn check(&mut self, Entry { name, run, .. }: &Entry) -> anyhow::Result<()> {
        match self.runs.remove(name) {
            Some(saved) if saved.digest != run.digest => Err(Exit::Different.because(format!(
                "the run {name} has the digest {}, and a sequential run gives {}",
                saved.digest, run.digest
            ))),
            Some(saved) if saved.totals != run.totals => {
                Err(Exit::Different.because(format!("the run {name} has other totals than a sequential run")))
            }
            None if self.are_inherited => {
                Err(Exit::Different.because(format!("the record has no run {name}")))
            }
            _ if self.runs.is_empty() => Err(CaughtUp.into()),
            _ => Ok(()),
        }
    }
}

impl Chain<'_> {
    /// Whether this chain, or one that it repeats or borrows from, has finished a run of this name. Where a command may choose between runs
    /// that come to the same, it must keep to such a one.
    pub fn has_chosen(&self, name: &str) -> bool {
        self.has_finished(name)
            || self.lender.as_ref().is_some_and(|it| it.record.named(name).is_some())
            || self.expected.as_ref().is_some_and(|it| it.runs.contains_key(name))
    }

    /// Succeeds only if every run has come out the same, but for those that an earlier release made by a method of its own.
    /// The folder is only read.
    pub fn repeat(folder: &Folder, models: &ModelSet, command: Command) -> anyhow::Result<String> {
        let mut record = Record::load(folder)?;
        for entry in record.runs.iter_mut().filter(|it| it.is_inherited() && !record.has_finished) {
            // A command may have been killed while it discarded them. Any run that reads them still fails.
            if entry.read(folder).is_err() {
                entry.place = Place::Discarded;
            }
        }
        record.check_copies(folder).map_err(Exit::Different.mark())?;
        let own = Vec::from_iter(record.runs.iter().filter(|it| !it.name.starts_with(ADOPTED)));
        if own.is_empty() {
            anyhow::bail!("it is NOT verified: none of its own runs has finished yet");
        }
        let (inherited, later): (Vec<_>, Vec<_>) = own.iter().partition(|it| it.is_inherited());
        let so_far = if record.has_finished { "" } else { " so far" };
        let agree = format!("runs{so_far} have the digests and totals of sequential runs.");
        match Self::repeat_from(folder, models, command, &record, &[], &own)? {
            Ok(()) => return Ok(format!("All {} {agree}", own.len())),
            Err(difference) if inherited.is_empty() => return Err(difference),
            Err(_) => Self::repeat_from(folder, models, command, &record, &inherited, &later)??,
        }
        let rest = (!later.is_empty()).then(|| format!(" From those, the other {} {agree}", later.len()));
        Ok(format!(
            "An earlier release made {} of its runs, by a method that this one cannot repeat. They are taken as given, \
             and the {} whose tables the folder keeps are intact.{}",
            inherited.len(),
            inherited.iter().filter_map(|it| it.place.hash()).count(),
            rest.unwrap_or_default()
        ))
    }

    /// Starts from the `given` runs. The inner error is the first difference among the `expected` ones.
    fn repeat_from(
        folder: &Folder,
        models: &ModelSet,
        command: Command,
        record: &Record,
        given: &[&Entry],
        expected: &[&Entry],
    ) -> anyhow::Result<anyhow::Result<()>> {
        let request = Request { engine: Engine::Sequential, ..Self::request_of(folder)? };
        let (access, report) = (Access::default(), AfterRun { no_report: true });
        let (scratch, purpose) = (tempfile::tempdir()?, record.purpose.clone());
        let mut chain = Chain::create(
            scratch.path(),
            Needs::default(),
            (request, false),
            purpose,
            access,
            report,
            models,
        )?;
        let mut adopted = record.runs.iter().filter(|it| it.name.starts_with(ADOPTED));
        adopted.try_for_each(|entry| chain.adopt(folder, &entry.run.id))?;
        if !given.is_empty() {
            given.iter().try_for_each(|entry| chain.take_as_given(folder, entry))?;
            // The command's own record says what the earlier release chose to do.
            for name in (command.outputs)(folder)?.iter().filter(|name| name.ends_with(".json")) {
                folder.read(name)?.map(|bytes| chain.folder.write(name, &bytes)).transpose()?;
            }
        }
        if expected.is_empty() {
            return Ok(Ok(()));
        }
        let is_this_builds = expected.iter().all(|entry| entry.maker.as_ref() == Some(&chain.maker));
        chain.expected = Some(Expected {
            runs: expected.iter().map(|it| (it.name.clone(), it.run.clone())).collect(),
            are_inherited: expected.iter().all(|it| it.is_inherited()),
        });
        let difference = match (command.resume)(chain) {
            Err(error) if error.is::<CaughtUp>() => return Ok(Ok(())),
            Err(error) if Exit::of(&error) != Some(Exit::Different) => return Err(error),
            Err(difference) => difference,
            Ok(()) => {
                Exit::Different.because("the record has runs that a sequential repetition does not make")
            }
        };
        if is_this_builds {
            return Ok(Err(difference));
        }
        Ok(Err(anyhow::anyhow!(
            "its runs are NOT verified: another build made them, which may have gone about it otherwise. \
             Here {difference}. That build's `verify` can check them"
        )))
    }

    fn take_as_given(&mut self, folder: &Folder, entry: &Entry) -> anyhow::Result<()> {
        let place = entry.place.hash().cloned().map_or(Place::Discarded, Place::Folder);
        if place != Place::Discarded {
            let tables = entry.read(folder).map_err(|error| Exit::Different.because(format!("{error:#}")))?;
            self.write_tables([(entry, &tables)])?;
        }
        self.add(Entry { place, ..entry.clone() })
    }
}
