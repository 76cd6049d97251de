use std::path::PathBuf;

use tidewarp::{Chain, Exit, Folder, Launcher, Models, Needs};
use tidewarp_import::AllTrips;
use tidewarp_study::{Comparison, Project, Purpose, StudyRecord};

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// The folder of a finished study
    dir: PathBuf,
    /// The project's TOML file: links to close, widen, change or add
    #[arg(long, value_name = "FILE")]
    project: PathBuf,
    /// The folder for the results
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// How many times the comparison is made, with other draws. More give a narrower interval
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = clap::value_parser!(u32).range(2..=1000))]
    seeds: u32,
    /// Further iterations of both the base and the project, under each seed. The later half are averaged. Without
    /// this there are 10, 20, 40 or 80, as the routes and the effect need to settle
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=999))]
    iterations: Option<u32>,
    /// For the study of a sample: makes a quick estimate on the sample alone, and no verdict on all the trips
    #[arg(long)]
    sample_only: bool,
    /// Keeps the plans and delays of every iteration in DIR/runs
    #[arg(long)]
    keep_iterations: bool,
    /// The minutes in each period of both cases' skims; 0 writes none. Without this they are as the study's
    #[arg(long, value_name = "N")]
    skim_minutes: Option<u32>,
    #[command(flatten)]
    launcher: Launcher,
}

pub fn compare(options: &Options, models: &Models) -> anyhow::Result<()> {
    let folder = Folder::at(std::path::absolute(&options.dir)?);
    let study = StudyRecord::of_base(&folder).map_err(Exit::BadInput.mark())?;
    let scenario = Chain::scenario_in(&folder)?;
    // A record that names a place outside the study is refused before anything is written.
    let asked = Chain::purpose_in::<Purpose>(&folder)?;
    asked.check_scenario(&folder)?;
    let skim_period_ms = match (options.skim_minutes, asked) {
        (None, Purpose::Study(study)) => study.skim_period_ms,
        (minutes, _) => minutes.filter(|&minutes| minutes > 0).map(|minutes| u64::from(minutes) * 60_000),
    };
    let all_trips = match options.sample_only {
        true => None,
        false => AllTrips::of(&scenario, folder.read(AllTrips::FILE)?.map(Into::into))
            .map_err(Exit::BadInput.mark())?,
    };
    let (scenario, has_clones) = all_trips.map_or((scenario, false), |all| (all.scenario, all.are_clones));
    let purpose = Purpose::Comparison(Box::new(Comparison {
        project: Project::read(&options.project, &scenario).map_err(Exit::BadInput.mark())?,
        seeds: options.seeds,
        iterations: options.iterations.map(|count| count as usize),
        keeps_iterations: options.keep_iterations,
        skim_period_ms,
        has_clones,
        study_folder: folder.path().into(),
        study,
    }));
    let outputs = Needs { names: purpose.outputs(), ..Needs::default() };
    purpose.carry_out(options.launcher.start_chain(scenario, &purpose, &options.out, outputs, models)?)
}
