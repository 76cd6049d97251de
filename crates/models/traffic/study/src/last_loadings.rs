//! How a comparison ends: with every case's volumes, and a results folder for each under the first seed.

use anyhow::{Context, Result};
use tidewarp::{EarlierRun, Scenario, Time};
use tidewarp_assign::Iteration;
use tidewarp_traffic::link_stats_table;

use crate::cases::{BASE, Branch, Cases};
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
    for (case, (_, branch, loading)) in [PROJECT, BASE].into_iter().zip(&loadings) {
        runner.run_into(case, loading.clone(), &last(branch)?.plans)?;
        write_case(&mut runner.chain, case, loading, last(branch)?, skim_period_ms)?;
    }
    let mut counted = runner.side_by_side(&mut loadings, |runner, (name, branch, loading)| {
        volumes(runner, name, branch, loading.clone())
    })?;
    for (place, (_, branch, _)) in loadings.iter().enumerate() {
        // `resume` writes the routes and skims of the results folders again.
        branch.discard(runner, place < 2)?;
    }
    cases.discard_regions(runner)?;

    let links = counted.iter().map(Vec::len).max().unwrap_or(0);
    counted.iter_mut().for_each(|volumes| volumes.resize(links, 0));
    let (whole_base, by_seed) = (&counted[1], &counted[wholes.len()..]);
    let of_others = || whole_base.iter().zip(&by_seed[1]).map(|(all, own)| all.saturating_sub(*own));
    for (case, own) in
        verdict.seeds.iter_mut().flat_map(|seed| [&mut seed.project, &mut seed.base]).zip(by_seed)
    {
        let all = own.iter().zip(of_others()).map(|(own, others)| f64::from(own + others));
        case.volumes = all.map(|vehicles| (cases.expansion * vehicles).round() as u32).collect();
    }
    Ok(())
}

fn last(branch: &Branch) -> Result<&Iteration> {
    branch.iterations().last().context("there is no iteration to drive")
}

/// Drives a loading again with one bin for the whole run.
fn volumes(runner: &mut SideRunner, name: &str, branch: &Branch, loading: Scenario) -> Result<Vec<u32>> {
    let mut loading = branch.equilibrium.in_overtime(loading);
    loading.overrides.extend(["output.tables=[link_stats]", "output.bin=24000h"].map(String::from));
    let run = branch.equilibrium.run(runner, name, loading, &[&last(branch)?.plans])?;
    let (tables, mut volumes) = (runner.side.chain().fetch(&run.id)?, Vec::new());
    tables.read(&link_stats_table(), EarlierRun::ALL_ROWS, |row| {
        let &[_, _, link, volume, ..] = row else { unreachable!() };
        volumes.resize(volumes.len().max(link as usize + 1), 0);
        volumes[link as usize] += volume as u32;
    });
    Ok(volumes)
}
