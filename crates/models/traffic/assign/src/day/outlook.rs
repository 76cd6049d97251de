//! What a route costs today, and what it costs on a usual day. Nothing here asks what made the two differ.

use std::collections::HashMap;
use std::ops::Range;

use fixedbitset::FixedBitSet;
use tidewarp_model::{EarlierRun, LpId, Time};
use tidewarp_router::Clock;
use tidewarp_traffic::rules::{Ban, Hours, LinkRules};
use tidewarp_traffic::{Bulletins, Queue};

use super::DAYS_OVERTIME_MS;
use super::surveys::UsualSurveys;
use crate::roads::{BaseNetwork, Roads};
use crate::router::{ArcId, Graph, NEVER, Start, TravelTimes, Turn};

/// The end of a closure or a ban that has none.
const FOREVER: Time = Hours::ALWAYS.to as Time;
const DAY_MS: Time = 24 * 3_600_000;

/// The roads that a driver reckons with. Each has the delays of the study, wherever there is no news.
#[derive(Clone, Copy)]
pub enum View<'a> {
    Usual,
    /// Today's, without the closures that come as a surprise.
    Calm,
    /// A new closure is unknown until it begins. From then on drivers are told how long it lasts.
    Today(Option<News<'a>>),
}

/// The bulletins, as one driver hears them.
#[derive(Clone, Copy)]
pub struct News<'a> {
    pub bulletins: Bulletins<'a>,
    pub is_at_origin: bool,
    /// The link that the driver already waits for, and the part of that queue which is behind, in 256ths.
    pub place: Option<(ArcId, u8)>,
}

impl News<'_> {
    /// What the wanted queues of a link cost a driver who is bound for `next`, and has driven for so long.
    fn cost_ms(
        self,
        arc: ArcId,
        next: Option<ArcId>,
        elapsed_ms: u32,
        is_wanted: &dyn Fn(Queue) -> bool,
    ) -> u32 {
        let own = self.place.filter(|&(awaited, _)| elapsed_ms == 0 && Some(awaited) == next);
        let ahead = 256 - own.map_or(0, |(_, behind)| u64::from(behind));
        (self.bulletins)(arc, is_wanted).map_or(0, |ms| (u64::from(ms) * ahead / 256) as u32)
    }
}

/// The times of a view, for one who sets out at `now`.
pub struct ViewClock<'a> {
    outlook: &'a Outlook,
    now: Time,
    view: View<'a>,
}

impl Clock for ViewClock<'_> {
    fn after(&self, arc: ArcId, elapsed_ms: u32) -> u32 {
        let Self { outlook, now, view } = *self;
        let (graph, mut entered, mut heard_ms) = (outlook.graph(view), now + Time::from(elapsed_ms), 0);
        if let View::Today(Some(news)) = view {
            if news.is_at_origin && elapsed_ms == 0 {
                entered += Time::from(news.cost_ms(arc, Some(arc), 0, &|queue| queue == Queue::AtOrigin));
            }
            heard_ms = (news.bulletins)(arc, &|queue| queue == Queue::WholeLink).unwrap_or(0);
        }
        let is_known = |closure: &&Range<Time>| {
            matches!(view, View::Today(_)) && closure.start <= now || !outlook.is_new(arc, closure)
        };
        let usual_ms = outlook.usual_delay_ms(arc, entered);
        let delay_ms = if outlook.surveys.is_some() {
            heard_ms.saturating_add(usual_ms)
        } else {
            heard_ms.max(usual_ms)
        };
        let (mut from, mut leaves) =
            (entered, entered + Time::from(graph.alone_ms(arc, entered)) + Time::from(delay_ms));
        // Its time passes only while the link is open.
        while let Some(closure) = (graph.closures_of(arc).iter().filter(is_known))
            .filter(|closure| closure.start <= leaves && from < closure.end)
            .min_by_key(|closure| closure.start)
        {
            (from, leaves) = (closure.end, leaves + closure.end - closure.start.max(from));
        }
        if leaves < FOREVER { (leaves - now) as u32 } else { NEVER }
    }

    fn at_turn_ms(&self, Turn { from, to, class }: Turn, elapsed_ms: u32) -> u32 {
        let (graph, View::Today(Some(news))) = (&self.outlook.today, self.view) else { return 0 };
        let Some(&arc) = self.outlook.lit_arcs.get(&from) else { return 0 };
        let exits = graph.leaving(graph.arc(arc).to);
        let next = exits.clone().find(|&next| Some(graph.link(next)) == to);
        let exit = next.map(|next| (next - exits.start) as u16);
        let is_own = |queue| matches!(queue, Queue::Turn(it) if it.exit == exit && it.classes.has(class));
        news.cost_ms(arc, next, elapsed_ms, &is_own)
    }
}

