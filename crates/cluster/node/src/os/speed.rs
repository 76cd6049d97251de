//! Keeps this machine's speed from one life of its agent to the next. A new machine times itself.

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, thread};

use tidewarp_agent::{Agent, AgentInput};
use tidewarp_messages::Speed;
use tokio::task::spawn_blocking;

use super::host_sample::speed;
use crate::agent::Handle;

const FILE: &str = "speed.json";
const INTERVAL: Duration = Duration::from_secs(1);
/// A loop shows less of a machine than a run does, so its speed counts only for as long as it took.
const TIMING: Duration = Duration::from_millis(200);
const MOST_CORES_TIMED: u32 = 8;

/// The file is only a hint, so it is not synced, and one that cannot be read or written is passed over.
pub(crate) async fn remember(agent: Handle, data: PathBuf, cores: u32) -> Option<()> {
    let file = data.join(FILE);
    let saved = fs::read(&file).ok().and_then(|bytes| serde_json::from_slice::<Speed>(&bytes).ok());
    let mut saved = saved.filter(|speed| speed.is_known());
    let first = spawn_blocking(move || saved.unwrap_or_else(|| time_cores(cores))).await.ok()?;
    agent.tell(AgentInput::Speed(first)).await;
    loop {
        let speed = agent.inspect(Agent::speed).await;
        if saved.replace(speed) != Some(speed) {
            let (file, bytes) = (file.clone(), serde_json::to_vec(&speed).ok()?);
            spawn_blocking(move || fs::write(file, bytes)).await.ok();
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

/// By the clock and on several cores at once, so that whatever else takes them counts.
fn time_cores(cores: u32) -> Speed {
    let (began, cores) = (Instant::now(), cores.clamp(1, MOST_CORES_TIMED));
    let count = || std::iter::repeat_with(speed).take_while(|_| began.elapsed() < TIMING).count();
    let loops: usize = thread::scope(|scope| {
        let threads = Vec::from_iter((0..cores).map(|_| scope.spawn(count)));
        threads.into_iter().filter_map(|thread| thread.join().ok()).sum()
    });
    Speed { of_a_core: loops as f32 / cores as f32, seconds: TIMING.as_secs_f32() }
}
