use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use tidewarp::{Exit, Launcher, Models, Needs, Scenario, Unattended};
use tidewarp_study::{Demand, Measure, OwnTrips, Project, Purpose, Ranking, Terms};

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    #[command(flatten)]
    terms: super::terms::Options,
    /// The projects' TOML files
    #[arg(value_name = "PROJECT", required = true)]
    projects: Vec<PathBuf>,
    /// All the trips that are made with one project, which goes by its name or its file: a table or a list of tables, as for
    /// `import --demand`. Repeatable
    #[arg(long, value_name = "PROJECT=FILE")]
    project_demand: Vec<String>,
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
    let (mut terms, scenario, earlier, by) = match options.terms.ranking()? {
        Some(_) if !options.project_demand.is_empty() => {
            return Err(Exit::BadInput.because("--project-demand needs a study, and not a ranking"));
        }
        Some((Ranking { terms, projects, by, .. }, scenario)) => (terms, scenario, projects, by),
        None => {
            options.terms.terms().map(|(terms, scenario)| (terms, scenario, Vec::new(), Measure::Hours))?
        }
    };
    let by = if options.per_cost { Measure::HoursPerCost } else { by };
    let mut projects = read_projects(options, &scenario, earlier, by).map_err(Exit::BadInput.mark())?;
    if !options.project_demand.is_empty() {
        terms.demand =
            read_demands(options, &mut projects, &terms, &scenario).map_err(Exit::BadInput.mark())?;
    }
    terms.check_demand().map_err(Exit::BadInput.mark())?;
    let launcher = options.launcher.for_parts((1 + projects.len()) * terms.first_seeds());
    let purpose = Purpose::Ranking(Box::new(Ranking { projects, by, terms, sums_travel: true }));
    let outputs = Needs { names: purpose.outputs(), ..Needs::default() };
    let chain = launcher.start_chain(scenario, &purpose, &options.out, outputs, models)?;
    options.unattended.see_through::<super::TrafficCommand>(chain)
}

/// Names every file that is wrong, and not only the first. They follow the `projects` of an earlier ranking.
fn read_projects(
    options: &Options,
    scenario: &Scenario,
    mut projects: Vec<Project>,
    by: Measure,
) -> anyhow::Result<Vec<Project>> {
    let lacks_a_cost =
        |project: &Project| by == Measure::HoursPerCost && project.cost.is_none_or(|cost| cost <= 0.0);
    let mut files = HashMap::<_, _>::from_iter(
        projects.iter().map(|it| (it.name.clone(), "a project of the ranking".to_owned())),
    );
    let without = projects.iter().filter(|it| lacks_a_cost(it));
    let mut errors =
        Vec::from_iter(without.map(|it| format!("`{}`: --per-cost needs a `cost` over 0", it.name)));
    for (path, read) in options.projects.iter().zip(Project::read_all(&options.projects, scenario)) {
        let checked = read.and_then(|project| {
            let (file, name) = (path.display(), &project.name);
            if let Some(other) = files.insert(name.clone(), file.to_string()) {
                bail!("{file}: {other} is called `{name}` too; give each project a `name` of its own");
            }
            ensure!(
                name != "base",
                "{file}: `base` stands for the roads as they are; give the project another `name`"
            );
            ensure!(!lacks_a_cost(&project), "{file}: --per-cost needs a `cost` over 0");
            Ok(project)
        });
        checked.map_or_else(|error| errors.push(format!("{error:#}")), |project| projects.push(project));
    }
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    Ok(projects)
}

fn read_demands(
    options: &Options,
    projects: &mut [Project],
    terms: &Terms,
    scenario: &Scenario,
) -> anyhow::Result<Demand> {
    let mut files = BTreeMap::new();
    for pair in &options.project_demand {
        let (key, file) = pair.split_once('=').with_context(|| {
            format!(
                "--project-demand {pair}: say whose trips these are, as in --project-demand {}={pair}",
                options.projects[0].display()
            )
        })?;
        let by_file = || options.projects.iter().position(|path| path == Path::new(key));
        let place = projects.iter().position(|it| it.name == key).or_else(by_file);
        let place = place.with_context(|| {
            format!("--project-demand {pair}: no project has the name or the file `{key}`")
        })?;
        ensure!(
            files.insert(place, file).is_none(),
            "--project-demand gives `{key}` two tables; list them in one demand.toml"
        );
    }
    let read = |(place, file): (usize, &str)| {
        Ok(OwnTrips::read(
            file.as_ref(),
            options.terms.base_demand.as_deref(),
            &mut projects[place],
            terms,
            scenario,
        )?
        .into())
    };
    files.into_iter().map(read).collect::<anyhow::Result<_>>().map(Demand::Given)
}
