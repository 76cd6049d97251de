//! Carrying out the runs of a chain.

use std::sync::{Arc, Mutex, PoisonError};

use tidewarp_checkpoint::RunId;
use tidewarp_model::{Scenario, Table};
use tidewarp_results::{Summary, Writer, named_totals};
use tidewarp_rows::RowDigest;
use tidewarp_run::distributed::Cluster;
use tidewarp_run::exit::Exit;
use tidewarp_run::finish::Stopwatch;
use tidewarp_run::interrupt::{self, Interrupt};
use tidewarp_run::models::{AnyModel, ModelSet};
use tidewarp_run::outlook::shown;
use tidewarp_run::sequential::EVENTS_IN_A_STEP;
use tidewarp_run::{Cores, Task, Venue, hold};

use crate::borrowing::fingerprint_of;
use crate::record::{Attachments, Entry, METHOD, Place, check_name, copy_path, hash_of};
use crate::remaking::{Held, Recipe};
use crate::{Chain, ChainedRun, Share};

/// Larger tables are not sent to a cluster that still has them.
const MOST_BYTES_SENT_ANYWAY: usize = 16 << 20;

enum Next<'a> {
    Finished(ChainedRun),
    Errand(Box<Errand<'a>>),
}

/// All that it takes to carry out a run without the chain.
pub(crate) struct Errand<'a> {
    name: String,
    /// What later scenarios call it.
    id: String,
    pub held: Held,
    fingerprint: String,
    scenario: Scenario,
    model: Box<dyn AnyModel>,
    venue: Venue,
    scratch: Option<Arc<Writer>>,
    share: Share,
    models: &'a ModelSet,
    interrupt: Arc<Interrupt>,
}

pub(crate) struct Done {
    pub name: String,
    pub fingerprint: String,
    pub run: ChainedRun,
    pub tables: Vec<Table>,
    /// Unless agents have them.
    pub files: Option<Attachments>,
    pub stopwatch: Stopwatch,
}

impl Errand<'_> {
    pub(crate) fn known_as(self, id: &str) -> Self {
        Self { id: id.into(), ..self }
    }

    pub(crate) fn carry_out(self, may_spread: bool) -> anyhow::Result<Done> {
        let Self { name, id, fingerprint, scenario, model, venue, scratch, share, models, interrupt, .. } =
            self;
        let (spec, stopwatch) = (model.spec(), Stopwatch::start());
        let task = Task { scenario: &scenario, model, models, stopwatch: &stopwatch, interrupt: &interrupt };
        let cores = match (share, &venue) {
            (Share::OneCore { bytes }, _) => Cores::One { bytes },
            (Share::Workers(workers), Venue::Agents { .. }) => Cores::Few { workers },
            _ if may_spread => Cores::Spare,
            _ => Cores::Usual,
        };
        let (mut summary, files) = venue.run_for_others(&id, scratch.as_ref(), cores, task)?;
        summary.cpu_s = stopwatch.agents_cpu_s.get().copied().unwrap_or(summary.cpu_s);
        Ok(Done {
            name,
            fingerprint,
            run: ChainedRun::of(id, summary),
            tables: spec.tables,
            files,
            stopwatch,
        })
    }
}

/// Leaves the chain to others while the run goes on. It has a `share` if there may be any.
pub(crate) fn run(
    shared: &Mutex<&mut Chain>,
    name: &str,
    scenario: &Scenario,
    inputs: &[&str],
    share: Option<Share>,
) -> anyhow::Result<ChainedRun> {
    let (is_beside_others, share) = (share.is_some(), share.unwrap_or(Share::Even));
    let lock = || shared.lock().unwrap_or_else(PoisonError::into_inner);
    let (may_spread, mut tries) = (lock().may_spread(is_beside_others), 0);
    loop {
        let errand = match lock().prepare(name, scenario.clone(), inputs, share)? {
            Next::Finished(run) => return Ok(run),
            Next::Errand(errand) => errand,
        };
        let held = errand.held.clone();
        tries += 1;
        match errand.carry_out(may_spread) {
            Ok(done) => return lock().take_in(done, is_beside_others),
            Err(error) => lock().survive(name, held, tries, error)?,
        }
    }
}

impl<'a> Chain<'a> {
    /// Runs a scenario to its end, unless a run of this name has finished already. `inputs` are the ids of the runs
    /// whose tables it reads.
    pub fn run(&mut self, name: &str, scenario: Scenario, inputs: &[&str]) -> anyhow::Result<ChainedRun> {
        run(&Mutex::new(self), name, &scenario, inputs, None)
    }

    /// Whether a run in this process may use spare cores. `verify` keeps to the sequential engine, as does a lone run with `--sequential`.
    fn may_spread(&self, is_beside_others: bool) -> bool {
        (is_beside_others || self.record.is_small) && self.expected.is_none()
    }

