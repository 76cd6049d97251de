//! A chain of runs, in which later ones read the tables of earlier ones.

mod borrowing;
mod cancelling;
mod custody;
mod exact_json;
mod excerpt;
mod going_on;
mod lending;
mod record;
mod remaking;
mod repeating;
mod results_folder;
mod running;
mod saving;
mod side_by_side;
mod standing;

use std::cell::OnceCell;
use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::bail;
pub use record::ChainedRun;
use record::{ADOPTED, COPIES, Entry, Place, RECORD, Record, copy_path, hash_of};
pub use repeating::Command;
use serde::de::DeserializeOwned;
use serde_json::Value;
pub use side_by_side::{Room, Share, Side, needs_no_workers};
pub use standing::ChainStatus;
use tidewarp_model::{EarlierRun, Scenario};
use tidewarp_results::{Folder, Needs, State, Writer, hex};
use tidewarp_run::ModelSet;
use tidewarp_run::access::Access;
use tidewarp_run::distributed::{Cluster, local_files};
use tidewarp_run::earlier_runs::earlier_runs;
use tidewarp_run::exit::Exit;
use tidewarp_run::finish::{Stopwatch, own_cpu_s, tell_of_moves};
use tidewarp_run::interrupt::Interrupt;
use tidewarp_run::progress::note;
use tidewarp_run::report::AfterRun;
use tidewarp_run::request::{self, Engine, Request, another_scenario};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Runs that share a folder and a set of agents. The command line's `Launcher::start_chain` makes one.
///
/// Each run has a name, and the chain remembers those that have finished. So a command resumes by asking for the same
/// runs again from its start, and only the first that is unfinished does any work. Tables stay with the agents, where
/// later runs read them, unless the command fetches them.
pub struct Chain<'a> {
    /// Started or reached when a run first needs it.
    cluster: OnceCell<Arc<Cluster>>,
    folder: Arc<Writer>,
    request: Request,
    record: Record,
    unsaved: saving::Unsaved,
    /// The names of runs whose copies the saved record no longer needs, and whose removal a stop has put off.
    unneeded: Vec<String>,
    /// What [`Entry::maker`] is for this command's runs.
    maker: String,
    /// Whether this command began it.
    is_new: bool,
    runs_at_start: usize,
    /// When a deadline stops this command.
    stop_at: Option<std::time::Instant>,
    /// When saving first found that a stop had been asked for.
    stopping_since: OnceCell<std::time::Instant>,
    /// `None` once it has been carried out.
    resumption: Option<Resumption>,
    /// The folder keeps the old record until it is clear that the first run can be made again.
    is_starting_again: bool,
    /// Whether the saved record has the ids that this command gives its runs.
    has_begun_work: bool,
    /// The ids of earlier commands' runs that the agents have yet to be asked about.
    unconfirmed: HashSet<String>,
    /// By name, how to make each run that this command has asked for.
    recipes: HashMap<String, remaking::Recipe>,
    /// The ids under which agents have lost some of a run's tables.
    lost: HashSet<String>,
    /// Those of the runs in the folder that the cluster has been found to have too.
    found_on_cluster: HashSet<String>,
    /// The largest scenario that it has had, with the tables that went along.
    most_bytes_sent: u64,
    /// What the chain's command writes at the top of the folder.
    outputs: Vec<String>,
    lender: Option<borrowing::Lender>,
    /// For a chain that repeats another.
    expected: Option<repeating::Expected>,
    access: Access,
    report: AfterRun,
    models: &'a ModelSet,
    interrupt: Arc<Interrupt>,
    stopwatch: Stopwatch,
    /// That of earlier commands, and of the workers and agents of finished runs.
    others_cpu_s: f64,
}

/// The options of `resume`.
pub struct Resumption {
    pub recompute: bool,
    pub dead: Vec<String>,
    pub has_new_copies: bool,
}

impl<'a> Chain<'a> {
    pub fn is_in(folder: &Folder) -> bool {
        request::holds_chain(folder)
    }

    /// What the chain in this folder was asked to do. Another chain's is refused.
    pub fn request_of(folder: &Folder) -> anyhow::Result<Request> {
        let request = Request::load_from(folder, Folder::CHAIN)?;
        match Record::load(folder)?.scenario {
            Some(own) if own != request.fingerprint() => Err(another_scenario(folder, Folder::CHAIN)),
            _ => Ok(request),
        }
    }

