//! One command's part in a run: it gets the run going, shows it, and copies its results.

use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use tidewarp_checkpoint::{HistoryId, Outcome, Settings, SettingsPatch, StopReason};
use tidewarp_client::{Error, Run, Watch, collect};
use tidewarp_model::{ModelSpec, Scenario, Table};
use tidewarp_results::{Folder, Summary, TimelineRow, Writer, hex};
use tokio::time::timeout;

use super::monitor::Monitor;
use super::summary::{summarise, with_folders_rows};
use crate::exit::{Exit, from_client};
use crate::finish::{Stopwatch, complete, own_cpu_s};
use crate::interrupt::{self, Interrupt};
use crate::progress::note;
use crate::request::{Engine, Request};

/// How long after Ctrl-C a submission that is on its way is waited for, since a cancel could overtake it.
const BEGINNING_LIMIT: Duration = Duration::from_secs(5);
/// How long after Ctrl-C the cluster has to stop the run and hand over what is saved.
const STOPPING_LIMIT: Duration = Duration::from_millis(8500);
/// For each last question.
pub(super) const QUESTION_LIMIT: Duration = Duration::from_secs(5);
const UNCONFIRMED: &str = "interrupted, but the cluster could not be told, so the run may still be going on; \
                           `tidewarp cancel --cluster URL` stops it, and `tidewarp resume` attends to it again";
/// How long the end of a run waits for the timeline's last rows, which are not worth more.
const TIMELINE_LIMIT: Duration = Duration::from_millis(500);

pub enum Start {
    Submit,
    Resume {
        recompute: bool,
        dead: Vec<String>,
        earlier: Option<Box<Summary>>,
        /// The rows in the folder may be those of a run that this one replaces, and so do not show that it has begun.
        is_replacement: bool,
    },
}

#[derive(Clone, Copy, PartialEq)]
pub enum Tables {
    Copied,
    /// For a run whose rows are only for later runs to read.
    LeftWithAgents,
}

/// What a command wants of one run.
pub struct Order<'a> {
    pub scenario: &'a Scenario,
    pub spec: &'a ModelSpec,
    pub models: &'a crate::ModelSet,
    pub folder: &'a Arc<Writer>,
    pub start: Start,
    pub tables: Tables,
    pub cores: crate::Cores,
    pub stopwatch: &'a Stopwatch,
    pub interrupt: &'a Interrupt,
}

pub struct RunFollower<'a> {
    pub run: Run,
    pub engine: &'a Engine,
    pub patch: SettingsPatch,
    /// Whether this command has found that the run had never begun.
    pub is_new: Cell<bool>,
    pub settings: &'a Settings,
    pub order: Order<'a>,
    /// What to tell a user whose command has lost touch with the run.
    pub advice: &'a str,
    /// The command's own folder, which may be a chain's.
    pub home: &'a Writer,
}

