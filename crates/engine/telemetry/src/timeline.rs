//! The rows of the timeline, as the coordinator sends them and as `timeline.parquet` keeps them.

use serde::{Deserialize, Serialize};

macro_rules! timeline_row {
    ($($(#[$comment:meta])* $name:ident,)*) => {
        /// One worker at one moment. Amounts of work are since its previous row.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct TimelineRow {
            $($(#[$comment])* pub $name: u64,)*
        }

        pub const TIMELINE_COLUMNS: &[&str] = &[$(stringify!($name)),*];

        impl TimelineRow {
            /// In the order of [`TIMELINE_COLUMNS`].
            pub fn fields(&mut self) -> [&mut u64; TIMELINE_COLUMNS.len()] {
                [$(&mut self.$name),*]
            }
        }
    };
}

timeline_row! {
    /// Since the run was submitted.
    wall_ms,
    epoch,
    gvt,
    worker,
    machine,
    lps,
    events_committed,
    events_undone,
    committed_ns,
    /// Its part of the time for which the machine's cores had work to do, whether or not the workers got them.
    busy_ns,
    /// The virtual time that the worker had reached.
    clock,
    /// What counts against its budget.
    memory_bytes,
    rss_bytes,
}
