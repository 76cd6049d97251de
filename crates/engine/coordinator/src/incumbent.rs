//! Notices a coordinator that keeps restarting. It cannot know that itself, and takes office again before any challenge ends.

use std::time::Duration;

use tidewarp_checkpoint::Address;
use tidewarp_messages::timing::BRIEF_LIFE;

#[derive(Default)]
pub struct Incumbent {
    address: Address,
    pub incarnation: u64,
    first_heard: Duration,
    /// How many of its processes in a row were soon followed by another.
    brief_lives: u32,
}

impl Incumbent {
    pub fn hear(&mut self, now: Duration, from: &Address, incarnation: u64) {
        if incarnation != self.incarnation {
            let was_brief = *from == self.address && now < self.first_heard + BRIEF_LIFE;
            let brief_lives = if was_brief { self.brief_lives + 1 } else { 0 };
            *self = Self { address: from.clone(), incarnation, first_heard: now, brief_lives };
        }
    }

    pub fn keeps_restarting(&self, now: Duration) -> bool {
        self.brief_lives >= 2 && now < self.first_heard + BRIEF_LIFE
    }
}
