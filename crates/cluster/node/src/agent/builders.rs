//! Has models built in processes of their own, so that no scenario can take an agent's stack, memory or threads.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use rustix::process::Signal;
use tidewarp_checkpoint::{Absent, StopReason};
use tidewarp_coordinator::{HeldScenario, ModelInfo, ModelOrder};
use tidewarp_model::Scenario;
use tidewarp_process::EXECUTABLE;
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::process::Command;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::workers::stderr_tail;
use crate::builder::{Limits, OUT_OF_MEMORY, Order};
use crate::transport::framing::{self, LARGEST_FRAME};
use crate::transport::parcels;

const LONGEST_BUILD_SECONDS: u64 = 60;
/// What a builder takes before it has begun.
const PROGRAM_BYTES: u64 = 32 << 20;
/// A model may make this much of each byte in its files, on top of the agent's budget.
const GROWTH_OF_A_FILE: u64 = 4;
/// Each has a second, and its share of the budget.
const QUICK_TRIES_AT_ONCE: u64 = 4;
/// A builder that is blocked uses no processor time. It gets this many seconds by the clock for each that it may use.
const CLOCK_SECONDS_FOR_EACH: u64 = 10;
/// Of the builder of a saved run, which stands still meanwhile.
const LONGEST_FREEZE_SECONDS: u32 = 3;
const MOST_TRIES: u32 = 4;
const REST_AFTER_LOSS: Duration = Duration::from_millis(100);
/// A saved run's model has been built within the limits before, and a slower or smaller coordinator must not stop it.
const UNLIMITED: Limits = Limits { bytes: u64::MAX, cpu_seconds: u32::MAX as u64 };

type Built = Result<ModelInfo, StopReason>;

enum Setback {
    Memory,
    Time,
    /// The process could not be started, or was killed or frozen from outside. That says nothing of the scenario.
    Lost(String),
}

pub(crate) struct Builders {
    /// A local run's agents serve one user, whose own command builds the model too.
    is_local: bool,
    /// One build with the full limits for a submission, and one for a saved run, whose recovery must not wait for submissions.
    full: [Semaphore; 2],
    /// While that one goes on, others get a quick try, which is enough for most.
    quick: Semaphore,
}

impl Builders {
    pub(crate) fn new(is_local: bool) -> Self {
        Self {
            is_local,
            full: [1, 1].map(Semaphore::new),
            quick: Semaphore::new(QUICK_TRIES_AT_ONCE as usize),
        }
    }

    /// Dropping the future kills the builder. Gives `None` if this machine lets no builder live, but the run is a saved one.
    /// Its model has been built within the limits before, and so the agent can dare to do it.
    pub(super) async fn build(&self, order: &ModelOrder) -> Option<Built> {
        let (limits, mut losses) =
            (if order.is_saved { UNLIMITED } else { self.limits(order, 1, LONGEST_BUILD_SECONDS) }, 0);
        loop {
            let reason = match self.build_in_turn(order, limits).await {
                Ok(built) => return Some(built),
                Err(Setback::Memory) => StopReason::NoRoom(format!(
                    "no room: the model takes over {} MiB to build. Use a smaller model, or give the agents more with --memory",
                    limits.bytes >> 20
                )),
                Err(Setback::Time) => StopReason::BadScenario(format!(
                    "the model takes over {} s to build. Use a smaller model",
                    limits.cpu_seconds
                )),
                Err(Setback::Lost(_)) if losses + 1 < MOST_TRIES => {
                    sleep(REST_AFTER_LOSS * (1 << losses)).await;
                    losses += 1;
                    continue;
                }
                Err(Setback::Lost(_)) if order.is_saved => return None,
                Err(Setback::Lost(why)) => StopReason::RepeatedFailures {
                    last: format!("the process that builds its model was lost: {why}"),
                    absent: Absent::default(),
                },
            };
            return Some(Err(reason));
        }
    }

    fn limits(&self, order: &ModelOrder, sharers: u64, cpu_seconds: u64) -> Limits {
        if self.is_local {
            return UNLIMITED;
        }
        let (text, files) = match &order.scenario {
            HeldScenario::Submitted(it) => (it.text.len(), it.files.values().map(Bytes::len).sum()),
            HeldScenario::Saved(_, piece) => (0, piece.len()),
        };
        Limits {
            bytes: PROGRAM_BYTES
                + order.budget_bytes / sharers
                + text as u64
                + GROWTH_OF_A_FILE * files as u64,
            cpu_seconds,
        }
    }

    async fn build_in_turn(&self, order: &ModelOrder, limits: Limits) -> Result<Built, Setback> {
        let full = &self.full[usize::from(order.is_saved)];
        let _turn = tokio::select! {
            biased;
            turn = full.acquire() => turn,
            quick_turn = self.quick.acquire() => match run(order, self.limits(order, QUICK_TRIES_AT_ONCE, 1)).await {
                Err(Setback::Memory | Setback::Time) => {
                    drop(quick_turn);
                    full.acquire().await
                }
                outcome => return outcome,
            },
        };
        run(order, limits).await
    }
}