    /// Refuses the chain in this folder if its run of this name has finished, into a results folder whose scenario is not
    /// the chain's with more overrides. The first of those must set these keys.
    pub fn check_scenario_of(folder: &Folder, name: &str, keys: &[&str]) -> anyhow::Result<()> {
        let (record, results) = (Record::load(folder)?, folder.within(name));
        let has_finished = record.runs.iter().any(|entry| entry.name == name);
        // Whoever needs that folder says what is wrong with it.
        let Some(run) = Request::load_within_chain(&results).ok().filter(|_| has_finished) else {
            return Ok(());
        };
        let (own, run) = (Self::scenario_in(folder)?, run.scenario);
        let added = run.overrides.strip_prefix(&own.overrides[..]).and_then(|it| it.get(..keys.len()));
        let follows = run.text == own.text
            && added.is_some_and(|added| {
                added.iter().zip(keys).all(|(it, key)| it.split('=').next() == Some(key))
            })
            && own.files.iter().all(|(name, file)| run.files.get(name) == Some(file));
        match record.scenario {
            _ if follows => Ok(()),
            Some(_) => Err(another_scenario(&results, Folder::REQUEST)),
            None => Err(another_scenario(folder, Folder::CHAIN)),
        }
    }

    /// Whether a command has brought the chain in this folder to its end.
    pub fn has_finished_in(folder: &Folder) -> anyhow::Result<bool> {
        Ok(Record::load(folder)?.has_finished)
    }

    /// Refuses a results folder in the chain's own, if the run of its name has finished and the folder does not show its rows.
    pub fn check_results_in(folder: &Folder, name: &str) -> anyhow::Result<()> {
        let recorded = Record::load(folder)?.runs.into_iter().rfind(|entry| entry.name == name);
        let Some(entry) = recorded else { return Ok(()) };
        let flaw = match folder.within(name).summary()?.filter(|summary| summary.state == State::Finished) {
            Some(summary) if summary.digest == entry.run.digest => return Ok(()),
            Some(_) => "holds another run's results",
            None => "holds unfinished results, though its run had finished",
        };
        let path = folder.path().join(name);
        bail!("{} {flaw}; move them away, and `tidewarp resume` makes the right ones again", path.display())
    }

    /// Whether the chain in this folder has no workers only because it ends sooner without them.
    pub fn is_small_in(folder: &Folder) -> anyhow::Result<bool> {
        Ok(Record::load(folder)?.is_small)
    }

    pub fn create(
        out: &Path,
        outputs: Needs,
        (request, is_small): (Request, bool),
        purpose: Value,
        access: Access,
        report: AfterRun,
        models: &'a ModelSet,
    ) -> anyhow::Result<Self> {
        let (outputs, needs) = (outputs.names.clone(), needs(outputs, &request.engine, &report));
        let folder = Writer::create_for(out, &[], &needs).map_err(Exit::BadInput.mark())?;
        let mut record = Record {
            purpose,
            begun_by: record::METHOD,
            scenario: Some(request.fingerprint()),
            nonce: fresh_nonce(),
            home: Some(custody::identity_of(&folder)?),
            is_small,
            ..Record::default()
        };
        record.hash_purpose();
        folder.write_json(RECORD, &record)?;
        request.save_as(&folder, Folder::CHAIN, Vec::new())?;
        Self::open(folder, outputs, request, record, access, report, models)
    }

    pub fn reopen(
        mut folder: Writer,
        outputs: Vec<String>,
        request: Request,
        resumption: Resumption,
        access: Access,
        report: AfterRun,
        models: &'a ModelSet,
    ) -> anyhow::Result<Self> {
        let record = match Record::load(&folder)? {
            record if resumption.recompute && record.has_intact_purpose() => record,
            _ => Record::load_intact(&folder)?,
        };
        let needs = needs(Needs { names: outputs.clone(), ..Needs::default() }, &request.engine, &report);
        folder.reserve(&[], &needs).map_err(Exit::BadInput.mark())?;
        let mut chain = Self::open(folder, outputs, request, record, access, report, models)?;
        chain.take_over()?;
        // A command may have been killed while it did so.
        chain.set_aside_outputs(&[])?;
        if resumption.recompute {
            // What a lost run read has been discarded, so only the first run can be made again.
            chain.start_again();
        }
        (chain.is_new, chain.resumption) = (false, Some(resumption));
        Ok(chain)
    }

    /// Does what the options of `resume` ask of the agents.
    pub fn take_options(&mut self) -> anyhow::Result<()> {
        let Some(resumption) = self.resumption.take() else { return Ok(()) };
        if !resumption.dead.is_empty() {
            self.cluster()?.look_after(false, &resumption.dead, &self.interrupt)?;
        }
        if resumption.has_new_copies {
            self.set_copies()?;
        }
        self.request.save_as(&self.folder, Folder::CHAIN, Vec::new())
    }

