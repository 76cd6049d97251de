//! Where a command waits at a test's [hold]. It says when it is there, and still heeds Ctrl-C.

use std::fmt::Display;
use std::thread::sleep;
use std::time::Duration;

use tidewarp_model::Time;
use tidewarp_process::hold;
use tidewarp_sequential::{Fault, Sequential};

use crate::interrupt::Interrupt;
use crate::progress::note;
use crate::sequential::EVENTS_IN_A_STEP;

const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// Waits for as long as the hold is at this point.
pub fn wait_at(point: &str, interrupt: &Interrupt) {
    let is_held = || hold::point().as_deref() == Some(point) && !interrupt.is_raised();
    if is_held() {
        announce(point);
    }
    while is_held() {
        sleep(LOOK_INTERVAL);
    }
}

/// Takes one step of a run in this process, and says whether to call again. The step ends with the tick that reaches the hold.
pub fn advance(run: &mut dyn Sequential, interrupt: &Interrupt) -> Result<bool, Fault> {
    let Some(time) = hold::time() else { return run.advance(EVENTS_IN_A_STEP) };
    if run.outcome().gvt >= time {
        wait_at(&time.to_string(), interrupt);
    }
    let enough = run.outcome().events + EVENTS_IN_A_STEP;
    while run.outcome().gvt < time && run.outcome().events < enough {
        if !run.advance(1)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Agents hold a run themselves. Its command only says so, once for each point.
#[derive(Default)]
pub struct Lookout {
    announced: Option<Time>,
}

impl Lookout {
    pub fn see(&mut self, published_gvt: Time) {
        let reached = hold::time().filter(|&time| published_gvt >= time);
        if std::mem::replace(&mut self.announced, reached) != reached {
            reached.into_iter().for_each(announce);
        }
    }
}

fn announce(point: impl Display) {
    note(format_args!("Held at {point}."));
}
