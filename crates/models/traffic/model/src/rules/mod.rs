//! The rules of the road that a network may have: classes, tolls, bans, penalties, variations and signal plans.

mod class;
mod edits;
mod rulebook;
mod signals;
mod stop_line;
mod timeline;
mod totals;

pub use class::{Class, ClassId, Classes, VehicleKind};
pub use edits::{Scoped, lift};
pub use rulebook::{Entry, LinkRules, MONEY_PARTS, Rulebook};
use serde::{Deserialize, Serialize};
pub use signals::{LaneGroup, Lights};
pub use stop_line::GroupInForce;
use tidewarp_model::Time;
pub use timeline::Timeline;
pub use totals::ClassTotals;

const DAY_MS: u32 = 86_400_000;

/// Links are named by number. The order within each list means nothing, but for the classes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rules {
    pub classes: Vec<Class>,
    pub tolls: Vec<Toll>,
    pub bans: Vec<Ban>,
    pub penalties: Vec<Penalty>,
    pub variations: Vec<Variation>,
    pub signal_plans: Vec<SignalPlan>,
    #[serde(default)]
    pub narrows: Vec<Narrows>,
}

/// The moments with `from <= time < to`, in milliseconds since the first midnight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hours {
    pub from: u32,
    pub to: u32,
}

/// It is paid on entering the link. Tolls that overlap add up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Toll {
    pub link: u32,
    pub classes: Classes,
    pub hours: Hours,
    pub price: f64,
    /// The turns into the link that stay on one toll road, and so have been paid for.
    #[serde(default)]
    pub paid_turns: Vec<[u32; 2]>,
}

impl Toll {
    /// One that is paid wherever a vehicle comes from.
    pub fn new(link: u32, classes: Classes, hours: Hours, price: f64) -> Self {
        Self { link, classes, hours, price, paid_turns: Vec::new() }
    }
}

/// These classes may not drive these links one after the other. One link is a road that they may not use, two are a
/// turn, and more are a turn that takes several links. The hours are those of entering the last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ban {
    pub links: Vec<u32>,
    pub classes: Classes,
    pub hours: Hours,
}

/// Time that a turn takes, in which the vehicle holds up nobody behind it. Penalties that overlap add up.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Penalty {
    pub links: [u32; 2],
    pub classes: Classes,
    pub hours: Hours,
    pub ms: u32,
}

/// Factors on a link's usual figures. Those that overlap multiply.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Variation {
    pub link: u32,
    pub hours: Hours,
    /// Over all lanes. Zero closes the link.
    pub capacity: f64,
    pub speed: f64,
    /// It changes only how many vehicles the link holds.
    pub lanes: f64,
}

/// A link whose capacity is that of its narrowest stretch. A signal at its end has the lanes that are there.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Narrows {
    pub link: u32,
    pub hours: Hours,
    /// Over the link's.
    pub lanes_at_end: f64,
    /// What each of those lets through, over the link's capacity for one of its lanes.
    pub lane_flow_at_end: f64,
}

/// A fixed-time plan for one intersection. Cycles begin `offset_ms` after the first midnight, and follow on from there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignalPlan {
    pub hours: Hours,
    pub cycle_ms: u32,
    pub offset_ms: u32,
    /// A movement that is not listed has no light.
    pub movements: Vec<Movement>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Movement {
    pub links: [u32; 2],
    /// The lanes at the stop line that it may use, turning bays included, if they are known.
    pub lanes: Option<f64>,
    pub greens: Vec<Green>,
    /// Which lanes those are: movements of an approach that have a bit in common share a lane. Those with none share all.
    #[serde(default)]
    pub lane_set: u64,
    /// Who has these greens. A class that has none for a turn takes those of the turn's first movement.
    #[serde(default = "everyone")]
    pub classes: Classes,
}

fn everyone() -> Classes {
    Classes::ALL
}

impl Movement {
    /// The bits of [`Self::lane_set`] that stand for lanes beside the link's usual ones.
    pub const BAYS: u64 = u64::MAX << 32;

