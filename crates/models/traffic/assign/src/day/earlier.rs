//! How drivers chose before [`Edition::Corrections`](tidewarp_traffic::Edition), so that stored days come out the same.

use std::collections::HashMap;

use fixedbitset::FixedBitSet;
use tidewarp_model::{EarlierRun, LpId, Time};
use tidewarp_traffic::rules::Rules;
use tidewarp_traffic::{Bulletins, Link};

use super::adviser::{Finder, least_saving_ms, level_of};
use super::route::{DayRoute, Prospect, Step, straight_on};
use crate::changes::LinkChange;
use crate::roads::{BaseNetwork, Roads};
use crate::router::{ArcId, Graph, Journey, NEVER, Router, Start, TravelTimes};

/// A link's time is news if it is over its usual one by this much.
const NEWS_MS: u32 = 60_000;

pub struct Adviser {
    /// The project's roads, with the times of a usual day.
    router: Router,
    finder: Finder,
    /// By arc: those that the project changes or that one of its bans runs through; and those that it may have made dearer
    /// or better for a driver who is alone.
    changed: FixedBitSet,
    dearer: FixedBitSet,
    bettered: FixedBitSet,
    has_bettered: bool,
    /// The intersections that those leave.
    near_changes: FixedBitSet,
    /// For each link that the project shuts: when that first becomes known, and from when it stays shut to the end.
    closures: HashMap<ArcId, [Time; 2]>,
}

impl Adviser {
    pub fn new<N: BaseNetwork>(roads: &Roads<N>, usual: &EarlierRun) -> Self {
        let graph = Graph::new(roads);
        let [mut changed, mut dearer, mut bettered] =
            [(); 3].map(|()| FixedBitSet::with_capacity(graph.arcs()));
        let (mut near_changes, mut closures) =
            (FixedBitSet::with_capacity(graph.intersections() as usize), HashMap::new());
        let (base_rules, mut in_bans) = (roads.base.rules(), Vec::new());
        for (&id, change) in &roads.changes {
            let arc = graph.arc_id(change.from, change.exit);
            let before = roads.in_base(&(change.to..change.to + 1).into()).map(|lps| roads.base.links(&lps));
            let before = before.into_iter().flatten().find(|link| link.id == id);
            let old = base_rules.of_link(id);
            dearer.set(arc as usize, may_be_dearer(change, before, &old));
            bettered.set(arc as usize, may_be_better(change, before, &old));
            changed.insert(arc as usize);
            near_changes.insert(change.from as usize);
            let rules = change.rules.as_deref();
            in_bans.extend(
                rules
                    .iter()
                    .flat_map(|rules| &rules.bans)
                    .filter(|ban| ban.links.len() > 2)
                    .flat_map(|ban| &ban.links),
            );
            let is_new = |it: &&_| !base_rules.variations.contains(it);
            for shut in rules
                .iter()
                .flat_map(|rules| &rules.variations)
                .filter(|it| it.capacity == 0.0)
                .filter(is_new)
            {
                let (from, [known, for_good]) =
                    (Time::from(shut.hours.from), closures.entry(arc).or_insert([Time::MAX; 2]));
                *known = from.min(*known);
                *for_good =
                    if Time::from(shut.hours.to) >= roads.span.end { from.min(*for_good) } else { *for_good };
            }
        }
        for arc in (0..graph.arcs() as ArcId).take_while(|_| !in_bans.is_empty()) {
            if graph.rules_for(arc).is_some_and(|(_, link)| in_bans.contains(&link)) {
                changed.insert(arc as usize);
                near_changes.insert(graph.tail(arc) as usize);
            }
        }
        let (finder, times) = (Finder::new(&graph), TravelTimes::read(usual, &graph));
        let (router, has_bettered) = (Router { graph, times }, !bettered.is_clear());
        Self { router, finder, changed, dearer, bettered, has_bettered, near_changes, closures }
    }

    #[inline]
    pub fn graph(&self) -> &Graph {
        &self.router.graph
    }

