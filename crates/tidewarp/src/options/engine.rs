//! How a run is carried out. None of these options can change its output.

use std::str::FromStr;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use strum::VariantNames;
use tidewarp_checkpoint::{Pacing, Settings, SettingsPatch};
use tidewarp_run::distributed::local_files::MOST_AGENTS;
use tidewarp_run::exit::Exit;
use tidewarp_run::models::AnyModel;
use tidewarp_settings::{Metric, Placement, Priority};

use super::duration;

/// With less than this, workers spend more on starting and on their borders than they gain by sharing the work.
const FEWEST_EVENTS_FOR_A_WORKER: u64 = 250_000;
const FEWEST_LPS_FOR_A_WORKER: u32 = 256;
/// A few workers must hold as large a model as many do, so they get larger budgets, up to this in all.
const MOST_BYTES_SHARED: u64 = 8 << 30;
const LEAST_BUDGET: u64 = 32 << 20;
const EXPERIMENTS: &str = "For experiments";

/// Whatever is left out keeps its default, or on `resume` the value that the run had.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Carrying it out (none of these changes the output)")]
pub struct EngineOptions {
    /// Worker processes in all [default: one for each core, or fewer for a small local run]
    #[arg(long, value_name = "N")]
    workers: Option<u32>,
    /// Agents to start on this machine, each with a data folder of its own [default: as many as --copies]. On a cluster,
    /// how many of its machines run the workers [default: all, or an allotment if runs are waiting]
    #[arg(long, value_name = "M", value_parser = clap::value_parser!(u32).range(1..=i64::from(MOST_AGENTS)))]
    machines: Option<u32>,
    /// On a cluster, the most runs of about its size that go on at once while it does, itself among them [default: the
    /// queue shares out the machines; 2 with --workers or --machines]
    #[arg(long, value_name = "N")]
    runs_at_once: Option<u32>,
    /// On a cluster, it takes machines from runs of a lower priority, which go on later with nothing lost [default: normal]
    #[arg(long, value_parser = one_of::<Priority>())]
    priority: Option<Priority>,
    /// What the balancer evens out [default: committed]
    #[arg(long, value_parser = one_of::<Metric>())]
    balancer: Option<Metric>,
    /// The starting placement [default: auto]
    #[arg(long, value_parser = one_of::<Placement>())]
    placement: Option<Placement>,
    /// Each worker's budget, such as 256MiB [default: 512MiB, or more for a local run with few workers]
    #[arg(long, value_name = "SIZE")]
    memory: Option<bytesize::ByteSize>,
    /// Machines that hold each checkpoint, 2 or more [default: 2, or 3 on a cluster of over 200]
    #[arg(long, value_name = "N")]
    pub copies: Option<u32>,
    /// From one checkpoint to the next [default: 1s, or longer if they are costly]
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    checkpoint_interval: Option<Duration>,
    /// How long a worker may stay silent before it is replaced [default: 10s]
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    worker_timeout: Option<Duration>,
    /// How long the run waits for missing machines or pieces before it stops [default: 30s]
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    patience: Option<Duration>,
    /// Writes every worker's steps, and the critical path, to trace.json, which Perfetto opens
    #[arg(long)]
    trace: bool,
    /// `lock-step` is a conservative engine's pace, and `off` has no limit, not even on memory
    #[arg(long, value_parser = pacing(), help_heading = EXPERIMENTS)]
    pacing: Option<Pacing>,
    /// Fixes the virtual time between a worker's frames, which otherwise adapts
    #[arg(long, value_name = "TICKS", help_heading = EXPERIMENTS)]
    step: Option<u64>,
    /// How many steps a worker may run ahead of its slowest neighbour
    #[arg(long, value_name = "STEPS", help_heading = EXPERIMENTS)]
    lead: Option<u32>,
    /// Moves this share of the tiles at random, in place of each rebalance
    #[arg(long, value_name = "SHARE", help_heading = EXPERIMENTS)]
    churn: Option<f64>,
    /// The least time between two such moves
    #[arg(long, value_name = "DURATION", value_parser = duration, help_heading = EXPERIMENTS)]
    churn_interval: Option<Duration>,
    /// The side of a machine's cell on the map, in tiles
    #[arg(long, value_name = "TILES", help_heading = EXPERIMENTS)]
    cell: Option<u32>,
}

impl EngineOptions {
    /// Just those that were given, but for `--machines`, whose meaning depends on where the run is.
    pub(crate) fn patch(&self) -> SettingsPatch {
        SettingsPatch {
            workers: self.workers.map(Some),
            machines: None,
            runs_at_once: self.runs_at_once.map(Some),
            balancer: self.balancer,
            placement: self.placement,
            cell: self.cell.map(Some),
            memory: self.memory.map(|size| size.as_u64()),
            copies: self.copies,
            checkpoint_interval: self.checkpoint_interval.map(Some),
            worker_timeout: self.worker_timeout,
            patience: self.patience,
            pacing: self.pacing,
            step: self.step.map(Some),
            lead: self.lead.map(Some),
            churn: self.churn,
            churn_interval: self.churn_interval,
            trace: self.trace.then_some(true),
            held: None,
            priority: self.priority,
        }
    }

    /// The same with `--machines`, given the settings that these options have led to.
    pub(crate) fn asked(&self, settings: &Settings) -> SettingsPatch {
        SettingsPatch { machines: self.machines.map(|_| settings.machines), ..self.patch() }
    }

