//! The place that holds an agent's folders: its data folder, or an object store.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use object_store::path::PathPart;
use tidewarp_checkpoint::{Address, ClusterId};

use crate::os::SharedStorage;
use crate::{Bucket, RealDisk};

/// A folder is known by the suffix of its name: none for the first, and `-CLUSTER` or `-CLUSTER-NUMBER` for later ones.
pub(crate) trait Volume: Send + Sync {
    fn suffixes(&self) -> io::Result<Vec<String>>;
    fn open(&self, suffix: &str) -> SharedStorage;
    /// As an operator sees it.
    fn name_of(&self, suffix: &str) -> String {
        format!("{}{suffix}", RealDisk::FOLDER)
    }
    /// If it is in this machine's file system.
    fn path_of(&self, _suffix: &str) -> Option<PathBuf> {
        None
    }
    /// Makes files of one folder durable in another too, sharing their bytes if it can.
    fn link(&self, from: &str, to: &str, names: &[String]) -> io::Result<()>;
    /// By name, what a file has in common only with files that have its bytes. Any may be left out.
    fn identities(&self, _suffix: &str) -> io::Result<BTreeMap<String, String>> {
        Ok(BTreeMap::new())
    }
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
        RealDisk::at(self.path(suffix))
    }

    fn path(&self, suffix: &str) -> PathBuf {
        self.0.join(format!("{}{suffix}", RealDisk::FOLDER))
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

    fn path_of(&self, suffix: &str) -> Option<PathBuf> {
        Some(self.path(suffix))
    }

    fn link(&self, from: &str, to: &str, names: &[String]) -> io::Result<()> {
        self.disk(to).link_from(&self.disk(from), names)
    }

    fn identities(&self, suffix: &str) -> io::Result<BTreeMap<String, String>> {
        let identity = |entry: fs::DirEntry| {
            let file = entry.metadata().ok().filter(|it| it.nlink() > 1)?;
            Some((entry.file_name().into_string().ok()?, format!("{}-{}", file.dev(), file.ino())))
        };
        Ok(fs::read_dir(self.path(suffix)).into_iter().flatten().flatten().filter_map(identity).collect())
    }
}

pub(crate) struct AgentInBucket(pub Bucket, pub Address);

impl AgentInBucket {
    /// It begins the suffix of a folder in whose name an earlier release escaped the brackets of an IPv6 address.
    const ESCAPED: char = '%';

    fn bucket(&self, suffix: &str) -> Bucket {
        let name = format!("{}{}", self.1, suffix.trim_start_matches(Self::ESCAPED));
        match suffix.starts_with(Self::ESCAPED) {
            true => self.0.of_agent(PathPart::from(name).as_ref()),
            false => self.0.of_agent(&name),
        }
    }
}

impl Volume for AgentInBucket {
    fn suffixes(&self) -> io::Result<Vec<String>> {
        let escaped = PathPart::from(&*self.1);
        let suffix = |folder: &Bucket| {
            let marked = |suffix| format!("{}{suffix}", Self::ESCAPED);
            suffix_of(folder.name(), &self.1)
                .or_else(|| suffix_of(folder.name(), escaped.as_ref()).map(marked))
        };
        Ok(self.0.of_all_agents()?.iter().filter_map(suffix).collect())
    }

    fn name_of(&self, suffix: &str) -> String {
        self.bucket(suffix).name().into()
    }

    fn path_of(&self, suffix: &str) -> Option<PathBuf> {
        self.bucket(suffix).mounted_folder()
    }

    fn open(&self, suffix: &str) -> SharedStorage {
        Arc::new(self.bucket(suffix))
    }

    fn link(&self, from: &str, to: &str, names: &[String]) -> io::Result<()> {
        self.bucket(to).copy_from(&self.bucket(from), names)
    }

    fn identities(&self, suffix: &str) -> io::Result<BTreeMap<String, String>> {
        Ok(self
            .bucket(suffix)
            .objects()?
            .into_iter()
            .filter_map(|(name, it)| Some((name, it.e_tag?)))
            .collect())
    }

    fn remove_half_written(&self, suffix: &str) {
        self.bucket(suffix).remove_half_written();
    }
}
