//! The one record through which a cluster agrees.
//!
//! A [`Register`] holds opaque bytes, and offers a linearizable read and a compare-and-swap.
//! Elections, leases and the published GVT are built on those two elsewhere. It lives in one of:
//!
//! - a folder, for agents that share a machine ([`Register::file`]);
//! - the operator's etcd ([`Register::etcd`]);
//! - an etcd whose members the agents run themselves ([`Supervision`]). The decisions are in
//!   [`supervisor`], which does no I/O.
//!
//! The record can be lost whole, as when every member of a supervised etcd dies. It then reads as
//! `None` again. It never goes back to an earlier value.

mod etcd;
mod file;
mod register;
mod spares;

use std::io;
use std::path::{Path, PathBuf};

pub use etcd::client::{EtcdCheck, EtcdTls, History, Lack};
pub use etcd::driver::{Host, Supervision, SupervisionSettings, find_etcd};
pub use etcd::supervisor;
pub use register::{Register, Swap};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the cluster's record is out of reach: {0}")]
    Unreachable(String),
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("{0}")]
    Settings(String),
    #[error("these hosts neither answer nor were declared dead: {}", .0.join(", "))]
    Silent(Vec<String>),
    #[error(transparent)]
    Credentials(#[from] tidewarp_credentials::Error),
    #[error(transparent)]
    Unreadable(#[from] tidewarp_format::Unreadable),
}

impl Error {
    fn at(path: &Path) -> impl FnOnce(io::Error) -> Self {
        let path = path.to_owned();
        |cause| Self::File { path, cause }
    }

    fn unreachable(cause: impl ToString) -> Self {
        Self::Unreachable(cause.to_string())
    }
}
