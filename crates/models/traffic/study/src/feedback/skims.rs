//! Skims by named period and class. Each is a mean over the period's quarters of an hour, weighted by the trips that leave in them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use tidewarp::Time;
use tidewarp_traffic::rules::ClassId;

use super::periods::{Period, is_a_name};
use super::{Feedback, Figures, fill_within_zone};
use crate::outputs::{LastLoading, Matrix, OmxFile, Zone, omx_numbers, skim};

pub const SLICE_MS: Time = 900_000;
const ORIGINS_AT_A_TIME: usize = 256;
/// The time and the distance where there is no way. A demand model cannot compute with a blank.
const NO_WAY: Figures = [9999.0, 9999.0, 0.0];

/// A name that a demand model has for some skims.
pub struct SkimmedClass {
    name: String,
    class: ClassId,
    /// For drivers who have chosen to pay: the class of those like them who have not, if there is one.
    free_twin: Option<Option<ClassId>>,
}

/// The study's own in capitals, unless some are `asked` for.
pub fn classes(loading: &LastLoading, asked: &[(String, String)]) -> Result<Vec<SkimmedClass>> {
    let own = Vec::from_iter(loading.roads.rules.classes.iter().map(|class| class.name.to_lowercase()));
    let find = |class: &str| own.iter().position(|own| *own == class).map(|place| place as ClassId);
    let skimmed = |name: String, class: ClassId| {
        let free_twin = own[usize::from(class)].strip_suffix("pay").map(|mode| find(&format!("{mode}free")));
        SkimmedClass { name, class, free_twin }
    };
    let in_capitals = |name: &String| {
        let words = name.split(|letter: char| !letter.is_alphanumeric() && letter != '+');
        Vec::from_iter(words.filter(|word| !word.is_empty())).join("_").to_uppercase()
    };
    let mut classes = Vec::new();
    if asked.is_empty() {
        classes.extend(own.iter().zip(0..).map(|(name, class)| skimmed(in_capitals(name), class)));
    }
    for (name, class) in asked {
        let mode = class.to_lowercase();
        if let Some(class) = find(&mode) {
            classes.push(skimmed(name.clone(), class));
            continue;
        }
        // ActivitySim may split a mode in two, and then has skims for each half. One that nobody chose has no class.
        let free = find(&format!("{mode}free")).with_context(|| {
            format!("--classes names `{class}`, and the study's classes are {}", own.join(", "))
        })?;
        let paying = find(&format!("{mode}pay")).or_else(|| find("drivealonepay")).unwrap_or(free);
        classes.push(skimmed(name.clone(), free));
        classes.push(SkimmedClass {
            name: format!("{name}TOLL"),
            class: paying,
            free_twin: Some(Some(free)),
        });
    }
    let mut seen = BTreeSet::new();
    for SkimmedClass { name, .. } in &classes {
        ensure!(
            is_a_name(name) && seen.insert(name),
            "`{name}` cannot name a class's skims; give --classes a name of letters and digits for each, once"
        );
    }
    Ok(classes)
}

/// The figures, and then the part of the toll that cannot be avoided and the part that is chosen.
fn with_kinds_of_toll([time, distance, toll]: Figures, unavoidable: f64) -> [f64; 5] {
    [time, distance, toll, toll.min(unavoidable), toll - toll.min(unavoidable)]
}

impl Feedback {
    /// The places of the zones, in the skims' order, with their numbers. Those rise, unless a matrix's lookup gave an order.
    pub(super) fn skimmed_zones(&self) -> Vec<(usize, i32)> {
        let mut zones = Vec::from_iter(omx_numbers(&self.zones).into_iter().enumerate());
        if self.lookup().is_none() {
            zones.sort_by_key(|&(_, number)| number);
        }
        zones
    }

    fn lookup(&self) -> Option<&str> {
        self.loading.roads.labels()?.zoning.lookup.as_deref()
    }

