//! Tells a worker that is frozen or starved from one that is only busy with a long event, by whether it uses a core.
//!
//! One that waits for a core is alive. It is replaced only if a trial, at the same time, shows that a new one would do far better.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_messages::timing::VIGIL;
use tidewarp_model::{Call, WorkerId};

use crate::comparison::{ADVANTAGE, LEAST_SHARE};

/// A worker that keeps its machine waiting may be starved if it has less than this much of its share of the cores.
const LEAST_OF_ITS_SHARE: f32 = 0.05;

/// What the system tells of a worker's process.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu: Duration,
    /// Whether it is waiting of its own accord, as a model may, or for a disk. Only the worker timeout limits that.
    pub is_asleep: bool,
    /// Whether it has a core, or is in line for one.
    pub is_runnable: bool,
    /// Its latest call into the model. If that has been declared long, any processor time counts as headway.
    pub call: Call,
    /// Whether its input is being fetched, it is making something that the machine's workers share, or its model notes headway.
    pub is_preparing: bool,
    /// The core that it was last on, and for how long the machine has had that core. A virtual machine's host can withhold one.
    pub core: Option<(u32, Duration)>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Finding {
    Nothing,
    /// A worker was in line for a core and got none, and no trial shows whether another would. Or it got little, in long work.
    NeedsTrial,
    /// This worker was mostly being waited for, and hardly ran.
    Idle(WorkerId),
}

/// How often a worker has lately been let off because the host withheld its core, and when that last was.
#[derive(Default)]
pub struct Excuses(u32, Duration);

impl Excuses {
    /// So many vigils take about as long as a recovery would.
    const MOST_IN_A_ROW: u32 = 4;
    const MEMORY: Duration = Duration::from_secs(10);

    fn allow_one(&mut self, now: Duration) -> bool {
        *self = Self(if now < self.1 + Self::MEMORY { self.0 + 1 } else { 1 }, now);
        self.0 <= Self::MOST_IN_A_ROW
    }
}

/// Two looks at the workers, a while apart.
#[derive(Default)]
pub struct Vigil {
    /// The share of a core that a trial got meanwhile.
    pub trials_share: Option<f32>,
    first_look: Option<(Duration, BTreeMap<WorkerId, Usage>)>,
    /// For how long since then each worker has been waited for.
    awaited: BTreeMap<WorkerId, Duration>,
}

impl Vigil {
    pub fn note_wait(&mut self, worker: WorkerId, from: Duration, to: Duration) {
        if let Some((began, _)) = self.first_look {
            *self.awaited.entry(worker).or_default() += to - from.max(began);
        }
    }

    pub fn is_look_due(&self, now: Duration) -> bool {
        self.first_look.as_ref().is_none_or(|(then, _)| now >= *then + VIGIL)
    }

    /// Gives its finding at the second look.
    pub fn look(
        &mut self,
        now: Duration,
        usages: BTreeMap<WorkerId, Usage>,
        crowding: f32,
        excuses: &mut Excuses,
    ) -> Option<Finding> {
        let Some((then, before)) = &self.first_look else {
            self.first_look = Some((now, usages));
            return None;
        };
        let to_be_had = self.trials_share.filter(|&share| share >= LEAST_SHARE);
        let least_share = (LEAST_OF_ITS_SHARE / crowding.max(1.0)).min(to_be_had.unwrap_or(0.0) / ADVANTAGE);
        let least_cpu = (now - *then).mul_f32(least_share);
        let was_withheld = |before: &Usage, after: &Usage| {
            let cores = before.core.zip(after.core);
            cores.is_some_and(|(first, last)| first.0 == last.0 && last.1 < first.1 + (now - *then) / 2)
        };
        let is_idle = |worker: &WorkerId| {
            before.get(worker).zip(usages.get(worker)).is_some_and(|(before, after)| {
                !before.is_asleep && !after.is_asleep && after.cpu <= before.cpu + least_cpu
            })
        };
        let awaited = self.awaited.iter().filter(|&(_, &time)| time > (now - *then) / 2);
        let idle = awaited.map(|(&worker, _)| worker).filter(is_idle);
        let is_in_line = |worker: &WorkerId| usages[worker].is_runnable;
        // A new worker would have to begin that work again. If the machine is starved, its trials will show that.
        let is_getting_on = |worker: &WorkerId| {
            let now = &usages[worker];
            (now.is_preparing || now.call.is_long) && now.cpu > before[worker].cpu
        };
        Some(match idle.min_by_key(|it| (is_getting_on(it), is_in_line(it))) {
            None => Finding::Nothing,
            Some(it) if was_withheld(&before[&it], &usages[&it]) && excuses.allow_one(now) => {
                Finding::Nothing
            }
            Some(it) if is_getting_on(&it) || (is_in_line(&it) && to_be_had.is_none()) => Finding::NeedsTrial,
            Some(it) => Finding::Idle(it),
        })
    }
}
