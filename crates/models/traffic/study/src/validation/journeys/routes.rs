//! From the rows of a file of journeys to routes through the network.

use std::collections::HashMap;

use tidewarp_import::{Errors, InputError};
use tidewarp_report::Roads;
use tidewarp_traffic::Link;

use super::file::{Row, Timing};
use crate::counts::links_at;

/// No driver is this many times as fast as free flow.
const IMPOSSIBLY_FAST: f64 = 3.0;
/// Nor so many times as slow, for over a quarter of an hour. Seconds that are taken for minutes make it sixty.
const IMPOSSIBLY_SLOW: f64 = 30.0;
const LONGEST_STOP_S: f64 = 900.0;

type Steps = Vec<(Link, Option<f64>)>;

/// For each route and period, in the file's order: its first row, and its links with the seconds from its start.
pub fn of<'a>(rows: &'a [Row], timing: Timing, roads: &Roads) -> Result<Vec<(&'a Row, Steps)>, InputError> {
    let (mut journeys, mut places, mut errors) = (Vec::<Vec<_>>::new(), HashMap::new(), Errors::default());
    let sites = rows.iter().map(|row| (row.place.clone(), row.link_id.clone(), row.ends.clone()));
    for (row, links) in rows.iter().zip(links_at(sites, roads)) {
        let place = *places.entry((&row.route, &row.period)).or_insert(journeys.len());
        journeys.resize_with(journeys.len().max(place + 1), Vec::new);
        journeys[place].extend(errors.keep(links).map(|links| (row, links)));
    }
    std::mem::take(&mut errors).finish()?;
    for own in &mut journeys {
        own.sort_by(|one, other| one.0.sequence.unwrap_or(0.0).total_cmp(&other.0.sequence.unwrap_or(0.0)));
    }
    // One time that falls shows that none of the file's are cumulative.
    let has_a_fall = journeys.iter().any(|own| !own.iter().filter_map(|it| it.0.seconds).is_sorted());
    let timing = if timing == Timing::Observed && has_a_fall { Timing::Link } else { timing };
    let route = |own: Vec<(&'a Row, Vec<Link>)>| {
        let (rows, choices): (Vec<_>, Vec<_>) = own.into_iter().unzip();
        if let Some(twins) =
            rows.windows(2).find(|it| it[0].sequence.is_some() && it[0].sequence == it[1].sequence)
        {
            let fix = "give each link of a route one row for each period, with the mean of the runs that were timed";
            return Err(wrong(twins[1], "has this sequence twice", fix));
        }
        let links = path(&rows, &choices, roads)?;
        let times = times(&rows, timing, &links)?;
        Ok((rows[0], links.into_iter().zip(times).collect()))
    };
    let routes = journeys.into_iter().filter_map(|own| errors.keep(route(own))).collect();
    errors.finish().and(Ok(routes))
}

fn wrong(row: &Row, problem: &str, fix: &str) -> InputError {
    row.place.clone().error(format!("the route `{}` {problem}", row.route), fix)
}

/// One of each row's `choices`, such that each leads to the next. Of a road's lanes, the general ones come first.
fn path(rows: &[&Row], choices: &[Vec<Link>], roads: &Roads) -> Result<Vec<Link>, InputError> {
    let follow = |&first: &Link| {
        let onward = choices[1..].iter().scan(first, |last, links| {
            *last = *links.iter().find(|link| link.from == last.to)?;
            Some(*last)
        });
        Vec::from_iter([first].into_iter().chain(onward))
    };
    let forward = follow(&choices[0][0]);
    let back = choices[0].iter().find(|link| link.from != forward[0].from).map(follow).unwrap_or_default();
    if forward.len() == rows.len() && back.len() == rows.len() {
        return Err(wrong(
            rows[0],
            "may run either way",
            "give its first link's from_node_id and to_node_id",
        ));
    }
    let longest = if back.len() > forward.len() { back } else { forward };
    match rows.get(longest.len()) {
        None => Ok(longest),
        Some(row) => {
            let name = roads.link_name(&longest[longest.len() - 1]);
            let problem = format!(
                "breaks off: this link does not leave the node {}, where `{}` ends",
                name.to, name.id
            );
            Err(wrong(row, &problem, "list all its links, in the order in which they are driven"))
        }
    }
}

/// From the route's start.
fn times(rows: &[&Row], timing: Timing, links: &[Link]) -> Result<Vec<Option<f64>>, InputError> {
    let (last, timed) =
        (rows[rows.len() - 1], Vec::from_iter(rows.iter().filter_map(|row| Some((row, row.seconds?)))));
    let Some(last_s) = last.seconds else {
        return Err(wrong(
            last,
            "has no time for its last link",
            "give it one, which may be that of the whole route",
        ));
    };
    let fall = timed.windows(2).find(|pair| pair[1].1 < pair[0].1).map(|pair| pair[1].0);
    let free_s = links.iter().map(|link| f64::from(link.free_flow_ms)).sum::<f64>() / 1000.0;
    match (timing, fall) {
        (Timing::Cumulative, Some(row)) => {
            return Err(wrong(
                row,
                "has a cumulative time that falls",
                "head the column observed_seconds if each time is for its own link",
            ));
        }
        // They never fall, and the last alone would do for the whole route.
        (Timing::Observed, None) if timed.len() > 1 && last_s >= 0.8 * free_s => {
            let fix = "head the column link_seconds if each is for its own link, or cumulative_seconds if it is from the route's \
                       start. Give a whole route's time only in its last row";
            return Err(wrong(last, "has times that may be for single links, or from its start", fix));
        }
        (Timing::Cumulative, None) if timed.len() > 1 && timed[0].1 == last_s => {
            return Err(wrong(
                last,
                "has one time in every row",
                "give a whole route's time only in its last row",
            ));
        }
        _ => {}
    }
    let mut total_s = 0.0;
    let since_start = |row: &&Row| {
        total_s = row.seconds? + if timing == Timing::Cumulative { 0.0 } else { total_s };
        Some(total_s)
    };
    let times = rows.iter().map(since_start).collect();
    if IMPOSSIBLY_FAST * total_s < free_s || total_s > LONGEST_STOP_S.max(IMPOSSIBLY_SLOW * free_s) {
        let problem = format!("was driven in {total_s:.0} s, but takes {free_s:.0} s when it is empty");
        return Err(wrong(
            last,
            &problem,
            "check its links, and whether the times are minutes (observed_minutes) or seconds (observed_seconds)",
        ));
    }
    Ok(times)
}