    /// Gives the names of the matrices, and any warning.
    pub(super) fn write_skims(&self, path: &Path) -> Result<(Vec<String>, Option<String>)> {
        let (order, numbers): (Vec<_>, Vec<_>) = self.skimmed_zones().into_iter().unzip();
        let omx = OmxFile::create(path, self.lookup(), &numbers)?;
        let (mut names, mut without_a_way) = (Vec::new(), BTreeSet::new());
        let tolls = self.toll_name.as_deref().map_or(vec!["TOLL", "BTOLL", "VTOLL"], |name| vec![name]);
        let measures = [vec!["TIME", "DIST"], tolls].concat();
        for period in &self.periods {
            let (departures, mut matrices) = (self.departures_in(period), Vec::new());
            for class in &self.classes {
                let own =
                    Vec::from_iter(measures.iter().map(|it| format!("{}_{it}__{}", class.name, period.name)));
                matrices.push(own.iter().map(|name| omx.add(name)).collect::<Result<Vec<_>>>()?);
                names.extend(own);
            }
            for (places, first) in order.chunks(ORIGINS_AT_A_TIME).zip((0..).step_by(ORIGINS_AT_A_TIME)) {
                let origins = Vec::from_iter(places.iter().map(|&at| self.zones[at].clone()));
                let needed =
                    self.classes.iter().flat_map(|it| [Some(it.class), it.free_twin.flatten()]).flatten();
                let rows = BTreeSet::from_iter(needed.map(|class| self.routed_as(class)))
                    .into_iter()
                    .map(|class| Ok((class, self.mean_rows(&origins, class, &departures)?)))
                    .collect::<Result<BTreeMap<_, _>>>()?;
                for (row, &from) in rows.values().flat_map(|rows| rows.iter().zip(places)) {
                    without_a_way.extend((0..row.len()).filter(|&to| row[to].is_none()).map(|to| (from, to)));
                }
                for (SkimmedClass { class, free_twin, .. }, matrices) in self.classes.iter().zip(&matrices) {
                    let pack = |row: usize| {
                        let figures =
                            |class, to: usize| rows[&self.routed_as(class)][row][to].unwrap_or(NO_WAY);
                        let unavoidable = |to| {
                            free_twin.map_or(f64::MAX, |twin| twin.map_or(0.0, |twin| figures(twin, to)[2]))
                        };
                        let cells =
                            order.iter().map(|&to| with_kinds_of_toll(figures(*class, to), unavoidable(to)));
                        let cells = Vec::from_iter(cells);
                        (0..measures.len())
                            .map(|at| Matrix::pack_row(cells.iter().map(|it| it[at] as f32)))
                            .collect()
                    };
                    let packed =
                        (0..places.len()).into_par_iter().map(pack).collect::<Result<Vec<Vec<_>>>>()?;
                    for (packed, number) in packed.iter().zip(first..) {
                        matrices
                            .iter()
                            .zip(packed)
                            .try_for_each(|(matrix, row)| matrix.write_row(number, row))?;
                    }
                }
            }
        }
        omx.close()?;
        let cut_off = without_a_way.first().map(|&(from, to): &(usize, usize)| {
            let [from, to] = [from, to].map(|zone| &self.zones[zone].id);
            format!(
                "{} pairs of zones have no way for some class, such as `{from}` to `{to}`. Their time and distance are {}.",
                without_a_way.len(),
                NO_WAY[0]
            )
        });
        Ok((names, cut_off))
    }

    /// For each quarter of an hour in which trips leave: their mean moment, and their number.
    fn departures_in(&self, period: &Period) -> Vec<(Time, f64)> {
        let mut slices = BTreeMap::<Time, [Time; 2]>::new();
        let plans = (0..self.loading.roads.intersections).flat_map(|origin| self.plans.from(origin));
        for plan in plans.filter(|plan| period.has(plan.time)) {
            let [sum, trips] = slices.entry(plan.time / SLICE_MS).or_default();
            (*sum, *trips) = (*sum + plan.time, *trips + 1);
        }
        slices.into_values().map(|[sum, trips]| (sum / trips, trips as f64)).collect()
    }

    /// By origin and destination, over those of the weighted moments that have a way.
    pub(super) fn mean_rows(
        &self,
        origins: &[Zone],
        class: ClassId,
        moments: &[(Time, f64)],
    ) -> Result<Vec<Vec<Option<Figures>>>> {
        let mut sums = vec![vec![([0.0; 3], 0.0); self.zones.len()]; origins.len()];
        for &(moment, weight) in moments {
            let cells = skim(&self.loading, origins, &self.zones, class, moment, &|| Ok(()))?;
            for ((sums, weights), cell) in sums.iter_mut().flatten().zip(cells.into_iter().flatten()) {
                let Some(figures) = self.figures(cell) else { continue };
                sums.iter_mut().zip(figures).for_each(|(sum, figure)| *sum += weight * figure);
                *weights += weight;
            }
        }
        let mean = |(sums, weights): (Figures, f64)| (weights > 0.0).then(|| sums.map(|sum| sum / weights));
        let mut rows = Vec::from_iter(sums.into_iter().map(|row| Vec::from_iter(row.into_iter().map(mean))));
        rows.iter_mut().for_each(|row| fill_within_zone(row));
        Ok(rows)
    }
}
