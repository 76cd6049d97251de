//! How the agents of a local run, which share one host, come to map the same segment.
//!
//! Each makes a file in memory and tries to leave its path in their common folder. The first succeeds, and the others
//! open its file by that path. The memory goes with the last process, however that ends.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use super::{Layout, Segment};

const PATH: &str = "path";

/// Dropping it removes the note of the path.
pub(crate) struct Rendezvous(PathBuf);

impl Rendezvous {
    /// `name` must be the same for all who meet, and never be used again.
    pub(crate) fn meet(folder: &Path, name: &str, layout: Layout) -> io::Result<(Self, Segment)> {
        let (note, draft) = (folder.join(name), folder.join(format!("{name}.{}", std::process::id())));
        let path_of = |file: &OwnedFd| format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd());
        let own = Segment::create_file(name, layout)?;
        fs::create_dir_all(&draft)?;
        fs::write(draft.join(PATH), path_of(&own))?;
        // A rename onto a folder with something in it fails, so exactly one succeeds.
        let file = match fs::rename(&draft, &note) {
            // File systems differ in which error they give for that.
            Err(_) if note.is_dir() => {
                fs::remove_dir_all(&draft)?;
                File::options().read(true).write(true).open(fs::read_to_string(note.join(PATH))?)?.into()
            }
            renamed => renamed.map(|()| own)?,
        };
        // If the first agent has given up the epoch, its descriptor may by now stand for something else.
        if fs::read_link(path_of(&file))? != Path::new(&format!("/memfd:{name} (deleted)")) {
            return Err(io::Error::other("the shared memory is gone"));
        }
        Ok((Self(note), Segment::open(layout, [file, Segment::create_waker()?])?))
    }
}

impl Drop for Rendezvous {
    fn drop(&mut self) {
        fs::remove_dir_all(&self.0).ok();
    }
}
