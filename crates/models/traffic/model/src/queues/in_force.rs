//! A link behaves as a plain one with the figures of the moment. Whatever the queues make of a link's figures is worked out
//! here for each spell of its day, from [`LinkRules::in_force`]. Earlier editions have none of this.

use bytemuck::{Pod, Zeroable, cast, cast_mut};
use tidewarp_model::Time;

use super::constants::{Approach, batch_of};
use super::event::Message;
use super::intersection::Intersection;
use crate::rules::{GroupInForce, LinkRules, Timeline};
use crate::{Link, Network, Sample, Settings};

/// What an approach is for a spell.
#[derive(Clone, Copy, PartialEq)]
pub struct Pace {
    free_flow_ms: u32,
    pub headway_ms: u32,
    batch: u8,
    /// That of the whole link, apart from its rules.
    pub usual_headway_ms: u32,
    pub meter: Option<Meter>,
}

/// Holds a link's lane groups to the capacity of the link and of their lanes, where together they could let more through.
#[derive(Clone, Copy, PartialEq)]
pub struct Meter {
    /// The group's saturation flow, over what all of them are held to.
    pub flow: f64,
    /// For how long vehicles may have gathered at the stop line.
    pub red_ms: u32,
    /// See `GroupInForce::shares`.
    pub shares: Option<(usize, f64)>,
}

impl Pace {
    /// The moments at which [`Self::of_link`] may change.
    pub fn changes(link: &Link, rules: LinkRules) -> impl Iterator<Item = Time> {
        rules.changes().flat_map(|time| [time.saturating_sub(link.wave_ms.into()), time])
    }

    pub fn of_link(link: &Link, rules: LinkRules, time: Time, on: (&Settings, Option<Sample>)) -> Self {
        let (now, (settings, sample)) = (rules.in_force(link, time), on);
        Self {
            free_flow_ms: now.free_flow_ms,
            headway_ms: now.headway_for(sample),
            // A large batch must be back before the link narrows, or it could be all the places that are left.
            batch: batch_of(&now, settings)
                .min(batch_of(&rules.in_force(link, time + Time::from(link.wave_ms)), settings)),
            usual_headway_ms: link.headway_for(sample),
            meter: None,
        }
    }

    /// Of the lane group at this place, given that of its link.
    pub fn of_group(self, groups: &[GroupInForce], place: usize) -> Self {
        let flow = groups.get(place).map_or(1.0, |group| group.flow);
        let reds_ms = groups.iter().filter_map(|group| Some(group.light.as_ref()?.red_ms()));
        let headway_ms = ((f64::from(self.headway_ms) / flow).round() as u32).max(1);
        let (light, doubt) =
            (groups.get(place).and_then(|group| group.light.as_ref()), 1.0 / f64::from(self.headway_ms));
        Self {
            headway_ms: light.map_or(headway_ms, |light| light.fitting_headway_ms(headway_ms, doubt)),
            // An idle group would keep its batch while the link is full.
            batch: if groups.len() > 1 { 1 } else { self.batch },
            meter: GroupInForce::limit(groups).map(|limit| Meter {
                flow: flow / limit,
                red_ms: reds_ms.max().unwrap_or(0),
                shares: groups.get(place).and_then(|group| group.shares),
            }),
            ..self
        }
    }
}

/// What an exit holds.
#[derive(Clone, Copy, PartialEq)]
pub struct Room {
    pub storage: i32,
    /// See [`Sample::spare_places`].
    pub spare_places: u8,
}

impl Room {
    pub fn of(link: &Link, settings: &Settings, sample: Option<Sample>) -> Self {
        Self {
            storage: sample.map_or(link.places(), |sample| sample.places(link.places())) as i32,
            spare_places: sample.map_or(0, |sample| sample.spare_places(link, settings.edition)),
        }
    }
}

/// An exit that has variations, penalties, or bans for some hours.
#[derive(Clone)]
pub struct RuledExit {
    pub link: Link,
    pub rooms: Timeline<Room>,
}

/// The places that an exit has lent to vehicles which are serving a turn's penalty. Later editions have [`super::penalties`].
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Loans {
    lent: u32,
    /// What the longest of their penalties needs.
    most: u32,
    unused: [u32; 2],
}