    fn open(
        folder: Writer,
        outputs: Vec<String>,
        request: Request,
        record: Record,
        access: Access,
        report: AfterRun,
        models: &'a ModelSet,
    ) -> anyhow::Result<Self> {
        let (interrupt, stopwatch) = (Interrupt::watch()?, Stopwatch::after_seconds(record.wall_s));
        let overrides = request.scenario.overrides.join("\n");
        let folder = Arc::new(folder);
        cancelling::watch(&folder, &interrupt);
        Ok(Self {
            expected: None,
            lender: None,
            runs_at_start: record.runs.len(),
            stop_at: None,
            stopping_since: OnceCell::new(),
            others_cpu_s: record.cpu_s,
            maker: hex(xxh3_64_with_seed(overrides.as_bytes(), tidewarp_node::identify_build()?)),
            cluster: OnceCell::new(),
            folder,
            request,
            record,
            unsaved: saving::Unsaved::nothing(),
            unneeded: Vec::new(),
            is_new: true,
            resumption: None,
            is_starting_again: false,
            has_begun_work: false,
            unconfirmed: HashSet::new(),
            recipes: HashMap::new(),
            lost: HashSet::new(),
            found_on_cluster: HashSet::new(),
            most_bytes_sent: 0,
            outputs,
            access,
            report,
            models,
            interrupt: interrupt.into(),
            stopwatch,
        })
    }

    /// What the command that began the chain in this folder gave as its purpose.
    pub fn purpose_in<T: DeserializeOwned>(folder: &Folder) -> anyhow::Result<T> {
        serde_json::from_value(Record::load(folder)?.purpose).map_err(Exit::BadInput.mark())
    }

    /// The same for work that goes on from a finished chain, and takes its terms over.
    pub fn intact_purpose_in<T: DeserializeOwned>(folder: &Folder) -> anyhow::Result<T> {
        let record = Record::load(folder)?;
        let record = if record.has_intact_purpose() { record } else { Record::load_intact(folder)? };
        serde_json::from_value(record.purpose).map_err(Exit::BadInput.mark())
    }

    /// What it is for now, which its folder may not yet say.
    pub fn purpose<T: DeserializeOwned>(&self) -> anyhow::Result<T> {
        T::deserialize(&self.record.purpose).map_err(Exit::BadInput.mark())
    }

    /// The runs that the chain in this folder has carried out, in the order in which they finished.
    pub fn runs_in(folder: &Folder) -> anyhow::Result<Vec<ChainedRun>> {
        let own = Record::load(folder)?.runs.into_iter().filter(|entry| !entry.name.starts_with(ADOPTED));
        Ok(own.map(|entry| entry.run).collect())
    }

    /// The names of those, and of the runs that it has adopted.
    pub fn names_in(folder: &Folder) -> anyhow::Result<Vec<String>> {
        Ok(Record::load(folder)?.runs.into_iter().map(|entry| entry.name).collect())
    }

    /// Whether an earlier release began the chain in this folder, even if all its runs have been made again since.
    pub fn was_begun_earlier_in(folder: &Folder) -> anyhow::Result<bool> {
        Ok(Record::load(folder)?.begun_by < record::METHOD)
    }

    /// Whether such a release made any of its runs.
    pub fn is_inherited_in(folder: &Folder) -> anyhow::Result<bool> {
        Ok(Record::load(folder)?.runs.iter().any(|entry| entry.is_inherited()))
    }

    /// The number of the method by which its own runs were made, or the least if they differ. Each release that would make other
    /// runs has a higher one.
    pub fn method_in(folder: &Folder) -> anyhow::Result<u32> {
        let own = Record::load(folder)?.runs.into_iter().filter(|entry| !entry.name.starts_with(ADOPTED));
        Ok(own.map(|entry| entry.method).min().unwrap_or(record::METHOD))
    }

    /// The scenario that the chain in this folder was started with.
    pub fn scenario_in(folder: &Folder) -> anyhow::Result<Scenario> {
        Ok(Self::request_of(folder)?.scenario)
    }

    /// The scenario that this chain was started with.
    pub fn scenario(&self) -> &Scenario {
        &self.request.scenario
    }

    /// Whether its record vouches for that scenario. An earlier build's does not.
    pub fn has_fingerprint(&self) -> bool {
        self.record.scenario.is_some()
    }

    /// The chain's folder, for the command's own files.
    pub fn folder(&self) -> &Writer {
        &self.folder
    }

    /// Whether this command has added a run, and so has more to tell than an earlier one.
    pub fn has_worked(&self) -> bool {
        self.record.runs.len() > self.runs_at_start
    }

