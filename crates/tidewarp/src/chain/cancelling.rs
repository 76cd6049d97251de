//! How `cancel` stops the command that is at work on a chain.
//!
//! Between two runs there is nothing for agents to cancel, and a sequential chain has no agents. So the request is a
//! file in the chain's folder, which works from any machine that can write there.

use std::fs;
use std::sync::{Arc, Weak};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use anyhow::Context;
use tidewarp_results::{Folder, Writer};

use super::Chain;
use crate::exit::Exit;
use crate::interrupt::Interrupt;
use crate::options::FOLDER_INTERVAL;
use crate::request::Engine;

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
    /// Waits until no command is at work on the chain in this folder, and says how it stands.
    pub(crate) fn cancel_in(folder: &Folder, reason: &str, patience: Duration) -> anyhow::Result<String> {
        let (began, was_at_work, path) = (Instant::now(), folder.is_in_use()?, folder.path().display());
        while folder.is_in_use()? {
            // A command that is only starting clears it away.
            if !folder.has(request_name())? {
                fs::write(folder.place(request_name()), reason)
                    .with_context(|| format!("cannot write in {path}"))?;
            }
            if began.elapsed() > patience {
                return Err(Exit::Stopped.because(format!(
                    "the command in {path} has been asked to stop, and has not done so yet"
                )));
            }
            sleep(FOLDER_INTERVAL);
        }
        Ok(if Self::has_finished_in(folder)? {
            "The work had already finished.".into()
        } else if was_at_work {
            format!("The work has stopped. What it saved is kept, and `tidewarp resume {path}` carries on.")
        } else if matches!(Self::request_of(folder)?.engine, Engine::Cluster { .. }) {
            "No command is at work on it, so no further run will start. If its command was killed, one run may still \
             be on the cluster; `tidewarp runs --cluster URL` shows that."
                .into()
        } else {
            "The work had already stopped.".into()
        })
    }
}
