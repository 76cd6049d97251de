//! The one way to carry out a run, wherever that happens.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use tidewarp_checkpoint::RunId;
use tidewarp_model::Scenario;
use tidewarp_results::{Summary, Writer};

use crate::access::Access;
use crate::distributed::{Cluster, Order, Start, Tables};
use crate::finish::{Stopwatch, unless_stopped};
use crate::hooks::Reviewer;
use crate::interrupt::Interrupt;
use crate::models::{AnyModel, ModelSet};
use crate::request::Engine;
use crate::{in_process, sequential};

/// The parts of a run's tables, under their keys as a scenario's files.
pub type Attachments = BTreeMap<String, Bytes>;

/// Where a run is carried out. Its rows are the same everywhere.
pub enum Venue {
    /// In this process.
    Here,
    /// By agents, on this machine or on a cluster, who know it by this id.
    Agents { cluster: Arc<Cluster>, id: RunId, start: Start },
}

/// What a run that is only for others to read may use.
#[derive(Clone, Copy, PartialEq)]
pub enum Cores {
    /// The agents' workers, or one core of this process.
    Usual,
    /// The same, with any cores that this process has to spare.
    Spare,
    /// On a cluster about so many workers, which do not wait for an allotment of its machines. Elsewhere as `Usual`.
    Few { workers: u32 },
    /// One wherever it runs, with about so much memory. The model may keep it for minutes in one call.
    One { bytes: u64 },
}

/// A run that is to be carried out.
pub struct Task<'a> {
    pub scenario: &'a Scenario,
    /// The scenario's. It is dropped if agents build their own.
    pub model: Box<dyn AnyModel>,
    pub models: &'a ModelSet,
    pub stopwatch: &'a Stopwatch,
    pub interrupt: &'a Interrupt,
}

impl Venue {
    /// That of a run with a folder of its own, where any local agents keep their data. The user is told where to watch it.
    pub fn of_one_run(
        engine: &Engine,
        folder: &Arc<Writer>,
        access: &Access,
        start: Start,
    ) -> anyhow::Result<Self> {
        if matches!(engine, Engine::Sequential) {
            return Ok(Self::Here);
        }
        let cluster = Cluster::reach(engine, folder, access)?;
        cluster.announce(cluster.job.run);
        Ok(Self::Agents { id: cluster.job.run, cluster: cluster.into(), start })
    }

    /// Stays with a run until its results folder is as complete as it can be. `earlier` is that folder's last summary.
    pub fn run_into(
        self,
        folder: &Arc<Writer>,
        earlier: Option<&Summary>,
        task: Task,
    ) -> anyhow::Result<Summary> {
        let Task { scenario, models, stopwatch, interrupt, .. } = task;
        let summary = match self {
            Self::Here => {
                let reviewer = Reviewer { models, scenario };
                sequential::simulate(&*task.model, reviewer, folder, earlier, stopwatch, interrupt)?
            }
            Self::Agents { cluster, id, start } => {
                let summary = task.hand_over(&cluster, id, start, folder, (Tables::Copied, Cores::Usual))?;
                drop(cluster);
                summary
            }
        };
        Ok(Summary { wall_s: stopwatch.seconds(), ..summary })
    }

    /// Finishes a run whose rows are only for later runs to read, which call it `name`. Gives its tables, unless agents keep
    /// them. Agents need a `scratch` folder, for notes on their work.
    pub fn run_for_others(
        self,
        name: &str,
        scratch: Option<&Arc<Writer>>,
        cores: Cores,
        task: Task,
    ) -> anyhow::Result<(Summary, Option<Attachments>)> {
        Ok(match self {
            Self::Here => {
                let (summary, tables) = match cores {
                    Cores::One { .. } => in_process::simulate_aside(task.model, name, task.interrupt),
                    _ => in_process::simulate(&*task.model, name, task.interrupt, cores == Cores::Spare),
                }?;
                (summary, Some(tables))
            }
            Self::Agents { cluster, id, start } => {
                let scratch = scratch.context("a run on agents needs a folder")?;
                (
                    unless_stopped(task.hand_over(
                        &cluster,
                        id,
                        start,
                        scratch,
                        (Tables::LeftWithAgents, cores),
                    )?)?,
                    None,
                )
            }
        })
    }
}

impl Task<'_> {
    fn hand_over(
        self,
        cluster: &Cluster,
        id: RunId,
        start: Start,
        folder: &Arc<Writer>,
        (tables, cores): (Tables, Cores),
    ) -> anyhow::Result<Summary> {
        let Self { scenario, model, models, stopwatch, interrupt } = self;
        let spec = &model.spec();
        drop(model);
        cluster
            .attend(id, Order { scenario, spec, models, folder, start, tables, cores, stopwatch, interrupt })
    }
}
