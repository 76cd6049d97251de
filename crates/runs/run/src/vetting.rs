//! Stands in for the checksums that an unfinished folder lacks, if an earlier build made it or it has lost its
//! index. Another run's part can have the right name, size and times, so the rows are computed again. So they
//! are for any run that has no fingerprint of its scenario.

use anyhow::anyhow;
use tidewarp_checkpoint::Manifest;
use tidewarp_model::{ModelSpec, Scenario, Table};
use tidewarp_results::{Folder, Unverified, Verifier};
use tidewarp_rows::{RowDigest, read_words};

use crate::ModelSet;
use crate::distributed::LocalCheckpoints;
use crate::models::AnyModel;
use crate::progress::note;
use crate::request::{Request, another_scenario, is_noted_in};
use crate::sequential::gives_rows_of;

/// What is known of the files that readers take.
pub enum Vetted {
    Proved,
    /// If one table was looked at, it is good for so many rows.
    Stray {
        good_rows: u64,
        flaw: String,
    },
}

impl Vetted {
    pub fn refuse_stray(self) -> anyhow::Result<()> {
        match self {
            Self::Proved => Ok(()),
            Self::Stray { flaw, .. } => Err(anyhow!(flaw)),
        }
    }
}

#[derive(Clone, Copy)]
enum Subject<'a> {
    /// Every file of these that readers take.
    Tables(&'a [Table]),
    /// A damaged file shows nothing of that, and `resume` mends it.
    Scenario,
}

pub fn vet(folder: &Folder, spec: &ModelSpec, tables: &[Table], models: &ModelSet) -> anyhow::Result<Vetted> {
    if has_proof(folder, spec, tables)? {
        return Ok(Vetted::Proved);
    }
    let (path, scenario) = (folder.path().display(), Request::load(folder)?.scenario);
    // `follow` can read a cluster's run of a model that only another program has.
    if let Ok(model) = models.build(&scenario) {
        models.check_inputs(folder, &scenario)?;
        note(format_args!("{path} has no checksums, so its rows are being computed again to check them."));
        return by_the_best_rules(folder, spec, Subject::Tables(tables), (&scenario, &*model), models);
    }
    vet_without_model(folder, &Vec::from_iter(tables.iter().map(|table| &*table.name)))
}

/// Only the checkpoints that a local run keeps in its folder can then prove a file that has no checksum.
pub fn vet_without_model(folder: &Folder, tables: &[&str]) -> anyhow::Result<Vetted> {
    let manifests = LocalCheckpoints::of(folder)?.manifests;
    for &table in tables {
        let mut good_rows = 0;
        for (index, name) in folder.unbroken_files(table)?.iter().enumerate() {
            let bytes = bytes::Bytes::from(folder.read(name)?.unwrap_or_default());
            let rows_listed_by = |manifest: &Manifest| {
                let (number, table) =
                    manifest.spec.tables.iter().enumerate().find(|(_, it)| it.name == table)?;
                let digest = RowDigest::of_rows(table.width(), &read_words(table, bytes.clone()).ok()?);
                (manifest.parts_and_tail(number).nth(index)?.digest == digest).then_some(digest.rows)
            };
            let Some(rows) = manifests.iter().find_map(rows_listed_by) else {
                let flaw = format!(
                    "nothing shows that {} is the run's, since it has no checksum, and only the program that made it has the \
                     model. That program's `follow` checks and prints the rows, and its `resume` makes them readable here",
                    folder.path().join(name).display()
                );
                return Ok(Vetted::Stray { good_rows, flaw });
            };
            good_rows += rows;
        }
    }
    Ok(Vetted::Proved)
}

/// [`vet`] for all of a run, whose scenario is to be used too.
pub fn vet_with_scenario(folder: &Folder, spec: &ModelSpec, models: &ModelSet) -> anyhow::Result<Vetted> {
    if !has_proof(folder, spec, &spec.tables)? {
        return vet(folder, spec, &spec.tables, models);
    }
    check_scenario(folder, models).map(|()| Vetted::Proved)
}

