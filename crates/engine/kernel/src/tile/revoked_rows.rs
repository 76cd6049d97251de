//! The rows of undone events. They are counted first, so that one pass can take them all out of a tile.

use tidewarp_model::{LpId, LpSet, Table, Time};

/// No row has this time.
const REVOKED: Time = Time::MAX;

pub struct RevokedRows(Vec<Counts>);

/// Of one table.
#[derive(Clone, Default)]
struct Counts {
    /// By each LP's index in the tile. It is an LP's last rows that go.
    of_lps: Vec<usize>,
    total: usize,
    /// The table's words before the event ran again.
    length: usize,
}

impl RevokedRows {
    pub fn new(tables: usize) -> Self {
        Self(vec![Counts::default(); tables])
    }

    pub fn note_lengths(&mut self, rows: &[Vec<u64>]) {
        self.0.iter_mut().zip(rows).for_each(|(counts, rows)| counts.length = rows.len());
    }

    /// Drops the rows that an LP has emitted since the lengths were noted, and revokes as many of its earlier ones.
    pub fn add_new(&mut self, rows: &mut [Vec<u64>], tables: &[Table], index: usize) {
        for ((counts, rows), table) in self.0.iter_mut().zip(rows).zip(tables) {
            let emitted = (rows.len() - counts.length) / table.width();
            rows.truncate(counts.length);
            counts.of_lps.resize(counts.of_lps.len().max(index + 1), 0);
            counts.of_lps[index] += emitted;
            counts.total += emitted;
        }
    }

    pub fn remove(&mut self, rows: &mut [Vec<u64>], tables: &[Table], lps: &LpSet) {
        for ((counts, rows), table) in self.0.iter_mut().zip(rows).zip(tables) {
            if counts.total > 0 {
                counts.remove(rows, table.width(), lps);
            }
        }
    }
}

impl Counts {
    fn remove(&mut self, rows: &mut Vec<u64>, width: usize, lps: &LpSet) {
        let mut first = rows.len();
        while self.total > 0 && first >= width {
            first -= width;
            let index = lps.find(rows[first + 1] as LpId);
            if let Some(count @ 1..) = index.and_then(|index| self.of_lps.get_mut(index)) {
                (*count, self.total, rows[first]) = (*count - 1, self.total - 1, REVOKED);
            }
        }
        // Some are left only if the handler emitted more than it first did, which breaks the rules for models.
        if std::mem::take(&mut self.total) > 0 {
            self.of_lps.clear();
        }
        let mut kept = first;
        for start in (first..rows.len()).step_by(width) {
            if rows[start] != REVOKED {
                rows.copy_within(start..start + width, kept);
                kept += width;
            }
        }
        rows.truncate(kept);
    }
}
