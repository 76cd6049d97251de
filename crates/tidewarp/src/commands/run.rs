use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::Serialize;
use tidewarp_chain::needs_no_workers;
use tidewarp_checkpoint::{RunId, Settings};
use tidewarp_model::Scenario;
use tidewarp_results::{Folder, Needs, Writer};
use tidewarp_run::distributed::{Start, local_files};
use tidewarp_run::earlier_runs::with_attached_runs;
use tidewarp_run::exit::Exit;
use tidewarp_run::finish::{Stopwatch, finish};
use tidewarp_run::hooks::Reviewer;
use tidewarp_run::interrupt::Interrupt;
use tidewarp_run::models::AnyModel;
use tidewarp_run::report::AfterRun;
use tidewarp_run::request::{Engine, Job, Request};
use tidewarp_run::{Task, Venue};
use tidewarp_web::report::Run;

use super::extended::{Extended, Extensible};
use crate::options::{Access, EngineOptions};
use crate::{Chain, Commands, Models};

/// All the options of `run`.
#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct Options {
    /// The scenario's TOML file
    pub scenario: PathBuf,
    /// The folder for the results
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// Overrides a key of the scenario, such as city.intersections=20000. Repeatable
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<String>,
    #[command(flatten)]
    pub launcher: Launcher,
}

/// The options of `run` that say where and how to run, and not what.
#[derive(Clone, clap::Args)]
pub struct Launcher {
    /// Uses the reference engine, in one process
    #[arg(long, conflicts_with = "cluster")]
    sequential: bool,
    #[command(flatten)]
    report: AfterRun,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    engine: EngineOptions,
    #[arg(skip)]
    parts: usize,
}

impl Extensible for Options {
    fn own_arguments<C: Commands>() -> Vec<clap::Arg> {
        C::run_arguments()
    }
}

impl<C: Commands> Extended<Options, C> {
    pub fn run(self, models: &Models) -> anyhow::Result<()> {
        let (Self { options, own, .. }, stopwatch) = (self, Stopwatch::start());
        let plain = || options.launcher.run_timed(options.load_scenario()?, &options.out, models, &stopwatch);
        C::run(&options, &own, models).unwrap_or_else(plain).map_err(Exit::stop_if_full)
    }
}

impl Options {
    /// Reads the scenario, and applies `--set`.
    pub fn load_scenario(&self) -> anyhow::Result<Scenario> {
        Scenario::load(&self.scenario, &self.set).map_err(Exit::BadInput.mark())
    }
}

impl Launcher {
    /// Runs a scenario to its end, into a new results folder, as `run` does. It may be called many times.
    pub fn run(&self, scenario: Scenario, out: &Path, models: &Models) -> anyhow::Result<()> {
        self.run_timed(scenario, out, models, &Stopwatch::start())
    }

    /// The same options, with `--no-report`.
    #[must_use]
    pub fn without_report(&self) -> Self {
        Self { report: AfterRun { no_report: true }, ..self.clone() }
    }

    /// The same options, for a chain that will have so many parts [side by side](Chain::side_by_side).
    #[must_use]
    pub fn for_parts(&self, parts: usize) -> Self {
        Self { parts, ..self.clone() }
    }

    /// Starts a chain of runs in a new folder. `purpose` is whatever the command needs to carry it on after a stop, and
    /// `outputs` is what it will write there. The folder is refused if any of that is in use.
    pub fn start_chain<'a>(
        &self,
        scenario: Scenario,
        purpose: &impl Serialize,
        out: &Path,
        outputs: Needs,
        models: &'a Models,
    ) -> anyhow::Result<Chain<'a>> {
        let scenario = models.with_version(scenario)?;
        let model = models.build(&scenario)?;
        let is_small = !self.sequential
            && self.access.cluster.is_empty()
            && self.engine.are_absent()
            && needs_no_workers(&*model, self.parts);
        let engine = if is_small { Engine::Sequential } else { self.engine(&*model)? };
        let request = (Request { engine, scenario }, is_small);
        let (purpose, Self { access, report, .. }) = (serde_json::to_value(purpose)?, self.clone());
        Chain::create(out, outputs, request, purpose, access, report, models).map_err(Exit::stop_if_full)
    }

    fn run_timed(
        &self,
        mut scenario: Scenario,
        out: &Path,
        models: &Models,
        stopwatch: &Stopwatch,
    ) -> anyhow::Result<()> {
        scenario.overrides.extend(models.hooks(&scenario).asides(&scenario));
        let scenario = models.with_version(scenario)?;
        let model = models.build(&scenario)?;
        let spec = model.spec();
        spec.check_names().map_err(Exit::BadInput.mark())?;
        let request = Request { engine: self.engine(&*model)?, scenario };
        let needs = request.engine.add_needs(request.needs(models, &self.report)?);
        let folder = Arc::new(Writer::create_for(out, &spec.tables, &needs).map_err(Exit::BadInput.mark())?);
        drop(needs);
        request.save(&folder, models)?;
        let run = Run {
            folder: Folder::clone(&folder),
            scenario: with_attached_runs(request.scenario.clone()),
            spec: spec.clone(),
        };
        let reviewer = Reviewer { models, scenario: &run.scenario };
        let outcome = self.report.follow(&run, models, || {
            let (scenario, interrupt) = (&request.scenario, &Interrupt::watch()?);
            let venue = Venue::of_one_run(&request.engine, &folder, &self.access, Start::Submit)?;
            let summary =
                venue.run_into(&folder, None, Task { scenario, model, models, stopwatch, interrupt })?;
            finish(&folder, &spec, reviewer.add_warnings(summary))
        });
        // The cluster has refused it, so the folder is free for another try.
        if outcome.as_ref().err().and_then(Exit::of) == Some(Exit::BadInput) {
            local_files::remove(&folder)?;
            folder.abandon()?;
        }
        outcome
    }

    fn engine(&self, model: &dyn AnyModel) -> anyhow::Result<Engine> {
        let Self { engine, access, .. } = self;
        let mut job = Job {
            run: RunId(RandomState::new().hash_one(())),
            settings: engine.settings(&Settings::default())?,
            asked: engine.patch(),
        };
        if self.sequential {
            engine.check_sequential().map(|()| Engine::Sequential)
        } else if access.cluster.is_empty() {
            job.settings = engine.local_settings(model)?;
            Ok(Engine::Local { machines: engine.machines(&job.settings, 0)?, job })
        } else {
            job.settings = engine.cluster_settings(&job.settings)?;
            let credentials = access.credentials(None)?;
            // Refuses bad URLs or credentials before the folder is taken.
            access.cluster_agents(&access.cluster, &credentials)?;
            Ok(Engine::Cluster { urls: access.cluster.clone(), known: None, credentials, job })
        }
    }
}
