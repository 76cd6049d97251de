//! Read and compare-and-swap, the same over every backend.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewarp_process::Place;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::etcd::client::{EtcdCheck, EtcdRegister, EtcdTls, History};
use crate::file::FileRegister;
use crate::{Error, Result};

const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Swap {
    Done,
    /// Nothing was changed, because the record held this instead.
    Conflict(Option<Bytes>),
}

/// A handle on the cluster's record. Every call returns within about a second.
#[derive(Clone)]
pub struct Register(Arc<Shared>);

struct Shared {
    backend: Backend,
    last_read: Mutex<Option<Reading>>,
}

enum Backend {
    File(Arc<FileRegister>),
    Etcd(EtcdRegister),
}

struct Reading {
    began: Instant,
    value: Option<Bytes>,
}

impl Register {
    /// A record in `folder`, which any number of processes on this machine may share.
    pub fn file(folder: impl Into<Place>) -> Result<Self> {
        let folder = folder.into();
        Ok(Self::new(Backend::File(Arc::new(FileRegister::open(&folder).map_err(Error::at(&folder.path))?))))
    }

    /// A record in the operator's etcd. Clusters that share an etcd need different names.
    pub fn etcd(
        urls: &[impl AsRef<str>],
        tls: &EtcdTls,
        cluster_name: &str,
        history: History,
    ) -> Result<Self> {
        Ok(Self::in_etcd(EtcdRegister::at_urls(urls, tls, cluster_name, history)?))
    }

    /// For a register that has not been cloned yet. Nothing is read from an etcd that fails the check, or written to it.
    pub fn checked_by(mut self, check: EtcdCheck) -> Self {
        if let Backend::Etcd(etcd) = &mut Arc::get_mut(&mut self.0).expect("it has no clone").backend {
            etcd.check = Some(check);
        }
        self
    }

    pub(crate) fn in_etcd(etcd: EtcdRegister) -> Self {
        Self::new(Backend::Etcd(etcd))
    }

    fn new(backend: Backend) -> Self {
        Self(Arc::new(Shared { backend, last_read: Mutex::new(None) }))
    }

    /// What the record held at some moment during this call.
    pub async fn read(&self) -> Result<Option<Bytes>> {
        let called = Instant::now();
        let deadline = called + PATIENCE;
        // Callers that queue behind one read share the next, which begins after all of them.
        let mut last_read = by(deadline, self.0.last_read.lock()).await?;
        if let Some(reading) = last_read.as_ref().filter(|reading| reading.began > called) {
            return Ok(reading.value.clone());
        }
        let began = Instant::now();
        let value = match &self.0.backend {
            Backend::File(file) => on_disk(file, deadline, |file| file.read()).await?,
            Backend::Etcd(etcd) => etcd.read(deadline).await?,
        };
        *last_read = Some(Reading { began, value: value.clone() });
        Ok(value)
    }

    /// Stores `new` if the record equals `expected`. After an error the outcome is unknown: the
    /// swap may have happened, and may even happen later, but at most once.
    pub async fn swap(&self, expected: Option<Bytes>, new: Bytes) -> Result<Swap> {
        let deadline = Instant::now() + PATIENCE;
        match &self.0.backend {
            Backend::File(file) => on_disk(file, deadline, move |file| file.swap(&expected, &new)).await,
            Backend::Etcd(etcd) => etcd.swap(expected, new, deadline).await,
        }
    }

    /// What etcd is known to lack. It then serves reads, but is given no writes.
    pub async fn lack(&self) -> Option<crate::Lack> {
        let Backend::Etcd(etcd) = &self.0.backend else { return None };
        etcd.lack().await
    }
}

async fn on_disk<T: Send + 'static>(
    file: &Arc<FileRegister>,
    deadline: Instant,
    operation: impl FnOnce(&FileRegister) -> std::io::Result<T> + Send + 'static,
) -> Result<T> {
    let file = file.clone();
    let task = tokio::task::spawn_blocking(move || operation(&file).map_err(Error::at(file.folder())));
    by(deadline, task).await?.map_err(Error::unreachable)?
}

pub(crate) async fn by<T>(deadline: Instant, future: impl Future<Output = T>) -> Result<T> {
    timeout_at(deadline, future).await.map_err(|_| Error::unreachable("no answer in time"))
}
