//! The rules, indexed by link. The router and the model both ask it, so they cannot disagree on what a rule means.

use tidewarp_model::Time;

use super::signals::{LaneGroup, Lights, LitTurn, lane_groups, lit_turns};
use super::{Ban, Class, ClassId, Hours, Narrows, Penalty, Rules, Toll, Variation};
use crate::{Incident, Link};

/// Money is summed in whole parts of the tolls' unit, because sums of fractions depend on their order.
pub const MONEY_PARTS: f64 = 1e6;

pub struct Rulebook {
    /// Each list is in the order of the link that is entered. There is at least one class.
    rules: Rules,
    /// By link, where its part of each list begins; and then where the last one's ends.
    starts: Vec<[u32; 4]>,
    /// By link, as far as any has a signal plan.
    lane_groups: Vec<Vec<LaneGroup>>,
    lit_turns: Vec<Vec<LitTurn>>,
    has_sizes: bool,
    varying: Vec<bool>,
}

/// What the rules hold for a vehicle that enters a link.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Entry {
    pub is_banned: bool,
    pub penalty_ms: u32,
    /// In [`MONEY_PARTS`].
    pub toll: u64,
}

/// The rules that apply on entering one link.
#[derive(Clone, Copy, Default)]
pub struct LinkRules<'a> {
    pub tolls: &'a [Toll],
    pub bans: &'a [Ban],
    pub penalties: &'a [Penalty],
    pub variations: &'a [Variation],
}

impl Rulebook {
    /// The rules must be [sound](Rules::are_sound).
    pub fn new(mut rules: Rules) -> Self {
        fn index<Rule>(rules: &mut [Rule], list: usize, starts: &mut Vec<[u32; 4]>, link: fn(&Rule) -> u32) {
            rules.sort_by_key(link);
            for next in rules.iter().map(|rule| link(rule) as usize + 1) {
                starts.resize(starts.len().max(next + 1), [0; 4]);
                starts[next][list] += 1;
            }
        }
        let mut starts = Vec::new();
        index(&mut rules.tolls, 0, &mut starts, |toll| toll.link);
        index(&mut rules.bans, 1, &mut starts, Ban::link);
        index(&mut rules.penalties, 2, &mut starts, |penalty| penalty.links[1]);
        index(&mut rules.variations, 3, &mut starts, |variation| variation.link);
        for link in 1..starts.len() {
            starts[link] = std::array::from_fn(|list| starts[link - 1][list] + starts[link][list]);
        }
        if rules.classes.is_empty() {
            rules.classes.push(Class::named("car"));
        }
        let has_sizes = rules.classes.iter().any(|class| class.size != 1.0);
        let mut varying = Vec::new();
        for variation in
            rules.variations.iter().filter(|variation| [variation.speed, variation.lanes] != [1.0; 2])
        {
            varying.resize(variation.link as usize, false);
            varying.push(true);
        }
        rules.narrows.sort_by_key(|narrows| narrows.link);
        let (lane_groups, lit_turns) = (lane_groups(&rules.signal_plans), lit_turns(&rules));
        Self { has_sizes, varying, lane_groups, lit_turns, rules, starts }
    }

    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// Whether any class is other than one car in size.
    #[inline(always)]
    pub fn has_sizes(&self) -> bool {
        self.has_sizes
    }

    /// Whether a link's speed or lanes change through the day.
    #[inline(always)]
    pub fn varies(&self, link: u32) -> bool {
        self.varying.get(link as usize) == Some(&true)
    }

    #[inline]
    pub fn class(&self, class: ClassId) -> &Class {
        &self.rules.classes[usize::from(class)]
    }

