//! The tables that a study leaves beside its last loading. `docs/reference/studies.md` describes them.

mod iterations;
mod last_loading;
mod link_volumes;
mod omx;
mod parquet_file;
mod ranked_travel;
mod routes;
mod skims;
mod trip_sums;
mod unfinished_skims;
mod zones;

pub use iterations::write_iterations;
pub use last_loading::{GAP_SAMPLE, LastLoading, prepare_last_iteration, write_case};
pub use link_volumes::write_link_volumes;
pub use omx::{Matrix, OmxFile};
pub use ranked_travel::{OF_RANKED_TRAVEL, RankedSeed, Travel, write_ranked_travel};
pub use skims::{Cell, skim};
use tidewarp_report::measures::LINK_VOLUMES;
pub use trip_sums::{write_speed_sums, write_trip_sums};
pub use zones::{Zone, omx_numbers, zones};

pub const ORIGIN_WAITS: &str = "origin_waits.parquet";
pub const OF_A_STUDY: [&str; 6] =
    ["iterations.parquet", "links.parquet", "link_times.parquet", ORIGIN_WAITS, "routes", GAP_SAMPLE];
pub const OF_SKIMS: [&str; 3] = ["zones.parquet", "skims.parquet", "skims.omx"];
pub const OF_A_COMPARISON: [&str; 3] = ["iterations.parquet", LINK_VOLUMES, "link_changes.parquet"];
