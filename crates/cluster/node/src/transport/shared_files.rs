//! Files in memory that all a machine's workers share, so that a network or a study's plans are held once.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use memmap2::{Mmap, MmapMut};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, fstat, memfd_create};

const FIXED: SealFlags = SealFlags::WRITE.union(SealFlags::SHRINK).union(SealFlags::GROW);
/// A model may read a file in place, as records of any type.
const ALIGNMENT: usize = 64;
const HUGE_PAGE: usize = 2 << 20;
const LEAST_IN_HUGE_PAGES: usize = 4 * HUGE_PAGE;
/// Linux has had it since 6.1, but not every C library names it.
const MADV_COLLAPSE: i32 = 25;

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

    pub(crate) fn map(self) -> io::Result<Vec<Bytes>> {
        self.map_for(false)
    }

    /// Files that are read at random get huge pages.
    #[expect(unsafe_code, reason = "measured in journal/bounds.md and journal/fans.md")]
    pub(crate) fn map_for(&self, is_read_at_random: bool) -> io::Result<Vec<Bytes>> {
        if !fcntl_get_seals(&self.memory)?.contains(FIXED) {
            return Err(io::Error::other("the shared memory is not sealed"));
        }
        let length = fstat(&self.memory)?.st_size as usize;
        let all = match length {
            // SAFETY: the seals, which nobody can remove, keep every process from changing the file or its length.
            ..LEAST_IN_HUGE_PAGES => Bytes::from_owner(unsafe { Mmap::map(&self.memory)? }),
            _ => {
                let room = MmapMut::map_anon(length + HUGE_PAGE)?.make_read_only()?;
                let offset = room.as_ptr().addr().wrapping_neg() % HUGE_PAGE;
                let start = room.as_ptr().wrapping_add(offset).cast_mut().cast();
                // SAFETY: likewise. The file takes the place of a part of `room`, which nobody has read, and is unmapped with it.
                if unsafe {
                    libc::mmap(
                        start,
                        length,
                        libc::PROT_READ,
                        libc::MAP_SHARED | libc::MAP_FIXED,
                        self.memory.as_raw_fd(),
                        0,
                    )
                } != start
                {
                    return Err(io::Error::last_os_error());
                }
                if is_read_at_random {
                    // SAFETY: it changes no contents. A kernel that refuses leaves the pages small.
                    unsafe { libc::madvise(start, length, MADV_COLLAPSE) };
                }
                Bytes::from_owner(room).slice(offset..offset + length)
            }
        };
        Ok(self.ranges.iter().map(|range| all.slice(range.clone())).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_come_back_whole_and_aligned() {
        for files in [
            vec![],
            vec![Bytes::new()],
            vec!["odd".into(), Bytes::new(), vec![7; 5000].into()],
            vec![vec![9; 9 << 20].into(), "end".into()],
        ] {
            let mapped = SharedFiles::share(files.clone()).unwrap().map().unwrap();
            assert_eq!(mapped, files);
            assert!(
                mapped.iter().all(|file| file.is_empty() || file.as_ptr().addr().is_multiple_of(ALIGNMENT))
            );
        }
    }
}