    /// For every class.
    pub fn new(links: [u32; 2], lanes: Option<f64>, greens: Vec<Green>) -> Self {
        Self { links, lanes, greens, lane_set: 0, classes: Classes::ALL }
    }
}

/// Effective green, counted from the beginning of the cycle. It may run on into the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Green {
    pub start_ms: u32,
    pub length_ms: u32,
}

impl Hours {
    pub const ALWAYS: Self = Self { from: 0, to: u32::MAX };

    /// Times of day, on a run's first two days. If `to` is not after `from`, they run through midnight.
    pub fn daily(from: u32, to: u32) -> Vec<Self> {
        let (from, to) = (from % DAY_MS, to % DAY_MS);
        if from == to {
            return vec![Self::ALWAYS];
        }
        let to = if to < from { to + DAY_MS } else { to };
        let on = |day: u32| {
            let [from, to] = [from, to].map(|time| (time + day * DAY_MS).saturating_sub(DAY_MS));
            Self { from, to }
        };
        (0..3).map(on).filter(|hours| hours.from < hours.to).collect()
    }

    #[inline]
    pub fn contains(self, time: Time) -> bool {
        self.overlaps(time, time)
    }

    /// Whether it has any moment from `first` to `last`.
    #[inline]
    pub fn overlaps(self, first: Time, last: Time) -> bool {
        self == Self::ALWAYS || (Time::from(self.from) <= last && first < Time::from(self.to))
    }
}

impl Ban {
    /// The one that may not be entered.
    pub fn link(&self) -> u32 {
        self.links[self.links.len() - 1]
    }
}

impl Variation {
    pub const LEAST_SPEED: f64 = 1e-6;

    /// One that changes nothing.
    pub fn of(link: u32, hours: Hours) -> Self {
        Self { link, hours, capacity: 1.0, speed: 1.0, lanes: 1.0 }
    }

    pub fn closure(link: u32, hours: Hours) -> Self {
        Self { capacity: 0.0, ..Self::of(link, hours) }
    }
}

impl Rules {
    /// The class of this name, in any case of letters, which is added if it is new. `None` if there is no room for it.
    pub fn class_named(&mut self, name: &str) -> Option<ClassId> {
        let known = self.classes.iter().position(|class| class.name.eq_ignore_ascii_case(name));
        if known.is_none() && self.classes.len() < Classes::MOST {
            self.classes.push(Class::named(name));
            return Some(self.classes.len() as ClassId - 1);
        }
        known.map(|class| class as ClassId)
    }

    /// Every class must have been added by now.
    pub fn classes_where(&self, is_meant: impl Fn(&Class) -> bool) -> Classes {
        match &self.classes[..] {
            [] => is_meant(&Class::named("car")).then_some(0).into_iter().collect(),
            classes => (0..).zip(classes).filter(|(_, class)| is_meant(class)).map(|(id, _)| id).collect(),
        }
    }

    /// Whether there are any besides the classes.
    pub fn bear_on_routes(&self) -> bool {
        self.tolls.len()
            + self.bans.len()
            + self.penalties.len()
            + self.variations.len()
            + self.signal_plans.len()
            > 0
    }

    /// Whether a run could differ from one without them.
    pub fn matter(&self) -> bool {
        self.bear_on_routes() || self.classes.len() > 1 || self.classes.iter().any(|class| class.size != 1.0)
    }

    /// Drops those that change nothing, so that they cost nothing. A movement that is never green becomes a ban.
    pub fn tidy(&mut self) {
        for SignalPlan { hours, movements, .. } in &mut self.signal_plans {
            movements.iter_mut().for_each(|movement| movement.greens.retain(|green| green.length_ms > 0));
            for Movement { links, .. } in Vec::from_iter(movements.extract_if(.., |it| it.greens.is_empty()))
            {
                let ban = Ban { links: links.into(), classes: Classes::ALL, hours: *hours };
                self.bans.extend(movements.iter().all(|other| other.links != links).then_some(ban));
            }
        }
        self.signal_plans.retain(|plan| !plan.movements.is_empty());
        let present = self.classes_where(|_| true);
        let applies =
            |classes: Classes, hours: Hours| present.without(classes) != present && hours.from < hours.to;
        self.tolls.retain(|toll| toll.price != 0.0 && applies(toll.classes, toll.hours));
        self.bans.retain(|ban| applies(ban.classes, ban.hours));
        self.penalties.retain(|penalty| penalty.ms > 0 && applies(penalty.classes, penalty.hours));
        self.variations.retain(|&variation @ Variation { link, hours, .. }| {
            variation != Variation::of(link, hours) && applies(Classes::ALL, hours)
        });
    }

