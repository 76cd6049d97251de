//! The lines in which unfinished runs stand, so that the queue finds the first of each without a look at the rest.

use tidewarp_checkpoint::{Outcome, Priority};

use crate::{Entry, Turn};

/// Runs that are served in order: those of one priority and about one size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Class {
    pub priority: Priority,
    size: u32,
}

impl Class {
    /// The sizes end at 4,096, 65,536 and 1,048,576 LPs.
    pub fn of(priority: Priority, lps: u32) -> Self {
        Self { priority, size: lps.max(1).ilog(16).clamp(2, 5) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Line {
    AtWork,
    /// The queued runs whose settings only their manifests know. They also stand in a class of the default priority.
    Unread,
    Queued(Class),
}

impl Line {
    pub(crate) fn all_of(entry: &Entry) -> [Option<Self>; 2] {
        match entry.turn {
            _ if entry.outcome != Outcome::Running => [None; 2],
            Turn::Started => [Some(Self::AtWork), None],
            Turn::Queued => {
                let priority = entry.settings().map(|it| it.priority);
                let class = Class::of(priority.unwrap_or_default(), entry.demand.lps);
                [Some(Self::Queued(class)), priority.is_none().then_some(Self::Unread)]
            }
        }
    }
}