    pub fn settings(&self, base: &Settings) -> anyhow::Result<Settings> {
        let settings = self.patch().laid_over(base);
        settings.check().map_err(|rule| Exit::BadInput.because(rule))?;
        let lead_is_void = match settings.pacing {
            Pacing::Adaptive => false,
            Pacing::LockStep => self.lead > Some(1),
            Pacing::Off => self.lead.is_some(),
        };
        if lead_is_void {
            return Err(Exit::BadInput.because("--lead: only --pacing adaptive has a lead to set"));
        }
        Ok(settings)
    }

    /// Refuses what a sequential run cannot give.
    pub fn check_sequential(&self) -> anyhow::Result<()> {
        let wishes = [
            (self.workers.is_some_and(|workers| workers != 1), "--workers: a sequential run has one process"),
            (self.machines.is_some(), "--machines: a sequential run has no agents"),
            (self.copies.is_some(), "--copies: a sequential run keeps no checkpoints"),
            (self.memory.is_some(), "--memory: a sequential run keeps to no budget"),
            (self.trace, "--trace: a sequential run has no workers to trace"),
            (self.runs_at_once.is_some(), "--runs-at-once: a sequential run is in no queue"),
            (self.priority.is_some(), "--priority: a sequential run is in no queue"),
            (self.balancer.is_some(), "--balancer: a sequential run has no workers to balance"),
            (self.placement.is_some(), "--placement: a sequential run has no tiles to place"),
            (self.cell.is_some(), "--cell: a sequential run has no tiles to place"),
            (self.churn.is_some(), "--churn: a sequential run has no tiles to move"),
            (self.churn_interval.is_some(), "--churn-interval: a sequential run has no tiles to move"),
            (self.checkpoint_interval.is_some(), "--checkpoint-interval: a sequential run keeps none"),
            (self.worker_timeout.is_some(), "--worker-timeout: a sequential run has no workers to replace"),
            (self.patience.is_some(), "--patience: a sequential run has no machines to wait for"),
            (self.pacing.is_some(), "--pacing: a sequential run has no workers to pace"),
            (self.step.is_some(), "--step: a sequential run has no workers to pace"),
            (self.lead.is_some(), "--lead: a sequential run has no workers to pace"),
        ];
        let refusal = wishes.into_iter().find_map(|(is_asked, why)| is_asked.then_some(why));
        refusal.map_or(Ok(()), |why| Err(Exit::BadInput.because(why)))
    }

    pub fn are_absent(&self) -> bool {
        self.workers.is_none() && self.check_sequential().is_ok()
    }

    /// Refuses what comes too late for work that has finished. Most options cannot matter to that.
    pub fn check_finished(&self, settings: &Settings, is_on_cluster: bool) -> anyhow::Result<()> {
        if self.trace && !settings.trace {
            Err(Exit::BadInput.because("--trace: the run has finished, so there is nothing left to trace"))
        } else if self.copies.is_some_and(|copies| copies != settings.copies) && !is_on_cluster {
            Err(Exit::BadInput
                .because("--copies: the run has finished, and no agents keep its copies any more"))
        } else {
            Ok(())
        }
    }

    /// For a new run on this machine, whose defaults suit the machine and the model.
    pub(crate) fn local_settings(&self, model: &dyn AnyModel) -> anyhow::Result<Settings> {
        let cores = std::thread::available_parallelism()?.get() as u32;
        let worthwhile = match model.expected_events() {
            Some(events) => events / FEWEST_EVENTS_FOR_A_WORKER,
            None => (model.spec().lps / FEWEST_LPS_FOR_A_WORKER).into(),
        };
        let workers = self.workers.unwrap_or(worthwhile.max(2).min(cores.into()) as u32);
        let (usual, share) = (Settings::default(), |bytes| bytes / u64::from(workers.max(1)));
        let memory = match tidewarp_process::machine_bytes() {
            0 => usual.memory,
            all => share(all / 2).clamp(LEAST_BUDGET, usual.memory.max(share(MOST_BYTES_SHARED))),
        };
        self.settings(&Settings { workers: Some(workers), memory, ..usual })
    }

    /// On a cluster, `--machines` is a setting too.
    pub fn cluster_settings(&self, base: &Settings) -> anyhow::Result<Settings> {
        self.settings(&Settings { machines: self.machines.or(base.machines), ..base.clone() })
    }

    /// How many agents a local run is resumed with. Any data folder may have a piece's last copies, so each gets its agent,
    /// and a smaller `--machines` limits only those that run the workers.
    pub fn machines_again(
        &self,
        settings: &mut Settings,
        before: u32,
        with_data: u32,
    ) -> anyhow::Result<u32> {
        let wanted = self.machines(settings, before)?;
        if self.machines.is_some() {
            settings.machines = (wanted < with_data).then_some(wanted);
        }
        Ok(wanted.max(with_data))
    }

    /// How many agents a local run has.
    pub fn machines(&self, settings: &Settings, before: u32) -> anyhow::Result<u32> {
        let (machines, copies) = (self.machines.unwrap_or(before.max(settings.copies)), settings.copies);
        if machines < copies {
            return Err(
                Exit::BadInput.because(format!("--machines must be at least {copies}, one for each copy"))
            );
        }
        Ok(machines)
    }
}

fn one_of<T>() -> impl TypedValueParser<Value = T>
where
    T: VariantNames + FromStr<Err = strum::ParseError> + Clone + Send + Sync + 'static,
{
    PossibleValuesParser::new(T::VARIANTS).try_map(|name| name.parse::<T>())
}

fn pacing() -> impl TypedValueParser<Value = Pacing> {
    PossibleValuesParser::new(["adaptive", "lock-step", "off"]).map(|name| match name.as_str() {
        "lock-step" => Pacing::LockStep,
        "off" => Pacing::Off,
        _ => Pacing::Adaptive,
    })
}
