//! The search. It keeps the cheapest way to each vertex, which gives the cheapest route unless a dearer way would have
//! come at a better time of day. Where tolls make that likely, it can keep several.

mod fronts;
mod tariff;
mod tree;

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidewarp_model::{LpId, Time};
use tidewarp_traffic::rules::ClassId;

pub use self::tariff::{Tariff, Window};
pub use self::tree::Tree;
use crate::histories::Vertex;
use crate::landmarks::Landmarks;
use crate::roadmap::{ArcId, NEVER, Roadmap, Ruled};
use crate::stop_lines::Turn;

/// The links' times, and any waits at the turns of signal plans beyond those that the roadmap knows of.
pub trait Clock {
    /// The time since the departure on leaving an arc, given that on entering it.
    fn after(&self, arc: ArcId, elapsed_ms: u32) -> u32;

    /// For one who comes to a turn so long after the departure.
    #[inline(always)]
    fn at_turn_ms(&self, _turn: Turn, _elapsed_ms: u32) -> u32 {
        0
    }
}

impl<F: Fn(ArcId, u32) -> u32> Clock for F {
    #[inline(always)]
    fn after(&self, arc: ArcId, elapsed_ms: u32) -> u32 {
        self(arc, elapsed_ms)
    }
}

/// Who sets out, from where and when.
#[derive(Clone, Copy, Debug)]
pub struct Start {
    pub origin: LpId,
    pub class: ClassId,
    /// The moment from which the clock counts.
    pub depart: Time,
    /// The link at whose end the driver is, if that matters.
    pub came_by: Option<ArcId>,
    /// Stands for the links before that one, as far as a ban begins with them. [`Roadmap::trail_after`] gives it.
    pub trail: u16,
    /// Whether the trip begins there. Its first turn may then be banned, but takes no time.
    pub is_parked: bool,
    /// A ban counts if it is in force within this time of the moment at which the driver expects to meet it.
    pub caution_ms: u32,
    /// Whether the driver waits for the end of a ban, where that [can be done](tidewarp_traffic::rules::Rulebook::end_of_ban).
    pub waits: bool,
    /// Where routes [follow the lights](Roadmap::follow_lights): whether there are no queues at them, and how far lights and queues are put forward.
    pub is_alone: bool,
    pub lights_ahead_ms: i32,
}

/// What a route must do.
#[derive(Clone, Copy, Debug)]
pub struct Journey {
    pub start: Start,
    /// Where the search ends, and the arc that is driven from there.
    pub goal: LpId,
    pub last: Option<ArcId>,
}

/// What it takes to get somewhere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reach {
    /// The time, and the tolls at the value of time.
    pub cost_ms: u32,
    pub elapsed_ms: u32,
}

/// Which of two equal ways to a vertex is taken.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Ties {
    /// The route then depends on the costs alone, and not on the landmarks or the order of the search.
    #[default]
    LowerArc,
    FirstFound,
}

/// The working memory of searches, and what the last one found.
#[derive(Default)]
pub struct Search {
    ties: Ties,
    first: Vertex,
    /// The label after those of the vertices, which is for the end of a journey's last arc.
    end: Vertex,
    labels: Vec<Label>,
    reached: Vec<Vertex>,
    /// The least that a route through a vertex could cost, above the vertex.
    open: BinaryHeap<Reverse<u64>>,
    /// These two are empty unless there are rules. By vertex, the time since the departure.
    elapsed_ms: Vec<u32>,
    /// By intersection, its cheapest vertex.
    arrivals: Vec<Vertex>,
    fronts: fronts::Fronts,
}

#[derive(Clone, Copy)]
struct Label {
    cost_ms: u32,
    /// The bound on the cost still to come.
    remaining_ms: u32,
    arc: ArcId,
    previous: Vertex,
}

/// Where a search stops.
#[derive(Clone, Copy, PartialEq)]
enum Goal {
    Everywhere,
    Intersection(LpId),
    Arc(ArcId),
}

