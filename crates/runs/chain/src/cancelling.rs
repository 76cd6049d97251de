//! How `cancel` stops the command that is at work on a chain.
//!
//! Between two runs there is nothing for agents to cancel, and a sequential chain has no agents. So the request is a
//! file in the chain's folder, which works from any machine that can write there.

use std::fs;
use std::sync::{Arc, Weak};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use anyhow::Context;
use tidewarp_client::{Agents, Error, Run};
use tidewarp_results::{Folder, Writer};
use tidewarp_run::FOLDER_INTERVAL;
use tidewarp_run::access::Access;
use tidewarp_run::distributed::{Reminder, block_on, remind};
use tidewarp_run::exit::{Exit, from_client};
use tidewarp_run::interrupt::{Interrupt, REASON};
use tidewarp_run::request::Engine;

use crate::Chain;
use crate::record::Record;

/// See [`Chain::stop_check`].
type StopCheck = Box<dyn Fn() -> anyhow::Result<()> + Send + Sync>;

/// As a draft, it is cleared away by the next command that takes the folder.
fn request_name() -> String {
    format!("{}cancel", Folder::DRAFT_PREFIX)
}

/// The reason that `cancel` gave, if it has been asked since the folder was last taken.
pub fn reason_in(folder: &Folder) -> Option<String> {
    Some(String::from_utf8_lossy(&folder.read(request_name()).ok()??).into())
}

/// Raises the interrupt when a request comes, for as long as the chain has its folder.
pub fn watch(folder: &Arc<Writer>, interrupt: &Interrupt) {
    let (chain, folder, raise) = (Arc::downgrade(folder), Folder::clone(folder), interrupt.raiser());
    spawn(move || {
        while Weak::strong_count(&chain) > 0 {
            if reason_in(&folder).is_some() {
                return raise();
            }
            sleep(FOLDER_INTERVAL);
        }
    });
}

impl Chain<'_> {
    /// Does at that moment what `cancel` would, unless the chain has let go of its folder by then.
    pub fn stop_at(&mut self, moment: Instant, reason: &'static str) {
        self.stop_at = Some(moment);
        let (chain, request) = (Arc::downgrade(&self.folder), self.folder.place(request_name()));
        let raise = self.interrupt.raiser();
        let stop = move || {
            sleep(moment.saturating_duration_since(Instant::now()));
            if Weak::strong_count(&chain) > 0 {
                // With a full disk only the reason is lost.
                fs::write(request, reason).ok();
                raise();
            }
        };
        // If the moment has passed, no work may begin while another thread is on its way.
        if moment <= Instant::now() { stop() } else { drop(spawn(stop)) }
    }

    /// For the command's own long work to call often. It fails once Ctrl-C, `cancel` or a deadline has asked for a stop.
    pub fn stop_check(&self) -> StopCheck {
        let interrupt = self.interrupt.clone();
        Box::new(move || if interrupt.is_raised() { Err(Exit::Stopped.because(REASON)) } else { Ok(()) })
    }

    /// Until a deadline stops it, if it has one.
    pub fn time_left(&self) -> Option<Duration> {
        Some(self.stop_at?.saturating_duration_since(Instant::now()))
    }

    /// Waits until no command is at work on the chain in this folder, and says how it stands.
    pub fn cancel_in(
        folder: &Folder,
        reason: &str,
        access: &Access,
        agents: impl FnOnce() -> anyhow::Result<Agents>,
    ) -> anyhow::Result<String> {
        let (began, was_at_work, path) = (Instant::now(), folder.is_in_use()?, folder.path().display());
        while folder.is_in_use()? {
            // A command that is only starting clears it away.
            if !folder.has(request_name())? {
                fs::write(folder.place(request_name()), reason)
                    .with_context(|| format!("cannot write in {path}"))?;
            }
            if began.elapsed() > access.wait {
                return Err(Exit::Stopped.because(format!(
                    "the command in {path} has been asked to stop, and has not done so yet"
                )));
            }
            sleep(FOLDER_INTERVAL);
        }
        if Self::has_finished_in(folder)? {
            let reminders = Record::load(folder)?.reminders(folder, Reminder::Cancel { reason })?;
            remind(&Self::request_of(folder)?.engine, access, &reminders);
            return Ok("The work had already finished.".into());
        }
        // A command that was killed, or had lost touch, has left its runs going.
        let is_on_cluster = matches!(Self::request_of(folder)?.engine, Engine::Cluster { .. });
        let had_runs = is_on_cluster && block_on(cancel_runs(folder, reason, agents()?))?;
        Ok(if was_at_work || had_runs {
            format!("The work has stopped. What it saved is kept, and `tidewarp resume {path}` carries on.")
        } else {
            "The work had already stopped.".into()
        })
    }
}

/// Says whether any was going.
async fn cancel_runs(folder: &Folder, reason: &str, agents: Agents) -> anyhow::Result<bool> {
    let (record, mut was_going) = (Record::load(folder)?, false);
    if record.is_copied_to(folder)? {
        return Ok(false);
    }
    for id in record.under_way(folder)?.into_values().filter(|id| !record.shared.contains(&id.to_string())) {
        let run = Run { agents: agents.clone(), id };
        match run.status().await {
            Ok(status) if matches!(&*status.state, "running" | "queued") => {
                run.cancel(reason).await.map_err(from_client)?;
                was_going = true;
            }
            // Its submission may be waiting to be listed, and a cancel calls that off.
            Err(Error::NotFound(_)) => match run.cancel(reason).await {
                Err(Error::NotFound(_)) => {}
                answer => was_going = answer.map(|()| true).map_err(from_client)?,
            },
            Ok(_) | Err(Error::Stopped(_)) => {}
            Err(error) => return Err(from_client(error)),
        }
    }
    Ok(was_going)
}
