//! The tables that a study leaves beside its last loading. `docs/reference/studies.md` describes them.

mod iterations;
mod last_loading;
mod link_volumes;
mod omx;
mod parquet_file;
mod skims;
mod zones;

pub use iterations::write_iterations;
pub use last_loading::{GAP_SAMPLE, write_last_iteration};
pub use link_volumes::{LINK_VOLUMES, link_confidence, write_link_volumes};
