//! Groups of options that several subcommands take.

mod access;
mod engine;
mod target;

pub use access::Access;
pub use engine::EngineOptions;
pub use target::{
    AgentsOptions, Doubt, FOLDER_INTERVAL, Place, Target, again_if_agents_end, folder_knows_more, run_in_url,
    why_incomplete,
};

use std::time::Duration;

fn duration(text: &str) -> Result<Duration, &'static str> {
    tidewarp_model::parse_duration(text)
        .map(Duration::from_millis)
        .ok_or("expected a duration such as 500ms, 30s or 2m")
}