    #[inline(always)]
    pub fn of(&self, link: u32) -> LinkRules<'_> {
        let ends = self.starts.get(link as usize..link as usize + 2).filter(|ends| ends[0] != ends[1]);
        let Some(ends) = ends else { return LinkRules::default() };
        let (part, rules) = (|list: usize| ends[0][list] as usize..ends[1][list] as usize, &self.rules);
        LinkRules {
            tolls: &rules.tolls[part(0)],
            bans: &rules.bans[part(1)],
            penalties: &rules.penalties[part(2)],
            variations: &rules.variations[part(3)],
        }
    }

    /// Those at a link's end, with the main one first. There are none without a signal plan.
    #[inline]
    pub fn lane_groups(&self, link: u32) -> &[LaneGroup] {
        self.lane_groups.get(link as usize).map_or(&[], Vec::as_slice)
    }

    /// Whether a signal plan gives a link's end a light at any time.
    pub fn has_plan(&self, link: u32) -> bool {
        !self.lit_turns(link).is_empty()
    }

    #[inline]
    pub(super) fn lit_turns(&self, link: u32) -> &[LitTurn] {
        self.lit_turns.get(link as usize).map_or(&[], Vec::as_slice)
    }

    fn narrows(&self, link: u32) -> impl Iterator<Item = &Narrows> {
        let all = &self.rules.narrows;
        all[all.partition_point(|it| it.link < link)..].iter().take_while(move |it| it.link == link)
    }

    pub(super) fn narrows_at(&self, link: u32, time: Time) -> Option<&Narrows> {
        self.narrows(link).find(|narrows| narrows.hours.contains(time))
    }

    /// The moments at which a link or its lane groups may change, but for the bans of its turns.
    pub fn changes_at_end(&self, link: u32) -> impl Iterator<Item = Time> {
        (self.lit_turns(link).iter().flat_map(|turn| turn.lights.changes()))
            .chain(self.narrows(link).flat_map(|it| [it.hours.from, it.hours.to]).map(Time::from))
            .chain(self.of(link).changes())
    }

    #[inline]
    pub fn lights(&self, [from, to]: [u32; 2], class: ClassId) -> &Lights {
        let turn = self.lit_turns(from).iter().find(|turn| turn.exit == to && turn.classes.has(class));
        turn.map_or(Lights::NONE, |turn| &turn.lights)
    }

    /// The mean wait of a lone vehicle for a turn's green.
    #[inline]
    pub fn signal_wait_ms(&self, turn: [u32; 2], class: ClassId, time: Time) -> u32 {
        self.lights(turn, class).mean_wait_ms(time)
    }

    /// For a vehicle that has just driven the links `behind`. A ban counts if it is in force within `caution_ms` of `time`.
    #[inline]
    pub fn entry(&self, behind: &[u32], link: u32, class: ClassId, time: Time, caution_ms: u32) -> Entry {
        let LinkRules { tolls, bans, penalties, .. } = self.of(link);
        let [soonest, latest] = [time.saturating_sub(caution_ms.into()), time + Time::from(caution_ms)];
        let is_broken = |ban: &Ban| {
            let before = &ban.links[..ban.links.len() - 1];
            ban.classes.has(class)
                && ban.hours.overlaps(soonest, latest)
                && before.iter().rev().eq(behind.iter().rev().take(before.len()))
        };
        let penalties = penalties.iter().filter(|Penalty { links, classes, hours, .. }| {
            behind.last() == Some(&links[0]) && classes.has(class) && hours.contains(time)
        });
        let tolls = tolls.iter().filter(|toll| {
            toll.classes.has(class)
                && toll.hours.contains(time)
                && toll.paid_turns.iter().all(|turn| behind.last() != Some(&turn[0]))
        });
        Entry {
            is_banned: bans.iter().any(is_broken),
            penalty_ms: penalties.map(|penalty| penalty.ms).fold(0, u32::saturating_add),
            toll: tolls.map(|toll| (toll.price * MONEY_PARTS + 0.5) as u64).fold(0, u64::saturating_add),
        }
    }

    /// When a vehicle that [`Self::entry`] finds banned may first enter, if ever. No ban of over two links can be waited
    /// out, since the queues do not see it.
    pub fn end_of_ban(
        &self,
        behind: &[u32],
        link: u32,
        class: ClassId,
        time: Time,
        caution_ms: u32,
    ) -> Option<Time> {
        let last = &behind[behind.len().saturating_sub(1)..];
        let is_banned =
            |behind, time, caution_ms| self.entry(behind, link, class, time, caution_ms).is_banned;
        if !is_banned(last, time, caution_ms) {
            return None;
        }
        let ends = self.of(link).bans.iter().map(|ban| ban.hours.to).filter(|&to| to < Hours::ALWAYS.to);
        let ends = ends.map(Time::from).filter(|&to| time < to + Time::from(caution_ms));
        let is_ending = |to: Time| is_banned(last, to - 1, 0) && !is_banned(behind, to.max(time), 0);
        ends.filter(|&to| is_ending(to)).min().map(|to| to.max(time))
    }

    /// The time that a class would give to avoid a toll. It is cut to a day, so that a route's cost fits 32 bits.
    #[inline]
    pub fn worth_ms(&self, toll: u64, class: ClassId) -> u32 {
        if toll == 0 {
            return 0;
        }
        let hours = toll as f64 / MONEY_PARTS / self.class(class).money_an_hour();
        (hours.min(24.0) * 3_600_000.0 + 0.5) as u32
    }
}

