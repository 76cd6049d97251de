use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tidewarp::{Chain, Exit, Folder, Models};
use tidewarp_report::measures::{Case, Seeds, Wishes};
use tidewarp_study::{ComparisonRecord, Purpose, StudyRecord};

use super::new_folder::NewFolder;

const ONE_DRAW: &str = "These are the last loadings under the comparison's first seed, so a small change may be chance. \
                        The comparison's own report has the verdict, with its interval.";

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// The folder of a finished run, study or comparison
    dir: PathBuf,
    /// A folder that is new or empty, for the tables, the map layer and the page
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Gives the changes from this other run or study. A comparison is set against its own base
    #[arg(long, value_name = "DIR")]
    against: Option<PathBuf>,
    #[command(flatten)]
    wishes: Wishes,
}

pub fn measure(Options { dir, out, against, wishes }: &Options, models: &Models) -> Result<()> {
    let out = NewFolder::at(out)?;
    let find = || {
        let mut warnings = Vec::new();
        let mut cases = cases_in(dir, models, &mut warnings)?;
        cases.extend(
            against
                .as_deref()
                .map(|dir| cases_in(dir, models, &mut warnings))
                .transpose()?
                .into_iter()
                .flatten(),
        );
        ensure!(
            cases.len() <= 2,
            "a comparison has two cases; name its `project` or `base` folder, or leave --against out"
        );
        let name = dir.canonicalize()?.file_name().unwrap_or_default().to_string_lossy().into_owned();
        tidewarp_report::measures::measure(&name, &cases[0], cases.get(1), wishes, warnings)
    };
    let measures = find().map_err(Exit::BadInput.mark())?;
    out.fill(&measures.files, &measures.closing_report, &measures.warnings)
}

/// A comparison's project, and then its base; or else the one that the folder has.
fn cases_in(dir: &Path, models: &Models, warnings: &mut Vec<String>) -> Result<Vec<Case>> {
    let (folder, mut said) = (Folder::at(dir), Vec::new());
    let loadings = match folder
        .place(Folder::CHAIN)
        .exists()
        .then(|| Chain::purpose_in(&folder))
        .transpose()?
    {
        None => vec![(folder.clone(), folder, None)],
        Some(Purpose::Study(_)) => {
            said = StudyRecord::of_finished(&folder)?.warnings;
            vec![(folder.within("final"), folder, None)]
        }
        Some(Purpose::Comparison(comparison)) if comparison.has_no_maps => {
            bail!("{} drove only a region's trips; to measure all, compare again with --maps", dir.display())
        }
        Some(Purpose::Comparison(_)) => {
            said = ComparisonRecord::of_finished(&folder)?.warnings;
            let case =
                |name| anyhow::Ok((folder.within(name), folder.within(name), Seeds::read(&folder, name)?));
            let (project, base) = (case("project")?, case("base")?);
            said.extend(base.2.is_none().then(|| ONE_DRAW.into()));
            vec![project, base]
        }
        Some(_) => bail!("{} holds no run, study or comparison", dir.display()),
    };
    let case = |(results, skims_in, seeds): (Folder, Folder, _)| {
        let (run, path) = (models.open_run(&results)?, results.path().display());
        let summary = results.summary()?.filter(|summary| summary.is_complete(&run.spec));
        said.extend(summary.with_context(|| format!("the run in {path} has not finished"))?.warnings);
        results.check_digest(&run.spec)?;
        Ok(Case { run, skims_in, seeds })
    };
    let cases = loadings.into_iter().map(case).collect();
    for warning in said {
        warnings.extend((!warnings.contains(&warning)).then_some(warning));
    }
    cases
}
