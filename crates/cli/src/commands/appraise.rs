use std::path::PathBuf;

use anyhow::Result;
use tidewarp::Exit;

use super::new_folder::NewFolder;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// The appraisal's TOML file, with runs.csv, values.csv and costs.csv beside it. `tidewarp example` writes such files
    file: PathBuf,
    /// A folder that is new or empty, for the tables and the pages
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

pub fn appraise(Options { file, out }: &Options) -> Result<()> {
    let out = NewFolder::at(out)?;
    let appraisal = tidewarp_appraisal::appraise(file).map_err(Exit::BadInput.mark())?;
    out.fill(&appraisal.files, &appraisal.closing_report, &appraisal.warnings)
}
