//! Signal plans, as the lights that each approach's lanes see.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewarp_model::Time;

use super::stop_line::StatedLanes;
use super::{ClassId, Classes, Green, Hours, Movement, Rules, SignalPlan, Timeline};

/// The movements of an approach that have the same lights all day. Before [`crate::Edition::Corrections`] they share one queue.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LaneGroup {
    /// The links that it leads to.
    pub exits: Vec<u32>,
    /// The most that any of its movements was given.
    pub lanes: Option<f64>,
    pub lights: Lights,
}

/// Where the hours of two overlap, the shorter counts. Outside them all, it is always green.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Lights(Vec<Light>);

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Light {
    hours: Hours,
    cycle_ms: u32,
    /// Where each begins and ends within a cycle that begins at midnight. The last may run on into the next.
    reds: Vec<[u32; 2]>,
    mean_wait_ms: u32,
}

/// A turn, for the classes that have the same greens for it all day.
pub(super) struct LitTurn {
    pub exit: u32,
    pub classes: Classes,
    pub lights: Lights,
    /// For each of the lights.
    lanes: Vec<Vec<StatedLanes>>,
}

impl LitTurn {
    pub fn at(&self, time: Time) -> Option<(Light, &[StatedLanes])> {
        let (light, lanes) = self.lights.0.iter().zip(&self.lanes).find(|(it, _)| it.hours.contains(time))?;
        // The same reds may have been counted from different greens.
        let within_cycle =
            |&[from, to]: &[u32; 2]| [from % light.cycle_ms, from % light.cycle_ms + to - from];
        let mut reds = Vec::from_iter(light.reds.iter().map(within_cycle));
        reds.sort_unstable();
        Some((Light { hours: Hours::ALWAYS, reds, ..*light }, lanes))
    }
}

/// By link. A class that is never let onto a link has no part in its turns.
pub(super) fn lit_turns(rules: &Rules) -> Vec<Vec<LitTurn>> {
    let mut movements = BTreeMap::<[u32; 2], Vec<(usize, &Movement)>>::new();
    for (number, plan) in rules.signal_plans.iter().enumerate() {
        plan.movements.iter().for_each(|it| movements.entry(it.links).or_default().push((number, it)));
    }
    let mut barred = BTreeMap::<u32, Classes>::new();
    for ban in rules.bans.iter().filter(|ban| ban.links.len() == 1 && ban.hours == Hours::ALWAYS) {
        barred.entry(ban.link()).and_modify(|all| *all = all.with(ban.classes)).or_insert(ban.classes);
    }
    let (mut by_link, present) = (Vec::new(), rules.classes_where(|_| true));
    for ([link, exit], movements) in movements {
        let barred = barred.get(&link).copied().filter(|it| !it.include(present)).unwrap_or_default();
        let mut alike = Vec::<(Classes, Vec<(usize, &Movement)>)>::new();
        for class in (0..Classes::MOST as ClassId).filter(|&class| present.without(barred).has(class)) {
            let own = movements.chunk_by(|one, next| one.0 == next.0).flat_map(|of_plan| {
                let own = Vec::from_iter(of_plan.iter().copied().filter(|(_, it)| it.classes.has(class)));
                if own.is_empty() { vec![of_plan[0]] } else { own }
            });
            let (own, class) = (Vec::from_iter(own), Classes::from_iter([class]));
            match alike.iter_mut().find(|(_, theirs)| *theirs == own) {
                Some((classes, _)) => *classes = classes.with(class),
                None => alike.push((class, own)),
            }
        }
        by_link.resize_with(link as usize + 1, Vec::new);
        for (classes, own) in alike {
            let mut lights = Vec::from_iter(own.chunk_by(|one, next| one.0 == next.0).map(|of_plan| {
                let greens = Vec::from_iter(of_plan.iter().flat_map(|(_, it)| &it.greens).copied());
                let lanes = Vec::from_iter(of_plan.iter().map(|(_, it)| (it.lanes, it.lane_set)));
                (Light::new(&rules.signal_plans[of_plan[0].0], &greens), lanes)
            }));
            lights.sort_by_key(|(light, _)| light.precedence());
            let (lights, lanes) = lights.into_iter().unzip();
            by_link[link as usize].push(LitTurn { exit, classes, lights: Lights(lights), lanes });
        }
    }
    by_link
}

/// By link, with the main group first: that with the most lanes, and then the most green.
pub fn lane_groups(plans: &[SignalPlan]) -> Vec<Vec<LaneGroup>> {
    let mut movements = BTreeMap::<[u32; 2], (Option<f64>, Lights)>::new();
    let most = |one: Option<f64>, other: Option<f64>| one.into_iter().chain(other).reduce(f64::max);
    for plan in plans {
        let mut greens = BTreeMap::<_, Vec<Green>>::new();
        for Movement { links, lanes, greens: own, .. } in &plan.movements {
            greens.entry(*links).or_default().extend(own);
            let (known, _) = movements.entry(*links).or_default();
            *known = most(*known, *lanes);
        }
        for (links, greens) in greens {
            movements.entry(links).or_default().1.0.push(Light::new(plan, &greens));
        }
    }
    let mut by_link: Vec<Vec<LaneGroup>> = Vec::new();
    for ([from, to], (lanes, mut lights)) in movements {
        lights.0.sort_by_key(Light::precedence);
        by_link.resize(from as usize + 1, Vec::new());
        let groups = &mut by_link[from as usize];
        match groups.iter_mut().find(|group| group.lights == lights) {
            Some(group) => {
                group.exits.push(to);
                group.lanes = most(group.lanes, lanes);
            }
            None => groups.push(LaneGroup { exits: vec![to], lanes, lights }),
        }
    }
    let rank = |LaneGroup { exits, lanes, lights }: &LaneGroup| {
        Reverse((
            lanes.map(f64::to_bits),
            lights.green_share(lights.0[0].hours.from.into()).to_bits(),
            exits.len(),
        ))
    };
    by_link.iter_mut().for_each(|groups| groups.sort_by_key(rank));
    by_link
}

