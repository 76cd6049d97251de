//! `tidewarp import`: read, route, compile, try, and write a scenario.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use bytes::Bytes;
use rayon::prelude::*;
use tidewarp_model::{Time, format_clock};

use crate::all_trips::AllTrips;
use crate::caveats::Caveats;
use crate::checks::load::Load;
use crate::checks::routes::Routing;
use crate::compiled::{Compiled, compile};
use crate::demand::{Demand, Reason};
use crate::formats::{self, Dataset, Factors};
use crate::labels::{Labels, as_id, csv_table};
use crate::listed_trips::ListedTrip;
use crate::network::FILE_KEY;
use crate::notes::{Notes, Readings};
use crate::options::Options;
use crate::other_demand::SavedTables;
use crate::problem::{Place, Result};
use crate::progress::Progress;
use crate::provenance::Provenance;
use crate::routing::assign;
use crate::rules;
use crate::trial::Trial;
use crate::units::{HOUR, LATEST};

pub(crate) const SCENARIO_FILE: &str = "scenario.toml";
pub(crate) const COMPILED_FILE: &str = "network.bin";
const SKIPPED_FILE: &str = "skipped_trips.csv";
const READING_FILE: &str = "reading.toml";

/// What an import made, and what it had to assume or leave out.
#[derive(Debug)]
pub struct Summary {
    pub scenario: PathBuf,
    pub intersections: usize,
    pub links: usize,
    pub trips: usize,
    pub skipped: BTreeMap<Reason, u64>,
    /// How each column and label of the demand was read.
    pub reading: Vec<String>,
    pub notes: Vec<String>,
    pub caveats: Caveats,
}

/// Shows its progress on standard error.
pub fn import(options: &Options) -> Result<Summary> {
    Progress::during(|progress| carry_out(options, progress))
}

fn carry_out(options: &Options, progress: &Progress) -> Result<Summary> {
    let scenario = options.out.join(SCENARIO_FILE);
    // The user's own tables may well have these names, and a scenario may have been edited by hand.
    let outputs = [
        SCENARIO_FILE,
        COMPILED_FILE,
        SKIPPED_FILE,
        READING_FILE,
        AllTrips::FILE,
        SavedTables::FILE,
        ListedTrip::FILE,
    ]
    .into_iter()
    .chain(Labels::TABLES);
    if let Some(taken) =
        outputs.map(|name| options.out.join(name)).find(|path| path.symlink_metadata().is_ok())
    {
        return Err(
            Place::whole(&taken).error("this file exists already", "remove it, or give another --out")
        );
    }
    let mut notes = Notes::new(&options.accept);
    progress.begin("Reading the files");
    let Dataset { mut roads, mut demand, factors } = formats::read(options, &mut notes)?;
    rules::settle(&mut roads, options, &mut notes)?;
    assign(&roads, &mut demand, options.rounds, factors.flow, progress, &mut notes);
    progress.begin("Compiling");
    let too_many = options.sample.filter(|&share| AllTrips::are_too_many(demand.trips.len(), share));
    let of_cells = too_many.and_then(|share| Routing::of_cells(&demand, &roads, share));
    roads.restore_unwanted();
    let (input, load) = (Place::whole(&options.path), Load::of(&roads, &demand, factors.flow));
    load.check(&roads, &demand, &input, &mut notes)?;
    let too_large = |limit| input.clone().error(limit, "simplify the network, or import fewer trips");
    let compiled = Bytes::from(compile(&roads, &demand).map_err(too_large)?);
    let all_trips = demand.legs.is_empty().then(|| AllTrips::compile(options, &compiled, progress)).flatten();
    // A sample may have missed the trips that have no route, or have too many of them.
    let (all_trips, routing, saved) = match all_trips {
        Some((whole, routing, saved)) => (Some(whole), routing, saved),
        None => (
            None,
            of_cells.unwrap_or_else(|| Routing::of(&demand, "")),
            SavedTables::pack(&compiled, &demand, &notes.reading, options),
        ),
    };
    routing.check(&roads, &input, &mut notes)?;

    let mut skipped = BTreeMap::new();
    demand.skipped.iter().for_each(|row| *skipped.entry(row.reason).or_default() += row.trips);
    let (intersections, links, trips) = (roads.nodes.len(), roads.links.len(), demand.trips.len());
    let start =
        demand.trips.iter().map(|trip| Time::from(trip.period.start)).min().unwrap_or(0) / HOUR * HOUR;
    let Readings { lines: reading, statement, copies, listed, .. } = std::mem::take(&mut notes.reading);
    let (mut notes, caveats) = notes.finish();
    let (sample, made_up) = (factors.flow.min(1.0), options.gravity.is_some());
    let listed = listed.into_table();
    let provenance = Provenance {
        sample,
        copies: (10.0 * copies).round().max(10.0) / 10.0,
        demand_scale: options.demand_scale.unwrap_or(1.0),
        demand_options: options.of_tables(),
        made_up,
        in_miles: roads.in_miles,
        currency: roads.currency.clone(),
        listed_trips: listed.as_deref().map(ListedTrip::digest),
        caveats: caveats.clone(),
    };
    let example = roads.unique_name(load.worst_link());
    let settings = |end, has_all| scenario_settings([start, end], factors, &provenance, has_all, &example);
    // The trial needs the memory more.
    demand.trips = Vec::new();
    let routes = std::mem::take(&mut demand.routes);
    rayon::spawn(|| routes.into_par_iter().for_each(drop));
    let trial = Trial::run(&settings(start + LATEST, false), compiled.clone(), load.traversals, progress)
        .map_err(|error| input.error(format!("a trial run failed: {error}"), "check the links' figures"))?;
    notes.extend(trial.warnings.iter().map(|warning| format!("a trial run warns: {warning}")));
    let end = start + (trial.length + 1).next_multiple_of(HOUR).min(LATEST);

    let summary = Summary { scenario, intersections, links, trips, skipped, reading, notes, caveats };
    let comment = |line: &str| format!("# {}\n", line.replace(char::is_control, " "));
    let text =
        summary.to_string().lines().map(comment).collect::<String>() + &settings(end, all_trips.is_some());
    let others = [(AllTrips::FILE, all_trips), (SavedTables::FILE, saved.map(Bytes::from))];
    write_folder(&options.out, compiled, others, &demand, listed, &statement, &text)
        .map_err(|error| Place::whole(&options.out).error(error, "give an --out that can be written"))?;
    Ok(summary)
}