async fn run(order: &ModelOrder, limits: Limits) -> Result<Built, Setback> {
    let lost = |error: io::Error| Setback::Lost(error.to_string());
    let (mut child, mut socket) = spawn().map_err(lost)?;
    let pid = child.id().unwrap_or_default();
    let talk = async {
        let conversation = async {
            let built = converse(&mut socket, order, limits).await;
            drop(socket);
            built
        };
        let (built, words) = tokio::join!(conversation, stderr_tail(child.stderr.as_mut()));
        if let Ok(built) = built {
            return Ok(built);
        }
        let status = child.wait().await.map_err(lost)?;
        match status.signal().and_then(Signal::from_named_raw) {
            Some(Signal::XCPU) => Err(Setback::Time),
            Some(Signal::KILL | Signal::TERM | Signal::INT | Signal::HUP) => {
                Err(Setback::Lost(status.to_string()))
            }
            _ if status.code() == Some(OUT_OF_MEMORY) || words.contains("memory allocation of") => {
                Err(Setback::Memory)
            }
            // It could not get as far as the model.
            _ if status.code().is_some() => Err(Setback::Lost(format!("{words:.500}"))),
            _ => Ok(Err(StopReason::BadScenario(format!(
                "the model crashed as it was built ({status}): {words:.500}"
            )))),
        }
    };
    // Counted in steps, so that a pause of the whole machine is not held against the model.
    let deadline = async {
        let mut frozen_for = 0;
        for _ in 0..limits.cpu_seconds * CLOCK_SECONDS_FOR_EACH {
            sleep(Duration::from_secs(1)).await;
            frozen_for = if order.is_saved && is_frozen(pid) { frozen_for + 1 } else { 0 };
            if frozen_for == LONGEST_FREEZE_SECONDS {
                return Setback::Lost("it was frozen".into());
            }
        }
        Setback::Time
    };
    tokio::select! {
        biased;
        outcome = talk => outcome,
        setback = deadline => Err(setback),
    }
}

pub(super) fn is_frozen(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|status| shows_a_stop(&status))
}

/// By a signal or by a debugger.
fn shows_a_stop(status: &str) -> bool {
    ["State:\tT", "State:\tt"].iter().any(|state| status.contains(state))
}

fn spawn() -> io::Result<(tokio::process::Child, UnixStream)> {
    let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
    ours.set_nonblocking(true)?;
    let mut command = Command::new(EXECUTABLE);
    command.arg0(std::env::args_os().next().unwrap_or_default()).arg("builder").env("RUST_BACKTRACE", "0");
    command.stdin(OwnedFd::from(theirs)).stderr(Stdio::piped()).kill_on_drop(true);
    // Arming the death signal from here would take a fork, whose cost grows with the catalog, so the builder arms it. If it is
    // paused before that, the system hangs up on it when its group is orphaned.
    command.process_group(0);
    Ok((command.spawn()?, UnixStream::from_std(ours)?))
}

async fn converse(socket: &mut UnixStream, order: &ModelOrder, limits: Limits) -> io::Result<Built> {
    let start = |outline| {
        framing::encode(&Order {
            agent_pid: std::process::id(),
            limits,
            budget_bytes: order.budget_bytes,
            outline,
            precedent: order.precedent.clone(),
        })
    };
    let Scenario { model, model_version, file, text, overrides, files, .. } = match &order.scenario {
        HeldScenario::Submitted(scenario) => scenario,
        HeldScenario::Saved(_, piece) => {
            socket.write_all(&start(None)).await?;
            parcels::pour(socket, piece.clone()).await?;
            return framing::receive(socket, LARGEST_FRAME).await;
        }
    };
    let outline = Scenario {
        model: model.clone(),
        model_version: *model_version,
        file: file.clone(),
        overrides: overrides.clone(),
        files: files.keys().map(|key| (key.clone(), Bytes::new())).collect(),
        ..Scenario::default()
    };
    socket.write_all(&start(Some(outline))).await?;
    let frames: Vec<&[u8]> =
        [text.as_bytes()].into_iter().chain(files.values().map(|file| &file[..])).collect();
    for frame in frames {
        socket.write_all(&framing::header(frame.len())).await?;
        socket.write_all(frame).await?;
    }
    framing::receive(socket, LARGEST_FRAME).await
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_builder_that_a_debugger_holds_is_frozen() {
        let states = ["T (stopped)", "t (tracing stop)", "S (sleeping)"];
        assert_eq!(states.map(|state| super::shows_a_stop(&format!("State:\t{state}"))), [true, true, false]);
    }
}
