//! An object store in place of an agent's disk.

use std::collections::BTreeMap;
use std::io::Read;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, bail};
use bytes::{Buf, Bytes};
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{MultipartUpload, ObjectStore, ObjectStoreExt, RetryConfig};
use reqwest::Url;
use tidewarp_checkpoint::{Parcel, Storage};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

/// After this a request fails like one to a broken disk, and the cluster carries on without this machine's copy.
const LONGEST_RETRY: Duration = Duration::from_secs(5);

/// A larger object is sent in parts, which a store wants to be at least this large, and at most so many.
const PART_BYTES: usize = 5 << 20;
const MOST_PARTS: usize = 10_000;
/// What is on its way to the store may take this much memory.
const UPLOAD_BYTES: usize = 4 * PART_BYTES;

/// A folder in an object store. Its calls block, like those of a disk.
#[derive(Clone)]
pub struct Bucket {
    store: Arc<dyn ObjectStore>,
    folder: Path,
    is_on_this_machine: bool,
    runtime: Arc<Runtime>,
    upload_room: Arc<Semaphore>,
    /// Whether each object was intact. A store tells nothing cheaply of a later write, so that is found only by reading.
    checked: Arc<Mutex<BTreeMap<Path, bool>>>,
}

impl Bucket {
    /// Takes `s3://BUCKET/FOLDER`, which the `AWS_*` environment variables configure, or `file:///FOLDER`.
    pub fn open(url: &str) -> anyhow::Result<Self> {
        let url = Url::parse(url).context("not a URL")?;
        let store: Arc<dyn ObjectStore> = match url.scheme() {
            "s3" => {
                // The library's HTTP client takes its ciphers from here.
                Arc::unwrap_or_clone(tidewarp_credentials::provider()).install_default().ok();
                let retry = RetryConfig { retry_timeout: LONGEST_RETRY, ..RetryConfig::default() };
                Arc::new(AmazonS3Builder::from_env().with_url(url.as_str()).with_retry(retry).build()?)
            }
            "file" if url.host().is_none() => Arc::new(LocalFileSystem::new().with_fsync(true)),
            _ => bail!("expected s3://BUCKET/FOLDER or file:///FOLDER"),
        };
        let runtime =
            Builder::new_multi_thread().thread_name("bucket").worker_threads(1).enable_all().build()?;
        Ok(Self {
            store,
            folder: Path::from_url_path(url.path())?,
            is_on_this_machine: url.scheme() == "file",
            runtime: runtime.into(),
            upload_room: Semaphore::new(UPLOAD_BYTES).into(),
            checked: Arc::default(),
        })
    }

    /// Each agent has a folder of its own inside this one, since it deletes files without asking the others.
    pub(crate) fn of_agent(&self, address: &str) -> Self {
        Self { folder: self.path(address), ..self.clone() }
    }

    /// In a folder on this machine, an object is written as `NAME#NUMBER` and then renamed, and no listing shows such a file.
    /// Nothing else may be writing.
    pub(crate) fn remove_half_written(&self) {
        let is_staged = |name: &str| name.rsplit_once('#').is_some_and(|(_, end)| end.parse::<u64>().is_ok());
        let folder = self.is_on_this_machine.then(|| LocalFileSystem::new().path_to_filesystem(&self.folder));
        let files = folder.into_iter().flatten().flat_map(fs::read_dir).flatten().flatten();
        for file in files.filter(|file| is_staged(&file.file_name().to_string_lossy())) {
            fs::remove_file(file.path()).ok();
        }
    }

    /// The folders of all the agents that have saved anything here.
    pub fn of_all_agents(&self) -> io::Result<Vec<Self>> {
        let folders = self.wait(self.store.list_with_delimiter(Some(&self.folder)))?.common_prefixes;
        Ok(folders.into_iter().map(|folder| Self { folder, ..self.clone() }).collect())
    }

    fn path(&self, name: &str) -> Path {
        self.folder.clone().join(name)
    }

    fn send_parts(&self, upload: &mut dyn MultipartUpload, mut rest: Parcel) -> io::Result<()> {
        let length = rest.len();
        let part_bytes = PART_BYTES.max(length.div_ceil(MOST_PARTS));
        for _ in 0..length.div_ceil(part_bytes) {
            let part = rest.split_to(part_bytes).into_bytes()?;
            self.wait(async { upload.put_part(part.into()).await })?;
        }
        self.wait(upload.complete()).map(drop)
    }

