//! Which rows go in which part. It follows from the scenario alone, so every run of it gives the same files.

use std::ops::Range;

use tidewarp_model::{ModelSpec, Table};

/// A larger part would take longer to make at the end of a run, and smaller ones would cost more files.
const MOST_ROWS: u64 = 1 << 19;
const MOST_VALUES: u64 = 1 << 22;
const FEWEST_ROWS: u64 = 16;
const PARTS_OF_EACH_SIZE: usize = 4;

/// The sizes of a table's parts. They start small for a small model, so that it too has parts to show as it runs.
#[derive(Clone, Copy, Debug)]
pub struct PartSizes {
    first: u64,
    most: u64,
}

impl PartSizes {
    pub fn of(spec: &ModelSpec, table: &Table) -> Self {
        let most = most_rows(table.width());
        Self { first: u64::from(spec.lps / 4).next_power_of_two().clamp(FEWEST_ROWS, most), most }
    }

    /// How many rows a whole part has. Only the last part of a finished table may have fewer.
    pub fn rows_in(self, part: usize) -> u64 {
        let doublings = (part / PARTS_OF_EACH_SIZE).min(MOST_ROWS.ilog2() as usize);
        self.most.min(self.first << doublings)
    }

    /// The positions of each part's rows, counted from the start of this part, without end.
    pub fn positions_from(self, part: usize) -> impl Iterator<Item = Range<u64>> {
        (part..).scan(0, move |end, part| {
            let start = *end;
            *end += self.rows_in(part);
            Some(start..*end)
        })
    }
}

/// The size of a table's largest parts, a power of two.
pub fn most_rows(width: usize) -> u64 {
    1 << (MOST_VALUES / width as u64).clamp(FEWEST_ROWS, MOST_ROWS).ilog2()
}
