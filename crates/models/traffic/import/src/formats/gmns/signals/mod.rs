//! Fixed-time plans for each node, from the timing tables of its controller.

mod cycle;
mod masters;
mod tables;

use std::collections::{BTreeMap, BTreeSet};

use tidewarp_traffic::rules::{ClassId, Classes, Green, Hours, Movement, SignalPlan};

use super::calendar::{Calendar, Timed, timeline};
use super::movements::Movements;
use super::{open_table, table_with_rows};
use crate::formats::input::Folder;
use crate::notes::{Kind, Notes};
use crate::problem::{Errors, Located, Result};
use crate::roads::{Roads, id_order};
use cycle::{Cycle, Phase};
use tables::{PHASE_ID, PLAN_ID, Plan, Turns};

/// The tables give yellow and all-red as one time, of which about this much is the latter.
const ALL_RED_S: f64 = 1.0;

/// What one plan does at one node: the cycle, and for each turn and movement when its greens begin, turn yellow and have cleared.
#[derive(Default, PartialEq)]
struct NodePlan {
    cycle_ms: u32,
    greens: BTreeMap<[u32; 2], Vec<(String, [u32; 3])>>,
}

pub fn add(
    folder: &Folder,
    movements: &Movements,
    calendar: &Calendar,
    roads: &mut Roads,
    notes: &mut Notes,
) -> Result<()> {
    let has = |name: &&str| table_with_rows(folder, name).is_some();
    let of_turns = ["signal_phase_mvmt", "signal_timing_mvmt"].into_iter().find(has);
    let Some(of_turns) = of_turns.filter(|_| ["signal_timing_plan", "signal_timing_phase"].iter().all(has))
    else {
        return Ok(());
    };
    let mut open = |name, keys| open_table(folder, name, keys, notes);
    let (Some(plans), Some(phases), Some(turns), offsets, _) = (
        open("signal_timing_plan", PLAN_ID)?,
        open("signal_timing_phase", PHASE_ID)?,
        open(of_turns, PHASE_ID)?,
        open("signal_coordination", PLAN_ID)?,
        open("signal_controller", &[])?,
    ) else {
        return Ok(());
    };
    let mut plans = tables::read_plans(plans, calendar, notes)?;
    tables::read_phases(phases, &mut plans, notes)?;
    offsets.map_or(Ok(()), |table| tables::read_offsets(table, &mut plans))?;
    masters::count_from_midnight(&mut plans)?;
    let turns = tables::read_turns(turns, &plans, movements, notes)?;

    let (mut by_node, mut errors) = (BTreeMap::<usize, Vec<Timed<NodePlan>>>::new(), Errors::default());
    for mut plan in plans.into_values().filter(|plan| !plan.hours.is_empty()) {
        for (node, at_node) in errors.keep(by_nodes(&mut plan, &turns, roads, notes)).into_iter().flatten() {
            let value = at_node.complete(movements, &plan.place, notes);
            by_node.entry(node).or_default().push(Timed {
                place: plan.place.clone(),
                hours: plan.hours.clone(),
                value,
            });
        }
    }
    for plans in by_node.values() {
        for (hours, plan) in errors.keep(timeline(None, plans, |plan| Some(Some(plan)))).into_iter().flatten()
        {
            let plan = plan.and_then(|plan| errors.keep(plan.in_hours(hours, movements, roads)));
            roads.rules.signal_plans.extend(plan);
        }
    }
    notes.remark(format!("nodes with signal plans: {}", by_node.len()));
    errors.finish()
}

