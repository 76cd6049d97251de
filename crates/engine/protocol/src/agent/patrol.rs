//! Reads every piece on the disk in turn, slowly and for ever, to find decay while the other copy is still good.

use std::time::Duration;

use tidewarp_checkpoint::PieceId;

use crate::task::Task;
use crate::timing::PATROL_REST;

/// A terabyte takes three days.
const BYTES_PER_SECOND: f64 = 4e6;

pub struct Patrol {
    /// What is left of this round.
    ahead: Vec<PieceId>,
    /// `None` while a task is under way.
    next_step: Option<Duration>,
}

impl Patrol {
    pub fn new(now: Duration) -> Self {
        Self { ahead: Vec::new(), next_step: Some(now + PATROL_REST) }
    }

    pub fn step_if_due(&mut self, now: Duration) -> Option<Task> {
        self.next_step.take_if(|due| now >= *due)?;
        Some(self.ahead.pop().map_or(Task::ListPieces, Task::CheckPiece))
    }

    pub fn take_list(&mut self, now: Duration, pieces: Vec<PieceId>) {
        self.ahead = pieces;
        self.note_read(now, 0);
    }

    pub fn note_read(&mut self, now: Duration, bytes: usize) {
        let rest = if self.ahead.is_empty() { PATROL_REST } else { Duration::ZERO };
        self.next_step = Some(now + rest + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND));
    }
}
