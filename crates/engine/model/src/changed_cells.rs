//! For engines: what an LP's cells held before a call that keeps no journal.

use std::collections::BTreeMap;

const PAGE_CELLS: usize = 256;

/// Only the pages that the call has written to are copied.
pub struct ChangedCells<Cell>(BTreeMap<usize, Vec<Cell>>);

impl<Cell: Copy> ChangedCells<Cell> {
    /// `saves` are the journal's since this was last called, and `cells` are as those changes have left them.
    pub(crate) fn note(&mut self, saves: &[(u32, Cell)], cells: &[Cell]) {
        let mut new = BTreeMap::new();
        for &(cell, before) in saves.iter().rev() {
            let (place, first) = (cell as usize % PAGE_CELLS, cell as usize / PAGE_CELLS * PAGE_CELLS);
            if !self.0.contains_key(&first) {
                let copy = || cells[first..cells.len().min(first + PAGE_CELLS)].to_vec();
                new.entry(first).or_insert_with(copy)[place] = before;
            }
        }
        self.0.extend(new);
    }

    pub fn put_back(&self, cells: &mut [Cell]) {
        self.0.iter().for_each(|(&first, page)| cells[first..][..page.len()].copy_from_slice(page));
    }

    pub fn bytes(&self) -> usize {
        self.0.len() * PAGE_CELLS * size_of::<Cell>()
    }
}

impl<Cell> Default for ChangedCells<Cell> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}