    /// Whether this command is to write a report.
    pub fn has_report(&self) -> bool {
        !self.report.no_report
    }

    /// The program's models.
    pub fn models(&self) -> &'a ModelSet {
        self.models
    }

    /// The wall time of all the commands that have worked on it.
    pub fn seconds(&self) -> f64 {
        self.stopwatch.seconds()
    }

    /// The processor time of those commands, and of the workers and agents of its finished runs.
    pub fn cpu_seconds(&self) -> f64 {
        self.others_cpu_s + own_cpu_s()
    }

    /// The name of the run that finished next after this one. It tells a resumed command what an earlier one chose to do,
    /// which another build may have decided by other rules.
    pub fn name_after(&self, id: &str) -> anyhow::Result<Option<&str>> {
        Ok(self.record.runs.get(self.record.position(id)? + 1).map(|entry| &*entry.name))
    }

    /// Whether it remembers a run with this id.
    pub fn has_run(&self, id: &str) -> bool {
        self.record.position(id).is_ok()
    }

    /// Whether it has let go of this run's tables.
    pub fn has_discarded(&self, id: &str) -> bool {
        self.record.position(id).is_ok_and(|at| self.record.runs[at].place == Place::Discarded)
    }

    /// The first that it has carried out.
    pub fn first_run(&self) -> Option<&ChainedRun> {
        self.record.runs.iter().find(|entry| !entry.name.starts_with(ADOPTED)).map(|entry| &entry.run)
    }

    /// Copies a run's tables into the folder, if they are not there, for the command to read.
    pub fn fetch(&mut self, id: &str) -> anyhow::Result<EarlierRun> {
        self.retrieve(id)?;
        Ok(earlier_runs(self.tables_of(self.entry_of(id)?)?).named(id))
    }

    /// The same, from the folder of a chain that has fetched it.
    pub fn fetched_in(folder: &Folder, id: &str) -> anyhow::Result<EarlierRun> {
        let record = Record::load(folder)?;
        Ok(earlier_runs(record.runs[record.position(id)?].read(folder)?).named(id))
    }

    /// Lets later runs read one that another chain has fetched. Its tables travel with their scenarios.
    pub fn adopt(&mut self, other: &Folder, id: &str) -> anyhow::Result<()> {
        let is_settled = |entry: &Entry| {
            self.had_finished() || entry.place == Place::Discarded || self.has_intact_copy(entry)
        };
        if self.entry_of(id).is_ok_and(is_settled) {
            return Ok(());
        }
        let record = Record::load(other)?;
        let entry = &record.runs[record.position(id)?];
        let (files, name) =
            (entry.read(other)?, format!("{ADOPTED}{}", entry.name.trim_start_matches(ADOPTED)));
        let entry = Entry { name, place: Place::Folder(hash_of(&files)), ..entry.clone() };
        self.write_tables([(&entry, &files)])?;
        self.enter(entry)
    }

    /// Frees a run's tables, both in the folder and on the agents. No later run may read it. The folder's copy of an earlier
    /// release's run stays, for `verify`.
    pub fn discard(&mut self, id: &str) -> anyhow::Result<()> {
        self.discard_all([id])
    }

    /// The same for each, and far sooner than one by one.
    pub fn discard_all<'i>(&mut self, ids: impl IntoIterator<Item = &'i str>) -> anyhow::Result<()> {
        let mut names = Vec::new();
        for id in ids {
            let position = self.record.position(id)?;
            let entry = &self.record.runs[position];
            if entry.place.is_with_agents() && self.unsaved.puts_off(id) {
                continue;
            }
            if entry.is_inherited() && entry.read(&self.folder).is_ok() {
                self.keep_only_here(id)?;
                continue;
            }
            if entry.place.is_with_agents() {
                self.free(position)?;
            }
            let entry = &mut self.record.runs[position];
            (entry.place, entry.tables) = (Place::Discarded, Vec::new());
            self.unsaved.drop_tables(id);
            names.push(entry.name.clone());
        }
        self.remove_copies(names)
    }

    /// Frees the tables of a run that has been fetched on the agents, and keeps them in the folder.
    pub fn keep_only_here(&mut self, id: &str) -> anyhow::Result<()> {
        let position = self.record.position(id)?;
        if let Place::AgentsAndFolder(hash) = self.record.runs[position].place.clone() {
            self.free(position)?;
            self.record.runs[position].place = Place::Folder(hash);
        }
        Ok(())
    }

    /// Ends a chain whose results are all in its folder: frees what its local agents held, writes its report, and
    /// tells the user.
    pub fn finish(
        mut self,
        write_report: impl FnOnce(&ModelSet) -> anyhow::Result<PathBuf>,
        closing_report: &str,
        warnings: &[String],
    ) -> anyhow::Result<()> {
        self.save_and_clear()?;
        if self.had_finished() {
            self.record.check_copies(&self.folder)?;
        } else {
            self.restore_copies()?;
            // `report` may have written a page since the work began.
            self.folder.remove_derived()?;
        }
        self.record.has_finished = true;
        self.save()?;
        if let Err(error) = self.release_runs() {
            note(format_args!(
                "warning: `--keep` spares its last runs until `tidewarp resume` reaches the cluster: {error:#}"
            ));
        }
        self.cluster.take();
        if matches!(self.request.engine, Engine::Local { .. }) {
            local_files::free(&self.folder)?;
        }
        // The results are safe by now, so nothing here can fail the command.
        writeln!(stdout(), "{closing_report}").ok();
        match (!self.report.no_report).then(|| write_report(self.models)) {
            Some(Ok(page)) => drop(writeln!(stdout(), "  report   {}", page.display())),
            Some(Err(error)) => note(format_args!("warning: there is no report: {error:#}")),
            None => {}
        }
        tell_of_moves(&self.folder);
        warnings.iter().for_each(|warning| note(format_args!("warning: {warning}")));
        Ok(())
    }

    /// Ends a chain that turns out to be bad input, and leaves its folder free for another. What an earlier command began stays.
    pub fn abandon(mut self) -> anyhow::Result<()> {
        if !self.is_new {
            return Ok(());
        }
        self.unsaved = saving::Unsaved::nothing();
        if self.is_on_cluster() {
            self.record.unwanted.extend(self.record.left_with_agents(&self.folder));
            self.delete_unwanted()?;
        }
        self.cluster.take();
        if matches!(self.request.engine, Engine::Local { .. }) {
            local_files::remove(&self.folder)?;
        }
        self.record.runs.iter().try_for_each(|entry| self.folder.remove_tables(copy_path(&entry.name)))?;
        // A run that was refused has no entry, and its folder is empty.
        for name in self.folder.list(COPIES)? {
            self.folder.remove_empty(name).ok();
        }
        self.folder.remove_empty(COPIES)?;
        self.folder.abandon()?;
        // The folder of an earlier build has no marks to go by.
        Ok([RECORD, request::FILES].iter().try_for_each(|name| self.folder.remove(name))?)
    }

    /// Whether the error is a refusal of the very first run, so that the chain is best abandoned.
    pub fn was_refused(&self, error: &anyhow::Error) -> bool {
        let has_no_run = self.record.runs.iter().all(|entry| entry.name.starts_with(ADOPTED));
        self.is_new && has_no_run && Exit::of(error) == Some(Exit::BadInput)
    }

    fn entry_of(&self, id: &str) -> anyhow::Result<&Entry> {
        Ok(&self.record.runs[self.record.position(id)?])
    }

    /// Records a run for good.
    fn enter(&mut self, entry: Entry) -> anyhow::Result<()> {
        self.add(entry).and_then(|()| self.save())
    }

    fn add(&mut self, entry: Entry) -> anyhow::Result<()> {
        self.expected.iter_mut().try_for_each(|expected| expected.check(&entry))?;
        self.record.begun.remove(&entry.name);
        match self.record.position(&entry.run.id) {
            Ok(position) => self.record.runs[position] = entry,
            Err(_) => self.record.runs.push(entry),
        }
        Ok(())
    }

    /// Called once a run has its inputs, and before it starts.
    fn begin_work(&mut self) -> anyhow::Result<()> {
        if !self.has_begun_work {
            self.check_old_results().map_err(Exit::BadInput.mark())?;
            self.is_starting_again = false;
            self.record.holds_runs |= self.is_on_cluster() && !self.record.has_finished;
            self.save()?;
            self.set_aside_outputs(&[])?;
            if !self.had_finished() {
                self.folder.remove_derived()?;
            }
            self.has_begun_work = true;
            self.delete_unwanted()?;
        }
        Ok(())
    }
}

fn fresh_nonce() -> u64 {
    RandomState::new().hash_one(())
}

/// Adds what every chain writes to the outputs of its command.
fn needs(mut outputs: Needs, engine: &Engine, report: &AfterRun) -> Needs {
    outputs.names.extend([RECORD, request::FILES, COPIES].map(String::from));
    outputs.names.extend((!report.no_report).then(|| Folder::REPORT.into()));
    outputs.derived.push(Folder::REPORT.into());
    engine.add_needs(outputs)
}
