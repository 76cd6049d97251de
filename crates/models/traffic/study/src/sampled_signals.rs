//! The waiting at signals that a sample cannot show.
//!
//! Its few vehicles leave together once a red ends, so it lacks the time in which a real queue clears. And the capacity
//! that it saves up lets out vehicles that would be left over at the end of a green.

use std::collections::BTreeMap;

use anyhow::Result;
use tidewarp::{Model, Time};
use tidewarp_assign::{Equilibrium, Loading};
use tidewarp_import::Imported;
use tidewarp_traffic::Link;
use tidewarp_traffic::rules::{ClassId, GroupInForce, Rulebook};

use crate::recount::{Bin, Count};
use crate::runner::SideRunner;

const BIN_MS: Time = 900_000;

/// A lane group during one bin.
struct StopLine {
    /// In the sample's vehicles.
    capacity: f64,
    green_share: f64,
    lone_wait_ms: f64,
}

/// The hours that the vehicles of a sample's last loading would have waited besides, in real queues.
pub fn hidden_hours(runner: &mut SideRunner, equilibrium: &Equilibrium) -> Result<f64> {
    let count = Count::of(equilibrium)?;
    let model = Loading::<Imported>::from_scenario(&count.loading)?;
    let (roads, rulebook) = (&model.network.roads, model.network.roads.rulebook().map(|it| &**it));
    let is_lit = |link: &Link| link.signal.is_some() || rulebook.is_some_and(|it| it.has_plan(link.id));
    let lit = roads.all_entering(0..roads.intersections()).map(|(link, _)| link).filter(is_lit);
    let mut lit = BTreeMap::from_iter(lit.map(|link| (link.id, (link, BTreeMap::<Time, f64>::new()))));
    if lit.is_empty() {
        return Ok(0.0);
    }

    count.read(runner, "at-signals", BIN_MS, |Bin { link, end, volume, .. }| {
        if let Some((_, volumes)) = lit.get_mut(&link) {
            *volumes.entry(end).or_default() += volume;
        }
    })?;
    let of_link = |(link, volumes): &(Link, BTreeMap<Time, f64>)| {
        let onward = link.onward(&roads.links(&(link.to..link.to + 1).into()));
        hidden_ms(volumes, |time| stop_lines(link, &onward, rulebook, time))
    };
    Ok(lit.values().map(of_link).sum::<f64>() / 3.6e6)
}

fn stop_lines(link: &Link, onward: &[u32], rulebook: Option<&Rulebook>, time: Time) -> Vec<StopLine> {
    let headway_ms = rulebook.map_or(*link, |it| it.of(link.id).in_force(link, time)).headway_ms;
    let line = |flow: f64, green_share: f64, lone_wait_ms: u32| StopLine {
        capacity: flow * green_share * BIN_MS as f64 / f64::from(headway_ms),
        green_share,
        lone_wait_ms: lone_wait_ms.into(),
    };
    let Some(rulebook) = rulebook.filter(|it| it.has_plan(link.id)) else {
        return Vec::from_iter(
            link.signal.map(|it| line(1.0, f64::from(it.green_s) / f64::from(it.cycle_s), it.mean_wait_ms())),
        );
    };
    let of_group = |group: &GroupInForce| {
        let wait_ms = group.turns.first().and_then(|&(exit, classes)| {
            let class = (0..rulebook.rules().classes.len().max(1) as ClassId).find(|&it| classes.has(it))?;
            Some(rulebook.signal_wait_ms([link.id, exit], class, time))
        });
        line(group.flow, group.green_share(), wait_ms.unwrap_or(0))
    };
    rulebook.lane_groups_at(link.id, link.lanes.into(), onward, time).iter().map(of_group).collect()
}

/// `volumes` are by the end of their bin. They do not tell lane groups apart, so those are filled in turn.
fn hidden_ms(volumes: &BTreeMap<Time, f64>, lines_at: impl Fn(Time) -> Vec<StopLine>) -> f64 {
    let (mut total_ms, mut left_over, mut last_end) = (0.0, 0.0_f64, 0);
    for (&end, &volume) in volumes {
        let (lines, mut rest) = (lines_at(end.saturating_sub(BIN_MS / 2)), volume);
        for line in lines.iter().filter(|line| line.capacity > 0.0) {
            let own = rest.min(line.capacity);
            rest -= own;
            // Webster's uniform delay is a lone vehicle's wait over one less this ratio.
            let ratio = line.green_share * own / line.capacity;
            total_ms += if ratio < 1.0 { own * line.lone_wait_ms * ratio / (1.0 - ratio) } else { 0.0 };
        }
        let capacity: f64 = lines.iter().map(|line| line.capacity).sum();
        let before = if end - last_end <= BIN_MS { left_over } else { 0.0 };
        (left_over, last_end) = ((before + volume - capacity).max(0.0), end);
        total_ms += left_over * BIN_MS as f64;
    }
    total_ms
}