fn write_folder(
    folder: &Path,
    compiled: Bytes,
    others: [(&str, Option<Bytes>); 2],
    demand: &Demand,
    listed: Option<Vec<u8>>,
    reading: &str,
    scenario: &str,
) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    // A name may have been taken while the import was at work.
    let write = |name: &str, bytes: &[u8]| {
        let mut file = fs::File::create_new(folder.join(name))?;
        io::Write::write_all(&mut file, bytes)?;
        file.sync_all().and_then(|()| fs::File::open(folder)?.sync_all())
    };
    write(COMPILED_FILE, &compiled)?;
    for (name, bytes) in others {
        bytes.map(|bytes| write(name, &bytes)).transpose()?;
    }
    let file = Compiled::open(compiled).map_err(io::Error::other)?;
    let labels = Labels::read(file).map_err(io::Error::other)?;
    let skipped = demand.skipped.iter().map(|it| {
        (
            it.reason,
            as_id(&it.origin),
            as_id(&it.destination),
            it.trips,
            it.person.as_deref().map(as_id),
            it.leg,
        )
    });
    let skipped = csv_table("reason,origin,destination,trips,person_id,leg", skipped);
    let listed = listed.map(|table| (ListedTrip::FILE, table));
    for (name, table) in labels.tables().into_iter().chain([(SKIPPED_FILE, skipped)]).chain(listed) {
        write(name, &table)?;
    }
    (!reading.is_empty()).then(|| write(READING_FILE, reading.as_bytes())).transpose()?;
    // Last, so that a scenario never stands without its data.
    write(SCENARIO_FILE, scenario.as_bytes())
}

fn scenario_settings(
    span: [Time; 2],
    Factors { flow, storage }: Factors,
    provenance: &Provenance,
    has_all_trips: bool,
    example: &str,
) -> String {
    let [start, end] = span.map(format_clock);
    let (caveats, provenance) = (provenance.caveats.settings(), provenance.settings());
    let all_trips = has_all_trips.then(|| {
        format!(
            "all_trips = {:?}  # the whole table, on which `compare` reaches its verdicts\n",
            AllTrips::FILE
        )
    });
    let all_trips = all_trips.unwrap_or_default();
    format!(
        r#"
model = "traffic"
seed = 1
start = "{start}"
end = "{end}"

{caveats}
[files]
{FILE_KEY} = "{COMPILED_FILE}"

# The report needs these to charge a link with the time that trips wait for it at their origins.
[output]
delays = true

[network]
flow_factor = {flow:?}
storage_factor = {storage:?}
{provenance}{all_trips}
# To close links for a period, or to narrow them with a capacity between 0 and 1:
# [[incident]]
# links = [{example:?}]
# from = "{start}"
# to = "{end}"
# capacity = 0
"#
    )
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { intersections, links, trips, .. } = self;
        write!(out, "Imported {intersections} intersections, {links} links and {trips} trips.")?;
        for (reason, count) in &self.skipped {
            write!(out, "\n  skipped: {count} trips that {}, listed in {SKIPPED_FILE}", reason.describe())?;
        }
        self.reading.iter().try_for_each(|line| write!(out, "\n  read: {line}"))?;
        self.caveats.guesses.iter().try_for_each(|guess| write!(out, "\n  guess: {}", guess.text))?;
        self.caveats.unused.iter().try_for_each(|unused| write!(out, "\n  not used: {unused}"))?;
        self.notes.iter().try_for_each(|note| write!(out, "\n  note: {note}"))
    }
}