impl Label {
    const UNREACHED: Self = Self { cost_ms: NEVER, remaining_ms: 0, arc: 0, previous: 0 };
}

impl Start {
    pub const USUAL_CAUTION_MS: u32 = 60_000;

    pub fn new(origin: LpId, class: ClassId, depart: Time) -> Self {
        Self {
            origin,
            class,
            depart,
            came_by: None,
            trail: 0,
            is_parked: false,
            caution_ms: Self::USUAL_CAUTION_MS,
            waits: false,
            is_alone: false,
            lights_ahead_ms: 0,
        }
    }

    fn vertex(self, ruled: Option<&Ruled>) -> Vertex {
        let after = |(arc, Ruled { histories, links, .. }): (ArcId, &Ruled)| match usize::from(self.trail) {
            0 => histories.next(self.origin, arc, links[arc as usize]),
            trail => histories.trails(links[arc as usize])[trail - 1],
        };
        self.came_by.zip(ruled).map_or(self.origin, after)
    }

    /// A trip that ends at a signal waits there too.
    #[inline(always)]
    fn finish(self, ruled: Option<&Ruled>, (at, so_far): (Vertex, Reach), clock: &impl Clock) -> Reach {
        let ruled = ruled.filter(|_| so_far.elapsed_ms > 0);
        let wait_ms = ruled.map_or(0, |ruled| {
            ruled.stop_line_ms(self, ruled.histories.links(at), None, so_far.elapsed_ms, clock)
        });
        Reach {
            cost_ms: so_far.cost_ms.saturating_add(wait_ms),
            elapsed_ms: so_far.elapsed_ms.saturating_add(wait_ms),
        }
    }

    /// Drives an arc from a vertex, unless it is closed or banned. `head` is the intersection that it enters.
    #[inline(always)]
    fn step(
        self,
        ruled: Option<&Ruled>,
        (from, so_far): (Vertex, Reach),
        (arc, head): (ArcId, LpId),
        clock: &impl Clock,
    ) -> Option<(Vertex, Reach)> {
        let Some(ruled @ Ruled { rulebook, links, histories, .. }) = ruled else {
            let elapsed_ms = clock.after(arc, so_far.elapsed_ms);
            return Some((head, Reach { cost_ms: elapsed_ms, elapsed_ms })).filter(|_| elapsed_ms != NEVER);
        };
        match ruled.turns[ruled.rows[from as usize].wrapping_add(arc) as usize] {
            Ruled::BANNED => return None,
            Ruled::DEPENDS => {}
            to => {
                let elapsed_ms = clock.after(arc, so_far.elapsed_ms);
                let cost_ms = elapsed_ms.saturating_add(so_far.cost_ms - so_far.elapsed_ms);
                return (cost_ms != NEVER).then_some((to, Reach { cost_ms, elapsed_ms }));
            }
        }
        let (link, now) = (links[arc as usize], self.depart + Time::from(so_far.elapsed_ms));
        let behind = histories.links(from);
        let (mut entry, mut ready_ms) =
            (rulebook.entry(behind, link, self.class, now, self.caution_ms), so_far.elapsed_ms);
        if entry.is_banned {
            let lifted =
                self.waits.then(|| rulebook.end_of_ban(behind, link, self.class, now, self.caution_ms))??;
            (entry, ready_ms) =
                (rulebook.entry(behind, link, self.class, lifted, 0), (lifted - self.depart) as u32);
        }
        let wait_ms = ruled.stop_line_ms(self, behind, Some(link), ready_ms, clock);
        let turn_ms = if self.is_parked && so_far.elapsed_ms == 0 {
            0
        } else {
            wait_ms.saturating_add(entry.penalty_ms)
        };
        let elapsed_ms = clock.after(arc, ready_ms.saturating_add(turn_ms));
        let tolls_ms =
            (so_far.cost_ms - so_far.elapsed_ms).saturating_add(rulebook.worth_ms(entry.toll, self.class));
        let cost_ms = elapsed_ms.saturating_add(tolls_ms);
        (cost_ms != NEVER).then(|| (histories.next(from, arc, link), Reach { cost_ms, elapsed_ms }))
    }
}

