//! `tidewarp feedback`: what a demand model takes back from a study. `docs/guide/activitysim.md` describes the files.

mod periods;
mod skims;
mod trips;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use periods::Period;
use serde_json::json;
use skims::SkimmedClass;
use tidewarp::report::Run;
use tidewarp::{Chain, Folder};
use tidewarp_assign::Plans;
use tidewarp_import::{as_id, csv_table};
use tidewarp_traffic::rules::ClassId;
use trips::List;

use crate::outputs::{Cell, LastLoading, Zone, zones};
use crate::study::StudyRecord;

const MILE_M: f64 = 1609.344;

pub struct FeedbackWishes {
    pub periods: Option<PathBuf>,
    /// The names of the skims' classes, each with the study's class that it stands for.
    pub classes: Vec<(String, String)>,
    pub toll_name: Option<String>,
    pub trips: Option<PathBuf>,
    pub in_km: bool,
}

/// A study, with what is asked of it. Nothing but a failure to write can stop it now.
pub struct Feedback {
    loading: LastLoading,
    plans: Plans,
    zones: Vec<Zone>,
    periods: Vec<Period>,
    classes: Vec<SkimmedClass>,
    toll_name: Option<String>,
    list: Option<List>,
    unit_m: f64,
    pub warnings: Vec<String>,
}

/// Minutes, miles or kilometres, and cents.
type Figures = [f64; 3];

impl Feedback {
    /// `last` is the study's last loading.
    pub fn prepare(
        study: &Folder,
        record: &StudyRecord,
        last: &Run,
        wishes: &FeedbackWishes,
    ) -> Result<Self> {
        let periods = wishes.periods.as_deref().map(periods::read).transpose()?.unwrap_or_default();
        let iteration = record.history.last().context("the study has no iteration")?;
        let loading = LastLoading::read(&last.scenario, &Chain::fetched_in(study, &iteration.loading.id)?)?;
        let plans =
            Plans::read(&Chain::fetched_in(study, &iteration.plans.id)?, 0..loading.roads.intersections);
        let (zones, classes) = (zones(&loading), skims::classes(&loading, &wishes.classes)?);
        if let Some(name) = wishes.toll_name.as_deref() {
            let is_free = periods::is_a_name(name) && !["TIME", "DIST"].contains(&name);
            ensure!(is_free, "--toll-name is `{name}`; expected a name such as BTOLL");
        }
        let has_trips = |period: &Period| {
            (0..loading.roads.intersections)
                .flat_map(|origin| plans.from(origin))
                .any(|plan| period.has(plan.time))
        };
        let (periods, idle): (Vec<_>, Vec<_>) = periods.into_iter().partition(has_trips);
        let idle = Vec::from_iter(idle.into_iter().map(|period| period.name)).join(", ");
        ensure!(
            idle.is_empty() || !periods.is_empty(),
            "none of the study's trips leave in {idle}, so it has no skims for that; check the times of --periods"
        );
        let idle = (!idle.is_empty()).then(|| {
            format!("None of the study's trips leave in {idle}, so no skims were written for that.")
        });
        let list =
            wishes.trips.as_deref().map(|path| List::read(path, &loading, &plans, last)).transpose()?;
        Ok(Self {
            loading,
            plans,
            zones,
            periods,
            classes,
            toll_name: wishes.toll_name.clone(),
            list,
            unit_m: if wishes.in_km { 1000.0 } else { MILE_M },
            warnings: record.warnings.iter().cloned().chain(idle).collect(),
        })
    }

    /// Gives the closing report. A file has its name only once it is whole, and the record comes last.
    pub fn write(&mut self, out: &Path) -> Result<String> {
        fs::create_dir_all(out)?;
        let draft = out.join(format!("{}feedback", Folder::DRAFT_PREFIX));
        let write = |name: &str, bytes: Vec<u8>| {
            fs::write(&draft, bytes).and_then(|()| fs::rename(&draft, out.join(name)))
        };
        let unit = if self.unit_m == MILE_M { "miles" } else { "km" };
        let (mut lines, mut record) = (Vec::new(), json!({ "distance_unit": unit }));
        if !self.periods.is_empty() {
            let (matrices, warnings) = self.write_skims(&draft)?;
            fs::rename(&draft, out.join("skims.omx"))?;
            let rows =
                self.skimmed_zones().into_iter().map(|(at, number)| (as_id(&self.zones[at].id), number));
            write("zones.csv", csv_table("zone_id,omx_zone", rows))?;
            let (count, zones, first) = (matrices.len(), self.zones.len(), &matrices[0]);
            lines.push(format!("  skims    {count} matrices of {zones} zones, such as {first}"));
            record["matrices"] = matrices.into();
            self.warnings.extend(warnings);
        }
        if let Some(list) = &self.list {
            let (table, sources) = self.trips_table(list)?;
            write("trips.csv", table)?;
            let counts = Vec::from_iter(sources.iter().map(|(source, rows)| format!("{rows} {source}")));
            lines.push(format!("  trips    {}", counts.join(", ")));
            record["trips"] = json!(sources);
        }
        record["warnings"] = json!(self.warnings);
        write("feedback.json", serde_json::to_vec_pretty(&record)?)?;
        Ok(format!("Wrote {}, in minutes, {unit} and cents\n{}", out.display(), lines.join("\n")))
    }

    /// Without rules that bear on routes, every class has the same ways.
    fn routed_as(&self, class: ClassId) -> ClassId {
        if self.loading.router.graph.rules_for(0).is_some() { class } else { 0 }
    }

    fn figures(&self, cell: Cell) -> Option<Figures> {
        let [seconds, metres, toll, _] = cell?.map(f64::from);
        Some([seconds / 60.0, metres / self.unit_m, 100.0 * toll])
    }
}

/// Trips that stay at one node are not driven. They get half the least time and distance to another zone, and pay no toll.
fn fill_within_zone(row: &mut [Option<Figures>]) {
    let others = || row.iter().flatten().filter(|figures| figures[0] > 0.0);
    let [time, distance] = [0, 1].map(|at| others().map(|figures| figures[at] / 2.0).reduce(f64::min));
    let within = time.zip(distance).map(|(time, distance)| [time, distance, 0.0]);
    row.iter_mut()
        .filter(|cell| cell.is_some_and(|figures| figures[0] == 0.0))
        .for_each(|cell| *cell = within);
}
