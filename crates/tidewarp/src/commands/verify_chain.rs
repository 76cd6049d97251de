//! `verify`, for the folder of a chain of runs.

use tidewarp_chain::Command;
use tidewarp_results::{Error, Folder};
use tidewarp_run::exit::Exit;
use tidewarp_run::progress::say;
use tidewarp_run::request::Request;

use super::verify;
use crate::{Chain, Commands, Models};

pub fn verify<C: Commands>(folder: &Folder, models: &Models) -> anyhow::Result<()> {
    let has_finished = Chain::has_finished_in(folder)?;
    for name in C::chain_outputs(folder)? {
        let inner = folder.within(&name);
        if inner.place(Folder::REQUEST).exists() {
            Chain::check_results_in(folder, &name).map_err(Exit::Different.mark())?;
            say(format_args!("{}:", inner.path().display()))?;
            verify::verify(verify::Options { dir: inner.path().into() }, models)?;
            let derived = models.hooks(&Request::load(&inner)?.scenario).report_files();
            check_files(&inner, "", &[derived, &[Folder::REPORT, Folder::TIMELINE, Folder::TRACE]].concat())?;
        } else if folder.has(&name)? {
            check_files(folder, &name, &[])?;
        } else if has_finished {
            return Err(Exit::Different.because(format!("{} is missing", inner.path().display())));
        }
    }
    say(Chain::repeat(folder, models, Command { outputs: C::chain_outputs, resume: C::resume_chain })?)
}

/// A results folder in a chain's is held to the chain's record, which vouches for its inputs when nothing else is left.
pub fn check_with_its_chain(folder: &Folder) -> anyhow::Result<()> {
    let Ok(place) = folder.path().canonicalize() else { return Ok(()) };
    match place.parent().map(Folder::at).zip(place.file_name().and_then(|name| name.to_str())) {
        Some((around, name))
            if Chain::is_in(&around) && !folder.has(Folder::INDEX)? && folder.summary()?.is_none() =>
        {
            Chain::check_results_in(&around, name).map_err(Exit::Different.mark())
        }
        _ => Ok(()),
    }
}

fn check_files(folder: &Folder, name: &str, optional: &[&str]) -> anyhow::Result<()> {
    match folder.check_files(name.as_ref(), optional) {
        Err(flaw @ Error::Flawed { .. }) => Err(Exit::Different.mark()(flaw)),
        checked => Ok(checked?),
    }
}