impl Journey {
    /// The route that a search for it has found.
    pub fn route(self, search: &Search) -> Vec<ArcId> {
        match search.labels[search.end as usize].cost_ms {
            NEVER => search.route(self.goal).into_iter().chain(self.last).collect(),
            _ => search.route_to_vertex(search.end),
        }
    }
}

impl Roadmap {
    /// The [`Start::trail`] at the end of an arc that is driven from a start.
    pub fn trail_after(&self, start: Start, arc: ArcId) -> u16 {
        let Some(ruled @ Ruled { histories, links, .. }) = &self.ruled else { return 0 };
        let vertex = histories.next(start.vertex(Some(ruled)), arc, links[arc as usize]);
        histories.trails(links[arc as usize]).binary_search(&vertex).map_or(0, |place| place as u16 + 1)
    }

    /// The links that were driven just before a start, as far as any rule begins with them.
    pub fn behind(&self, start: Start) -> &[u32] {
        self.ruled.as_ref().map_or(&[], |ruled| ruled.histories.links(start.vertex(Some(ruled))))
    }

    /// What a route takes, unless it is closed or banned. Each of its arcs must begin where the last one ended.
    #[inline]
    pub fn cost_of(
        &self,
        start: Start,
        arcs: impl IntoIterator<Item = ArcId>,
        clock: impl Fn(ArcId, u32) -> u32,
    ) -> Option<Reach> {
        self.cost_by(start, arcs, &clock)
    }

    /// The same, by any [`Clock`].
    #[inline]
    pub fn cost_by(
        &self,
        start: Start,
        arcs: impl IntoIterator<Item = ArcId>,
        clock: &impl Clock,
    ) -> Option<Reach> {
        let ruled = self.ruled.as_ref();
        let step = |here, arc| start.step(ruled, here, (arc, self.arc(arc).to), clock);
        arcs.into_iter()
            .try_fold((start.vertex(ruled), Reach::default()), step)
            .map(|end| start.finish(ruled, end, clock))
    }

    /// What a journey's cheapest route costs, if that is under the limit. A low limit ends most searches at once.
    /// The clock must give no link less than its time when empty.
    #[inline]
    pub fn cheapest(
        &self,
        search: &mut Search,
        landmarks: &Landmarks,
        journey: Journey,
        limit_ms: u32,
        clock: impl Fn(ArcId, u32) -> u32,
    ) -> Option<u32> {
        self.cheapest_by(search, landmarks, journey, limit_ms, &clock)
    }

    /// The same, by any [`Clock`].
    #[inline]
    pub fn cheapest_by(
        &self,
        search: &mut Search,
        landmarks: &Landmarks,
        Journey { start, goal, last }: Journey,
        limit_ms: u32,
        clock: &impl Clock,
    ) -> Option<u32> {
        let bound = landmarks.bounds_to(goal);
        let Some(ruled) = &self.ruled else {
            self.explore(None, search, (start, Goal::Intersection(goal)), limit_ms, clock, bound);
            let elapsed_ms = search.elapsed_ms(goal)?;
            return Some(last.map_or(elapsed_ms, |arc| clock.after(arc, elapsed_ms)))
                .filter(|&ms| ms < limit_ms);
        };
        // The cheapest way to the goal may not be one from which the last arc can be entered.
        let ends = (start, last.map_or(Goal::Intersection(goal), Goal::Arc));
        self.explore(Some(ruled), search, ends, limit_ms, clock, bound);
        let end = if last.is_some() { search.end } else { search.arrival(goal) };
        Some(search.labels[end as usize].cost_ms).filter(|&ms| ms != NEVER)
    }

    /// Finds the cheapest routes to every intersection.
    #[inline]
    pub fn cheapest_to_all(&self, search: &mut Search, start: Start, clock: impl Fn(ArcId, u32) -> u32) {
        let ends = (start, Goal::Everywhere);
        match &self.ruled {
            None => self.explore(None, search, ends, NEVER, &clock, |_| 0),
            Some(ruled) => self.explore(Some(ruled), search, ends, NEVER, &clock, |_| 0),
        }
    }

