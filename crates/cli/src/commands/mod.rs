//! The subcommands that only road traffic has. Each has a file of its own.

mod appraise;
mod assign;
mod calibrate;
mod compare;
mod day;
mod example;
mod feedback;
mod import;
mod measure;
mod new_folder;
mod rank;
mod terms;
mod validate;

use std::path::PathBuf;

use tidewarp::{Chain, ChainStatus, Commands, Folder, Models, RunOptions};
use tidewarp_study::Purpose;

#[derive(clap::Subcommand)]
pub enum TrafficCommand {
    /// Writes a small town, with counts and a project, to try the other commands on
    Example(example::Options),
    /// Turns a real network and its demand, in GMNS, MATSim, TNTP or OpenStreetMap files, into a scenario
    Import(Box<import::Options>),
    /// Lets drivers choose their routes, until hardly any could arrive sooner by another
    Assign(Box<assign::Options>),
    /// Sets a study against counts and observed journey times, and says which of the usual criteria it meets
    Validate(validate::Options),
    /// Adjusts a study's demand to traffic counts, and reports the fit before and after
    Calibrate(Box<calibrate::Options>),
    /// Shows what a road project changes, against a study that `assign` made
    Compare(Box<compare::Options>),
    /// Judges many projects against one study, and puts them in order
    Rank(Box<rank::Options>),
    /// Sets benefits against costs over the years, from finished rankings or comparisons and your own values
    Appraise(appraise::Options),
    /// Sums distance, hours, emissions and access by class, zone and district, and finds the links that cause queues
    Measure(measure::Options),
    /// Gives a demand model, such as ActivitySim, a study's skims by period and class, and each trip's result
    Feedback(feedback::Options),
}

impl Commands for TrafficCommand {
    fn carry_out(self, models: &Models) -> anyhow::Result<()> {
        match self {
            Self::Example(options) => example::example(&options),
            Self::Import(options) => import::import(&options),
            Self::Assign(options) => assign::assign(&options, models),
            Self::Validate(options) => validate::validate(&options, models),
            Self::Calibrate(options) => calibrate::calibrate(&options, models),
            Self::Measure(options) => measure::measure(&options, models),
            Self::Feedback(options) => feedback::feedback(options, models),
            Self::Compare(options) => compare::compare(&options, models),
            Self::Appraise(options) => appraise::appraise(&options),
            Self::Rank(options) => rank::rank(&options, models),
        }
    }

    fn run_arguments() -> Vec<clap::Arg> {
        day::arguments()
    }

    fn run(options: &RunOptions, own: &clap::ArgMatches, models: &Models) -> Option<anyhow::Result<()>> {
        day::run(options, own, models)
    }

    fn resume_arguments() -> Vec<clap::Arg> {
        assign::resume_arguments()
    }

    fn amend_chain(chain: &mut Chain, own: &clap::ArgMatches) -> anyhow::Result<()> {
        let iterations = own.get_one::<u32>("iterations").map(|&count| count as usize);
        Purpose::extend(chain, iterations, own.get_one("gap").copied())
    }

    fn resume_chain(chain: Chain) -> anyhow::Result<()> {
        chain.purpose::<Purpose>()?.carry_out(chain)
    }

    fn chain_outputs(folder: &Folder) -> anyhow::Result<Vec<String>> {
        Chain::purpose_in::<Purpose>(folder)?.outputs_in(folder)
    }

    fn chain_status(folder: &Folder) -> anyhow::Result<ChainStatus> {
        Chain::purpose_in::<Purpose>(folder)?.status(folder)
    }

    fn report_chain(folder: &Folder, models: &Models) -> anyhow::Result<PathBuf> {
        Chain::purpose_in::<Purpose>(folder)?.report(folder, models)
    }
}

fn fraction(text: &str) -> Option<f64> {
    let (number, whole) = text.strip_suffix('%').map_or((text, 1.0), |percent| (percent, 100.0));
    number.trim().parse::<f64>().ok().map(|number| number / whole)
}

fn share(text: &str) -> Result<f64, &'static str> {
    fraction(text)
        .filter(|share| (0.0..=1.0).contains(share))
        .ok_or("expected a share of up to 100%, such as 30% or 0.3")
}