pub struct Outlook {
    /// The two number their arcs alike.
    pub today: Graph,
    usual: Graph,
    times: TravelTimes,
    /// `None` in earlier editions, whose news is of a queue's whole delay.
    pub surveys: Option<UsualSurveys>,
    /// Today's links that have a signal plan, by their numbers.
    lit_arcs: HashMap<u32, ArcId>,
    /// These two only spare work, so they may err towards `true`. They have the arcs that may cost a lone driver something
    /// else than the study expected, and whether any may cost less.
    doubtful: FixedBitSet,
    pub may_be_cheaper: bool,
    /// When new closures begin, in order.
    surprises: Vec<Time>,
    usual_days_end: Time,
}

impl Outlook {
    pub fn new<N: BaseNetwork>(
        roads: [&Roads<N>; 2],
        loading: &EarlierRun,
        surveys: Option<UsualSurveys>,
    ) -> Self {
        let [today, usual] = roads.map(Graph::new);
        let is_lit = |&arc: &ArcId| today.rules_for(arc).is_some_and(|(rules, link)| rules.has_plan(link));
        let mut outlook = Self {
            surveys,
            lit_arcs: (0..today.arcs() as ArcId).filter(is_lit).map(|arc| (today.link(arc), arc)).collect(),
            times: TravelTimes::read(loading, &usual),
            doubtful: FixedBitSet::with_capacity(today.arcs()),
            may_be_cheaper: false,
            surprises: Vec::new(),
            usual_days_end: roads[1].span.end + DAYS_OVERTIME_MS,
            today,
            usual,
        };
        let (today, usual) = (&outlook.today, &outlook.usual);
        for arc in 0..today.arcs() as ArcId {
            let is_cheaper = may_cost_less(today, usual, arc);
            let has_timed_ban = rules(today, arc).bans.iter().any(|ban| ban.hours != Hours::ALWAYS);
            outlook.doubtful.set(
                arc as usize,
                is_cheaper || has_timed_ban || today.is_inside_ban(arc) || may_cost_less(usual, today, arc),
            );
            outlook.may_be_cheaper |= is_cheaper;
        }
        let closures = outlook.doubtful.ones().flat_map(|arc| outlook.new_closures(arc as ArcId));
        outlook.surprises = closures.map(|closure| closure.start).collect();
        outlook.surprises.sort_unstable();
        outlook.surprises.dedup();
        outlook
    }

    #[inline]
    pub fn is_doubtful(&self, arc: ArcId) -> bool {
        self.doubtful.contains(arc as usize)
    }

    pub fn is_usual_fork(&self, at: LpId) -> bool {
        self.usual.leaving(at).filter(|&arc| self.usual.arc(arc).empty_ms != NEVER).count() > 1
    }

    fn graph(&self, view: View) -> &Graph {
        if matches!(view, View::Usual) { &self.usual } else { &self.today }
    }

    /// Over the time of a vehicle that has the link to itself.
    pub fn usual_delay_ms(&self, arc: ArcId, entered: Time) -> u32 {
        let travel_ms = self.times.delayed_while_open_ms(arc, entered);
        travel_ms.map_or(0, |travel_ms| travel_ms.saturating_sub(self.usual.alone_ms(arc, entered)))
    }