    /// Inlined, so that a search without rules has no code for them.
    #[inline(always)]
    fn explore(
        &self,
        ruled: Option<&Ruled>,
        search: &mut Search,
        (start, goal): (Start, Goal),
        mut limit_ms: u32,
        clock: &impl Clock,
        least_remaining_ms: impl Fn(LpId) -> u32,
    ) {
        let has_rules = ruled.is_some();
        search.reset(start.vertex(ruled), self.intersections(), ruled);
        let label = Label { cost_ms: 0, remaining_ms: least_remaining_ms(start.origin), ..Label::UNREACHED };
        if label.remaining_ms < limit_ms {
            search.improve(search.first, label, goal != Goal::Intersection(start.origin));
            search.note_arrival(has_rules, search.first, Some(start.origin), 0);
        }
        if let Some(ruled) = ruled.filter(|ruled| ruled.keeps_fronts && !search.open.is_empty()) {
            return self.explore_fronts(ruled, search, (start, goal), limit_ms, clock, &least_remaining_ms);
        }
        while let Some(from) = search.settle_next(limit_ms) {
            let here = (from, search.reach_of(from, has_rules));
            for id in self.leaving(ruled.map_or(from, |ruled| ruled.histories.intersection(from))) {
                let arc = self.arc(id);
                // Most links lead to somewhere that is known sooner, which shows without asking the clock.
                let least_ms = here.1.cost_ms.saturating_add(arc.empty_ms);
                if !has_rules && goal != Goal::Everywhere && least_ms > search.labels[arc.to as usize].cost_ms
                {
                    continue;
                }
                let Some((to, reach)) = start.step(ruled, here, (id, arc.to), clock) else { continue };
                let is_last = has_rules && goal == Goal::Arc(id);
                let arrives = is_last || goal == Goal::Intersection(arc.to);
                let reach = if arrives { start.finish(ruled, (to, reach), clock) } else { reach };
                let to = if is_last { search.end } else { to };
                let (known, before) = (search.labels[to as usize], search.reach_of(to, has_rules));
                let wins_tie = || search.ties == Ties::LowerArc && (id, from) < (known.arc, known.previous);
                if reach > before || (reach == before && !wins_tie()) {
                    continue;
                }
                let is_new = known.cost_ms == NEVER && !is_last;
                let remaining_ms = if is_new { least_remaining_ms(arc.to) } else { known.remaining_ms };
                if reach.cost_ms.saturating_add(remaining_ms) >= limit_ms {
                    continue;
                }
                if arrives {
                    // The search goes on through ties, to find the lowest arcs.
                    limit_ms = reach.cost_ms + 1;
                }
                let label = Label { cost_ms: reach.cost_ms, remaining_ms, arc: id, previous: from };
                search.improve(to, label, !arrives && !arc.enters_centroid && reach < before);
                search.note_arrival(has_rules, to, (!is_last).then_some(arc.to), reach.elapsed_ms);
            }
        }
    }
}

impl Search {
    pub fn new(ties: Ties) -> Self {
        Self { ties, ..Self::default() }
    }

    /// What it takes to get to an intersection that the search was for.
    #[inline]
    pub fn reach(&self, destination: LpId) -> Option<Reach> {
        let reach = self.reach_of(self.arrival(destination), !self.arrivals.is_empty());
        Some(reach).filter(|reach| reach.cost_ms != NEVER)
    }

    #[inline]
    pub fn elapsed_ms(&self, destination: LpId) -> Option<u32> {
        self.reach(destination).map(|reach| reach.elapsed_ms)
    }

    #[inline]
    pub fn cost_ms(&self, destination: LpId) -> Option<u32> {
        self.reach(destination).map(|reach| reach.cost_ms)
    }

    /// The route to it, which must have been found.
    pub fn route(&self, destination: LpId) -> Vec<ArcId> {
        self.route_to_vertex(self.arrival(destination))
    }

