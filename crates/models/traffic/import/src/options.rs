//! The arguments of `tidewarp import`.

use std::path::PathBuf;

use clap::{Parser, ValueEnum};
use tidewarp_traffic::rules::Class;

use crate::checks::Check;
use crate::demand::Period;
use crate::formats::table::DecimalMark;
use crate::reading::words_of;
use crate::units::{LengthUnit, SpeedUnit, TimeUnit};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Format {
    /// node.csv, link.csv and an origin-destination table
    Gmns,
    /// A network and plans, in XML
    Matsim,
    /// An OpenStreetMap extract, *.osm.pbf
    Osm,
    /// *_net.tntp and *_trips.tntp
    Tntp,
}

/// The column of node.csv that the zones of a GMNS demand table refer to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum ZoneColumn {
    NodeId,
    ZoneId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum CapacityPer {
    Lane,
    Link,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Undirected {
    /// It stands for the way back too, unless that has a row
    BothWays,
    /// Every direction has a row of its own
    OneWay,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Centroids {
    /// Every node where a zone's trips start
    Zones,
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum DepartUnit {
    /// A whole number stands for all of that hour
    #[value(aliases = ["hour", "h", "hr"])]
    Hours,
    #[value(aliases = ["minute", "min"])]
    Minutes,
    #[value(aliases = ["second", "s", "sec"])]
    Seconds,
    /// 730 is 07:30
    #[value(alias = "hhmm")]
    Clock,
    /// 0.5 is noon, as in a spreadsheet
    Days,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FreeModes {
    /// A link is closed to them while it would charge them
    AvoidTolls,
    /// They may pay any toll, as at a bridge
    PayTolls,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Day {
    Sunday,
    Monday,
    Tuesday,
    Wednesday,
    Thursday,
    Friday,
    Saturday,
    Holiday,
}

#[derive(Clone, Debug, Parser)]
pub struct Options {
    pub format: Format,
    /// The folder that holds the files, which may be gzipped; or the OpenStreetMap extract itself
    pub path: PathBuf,
    /// Where to write scenario.toml and what it needs
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// The file of links, if the folder has several or it has an unusual name
    #[arg(long, value_name = "FILE")]
    pub network: Option<PathBuf>,
    /// The file of plans; an origin-destination table, as CSV, OMX or TNTP; or a TOML list of tables
    #[arg(long, value_name = "FILE", visible_alias = "plans")]
    pub demand: Option<PathBuf>,
    /// When the trips of an origin-destination table leave, if not as its settings say or else 07:00-08:00
    #[arg(long, value_name = "FROM-TO")]
    pub period: Option<Period>,
    /// How the trips are shared among equal parts of the period, such as 1,3,4,2
    #[arg(long, value_name = "WEIGHTS", value_delimiter = ',')]
    pub profile: Vec<f64>,
    /// The modes of a table whose every trip is a vehicle on the road, instead of those that their names suggest
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    pub modes: Vec<String>,
    /// The unit of a table's times of departure, where they are plain numbers
    #[arg(long, value_name = "UNIT")]
    pub depart_unit: Option<DepartUnit>,
    /// The times of period 1, such as 03:00-03:30, where departures are numbered periods of that length
    #[arg(long, value_name = "FROM-TO", conflicts_with = "depart_unit")]
    pub depart_periods: Option<Period>,
    /// The persons in a vehicle, for the modes whose names begin so, such as SHARED3=3.33. Their rows count persons
    #[arg(long, value_name = "MODE=PERSONS", value_delimiter = ',', value_parser = occupancy)]
    pub occupancies: Vec<(String, f64)>,
    /// What the drivers do who have chosen not to pay, such as those of DRIVEALONEFREE
    #[arg(long, value_name = "WHAT")]
    pub free_modes: Option<FreeModes>,
    /// The day whose rules and signal plans apply, in files that tell days apart; otherwise Wednesday
    #[arg(long)]
    pub day: Option<Day>,
    /// What a vehicle would pay to save an hour, in the tolls' currency, for the classes that the files give no such value
    #[arg(long, value_name = "MONEY", value_parser = value_of_time)]
    pub vot: Option<f64>,
    /// The matrix of trips, in an OMX file that has several
    #[arg(long, value_name = "NAME")]
    pub matrix: Option<String>,
    /// The lookup of zones' ids, in an OMX file that has several
    #[arg(long, value_name = "NAME")]
    pub lookup: Option<String>,
    /// Makes up this many trips by a gravity model, for a network with no demand
    #[arg(long, value_name = "TRIPS", value_parser = positive, conflicts_with = "demand")]
    pub gravity: Option<f64>,
    /// Multiplies an origin-destination table
    #[arg(long, value_name = "FACTOR", value_parser = positive)]
    pub demand_scale: Option<f64>,
    /// The share of all travellers that is simulated; capacities shrink to match. Plans are taken to be
    /// this sample already, and a table is thinned to it
    #[arg(long, value_name = "SHARE", value_parser = share)]
    pub sample: Option<f64>,
    /// Rounds of routing. After the first, some trips avoid the congestion of the round before
    #[arg(long, default_value_t = crate::routing::USUAL_ROUNDS, value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub rounds: u32,
    /// Leaves a link out, so that trips are routed around it. Repeatable
    #[arg(long, value_name = "ID")]
    pub without_link: Vec<String>,
    /// The unit of link lengths, instead of what the files say or imply
    #[arg(long, value_name = "UNIT")]
    pub length_unit: Option<LengthUnit>,
    /// The unit of speeds in GMNS and MATSim files
    #[arg(long, value_name = "UNIT")]
    pub speed_unit: Option<SpeedUnit>,
    /// The unit of a TNTP file's free-flow times: seconds, minutes, hours, or a number of seconds
    #[arg(long, value_name = "UNIT", value_parser = time_unit)]
    pub time_unit: Option<TimeUnit>,
    /// What the capacities of a GMNS or TNTP file are for
    #[arg(long, value_name = "WHAT")]
    pub capacity_per: Option<CapacityPer>,
    /// What a row of a GMNS link.csv means that is not `directed`, instead of what the other rows imply
    #[arg(long, value_name = "HOW")]
    pub undirected: Option<Undirected>,
    /// Multiplies capacities that are not in vehicles an hour
    #[arg(long, value_name = "FACTOR", value_parser = positive)]
    pub capacity_scale: Option<f64>,
    /// The nodes that routes may not pass through, instead of those that the files mark or imply
    #[arg(long, value_name = "WHICH")]
    pub centroids: Option<Centroids>,
    /// Goes on although the files fail these checks. Every result then warns of it
    #[arg(long, value_name = "CHECKS", value_delimiter = ',')]
    pub accept: Vec<Check>,
    /// The column of node.csv that a GMNS demand table's zones refer to
    #[arg(long, value_name = "COLUMN")]
    pub zones: Option<ZoneColumn>,
    /// Settles numbers such as 1.200 in a table that does not show its decimal mark
    #[arg(long, value_name = "MARK")]
    pub decimal_mark: Option<DecimalMark>,
    /// The coordinate system, such as EPSG:31468, if the files do not give it
    #[arg(long)]
    pub crs: Option<String>,
    /// Whether they were given for another table, so that some may have no effect on this one.
    #[arg(skip)]
    pub are_inherited: bool,
    /// When the trips of such a table leave, if nothing else says.
    #[arg(skip)]
    pub inherited_period: Option<Period>,
}

impl Options {
    /// Those that say how to read a table of demand, as arguments.
    pub(crate) fn of_tables(&self) -> Vec<String> {
        fn name(value: impl ValueEnum) -> Option<String> {
            value.to_possible_value().map(|it| it.get_name().into())
        }
        let single = [
            ("depart-unit", self.depart_unit.and_then(name)),
            ("depart-periods", self.depart_periods.map(|period| period.to_string())),
            ("matrix", self.matrix.clone()),
            ("lookup", self.lookup.clone()),
            ("decimal-mark", self.decimal_mark.and_then(name)),
        ];
        let single = single.into_iter().filter_map(|(option, value)| Some(format!("--{option}={}", value?)));
        let occupancies =
            self.occupancies.iter().map(|(mode, persons)| format!("--occupancies={mode}={persons}"));
        single.chain(self.modes.iter().map(|mode| format!("--modes={mode}"))).chain(occupancies).collect()
    }

    /// The one of `occupancies` that names a mode most closely.
    pub(crate) fn occupancy_of(&self, mode: &str) -> Option<&(String, f64)> {
        let mode = words_of(mode).concat();
        let fitting = self.occupancies.iter().filter(|(name, _)| mode.starts_with(&words_of(name).concat()));
        fitting.max_by_key(|(name, _)| name.len())
    }
}

fn occupancy(text: &str) -> Result<(String, f64), &'static str> {
    let (mode, persons) = text.split_once('=').unwrap_or_default();
    let persons = persons.trim().parse().ok().filter(|persons| (1.0..=100.0).contains(persons));
    let both = persons.filter(|_| !words_of(mode).is_empty()).map(|persons| (mode.trim().into(), persons));
    both.ok_or("write a mode and its persons, from 1 to 100, such as SHARED3=3.33")
}

fn time_unit(text: &str) -> Result<TimeUnit, &'static str> {
    let in_seconds = || Some(TimeUnit { seconds: positive(text).ok()? });
    TimeUnit::named(text).or_else(in_seconds).ok_or("write seconds, minutes, hours, or a number above 0")
}

fn positive(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|number: &f64| number.is_finite() && *number > 0.0)
        .ok_or("write a number above 0")
}

fn value_of_time(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|value| Class::VALUES_OF_TIME.contains(value))
        .ok_or("write a number from 0.01 to 1e9")
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0001..=1.0).contains(share)).ok_or("write a number from 0.0001 to 1")
}
