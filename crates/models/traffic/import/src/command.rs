//! `tidewarp import`: read, route, compile, and write a scenario.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use tidewarp_model::{Time, format_clock};

use crate::compiled::{Compiled, compile};
use crate::demand::{Demand, Reason};
use crate::formats::{self, Dataset, Factors};
use crate::labels::{Labels, csv_table};
use crate::network::FILE_KEY;
use crate::options::Options;
use crate::problem::{Notes, Place, Result};
use crate::roads::{Link, Roads};
use crate::routing::{assign, volumes};
use crate::units::{HOUR, LATEST};

const SCENARIO_FILE: &str = "scenario.toml";
const COMPILED_FILE: &str = "network.bin";
const SKIPPED_FILE: &str = "skipped_trips.csv";

/// What an import made, and what it had to assume or leave out.
#[derive(Debug)]
pub struct Summary {
    pub scenario: PathBuf,
    pub intersections: usize,
    pub links: usize,
    pub trips: usize,
    pub skipped: BTreeMap<Reason, u64>,
    pub notes: Vec<String>,
}

pub fn import(options: &Options) -> Result<Summary> {
    let scenario = options.out.join(SCENARIO_FILE);
    // The user's own tables may well have these names, and a scenario may have been edited by hand.
    let outputs = [SCENARIO_FILE, COMPILED_FILE, SKIPPED_FILE].into_iter().chain(Labels::TABLES);
    if let Some(taken) = outputs.map(|name| options.out.join(name)).find(|path| path.exists()) {
        return Err(
            Place::whole(&taken).error("this file exists already", "remove it, or give another --out")
        );
    }
    let mut notes = Notes::default();
    let Dataset { mut roads, mut demand, factors } = formats::read(options, &mut notes)?;
    assign(&roads, &mut demand, options.rounds, factors.flow);
    roads.restore_unwanted();
    let too_large = |limit| Place::whole(&options.path).error(limit, "simplify the network, or use --sample");
    let compiled = compile(&roads, &demand).map_err(too_large)?;

    let load = Load::of(&roads, &demand, factors);
    if load.overloaded > 0 {
        let Load { overloaded, worst, worst_link, .. } = &load;
        notes.remark(format!(
            "in the peak hour {overloaded} links get more than their capacity, up to {worst:.1} times on \
             `{worst_link}`: expect queues, and gridlock if they are many (--period, --demand-scale, --sample)"
        ));
    }
    let mut skipped = BTreeMap::new();
    demand.skipped.iter().for_each(|row| *skipped.entry(row.reason).or_default() += row.trips);
    let (intersections, links, trips) = (roads.nodes.len(), roads.links.len(), demand.trips.len());
    let summary = Summary { scenario, intersections, links, trips, skipped, notes: notes.lines() };
    let text = scenario_text(&summary, &load, factors);
    write_folder(&options.out, compiled, &demand, &text)
        .map_err(|error| Place::whole(&options.out).error(error, "give an --out that can be written"))?;
    Ok(summary)
}

fn write_folder(folder: &Path, compiled: Vec<u8>, demand: &Demand, scenario: &str) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    fs::write(folder.join(COMPILED_FILE), &compiled)?;
    let file = Compiled::open(compiled.into()).map_err(io::Error::other)?;
    let labels = Labels::read(file).map_err(io::Error::other)?;
    let skipped = csv_table("reason,origin,destination,trips,person_id,leg", demand.skipped.iter());
    for (name, table) in labels.tables().into_iter().chain([(SKIPPED_FILE, skipped)]) {
        fs::write(folder.join(name), table)?;
    }
    // Last, so that a scenario never stands without its data.
    fs::write(folder.join(SCENARIO_FILE), scenario)
}

fn scenario_text(summary: &Summary, load: &Load, factors: Factors) -> String {
    let ([start, end], example) = (load.span.map(format_clock), load.worst_link);
    let Factors { flow, storage } = factors;
    let comments: String = summary
        .to_string()
        .lines()
        .map(|line| format!("# {}\n", line.replace(char::is_control, " ")))
        .collect();
    format!(
        r#"{comments}
model = "traffic"
seed = 1
start = "{start}"
end = "{end}"

[files]
{FILE_KEY} = "{COMPILED_FILE}"

[network]
flow_factor = {flow:?}
storage_factor = {storage:?}

# To close links for a period, or to narrow them with a capacity between 0 and 1:
# [[incident]]
# links = [{example:?}]
# from = "{start}"
# to = "{end}"
# capacity = 0
"#
    )
}

/// What the routed trips ask of the roads.
struct Load<'a> {
    /// The links whose volume in the peak hour is over their capacity, and the largest ratio of the two.
    overloaded: usize,
    worst: f64,
    worst_link: &'a str,
    /// Whole hours, from before the first departure until the traffic should be over: the last arrival at
    /// free flow, and then the time that the worst link needs to pass its peak hour's volume.
    span: [Time; 2],
}

impl<'a> Load<'a> {
    fn of(roads: &'a Roads, demand: &Demand, factors: Factors) -> Self {
        let hourly_share = demand.peak_hour_share() / factors.flow;
        let ratio =
            |(link, volume): (&'a Link, u64)| (volume as f64 * hourly_share / link.capacity, &*link.id);
        let ratios: Vec<_> = roads.links.iter().zip(volumes(roads, demand)).map(ratio).collect();
        let overloaded = ratios.iter().filter(|(ratio, _)| *ratio > 1.0).count();
        let (worst, worst_link) = ratios.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or_default();

        let durations: Vec<Time> = demand.routes.iter().map(|links| roads.free_flow_ms(links)).collect();
        let arrivals = demand.trips.iter().filter_map(|trip| {
            Some(Time::from(trip.period.start + trip.period.length) + durations[trip.route?])
        });
        let start =
            demand.trips.iter().map(|trip| Time::from(trip.period.start)).min().unwrap_or(0) / HOUR * HOUR;
        let backlog = (worst * HOUR as f64).min(LATEST as f64) as Time;
        let end = (arrivals.max().unwrap_or(start) + backlog + 1).next_multiple_of(HOUR);
        Self { overloaded, worst, worst_link, span: [start, end] }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { intersections, links, trips, .. } = self;
        write!(out, "Imported {intersections} intersections, {links} links and {trips} trips.")?;
        for (reason, count) in &self.skipped {
            write!(out, "\n  skipped: {count} trips that {}, listed in {SKIPPED_FILE}", reason.describe())?;
        }
        self.notes.iter().try_for_each(|note| write!(out, "\n  note: {note}"))
    }
}
