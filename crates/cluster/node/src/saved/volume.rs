//! The place that holds an agent's folders: its data folder, or an object store.

use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use tidewarp_checkpoint::{Address, ClusterId};

use crate::os::SharedStorage;
use crate::{Bucket, RealDisk};

/// A folder is known by the suffix of its name: none for the first, and `-CLUSTER` or `-CLUSTER-NUMBER` for later ones.
pub(crate) trait Volume: Send + Sync {
    fn suffixes(&self) -> io::Result<Vec<String>>;
    fn open(&self, suffix: &str) -> SharedStorage;
    /// Makes files of one folder durable in another too, sharing their bytes if it can.
    fn link(&self, from: &str, to: &str, names: &[String]) -> io::Result<()>;
    /// Removes what no listing shows of writes that were cut short. Nothing else may be writing.
    fn remove_half_written(&self, _suffix: &str) {}
}

fn suffix_of(name: &str, stem: &str) -> Option<String> {
    let suffix = name.strip_prefix(stem)?;
    let cluster = suffix.strip_prefix('-').and_then(|rest| ClusterId::parse(rest.split('-').next()?));
    (suffix.is_empty() || cluster.is_some()).then(|| suffix.into())
}

pub(crate) struct DataFolder(pub PathBuf);

impl DataFolder {
    fn disk(&self, suffix: &str) -> RealDisk {
        RealDisk::at(self.0.join(format!("{}{suffix}", RealDisk::FOLDER)))
    }
}

impl Volume for DataFolder {
    fn suffixes(&self) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(&self.0)?.collect::<io::Result<Vec<_>>>()?;
        let folders = entries.into_iter().filter(|entry| entry.path().is_dir());
        Ok(folders.filter_map(|entry| suffix_of(entry.file_name().to_str()?, RealDisk::FOLDER)).collect())
    }

    fn open(&self, suffix: &str) -> SharedStorage {
        Arc::new(self.disk(suffix))
    }

    fn link(&self, from: &str, to: &str, names: &[String]) -> io::Result<()> {
        self.disk(to).link_from(&self.disk(from), names)
    }
}

pub(crate) struct AgentInBucket(pub Bucket, pub Address);

impl AgentInBucket {
    fn bucket(&self, suffix: &str) -> Bucket {
        self.0.of_agent(&format!("{}{suffix}", self.1))
    }
}

impl Volume for AgentInBucket {
    fn suffixes(&self) -> io::Result<Vec<String>> {
        let first = self.bucket("");
        Ok(self.0.of_all_agents()?.iter().filter_map(|it| suffix_of(it.name(), first.name())).collect())
    }

    fn open(&self, suffix: &str) -> SharedStorage {
        Arc::new(self.bucket(suffix))
    }

    fn link(&self, from: &str, to: &str, names: &[String]) -> io::Result<()> {
        self.bucket(to).copy_from(&self.bucket(from), names)
    }

    fn remove_half_written(&self, suffix: &str) {
        self.bucket(suffix).remove_half_written();
    }
}