fn by_nodes(
    plan: &mut Plan,
    turns: &Turns,
    roads: &Roads,
    notes: &mut Notes,
) -> Result<BTreeMap<usize, NodePlan>> {
    // Coordinated controllers may share a plan. Each then numbers its phases afresh, and has its own offset.
    plan.phases.sort_by(|one, other| id_order(&one.id).cmp(&id_order(&other.id)));
    plan.offsets
        .sort_by_key(|it| (it.controller != plan.controller, it.controller.len(), it.controller.clone()));
    let mut controllers = Vec::<Vec<Phase>>::new();
    for phase in plan.phases.drain(..) {
        match controllers
            .last_mut()
            .filter(|own| phase.number.is_none() || own.iter().all(|it| it.number != phase.number))
        {
            Some(own) => own.push(phase),
            None => controllers.push(vec![phase]),
        }
    }
    // A phase that is served twice in a cycle begins no other controller.
    let nodes_of = |phases: &[Phase]| {
        BTreeSet::from_iter(
            phases
                .iter()
                .flat_map(|phase| &turns[&phase.id])
                .map(|(turn, _)| roads.links[turn[0] as usize].to),
        )
    };
    controllers.dedup_by(|later, earlier| {
        let [own, theirs] = [&*later, &*earlier].map(|phases| nodes_of(phases));
        let length_s = later.iter().map(|phase| phase.green_s + phase.clearance_s).sum::<f64>();
        let is_part =
            plan.cycle_s.map_or(plan.offsets.len() < 2, |cycle_s| length_s + cycle::ROUNDING_S < cycle_s);
        let is_same = if own.is_empty() || theirs.is_empty() { is_part } else { !own.is_disjoint(&theirs) };
        if is_same {
            earlier.append(later);
        }
        is_same
    });
    let mut nodes = BTreeMap::<usize, NodePlan>::new();
    let serves_traffic = |phases: &[Phase]| phases.iter().any(|phase| !turns[&phase.id].is_empty());
    for (controller, phases) in controllers.iter().enumerate().filter(|(_, phases)| serves_traffic(phases)) {
        let Cycle { length_s, timings } = Cycle::of(phases, plan.cycle_s, &plan.place, notes)?;
        let shift = plan.offsets.get(controller).map_or(0.0, |offset| {
            let coordinated =
                phases.iter().position(|phase| offset.phase.is_some() && phase.number == offset.phase);
            offset.seconds
                - coordinated.map_or(0.0, |phase| match offset.part.as_str() {
                    "begin_of_yellow" => timings[phase].yellow,
                    "begin_of_red" => timings[phase].yellow.max(timings[phase].end - ALL_RED_S),
                    _ => timings[phase].green,
                })
        });
        let ms = |seconds: f64| (seconds * 1000.0).round() as u32;
        for (phase, timing) in phases.iter().zip(timings).filter(|(_, it)| ms(it.yellow - it.green) > 0) {
            let start = ms((timing.green + shift).rem_euclid(length_s)) % ms(length_s);
            for (turn, id) in &turns[&phase.id] {
                let node = nodes.entry(roads.links[turn[0] as usize].to).or_default();
                if ![0, ms(length_s)].contains(&std::mem::replace(&mut node.cycle_ms, ms(length_s))) {
                    return Err(plan
                        .place
                        .clone()
                        .error("this plan repeats the numbers of its phases", "give each its own"));
                }
                let times =
                    [timing.green, timing.yellow, timing.end].map(|time| start + ms(time - timing.green));
                node.greens.entry(*turn).or_default().push((id.clone(), times));
            }
        }
    }
    Ok(nodes)
}

impl NodePlan {
    /// A turn that is in no phase goes with the others from its link, if any of those is in one.
    fn complete(mut self, movements: &Movements, at: &impl Located, notes: &mut Notes) -> Self {
        for link in BTreeSet::from_iter(self.greens.keys().map(|&[from, _]| from)) {
            let from_it = [link, 0]..=[link, u32::MAX];
            let all =
                Vec::from_iter(self.greens.range(from_it.clone()).flat_map(|(_, own)| own).map(|it| it.1));
            for (&turn, rows) in movements.turns.range(from_it) {
                let driven = || rows.iter().filter(|row| row.is_driven());
                if driven().next().is_some() && !self.greens.contains_key(&turn) {
                    notes.tally(
                        Kind::Guess,
                        "movements in no phase of a plan, given the greens of their approach",
                        at,
                    );
                    let greens = driven().flat_map(|row| all.iter().map(|&times| (row.id.clone(), times)));
                    self.greens.insert(turn, greens.collect());
                }
            }
        }
        self.greens.values_mut().for_each(|greens| greens.sort());
        self
    }

