//! `tidewarp measure`: distance, hours, emissions and access, by class, zone, district and link. `docs/guide/measures.md` has the definitions.

mod access;
mod areas;
mod blame;
mod causes;
mod emissions;
pub(crate) mod ledger;
mod link_sums;
mod page;
mod rated_classes;
mod rates;
mod seeds;
mod sheet;
mod travel;
mod trip_mix;

use std::path::PathBuf;

use anyhow::{Context, Result};
use areas::{Areas, Districts, ZoneData};
use link_sums::LinkSums;
pub use rates::Rates;
pub use seeds::{Group, LINK_VOLUMES, SPEED_SUMS, Seeds, SpeedGroup, Start, TRIP_SUMS, TripGroup};
use serde_json::json;
use tidewarp_results::Folder;
use tidewarp_web::report::Run;
use travel::Travel;

use crate::geometry::write_sheet;
use crate::replay::Aside;
use crate::roads::Roads;

const UNKNOWN_ZONES: &str = "Zones that share a node have no figures, since this network does not say which trips are whose. \
                             Import it again.";
const ZONES_OF_NEW_TRIPS: &str = "Zones have no figures if the project adds trips at a node that they share, since it is not known \
                                  whose those are.";
const NO_LEDGER: &str = "Links have no delays, since the run could not be driven again here with the same events. \
                         Use a machine with 2 kB of memory for each intersection, or run it with `output.aside_ledger = true`.";
const NO_SPEEDS: &str = "There are no emissions, since the run could not be driven again here with the same events. \
                         Use a machine with 2 kB of memory for each intersection, or run it with `output.aside_speeds = 1`.";
const FIRST_SEEDS_SPEEDS: &str = "Emissions are those of the first seed, so a small change may be chance. This comparison \
                                  kept no speeds of its other seeds; compare again for their mean and its margin.";
const UNLIKE_LINKS: &str =
    "Links have no changes, since these are neither two imports nor generated cities of one size and shape.";

/// What the user asked for.
#[derive(clap::Args)]
#[group(skip)]
pub struct Wishes {
    /// A CSV file with zone_id, and a district or jobs for each
    #[arg(long, value_name = "FILE")]
    pub zone_data: Option<PathBuf>,
    /// A GeoJSON file of named polygons, in the network's coordinates, or in degrees if those have an EPSG code
    #[arg(long, value_name = "FILE")]
    pub districts: Option<PathBuf>,
    /// A CSV file of emissions by speed and class, with headings such as speed_mph and co2_g_per_mile
    #[arg(long, value_name = "FILE")]
    pub rates: Option<PathBuf>,
    /// Jobs are within reach if the drive takes no more minutes than this
    #[arg(long, value_name = "MINUTES", default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    pub within: u32,
    /// Kilometres, or miles
    #[arg(long, value_enum, default_value = "metric")]
    pub units: Units,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Units {
    Metric,
    Us,
}

impl Units {
    const MILE_M: f64 = 1609.344;

    /// The names of a distance and of a speed.
    fn names(self) -> [&'static str; 2] {
        match self {
            Self::Metric => ["km", "kph"],
            Self::Us => ["miles", "mph"],
        }
    }

    fn distance(self, metres: f64) -> f64 {
        match self {
            Self::Metric => metres / 1000.0,
            Self::Us => metres / Self::MILE_M,
        }
    }
}

/// A finished run, and the folder that has its skims, if any does.
pub struct Case {
    pub run: Run,
    pub skims_in: Folder,
    /// If it is a comparison's. The run is then that of the first.
    pub seeds: Option<Seeds>,
}

/// All that is summed from a case.
struct Measured {
    roads: Roads,
    areas: Areas,
    travel: Travel,
    links: LinkSums,
    /// By zone and class.
    jobs_in_reach: Option<Vec<Vec<f64>>>,
}

pub struct Measures {
    /// Their names and contents.
    pub files: Vec<(&'static str, Vec<u8>)>,
    pub closing_report: String,
    pub warnings: Vec<String>,
}

impl Case {
    /// Visits a table's rows in order.
    fn read(&self, name: &str, mut visit: impl FnMut(&[u64])) -> Result<()> {
        let Run { folder, spec, .. } = &self.run;
        let table = spec.tables.iter().find(|table| table.name == name);
        let table = table
            .with_context(|| format!("{} was run without the table `{name}`", folder.path().display()))?;
        for part in folder.file_names(name)? {
            let words = tidewarp_rows::read_words(table, folder.read(&part)?.unwrap_or_default().into())?;
            words.chunks(table.width()).for_each(&mut visit);
        }
        Ok(())
    }

