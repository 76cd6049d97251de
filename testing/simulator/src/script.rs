//! A test's hand on the faults and on the wires between workers, for cases that are too exact to leave to chance.

use std::cell::Cell;
use std::time::Duration;

use tidewarp_balance::Move;
use tidewarp_messages::{Message, Poll};
use tidewarp_model::{Time, WorkerId};
use tidewarp_worker::Frame;

use crate::Mark;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hop {
    pub from: WorkerId,
    pub to: WorkerId,
}

/// What a plan leaves open about a fault.
#[derive(Clone, Copy, Debug)]
pub struct Aim {
    pub victim: Option<usize>,
    pub length: Duration,
    /// The generator's state, which settles the rest, such as the sides of a split or the files that are damaged.
    pub chance: u64,
}

/// By default it does nothing.
pub trait Script {
    /// Moves to add to a poll. Asked once in each round that is not a cut.
    fn moves(&mut self, _poll: &Poll) -> Vec<Move> {
        Vec::new()
    }

    /// Sees a frame leave, and may give other events for it to carry.
    fn sent(&mut self, _hop: Hop, _frame: &Frame) -> Option<Vec<u8>> {
        None
    }

    /// Whether a frame may arrive now. If not, it waits, and so does all that is behind it.
    fn admits(&mut self, _hop: Hop, _frame: &Frame) -> bool {
        true
    }

    /// May overrule what chance has drawn for the fault that is about to strike.
    fn aim(&mut self, drawn: Aim, _coordinator: Option<usize>) -> Aim {
        drawn
    }

    /// May overrule how many times as long as usual a new machine takes over its work.
    fn slowness(&self, drawn: u32) -> u32 {
        drawn
    }

    /// Is told the time, before each message.
    fn note_time(&mut self, _now: Duration) {}

    /// Sees a message leave an agent.
    fn told(&mut self, _message: &Message) {}

    /// How much longer than other tasks it takes to build a model.
    fn time_to_build(&self) -> Duration {
        Duration::ZERO
    }

    /// The same for a worker to load its tiles. Asked once for each that starts.
    fn time_to_load(&mut self) -> Duration {
        Duration::ZERO
    }

    /// What each call into the model adds to its worker's clock, once that has loaded its tiles.
    fn time_for_a_call(&self) -> Duration {
        Duration::ZERO
    }

    /// The GVT at which runs are held now, as tests of real processes hold them.
    fn hold(&self) -> Option<Time> {
        None
    }

    /// Every agent's own `--memory`.
    fn agent_budget(&self) -> u64 {
        512 << 20
    }

    /// The computer that a machine's agent is on.
    fn chassis_of(&self, machine: usize) -> usize {
        machine
    }

    /// Whether a paused agent's clock stands still, as that of a suspended machine does.
    fn stops_clocks_in_pauses(&self) -> bool {
        false
    }

    /// Sees each mark as it is reached.
    fn reached(&mut self, _mark: Mark) {}

    /// Whether it has tampered with events, so that an audit may fail.
    fn has_tampered(&self) -> bool {
        false
    }
}

thread_local! {
    /// What the script last gave. An agent reads its hold through a plain function.
    pub(crate) static HOLD: Cell<Option<Time>> = const { Cell::new(None) };
}

pub struct Unscripted;

impl Script for Unscripted {}
