//! Groups of options that several subcommands take.

mod engine;
mod target;
mod unattended;

pub use engine::EngineOptions;
pub use target::{
    AgentsOptions, Doubt, Place, Target, again_if_agents_end, folder_knows_more, run_in_url, why_incomplete,
};
pub use tidewarp_run::FOLDER_INTERVAL;
pub use tidewarp_run::access::Access;
use tidewarp_run::access::duration;
pub use unattended::Unattended;
