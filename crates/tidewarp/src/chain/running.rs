//! Carrying out the runs of a chain.

use std::sync::Arc;

use tidewarp_checkpoint::RunId;
use tidewarp_model::{ModelSpec, Scenario, Table};
use tidewarp_results::{Summary, Writer, named_totals};
use tidewarp_rows::RowDigest;

use super::record::{Entry, Place, check_name, copy_path};
use super::{Chain, ChainedRun, in_process};
use crate::distributed::{Cluster, Order, Start, Tables};
use crate::exit::Exit;
use crate::finish::{Stopwatch, unless_stopped};
use crate::interrupt;
use crate::outlook::shown;
use crate::progress::note;
use crate::request::Engine;
use crate::sequential::EVENTS_IN_A_STEP;

/// Larger tables are not sent to a cluster that still has them.
const MOST_BYTES_SENT_ANYWAY: usize = 16 << 20;

impl Chain<'_> {
    /// Runs a scenario to its end, unless a run of this name has finished already. `inputs` are the ids of the runs
    /// whose tables it reads.
    pub fn run(&mut self, name: &str, scenario: Scenario, inputs: &[&str]) -> anyhow::Result<ChainedRun> {
        check_name(name)?;
        let id = self.id(name);
        if let Some(finished) = self.finished(id)? {
            return Ok(finished);
        }
        let scenario = self.with_what_agents_lack(scenario, inputs)?;
        shown().run = Some([name.into(), id.to_string()]);
        let (model, path) = (self.models.build(&scenario)?, copy_path(name));
        let spec = model.spec();
        self.begin_work()?;
        let (summary, place) = if self.request.engine.job().is_some() {
            let folder = self.folder.scratch_within(&path, &spec.tables)?.into();
            let summary = self.attend(id, &scenario, &spec, &folder, Tables::LeftWithAgents)?;
            (unless_stopped(summary)?, None)
        } else {
            self.folder.remove_tables(&path)?;
            (
                in_process::simulate(&*model, &self.folder, &path, &self.interrupt)?,
                Some(Place::Folder as fn(_) -> _),
            )
        };
        let run = ChainedRun::of(id.to_string(), summary);
        self.enter(self.entry(name, &run, spec.tables, Place::Agents), place)?;
        Ok(run)
    }

    /// For runs that come next in this order, and are of use only if one build makes them all. If another build has left
    /// them half done, they are forgotten, and so are made again. Their inputs must not have been discarded.
    pub fn hold_together(&mut self, names: &[String]) -> anyhow::Result<()> {
        let ids = Vec::from_iter(names.iter().map(|name| self.id(name)));
        if names.last().is_none_or(|last| self.has_finished(last))
            || !ids.iter().any(|id| self.is_another_builds(&id.to_string()))
        {
            return Ok(());
        }
        note(format_args!(
            "Another build left the runs from {} on half done, so they are made again.",
            names[0]
        ));
        for (name, id) in names.iter().zip(ids) {
            if self.request.engine.job().is_some()
                && let Err(error) = self.cluster()?.call_off(id, &self.interrupt)
            {
                note(format_args!(
                    "warning: run {id} is no longer needed, but could not be deleted: {error}"
                ));
            }
            self.folder.remove_tables(copy_path(name))?;
            self.record.runs.retain(|entry| entry.name != *name);
            self.record.forgotten.push(id.to_string());
        }
        self.save()
    }

    /// Whether the run with this id has finished, and may have followed other rules than it would now.
    pub fn is_another_builds(&self, id: &str) -> bool {
        self.record.position(id).is_ok_and(|at| self.record.runs[at].maker.as_ref() != Some(&self.maker))
    }

    /// Whether a run of this name has finished.
    pub fn has_finished(&self, name: &str) -> bool {
        self.record.position(&self.id(name).to_string()).is_ok()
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
        let entry = self.record.runs[self.record.position(id)?].clone();
        if entry.place != Place::Agents {
            return Ok(());
        }
        let folder = Arc::new(self.folder.scratch_within(&copy_path(&entry.name), &entry.tables)?);
        self.cluster()?.copy(id.parse()?, &folder, &self.interrupt)?;
        folder.finish_tables(&entry.tables, entry.run.digest_of_all())?;
        self.enter(entry, Some(Place::AgentsAndFolder))
    }

    pub(super) fn id(&self, name: &str) -> RunId {
        self.record.id_of(name)
    }

    pub(super) fn entry(&self, name: &str, run: &ChainedRun, tables: Vec<Table>, place: Place) -> Entry {
        Entry { name: name.into(), run: run.clone(), tables, place, maker: Some(self.maker.clone()) }
    }

    pub(super) fn finished(&self, id: RunId) -> anyhow::Result<Option<ChainedRun>> {
        // A killed command may have left a run going on the cluster, and that must be reached to be stopped.
        let may_be_going = self.resumption.is_some() && matches!(self.request.engine, Engine::Cluster { .. });
        if self.interrupt.is_raised() && !may_be_going {
            return Err(Exit::Stopped.because(interrupt::REASON));
        }
        Ok(self.record.position(&id.to_string()).ok().map(|position| self.record.runs[position].run.clone()))
    }

    /// Adds the tables of the inputs to a scenario's files.
    pub(super) fn with_attachments(
        &self,
        mut scenario: Scenario,
        inputs: &[&str],
    ) -> anyhow::Result<Scenario> {
        for input in inputs {
            scenario.files.extend(self.record.runs[self.record.position(input)?].read(&self.folder)?);
        }
        Ok(scenario)
    }

    /// The same for those that the run could not get otherwise.
    pub(super) fn with_what_agents_lack(
        &self,
        mut scenario: Scenario,
        inputs: &[&str],
    ) -> anyhow::Result<Scenario> {
        for input in inputs {
            let entry = &self.record.runs[self.record.position(input)?];
            if matches!(entry.place, Place::Folder(_)) {
                let files = entry.read(&self.folder)?;
                let is_on_cluster = matches!(self.request.engine, Engine::Cluster { .. })
                    && files.values().map(|file| file.len()).sum::<usize>() > MOST_BYTES_SENT_ANYWAY
                    && self.cluster()?.has_finished(input.parse()?, &entry.run.digest);
                scenario.files.extend(files.into_iter().filter(|_| !is_on_cluster));
            }
        }
        Ok(scenario)
    }

    pub(super) fn cluster(&self) -> anyhow::Result<&Cluster> {
        if let Some(cluster) = self.cluster.get() {
            return Ok(cluster);
        }
        let cluster = Cluster::reach(&self.request.engine, &self.folder, &self.access)?;
        cluster.serve_page(None);
        Ok(self.cluster.get_or_init(|| cluster))
    }

    pub(super) fn attend(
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
            is_replacement: !self.record.forgotten.is_empty(),
        });
        let order = Order {
            scenario,
            spec,
            models: self.models,
            folder,
            start,
            tables,
            stopwatch: &Stopwatch::start(),
            interrupt: &self.interrupt,
        };
        self.cluster()?.attend(id, order)
    }
}
