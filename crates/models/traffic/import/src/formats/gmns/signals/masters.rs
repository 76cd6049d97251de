//! Offsets that count from a master controller's.

use super::tables::{Offset, Plan, Plans};
use crate::problem::Result;

/// Makes every offset of the run's plans count from midnight.
pub fn count_from_midnight(plans: &mut Plans) -> Result<()> {
    let in_force = plans.values().filter(|plan| !plan.hours.is_empty());
    let all = Vec::from_iter(in_force.flat_map(|plan| plan.offsets.iter().map(move |offset| (plan, offset))));
    let seconds = all.iter().map(|&(plan, offset)| from_midnight(plan, offset, &all, &mut Vec::new()));
    let seconds = seconds.collect::<Result<Vec<_>>>()?;
    let offsets = plans.values_mut().filter(|plan| !plan.hours.is_empty()).flat_map(|plan| &mut plan.offsets);
    offsets.zip(seconds).for_each(|(offset, seconds)| offset.seconds = seconds);
    Ok(())
}

fn controller_of<'a>(plan: &'a Plan, offset: &'a Offset) -> &'a str {
    if offset.controller.is_empty() { &plan.controller } else { &offset.controller }
}

/// A master with no offset of its own keeps time from midnight. `followers` have led here.
fn from_midnight<'a>(
    plan: &'a Plan,
    offset: &'a Offset,
    all: &[(&'a Plan, &'a Offset)],
    followers: &mut Vec<&'a str>,
) -> Result<f64> {
    let own = controller_of(plan, offset);
    let Some(master) = offset.master.as_deref().filter(|&master| master != own) else {
        return Ok(offset.seconds);
    };
    if followers.contains(&own) {
        return Err(offset
            .place
            .clone()
            .error(format!("controller `{own}` follows those that follow it"), "correct coord_contr_id"));
    }
    let meets = |other: &Plan| {
        other.hours.iter().any(|it| plan.hours.iter().any(|own| own.from < it.to && it.from < own.to))
    };
    let mut rows =
        Vec::from_iter(all.iter().filter(|(other, row)| controller_of(other, row) == master && meets(other)));
    if rows.iter().any(|(other, _)| other.hours == plan.hours) {
        rows.retain(|(other, _)| other.hours == plan.hours);
    }
    followers.push(own);
    let starts = rows
        .iter()
        .map(|(other, row)| from_midnight(other, row, all, followers))
        .collect::<Result<Vec<_>>>()?;
    followers.pop();
    if starts.iter().any(|&start| start != starts[0]) {
        let problem = format!("the master `{master}` has several offsets in the hours of this plan");
        return Err(offset
            .place
            .clone()
            .error(problem, "give this controller a plan for each of the master's"));
    }
    Ok(offset.seconds + starts.first().unwrap_or(&0.0))
}
