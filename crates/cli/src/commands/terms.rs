//! What `compare` and `rank` share.

use std::path::PathBuf;

use tidewarp::{Chain, Exit, Folder, Scenario};
use tidewarp_assign::Elasticity;
use tidewarp_import::{AllTrips, Provenance};
use tidewarp_study::{Demand, Purpose, Ranking, StudyRecord, Terms};

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// The folder of a finished study. Or that of a finished ranking, whose terms stand and whose iterations are not repeated
    dir: PathBuf,
    /// How many times the comparison is made, with other draws. Without this there are 5, doubled while the noise is large
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(2..=1000))]
    seeds: Option<u32>,
    /// The number of the first seed. One that follows another comparison's last gives an independent answer
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    first_seed: u32,
    /// Further iterations of both the base and a project, under each seed. The later half are averaged. Without
    /// this there are 20, doubled while the routes or the effect are still moving
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=999))]
    iterations: Option<u32>,
    /// Iterates only the trips that come within so many minutes' drive of a project, or that it could attract. The reach
    /// is doubled while that moves the effect. 0 is all the trips [default: 16 if they drive over 20 million links, and otherwise 0]
    #[arg(long, value_name = "MINUTES", value_parser = clap::value_parser!(u32).range(0..=1440))]
    region: Option<u32>,
    /// Nothing is doubled that would bring a project's work to more than N iterations of the whole network, counted in links
    /// driven [default: 70 billion links, and four times the first seeds and iterations]
    #[arg(long, value_name = "N")]
    budget: Option<u32>,
    /// For the study of a sample: makes a quick estimate on the sample alone, and no verdict on all the trips
    #[arg(long)]
    sample_only: bool,
    /// The trips that are made with no project, in the form of --project-demand. The study's trips change by the difference
    /// between the two. A calibrated study needs it [default: the table that was imported]
    #[arg(long, value_name = "FILE", requires = "project_demand")]
    pub base_demand: Option<PathBuf>,
    /// Lets the trips between two places follow their cost to this power, such as -0.3, so that a faster road draws new traffic.
    /// Without this, demand is fixed
    #[arg(long, value_name = "POWER", allow_negative_numbers = true, value_parser = elasticity, conflicts_with = "project_demand")]
    elasticity: Option<f64>,
    /// The trips that leave within each period of so many minutes, counted from midnight, respond together to their mean cost
    #[arg(long, value_name = "N", default_value_t = 60, requires = "elasticity", value_parser = clap::value_parser!(u64).range(5..=1440))]
    elastic_minutes: u64,
    /// Keeps the plans and delays of every iteration in DIR/runs
    #[arg(long)]
    keep_iterations: bool,
    /// Drives each iteration that is averaged once more, and keeps its links' volumes and times in DIR/runs
    #[arg(long, requires = "iterations")]
    count_iterations: bool,
}

impl Options {
    /// The ranking that is to be followed, with its scenario, if the folder holds one.
    pub fn ranking(&self) -> anyhow::Result<Option<(Ranking, Scenario)>> {
        let folder = Folder::at(std::path::absolute(&self.dir)?);
        let Some(ranking) = Ranking::to_follow(&folder).map_err(Exit::BadInput.mark())? else {
            return Ok(None);
        };
        // No `..`, so that a new option cannot be passed over here. `--elastic-minutes` requires another.
        let Self {
            dir: _,
            seeds,
            first_seed,
            iterations,
            region,
            budget,
            sample_only,
            base_demand,
            elasticity,
            elastic_minutes: _,
            keep_iterations,
            count_iterations,
        } = self;
        let given = [
            ("seeds", seeds.is_some()),
            ("first-seed", *first_seed != 1),
            ("iterations", iterations.is_some()),
            ("region", region.is_some()),
            ("budget", budget.is_some()),
            ("base-demand", base_demand.is_some()),
            ("elasticity", elasticity.is_some()),
            ("sample-only", *sample_only),
            ("keep-iterations", *keep_iterations),
            ("count-iterations", *count_iterations),
        ];
        if let Some((option, _)) = given.iter().find(|(_, is_given)| *is_given) {
            return Err(Exit::BadInput.because(format!(
                "--{option}: {} holds a ranking, whose own terms stand; give its study to judge by others",
                self.dir.display()
            )));
        }
        Ok(Some((ranking, Chain::scenario_in(&folder)?)))
    }

    /// Gives the scenario that the projects are judged on, too.
    pub fn terms(&self) -> anyhow::Result<(Terms, Scenario)> {
        let folder = Folder::at(std::path::absolute(&self.dir)?);
        let study = StudyRecord::of_base(&folder).map_err(Exit::BadInput.mark())?;
        let scenario = StudyRecord::scenario_for_sequel(&folder)?;
        // A record that names a place outside the study is refused before anything is written.
        Chain::purpose_in::<Purpose>(&folder)?.check_scenario(&folder)?;
        let all_trips = match self.sample_only {
            true => None,
            false => AllTrips::of(&scenario, folder.read(AllTrips::FILE)?.map(Into::into))
                .map_err(Exit::BadInput.mark())?,
        };
        let is_thinned = all_trips.as_ref().is_some_and(|all| all.is_thinned);
        let (scenario, has_clones) =
            all_trips.map_or((scenario, false), |all| (all.scenario, all.are_clones));
        let terms = Terms {
            seeds: self.seeds,
            iterations: self.iterations.map(|count| count as usize),
            skipped_seeds: self.first_seed - 1,
            budget: self.budget.map(f64::from),
            region_minutes: self.region,
            keeps_iterations: self.keep_iterations,
            counts_iterations: self.count_iterations,
            has_clones,
            is_thinned,
            copies: Some(Provenance::of(&scenario)?.copies).filter(|&copies| copies > 1.0),
            demand: self.elasticity.filter(|&power| power < 0.0).map_or(Demand::Fixed, |power| {
                Demand::Elastic(Elasticity { power, period_ms: 60_000 * self.elastic_minutes })
            }),
            study_folder: folder.path().into(),
            follows_a_ranking: false,
            study,
        };
        Ok((terms, scenario))
    }
}

fn elasticity(text: &str) -> Result<f64, &'static str> {
    let power = text.parse().ok().filter(|power| (-3.0..=0.0).contains(power));
    power.ok_or("expected a number from -3 to 0, such as -0.3: trips fall as their cost rises")
}
