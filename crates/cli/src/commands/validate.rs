use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewarp::report::Run;
use tidewarp::{Chain, Exit, Folder, Models, note, say};
use tidewarp_study::{CountsFile, JourneysFile, Purpose, StudyRecord, Surveys, Validation};

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// The folder of a finished study
    study: PathBuf,
    #[command(flatten)]
    observed: Files,
    /// A folder that is new or empty, for the tables and the page
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Files {
    /// Counts to validate against: a CSV file with link_id and count, and perhaps from, to, screenline and group; or a
    /// TOML file that names one and states its meaning
    #[arg(long, value_name = "FILE")]
    counts: Option<PathBuf>,
    /// Journey times to validate against: a CSV file with route, sequence, link_id, from, to and observed_seconds
    #[arg(long, value_name = "FILE")]
    journeys: Option<PathBuf>,
}

impl Files {
    pub fn open(&self) -> Result<Surveys> {
        Ok(Surveys {
            counts: self.counts.as_deref().map(CountsFile::open).transpose()?,
            journeys: self.journeys.as_deref().map(JourneysFile::open).transpose()?,
        })
    }
}

/// A finished study's record and its last loading, both proved whole.
pub fn open_study(study: &Path, models: &Models) -> Result<(StudyRecord, Run)> {
    let folder = Folder::at(study);
    let record = StudyRecord::of_finished(&folder)?;
    Chain::purpose_in::<Purpose>(&folder)?.check_scenario(&folder)?;
    Chain::check_results_in(&folder, "final")?;
    let last = models.open_run(&folder.within("final"))?;
    let is_whole = last.folder.summary()?.is_some_and(|summary| summary.is_complete(&last.spec));
    ensure!(is_whole, "the last loading lacks some rows; `tidewarp resume {}` mends it", study.display());
    last.folder.check_digest(&last.spec)?;
    Ok((record, last))
}

pub fn validate(Options { study, observed, out }: &Options, models: &Models) -> Result<()> {
    let find = || {
        let surveys = observed.open()?;
        ensure!(
            surveys.are_given(),
            "there is nothing to validate against; give --counts, --journeys or both"
        );
        ensure!(Folder::at(out).list("")?.is_empty(), "{} is not empty; give another --out", out.display());
        let (record, last) = open_study(study, models)?;
        let observed = surveys.read(&last.scenario)?;
        observed
            .notes()
            .filter(|line| line.starts_with("read:"))
            .for_each(|line| note(format_args!("{line}")));
        Ok((Validation::of(&observed, (&Folder::at(study), &record), &last)?, record.warnings))
    };
    let (validation, warnings) = find().map_err(Exit::BadInput.mark())?;
    let name = study.canonicalize()?.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let mut files = validation.files().chain([(Folder::REPORT, validation.page(&name, &warnings).into())]);
    let write = |(name, bytes): (&str, Vec<u8>)| fs::File::create_new(out.join(name))?.write_all(&bytes);
    let written = fs::create_dir_all(out).and_then(|()| files.try_for_each(write));
    written.with_context(|| format!("{}: cannot write the validation", out.display()))?;
    say(format_args!("{}\n  report   {}", validation.closing_report(), out.join(Folder::REPORT).display()))?;
    warnings.iter().chain(&validation.warnings).for_each(|warning| note(format_args!("warning: {warning}")));
    Ok(())
}