/// Refuses a run whose request has another scenario than the one that gives its rows.
pub fn check_scenario(folder: &Folder, models: &ModelSet) -> anyhow::Result<()> {
    let scenario = Request::load(folder)?.scenario;
    if is_noted_in(folder, &scenario)? {
        return Ok(());
    }
    // Only the program that has the model can tell, and no other can make anything of the scenario.
    let Ok(model) = models.build(&scenario) else { return Ok(()) };
    models.check_inputs(folder, &scenario)?;
    let (path, spec) = (folder.path().display(), model.spec());
    note(format_args!("{path} has no fingerprint of its scenario, so its rows are being computed again."));
    let is_own = match folder.summary_of_all_rows()?.filter(|summary| !summary.rows.is_empty()) {
        Some(summary) => {
            gives_rows_of(&summary, &*model)
                || models.earlier_models(&scenario).any(|(_, earlier)| gives_rows_of(&summary, &*earlier))
        }
        None => {
            let vetted = by_the_best_rules(folder, &spec, Subject::Scenario, (&scenario, &*model), models)?;
            vetted.refuse_stray().inspect_err(|flaw| note(format_args!("warning: {flaw}"))).is_ok()
        }
    };
    if is_own { Ok(()) } else { Err(another_scenario(folder, Folder::REQUEST)) }
}

/// Refuses a folder whose rows this build would not give again, whatever proof they have.
pub fn check_rows_recur(
    folder: &Folder,
    scenario: &Scenario,
    model: &dyn AnyModel,
    models: &ModelSet,
) -> anyhow::Result<()> {
    let spec = model.spec();
    by_the_best_rules(folder, &spec, Subject::Scenario, (scenario, model), models)?.refuse_stray()
}

/// Whether checksums or the summary's digest show that the files are the run's.
pub fn has_proof(folder: &Folder, spec: &ModelSpec, tables: &[Table]) -> anyhow::Result<bool> {
    Ok(!folder.has_unproved_files(tables)? || folder.has_summarys_digest(spec)?)
}

/// The rules that give the most of its rows are those that made it.
fn by_the_best_rules(
    folder: &Folder,
    spec: &ModelSpec,
    subject: Subject,
    (scenario, model): (&Scenario, &dyn AnyModel),
    models: &ModelSet,
) -> anyhow::Result<Vetted> {
    let mut best = compute_again(folder, model, subject)?;
    let mut earlier_models = models.earlier_models_for(folder, spec, scenario)?;
    while let Vetted::Stray { good_rows: most, .. } = best
        && let Some((_, earlier)) = earlier_models.next()
    {
        match compute_again(folder, &*earlier, subject)? {
            Vetted::Stray { good_rows, .. } if good_rows <= most => {}
            better => best = better,
        }
    }
    Ok(best)
}

fn compute_again(folder: &Folder, model: &dyn AnyModel, subject: Subject) -> anyhow::Result<Vetted> {
    let spec = model.spec();
    let mut verifier = match subject {
        Subject::Tables(tables) => Verifier::of_unbroken_files(folder, &spec, tables)?,
        Subject::Scenario => Verifier::of_unbroken_files(folder, &spec, &spec.tables)?.short_of_damage(),
    };
    let mut oracle = model.start_sequential()?;
    loop {
        match verifier.step(&mut *oracle) {
            Ok(true) => {}
            Ok(false) => return Ok(Vetted::Proved),
            Err(Unverified::Unread(error)) => return Err(error.into()),
            Err(Unverified::Difference(difference)) => {
                let flaw = format!(
                    "a file is not the run's, and must be moved away, unless it is {} that is another's: {difference}",
                    Folder::REQUEST
                );
                return Ok(Vetted::Stray { good_rows: verifier.rows(), flaw });
            }
        }
    }
}
