//! Tidewarp runs a discrete-event simulation on many processes and machines, and gives exactly the
//! results of a sequential run.
//!
//! Implement [`Model`], and [`main`] gives your program the whole command line, cluster and all:
//!
//! ```no_run
//! # use tidewarp_phold::Phold as MyModel;
//! fn main() -> std::process::ExitCode {
//!     tidewarp::main::<MyModel>()
//! }
//! ```
//!
//! [`tidewarp_model`] begins with an example of a whole model. [`Hooks`] add to a model's results, and
//! [`Commands`] add subcommands.

mod commands;
mod options;
mod own_commands;
mod program;

use std::process::ExitCode;

pub use commands::run::{Launcher, Options as RunOptions};
pub use options::Unattended;
pub use own_commands::Commands;
pub use program::Models;
pub use tidewarp_chain::{Chain, ChainStatus, ChainedRun, Room, Share, Side};
pub use tidewarp_model::{
    Array, ColumnKind, Context, EarlierRun, LpId, Model, ModelSpec, Pod, Scenario, ScenarioError, Setting,
    Shelf, Table, Time, Total, TotalFormat, Zeroable, declare_long_work, hash, note_headway,
};
pub use tidewarp_results::{Folder, Needs, Summary};
pub use tidewarp_run::ModelSet;
pub use tidewarp_run::exit::Exit;
pub use tidewarp_run::hooks::Hooks;
pub use tidewarp_run::outlook::Outlook;
pub use tidewarp_run::progress::{note, say};
pub use tidewarp_web::report;

/// The whole command line, for one model. For several, see [`Models`].
pub fn main<M: Model>() -> ExitCode {
    Models::default().with::<M>().main()
}
