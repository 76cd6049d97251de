//! A cut that is copied out a few tiles at a time, when the worker would otherwise wait.
//!
//! Its state lies before GVT and cannot change, so there is no hurry as long as the history since then is kept. Done at once, a
//! cut would stop every worker together, and the run would wait for the slowest of them.

use std::time::Duration;

use tidewarp_checkpoint::Counters;
use tidewarp_kernel::{Cut, Kernel};
use tidewarp_model::{ModelSpec, Time};

use super::{Host, WorkerCut, nanoseconds};

/// All that the worker executes meanwhile has to be walked back, so after this much work the cut comes first.
const MOST_WORK_MEANWHILE: Duration = Duration::from_millis(40);

pub struct Cutter {
    cut: Cut,
    took: Duration,
    work_meanwhile: Duration,
}

impl Cutter {
    pub fn new(kernel: &dyn Kernel, time: Time) -> Self {
        Self { cut: kernel.begin_cut(time), took: Duration::ZERO, work_meanwhile: Duration::ZERO }
    }

    pub fn time(&self) -> Time {
        self.cut.time
    }

    pub fn note_work(&mut self, took: Duration) {
        self.work_meanwhile += took;
    }

    pub fn is_overdue(&self) -> bool {
        self.work_meanwhile >= MOST_WORK_MEANWHILE
    }

    /// Says whether the cut is whole.
    pub fn extend(&mut self, kernel: &mut dyn Kernel, slice: Duration, host: &mut impl Host) -> bool {
        let began = host.now();
        let is_whole = kernel.extend_cut(&mut self.cut, began.saturating_add(slice), &mut || host.now());
        self.took += host.now() - began;
        is_whole
    }

    pub fn pack(self, spec: &ModelSpec, counters: &mut Counters, host: &mut impl Host) -> WorkerCut {
        let (Self { cut, took, .. }, began) = (self, host.now());
        let tables = cut.rows.into_iter().zip(&spec.tables);
        let rows = tables.map(|(rows, table)| tidewarp_rows::encode_blocks(table.width(), &rows)).collect();
        counters.cutting_ns += nanoseconds(took);
        counters.packing_rows_ns += nanoseconds(host.now() - began);
        let tiles = cut.tiles.into_iter().map(|(tile, bytes)| (tile, bytes.into())).collect();
        WorkerCut { tiles, rows, sums: cut.sums, took }
    }
}
