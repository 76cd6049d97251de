//! What a calibration leaves in its folder.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewarp::{Chain, Folder};
use tidewarp_import::{ImportedTrips, Provenance, as_id, as_text, csv_table};
use tidewarp_model::format_clock;
use tidewarp_results::Writer;

use super::cells::Cells;
use super::{Calibration, Round, write_page};
use crate::counts::{Count, Fit, Flow};
use crate::names::roads_of;
use crate::runner::{ChainRunner, check_own};
use crate::study::State;

const VALIDATION: &str = "validation.csv";
const DEMAND: &str = "demand.csv";
pub const OUTPUTS: [&str; 5] = [CalibrationRecord::NAME, VALIDATION, DEMAND, "scenario.toml", "network.bin"];
/// A cell that has come this far towards its bound is held back by it.
const NEAR_THE_BOUND: f64 = 0.9;

/// `calibration.json`.
#[derive(Serialize, Deserialize)]
pub struct CalibrationRecord {
    pub state: State,
    #[serde(default)]
    pub settled: bool,
    pub study: String,
    pub max_change: f64,
    pub rounds: usize,
    pub before: Standing,
    pub after: Standing,
    /// The share of the trips whose change is near that bound.
    pub at_bound: f64,
    pub counts: Vec<Validated>,
    /// Of the rows of all its runs, in order.
    pub digest: String,
    pub warnings: Vec<String>,
    pub wall_s: f64,
    #[serde(default)]
    pub cpu_s: f64,
}

/// How one demand stands. If the trips are a sample, its figures are scaled up.
#[derive(Serialize, Deserialize)]
pub struct Standing {
    pub fitted: Fit,
    pub held_out: Option<Fit>,
    pub trips: f64,
    pub mean_length_m: f64,
    /// For each tenth of the study's trips by length: the metres of its longest, and its share now.
    pub lengths: Vec<[f64; 2]>,
    pub vehicle_hours: f64,
    pub gap: f64,
}

/// A row of `validation.csv`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Validated {
    link_id: String,
    screenline: Option<String>,
    class: Option<String>,
    from: Option<String>,
    to: Option<String>,
    held_out: bool,
    count: f64,
    before: f64,
    after: f64,
    geh_before: f64,
    geh_after: f64,
}

impl CalibrationRecord {
    pub const NAME: &str = "calibration.json";

    pub(super) fn of(folder: &Folder) -> Result<Option<Self>> {
        let record = folder.read_json::<Self>(Self::NAME)?;
        record.map(|record| check_own(folder, Self::NAME, &record.digest).map(|()| record)).transpose()
    }

    pub(super) fn write_validation(&self, folder: &Writer) -> Result<()> {
        let headings = "link_id,screenline,class,from,to,held_out,count,before,after,geh_before,geh_after";
        let row = |it: &Validated| Validated {
            link_id: as_id(&it.link_id).into(),
            screenline: it.screenline.as_deref().map(as_text),
            class: it.class.as_deref().map(as_text),
            ..it.clone()
        };
        Ok(folder.write(VALIDATION, &csv_table(headings, self.counts.iter().map(row)))?)
    }
}

fn rounded(number: f64) -> f64 {
    (100.0 * number).round() / 100.0
}