impl<'b, N: Network> Intersection<'_, 'b, N> {
    #[inline(always)]
    pub fn paces(&self, approach: u16) -> Option<&'b Timeline<Pace>> {
        self.model.network.rulebook().and_then(|_| self.lp.constants.paces::<N>(self.span, approach))
    }

    #[inline(always)]
    pub fn ruled_exit(&self, exit: u16) -> Option<&'b RuledExit> {
        self.model.network.rulebook().and_then(|_| self.lp.constants.ruled_exit(self.span, exit))
    }

    /// An approach with the figures that the rules give it now. Its incidents are factors on the usual ones, not on these.
    #[inline(always)]
    pub fn in_force(&self, approach: u16) -> Approach {
        let mut road = *self.approach(approach);
        if let Some(pace) = self.paces(approach).map(|paces| paces.at(self.now())) {
            (road.free_flow_ms, road.headway_ms, road.batch) =
                (pace.free_flow_ms, pace.headway_ms, pace.batch);
        }
        road
    }

    /// `None` if it is the same all day.
    #[inline(always)]
    pub fn room(&self, exit: u16, time: Time) -> Option<Room> {
        Some(*self.ruled_exit(exit)?.rooms.at(time))
    }

    /// The places by which an exit counts as half full.
    #[inline(always)]
    pub fn places(&self, exit: u16) -> i32 {
        self.room(exit, self.now()).map_or(self.exit(exit).storage, |room| room.storage)
    }

    /// Until when nothing but an approach's own traffic can change when its vehicles leave.
    #[inline(always)]
    pub fn foreseeable_until(&self, approach: u16) -> Time {
        let (Some(paces), now) = (self.paces(approach), self.now()) else { return Time::MAX };
        if paces.at(now).meter.is_some() { now } else { paces.until(now).min(self.next_regrouping(approach)) }
    }

    pub fn await_new_rules(&mut self) {
        if self.model.network.rulebook().is_none() {
            return;
        }
        let now = self.now();
        let approaches = (0..self.span.approaches).filter_map(|approach| {
            Some(self.paces(approach)?.until(now).min(self.next_regrouping(approach)))
        });
        let exits = (0..self.span.exits).filter_map(|exit| Some(self.ruled_exit(exit)?.rooms.until(now)));
        if let Some(next) = approaches.chain(exits).min().filter(|&next| next < self.model.settings.end) {
            self.remind_at(next, Message::RulesChange);
        }
    }

    /// Settles what was reckoned by the figures that held until now.
    pub fn take_new_rules(&mut self) {
        let now = self.now();
        let is_new = |exit: &u16| self.ruled_exit(*exit).is_some_and(|it| it.rooms.since(now) == now);
        let exits = Vec::from_iter((0..self.span.exits).filter(is_new));
        exits.iter().for_each(|&exit| self.recount_places_given_back(exit));
        for approach in 0..self.span.approaches {
            if self.paces(approach).is_some_and(|paces| paces.since(now) == now) {
                self.return_owed_places(approach);
            }
        }
        (0..self.span.approaches).for_each(|approach| self.regroup(approach));
        exits.into_iter().for_each(|exit| self.take_credit(exit, 0));
        self.await_new_rules();
    }

    /// A turn's penalty is to cost no capacity. So where the link's own places are too few for that, a vehicle that enters at
    /// `time` borrows its places until it has served the penalty. Says whether it does, which is only in earlier editions.
    pub fn lends(&mut self, exit: u16, places: u8, penalty_ms: u32, time: Time) -> bool {
        let (Some(ruled), Some(rulebook)) = (self.ruled_exit(exit), self.model.network.rulebook()) else {
            return false;
        };
        let link = rulebook.of(ruled.link.id).in_force(&ruled.link, time);
        let needed = Link { free_flow_ms: link.free_flow_ms.saturating_add(penalty_ms), ..link }.places();
        if self.is_refined() {
            self.begin_penalty(exit, places, [penalty_ms, needed - link.places()], time);
            return false;
        }
        let loans @ Loans { lent, most, .. } = cast(self.lp.cells()[self.loans_cell(exit)]);
        let most = (needed - link.places()).max(if lent == 0 { 0 } else { most });
        if lent >= most {
            return false;
        }
        *self.lp.cell_mut(self.loans_cell(exit)) =
            cast(Loans { lent: lent + u32::from(places), most, ..loans });
        self.remind_at(time + Time::from(penalty_ms), Message::PenaltyServed { exit, places });
        true
    }

    pub fn end_loan(&mut self, exit: u16, places: u8) {
        if self.is_refined() {
            return self.end_penalty(exit, places);
        }
        let loans: &mut Loans = cast_mut(self.lp.cell_mut(self.loans_cell(exit)));
        loans.lent = loans.lent.saturating_sub(places.into());
        let space = self.space_mut(exit);
        space.taken = space.taken.wrapping_add(places.into());
    }

    pub fn loans_cell(&self, exit: u16) -> usize {
        self.meter_cell(self.span.approaches + exit)
    }

    /// An intersection with a ruled link has a cell for each approach and then for each exit, after those of the classes.
    /// From [`crate::Edition::Refinements`] it then has one more for each approach.
    pub fn meter_cell(&self, approach: u16) -> usize {
        self.class_cell(self.model.classes().len() as u8) + usize::from(approach)
    }
}
