use std::path::PathBuf;

use tidewarp_results::{Folder, State, Writer};
use tidewarp_web::report::Run;

use super::report::AfterRun;
use crate::chain::Resumption;
use crate::distributed::{self, Start};
use crate::exit::Exit;
use crate::finish::{Stopwatch, finish};
use crate::hooks::Reviewer;
use crate::options::{Access, EngineOptions};
use crate::request::{Engine, Request};
use crate::{Chain, Commands, Models, sequential};

#[derive(clap::Args)]
pub struct Options {
    /// The run's results folder
    dir: PathBuf,
    /// Computes again any saved piece that has no copy left, and checks it against the saved digests
    #[arg(long)]
    recompute: bool,
    /// Declares that these machines are gone for good, so that the rest may form a new etcd and list their runs without them
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    dead: Vec<String>,
    #[command(flatten)]
    report: AfterRun,
    #[command(flatten)]
    engine: EngineOptions,
    #[command(flatten)]
    access: Access,
}

pub fn resume<C: Commands>(options: Options, models: &Models) -> anyhow::Result<()> {
    let folder = Writer::reopen(&options.dir).map_err(Exit::BadInput.mark())?;
    if Chain::is_in(&folder) {
        let resumption = Resumption { recompute: options.recompute, dead: options.dead.clone() };
        let (access, report) = (options.access.clone(), options.report.clone());
        return C::resume_chain(Chain::reopen(
            folder,
            |engine| options.amend(engine),
            resumption,
            access,
            report,
            models,
        )?);
    }
    let mut request = Request::load(&folder)?;
    let model = models.build(&request.scenario)?;
    let (spec, mut earlier) = (model.spec(), folder.summary()?);
    if let Some(finished) = earlier.take_if(|earlier| earlier.state == State::Finished) {
        if folder.append_finished_parts(&spec.tables, &finished)? {
            return finish(&folder, &spec, finished);
        }
        earlier = Some(finished.stopped("the folder no longer holds the run's rows"));
    }
    if folder.version_of(Folder::REQUEST)? == Some(0) {
        return Err(Exit::BadInput.because(format!(
            "{} is format 0, which this build reads but cannot add to; resume it with the build that began it, \
             or `salvage` its data folders with a build of commit d2a2f1a",
            options.dir.display()
        )));
    }
    options.amend(&mut request.engine)?;
    request.save(&folder, models)?;
    // It is about to become untrue.
    folder.remove(Folder::SUMMARY)?;
    let stopwatch = Stopwatch::after(earlier.as_ref());
    let run = Run { folder: Folder::clone(&folder), scenario: request.scenario.clone(), spec: spec.clone() };
    let reviewer = Reviewer { models, scenario: &run.scenario };
    options.report.wait_for(&run, models, || {
        if matches!(request.engine, Engine::Sequential) {
            return sequential::run(&*model, reviewer, &folder, earlier.as_ref(), &stopwatch);
        }
        drop(model);
        let start = Start::Resume {
            recompute: options.recompute,
            dead: options.dead,
            earlier: earlier.map(Box::new),
        };
        distributed::run(&request, &spec, reviewer, folder, start, &options.access, &stopwatch)
    })
}

impl Options {
    fn amend(&self, engine: &mut Engine) -> anyhow::Result<()> {
        let access = &self.access;
        match engine {
            Engine::Salvaged => {
                return Err(
                    Exit::BadInput.because("salvaged results cannot be resumed; resume the run's own folder")
                );
            }
            Engine::Sequential | Engine::Local { .. } if !access.cluster.is_empty() => {
                return Err(Exit::BadInput.because("--cluster: this run's checkpoints are not on a cluster"));
            }
            Engine::Sequential => {}
            Engine::Local { machines, job } => {
                job.settings = self.engine.settings(&job.settings)?;
                *machines = self.engine.machines(&job.settings, *machines)?;
            }
            Engine::Cluster { urls, credentials, job } => {
                job.settings = self.engine.cluster_settings(&job.settings)?;
                *credentials = access.credentials(Some(credentials))?;
                if !access.cluster.is_empty() {
                    urls.clone_from(&access.cluster);
                }
                access.cluster_agents(urls, credentials)?;
            }
        }
        Ok(())
    }
}