    fn is_new(&self, arc: ArcId, closure: &Range<Time>) -> bool {
        !self
            .usual
            .closures_of(arc)
            .iter()
            .any(|usual| usual.start <= closure.start && closure.end <= usual.end)
    }

    pub fn new_closures(&self, arc: ArcId) -> impl Iterator<Item = &Range<Time>> {
        self.today.closures_of(arc).iter().filter(move |closure| self.is_new(arc, closure))
    }

    pub fn is_usually_shut(&self, arc: ArcId, time: Time) -> bool {
        self.usual.closures_of(arc).iter().any(|closure| closure.contains(&time))
            && !self.new_closures(arc).any(|closure| closure.contains(&time))
    }

    /// Whether a new closure begins after the one moment, and by the other.
    #[inline]
    pub fn has_surprise(&self, after: Time, by: Time) -> bool {
        self.surprises
            .get(self.surprises.partition_point(|&start| start <= after))
            .is_some_and(|&it| it <= by)
    }

    pub fn clock<'a>(&'a self, now: Time, view: View<'a>) -> ViewClock<'a> {
        ViewClock { outlook: self, now, view }
    }

    /// `None` if it is closed or banned.
    pub fn cost_ms(&self, start: Start, route: &[ArcId], view: View) -> Option<u32> {
        // Trails are numbered by today's bans.
        let start = if matches!(view, View::Usual) { Start { trail: 0, ..start } } else { start };
        Some(self.graph(view).cost_by(start, route.iter().copied(), &self.clock(start.depart, view))?.cost_ms)
    }

    /// Whether a new closure has begun that lasts until midnight, or for as long as a usual day does.
    pub fn is_shut_for_good(&self, arc: ArcId, now: Time) -> bool {
        let days_end = self.usual_days_end.min((now + 1).next_multiple_of(DAY_MS)).max(now + 1);
        self.today.arc(arc).empty_ms == NEVER
            || self.new_closures(arc).any(|closure| closure.start <= now && days_end <= closure.end)
    }

    /// The first moment from the start's on at which no new ban keeps a driver off a link. The study's own bans stop
    /// nobody, since they did not in the study.
    pub fn admission(&self, start: Start, arc: ArcId) -> Time {
        let behind = self.today.behind(start);
        let applies =
            |ban: &&Ban| ban.classes.has(start.class) && behind.ends_with(&ban.links[..ban.links.len() - 1]);
        let bans = |graph| rules(graph, arc).bans.iter().filter(applies).map(|ban| ban.hours);
        let is_new = |new: &Hours| !bans(&self.usual).any(|old| old.from <= new.from && new.to <= old.to);
        let mut time = start.depart;
        while let Some(hours) =
            bans(&self.today).filter(is_new).find(|it| time < FOREVER && it.contains(time))
        {
            time = hours.to.into();
        }
        time
    }
}

fn rules(graph: &Graph, arc: ArcId) -> LinkRules<'_> {
    graph.rules_for(arc).map_or(LinkRules::default(), |(rulebook, link)| rulebook.of(link))
}

/// Whether a link, with the turns at its ends, may ever cost anyone less on the one graph than on the other.
fn may_cost_less(one: &Graph, other: &Graph, arc: ArcId) -> bool {
    fn lacks_any<Rule: PartialEq>(one: &[Rule], other: &[Rule]) -> bool {
        let count = |rules: &[Rule], rule| rules.iter().filter(|&it| it == rule).count();
        other.iter().any(|rule| count(one, rule) < count(other, rule))
    }
    let [ones, others] = [one, other].map(|graph| rules(graph, arc));
    let [ones_lights, others_lights] = [one, other]
        .map(|it| it.rules_for(arc).map_or(&[][..], |(rulebook, link)| rulebook.lane_groups(link)));
    one.arc(arc).empty_ms < other.arc(arc).empty_ms
        || ones_lights != others_lights
        || lacks_any(ones.tolls, others.tolls)
        || lacks_any(ones.bans, others.bans)
        || lacks_any(ones.penalties, others.penalties)
        || lacks_any(ones.variations, others.variations)
        || lacks_any(one.closures_of(arc), other.closures_of(arc))
}
