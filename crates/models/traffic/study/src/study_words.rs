//! What a finished study says of how it ended.

use tidewarp::Folder;
use tidewarp_assign::{Ending, Iteration, Trend};

use crate::study::{StudyRecord, expanded, percent, unfinished_warning};

pub fn warnings(last: &Iteration, history: &[Iteration], goal: f64, expansion: f64) -> Vec<String> {
    let trend = Trend::of(history);
    let of_routes = match trend.ending(goal) {
        _ if last.is_locked_up() => Vec::new(),
        Some(Ending::Converged) => Vec::new(),
        Some(Ending::Level) => level_warnings(history, goal),
        None => vec![unconverged_warning(last, history, goal)],
    };
    let edge = last.knife_edge().map(|[low, high]| {
            format!(
                "The equilibrium is on a knife's edge: a way round a full link is so nearly as fast that 1% of its time decides \
                 whether the trips take {:.0} vehicle-hours or {:.0}. More iterations cannot tell. Check the lengths, speeds and \
                 capacities at the head of the longest queue.",
                expansion * low,
                expansion * high
            )
        });
    let of_sample =
        tidewarp_traffic::sample_interval(1.0 / expansion, |name| last.loading.total(name).unwrap_or(0));
    let others = [edge, late_warning(last, expansion), of_sample, unfinished_warning(last, expansion)];
    of_routes.into_iter().chain(others.into_iter().flatten()).collect()
}

fn level_warnings(history: &[Iteration], goal: f64) -> Vec<String> {
    let of_gap = history.last().filter(|last| last.gap >= goal).map(|last| {
        format!(
            "The vehicle-hours are level, but the gap has stopped falling at {}, and the goal is {}. \
             So single drivers could still gain, and the volumes of single links are less sure than the hours.",
            percent(last.gap),
            percent(goal)
        )
    });
    let of_queues = history.iter().rev().take(2).find(|it| it.has_avoidable_queues()).map(|iteration| {
        format!(
            "The vehicle-hours are level, but {} of them go in queues for a full link whose way round has room, and is nearly as fast. \
             If it is really faster, they are too high. Check the lengths, speeds and capacities at the head of the longest queue.",
            percent(iteration.avoidable_share())
        )
    });
    of_gap.into_iter().chain(of_queues).collect()
}

fn unconverged_warning(last: &Iteration, history: &[Iteration], goal: f64) -> String {
    let trend = Trend::of(history);
    let reasons = [
        (last.gap >= goal).then(|| format!("the gap is {}, and the goal is {}", percent(last.gap), percent(goal))),
        (!trend.hours_are_level()).then(|| match trend.margin_share() {
            Some(share) => format!("the vehicle-hours may still move by {}", percent(share)),
            None => "it is too soon to tell whether the vehicle-hours are level".into(),
        }),
        trend.has_avoidable_queues().then(|| {
            "drivers may still queue for a link that they could go round, and hold up everyone behind them".into()
        }),
        last.breaks_bans().then(|| "some routes still meet a ban in the hours for which it holds".into()),
        last.has_extra_storage().then(|| "the links still have extra storage".into()),
    ];
    let advice = match history.iter().filter(|iteration| iteration.is_locked_up()).count() {
        0 if trend.hours_scatter() => {
            "The hours scatter more than they drift, so more iterations will do little. Use them with their margin.".into()
        }
        0 => "More iterations may help: `tidewarp resume --iterations N` goes on from here.".into(),
        locked => format!("The network locked up in {locked} of them, so it is close to gridlock."),
    };
    let why = Vec::from_iter(reasons.into_iter().flatten()).join("; ");
    format!("The study did not converge: after {} iterations {why}. {advice}", history.len())
}

pub fn earlier_verdict_note(history: &[Iteration]) -> String {
    let margin = Trend::of(history).margin_share();
    let doubt = margin.map(|share| format!(" Its vehicle-hours may still move by {}.", percent(share)));
    format!(
        "An earlier release found this study converged, and that stands, though this one would ask for more iterations.{} \
         `tidewarp resume --gap 0 --iterations N` goes on from here.",
        doubt.unwrap_or_default()
    )
}

fn late_warning(loading: &Iteration, expansion: f64) -> Option<String> {
    loading.has_many_late().then(|| {
        format!(
            "The study did not converge: {} trips come too late to keep clear of a ban's hours, have no other way, and drive on. \
             More iterations are unlikely to help. Check those hours and the trips' departures.",
            expanded(loading.late_trips(), expansion)
        )
    })
}

/// The margin is rounded up, so that it promises no more than it can.
pub fn with_margin(hours: f64, margin: Option<f64>) -> String {
    format!("{hours:.0}{}", margin.map(|margin| format!(" ± {:.0}", margin.ceil())).unwrap_or_default())
}

pub fn in_range([low, high]: [f64; 2]) -> String {
    format!("anything from {low:.0} to {high:.0}")
}

pub fn closing_report(record: &StudyRecord, folder: &Folder) -> String {
    let StudyRecord { iterations, wall_s, trips, unfinished, vehicle_hours, digest, .. } = record;
    let outcome = match (record.ending.or(record.converged.then_some(Ending::Converged)), record.knife_edge) {
        (Some(Ending::Converged), None) => "Converged",
        (Some(Ending::Converged), Some(_)) => "Converged on a knife's edge",
        (Some(Ending::Level), None) => "Levelled off",
        (Some(Ending::Level), Some(_)) => "Levelled off on a knife's edge",
        (None, None) => "Did not converge",
        (None, Some(_)) => "Came to a knife's edge",
    };
    let about = record
        .sample_range
        .map_or_else(|| with_margin(*vehicle_hours, record.vehicle_hours_margin), in_range);
    let hours = match record.knife_edge {
        Some(_) if record.sample_range.is_some() => about,
        Some([low, high]) if record.settled => format!("{about}, or anything from {low:.0} to {high:.0},"),
        Some(ends) => in_range(ends),
        None => about,
    };
    let [gap, goal, driven] =
        [record.gap, Some(record.goal), record.history.last().map(Iteration::driven_gap)]
            .map(|fraction| percent(fraction.unwrap_or_default()));
    format!(
        "{outcome} in {iterations} iterations and {wall_s:.1} s\n  \
         gap      {gap}, against a goal of {goal}; {driven} by the times really driven\n  \
         trips    {trips}, of which {unfinished} unfinished, in {hours} vehicle-hours\n  \
         digest   {digest}\n  \
         results  {}",
        folder.path().display()
    )
}
