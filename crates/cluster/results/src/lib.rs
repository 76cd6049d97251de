//! The folder that a run leaves its results in, and their check against a sequential run.

mod anchor;
mod audit;
mod contents;
mod folder;
mod index;
mod ledger;
mod names;
mod reading;
mod setting_aside;
mod summary;
mod tables;
mod taking;
mod timeline;
mod trace;
mod verify;
mod writer;

use std::io;
use std::path::{Path, PathBuf};

pub use audit::Audit;
pub use folder::{Folder, is_plain_name, part_name};
pub use index::Index;
pub use ledger::Ledger;
pub use setting_aside::SetAside;
pub use summary::{State, Summary, hex, named_totals};
pub use tables::CheckedPart;
pub use taking::Needs;
pub use tidewarp_telemetry::{TIMELINE_COLUMNS, TimelineRow};
pub use verify::{Unverified, Verifier};
pub use writer::Writer;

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
    #[error("`{0}` cannot name a table here, since the results folder needs that name for itself")]
    TableNameNeeded(String),
    #[error("{} is in the way, and tidewarp did not make it; move it, or choose another folder", .0.display())]
    Taken(PathBuf),
    #[error("{} is a symbolic link, which could lead out of the folder; put what it stands for in its place", .0.display())]
    Link(PathBuf),
    #[error("`{}` is not a name within the folder", .0.display())]
    Outside(PathBuf),
    #[error("{}: {problem}", path.display())]
    UnknownVersion { path: PathBuf, problem: String },
    #[error("in {folder}, {flaw}; {remedy}")]
    Flawed { folder: PathBuf, flaw: String, remedy: String },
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
