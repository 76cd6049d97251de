//! Stands in for the checksums that an unfinished folder lacks, if an earlier build made it or it was copied without its
//! hidden files. Another run's part can have the right name, size and times, so the rows are computed again.

use anyhow::anyhow;
use tidewarp_model::{ModelSpec, Table};
use tidewarp_results::{Folder, Unverified, Verifier};

use crate::Models;
use crate::models::AnyModel;
use crate::progress::note;
use crate::request::Request;

/// What is known of the files that readers take.
pub enum Vetted {
    Proved,
    /// They could be the run's, and nothing can show more. This says so.
    Plausible(String),
    /// If one table was looked at, it is good for so many rows.
    Stray {
        good_rows: u64,
        flaw: String,
    },
}

impl Vetted {
    /// Refuses a stray, and gives any doubt.
    pub fn doubt(self) -> anyhow::Result<Option<String>> {
        match self {
            Self::Proved => Ok(None),
            Self::Plausible(doubt) => Ok(Some(doubt)),
            Self::Stray { flaw, .. } => Err(anyhow!(flaw)),
        }
    }
}

pub fn vet(folder: &Folder, spec: &ModelSpec, tables: &[Table], models: &Models) -> anyhow::Result<Vetted> {
    if !folder.has_unproved_files(tables)? {
        return Ok(Vetted::Proved);
    }
    if folder.has_summarys_digest(spec)? {
        return Ok(Vetted::Proved);
    }
    let (path, scenario) = (folder.path().display(), Request::load(folder)?.scenario);
    // `follow` can read a cluster's run of a model that only another program has.
    if let Ok(model) = models.build(&scenario) {
        note(format_args!("{path} has no checksums, so its rows are being computed again to check them."));
        let mut best = compute_again(folder, &*model, tables)?;
        let mut earlier_models = models.earlier_models_for(folder, spec, &scenario)?;
        // The rules that give the most of its rows are those that made it.
        while let Vetted::Stray { good_rows: most, .. } = best
            && let Some((_, earlier)) = earlier_models.next()
        {
            match compute_again(folder, &*earlier, tables)? {
                Vetted::Stray { good_rows, .. } if good_rows <= most => {}
                better => best = better,
            }
        }
        return Ok(best);
    }
    for table in tables {
        if let Some((name, good_rows)) = folder.first_misfit(spec, table)? {
            let flaw = format!("{path}/{} does not fit its place in the table; move it away", name.display());
            return Ok(Vetted::Stray { good_rows, flaw });
        }
    }
    Ok(Vetted::Plausible(format!(
        "{path} has no checksums, and this program cannot build its model, so only the program that made it can tell whether \
         another run's file is in it."
    )))
}

fn compute_again(folder: &Folder, model: &dyn AnyModel, tables: &[Table]) -> anyhow::Result<Vetted> {
    let spec = model.spec();
    let mut verifier = Verifier::of_unbroken_files(folder, &spec, tables)?;
    let mut oracle = model.start_sequential()?;
    loop {
        match verifier.step(&mut *oracle) {
            Ok(true) => {}
            Ok(false) => return Ok(Vetted::Proved),
            Err(Unverified::Unread(error)) => return Err(error.into()),
            Err(Unverified::Difference(difference)) => {
                let flaw = format!("a file is not the run's, and must be moved away: {difference}");
                return Ok(Vetted::Stray { good_rows: verifier.rows(), flaw });
            }
        }
    }
}