impl LinkRules<'_> {
    /// The links after which the queues may have something to do, as a bit for each number modulo 32. No route breaks a ban
    /// that always holds.
    pub(crate) fn acting_after(self) -> u32 {
        let after = |links: &[u32]| links.iter().rev().nth(1).map_or(u32::MAX, |link| 1 << (link % 32));
        let bans = self.bans.iter().filter(|ban| ban.hours != Hours::ALWAYS).map(|ban| after(&ban.links));
        let all = if self.tolls.is_empty() && self.variations.is_empty() { 0 } else { u32::MAX };
        bans.chain(self.penalties.iter().map(|penalty| after(&penalty.links)))
            .fold(all, |bits, more| bits | more)
    }

    #[inline]
    pub fn changes_speed(self) -> bool {
        self.variations.iter().any(|variation| variation.speed != 1.0)
    }

    /// Its closures and changes of capacity.
    pub fn incidents(self) -> impl Iterator<Item = Incident> {
        let changing = self.variations.iter().filter(|variation| variation.capacity != 1.0);
        changing.map(|&Variation { hours, capacity, .. }| Incident {
            from: hours.from.into(),
            to: hours.to.into(),
            capacity,
        })
    }

    /// The product of one kind of factor at `time`, and when it may next change.
    fn factor_at(self, time: Time, factor: fn(&Variation) -> f64) -> (f64, Time) {
        self.variations.iter().fold((1.0, Time::MAX), |(product, until), variation| {
            match [variation.hours.from, variation.hours.to].map(Time::from) {
                [from, _] if time < from => (product, until.min(from)),
                [_, to] if time < to => (product * factor(variation), until.min(to)),
                _ => (product, until),
            }
        })
    }

    /// The highest factor on its speed at any moment.
    pub fn best_speed(self) -> f64 {
        self.changes().map(|time| self.factor_at(time, |variation| variation.speed).0).fold(1.0, f64::max)
    }

    /// The plain link that this one is at `time`. A link that is shut keeps the figures that it would have if it were open.
    pub fn in_force(self, link: &Link, time: Time) -> Link {
        let capacity = self.capacity_if_open(time);
        let speed = self.factor_at(time, |variation| variation.speed).0.clamp(Variation::LEAST_SPEED, 1.0);
        let lanes = self.lanes_at(time);
        Link {
            lanes: (f64::from(link.lanes) * lanes) as f32,
            free_flow_ms: (f64::from(link.free_flow_ms) / speed).round() as u32,
            headway_ms: ((f64::from(link.headway_ms) / capacity).round() as u32).max(1),
            // A third of 300 is to be 100.
            storage: (f64::from(link.storage) * lanes + 1e-6) as u32,
            ..*link
        }
    }

    /// The factor on its capacity, but for closures.
    pub(crate) fn capacity_if_open(self, time: Time) -> f64 {
        self.factor_at(time, |variation| if variation.capacity > 0.0 { variation.capacity } else { 1.0 }).0
    }

    /// The moments at which [`Self::in_force`] may change.
    pub fn changes(self) -> impl Iterator<Item = Time> {
        self.variations
            .iter()
            .flat_map(|variation| [variation.hours.from, variation.hours.to])
            .map(Time::from)
    }

    pub fn lanes_at(self, time: Time) -> f64 {
        self.factor_at(time, |variation| variation.lanes).0
    }

    /// The time to drive the link alone. A change of speed applies at once to all who are on it, so nobody overtakes.
    /// `free_flow_ms` is its time at the best speed of the day.
    #[inline]
    pub fn drive_ms(self, free_flow_ms: u32, entered: Time) -> u32 {
        if !self.changes_speed() {
            return free_flow_ms;
        }
        let (mut time, mut left_ms) = (entered, f64::from(free_flow_ms));
        loop {
            let (speed, until) = self.factor_at(time, |variation| variation.speed);
            let speed = speed.clamp(Variation::LEAST_SPEED, 1.0);
            let covered_ms = speed * (until - time) as f64;
            if left_ms <= covered_ms {
                return ((time - entered) as f64 + left_ms / speed + 0.5) as u32;
            }
            (time, left_ms) = (until, left_ms - covered_ms);
        }
    }

    /// The same for a vehicle that has reached the link's end at `arrived`, to within the rounding of its times.
    #[inline]
    pub fn driven_ms(self, free_flow_ms: u32, arrived: Time) -> u32 {
        if !self.changes_speed() {
            return free_flow_ms;
        }
        let (mut time, mut left_ms) = (arrived, f64::from(free_flow_ms));
        loop {
            let since = self.changes().filter(|&edge| edge < time).max().unwrap_or(0);
            let speed =
                self.factor_at(since, |variation| variation.speed).0.clamp(Variation::LEAST_SPEED, 1.0);
            let covered_ms = speed * (time - since) as f64;
            if left_ms <= covered_ms || since == 0 {
                return ((arrived - time) as f64 + left_ms / speed + 0.5) as u32;
            }
            (time, left_ms) = (since, left_ms - covered_ms);
        }
    }

    /// The time that free flow needs for as much of the link as a vehicle drives in a period.
    pub fn covered_ms(self, period: std::ops::Range<Time>) -> u32 {
        let (mut time, mut covered_ms) = (period.start, 0.0);
        while time < period.end {
            let (speed, until) = self.factor_at(time, |variation| variation.speed);
            covered_ms += speed.clamp(Variation::LEAST_SPEED, 1.0) * (until.min(period.end) - time) as f64;
            time = until;
        }
        covered_ms.round() as u32
    }
}
