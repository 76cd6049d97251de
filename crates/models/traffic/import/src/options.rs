//! The arguments of `tidewarp import`.

use std::path::PathBuf;

use clap::{Parser, ValueEnum};
use tidewarp_model::parse_clock;

use crate::demand::Period;
use crate::units::{LATEST, LengthUnit, SpeedUnit};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Format {
    /// node.csv, link.csv and an origin-destination table
    Gmns,
    /// A network and plans, in XML
    Matsim,
    /// *_net.tntp and *_trips.tntp
    Tntp,
}

/// The column of node.csv that the zones of a GMNS demand table refer to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum ZoneColumn {
    NodeId,
    ZoneId,
}

#[derive(Clone, Debug, Parser)]
pub struct Options {
    pub format: Format,
    /// The folder that holds the files, which may be gzipped
    pub path: PathBuf,
    /// Where to write scenario.toml and what it needs
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// The file of links, if the folder has several or it has an unusual name
    #[arg(long, value_name = "FILE")]
    pub network: Option<PathBuf>,
    /// The file of plans, or the origin-destination table
    #[arg(long, value_name = "FILE", visible_alias = "plans")]
    pub demand: Option<PathBuf>,
    /// When the trips of an origin-destination table leave
    #[arg(long, value_name = "FROM-TO", default_value = "07:00-08:00", value_parser = period)]
    pub period: Period,
    /// Multiplies an origin-destination table
    #[arg(long, value_name = "FACTOR", default_value = "1", value_parser = positive)]
    pub demand_scale: f64,
    /// The share of all travellers that is simulated; capacities shrink to match. Plans are taken to be
    /// this sample already, and a table is thinned to it
    #[arg(long, value_name = "SHARE", value_parser = share)]
    pub sample: Option<f64>,
    /// Rounds of routing. After the first, some trips avoid the congestion of the round before
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub rounds: u32,
    /// Leaves a link out, so that trips are routed around it. Repeatable
    #[arg(long, value_name = "ID")]
    pub without_link: Vec<String>,
    /// The unit of link lengths in GMNS and TNTP files, instead of what they say or imply
    #[arg(long, value_name = "UNIT")]
    pub length_unit: Option<LengthUnit>,
    /// The unit of speeds in GMNS files
    #[arg(long, value_name = "UNIT")]
    pub speed_unit: Option<SpeedUnit>,
    /// Seconds in one unit of a TNTP file's free-flow times
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = positive)]
    pub time_unit: f64,
    /// The column of node.csv that a GMNS demand table's zones refer to
    #[arg(long, value_name = "COLUMN")]
    pub zones: Option<ZoneColumn>,
    /// The coordinate system, such as EPSG:31468, if the files do not give it
    #[arg(long)]
    pub crs: Option<String>,
}

fn period(text: &str) -> Result<Period, &'static str> {
    let period = text.split_once('-').and_then(|(from, to)| Some(parse_clock(from)?..parse_clock(to)?));
    period
        .filter(|period| !period.is_empty() && period.end <= LATEST)
        .map(Period::new)
        .ok_or("write two rising times, such as 06:30-09:00")
}

fn positive(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|number: &f64| number.is_finite() && *number > 0.0)
        .ok_or("write a number above 0")
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0001..=1.0).contains(share)).ok_or("write a number from 0.0001 to 1")
}