/// Writes the best of the rounds so far.
pub(super) fn save(
    asked: &Calibration,
    runner: &mut ChainRunner,
    cells: &Cells,
    rounds: &[Round],
    state: State,
) -> Result<CalibrationRecord> {
    let (counts, before) = (&asked.counts, &rounds[0]);
    // Gridlock can fit counts well, and is no equilibrium.
    let rank = |round: &Round| (round.last.is_locked_up(), round.error);
    let after = rounds.iter().fold(before, |best, round| if rank(round) < rank(best) { round } else { best });
    let standing = |round: &Round| {
        let ([trips, mean_length_m], fit) =
            (cells.totals(&round.factors), |which| Fit::of(counts, &round.modelled, which));
        Standing {
            fitted: fit(Count::is_fitted),
            held_out: Some(fit(Count::is_a_test)).filter(|fit| fit.counts > 0),
            trips,
            mean_length_m,
            lengths: cells.bands(&round.factors),
            vehicle_hours: cells.expansion * round.last.vehicle_hours(),
            gap: round.last.gap,
        }
    };
    let roads = roads_of(&before.scenario)?;
    // Each count, and then the sums across screenlines.
    let [(rows_before, unjudged), (rows_after, _)] = [before, after].map(|round| {
        let flows = counts.flows(&round.modelled);
        let (crossings, warnings) = counts.crossings(&flows, &roads);
        let sums = crossings.into_iter().filter(|it| !it.parts.is_empty()).map(|it| it.total);
        (Vec::from_iter(flows.into_iter().filter(|flow| !flow.count.is_a_sum).chain(sums)), warnings)
    });
    let row = |(&Flow { ref count, modelled: before }, &Flow { modelled: after, .. })| Validated {
        link_id: count.link_id.clone(),
        screenline: count.screenline.clone(),
        class: count.class.clone(),
        from: count.period.as_ref().map(|period| format_clock(period.start)),
        to: count.period.as_ref().map(|period| format_clock(period.end)),
        held_out: count.is_held_out,
        count: count.vehicles,
        before: rounded(before),
        after: rounded(after),
        geh_before: rounded(count.geh(before)),
        geh_after: rounded(count.geh(after)),
    };
    let is_at_bound = |factor: &f64| f64::from((factor - 1.0).abs() > NEAR_THE_BOUND * asked.most_change);
    let [at_bound, _] = cells.totals(&Vec::from_iter(after.factors.iter().map(is_at_bound)));
    let mut record = CalibrationRecord {
        state,
        settled: state == State::Finished && asked.unsettled_warning(after).is_none(),
        study: asked.study.digest.clone(),
        max_change: asked.most_change,
        rounds: rounds.len() - 1,
        before: standing(before),
        after: standing(after),
        at_bound: at_bound / cells.totals(&before.factors)[0].max(1.0),
        counts: rows_before.iter().zip(&rows_after).map(row).collect(),
        digest: runner.digest(),
        warnings: [Provenance::of(&before.scenario)?.warnings(), unjudged].concat(),
        wall_s: runner.chain.seconds(),
        cpu_s: runner.chain.cpu_seconds(),
    };
    record
        .warnings
        .extend(asked.unsettled_warning(after).into_iter().chain(record.doubts(std::ptr::eq(before, after))));
    record.warnings.extend(rounds.iter().any(|round| round.error < after.error).then(|| {
        "A round that fitted better locked up, and is not used. The counts may be more than the roads can carry; check the \
         capacities."
            .into()
    }));

    runner.chain.save_runs_for(&record.digest)?;
    let folder = runner.chain.folder();
    record.write_validation(folder)?;
    folder.write(DEMAND, &demand_table(cells, after)?)?;
    let remark = format!(
        "Calibrated to {} counts, which leaves {:.0} trips.",
        record.after.fitted.counts, record.after.trips
    );
    ImportedTrips::files(&after.scenario, &remark)?
        .iter()
        .try_for_each(|(name, bytes)| folder.write(name, bytes))?;
    folder.write_json(CalibrationRecord::NAME, &record)?;
    Ok(record)
}

/// Over all hours, before the trips are rounded to whole ones.
fn demand_table(cells: &Cells, round: &Round) -> Result<Vec<u8>> {
    let (classes, mut sums) = (roads_of(&round.scenario)?.rules.classes, BTreeMap::<_, [f64; 2]>::new());
    for (cell, factor) in cells.all.iter().zip(&round.factors) {
        let [after, before] = sums.entry((cell.zones, cell.class)).or_default();
        (*after, *before) =
            (*after + cells.expansion * cell.trips * factor, *before + cells.expansion * cell.trips);
    }
    let rows = sums.into_iter().map(|((zones, class), [after, before])| {
        let [from, to] = zones.map(|zone| as_id(&cells.zones[zone as usize]));
        (
            from,
            to,
            as_id(&classes[usize::from(class)].name),
            (1e4 * after).round() / 1e4,
            (1e4 * after / before).round() / 1e4,
        )
    });
    Ok(csv_table("o_zone_id,d_zone_id,class,volume,factor", rows))
}

impl CalibrationRecord {
    pub fn finish(&self, chain: Chain) -> Result<()> {
        let folder = Folder::clone(chain.folder());
        chain.finish(|_| write_page(&folder), &self.closing_report(&folder), &self.warnings)
    }

    fn doubts(&self, is_unchanged: bool) -> Vec<String> {
        if self.state != State::Finished {
            return vec![format!(
                "The calibration is not finished. This is the best demand up to round {}.",
                self.rounds
            )];
        }
        let Self { before, after, at_bound, .. } = self;
        let held_out = before.held_out.as_ref().zip(after.held_out.as_ref());
        let doubts = [
            is_unchanged
                .then(|| "No round fitted the counts better, so the demand is unchanged.".into()),
            held_out.filter(|(before, after)| after.rms_geh > before.rms_geh.max(1.0)).map(|_| {
                "The counts that were held out fit worse than before. The fault may lie in the network or the counts, and not in the demand.".into()
            }),
            (*at_bound > 0.2).then(|| {
                format!("{:.0}% of the trips are held back by --max-change. If most went the same way, check the demand's scale and period.", 100.0 * at_bound)
            }),
        ];
        doubts.into_iter().flatten().collect()
    }

    fn closing_report(&self, folder: &Folder) -> String {
        let (Self { before, after, rounds, wall_s, digest, .. }, path) = (self, folder.path().display());
        let change = |before: &Fit, after: &Fit| {
            format!("{} before\n           {} after", before.in_words(), after.in_words())
        };
        let held_out = before.held_out.as_ref().zip(after.held_out.as_ref());
        format!(
            "Calibrated in {rounds} rounds and {wall_s:.1} s\n  \
             fitted   {}\n  \
             held out {}\n  \
             trips    {:.0} of {:.2} km before, and {:.0} of {:.2} km after\n  \
             digest   {digest}\n  \
             next     tidewarp assign {path}/scenario.toml --out {path}/study",
            change(&before.fitted, &after.fitted),
            held_out.map_or("none".into(), |(before, after)| change(before, after)),
            before.trips,
            before.mean_length_m / 1000.0,
            after.trips,
            after.mean_length_m / 1000.0,
        )
    }
}