    /// The sum of a figure over the arcs of that route. `known` keeps the sums on the way, so that routes which begin
    /// alike are followed once. It must be emptied after each search.
    pub fn sum_along(&self, destination: LpId, known: &mut Vec<f32>, figure: impl Fn(ArcId) -> f32) -> f32 {
        known.resize(self.labels.len(), f32::NAN);
        known[self.first as usize] = 0.0;
        let (mut at, mut unknown) = (self.arrival(destination) as usize, Vec::new());
        while known[at].is_nan() {
            unknown.push(at);
            at = self.labels[at].previous as usize;
        }
        unknown.into_iter().rfold(known[at], |sum, vertex| {
            known[vertex] = sum + figure(self.labels[vertex].arc);
            known[vertex]
        })
    }

    fn route_to_vertex(&self, mut at: Vertex) -> Vec<ArcId> {
        let mut arcs = Vec::with_capacity(32);
        while at != self.first {
            let Label { arc, previous, .. } = self.labels[at as usize];
            arcs.push(arc);
            at = previous;
        }
        arcs.reverse();
        arcs
    }

    #[inline]
    fn arrival(&self, intersection: LpId) -> Vertex {
        self.arrivals.get(intersection as usize).copied().unwrap_or(intersection)
    }

    #[inline(always)]
    fn reach_of(&self, vertex: Vertex, has_rules: bool) -> Reach {
        let cost_ms = self.labels[vertex as usize].cost_ms;
        Reach { cost_ms, elapsed_ms: if has_rules { self.elapsed_ms[vertex as usize] } else { cost_ms } }
    }

    fn reset(&mut self, first: Vertex, intersections: u32, ruled: Option<&Ruled>) {
        self.first = first;
        self.open.clear();
        for vertex in self.reached.drain(..) {
            self.labels[vertex as usize] = Label::UNREACHED;
            if let Some(arrival) = self.arrivals.get_mut(vertex as usize) {
                *arrival = vertex;
            }
        }
        let vertices = ruled.map_or(intersections, |ruled| ruled.histories.vertices()) as usize + 1;
        self.labels.truncate(std::mem::replace(&mut self.end, vertices as Vertex - 1) as usize + 1);
        self.labels.resize(vertices, Label::UNREACHED);
        self.elapsed_ms.resize(ruled.map_or(0, |_| vertices), 0);
        let arrivals = 0..ruled.map_or(0, |_| intersections);
        if self.arrivals.len() != arrivals.len() {
            self.arrivals = arrivals.collect();
        }
    }

    #[inline]
    fn improve(&mut self, at: Vertex, label: Label, goes_on: bool) {
        if std::mem::replace(&mut self.labels[at as usize], label).cost_ms == NEVER {
            self.reached.push(at);
        }
        if goes_on {
            self.open.push(Reverse(u64::from(label.cost_ms + label.remaining_ms) << 32 | u64::from(at)));
        }
    }

    #[inline(always)]
    fn note_arrival(&mut self, has_rules: bool, vertex: Vertex, at: Option<LpId>, elapsed_ms: u32) {
        if !has_rules {
            return;
        }
        self.elapsed_ms[vertex as usize] = elapsed_ms;
        let rank = |vertex| (self.reach_of(vertex, true), self.labels[vertex as usize].arc, vertex);
        if let Some(at) = at.filter(|&at| rank(vertex) < rank(self.arrivals[at as usize])) {
            self.arrivals[at as usize] = vertex;
            self.reached.push(at);
        }
    }

    #[inline]
    fn settle_next(&mut self, limit_ms: u32) -> Option<Vertex> {
        loop {
            let Reverse(key) = self.open.pop()?;
            let (least_ms, at) = ((key >> 32) as u32, key as Vertex);
            let Label { cost_ms, remaining_ms, .. } = self.labels[at as usize];
            if least_ms == cost_ms + remaining_ms {
                return (least_ms < limit_ms).then_some(at);
            }
        }
    }
}
