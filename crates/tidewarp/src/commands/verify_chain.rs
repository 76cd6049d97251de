//! `verify`, for the folder of a chain of runs.

use std::path::Path;

use tidewarp_results::{Error, Folder};

use super::verify;
use crate::exit::Exit;
use crate::progress::say;
use crate::{Chain, Commands, Models};

pub fn verify<C: Commands>(folder: &Folder, models: &Models) -> anyhow::Result<()> {
    let has_finished = Chain::has_finished_in(folder)?;
    for name in C::chain_outputs(folder)? {
        let inner = folder.within(&name);
        if inner.place(Folder::REQUEST).exists() {
            Chain::check_results_in(folder, &name).map_err(Exit::Different.mark())?;
            say(format_args!("{}:", inner.path().display()))?;
            verify::verify(verify::Options { dir: inner.path().into() }, models)?;
            check_files(&inner, "".as_ref())?;
        } else if folder.has(&name)? {
            check_files(folder, name.as_ref())?;
        } else if has_finished {
            return Err(Exit::Different.because(format!("{} is missing", inner.path().display())));
        }
    }
    say(Chain::repeat::<C>(folder, models)?)
}

/// Holds a file, or all in a folder, to the checksums that were noted as they were written.
fn check_files(folder: &Folder, name: &Path) -> anyhow::Result<()> {
    if folder.place(name).symlink_metadata().is_ok_and(|found| found.is_dir()) {
        return folder.list(name)?.iter().try_for_each(|name| check_files(folder, name));
    }
    match folder.read(name)?.map(|bytes| folder.check_as_written(name, &bytes)).transpose() {
        Err(flaw @ Error::Flawed { .. }) => Err(Exit::Different.mark()(flaw)),
        checked => Ok(checked.map(drop)?),
    }
}
