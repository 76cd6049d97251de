//! A scenario's files in memory that all a machine's workers share, so that an imported network is held once.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::fd::OwnedFd;

use bytes::Bytes;
use memmap2::Mmap;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, memfd_create};

const FIXED: SealFlags = SealFlags::WRITE.union(SealFlags::SHRINK).union(SealFlags::GROW);
/// A model may read a file in place, as records of any type.
const ALIGNMENT: usize = 64;

pub(crate) struct ScenarioFiles {
    pub memory: OwnedFd,
    /// Where each file lies.
    pub ranges: Vec<Range<usize>>,
}

impl ScenarioFiles {
    pub(crate) fn share(files: &[Bytes]) -> io::Result<Self> {
        let mut memory =
            File::from(memfd_create("tidewarp-scenario", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        let (mut ranges, mut start) = (Vec::new(), 0);
        for file in files {
            memory.seek(SeekFrom::Start(start as u64))?;
            memory.write_all(file)?;
            ranges.push(start..start + file.len());
            start = (start + file.len()).next_multiple_of(ALIGNMENT);
        }
        memory.set_len(start as u64)?;
        fcntl_add_seals(&memory, FIXED)?;
        Ok(Self { memory: memory.into(), ranges })
    }

    #[expect(unsafe_code, reason = "measured in journal/bounds.md")]
    pub(crate) fn map(self) -> io::Result<Vec<Bytes>> {
        if !fcntl_get_seals(&self.memory)?.contains(FIXED) {
            return Err(io::Error::other("the scenario's memory is not sealed"));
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
            let mapped = ScenarioFiles::share(&files).unwrap().map().unwrap();
            assert_eq!(mapped, files);
            assert!(
                mapped.iter().all(|file| file.is_empty() || file.as_ptr().addr().is_multiple_of(ALIGNMENT))
            );
        }
    }
}
