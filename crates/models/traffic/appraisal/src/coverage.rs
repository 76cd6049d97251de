//! Whether the runs judge every project alike, so that their ratios can be set side by side.

use std::collections::{BTreeMap, BTreeSet};

use tidewarp_import::{Errors, InputError, Place};

use crate::Warnings;
use crate::inputs::{Inputs, listing};
use crate::ledger::Item;
use crate::run::{Finding, Run};

/// Gives the projects' names, in the order in which they first come.
pub fn check<'a>(
    inputs: &Inputs,
    runs: &'a [Run],
    warnings: &mut Warnings,
) -> Result<Vec<&'a str>, InputError> {
    let (mut names, mut errors) = (Vec::new(), Errors::default());
    for finding in runs.iter().flat_map(|run| &run.findings) {
        let name = finding.judgement.project.as_str();
        names.extend((!names.contains(&name)).then_some(name));
    }
    for (at, run) in runs.iter().enumerate() {
        runs[..at]
            .iter()
            .for_each(|earlier| errors.keep(check_pair(earlier, run, warnings)).unwrap_or_default());
    }
    let are_fixed = BTreeSet::from_iter(
        runs.iter().flat_map(|run| &run.findings).map(|it| it.judgement.has_fixed_demand()),
    );
    if are_fixed.len() > 1 {
        warnings.add(
            "Demand responds in some verdicts and is fixed in others, which count no induced traffic.".into(),
        );
    }
    let periods = BTreeMap::from_iter(runs.iter().map(|run| (run.row.slot().1, &run.row.period)));
    for year in BTreeSet::from_iter(runs.iter().map(|run| run.row.year)) {
        for (key, period) in &periods {
            let own = Vec::from_iter(runs.iter().filter(|run| run.row.slot() == (year, key.clone())));
            let lacking =
                Vec::from_iter(names.iter().filter(|name| own.iter().all(|run| run.finding(name).is_none())));
            if !lacking.is_empty() {
                errors.push(Place::whole(&inputs.settings.files.runs).error(
                    format!("no folder has {} for the period `{period}` of {year}", listing(lacking)),
                    "every project needs every period in every modelled year, under one name; add the row, or appraise it apart",
                ));
            }
        }
    }
    for (name, rows) in inputs.costs.0.iter().filter(|(name, _)| !names.contains(&name.as_str())) {
        let fix = format!("name it as the runs do, or delete its rows. They have {}", listing(&names));
        errors.push(rows[0].place.clone().error(format!("no run has a project `{name}`"), fix));
    }
    errors.keep(inputs.values.check_names(&runs.iter().flat_map(|run| run.classes.clone()).collect()));
    if let Some(crashes) = &inputs.crashes {
        let types = runs.iter().flat_map(|run| run.link_types.clone()).collect();
        errors.keep(crashes.check_unused(
            &types,
            |id| runs.iter().any(|run| run.link_ids.contains(id)),
            warnings,
        ));
    }
    errors.finish().map(|()| names)
}

fn check_pair(earlier: &Run, run: &Run, warnings: &mut Warnings) -> Result<(), InputError> {
    let (one, other) = (earlier.row, run.row);
    let (year, period, both) = (other.year, &other.period, format!("`{}` and `{}`", one.name, other.name));
    let is_same_period = one.slot().1 == other.slot().1;
    if !is_same_period && (earlier.study == run.study || earlier.scenario == run.scenario) {
        let subject = if one.name == other.name {
            format!("`{}` stands", one.name)
        } else {
            format!("{both} have the same trips, and stand")
        };
        return Err(other.place.clone().error(
            format!("{subject} for both the periods `{}` and `{period}`", one.period),
            "judge each period on a study of its own trips. If one stands for more of the year, give it one row, with more \
             times_a_year",
        ));
    }
    if is_same_period && earlier.start != run.start {
        warnings.add(format!(
            "{both} both stand for the period `{period}`, but start at different times of day."
        ));
    }
    if !is_same_period && one.year == year && earlier.start == run.start {
        warnings.add(format!(
            "The periods `{}` and `{period}` of {year} start at the same time of day, and both are counted.",
            one.period
        ));
    }
    for Finding { judgement, .. } in &run.findings {
        if earlier
            .finding(&judgement.project)
            .is_some_and(|it| it.judgement.link_ids() != judgement.link_ids())
        {
            warnings.add(format!(
                "In {both}, the projects that are called `{}` change different links.",
                judgement.project
            ));
        }
    }
    if one.slot() != other.slot() {
        return Ok(());
    }
    if let Some(twice) = run.findings.iter().find(|it| earlier.finding(&it.judgement.project).is_some()) {
        let problem =
            format!("{both} both have `{}` for the period `{period}` of {year}", twice.judgement.project);
        return Err(other.place.clone().error(problem, "keep one of them, or it would be counted twice"));
    }
    if one.times_a_year != other.times_a_year {
        let problem =
            format!("another row says that the period `{period}` comes {} times in {year}", one.times_a_year);
        return Err(other.place.clone().error(problem, "give both rows one figure"));
    }
    if earlier.study != run.study {
        warnings.add(format!(
            "{both} rest on different studies of the period `{period}` of {year}, so their projects have different bases."
        ));
    }
    Ok(())
}

/// The items that are counted for no project: those with no prices, and those that any run lacks.
pub fn left_out(inputs: &Inputs, runs: &[Run], warnings: &mut Warnings) -> BTreeSet<Item> {
    let unpriced =
        [(Item::Crashes, inputs.crashes.is_none()), (Item::Emissions, inputs.settings.prices.is_empty())];
    let mut left_out = BTreeSet::from_iter(unpriced.into_iter().filter(|it| it.1).map(|it| it.0));
    for run in runs {
        let savings = run.findings.iter().filter_map(|it| it.savings.as_ref().ok());
        let lacking = BTreeSet::from_iter(savings.flat_map(|it| it.lacking.clone()));
        if !lacking.is_empty() {
            let items = Vec::from_iter(lacking.iter().map(|item| item.title().to_lowercase())).join(", ");
            warnings.add(format!(
                "These are counted for no project, since `{}` did not keep the distances that they need: {items}. To count \
                 them, rank or compare again on an imported network, and give a comparison --maps.",
                run.row.name
            ));
        }
        left_out.extend(lacking);
    }
    left_out
}
