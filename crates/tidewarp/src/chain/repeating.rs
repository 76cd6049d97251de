//! Making a chain's runs again with the sequential engine, for `verify`. Most of their rows are gone, so their digests
//! are compared.

use std::collections::HashMap;

use tidewarp_results::{Folder, Needs};

use super::record::{ADOPTED, Entry, Record};
use super::{Chain, ChainedRun};
use crate::commands::report::AfterRun;
use crate::exit::Exit;
use crate::options::Access;
use crate::request::{Engine, Request};
use crate::{Commands, Models};

/// By name, the recorded runs that are yet to be made again.
pub struct Expected(HashMap<String, ChainedRun>);

/// Ends a repetition once it has caught up with the record.
#[derive(Debug)]
struct CaughtUp;

impl std::fmt::Display for CaughtUp {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("every recorded run has been made again")
    }
}

impl std::error::Error for CaughtUp {}

impl Expected {
    pub fn check(&mut self, Entry { name, run, .. }: &Entry) -> anyhow::Result<()> {
        match self.0.remove(name) {
            Some(saved) if saved.digest != run.digest => Err(Exit::Different.because(format!(
                "the run {name} has the digest {}, and a sequential run gives {}",
                saved.digest, run.digest
            ))),
            Some(saved) if saved.totals != run.totals => {
                Err(Exit::Different.because(format!("the run {name} has other totals than a sequential run")))
            }
            _ if self.0.is_empty() => Err(CaughtUp.into()),
            _ => Ok(()),
        }
    }
}

impl Chain<'_> {
    /// Succeeds only if every run has come out the same. The folder is only read.
    pub(crate) fn repeat<C: Commands>(folder: &Folder, models: &Models) -> anyhow::Result<String> {
        let (record, scratch) = (Record::load(folder)?, tempfile::tempdir()?);
        let (adopted, own): (Vec<_>, Vec<_>) =
            record.runs.iter().partition(|it| it.name.starts_with(ADOPTED));
        if own.is_empty() {
            anyhow::bail!("it is NOT verified: none of its own runs has finished yet");
        }
        let request = Request { engine: Engine::Sequential, ..Self::request_of(folder)? };
        let (access, report) = (Access::default(), AfterRun { no_report: true });
        let mut chain = Chain::create(
            scratch.path(),
            Needs::default(),
            (request, false),
            record.purpose,
            access,
            report,
            models,
        )?;
        adopted.iter().try_for_each(|entry| chain.adopt(folder, &entry.run.id))?;
        let is_this_builds = own.iter().all(|entry| entry.maker.as_ref() == Some(&chain.maker));
        chain.expected = Some(Expected(own.iter().map(|it| (it.name.clone(), it.run.clone())).collect()));
        let difference = match C::resume_chain(chain) {
            Err(error) if error.is::<CaughtUp>() => {
                let so_far = if record.has_finished { "" } else { " so far" };
                return Ok(format!(
                    "All {} runs{so_far} have the digests and totals of sequential runs.",
                    own.len()
                ));
            }
            Err(error) if Exit::of(&error) != Some(Exit::Different) => return Err(error),
            Err(difference) => difference,
            Ok(()) => {
                Exit::Different.because("the record has runs that a sequential repetition does not make")
            }
        };
        if is_this_builds {
            return Err(difference);
        }
        anyhow::bail!(
            "its runs are NOT verified: another build made them, which may have gone about it otherwise. \
             Here {difference}. That build's `verify` can check them"
        )
    }
}