impl RunFollower<'_> {
    pub async fn attend(self) -> anyhow::Result<Summary> {
        let has_asked = Cell::new(false);
        let give_up = async {
            self.order.interrupt.raised().await;
            if has_asked.get() && self.is_on_cluster() {
                self.order.interrupt.raised_for(BEGINNING_LIMIT).await;
            }
        };
        let begun = tokio::select! {
            begun = self.begin(&has_asked) => begun,
            () = give_up => Err(Error::Stopped(interrupt::REASON.into())),
        };
        let failure = match begun {
            Ok(watch) => return self.follow_to_end(&watch, None).await,
            Err(refusal @ Error::Refused(_)) => return self.restore_summary().and(Err(from_client(refusal))),
            Err(failure) => failure,
        };
        let failure = match &self.order.start {
            _ if !self.order.interrupt.is_raised() => failure,
            Start::Submit if !has_asked.get() => return self.without_manifest(failure, false).await,
            _ => self.cancel(has_asked.get()).await,
        };
        match self.last_question(Watch::start(&self.run)).await {
            // It cannot go on, but what it had saved may still be there to copy.
            Some(Ok(watch)) if watch.has_ended() => self.follow_to_end(&watch, Some(failure)).await,
            // Only the resumption has failed.
            Some(Ok(_)) if self.has_left_a_run_going(&failure) => {
                self.restore_summary()?;
                Err(Exit::Stopped.because(format!(
                    "{failure}\nThe run has not stopped, and keeps its settings. A plain `tidewarp resume` attends to it again"
                )))
            }
            answer => self.without_manifest(failure, matches!(answer, Some(Err(Error::Stopped(_))))).await,
        }
    }

    /// For a run that has not ended.
    fn has_left_a_run_going(&self, failure: &Error) -> bool {
        let is_refused = matches!((&self.order.start, failure), (Start::Resume { .. }, Error::Stopped(_)));
        is_refused && self.is_on_cluster() && !self.order.interrupt.is_raised()
    }

    async fn begin(&self, has_asked: &Cell<bool>) -> Result<Watch, Error> {
        let Self { run, patch, .. } = self;
        // Until some agent has answered, nothing can have been started.
        run.agents.agent().await?;
        has_asked.set(true);
        match &self.order.start {
            Start::Submit => self.submit(true).await?,
            Start::Resume { recompute, dead, is_replacement, .. } => {
                match run.resume(patch.clone(), *recompute, dead).await {
                    Err(Error::NotFound(message)) if !is_replacement && self.may_have_saved() => {
                        return Err(Error::Stopped(format!("every checkpoint is lost: {message}")));
                    }
                    // A cancel has come first, which is no fault of the options.
                    Err(refusal) if refusal.is_overtaken() => {
                        return Err(Error::Stopped(refusal.to_string()));
                    }
                    // It was stopped before its submission was answered.
                    Err(Error::NotFound(_)) => {
                        self.is_new.set(true);
                        self.submit(false).await?;
                    }
                    other => other?,
                }
            }
        }
        // A refusal would say that nothing has been started.
        Watch::start(run).await.map_err(|failure| match failure {
            Error::Refused(why) => Error::Unanswered(why),
            other => other,
        })
    }

    async fn submit(&self, is_new: bool) -> Result<(), Error> {
        let Self { run, settings, order: Order { scenario, folder, tables, .. }, .. } = self;
        let (history, local) = (HistoryId::of(run.id, scenario), |error| Error::Local(format!("{error:#}")));
        self.note_cluster();
        let present = run.agents.lineage().await?;
        let first = Request::note_try(self.home, present).map_err(local)?;
        let leaves_copies = matches!(&self.engine, Engine::Cluster { job, .. } if job.asked.copies.is_none());
        if let Err(failure) =
            run.submit(scenario, settings, leaves_copies, if is_new { present } else { first }).await
        {
            // One agent may refuse what another has accepted, whose answer was lost.
            let is_taken = matches!(failure, Error::Refused(_))
                && matches!(self.last_question(run.manifest()).await, Some(Ok(it)) if it.history() == history);
            if !is_taken {
                return Err(failure);
            }
        }
        if *tables == Tables::Copied
            && folder.last_summary().is_ok_and(|it| it.is_none_or(|it| it.rows.is_empty()))
        {
            // Shows a later command that the run had begun, though no part may have been copied.
            let begun = Summary { scenario_fingerprint: Some(hex(history.scenario)), ..Summary::default() };
            folder.note_progress(&begun.stopped(interrupt::KILLED)).map_err(|error| local(error.into()))?;
        }
        Ok(())
    }

    /// For a command that ends before it has seen a manifest. `is_lost` if the cluster has none to give.
    async fn without_manifest(&self, failure: Error, is_lost: bool) -> anyhow::Result<Summary> {
        let Order { folder, spec, models, .. } = self.order;
        let is_final = is_lost || matches!(failure, Error::Stopped(_)) && !self.order.interrupt.is_raised();
        let reason = self.explain(failure);
        let mut summary = self.earlier().cloned().unwrap_or_default().stopped(&reason);
        let never_began = self.is_new.get() && is_final && !is_lost;
        if !matches!(self.order.start, Start::Submit) && !never_began && self.withdrawn().is_none() {
            // Nothing shows how far the killed command had come. Unless the agents have stopped the run, the folder
            // stays as that left it.
            if !is_final {
                return Err(Exit::Stopped.because(reason));
            }
            (summary.published_gvt, summary.missing) = (None, vec![Summary::LAST_MANIFEST.into()]);
            summary = with_folders_rows(summary, None, folder, spec, models)?;
        }
        Ok(if is_lost { self.with_recorded_gvt(summary).await } else { summary })
    }

    /// A cluster's options enter the folder only once it has shown that it has the run, and its copies only as it keeps them.
    fn note_options(&self, watch: &Watch) {
        let mut engine = self.engine.clone();
        if let (Start::Resume { .. }, Engine::Cluster { job, .. }) = (&self.order.start, &mut engine) {
            job.settings.copies = watch.manifest().settings.copies;
            if let Err(error) = Request::note_engine(self.home, &engine) {
                note(format_args!("warning: the options could not be recorded: {error:#}"));
            }
            self.note_cluster();
        }
    }

    fn note_cluster(&self) {
        self.run.agents.cluster().and_then(|known| Request::note_cluster(self.home, &known).ok());
    }

    /// Whether the run would go on without this command.
    fn is_on_cluster(&self) -> bool {
        matches!(self.engine, Engine::Cluster { .. })
    }

    /// `cause` replaces the cluster's reason for a stop, which may be an older one.
    async fn follow_to_end(&self, watch: &Watch, cause: Option<Error>) -> anyhow::Result<Summary> {
        self.note_options(watch);
        let mut monitor = Monitor::new(&self.run, watch, self.earlier_timeline()?);
        let (mut saved_s, mut overview) = (None, None);
        let failure = {
            let mut show = pin!(async {
                match self.order.cores {
                    // It has no progress to show, and there may be hundreds.
                    crate::Cores::One { .. } => drop(watch.end().await),
                    _ => monitor.show_until_the_end(self.order.tables == Tables::LeftWithAgents).await,
                }
                saved_s = Some(self.order.stopwatch.seconds());
                let last_look = async { tokio::join!(monitor.extend_timeline(), self.run.overview()).1.ok() };
                overview = timeout(TIMELINE_LIMIT, last_look).await.ok().flatten();
            });
            let mut copy = pin!(self.copy_results(watch));
            tokio::select! {
                () = &mut show => copy.await.err(),
                copied = &mut copy => {
                    if watch.has_ended() {
                        show.await;
                    }
                    copied.err()
                }
            }
        };
        if let Err(error) = self.order.folder.write_timeline(&monitor.into_timeline()) {
            note(format_args!("The timeline is lost: {error}"));
        }
        if self.settings.trace
            && let Err(error) = self.copy_trace().await
        {
            note(format_args!("The trace is lost: {error}"));
        }
        self.note_options(watch);
        let reason = failure.map(|failure| self.explain(cause.unwrap_or(failure)));
        let mut manifest = watch.manifest();
        // Only the coordinator knows when the last manifest was kept and published.
        if let Some(overview) = overview {
            Arc::make_mut(&mut manifest).statistics.saves = overview.statistics.saves;
        }
        let mut summary = summarise(&manifest, self.order.folder, reason)?;
        let is_resumed = matches!(self.order.start, Start::Resume { is_replacement: false, .. });
        if is_resumed && summary.reason.is_some() {
            summary = with_folders_rows(
                summary,
                Some(&manifest),
                self.order.folder,
                &manifest.spec,
                self.order.models,
            )?;
        }
        if watch.has_lost_the_manifest() {
            summary = self.with_recorded_gvt(summary).await;
        }
        let saved_s = saved_s.unwrap_or_else(|| self.order.stopwatch.seconds());
        self.order.stopwatch.agents_cpu_s.set(summary.cpu_s).ok();
        Ok(Summary { saved_s, cpu_s: summary.cpu_s + own_cpu_s(), ..summary }.or_further(self.earlier()))
    }

    /// A manifest may be lost before this command has seen it, but after others have been told its GVT.
    async fn with_recorded_gvt(&self, mut summary: Summary) -> Summary {
        if let Some(Ok(status)) = self.last_question(self.run.status()).await
            && status.published_gvt > summary.published_gvt
        {
            summary.published_gvt = status.published_gvt;
            if !summary.lacks_last_manifest() {
                summary.missing.push(Summary::LAST_MANIFEST.into());
            }
        }
        summary
    }

    async fn copy_results(&self, watch: &Watch) -> Result<(), Error> {
        let cancel = async {
            self.order.interrupt.raised().await;
            self.cancel(true).await
        }
        .shared();
        let give_up = async {
            let interruption = cancel.clone().await;
            self.order.interrupt.raised_for(STOPPING_LIMIT).await;
            if watch.manifest().outcome == Outcome::Running {
                interruption
            } else {
                Error::Stopped(interrupt::REASON.into())
            }
        };
        let copy = async {
            match self.order.tables {
                Tables::Copied => collect(watch, self.order.folder).await,
                Tables::LeftWithAgents => watch.end().await,
            }
        };
        let copied = tokio::select! {
            copied = copy => copied,
            interruption = give_up => return Err(interruption),
        };
        // The stop that was seen may be an old one, and the run may have been resumed since.
        if self.order.interrupt.is_raised()
            && let Outcome::Stopped { reason } = &watch.manifest().outcome
            && reason.to_string() != interrupt::REASON
        {
            let interruption = cancel.await;
            if matches!(reason, StopReason::Cancelled(_)) || interruption.to_string() == UNCONFIRMED {
                return Err(interruption);
            }
        }
        copied
    }

    /// Returns why the command stops. While a request is on its way, a run that is unknown may yet begin.
    async fn cancel(&self, has_asked: bool) -> Error {
        let has_stopped = tokio::select! {
            cancelled = self.run.cancel(interrupt::REASON) => match cancelled {
                Err(Error::NotFound(_)) => !has_asked,
                Err(refusal) => refusal.to_string().contains("has been deleted"),
                Ok(()) => true,
            },
            () = self.order.interrupt.raised_for(STOPPING_LIMIT) => false,
        };
        Error::Stopped(
            if has_stopped || !self.is_on_cluster() { interrupt::REASON } else { UNCONFIRMED }.into(),
        )
    }

    async fn last_question<T>(&self, question: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            answer = timeout(QUESTION_LIMIT, question) => answer.ok(),
            () = self.order.interrupt.raised_for(STOPPING_LIMIT) => None,
        }
    }

    async fn copy_trace(&self) -> anyhow::Result<()> {
        tokio::select! {
            trace = self.run.trace() => Ok(self.order.folder.write_trace(&trace?)?),
            () = self.order.interrupt.raised_for(STOPPING_LIMIT) => anyhow::bail!("the cluster did not answer"),
        }
    }

    /// One that cannot be read is kept, though not in its place.
    fn earlier_timeline(&self) -> Result<Vec<TimelineRow>, tidewarp_results::Error> {
        let folder = self.order.folder;
        folder.timeline().or_else(|_| folder.set_aside(Folder::TIMELINE.as_ref()).map(|()| Vec::new()))
    }

    fn earlier(&self) -> Option<&Summary> {
        match &self.order.start {
            Start::Submit => None,
            Start::Resume { earlier, .. } => earlier.as_deref(),
        }
    }

    /// The summary that this command found. There is none if the one before it was killed.
    fn withdrawn(&self) -> Option<&Summary> {
        self.earlier().filter(|_| self.order.folder.had_summary())
    }

    fn may_have_saved(&self) -> bool {
        let has_parts =
            |table: &Table| self.order.folder.files(&table.name).map_or(true, |files| !files.is_empty());
        self.earlier().is_some_and(|earlier| {
            earlier.published_gvt > Some(self.order.spec.start) || earlier.lacks_last_manifest()
        }) || self.withdrawn().is_none() && self.earlier().is_some_and(|it| it.scenario_fingerprint.is_some())
            || self.order.spec.tables.iter().any(has_parts)
    }

    /// After a refusal, the folder is the stopped run that it was.
    fn restore_summary(&self) -> anyhow::Result<()> {
        let Order { folder, spec, .. } = self.order;
        self.withdrawn().map_or(Ok(()), |earlier| complete(folder, spec, earlier.clone()).map(drop))
    }

    fn explain(&self, failure: Error) -> String {
        match failure {
            Error::Unanswered(message) | Error::Local(message) => format!("{message}; {}", self.advice),
            other => other.to_string(),
        }
    }
}
