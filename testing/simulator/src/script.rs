//! A test's hand on the wires between workers, for cases that are too exact to leave to chance.

use std::time::Duration;

use tidewarp_balance::Move;
use tidewarp_model::WorkerId;
use tidewarp_protocol::{Frame, Poll};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hop {
    pub from: WorkerId,
    pub to: WorkerId,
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

    /// The machine that a fault strikes and how long it lasts, if those are not left to chance.
    fn aim(&mut self, _coordinator: usize) -> Option<(usize, Duration)> {
        None
    }

    /// Whether it has tampered with events, so that an audit may fail.
    fn has_tampered(&self) -> bool {
        false
    }
}

pub struct Unscripted;

impl Script for Unscripted {}