    fn checked(&self) -> MutexGuard<'_, BTreeMap<Path, bool>> {
        self.checked.lock().expect("nothing panics while holding the lock")
    }

    fn wait<T>(&self, request: impl Future<Output = object_store::Result<T>>) -> io::Result<T> {
        Ok(self.runtime.block_on(request)?)
    }
}

struct Download {
    bucket: Bucket,
    current: Bytes,
    /// `None` once it has failed, which must not pass for its end.
    rest: Option<BoxStream<'static, object_store::Result<Bytes>>>,
}

impl Read for Download {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.current.is_empty() {
            let mut rest = self.rest.take().ok_or_else(|| io::Error::other("the download was cut short"))?;
            let next = self.bucket.wait(rest.try_next())?;
            self.rest = Some(rest);
            let Some(next) = next else { break };
            self.current = next;
        }
        (&mut self.current).reader().read(buffer)
    }
}

impl Storage for Bucket {
    fn put(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.wait(self.store.put(&self.path(name), bytes.to_vec().into())).map(drop)
    }

    fn put_parcel(&self, name: &str, parcel: &Parcel) -> io::Result<()> {
        let _room = self.runtime.block_on(self.upload_room.acquire_many(parcel.len().min(PART_BYTES) as u32));
        if parcel.len() <= PART_BYTES {
            return self
                .wait(self.store.put(&self.path(name), parcel.clone().into_bytes()?.into()))
                .map(drop);
        }
        let mut upload = self.wait(self.store.put_multipart(&self.path(name)))?;
        self.send_parts(&mut *upload, parcel.clone()).inspect_err(|_| drop(self.wait(upload.abort())))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn Read + Send>> {
        let rest =
            self.wait(async { Ok(self.store.get(&self.path(name)).await?.into_stream().fuse().boxed()) })?;
        Ok(Box::new(Download { bucket: self.clone(), current: Bytes::new(), rest: Some(rest) }))
    }

    fn get(&self, name: &str) -> io::Result<Bytes> {
        self.wait(async { self.store.get(&self.path(name)).await?.bytes().await })
    }

    fn get_start(&self, name: &str, bytes: usize) -> io::Result<Bytes> {
        self.wait(self.store.get_range(&self.path(name), 0..bytes as u64))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let objects = self.wait(self.store.list_with_delimiter(Some(&self.folder)))?.objects;
        Ok(objects.iter().filter_map(|object| object.location.filename()).map(Into::into).collect())
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.checked().remove(&self.path(name));
        self.wait(self.store.delete(&self.path(name)))
    }

    /// In a folder on this machine it needs no room.
    fn move_file(&self, from: &str, to: &str) -> io::Result<()> {
        if self.is_on_this_machine {
            return self.wait(self.store.rename(&self.path(from), &self.path(to)));
        }
        self.put(to, &self.get(from)?)?;
        self.delete(from)
    }

    fn note_check(&self, name: &str, is_intact: bool) {
        // Anyone may ask for an object that does not exist, and must not be able to fill the memory.
        if is_intact || self.last_check(name).is_some() {
            self.checked().insert(self.path(name), is_intact);
        }
    }

    fn last_check(&self, name: &str) -> Option<bool> {
        self.checked().get(&self.path(name)).copied()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    /// So it needs no room.
    #[test]
    fn a_store_in_a_folder_moves_a_file_without_copying_it() {
        let folder = tempfile::tempdir().unwrap();
        let bucket = Bucket::open(&format!("file://{}", folder.path().display())).unwrap();
        let inode = |name| folder.path().join(name).metadata().unwrap().ino();
        bucket.put("old", b"contents").unwrap();
        bucket.put("new", b"replaced").unwrap();
        let before = inode("old");
        bucket.move_file("old", "new").unwrap();
        assert_eq!((bucket.list().unwrap(), inode("new")), (vec!["new".into()], before));
        assert_eq!(bucket.get("new").unwrap(), b"contents"[..]);
    }
}
