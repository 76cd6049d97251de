//! The `--out` of a command that works everything out first, and then writes a few files.

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use tidewarp::{Exit, Folder, note, say};

pub struct NewFolder<'a>(&'a Path);

impl<'a> NewFolder<'a> {
    /// Refuses one that holds anything.
    pub fn at(path: &'a Path) -> Result<Self> {
        match Folder::at(path).list("").map_err(Exit::BadInput.mark())?.is_empty() {
            true => Ok(Self(path)),
            false => {
                Err(Exit::BadInput.because(format!("{} is not empty; give another --out", path.display())))
            }
        }
    }

    /// No file is replaced, even one that has come meanwhile.
    pub fn fill(
        self,
        files: &[(impl AsRef<Path>, Vec<u8>)],
        closing_report: &str,
        warnings: &[String],
    ) -> Result<()> {
        let Self(path) = self;
        let written = fs::create_dir_all(path).and_then(|()| {
            files.iter().try_for_each(|(name, bytes)| fs::File::create_new(path.join(name))?.write_all(bytes))
        });
        written.with_context(|| format!("{}: cannot write the results", path.display()))?;
        say(format_args!("{closing_report}\n  report   {}", path.join(Folder::REPORT).display()))?;
        warnings.iter().for_each(|warning| note(format_args!("warning: {warning}")));
        Ok(())
    }
}
