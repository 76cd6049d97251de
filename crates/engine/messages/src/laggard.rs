//! Which machine kept a round of GVT waiting. Each parent in the tree times its children, so no clocks need agree.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Laggard {
    pub rank: u32,
    /// How long after the median of its fellows it reported.
    pub margin: Duration,
}

/// The reports of one round that have come to one parent.
#[derive(Default)]
pub struct Arrivals {
    times: Vec<Duration>,
    /// The rank of the last, and the laggard that it named among those below it.
    last: Option<(usize, Option<Laggard>)>,
}

impl Arrivals {
    pub fn note(&mut self, now: Duration, rank: usize, below: Option<Laggard>) {
        self.times.push(now);
        self.last = Some((rank, below));
    }

    /// The last is to blame, unless it was itself kept waiting for most of that time.
    pub fn take_laggard(&mut self) -> Option<Laggard> {
        let Self { times, last } = std::mem::take(self);
        let ((rank, below), (last, others)) = last.zip(times.split_last())?;
        let Some(median) = others.get(others.len().saturating_sub(1) / 2) else { return below };
        let margin = *last - *median;
        Some(Laggard {
            rank: below.filter(|below| below.margin > margin / 2).map_or(rank as u32, |it| it.rank),
            margin,
        })
    }
}