    fn prepare(
        &mut self,
        name: &str,
        scenario: Scenario,
        inputs: &[&str],
        share: Share,
    ) -> anyhow::Result<Next<'a>> {
        check_name(name)?;
        let recipe = Recipe {
            scenario: scenario.clone(),
            inputs: inputs.iter().map(|&id| id.into()).collect(),
            share,
        };
        self.recipes.insert(name.into(), recipe);
        self.forget_if_expired(name, inputs)?;
        self.borrow(name, &fingerprint_of(&scenario))?;
        if let Some(finished) = self.finished(name)? {
            return Ok(Next::Finished(finished));
        }
        for input in inputs {
            // `verify` starts from these.
            if self.record.runs[self.record.position(input)?].is_inherited() {
                self.keep(input)?;
            }
        }
        Ok(Next::Errand(self.errand(name, scenario, inputs, share)?.into()))
    }

    pub(crate) fn errand(
        &mut self,
        name: &str,
        scenario: Scenario,
        inputs: &[&str],
        share: Share,
    ) -> anyhow::Result<Errand<'a>> {
        let fingerprint = fingerprint_of(&scenario);
        let stays_here = matches!(share, Share::OneCore { .. }) && !self.is_on_cluster();
        let scenario = if stays_here {
            inputs.iter().try_for_each(|input| self.secure(input).and_then(|()| self.keep(input)))?;
            self.with_attachments(scenario, inputs)?
        } else {
            self.with_what_agents_lack(scenario, inputs)?
        };
        self.most_bytes_sent = self.most_bytes_sent.max(scenario.bytes() as u64);
        let mut model = self.models.build(&scenario)?;
        if self.request.engine.job().is_some() || self.record.is_small {
            model.allow_shortcuts();
        }
        self.begin_work()?;
        let venue = if stays_here { Venue::Here } else { self.venue(name, &scenario)? };
        let scratch = match venue {
            Venue::Here => None,
            Venue::Agents { .. } => {
                Some(self.folder.scratch_within(&copy_path(name), &model.spec().tables)?.into())
            }
        };
        let (id, held) = (self.id(name).to_string(), self.held_ids(inputs)?);
        shown().run = Some([name.into(), id.clone()]);
        let (name, models, interrupt) = (name.into(), self.models, self.interrupt.clone());
        Ok(Errand { name, id, held, fingerprint, scenario, model, venue, scratch, share, models, interrupt })
    }

    pub(crate) fn take_in(
        &mut self,
        Done { name, fingerprint, run, tables, files, stopwatch }: Done,
        is_beside_others: bool,
    ) -> anyhow::Result<ChainedRun> {
        self.others_cpu_s += stopwatch.agents_cpu_s.get().unwrap_or(&0.0);
        let place = files.as_ref().map_or(Place::Agents, |files| Place::Folder(hash_of(files)));
        let may_wait = (files.is_some() || is_beside_others) && self.unsaved.may_wait(files.is_some());
        self.unsaved.add(&run.id, files);
        self.add(Entry { fingerprint: Some(fingerprint), ..self.entry(&name, &run, tables, place) })?;
        if may_wait { Ok(run) } else { self.save().map(|()| run) }
    }

    /// Whether the run with this id has finished, and may have followed other rules than it would now.
    pub fn is_another_builds(&self, id: &str) -> bool {
        self.record.position(id).is_ok_and(|at| self.record.runs[at].maker.as_ref() != Some(&self.maker))
    }

    /// Whether an earlier release made the run of this name, by a method of its own.
    pub fn is_inherited(&self, name: &str) -> bool {
        self.record.named(name).is_some_and(Entry::is_inherited)
    }

    /// Whether a run of this name has finished.
    pub fn has_finished(&self, name: &str) -> bool {
        self.record.named(name).is_some()
    }

    /// Finds by which rules a finished run was made, so that a later one can follow them: the overrides, if any, with which
    /// a scenario comes out right in this process. `None` if there are no such rules.
    pub fn rules_giving(
        &mut self,
        is_right: impl Fn(&Summary) -> bool,
        scenario: Scenario,
        inputs: &[&str],
    ) -> anyhow::Result<Option<Vec<String>>> {
        inputs.iter().try_for_each(|input| self.keep(input))?;
        let scenario = self.with_attachments(scenario, inputs)?;
        let earlier = self.models.earlier_models(&scenario).map(|(rules, model)| (vec![rules], model));
        for (overrides, model) in std::iter::once((Vec::new(), self.models.build(&scenario)?)).chain(earlier)
        {
            let (spec, mut run, mut goes_on) = (model.spec(), model.start_sequential()?, true);
            let mut digests = vec![RowDigest::default(); spec.tables.len()];
            while goes_on {
                if self.interrupt.is_raised() {
                    return Err(Exit::Stopped.because(interrupt::REASON));
                }
                goes_on = run.advance(EVENTS_IN_A_STEP)?;
                for ((digest, table), words) in digests.iter_mut().zip(&spec.tables).zip(run.rows()) {
                    *digest = digest.then(RowDigest::of_rows(table.width(), &std::mem::take(words)));
                }
            }
            let model = named_totals(&spec, &run.outcome().totals);
            if is_right(&Summary { model, ..Summary::of_rows(&spec.tables, &digests) }) {
                return Ok(Some(overrides));
            }
        }
        Ok(None)
    }

    /// Copies a run's tables into the folder, under `runs`, unless they are there.
    pub fn keep(&mut self, id: &str) -> anyhow::Result<()> {
        for tries in 1.. {
            if self.has_discarded(id) {
                break;
            }
            let entry = self.entry_of(id)?.clone();
            if entry.place.hash().is_some() && self.had_finished() || self.has_intact_copy(&entry) {
                break;
            }
            self.confirm(id)?;
            if !self.is_with_agents(self.entry_of(id)?) {
                self.secure(id)?;
                continue;
            }
            self.folder.remove_tables(copy_path(&entry.name))?;
            let folder = Arc::new(self.folder.scratch_within(&copy_path(&entry.name), &entry.tables)?);
            if let Err(error) = self.cluster()?.copy(entry.held_id().parse()?, &folder, &self.interrupt) {
                self.note_loss(id, tries, error)?;
                continue;
            }
            folder.finish_tables(&entry.tables, entry.run.digest_of_all())?;
            let place = Place::AgentsAndFolder(entry.read_unchecked(&self.folder)?.1);
            return self.enter(Entry { place, ..entry });
        }
        Ok(())
    }

    pub(crate) fn id(&self, name: &str) -> RunId {
        self.record.id_of(name)
    }

    pub(crate) fn entry(&self, name: &str, run: &ChainedRun, tables: Vec<Table>, place: Place) -> Entry {
        Entry {
            name: name.into(),
            run: run.clone(),
            tables,
            place,
            held_as: None,
            maker: Some(self.maker.clone()),
            fingerprint: None,
            method: METHOD,
        }
    }

    pub(crate) fn finished(&self, name: &str) -> anyhow::Result<Option<ChainedRun>> {
        hold::wait_at(name, &self.interrupt);
        // A killed command may have left a run going on the cluster, and that must be reached to be stopped.
        let may_be_going = self.is_on_cluster() && !self.record.begun.is_empty();
        if self.interrupt.is_raised() && !may_be_going {
            return Err(Exit::Stopped.because(interrupt::REASON));
        }
        Ok(self.record.named(name).map(|entry| entry.run.clone()))
    }

    /// Adds the tables of the inputs to a scenario's files.
    pub(crate) fn with_attachments(
        &self,
        mut scenario: Scenario,
        inputs: &[&str],
    ) -> anyhow::Result<Scenario> {
        for input in inputs {
            scenario.files.extend(self.tables_of(&self.record.runs[self.record.position(input)?])?);
        }
        Ok(scenario)
    }

    /// The same for those that the run could not get otherwise.
    pub(crate) fn with_what_agents_lack(
        &mut self,
        mut scenario: Scenario,
        inputs: &[&str],
    ) -> anyhow::Result<Scenario> {
        // The folder's copy of such a run is large, and every other part would wait while it was read.
        let was_found = |chain: &Self, id: &str| {
            let is_there = |held| chain.found_on_cluster.contains(held) && !chain.lost.contains(held);
            chain.entry_of(id).map(|entry| is_there(entry.held_id()))
        };
        // Making one again may show that another is lost too.
        let mut known_losses = None;
        while known_losses.replace(self.lost.len()) != Some(self.lost.len()) {
            for input in inputs {
                if !was_found(self, input)? {
                    self.secure(input)?;
                }
            }
        }
        for input in inputs {
            let entry = self.entry_of(input)?;
            let held = &*entry.held_id().to_owned();
            if !self.is_with_agents(entry) && !was_found(self, input)? {
                let files = self.tables_of(entry)?;
                let is_on_cluster = self.is_on_cluster()
                    && !self.record.shared.contains(held)
                    && !self.lost.contains(held)
                    && files.values().map(|file| file.len()).sum::<usize>() > MOST_BYTES_SENT_ANYWAY
                    && self
                        .cluster()?
                        .find(held.parse()?, &self.interrupt)?
                        .has_finished_with(&entry.run.digest);
                if !is_on_cluster {
                    scenario.files.extend(files);
                    continue;
                }
                self.found_on_cluster.insert(held.into());
            }
            scenario.overrides.iter_mut().for_each(|setting| *setting = setting.replace(input, held));
        }
        Ok(scenario)
    }

    pub(crate) fn venue(&mut self, name: &str, scenario: &Scenario) -> anyhow::Result<Venue> {
        if self.request.engine.job().is_none() {
            return Ok(Venue::Here);
        }
        let start = self.start(name, scenario)?;
        Ok(Venue::Agents { cluster: self.cluster()?.clone(), id: self.id(name), start })
    }

    pub(crate) fn cluster(&self) -> anyhow::Result<&Arc<Cluster>> {
        if let Some(cluster) = self.cluster.get() {
            return Ok(cluster);
        }
        let mut cluster = Cluster::reach(&self.request.engine, &self.folder, &self.access)?;
        cluster.job.settings.held = self.is_on_cluster();
        cluster.job.asked.held = self.is_on_cluster().then_some(true);
        cluster.serve_page(None);
        Ok(self.cluster.get_or_init(|| cluster.into()))
    }
}
