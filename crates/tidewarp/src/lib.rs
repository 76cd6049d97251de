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

mod audit;
mod chain;
mod commands;
mod distributed;
mod earlier_runs;
mod exit;
mod finish;
mod hold;
mod hooks;
mod interrupt;
mod models;
mod options;
mod outlook;
mod progress;
mod request;
mod sequential;
mod vetting;

use std::process::ExitCode;

pub use chain::{Chain, ChainStatus, ChainedRun, Side, Unattended};
pub use commands::run::{Launcher, Options as RunOptions};
pub use exit::Exit;
pub use hooks::{Commands, Hooks};
pub use models::Models;
pub use outlook::Outlook;
pub use progress::{note, say};
pub use tidewarp_model::{
    Array, ColumnKind, Context, EarlierRun, LpId, Model, ModelSpec, Pod, Scenario, ScenarioError, Setting,
    Shelf, Table, Time, Total, TotalFormat, Zeroable, hash,
};
pub use tidewarp_results::{Folder, Needs, Summary};
pub use tidewarp_web::report;

/// The whole command line, for one model. For several, see [`Models`].
pub fn main<M: Model>() -> ExitCode {
    Models::default().with::<M>().main()
}
