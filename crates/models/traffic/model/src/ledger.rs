//! The ledger: what a run knows of its delays and volumes that `link_stats` does not show. Keeping it changes no event.

use tidewarp_model::ColumnKind::U32;
use tidewarp_model::Table;

use crate::rules::ClassId;

/// A row of the ledger. Its `link` ends at the row's intersection, and its `exit` leaves that. A link may have several queues.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LedgerEntry {
    /// A queue's first vehicle finds its exit full or shut.
    Held { link: u32, queue: u32, exit: u16, is_shut: bool },
    /// A vehicle leaves a queue that has been held up, so much later than it would have. Its own link kept it queueing so
    /// long, beyond a red light. It came on the link `on_link_ms` ago.
    Left { link: u32, queue: u32, on_link_ms: u32, queued_ms: u32, late_ms: u32 },
    /// The first of the trips that start here finds its link full or shut.
    HeldAtOrigin { exit: u16, is_shut: bool },
    /// A trip gets on its first link, or the run ends first.
    LeftOrigin { exit: u16, waited_ms: u32 },
    /// A vehicle serves this much of a turn's penalty before the run ends.
    Penalty { exit: u16, ms: u32 },
    /// The run ends with a vehicle on a link, which has delayed it so far.
    Unfinished { link: u32, delay_ms: u32 },
    /// A vehicle of another size than a car's leaves a link, after so long.
    Sized { link: u32, class: ClassId, after_ms: u32 },
    /// A vehicle leaves one of a link's lane groups after so long, and has used this much of that group's time.
    Used { link: u32, queue: u32, after_ms: u32, ms: u32 },
}

impl LedgerEntry {
    /// Its name keeps it out of the run's `digest`.
    pub fn table() -> Table {
        Table::new("aside_ledger", &["kind", "link", "queue", "exit", "ms", "other"].map(|name| (name, U32)))
    }

    pub(crate) fn to_row(self) -> [u64; 6] {
        match self {
            Self::Held { link, queue, exit, is_shut } => [0, link, queue, exit.into(), 0, is_shut.into()],
            Self::Left { link, queue, on_link_ms, queued_ms, late_ms } => {
                [1, link, queue, on_link_ms, queued_ms, late_ms]
            }
            Self::HeldAtOrigin { exit, is_shut } => [2, 0, 0, exit.into(), 0, is_shut.into()],
            Self::LeftOrigin { exit, waited_ms } => [3, 0, 0, exit.into(), waited_ms, 0],
            Self::Penalty { exit, ms } => [4, 0, 0, exit.into(), ms, 0],
            Self::Unfinished { link, delay_ms } => [5, link, 0, 0, delay_ms, 0],
            Self::Sized { link, class, after_ms } => [6, link, 0, 0, after_ms, class.into()],
            Self::Used { link, queue, after_ms, ms } => [7, link, queue, 0, ms, after_ms],
        }
        .map(u64::from)
    }

    /// From a row without its time and intersection.
    pub fn of_row(row: &[u64]) -> Option<Self> {
        let [kind, link, queue, exit, ms, other] = row.first_chunk()?.map(|word| word as u32);
        let (on_link_ms, exit, is_shut) = (exit, exit as u16, other != 0);
        Some(match kind {
            0 => Self::Held { link, queue, exit, is_shut },
            1 => Self::Left { link, queue, on_link_ms, queued_ms: ms, late_ms: other },
            2 => Self::HeldAtOrigin { exit, is_shut },
            3 => Self::LeftOrigin { exit, waited_ms: ms },
            4 => Self::Penalty { exit, ms },
            5 => Self::Unfinished { link, delay_ms: ms },
            6 => Self::Sized { link, class: other as ClassId, after_ms: ms },
            7 => Self::Used { link, queue, after_ms: other, ms },
            _ => return None,
        })
    }
}
