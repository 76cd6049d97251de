//! One command's part in a run: it gets the run going, shows it, and copies its results.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tidewarp_checkpoint::Settings;
use tidewarp_client::{Error, Run, Watch, collect};
use tidewarp_model::{ModelSpec, Scenario, Table};
use tidewarp_results::{Folder, Summary, Writer};
use tokio::time::{sleep, timeout};

use super::monitor::Monitor;
use super::summarise;
use crate::exit::from_client;
use crate::finish::{Stopwatch, own_cpu_s};
use crate::interrupt::{self, Interrupt};
use crate::progress::note;

/// How long Ctrl-C waits for the cluster to stop the run, and then again for each last question.
const STOPPING_LIMIT: Duration = Duration::from_secs(5);
/// How long the end of a run waits for the timeline's last rows, which are not worth more.
const TIMELINE_LIMIT: Duration = Duration::from_millis(500);

pub enum Start {
    Submit,
    Resume { recompute: bool, dead: Vec<String>, earlier: Option<Box<Summary>> },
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
    pub folder: &'a Arc<Writer>,
    pub start: Start,
    pub tables: Tables,
    pub stopwatch: &'a Stopwatch,
    pub interrupt: &'a Interrupt,
}

pub struct RunFollower<'a> {
    pub run: Run,
    pub settings: &'a Settings,
    pub order: Order<'a>,
    /// What to tell a user whose command has lost touch with the run.
    pub advice: &'a str,
}

impl RunFollower<'_> {
    pub async fn attend(self) -> anyhow::Result<Summary> {
        let begun = tokio::select! {
            begun = self.begin() => begun,
            interruption = self.cancel_when_interrupted() => Err(interruption),
        };
        match begun {
            Ok(watch) => self.follow_to_end(&watch, None).await,
            Err(refusal @ Error::Refused(_)) => self.restore_folder().and(Err(from_client(refusal))),
            Err(failure) => match timeout(STOPPING_LIMIT, Watch::start(&self.run)).await {
                // It cannot go on, but what it had saved may still be there to copy.
                Ok(Ok(watch)) if watch.has_ended() => self.follow_to_end(&watch, Some(failure)).await,
                watch => {
                    let summary = self.earlier().cloned().unwrap_or_default().stopped(self.explain(failure));
                    let is_manifest_lost = matches!(watch, Ok(Err(Error::Stopped(_))));
                    Ok(if is_manifest_lost { self.with_recorded_gvt(summary).await } else { summary })
                }
            },
        }
    }

    async fn begin(&self) -> Result<Watch, Error> {
        let Self { run, settings, order: Order { scenario, .. }, .. } = self;
        // Learns of the other agents first, in case the one that was named is lost.
        run.agents.agent().await?;
        match &self.order.start {
            Start::Submit => run.submit(scenario, settings).await?,
            Start::Resume { recompute, dead, .. } => match run.resume(settings, *recompute, dead).await {
                Err(Error::NotFound(message)) if self.had_saved_anything() => {
                    return Err(Error::Stopped(format!("every checkpoint is lost: {message}")));
                }
                // It was stopped before its submission arrived.
                Err(Error::NotFound(_)) => run.submit_again(scenario, settings).await?,
                other => other?,
            },
        }
        Watch::start(run).await
    }

    /// `cause` replaces the cluster's reason for a stop, which may be an older one.
    async fn follow_to_end(&self, watch: &Watch, cause: Option<Error>) -> anyhow::Result<Summary> {
        let mut monitor = Monitor::new(&self.run, watch, self.order.folder.timeline().unwrap_or_default());
        let (mut saved_s, mut overview) = (None, None);
        let failure = {
            let mut show = pin!(async {
                monitor.show_until_the_end(self.order.tables == Tables::LeftWithAgents).await;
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
            && let Err(error) =
                async { anyhow::Ok(self.order.folder.write_trace(&self.run.trace().await?)?) }.await
        {
            note(format_args!("The trace is lost: {error}"));
        }
        let reason = failure.map(|failure| self.explain(cause.unwrap_or(failure)));
        let mut manifest = watch.manifest();
        // Only the coordinator knows when the last manifest was kept and published.
        if let Some(overview) = overview {
            Arc::make_mut(&mut manifest).statistics.saves = overview.statistics.saves;
        }
        let mut summary = summarise(&manifest, self.order.folder, reason)?;
        if watch.has_lost_the_manifest() {
            summary = self.with_recorded_gvt(summary).await;
        }
        let saved_s = saved_s.unwrap_or_else(|| self.order.stopwatch.seconds());
        Ok(Summary { saved_s, cpu_s: summary.cpu_s + own_cpu_s(), ..summary }.or_further(self.earlier()))
    }

    /// A manifest may be lost before this command has seen it, but after others have been told its GVT.
    async fn with_recorded_gvt(&self, mut summary: Summary) -> Summary {
        if let Ok(Ok(status)) = timeout(STOPPING_LIMIT, self.run.status()).await
            && status.published_gvt > summary.published_gvt
        {
            summary.published_gvt = status.published_gvt;
            summary.missing.push("the last manifest".into());
        }
        summary
    }

    async fn copy_results(&self, watch: &Watch) -> Result<(), Error> {
        let give_up = async {
            let interruption = self.cancel_when_interrupted().await;
            sleep(STOPPING_LIMIT).await;
            interruption
        };
        let copy = async {
            match self.order.tables {
                Tables::Copied => collect(watch, self.order.folder).await,
                Tables::LeftWithAgents => watch.end().await,
            }
        };
        tokio::select! {
            copied = copy => copied,
            interruption = give_up => Err(interruption),
        }
    }

    async fn cancel_when_interrupted(&self) -> Error {
        self.order.interrupt.raised().await;
        timeout(STOPPING_LIMIT, self.run.cancel(interrupt::REASON)).await.ok();
        Error::Stopped(interrupt::REASON.into())
    }

    fn earlier(&self) -> Option<&Summary> {
        match &self.order.start {
            Start::Submit => None,
            Start::Resume { earlier, .. } => earlier.as_deref(),
        }
    }

    fn had_saved_anything(&self) -> bool {
        let has_parts =
            |table: &Table| self.order.folder.files(&table.name).is_ok_and(|files| !files.is_empty());
        self.earlier().is_some_and(|earlier| earlier.published_gvt > Some(self.order.spec.start))
            || self.order.spec.tables.iter().any(has_parts)
    }

    /// After a refusal, the folder is free for another try, or else is the stopped run that it was.
    fn restore_folder(&self) -> anyhow::Result<()> {
        if matches!(self.order.start, Start::Submit) {
            self.order.folder.remove(Folder::REQUEST)?;
        }
        Ok(self.earlier().map_or(Ok(()), |earlier| self.order.folder.write_summary(earlier))?)
    }

    fn explain(&self, failure: Error) -> String {
        match failure {
            Error::Unanswered(message) | Error::Local(message) => format!("{message}; {}", self.advice),
            other => other.to_string(),
        }
    }
}