impl Light {
    fn new(&SignalPlan { hours, cycle_ms, offset_ms, .. }: &SignalPlan, greens: &[Green]) -> Self {
        let span = |green: &Green| {
            let start = (offset_ms % cycle_ms + green.start_ms % cycle_ms) % cycle_ms;
            [start, start + green.length_ms.min(cycle_ms)]
        };
        let mut greens = Vec::from_iter(greens.iter().map(span));
        greens.sort_unstable();
        let (first, mut reds) = (greens[0][0], Vec::new());
        let mut red_from = greens.iter().map(|[_, end]| end.saturating_sub(cycle_ms)).fold(first, u32::max);
        for [start, end] in greens.into_iter().chain([[first + cycle_ms; 2]]) {
            reds.extend((red_from < start).then_some([red_from, start]));
            red_from = red_from.max(end);
        }
        let squares: u64 = reds.iter().map(|[from, to]| u64::from(to - from).pow(2)).sum();
        Self { hours, cycle_ms, reds, mean_wait_ms: (squares / (2 * u64::from(cycle_ms))) as u32 }
    }

    fn precedence(&self) -> (u32, u32) {
        (self.hours.to.saturating_sub(self.hours.from), self.hours.from)
    }

    pub(crate) fn red_ms(&self) -> u32 {
        self.reds.iter().map(|[from, to]| to - from).sum()
    }

    pub(super) fn green_share(&self) -> f64 {
        1.0 - f64::from(self.red_ms()) / f64::from(self.cycle_ms)
    }

    /// A headway that may have been rounded down by this share of itself, made just so long that this adds no vehicle to a green.
    pub(crate) fn fitting_headway_ms(&self, headway_ms: u32, doubt: f64) -> u32 {
        let next_reds = self
            .reds
            .iter()
            .skip(1)
            .map(|red| red[0])
            .chain(self.reds.first().map(|red| red[0] + self.cycle_ms));
        let fitting = self.reds.iter().zip(next_reds).filter_map(|(red, next)| {
            let green_ms = next.checked_sub(red[1]).filter(|&ms| ms >= headway_ms)?;
            Some(green_ms.div_ceil(green_ms / headway_ms))
        });
        fitting
            .filter(|&ms| f64::from(ms - headway_ms) <= (doubt * f64::from(headway_ms)).ceil())
            .max()
            .unwrap_or(headway_ms)
    }

    /// The share of the time for which both are green.
    pub(super) fn green_share_with(&self, other: &Self) -> f64 {
        let cycle = self.cycle_ms;
        if cycle != other.cycle_ms {
            return self.green_share() * other.green_share();
        }
        let mut both_red = 0;
        for [from, to] in self.reds.iter().map(|red| red.map(|time| time + cycle)) {
            for (red, shift) in other.reds.iter().flat_map(|red| [0, cycle, 2 * cycle].map(|it| (red, it))) {
                both_red += to.min(red[1] + shift).saturating_sub(from.max(red[0] + shift));
            }
        }
        f64::from((cycle + both_red).saturating_sub(self.red_ms() + other.red_ms())) / f64::from(cycle)
    }

    fn wait_ms(&self, time: Time) -> u32 {
        let phase = (time % Time::from(self.cycle_ms)) as u32;
        let left_of = |&[from, to]: &[u32; 2]| {
            [phase, phase + self.cycle_ms]
                .into_iter()
                .find(|phase| (from..to).contains(phase))
                .map(|phase| to - phase)
        };
        self.reds.iter().find_map(left_of).unwrap_or(0)
    }
}

impl Lights {
    pub const NONE: &Self = &Self(Vec::new());

    pub(crate) fn in_turn(lights: &Timeline<Option<Light>>) -> Self {
        let light = |from: Time| {
            let hours = Hours { from: from as u32, to: lights.until(from).try_into().unwrap_or(u32::MAX) };
            Some(Light { hours, ..lights.at(from).clone()? })
        };
        Self(lights.changes().filter_map(light).collect())
    }

    pub(super) fn changes(&self) -> impl Iterator<Item = Time> {
        self.0.iter().flat_map(|light| [light.hours.from, light.hours.to]).map(Time::from)
    }

    #[inline]
    pub fn is_none(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    fn at(&self, time: Time) -> Option<&Light> {
        self.0.iter().find(|light| light.hours.contains(time))
    }

    /// Whether any is in force at some moment of a span.
    pub fn act_within(&self, span: std::ops::Range<Time>) -> bool {
        self.0.iter().any(|it| Time::from(it.hours.from) < span.end && span.start < it.hours.to.into())
    }

    /// The first moment from `time` on at which it is not red.
    pub fn next_green(&self, mut time: Time) -> Time {
        loop {
            let green = time + self.at(time).map_or(0, |light| Time::from(light.wait_ms(time)));
            match self.changes().filter(|&change| time < change && change <= green).min() {
                Some(change) => time = change,
                None => return green,
            }
        }
    }

    /// That of a lone vehicle which comes at a random moment of the cycle.
    #[inline]
    pub fn mean_wait_ms(&self, time: Time) -> u32 {
        self.at(time).map_or(0, |light| light.mean_wait_ms)
    }

    /// In a cycle.
    pub fn red_ms(&self, time: Time) -> u32 {
        self.at(time).map_or(0, Light::red_ms)
    }

    pub fn green_share(&self, time: Time) -> f64 {
        self.at(time).map_or(1.0, Light::green_share)
    }
}
