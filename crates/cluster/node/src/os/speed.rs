//! Keeps this machine's speed from one life of its agent to the next. A new machine times itself, and an idle one
//! watches for other programs, so that a run is not dealt by what held before they came or went.

use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, thread};

use tidewarp_agent::AgentInput;
use tidewarp_messages::Speed;
use tokio::task::spawn_blocking;

use super::host_sample::{ForeignLoad, speed};
use crate::agent::Handle;

const FILE: &str = "speed.json";
const INTERVAL: Duration = Duration::from_millis(250);
/// A loop shows less of a machine than a run does, so its speed counts only for as long as it took.
const TIMING: Duration = Duration::from_millis(200);
const MOST_CORES_TIMED: u32 = 8;
/// Other programs crowd a machine once they take the second share of its cores, and until they take under the first.
const CROWDING: [f64; 2] = [0.4, 0.85];
/// What a crowded machine is thought to keep of its speed, until a run has shown more.
const LEFT_WHEN_CROWDED: f32 = 0.35;
/// A greater loss is not put down to crowding.
const LEAST_LEFT: f32 = 0.125;
const SECONDS_OF_CROWDING: f32 = 4.0;

/// The file is only a hint, so it is not synced, and one that cannot be read or written is passed over.
pub(crate) async fn remember(agent: Handle, data: PathBuf, cores: u32) -> Option<()> {
    let file = data.join(FILE);
    let saved = fs::read(&file).ok().and_then(|bytes| serde_json::from_slice::<Speed>(&bytes).ok());
    let mut saved = saved.filter(|speed| speed.is_known());
    let first = spawn_blocking(move || saved.unwrap_or_else(|| time_cores(cores))).await.ok()?;
    agent.tell(AgentInput::Speed(first)).await;
    let (mut crowding, mut load, mut was_idle) = (Crowding::new(first), ForeignLoad::new(), false);
    loop {
        let (speed, is_idle) = agent.inspect(|agent| (agent.speed(), !agent.has_workers())).await;
        let share = Some(load.share()).filter(|_| std::mem::replace(&mut was_idle, is_idle) && is_idle);
        if let Some(speed) = crowding.observe(speed, share) {
            agent.tell(AgentInput::Speed(speed)).await;
        }
        if saved.replace(speed) != Some(speed) {
            let (file, bytes) = (file.clone(), serde_json::to_vec(&speed).ok()?);
            spawn_blocking(move || fs::write(file, bytes)).await.ok();
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

struct Crowding {
    /// The speed as of the last time that the machine was idle and had its cores to itself.
    calm: Speed,
    is_crowded: bool,
    /// Whether the last sample said otherwise.
    is_in_doubt: bool,
}

impl Crowding {
    fn new(calm: Speed) -> Self {
        Self { calm, is_crowded: false, is_in_doubt: false }
    }

    /// Takes the share of the cores that other programs had, if the machine was idle. Gives a new speed if that calls for one.
    fn observe(&mut self, speed: Speed, share: Option<f64>) -> Option<Speed> {
        // What runs have found meanwhile stands, as far as other programs cannot explain it.
        self.calm.of_a_core = self.calm.of_a_core.max(speed.of_a_core).min(speed.of_a_core / LEAST_LEFT);
        let seems_crowded = share.map(|share| share > CROWDING[usize::from(!self.is_crowded)]);
        let differs = seems_crowded == Some(!self.is_crowded);
        if !(std::mem::replace(&mut self.is_in_doubt, differs) && differs) {
            self.calm = if seems_crowded == Some(false) && !self.is_crowded { speed } else { self.calm };
            return None;
        }
        (self.is_crowded, self.is_in_doubt) = (!self.is_crowded, false);
        let of_a_core = speed.of_a_core.min(LEFT_WHEN_CROWDED * self.calm.of_a_core);
        Some(if self.is_crowded { Speed { of_a_core, seconds: SECONDS_OF_CROWDING } } else { self.calm })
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

#[cfg(test)]
mod tests {
    use super::*;

    /// A run halves the speed in each interval.
    fn speeds<const N: usize>(shares: [Option<f64>; N]) -> [f32; N] {
        let mut speed = Speed { of_a_core: 100.0, seconds: 10.0 };
        let mut crowding = Crowding::new(speed);
        shares.map(|share| {
            speed.of_a_core *= if share.is_none() { 0.5 } else { 1.0 };
            speed = crowding.observe(speed, share).unwrap_or(speed);
            speed.of_a_core.round()
        })
    }

    #[test]
    fn an_idle_machine_is_slow_for_as_long_as_other_programs_fill_it() {
        let (calm, full, run) = (Some(0.0), Some(1.0), None);
        assert_eq!(speeds([full, calm, full, calm]), [100.0; 4]);
        assert_eq!(speeds([full, full, full, calm, calm]), [100.0, 35.0, 35.0, 35.0, 100.0]);
        assert_eq!(speeds([run, run, full, full, calm, calm]), [50.0, 25.0, 25.0, 25.0, 25.0, 100.0]);
        assert_eq!(speeds([run, calm, full, full, calm, calm])[5], 50.0);
        assert_eq!(speeds([run, run, run, run, full, full, calm, calm])[7], 50.0);
    }
}
