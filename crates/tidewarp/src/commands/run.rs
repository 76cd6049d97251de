use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;

use tidewarp_checkpoint::{RunId, Settings};
use tidewarp_model::Scenario;
use tidewarp_report::Run;
use tidewarp_results::{Folder, Writer};

use super::report::AfterRun;
use crate::distributed::{self, Start};
use crate::exit::Exit;
use crate::finish::Stopwatch;
use crate::options::{Access, EngineOptions};
use crate::request::{Engine, Job, Request};
use crate::{Models, sequential};

#[derive(clap::Args)]
pub struct Options {
    /// The scenario's TOML file
    scenario: PathBuf,
    /// The folder for the results
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Overrides a key of the scenario, such as city.intersections=20000. Repeatable
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Uses the reference engine, in one process
    #[arg(long, conflicts_with = "cluster")]
    sequential: bool,
    #[command(flatten)]
    report: AfterRun,
    #[command(flatten)]
    engine: EngineOptions,
    #[command(flatten)]
    access: Access,
}

pub fn run(options: Options, models: &Models) -> anyhow::Result<()> {
    let stopwatch = Stopwatch::start();
    let scenario = Scenario::load(&options.scenario, &options.set).map_err(Exit::BadInput.mark())?;
    let model = models.build(&scenario)?;
    let (request, spec) = (Request { engine: options.engine()?, scenario }, model.spec());
    let folder = Writer::create(&options.out, &spec.tables).map_err(Exit::BadInput.mark())?;
    request.save(&folder)?;
    let run = Run { folder: Folder::clone(&folder), scenario: request.scenario.clone(), spec: spec.clone() };
    options.report.follow(run, || {
        if options.sequential {
            return sequential::run(&*model, &folder, &stopwatch);
        }
        drop(model);
        distributed::run(&request, &spec, folder, Start::Submit, &options.access, &stopwatch)
    })
}

impl Options {
    fn engine(&self) -> anyhow::Result<Engine> {
        let Self { engine, access, .. } = self;
        let mut job = Job {
            run: RunId(RandomState::new().hash_one(())),
            settings: engine.settings(&Settings::default())?,
        };
        if self.sequential {
            Ok(Engine::Sequential)
        } else if access.cluster.is_empty() {
            job.settings.workers.get_or_insert(std::thread::available_parallelism()?.get() as u32);
            Ok(Engine::Local { machines: engine.machines(&job.settings, 0)?, job })
        } else {
            let credentials = access.credentials(None)?;
            // Refuses bad URLs or credentials before the folder is taken.
            access.cluster_agents(&access.cluster, &credentials)?;
            Ok(Engine::Cluster { urls: access.cluster.clone(), credentials, job })
        }
    }
}
