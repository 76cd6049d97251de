//! When the moves of a plan go out.
//!
//! A tile travels with its history, which is usually several times its state. So before many tiles move, the workers that
//! are ahead are held until GVT has caught up with them, and their history is gone. The worker that is furthest behind runs
//! on meanwhile, so that usually costs only a round or two. But any amount of work may lie between GVT and a worker that had
//! little to do, so the wait has a time limit.

use std::time::Duration;

use tidewarp_balance::Move;
use tidewarp_messages::Pace;
use tidewarp_model::Time;

/// Enough to keep workers busy from when the last tile lands until the coordinator has heard of it.
const LANDING_STEPS: Time = 4;
pub const LONGEST_DRAINING: Duration = Duration::from_millis(500);

#[derive(Default)]
pub enum Moving {
    #[default]
    Idle,
    /// The moves go with the next poll that may carry any.
    Due(Vec<Move>),
    /// They go once GVT has come to where the furthest worker was, or at the deadline.
    Draining { moves: Vec<Move>, until: Time, deadline: Duration },
    /// They have gone, and workers are still held, since most of what they did without those tiles would be undone.
    Landing,
}

impl Moving {
    pub fn is_idle(&self) -> bool {
        matches!(self, Self::Idle)
    }

    pub fn take_if_due(&mut self, now: Duration, gvt: Time) -> Vec<Move> {
        let moves;
        (*self, moves) = match std::mem::take(self) {
            Self::Due(moves) => (Self::Idle, moves),
            Self::Draining { moves, until, deadline } if gvt >= until || now >= deadline => {
                (Self::Landing, moves)
            }
            other => (other, Vec::new()),
        };
        moves
    }

    pub fn note_everyone_home(&mut self) {
        if matches!(self, Self::Landing) {
            *self = Self::Idle;
        }
    }

    /// The window is never closed altogether, so the earliest event can always run.
    pub fn hold(&self, gvt: Time, pace: Pace) -> Pace {
        let steps = match self {
            Self::Idle | Self::Due(_) => return pace,
            Self::Draining { until, .. } => until.div_ceil(pace.step).saturating_sub(gvt / pace.step),
            Self::Landing => LANDING_STEPS,
        };
        Pace { window: steps.clamp(1, pace.window.max(1).into()) as u32, ..pace }
    }
}
