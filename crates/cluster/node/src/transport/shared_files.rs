//! Files in memory that all a machine's workers share, so that a network or a study's plans are held once.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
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

    /// Gives it so much memory in huge pages, if the kernel will. To fill small ones and then join them takes five times as long.
    fn reserve(&mut self, length: usize) -> io::Result<()> {
        self.memory.set_len(length as u64)?;
        // A huge page is made only in place of at least one small one.
        (0..length).step_by(HUGE_PAGE).try_for_each(|at| self.memory.write_all_at(&[0], at as u64))?;
        map_aligned(self.memory.as_fd(), length, true).map(drop)
    }

    pub(crate) fn add(&mut self, file: &[u8]) -> io::Result<()> {
        self.memory.write_all_at(file, self.length as u64)?;
        self.ranges.push(self.length..self.length + file.len());
        self.length = (self.length + file.len()).next_multiple_of(ALIGNMENT);
        Ok(())
    }

    fn seal_with(mut self, files: impl IntoIterator<Item = Bytes>) -> io::Result<SharedFiles> {
        files.into_iter().try_for_each(|file| self.add(&file))?;
        self.seal()
    }

    pub(crate) fn seal(self) -> io::Result<SharedFiles> {
        self.memory.set_len(self.length as u64)?;
        fcntl_add_seals(&self.memory, FIXED)?;
        Ok(SharedFiles { memory: self.memory.into(), ranges: self.ranges })
    }
}

impl SharedFiles {
    pub(crate) fn share(files: impl IntoIterator<Item = Bytes>) -> io::Result<Self> {
        Draft::new()?.seal_with(files)
    }

    /// Only for a process that never forks, since a child's copy of the mapping would keep the memory from being sealed.
    pub(crate) fn share_in_huge_pages(files: Vec<Bytes>) -> io::Result<Self> {
        let (mut draft, length) =
            (Draft::new()?, files.iter().map(|file| file.len().next_multiple_of(ALIGNMENT)).sum());
        if length >= LEAST_IN_HUGE_PAGES {
            draft.reserve(length)?;
        }
        draft.seal_with(files)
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
                let (room, offset) = map_aligned(self.memory.as_fd(), length, is_read_at_random)?;
                Bytes::from_owner(room).slice(offset..offset + length)
            }
        };
        Ok(self.ranges.iter().map(|range| all.slice(range.clone())).collect())
    }
}

/// Maps a file at the start of a huge page, within some room, and says where. It may be read only if the file is sealed.
#[expect(unsafe_code, reason = "measured in journal/fans.md and journal/quick-starts.md")]
fn map_aligned(file: BorrowedFd, length: usize, wants_huge_pages: bool) -> io::Result<(Mmap, usize)> {
    let room = MmapMut::map_anon(length + HUGE_PAGE)?.make_read_only()?;
    let offset = room.as_ptr().addr().wrapping_neg() % HUGE_PAGE;
    let (start, flags) =
        (room.as_ptr().wrapping_add(offset).cast_mut().cast(), libc::MAP_SHARED | libc::MAP_FIXED);
    // SAFETY: the file takes the place of a part of `room`, which nobody has read, and is unmapped with it.
    if unsafe { libc::mmap(start, length, libc::PROT_READ, flags, file.as_raw_fd(), 0) } != start {
        return Err(io::Error::last_os_error());
    }
    if wants_huge_pages {
        // SAFETY: it changes no contents. A kernel that refuses leaves the pages small.
        unsafe { libc::madvise(start, length, MADV_COLLAPSE) };
    }
    Ok((room, offset))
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
            assert_eq!(
                SharedFiles::share_in_huge_pages(files.clone()).unwrap().map_for(true).unwrap(),
                files
            );
            assert!(
                mapped.iter().all(|file| file.is_empty() || file.as_ptr().addr().is_multiple_of(ALIGNMENT))
            );
        }
    }
}
