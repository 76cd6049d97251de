//! Carrying out the runs of a chain.

use std::path::Path;
use std::sync::Arc;

use tidewarp_checkpoint::RunId;
use tidewarp_model::{ModelSpec, Scenario};
use tidewarp_results::{Folder, Summary, Writer};
use tidewarp_web::report::Run;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::record::{Entry, Place, copy_path};
use super::{Chain, ChainedRun, in_process, remove_folder};
use crate::distributed::{Cluster, Order, Start, Tables};
use crate::exit::Exit;
use crate::finish::{Stopwatch, complete, unless_stopped};
use crate::hooks::Reviewer;
use crate::request::Request;
use crate::{interrupt, sequential};

impl Chain<'_> {
    /// Runs a scenario to its end, unless a run of this name has finished already. `inputs` are the ids of the runs
    /// whose tables it reads.
    pub fn run(&mut self, name: &str, scenario: Scenario, inputs: &[&str]) -> anyhow::Result<ChainedRun> {
        let id = self.id(name);
        if let Some(finished) = self.finished(id)? {
            return Ok(finished);
        }
        let scenario = self.with_attachments(scenario, inputs, |place| matches!(place, Place::Folder(_)))?;
        let (model, path) = (self.models.build(&scenario)?, copy_path(name));
        let spec = model.spec();
        let (summary, place) = if self.request.engine.job().is_some() {
            let summary =
                self.attend(id, &scenario, &spec, &self.fresh_folder(&path)?, Tables::LeftWithAgents)?;
            (unless_stopped(summary)?, None)
        } else {
            (
                in_process::simulate(&*model, &self.folder, &path, &self.interrupt)?,
                Some(Place::Folder as fn(_) -> _),
            )
        };
        let run = ChainedRun::of(id.to_string(), summary);
        self.enter(
            Entry { name: name.into(), run: run.clone(), tables: spec.tables, place: Place::Agents },
            place,
        )?;
        Ok(run)
    }

    /// The same, into an ordinary results folder of this name. That gets its own copy of the inputs, so it can be
    /// verified and reported on alone. No later run can read its tables.
    pub fn run_into(
        &mut self,
        name: &str,
        scenario: Scenario,
        inputs: &[&str],
    ) -> anyhow::Result<ChainedRun> {
        let id = self.id(name);
        if let Some(finished) = self.finished(id)? {
            return Ok(finished);
        }
        inputs.iter().try_for_each(|input| self.keep(input))?;
        let (engine, stopwatch) = (self.request.engine.for_run(id), Stopwatch::start());
        let request =
            Request { engine, scenario: self.with_attachments(scenario.clone(), inputs, |_| true)? };
        let (model, folder) = (self.models.build(&request.scenario)?, self.results_folder(name)?);
        let spec = model.spec();
        request.save(&folder, self.models)?;
        let summary = if request.engine.job().is_some() {
            let scenario =
                self.with_attachments(scenario, inputs, |place| matches!(place, Place::Folder(_)))?;
            self.attend(id, &scenario, &spec, &folder, Tables::Copied)?
        } else {
            sequential::simulate(&*model, &folder, &stopwatch, &self.interrupt)?
        };
        let reviewer = Reviewer { models: self.models, scenario: &request.scenario };
        let summary = reviewer.add_warnings(Summary { wall_s: stopwatch.seconds(), ..summary });
        let summary = unless_stopped(complete(&folder, &spec, summary)?)?;
        self.report.write_quietly(
            &Run { folder: Folder::clone(&folder), scenario: request.scenario, spec },
            self.models,
        );
        let run = ChainedRun::of(id.to_string(), summary);
        self.enter(
            Entry { name: name.into(), run: run.clone(), tables: Vec::new(), place: Place::Discarded },
            None,
        )?;
        Ok(run)
    }

    /// Copies a run's tables into the folder, under `runs`, unless they are there.
    pub fn keep(&mut self, id: &str) -> anyhow::Result<()> {
        let entry = self.record.runs[self.record.position(id)?].clone();
        if entry.place != Place::Agents {
            return Ok(());
        }
        let (run, folder) = (id.parse()?, self.fresh_folder(&copy_path(&entry.name))?);
        self.cluster()?.copy(run, &folder, &self.interrupt)?;
        folder.finish_tables(&entry.tables, &entry.run.digest)?;
        self.enter(entry, Some(Place::AgentsAndFolder))
    }

    fn id(&self, name: &str) -> RunId {
        RunId(xxh3_64_with_seed(name.as_bytes(), self.record.nonce))
    }

    fn finished(&self, id: RunId) -> anyhow::Result<Option<ChainedRun>> {
        if self.interrupt.is_raised() {
            return Err(Exit::Stopped.because(interrupt::REASON));
        }
        Ok(self.record.position(&id.to_string()).ok().map(|position| self.record.runs[position].run.clone()))
    }

    /// Adds the tables of some of the inputs to a scenario's files.
    fn with_attachments(
        &self,
        mut scenario: Scenario,
        inputs: &[&str],
        is_wanted: fn(&Place) -> bool,
    ) -> anyhow::Result<Scenario> {
        for input in inputs {
            let entry = &self.record.runs[self.record.position(input)?];
            if is_wanted(&entry.place) {
                scenario.files.extend(entry.read(&self.folder)?);
            }
        }
        Ok(scenario)
    }

    fn fresh_folder(&self, path: &Path) -> anyhow::Result<Arc<Writer>> {
        remove_folder(&self.folder.path().join(path))?;
        Ok(Writer::create(&self.folder.path().join(path), &[])?.into())
    }

    /// An earlier command may have left parts in it, which are kept if they are right.
    fn results_folder(&self, name: &str) -> anyhow::Result<Arc<Writer>> {
        let path = self.folder.path().join(name);
        let folder = if path.exists() { Writer::reopen(&path) } else { Writer::create(&path, &[]) }?;
        folder.remove(Folder::SUMMARY)?;
        Ok(folder.into())
    }

    pub(super) fn cluster(&self) -> anyhow::Result<&Cluster> {
        if let Some(cluster) = self.cluster.get() {
            return Ok(cluster);
        }
        let cluster = Cluster::reach(&self.request.engine, &self.folder, &self.access)?;
        Ok(self.cluster.get_or_init(|| cluster))
    }

    fn attend(
        &mut self,
        id: RunId,
        scenario: &Scenario,
        spec: &ModelSpec,
        folder: &Arc<Writer>,
        tables: Tables,
    ) -> anyhow::Result<Summary> {
        // Only the first run after a stop can have been submitted before.
        let start = self.resumption.take().map_or(Start::Submit, |resumption| Start::Resume {
            recompute: false,
            dead: resumption.dead,
            earlier: None,
        });
        let order = Order {
            scenario,
            spec,
            folder,
            start,
            tables,
            stopwatch: &Stopwatch::start(),
            interrupt: &self.interrupt,
        };
        self.cluster()?.attend(id, order)
    }
}
