//! A worker with no model, which shows whether this machine lets workers live and run.

use std::process::Stdio;
use std::time::Instant;

use tidewarp_messages::timing::{LONGEST_TRIAL, TRIAL};
use tidewarp_process::EXECUTABLE;
use tokio::process::Command;

/// Set in the environment, so that a trial's command line is that of any other worker.
const MARKER: &str = "TIDEWARP_TRIAL";

/// Gives the share of a core that it got, or why it died.
pub(crate) async fn try_worker() -> Result<f32, String> {
    let mut command = Command::new(EXECUTABLE);
    command.arg0(std::env::args_os().next().unwrap_or_default()).arg("worker").env(MARKER, "1");
    command.stdin(Stdio::null()).kill_on_drop(true);
    tidewarp_process::die_with_this_thread(command.as_std_mut());
    let began = Instant::now();
    let Ok(output) = tokio::time::timeout(LONGEST_TRIAL, command.output()).await else { return Ok(0.0) };
    let output = output.map_err(|error| error.to_string())?;
    let cpu_ns = String::from_utf8_lossy(&output.stdout).trim().parse::<u64>();
    Ok(cpu_ns.map_err(|_| output.status.to_string())? as f32 / began.elapsed().as_nanos() as f32)
}

/// The worker's side. Says whether this process was a trial, which is then over.
pub(crate) fn stand_trial() -> bool {
    let began = Instant::now();
    if std::env::var_os(MARKER).is_none() {
        return false;
    }
    crate::worker::take_role();
    while began.elapsed() < TRIAL {}
    println!("{}", tidewarp_process::cpu_ns());
    true
}
