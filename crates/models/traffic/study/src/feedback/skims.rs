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

/// The study's own in capitals, unless some are `asked` for.
pub fn classes(loading: &LastLoading, asked: &[(String, String)]) -> Result<Vec<(String, ClassId)>> {
    let own = Vec::from_iter(loading.roads.rules.classes.iter().map(|class| class.name.as_str()));
    let find = |(name, class): &(String, String)| {
        let place = own.iter().position(|own| own.eq_ignore_ascii_case(class)).with_context(|| {
            format!("--classes names `{class}`, and the study's classes are {}", own.join(", "))
        })?;
        Ok((name.clone(), place as ClassId))
    };
    let in_capitals = |name: &&str| {
        let words = name.split(|letter: char| !letter.is_alphanumeric() && letter != '+');
        Vec::from_iter(words.filter(|word| !word.is_empty())).join("_").to_uppercase()
    };
    let classes: Vec<_> = match asked {
        [] => own.iter().map(in_capitals).zip(0..).collect(),
        _ => asked.iter().map(find).collect::<Result<_>>()?,
    };
    let mut seen = BTreeSet::new();
    for (name, _) in &classes {
        ensure!(
            is_a_name(name) && seen.insert(name),
            "`{name}` cannot name a class's skims; give --classes a name of letters and digits for each, once"
        );
    }
    Ok(classes)
}

impl Feedback {
    /// Gives the names of the matrices, and warnings.
    pub(super) fn write_skims(&self, path: &Path) -> Result<(Vec<String>, Vec<String>)> {
        let lookup = self.loading.roads.labels().and_then(|labels| labels.zoning.lookup.as_deref());
        let omx = OmxFile::create(path, lookup, &omx_numbers(&self.zones))?;
        let (mut names, mut idle, mut without_a_way) = (Vec::new(), Vec::new(), BTreeSet::new());
        for period in &self.periods {
            let mut departures = self.departures_in(period);
            if departures.is_empty() {
                departures.push(((period.spans[0].start + period.spans[0].end) / 2, 1.0));
                idle.push(period.name.as_str());
            }
            let mut alike = BTreeMap::<ClassId, Vec<Matrix>>::new();
            for (name, class) in &self.classes {
                for measure in ["TIME", "DIST", &self.toll_name] {
                    let name = format!("{name}_{measure}__{}", period.name);
                    alike.entry(self.routed_as(*class)).or_default().push(omx.add(&name)?);
                    names.push(name);
                }
            }
            for (class, matrices) in alike {
                for (origins, first) in
                    self.zones.chunks(ORIGINS_AT_A_TIME).zip((0..).step_by(ORIGINS_AT_A_TIME))
                {
                    let rows = self.mean_rows(origins, class, &departures)?;
                    let pack = |row: &Vec<Option<Figures>>| {
                        let of = |at: usize| {
                            Matrix::pack_row(row.iter().map(|it| it.unwrap_or(NO_WAY)[at] as f32))
                        };
                        Ok([of(0)?, of(1)?, of(2)?])
                    };
                    let packed = rows.par_iter().map(pack).collect::<Result<Vec<_>>>()?;
                    for ((row, packed), number) in rows.iter().zip(packed).zip(first..) {
                        without_a_way
                            .extend((0..row.len()).filter(|&to| row[to].is_none()).map(|to| (number, to)));
                        for (matrix, packed) in matrices.iter().zip(packed.iter().cycle()) {
                            matrix.write_row(number as u64, packed)?;
                        }
                    }
                }
            }
        }
        omx.close()?;
        let idle = (!idle.is_empty()).then(|| {
            format!(
                "None of the study's trips leave in {}, so those skims lack the traffic of their period.",
                idle.join(", ")
            )
        });
        let cut_off = without_a_way.first().map(|&(from, to): &(usize, usize)| {
            let [from, to] = [from, to].map(|zone| &self.zones[zone].id);
            format!(
                "{} pairs of zones have no way for some class, such as `{from}` to `{to}`. Their time and distance are {}.",
                without_a_way.len(),
                NO_WAY[0]
            )
        });
        Ok((names, idle.into_iter().chain(cut_off).collect()))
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
