use std::path::PathBuf;

use tidewarp::{Chain, Exit, Folder, Launcher, Models, Needs, Unattended};
use tidewarp_study::{Calibration, Counts, CountsFile, Purpose, StudyRecord};

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// The folder of a finished study
    dir: PathBuf,
    /// A CSV file with link_id and count, and perhaps from, to, direction, class, screenline, weight and held_out;
    /// or a TOML file that names one and states its meaning
    #[arg(long, value_name = "FILE")]
    counts: PathBuf,
    /// The folder for the adjusted scenario and its report
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The most by which the trips between two zones may rise or fall
    #[arg(long, value_name = "SHARE", default_value = "50%", value_parser = some_share)]
    max_change: f64,
    /// The share of the counted roads that is not fitted, to show whether the result holds elsewhere
    #[arg(long, value_name = "SHARE", default_value = "20%", value_parser = super::share)]
    holdout: f64,
    /// The most times that the demand is adjusted and finds its routes again. It stops once that gains little
    #[arg(long, value_name = "N", default_value_t = 6, value_parser = clap::value_parser!(u32).range(1..=99))]
    rounds: u32,
    #[command(flatten)]
    unattended: Unattended,
    #[command(flatten)]
    launcher: Launcher,
}

pub fn calibrate(options: &Options, models: &Models) -> anyhow::Result<()> {
    let folder = Folder::at(std::path::absolute(&options.dir)?);
    let study = StudyRecord::of_base(&folder).map_err(Exit::BadInput.mark())?;
    let (scenario, purpose) =
        (StudyRecord::scenario_for_sequel(&folder)?, Chain::intact_purpose_in::<Purpose>(&folder)?);
    purpose.check_scenario(&folder)?;
    let Purpose::Study(asked) = purpose else {
        return Err(Exit::BadInput.because("the folder holds no study"));
    };
    let file = CountsFile::open(&options.counts);
    let counts = file.and_then(|file| Counts::for_calibration(&file, &scenario, options.holdout));
    let calibration = Calibration {
        counts: counts.inspect(super::assign::tell_of_counts).map_err(Exit::BadInput.mark())?,
        most_change: options.max_change,
        most_rounds: options.rounds,
        studies_again: !asked.would_recur(&folder, &study)?,
        asked: asked.as_asked(),
        study_folder: folder.path().into(),
        study,
    };
    let purpose = Purpose::Calibration(Box::new(calibration));
    let outputs = Needs { names: purpose.outputs(), ..Needs::default() };
    let chain = options.launcher.start_chain(scenario, &purpose, &options.out, outputs, models)?;
    options.unattended.see_through::<super::TrafficCommand>(chain)
}

fn some_share(text: &str) -> Result<f64, &'static str> {
    Some(super::share(text)?).filter(|&share| share > 0.0).ok_or("expected a share over 0")
}