    /// Each class has the lanes and the greens of those of a turn's rows that admit it.
    fn in_hours(&self, hours: Hours, movements: &Movements, roads: &Roads) -> Result<SignalPlan> {
        let mut plan = SignalPlan { hours, cycle_ms: self.cycle_ms, offset_ms: 0, movements: Vec::new() };
        for &links in self.greens.keys() {
            let first = plan.movements.len();
            for class in 0..roads.rules.classes.len().max(1) as ClassId {
                let Some(own) = self.movement(links, class, hours, movements, roads)? else { continue };
                let is_alike = |it: &&mut Movement| **it == Movement { classes: it.classes, ..own.clone() };
                match plan.movements[first..].iter_mut().find(is_alike) {
                    Some(alike) => alike.classes = alike.classes.with(own.classes),
                    None => plan.movements.push(own),
                }
            }
            if let [only] = &mut plan.movements[first..] {
                only.classes = Classes::ALL;
            }
        }
        Ok(plan)
    }

    /// `None` if the class may not make the turn. One whose rows are in no phase goes with the approach's other turns.
    fn movement(
        &self,
        links @ [link, _]: [u32; 2],
        class: ClassId,
        hours: Hours,
        movements: &Movements,
        roads: &Roads,
    ) -> Result<Option<Movement>> {
        let mut rows = Vec::new();
        for row in &movements.turns[&links] {
            rows.extend(row.admitted(hours)?.has(class).then_some(row));
        }
        let own = self.greens[&links].iter().filter(|(id, _)| rows.iter().any(|row| row.id == *id));
        let mut greens = Vec::from_iter(own.map(|it| it.1));
        if greens.is_empty() {
            let others = self.greens.range([link, 0]..=[link, u32::MAX]).filter(|(turn, _)| **turn != links);
            greens.extend(others.flat_map(|(_, greens)| greens).map(|it| it.1));
        }
        if greens.is_empty() {
            greens.extend(self.greens[&links].iter().map(|it| it.1));
        }
        let used = BTreeSet::from_iter(rows.iter().flat_map(|row| &row.lanes).copied());
        let bays = used.iter().filter(|&&lane| lane < 0).count() as f64;
        let usual = roads.links[link as usize].lanes;
        let lanes = (used.len() as f64).min(usual + bays);
        let first_bay = Movement::BAYS.trailing_zeros() as i32;
        let bit = |lane: i32| {
            if f64::from(lane) > usual.ceil() { first_bay + lane % first_bay } else { lane.rem_euclid(64) }
        };
        Ok((!rows.is_empty()).then(|| Movement {
            links,
            lanes: Some(lanes).filter(|&it| it > 0.0 && rows.iter().all(|row| !row.lanes.is_empty())),
            greens: joined(greens, self.cycle_ms),
            lane_set: used.iter().fold(0, |set, &lane| set | 1 << bit(lane)),
            classes: Classes::from_iter([class]),
        }))
    }
}

/// A turn that has phases one after the other stays green between them. The time that a queue needs to start is
/// about that which it takes from the yellow, so the green that is shown is the effective one.
fn joined(mut phases: Vec<[u32; 3]>, cycle_ms: u32) -> Vec<Green> {
    phases.sort_unstable();
    let absorb = |earlier: &mut [u32; 3], later: [u32; 3]| {
        // Each time is rounded by itself.
        let follows = later[0] <= earlier[2] + 2;
        if follows {
            *earlier = [earlier[0], earlier[1].max(later[1]), earlier[2].max(later[2])];
        }
        follows
    };
    phases.dedup_by(|later, earlier| absorb(earlier, *later));
    while let Some(first) = phases.first().map(|first| first.map(|time| time + cycle_ms))
        && absorb(phases.last_mut().expect("there is a first"), first)
        && phases.len() > 1
    {
        phases.remove(0);
    }
    phases
        .iter()
        .map(|&[start_ms, yellow, _]| Green { start_ms, length_ms: (yellow - start_ms).min(cycle_ms) })
        .collect()
}