    #[inline]
    pub fn is_near_a_change(&self, intersection: LpId) -> bool {
        self.near_changes.contains(intersection as usize)
    }

    pub fn is_news(&self, arc: ArcId, travel_ms: u32, now: Time) -> bool {
        let usual_ms = |entered| {
            self.router.times.delayed_ms(arc, entered).unwrap_or(self.graph().alone_ms(arc, entered))
        };
        travel_ms >= usual_ms(now).max(usual_ms(now.saturating_sub(travel_ms.into()))).saturating_add(NEWS_MS)
    }

    fn clock<'a>(
        &'a self,
        start: Start,
        news: Option<Bulletins<'a>>,
    ) -> impl Fn(ArcId, u32) -> u32 + Copy + 'a {
        self.clock_as_of(Some(start.depart), start, news)
    }

    /// A closure is unknown until it begins. From then on drivers are told how long it lasts. With no time, none is known.
    fn clock_as_of<'a>(
        &'a self,
        now: Option<Time>,
        start: Start,
        news: Option<Bulletins<'a>>,
    ) -> impl Fn(ArcId, u32) -> u32 + Copy + 'a {
        let Router { graph, times } = &self.router;
        move |arc, elapsed_ms| {
            let entered = start.depart + Time::from(elapsed_ms);
            let is_unforeseen = self.changed.contains(arc as usize)
                && self.closures.get(&arc).is_some_and(|&[known, _]| now < Some(known));
            let usual_ms = if is_unforeseen {
                times.delayed_while_open_ms(arc, entered)
            } else {
                times.delayed_ms(arc, entered)
            };
            let travel_ms = usual_ms.max(news.and_then(|news| news(arc, &|_| true))).unwrap_or(0);
            elapsed_ms.saturating_add(travel_ms.max(graph.alone_ms(arc, entered)))
        }
    }

    fn cheapest(
        &self,
        start: Start,
        goal: LpId,
        limit_ms: u32,
        news: Option<Bulletins>,
    ) -> Option<Vec<ArcId>> {
        self.finder.cheapest(
            self.graph(),
            Journey { start, goal, last: None },
            limit_ms,
            self.clock(start, news),
        )
    }

    /// For an informed driver near the end of a link. Only what is unusual moves anybody, and never the study's own gap.
    /// Says too whether the route is a new one.
    pub fn look_ahead(
        &self,
        start: Start,
        route: DayRoute,
        draw: u16,
        news: Option<Bulletins>,
        long_routes: &[u64],
    ) -> (DayRoute, bool) {
        let (graph, prospect) = (self.graph(), route.prospect());
        let is_idle = prospect == Prospect::CutShort || prospect == Prospect::Unchanged && news.is_none();
        let Some(link) = start.came_by.filter(|&arc| !is_idle && !graph.is_inside_ban(arc)) else {
            return (route, false);
        };
        let steps = || route.steps_after(link, graph, long_routes);
        let is_unusual = |arc: ArcId| {
            self.changed.contains(arc as usize) || news.is_some_and(|news| news(arc, &|_| true).is_some())
        };
        let may_gain = self.has_bettered && prospect == Prospect::Unknown;
        if !may_gain && !steps().any(|(arc, _)| is_unusual(arc)) {
            return (route.with(Prospect::Unchanged), false);
        }
        let own = Vec::from_iter(steps().map(|step| step.0));
        let saving_ms = least_saving_ms(draw);
        let [own_ms, usual_ms] =
            [self.clock_as_of(Some(start.depart), start, news), self.clock_as_of(None, start, None)]
                .map(|clock| graph.cost_of(start, own.iter().copied(), clock).map(|reach| reach.cost_ms));
        let delay_ms =
            own_ms.zip(usual_ms).map_or(NEVER, |(own_ms, usual_ms)| own_ms.saturating_sub(usual_ms));
        let level = level_of(delay_ms);
        let bearable = if let Prospect::Bearable(level) = prospect { level } else { 0 };
        let is_worse = delay_ms >= saving_ms && level > bearable
            || prospect == Prospect::Unknown && own.iter().any(|&arc| self.dearer.contains(arc as usize));
        if !is_worse && !may_gain {
            // So a way round that has cleared is found in a few looks.
            return (route.with(Prospect::Bearable(bearable.saturating_sub(1))), false);
        }
        let limit_ms = own_ms.map_or(NEVER, |own_ms| own_ms.saturating_sub(saving_ms));
        let is_new = |arc: &ArcId| self.bettered.contains(*arc as usize) && !own.contains(arc);
        match self.cheapest(start, route.destination(), limit_ms, news) {
            Some(other) if is_worse || other.iter().any(is_new) => {
                (route.by_way_of(&other, &Vec::from_iter(steps()), start, graph), true)
            }
            _ => (route.with(Prospect::Bearable(if is_worse { level.saturating_add(1) } else { 0 })), false),
        }
    }

    /// For a driver whose route has given this exit, or has run out. Anyone goes round a link that will not open again or
    /// is banned, and an informed driver round one that is shut, if waiting would take longer.
    pub fn way_round(
        &self,
        start: Start,
        exit: Option<u16>,
        route: DayRoute,
        is_informed: bool,
        long_routes: &[u64],
    ) -> Option<(u16, DayRoute)> {
        let graph = self.graph();
        let mut own = Vec::<Step>::new();
        if let Some(arc) = exit.map(|exit| graph.arc_id(start.origin, exit)) {
            if !self.changed.contains(arc as usize) {
                return None;
            }
            own.extend([(arc, route)].into_iter().chain(route.steps_after(arc, graph, long_routes)));
            let near = own.iter().map(|step| step.0).take_while(|&arc| self.changed.contains(arc as usize));
            let near = near
                .enumerate()
                .take_while(|&(place, _)| place == 0 || graph.is_inside_ban(own[place - 1].0));
            let is_barred = graph
                .cost_of(Start { caution_ms: 0, ..start }, near.map(|(_, arc)| arc), self.clock(start, None))
                .is_none();
            let is_shut = |&[known, for_good]: &[Time; 2]| {
                let is_held = || {
                    self.clock(start, None)(arc, 0)
                        > graph.alone_ms(arc, start.depart).saturating_add(least_saving_ms(0))
                };
                start.depart >= for_good || (is_informed && start.depart >= known && is_held())
            };
            if !is_barred && !self.closures.get(&arc).is_some_and(is_shut) {
                return None;
            }
        }
        let other = self.cheapest(start, route.destination(), NEVER, None)?;
        if other.iter().eq(own.iter().map(|step| &step.0)) {
            return None;
        }
        let mut route = route.by_way_of(&other, &own, start, graph);
        Some((route.next_exit(straight_on(start, graph), long_routes)?, route))
    }
}

/// Whether a project may have given anyone a reason to come. `before` is `None` for a link that it adds.
fn may_be_better(change: &LinkChange, before: Option<Link>, old: &Rules) -> bool {
    let lifts_a_rule = change.rules.as_deref().is_some_and(|new| {
        old.tolls.iter().any(|it| !new.tolls.contains(it))
            || old.bans.iter().any(|it| !new.bans.contains(it))
            || old.penalties.iter().any(|it| !new.penalties.contains(it))
            || old.variations.iter().any(|it| !new.variations.contains(it))
    });
    !change.closed && (lifts_a_rule || before.is_none_or(|before| change.free_flow_ms < before.free_flow_ms))
}

/// Closures and bans show in a route's cost, and a narrowing in the news.
fn may_be_dearer(change: &LinkChange, before: Option<Link>, old: &Rules) -> bool {
    let adds_a_rule = change.rules.as_deref().is_some_and(|new| {
        (&new.tolls, &new.penalties) != (&old.tolls, &old.penalties)
            || new.variations.iter().any(|it| it.speed < 1.0 && !old.variations.contains(it))
    });
    adds_a_rule || before.is_some_and(|before| change.free_flow_ms > before.free_flow_ms)
}
