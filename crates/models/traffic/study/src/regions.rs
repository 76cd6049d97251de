//! How each project's region is drawn: first by distance, and then again with the links that a short pilot found it to strain.

use anyhow::Result;
use tidewarp::note;
use tidewarp_assign::{Changes, Equilibrium, FinishedRun};

use crate::cases::{BASE, Terms, naming};
use crate::project::Project;
use crate::runner::{ChainRunner, SideRunner};
use crate::verdict::PROJECT;

const PILOT_ITERATIONS: usize = 2;

/// Each project's starts within its region, by seed. It has none if it is judged on the whole network.
pub fn starts(
    runner: &mut ChainRunner,
    terms: &Terms,
    whole: &[Equilibrium],
    projects: &[(String, &Project)],
) -> Result<Vec<Vec<Equilibrium>>> {
    let (all_trips, mut regions) = (whole[0].trips(), vec![Vec::new(); projects.len()]);
    let Some(reach_ms) = terms.reach_minutes().map(|minutes| minutes * 60_000) else {
        return Ok(regions);
    };
    let firsts = runner.side_by_side(&mut Vec::from_iter(projects), |runner, (name, project)| {
        whole[0].within(runner, &format!("{name}-pilot"), &project.changes, reach_ms, &[])
    })?;
    let nothing = Changes::new();
    let cases = |it: usize| [(it, BASE, &nothing), (it, PROJECT, &projects[it].1.changes)];
    let pilots = runner.side_by_side(
        &mut Vec::from_iter((0..projects.len()).flat_map(cases)),
        |runner, (it, case, changes)| {
            let branch = firsts[*it].branch(runner, case, changes).map_err(naming(&projects[*it].1.name))?;
            pilot(runner, branch)
        },
    )?;
    let by_seed = pilots.chunks(2).enumerate().flat_map(|it| whole.iter().map(move |start| (it, start)));
    let drawn = runner.side_by_side(&mut Vec::from_iter(by_seed), |runner, ((it, pilot), start)| {
        let (name, project) = &projects[*it];
        start.within(runner, name, &project.changes, reach_ms, pilot)
    })?;
    runner.discard(firsts.iter().filter_map(Equilibrium::cordon).chain(&pilots))?;
    for (project, region) in drawn.chunks(whole.len()).enumerate() {
        let (trips, title) = (region[0].trips(), &projects[project].1.name);
        note(format_args!("`{title}` is judged on the {trips} of {all_trips} trips that it can reach"));
        regions[project] = region.into();
    }
    Ok(regions)
}

/// Gives the plans that it comes to, and lets go of its other runs.
fn pilot(runner: &mut SideRunner, mut branch: Equilibrium) -> Result<FinishedRun> {
    for left in (0..PILOT_ITERATIONS).rev() {
        branch.iterate(runner, branch.damping(left))?;
    }
    for it in branch.own_iterations() {
        runner.discard([it.first_plans(), &it.loading, &it.replanning].into_iter().chain(&it.patient))?;
    }
    Ok(branch.plans().clone())
}
