use std::path::PathBuf;

use tidewarp::{Chain, Exit, Folder, Launcher, Models, Needs, Unattended};
use tidewarp_study::{Comparison, Demand, OwnTrips, Project, Purpose, roads_of, scale_capacities};

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// The project's TOML file: links to close, widen, change or add
    #[arg(long, value_name = "FILE")]
    project: PathBuf,
    /// All the trips that are made with the project: a table or a list of tables, as for `import --demand`
    #[arg(long, value_name = "FILE")]
    project_demand: Option<PathBuf>,
    /// The folder for the results
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    terms: super::terms::Options,
    /// The minutes in each period of both cases' skims; 0 writes none. Without this they are as the study's
    #[arg(long, value_name = "N")]
    skim_minutes: Option<u32>,
    /// For a project that is judged in a region: drives all the trips at the end, for the maps, the links' volumes and
    /// `measure`. Skims imply it, and so does a ranking as DIR
    #[arg(long)]
    maps: bool,
    /// Repeats the verdict with every link's capacity multiplied by this, such as 90% or 110%, to see how much it hangs on them
    #[arg(long, value_name = "SHARE", value_parser = factor)]
    capacities: Option<f64>,
    #[command(flatten)]
    unattended: Unattended,
    #[command(flatten)]
    launcher: Launcher,
}

pub fn compare(options: &Options, models: &Models) -> anyhow::Result<()> {
    let (mut terms, mut scenario, as_ranked) = match options.terms.ranking()? {
        Some(_) if options.capacities.is_some() || options.project_demand.is_some() => {
            return Err(
                Exit::BadInput.because("--capacities and --project-demand need a study, and not a ranking")
            );
        }
        Some((ranking, scenario)) => {
            let judged = Project::read(&options.project, &scenario).and_then(|it| ranking.how_it_judged(&it));
            (ranking.terms, scenario, Some(judged.map_err(Exit::BadInput.mark())?))
        }
        None => options.terms.terms().map(|(terms, scenario)| (terms, scenario, None))?,
    };
    let scaled = options.capacities.map(|factor| scale_capacities(&mut scenario, factor, &terms));
    scaled.transpose().map_err(Exit::BadInput.mark())?;
    let skim_period_ms =
        match (options.skim_minutes, Chain::intact_purpose_in(&Folder::at(&terms.study_folder))?) {
            (None, Purpose::Study(study)) => study.skim_period_ms,
            (minutes, _) => minutes.filter(|&minutes| minutes > 0).map(|minutes| u64::from(minutes) * 60_000),
        };
    let mut project = Project::read(&options.project, &scenario).map_err(Exit::BadInput.mark())?;
    if let Some(path) = &options.project_demand {
        let own = OwnTrips::read(path, options.terms.base_demand.as_deref(), &mut project, &terms, &scenario)
            .map_err(Exit::BadInput.mark())?;
        terms.demand = Demand::Given(vec![own.into()]);
    }
    terms.check_demand().map_err(Exit::BadInput.mark())?;
    let has_no_maps = terms.first_reach_minutes().is_some()
        && !options.maps
        && as_ranked.is_none()
        && skim_period_ms.is_none();
    let sums_trips = !has_no_maps && roads_of(&scenario)?.is_imported();
    let launcher = options.launcher.for_parts(2 * terms.first_seeds());
    let purpose = Purpose::Comparison(Box::new(Comparison {
        project,
        skim_period_ms,
        sums_trips,
        sums_speeds: sums_trips,
        has_no_maps,
        capacities: options.capacities,
        as_ranked,
        terms,
    }));
    let outputs = Needs { names: purpose.outputs(), ..Needs::default() };
    let chain = launcher.start_chain(scenario, &purpose, &options.out, outputs, models)?;
    options.unattended.see_through::<super::TrafficCommand>(chain)
}

fn factor(text: &str) -> Result<f64, &'static str> {
    let factor = super::fraction(text).filter(|factor| (0.5..=2.0).contains(factor));
    factor.ok_or("expected from 50% to 200% of the capacities, such as 90% or 1.1")
}
