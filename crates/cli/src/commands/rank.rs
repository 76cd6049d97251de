use std::collections::HashMap;
use std::path::PathBuf;

use anyhow::{bail, ensure};
use tidewarp::{Exit, Launcher, Models, Needs, Scenario, Unattended};
use tidewarp_study::{Measure, Project, Purpose, Ranking};

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    #[command(flatten)]
    terms: super::terms::Options,
    /// The projects' TOML files
    #[arg(value_name = "PROJECT", required = true)]
    projects: Vec<PathBuf>,
    /// The folder for the results
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Ranks by the hours saved for a unit of each project's `cost`, and not by the hours alone
    #[arg(long)]
    per_cost: bool,
    #[command(flatten)]
    unattended: Unattended,
    #[command(flatten)]
    launcher: Launcher,
}

pub fn rank(options: &Options, models: &Models) -> anyhow::Result<()> {
    let (terms, scenario) = options.terms.terms()?;
    let projects = read_projects(options, &scenario).map_err(Exit::BadInput.mark())?;
    let by = if options.per_cost { Measure::HoursPerCost } else { Measure::Hours };
    let launcher = options.launcher.for_parts((1 + projects.len()) * terms.first_seeds());
    let purpose = Purpose::Ranking(Box::new(Ranking { projects, by, terms, sums_travel: true }));
    let outputs = Needs { names: purpose.outputs(), ..Needs::default() };
    let chain = launcher.start_chain(scenario, &purpose, &options.out, outputs, models)?;
    options.unattended.see_through::<super::TrafficCommand>(chain)
}

/// Names every file that is wrong, and not only the first.
fn read_projects(options: &Options, scenario: &Scenario) -> anyhow::Result<Vec<Project>> {
    let (mut files, mut projects, mut errors) = (HashMap::new(), Vec::new(), Vec::new());
    for path in &options.projects {
        let checked = Project::read(path, scenario).and_then(|project| {
            let (file, name) = (path.display(), &project.name);
            if let Some(other) = files.insert(name.clone(), path.display()) {
                bail!("{file}: {other} is called `{name}` too; give each project a `name` of its own");
            }
            ensure!(
                name != "base",
                "{file}: `base` stands for the roads as they are; give the project another `name`"
            );
            ensure!(
                !options.per_cost || project.cost > Some(0.0),
                "{file}: --per-cost needs a `cost` over 0"
            );
            Ok(project)
        });
        checked.map_or_else(|error| errors.push(format!("{error:#}")), |project| projects.push(project));
    }
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    Ok(projects)
}
