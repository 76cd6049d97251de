//! The folder that a run leaves its results in, and their check against a sequential run.

mod folder;
mod ledger;
mod summary;
mod tables;
mod timeline;
mod trace;
mod verify;

use std::io;
use std::path::{Path, PathBuf};

pub use folder::{Folder, Writer, part_name};
pub use ledger::Ledger;
pub use summary::{State, Summary, hex, named_totals};
pub use tables::{CheckedPart, SetAside};
pub use tidewarp_telemetry::{TIMELINE_COLUMNS, TimelineRow};
pub use verify::{Difference, Verifier};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{} is in use by another tidewarp command", .0.display())]
    InUse(PathBuf),
    #[error(
        "{0} already holds a run, which is never overwritten; choose another folder, or `tidewarp resume {0}`"
    )]
    Occupied(PathBuf),
    #[error("`{0}` cannot name a table: use letters, digits, `_` and `-`")]
    TableName(String),
    #[error("{} was changed or removed after it had been checked; `tidewarp resume` restores it", .0.display())]
    PartChanged(PathBuf),
    #[error("the parts in the folder have the digest {found}, but the run's is {expected}")]
    WrongDigest { found: String, expected: String },
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Unreadable(#[from] tidewarp_format::Unreadable),
}

impl Error {
    fn at<E: Into<io::Error>>(path: &Path) -> impl Fn(E) -> Self {
        move |cause| Self::File { path: path.into(), cause: cause.into() }
    }
}