    /// From the run's own table, or else by driving it again. `None` if that cannot be done here.
    fn sum_aside<Sums>(&self, aside: &Aside<Sums>) -> Result<Option<Sums>> {
        if !self.run.spec.tables.contains(&aside.table) {
            return Ok(aside.replay(&self.run, true));
        }
        let mut sums = (aside.empty)();
        self.read(&aside.table.name, |row| (aside.add)(&mut sums, row))?;
        Ok(Some(sums))
    }
}

/// `warnings` are those of the cases, and `name` heads the page.
pub fn measure(
    name: &str,
    case: &Case,
    base: Option<&Case>,
    wishes: &Wishes,
    mut warnings: Vec<String>,
) -> Result<Measures> {
    let zone_data = wishes.zone_data.as_deref().map(ZoneData::read).transpose()?;
    let districts = wishes.districts.as_deref().map(Districts::read).transpose()?;
    let rates = wishes.rates.as_deref().map(Rates::read).transpose()?.unwrap_or_default();
    let measured = |case: &Case| {
        let roads = Roads::of(&case.run.scenario)?.context("it is not a run of road traffic")?;
        rates.of(&roads.rules.classes)?;
        let mut areas = Areas::new(&roads, zone_data.as_ref(), districts.as_ref())?;
        let (travel, links) =
            rayon::join(|| Travel::read(case, &roads, &areas, &rates), || LinkSums::read(case, &roads));
        let (travel, links) = (travel?, links?);
        areas.doubt_zones_at(&travel.origins_of_no_zone, &roads);
        let by_period = access::jobs_in_reach(case, &roads, &areas, wishes.within)?;
        anyhow::Ok((Measured { roads, areas, travel, links, jobs_in_reach: None }, by_period))
    };
    let (own, base) = rayon::join(|| measured(case), || base.map(measured).transpose());
    let (mut own, mut base) = (own?, base?);
    access::keep_one_period(&mut own, base.as_mut());
    let (own, base) = (own.0, base.map(|it| it.0));
    if own.areas.jobs.is_some() && own.jobs_in_reach.is_none() {
        warnings.push("Jobs within reach are left out, since only a study or a comparison has the skims that they need.".into());
    }
    let [classes, zones, districts] = travel::sheets(&own, base.as_ref(), &rates, wishes);
    if [&own].into_iter().chain(&base).any(|case| !case.areas.unknown_zones.is_empty()) {
        warnings
            .push(if own.areas.of_trips.are_listed() { ZONES_OF_NEW_TRIPS } else { UNKNOWN_ZONES }.into());
    }
    if [&own].into_iter().chain(&base).any(|case| !case.links.has_ledger) {
        warnings.push(NO_LEDGER.into());
    }
    if !rates.pollutants.is_empty() {
        let seeds = [&own].into_iter().chain(&base).map(|case| case.travel.emitting_seeds).min();
        match seeds.unwrap_or(0) {
            0 => warnings.push(NO_SPEEDS.into()),
            seeds if seeds < own.travel.seeds() => warnings.push(FIRST_SEEDS_SPEEDS.into()),
            _ => {}
        }
    }
    let unused = zone_data.iter().flat_map(|data| &data.unused).chain(&rates.unused);
    warnings.extend(unused.map(|what| format!("Not used: {what}.")));
    let alike = base.as_ref().filter(|base| own.roads.check_links_match(&base.roads).is_ok());
    warnings.extend((alike.is_some() != base.is_some()).then(|| UNLIKE_LINKS.into()));
    let links = link_sums::sheet(&own, alike, wishes.units);
    let margin = crate::sample_margin::hours(&case.run, &own.roads);
    let ranges =
        margin.map(|margin| travel::sample_ranges(&classes, margin, wishes.units)).unwrap_or_default();
    let record = json!({ "name": name, "sample_ranges": ranges, "units": wishes.units.names(), "seeds": own.travel.seeds(), "totals": classes.record(0), "warnings": warnings });
    let mut layer = Vec::new();
    write_sheet(&own.roads, links.sheet.headings(), &links.links, links.sheet.rows(), &mut layer)?;
    let page = page::html(record.clone(), (&own, base.as_ref()), [&classes, &zones, &districts], &links);
    let files = vec![
        ("classes.csv", classes.csv()),
        ("zones.csv", zones.csv()),
        ("districts.csv", districts.csv()),
        ("links.csv", links.sheet.csv()),
        (crate::LAYER, layer),
        (Folder::REPORT, page.into()),
        ("measures.json", format!("{record:#}\n").into()),
    ];
    Ok(Measures { files, closing_report: classes.listing(0, &ranges), warnings })
}
