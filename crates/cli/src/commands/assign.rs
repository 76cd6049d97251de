use std::path::PathBuf;

use clap::Arg;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use tidewarp::{Exit, Models, Needs, RunOptions, Time, Unattended};
use tidewarp_assign::Rule;
use tidewarp_import::{AllTrips, SavedTables};
use tidewarp_study::{Counts, Lender, Project, Purpose, Study, Validation, roads_of};

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// Stops once the hours are level, and drivers could save less than this share of their time, such as 1% or 0.01, or the share has stopped falling. 0 makes every iteration
    #[arg(long, value_name = "SHARE", default_value = "1%", value_parser = share)]
    gap: f64,
    /// Stops after this many iterations in any case
    #[arg(long, value_name = "N", default_value_t = 60, value_parser = iterations())]
    iterations: u32,
    /// Starts from the routes of a finished study of the same roads, to go on from it or to try other demand
    #[arg(long, value_name = "STUDY")]
    from: Option<PathBuf>,
    /// Studies the roads as this project's TOML file leaves them
    #[arg(long, value_name = "FILE")]
    project: Option<PathBuf>,
    /// Which trips switch routes: those that would save most, or an equal share of all
    #[arg(long, default_value = "saving", value_parser = rule())]
    rule: Rule,
    /// Keeps the plans and delays of every iteration in DIR/runs, and not only those of the last
    #[arg(long)]
    keep_iterations: bool,
    #[command(flatten)]
    observed: super::validate::Files,
    /// The minutes in each period of the skims; 0 writes none
    #[arg(long, value_name = "N", default_value_t = 30)]
    skim_minutes: u32,
    #[command(flatten)]
    unattended: Unattended,
    #[command(flatten)]
    run: RunOptions,
}

pub fn assign(options: &Options, models: &Models) -> anyhow::Result<()> {
    let scenario = options.run.load_scenario()?;
    roads_of(&scenario).map_err(Exit::BadInput.mark())?;
    tidewarp_import::check_for_route_choice(&scenario).map_err(Exit::BadInput.mark())?;
    let surveys = options.observed.open().map_err(Exit::BadInput.mark())?;
    let observed = surveys.read(&scenario).map_err(Exit::BadInput.mark())?;
    observed.notes().for_each(|note| tidewarp::note(format_args!("{note}")));
    let project = options.project.as_ref().map(|path| Project::read(path, &scenario));
    let project = project.transpose().map_err(Exit::BadInput.mark())?;
    let purpose = Purpose::Study(Study {
        goal: options.gap,
        most_iterations: options.iterations as usize,
        rule: options.rule,
        keeps_iterations: options.keep_iterations,
        skim_period_ms: Some(Time::from(options.skim_minutes) * 60_000).filter(|&ms| ms > 0),
        from: options
            .from
            .as_ref()
            .map(|path| Lender::open(path, &scenario, project.as_ref()))
            .transpose()?,
        project: project.map(Box::new),
        earlier_limits: Vec::new(),
        deadline_limit: None,
        asked_iterations: None,
    });
    let all_trips = AllTrips::load(&scenario).map_err(Exit::BadInput.mark())?;
    let tables = SavedTables::beside(&scenario).map_err(Exit::BadInput.mark())?;
    let mut names = purpose.outputs();
    names.extend(Validation::FILES.into_iter().filter(|_| surveys.are_given()).map(String::from));
    let files = surveys.into_files().chain([(AllTrips::FILE, all_trips), (SavedTables::FILE, tables)]);
    let files = files.filter_map(|(name, bytes)| Some((name.into(), bytes?))).collect();
    let outputs = Needs { names, files, ..Needs::default() };
    let chain = options.run.launcher.start_chain(scenario, &purpose, &options.run.out, outputs, models)?;
    options.unattended.see_through::<super::TrafficCommand>(chain)
}

pub fn resume_arguments() -> Vec<Arg> {
    vec![
        Arg::new("iterations")
            .long("iterations")
            .value_name("N")
            .value_parser(iterations())
            .help("For a study, finished or not: goes on until it has had this many iterations in all"),
        Arg::new("gap")
            .long("gap")
            .value_name("SHARE")
            .value_parser(share)
            .help("For a study, finished or not: goes on until its gap is under this, or has stopped falling. 0 makes every iteration"),
    ]
}

fn iterations() -> impl TypedValueParser<Value = u32> {
    clap::value_parser!(u32).range(1..=999)
}

fn share(text: &str) -> Result<f64, &'static str> {
    super::share(text)
        .ok()
        .filter(|&share| share < 1.0)
        .ok_or("expected a share under 100%, such as 1% or 0.01")
}

fn rule() -> impl TypedValueParser<Value = Rule> {
    let named =
        |name: String| Rule::NAMES.into_iter().find(|(known, _)| *known == name).map(|(_, rule)| rule);
    PossibleValuesParser::new(Rule::NAMES.map(|(name, _)| name))
        .try_map(move |name| named(name).ok_or("no such rule"))
}

pub fn tell_of_counts(counts: &Counts) {
    counts.notes().iter().for_each(|note| tidewarp::note(format_args!("{note}")));
}
