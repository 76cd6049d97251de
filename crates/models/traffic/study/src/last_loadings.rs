//! How a comparison ends: with every case's volumes, and a results folder for each under the first seed.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tidewarp::{EarlierRun, Scenario, Time};
use tidewarp_assign::Iteration;
use tidewarp_model::Table;
use tidewarp_report::measures::TripGroup;
use tidewarp_traffic::{link_stats_table, trips_table};

use crate::cases::{BASE, Branch, Cases};
use crate::names::roads_of;
use crate::outputs::write_case;
use crate::runner::{ChainRunner, SideRunner};
use crate::standing::{Cause, Doubt};
use crate::verdict::{Effect, PROJECT, Verdict};

const LOCKED_BEYOND: &str =
    "With its routes from the region, the project locks up the whole network. Give a larger --region.";

pub fn drive(
    runner: &mut ChainRunner,
    cases: &Cases,
    verdict: &mut Verdict,
    skim_period_ms: Option<Time>,
) -> Result<()> {
    let by_seed = cases.projects[0].iter().zip(cases.base(0)).zip(1..).flat_map(|((project, base), seed)| {
        [(PROJECT, project), (BASE, base)]
            .map(|(case, branch)| (format!("seed-{seed}-{case}-volumes"), branch))
    });
    let of_seeds = Vec::from_iter(by_seed);
    let mut in_region = Vec::from_iter(of_seeds[..2].iter().filter(|_| verdict.region.is_some()));
    let wholes =
        runner.side_by_side(&mut in_region, |runner, (_, branch)| branch.put_back(runner, &cases.whole))?;
    if let [project, base] = &wholes[..]
        && last(project)?.is_locked_up()
        && !last(base)?.is_locked_up()
    {
        verdict.doubts.push(Doubt {
            cause: Cause::LockedUp,
            case: Some(PROJECT.into()),
            text: LOCKED_BEYOND.into(),
        });
        verdict.effect = Effect::Unknown;
    }

    // The first two are of all trips.
    let of_wholes = [PROJECT, BASE].map(|case| format!("whole-{case}-volumes")).into_iter().zip(&wholes);
    let mut loadings = Vec::new();
    for (name, branch) in of_wholes.chain(of_seeds) {
        let loading = runner.as_driven(&branch.equilibrium, last(branch)?, &name)?;
        loadings.push((name, branch, loading));
    }
    // A generated city has no zones, and too many origins.
    let sums_trips = wholes.is_empty() && roads_of(runner.chain.scenario())?.is_imported();
    let trips = sums_trips.then(|| trips_table(cases.classes.len()));
    let with_folders = [PROJECT, BASE].into_iter().zip(&loadings);
    let all =
        with_folders.clone().map(|(case, it)| (Some(case), it)).chain(loadings.iter().map(|it| (None, it)));
    let counted =
        runner.side_by_side(&mut Vec::from_iter(all), |runner, (folder, (name, branch, loading))| {
            match folder {
                Some(case) => runner.run_into(case, loading.clone(), &last(branch)?.plans).map(|()| None),
                None => count(runner, name, branch, loading.clone(), trips.as_ref()).map(Some),
            }
        })?;
    for (case, (_, branch, loading)) in with_folders {
        write_case(&mut runner.chain, case, loading, last(branch)?, skim_period_ms)?;
    }
    let (mut counted, trips): (Vec<_>, Vec<_>) = counted.into_iter().flatten().unzip();
    for (place, (_, branch, _)) in loadings.iter().enumerate() {
        // `resume` writes the routes and skims of the results folders again.
        branch.discard(runner, place < 2)?;
    }
    cases.discard_regions(runner)?;

    let links = counted.iter().map(Vec::len).max().unwrap_or(0);
    counted.iter_mut().for_each(|volumes| volumes.resize(links, 0));
    let (whole_base, by_seed) = (&counted[1], &counted[wholes.len()..]);
    let of_others = || whole_base.iter().zip(&by_seed[1]).map(|(all, own)| all.saturating_sub(*own));
    let of_seeds = verdict.seeds.iter_mut().flat_map(|seed| [&mut seed.project, &mut seed.base]);
    for ((case, own), trips) in of_seeds.zip(by_seed).zip(trips) {
        case.trips = trips;
        let all = own.iter().zip(of_others()).map(|(own, others)| f64::from(own + others));
        case.volumes = all.map(|vehicles| (cases.expansion * vehicles).round() as u32).collect();
    }
    Ok(())
}

fn last(branch: &Branch) -> Result<&Iteration> {
    branch.iterations().last().context("there is no iteration to drive")
}

/// Drives a loading again with one bin for the whole run. Gives its volumes, and its trips if their table is given.
fn count(
    runner: &mut SideRunner,
    name: &str,
    branch: &Branch,
    loading: Scenario,
    trips: Option<&Table>,
) -> Result<(Vec<u32>, Vec<TripGroup>)> {
    let mut loading = branch.equilibrium.in_overtime(loading);
    let tables =
        if trips.is_some() { "output.tables=[link_stats,trips]" } else { "output.tables=[link_stats]" };
    loading.overrides.extend([tables, "output.bin=24000h"].map(String::from));
    let run = branch.equilibrium.run(runner, name, loading, &[&last(branch)?.plans])?;
    let (tables, mut volumes) = (runner.side.chain().fetch(&run.id)?, Vec::new());
    tables.read(&link_stats_table(), EarlierRun::ALL_ROWS, |row| {
        let &[_, _, link, volume, ..] = row else { unreachable!() };
        volumes.resize(volumes.len().max(link as usize + 1), 0);
        volumes[link as usize] += volume as u32;
    });
    let mut groups = BTreeMap::<_, TripGroup>::new();
    if let Some(trips) = trips {
        tables.read(trips, EarlierRun::ALL_ROWS, |row| {
            let (trip, _) = TripGroup::of_trip(row);
            let group = groups.entry(trip.key()).or_insert(TripGroup { sums: [0; _], ..trip });
            group.sums.iter_mut().zip(trip.sums).for_each(|(sum, own)| *sum += own);
        });
    }
    Ok((volumes, groups.into_values().collect()))
}