    /// Those of every rule that can make a route much dearer.
    pub fn hours(&self) -> impl Iterator<Item = Hours> {
        (self.tolls.iter().map(|toll| toll.hours))
            .chain(self.bans.iter().map(|ban| ban.hours))
            .chain(self.penalties.iter().map(|penalty| penalty.hours))
            .chain(self.variations.iter().map(|variation| variation.hours))
    }

    /// The links of every ban, penalty, paid turn and movement.
    pub fn turns(&self) -> impl Iterator<Item = &[u32]> {
        self.bans
            .iter()
            .map(|ban| &ban.links[..])
            .chain(self.penalties.iter().map(|penalty| &penalty.links[..]))
            .chain(self.tolls.iter().flat_map(|toll| &toll.paid_turns).map(|turn| &turn[..]))
            .chain(
                self.signal_plans.iter().flat_map(|plan| &plan.movements).map(|movement| &movement.links[..]),
            )
    }

    /// Whether their figures are in range, and they name only the links of a network that has so many.
    pub fn are_sound(&self, links: u32) -> bool {
        let is_amount = |amount: &f64| (0.0..=1e12).contains(amount);
        let is_class = |class: &Class| {
            Class::SIZES.contains(&class.size)
                && Class::OCCUPANCIES.contains(&class.occupancy)
                && Class::VALUES_OF_TIME.contains(&class.money_an_hour())
        };
        let is_variation = |&Variation { link, capacity, speed, lanes, .. }: &Variation| {
            link < links && [capacity, speed, lanes].iter().all(is_amount)
        };
        let is_movement = |Movement { lanes, greens, .. }: &Movement| {
            lanes.is_none_or(|lanes| (0.01..=1000.0).contains(&lanes))
                && greens.iter().map(|green| green.length_ms).min() > Some(0)
        };
        let is_plan = |plan: &SignalPlan| {
            (1..=DAY_MS).contains(&plan.cycle_ms) && plan.movements.iter().all(is_movement)
        };
        self.classes.len() <= Classes::MOST
            && self.signal_plans.iter().all(is_plan)
            && self.classes.iter().all(is_class)
            && self.tolls.iter().all(|toll| toll.link < links && is_amount(&toll.price))
            && self.turns().all(|turn| turn.iter().max().is_some_and(|&link| link < links))
            && self.variations.iter().all(is_variation)
            && self.narrows.iter().all(|it| {
                let factors = [it.lanes_at_end, it.lane_flow_at_end];
                it.link < links && factors.iter().all(|factor| (1e-6..=1e6).contains(factor))
            })
    }

    /// Every link's number, wherever a rule has one.
    pub fn links_mut(&mut self) -> impl Iterator<Item = &mut u32> {
        let movements = self.signal_plans.iter_mut().flat_map(|plan| &mut plan.movements);
        (self.tolls.iter_mut().flat_map(|toll| toll.paid_turns.iter_mut().flatten().chain([&mut toll.link])))
            .chain(self.bans.iter_mut().flat_map(|ban| &mut ban.links))
            .chain(self.penalties.iter_mut().flat_map(|penalty| &mut penalty.links))
            .chain(self.variations.iter_mut().map(|variation| &mut variation.link))
            .chain(self.narrows.iter_mut().map(|narrows| &mut narrows.link))
            .chain(movements.flat_map(|movement| &mut movement.links))
    }
}
