//! How a ranking ends: the loadings with which each project's last round ended are driven again, its own and its base's, for the
//! distances that an appraisal needs.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tidewarp_import::TripZones;
use tidewarp_traffic::trips_table;

use super::Ranking;
use crate::cases::{BASE, Cases};
use crate::last_loadings::{Counted, Driven, Sums};
use crate::names::roads_of;
use crate::outputs::{RankedSeed, Travel, write_ranked_travel};
use crate::runner::ChainRunner;

/// Fewer than a comparison records, since a ranking keeps such a run for every project and seed.
const MOST_SPEEDS: u64 = 1_000_000;

/// Gives the processor time that each project's own loadings took.
pub fn record(asked: &Ranking, runner: &mut ChainRunner, cases: &Cases) -> Result<Vec<f64>> {
    let (mut branches, mut pairs) = (BTreeMap::new(), Vec::new());
    for index in 0..asked.projects.len() {
        let effort = cases.effort(index).context("a project has had no iteration")?;
        let own = super::name_for_runs(index);
        let has_own_base = cases.trials[index].areas[effort.area].region.is_some();
        let base = if has_own_base { format!("{BASE}-of-{own}") } else { BASE.into() };
        for (seed, both) in (1..).zip(Driven::pairs(cases, index)?) {
            let names = [both[0].name_for(seed, &base), both[1].name_for(seed, &own)];
            branches.extend(names.clone().into_iter().zip(both));
            pairs.push((index, has_own_base, seed, names));
        }
    }
    let mut loadings = Vec::new();
    for (name, &driven) in &branches {
        loadings.push((name, driven, runner.as_driven(driven.search, driven.iteration, name)?));
    }

    // A generated city has too many trips to list.
    let is_imported = roads_of(runner.chain.scenario())?.is_imported();
    let sums = Sums { trips: is_imported, most_speeds: is_imported.then_some(MOST_SPEEDS) };
    let (trips, zones) = (is_imported.then(|| trips_table(cases.classes.len())), TripZones::default());
    let travels = runner.side_by_side(&mut loadings, |runner, (name, driven, loading)| {
        let id = driven.count(runner, name, loading.clone(), sums)?.id;
        let run = runner.side.chain().fetch(&id)?;
        let counted = Counted {
            run,
            trips: trips.as_ref(),
            has_speeds: is_imported,
            zones: &zones,
            copied_classes: None,
        };
        let travel = Travel::new(counted.groups(&Default::default()));
        runner.side.chain().keep_only_here(&id)?;
        Ok((id, travel, runner.cpu_s))
    })?;
    let travels = BTreeMap::from_iter(branches.keys().zip(&travels));
    // The volumes of all loadings together would not fit in memory.
    let (mut seeds, mut cpu_s) = (Vec::new(), vec![0.0; asked.projects.len()]);
    for &(index, has_own_base, seed, ref names) in &pairs {
        cpu_s[index] += names[usize::from(!has_own_base)..].iter().map(|name| travels[name].2).sum::<f64>();
        let mut volumes = |name| {
            let run = runner.chain.fetch(&travels[name].0)?;
            anyhow::Ok(
                Counted { run, trips: None, has_speeds: false, zones: &zones, copied_classes: None }
                    .volumes(),
            )
        };
        let volumes = [volumes(&names[0])?, volumes(&names[1])?];
        seeds.push(RankedSeed::new(
            &asked.projects[index],
            seed,
            names.each_ref().map(|name| &travels[name].1),
            volumes,
            cases.expansion,
        ));
    }
    write_ranked_travel(runner.chain.folder(), &seeds).map(|()| cpu_s)
}
