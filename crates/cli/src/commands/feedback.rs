use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewarp::{Exit, Folder, Models, note, say};
use tidewarp_study::{Feedback, FeedbackWishes};

use super::new_folder::NewFolder;
use super::validate::open_study;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// The folder of a finished study
    study: PathBuf,
    /// Writes skims for the periods of this CSV file, which has period, from and to, as in AM,06:00,09:00
    #[arg(long, value_name = "FILE")]
    periods: Option<PathBuf>,
    /// The classes of the skims, each with one of the study's, such as SOV=drivealone,HOV2=shared2 [default: all, in capitals]
    #[arg(long, value_name = "NAME=CLASS", value_delimiter = ',', value_parser = named_class, requires = "periods")]
    classes: Vec<(String, String)>,
    /// Writes each class's tolls under this one name, instead of as TOLL and its parts BTOLL and VTOLL
    #[arg(long, value_name = "NAME")]
    toll_name: Option<String>,
    /// Writes each trip's result, for the list of trips that was imported into this folder
    #[arg(long, value_name = "DIR")]
    trips: Option<PathBuf>,
    /// Gives distances in kilometres, and not in miles
    #[arg(long)]
    km: bool,
    /// A folder that is new or empty
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

pub fn feedback(options: Options, models: &Models) -> Result<()> {
    let Options { study, periods, classes, toll_name, trips, km, out } = options;
    NewFolder::at(&out)?;
    let prepare = || {
        ensure!(
            periods.is_some() || trips.is_some(),
            "there is nothing to write; give --periods, --trips or both"
        );
        let (record, last) = open_study(&study, models)?;
        let wishes = FeedbackWishes { periods, classes, toll_name, trips, in_km: km };
        Feedback::prepare(&Folder::at(&study), &record, &last, &wishes)
    };
    let mut feedback = prepare().map_err(Exit::BadInput.mark())?;
    let closing_report =
        feedback.write(&out).with_context(|| format!("{}: cannot write the results", out.display()))?;
    say(format_args!("{closing_report}"))?;
    feedback.warnings.iter().for_each(|warning| note(format_args!("warning: {warning}")));
    Ok(())
}

fn named_class(text: &str) -> Result<(String, String), &'static str> {
    let (name, class) = text.split_once('=').ok_or("expected a name and a class, such as SOV=drivealone")?;
    Ok((name.trim().into(), class.trim().into()))
}
