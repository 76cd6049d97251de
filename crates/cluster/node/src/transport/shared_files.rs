//! Files in memory that all a machine's workers share, so that a network or a study's plans are held once.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use memmap2::Mmap;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, memfd_create};

const FIXED: SealFlags = SealFlags::WRITE.union(SealFlags::SHRINK).union(SealFlags::GROW);
/// A model may read a file in place, as records of any type.
const ALIGNMENT: usize = 64;

pub(crate) struct SharedFiles {
    pub memory: OwnedFd,
    /// Where each file lies.
    pub ranges: Vec<Range<usize>>,
}

/// Shared files that can still be added to.
pub(crate) struct Draft {
    memory: File,
    ranges: Vec<Range<usize>>,
    length: usize,
}

impl Draft {
    pub(crate) fn new() -> io::Result<Self> {
        let memory = memfd_create("tidewarp-shared", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        Ok(Self { memory: memory.into(), ranges: Vec::new(), length: 0 })
    }

    pub(crate) fn add(&mut self, file: &[u8]) -> io::Result<()> {
        self.memory.write_all_at(file, self.length as u64)?;
        self.ranges.push(self.length..self.length + file.len());
        self.length = (self.length + file.len()).next_multiple_of(ALIGNMENT);
        Ok(())
    }

    pub(crate) fn seal(self) -> io::Result<SharedFiles> {
        self.memory.set_len(self.length as u64)?;
        fcntl_add_seals(&self.memory, FIXED)?;
        Ok(SharedFiles { memory: self.memory.into(), ranges: self.ranges })
    }
}

impl SharedFiles {
    pub(crate) fn share(files: impl IntoIterator<Item = Bytes>) -> io::Result<Self> {
        let mut draft = Draft::new()?;
        files.into_iter().try_for_each(|file| draft.add(&file))?;
        draft.seal()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.ranges.iter().map(Range::len).sum()
    }

    #[expect(unsafe_code, reason = "measured in journal/bounds.md")]
    pub(crate) fn map(self) -> io::Result<Vec<Bytes>> {
        if !fcntl_get_seals(&self.memory)?.contains(FIXED) {
            return Err(io::Error::other("the shared memory is not sealed"));
        }
        // SAFETY: the seals, which nobody can remove, keep every process from changing the file or its length.
        let all = Bytes::from_owner(unsafe { Mmap::map(&self.memory)? });
        Ok(self.ranges.into_iter().map(|range| all.slice(range)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_come_back_whole_and_aligned() {
        for files in [vec![], vec![Bytes::new()], vec!["odd".into(), Bytes::new(), vec![7; 5000].into()]] {
            let mapped = SharedFiles::share(files.clone()).unwrap().map().unwrap();
            assert_eq!(mapped, files);
            assert!(
                mapped.iter().all(|file| file.is_empty() || file.as_ptr().addr().is_multiple_of(ALIGNMENT))
            );
        }
    }
}
