//! What the [rules](crate::rules) do to a vehicle, and the totals that they give rise to. A vehicle's class follows from
//! its trip's number, so events are the same with rules as without.

use bytemuck::{Pod, Zeroable, cast, cast_mut};
use tidewarp_model::{LpId, Time};

use super::constants::Approach;
use super::event::{Message, Vehicle};
use super::intersection::Intersection;
use crate::rules::{ClassId, ClassTotals, Entry, MONEY_PARTS, Rulebook};
use crate::{Edition, LedgerEntry, Network, Remedy};

/// An intersection has these two cells for each class: for the trips that end there, and the vehicles that it sends on.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
struct Travelled {
    travel_ms: u64,
    distance_m: u64,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
struct Counted {
    /// In [`MONEY_PARTS`].
    tolls: u64,
    trips_finished: u32,
    bans_broken: u32,
}

pub const CELLS_FOR_A_CLASS: usize = 2;

impl<N: Network> Intersection<'_, '_, N> {
    /// Charges a vehicle that is put on an exit at `time`. Gives the places that it takes, and the time that it needs
    /// beyond that of free flow.
    #[inline(always)]
    pub fn enter(
        &mut self,
        came_by: Option<&Approach>,
        exit: u16,
        vehicle: Vehicle<N::Route>,
        time: Time,
    ) -> (u8, u32) {
        let (model, Vehicle { trip, origin, route, .. }) = (self.model, vehicle);
        let Some(rulebook) = model.network.rulebook() else { return (1, 0) };
        let link = self.lp.constants.ruled_link(self.span, came_by, exit);
        let places =
            if rulebook.has_sizes() { rulebook.class(model.network.class_of(trip)).places(trip) } else { 1 };
        link.map_or((places, 0), |link| {
            self.meet_rules(
                rulebook,
                came_by,
                (exit, link),
                (trip, places, [origin, model.network.destination(route)]),
                time,
            )
        })
    }

    #[inline(never)]
    fn meet_rules(
        &mut self,
        rulebook: &Rulebook,
        came_by: Option<&Approach>,
        (exit, link): (u16, u32),
        (trip, places, ends): (u32, u8, [LpId; 2]),
        time: Time,
    ) -> (u8, u32) {
        let (class, free_flow_ms) = (self.model.network.class_of(trip), self.exit(exit).free_flow_ms);
        let entry = |time| rulebook.entry(came_by.map(|road| road.id).as_slice(), link, class, time, 0);
        let remedy = match entry(time).is_banned {
            true => self.ruled_exit(exit).and_then(|_| self.remedy(came_by, exit, (trip, ends), time)),
            false => came_by
                .and_then(|it| self.ban_being_lifted(rulebook, it, (exit, link), trip, time))
                .map(Remedy::Waits),
        };
        let (Entry { is_banned, penalty_ms, toll }, lost_ms) = match remedy {
            None => (entry(time), 0),
            Some(Remedy::GoesRound(ms)) => (entry(time), ms),
            Some(Remedy::Waits(lifted)) => {
                (entry(lifted), (self.turn_after_ban(came_by, trip, lifted) - time) as u32)
            }
        };
        let penalty_ms = penalty_ms.saturating_add(lost_ms);
        let toll = if N::is_in_totals(trip) { toll } else { 0 };
        if is_banned || toll > 0 {
            let counted: &mut Counted = cast_mut(self.lp.cell_mut(self.class_cell(class) + 1));
            counted.tolls = counted.tolls.saturating_add(toll);
            counted.bans_broken = counted.bans_broken.saturating_add(is_banned.into());
        }
        if toll > 0 {
            self.record_cost(trip, ends[0], 0, toll);
        }
        if penalty_ms > 0 {
            let ms = Time::from(penalty_ms).min(self.model.settings.end - time) as u32;
            self.record(LedgerEntry::Penalty { exit, ms });
        }
        let drive_ms = rulebook.of(link).drive_ms(free_flow_ms, time + Time::from(penalty_ms));
        if lost_ms > 0 {
            self.remind_at(time + Time::from(penalty_ms), Message::BanKept { exit, places });
        }
        let borrows = lost_ms > 0 || penalty_ms > 0 && self.lends(exit, places, penalty_ms, time);
        (if borrows { 0 } else { places }, drive_ms.saturating_sub(free_flow_ms).saturating_add(penalty_ms))
    }

    /// Makes the next vehicle wait for the rest of one that leaves an approach at `time`. Gives the places that it frees.
    #[inline(always)]
    pub fn clear_stop_line(&mut self, approach: u16, trip: u32, time: Time) -> u8 {
        let network = &self.model.network;
        let Some(rulebook) = network.rulebook().filter(|rulebook| rulebook.has_sizes()) else {
            self.pass_meter(approach, 1.0);
            return 1;
        };
        let (class, road) = (rulebook.class(network.class_of(trip)), self.approach(approach));
        self.pass_meter(approach, class.size);
        if class.size != 1.0 {
            let headway_ms =
                self.for_sample(road, time).headway_despite(self.incidents(road.incidents), time);
            self.backlog_mut(approach).size_ms = ((class.size - 1.0) * f64::from(headway_ms)).round() as i32;
        } else if self.backlog(approach).size_ms != 0 {
            self.backlog_mut(approach).size_ms = 0;
        }
        class.places(trip)
    }

    /// What the last vehicle's size adds to the next one's headway.
    #[inline(always)]
    pub fn size_ms(&self, approach: u16) -> i64 {
        let has_sizes = self.model.network.rulebook().is_some_and(|rulebook| rulebook.has_sizes());
        if has_sizes { self.backlog(approach).size_ms.into() } else { 0 }
    }

    /// How long a vehicle that reached the end of a link at `arrived` had been driving down it.
    #[inline(always)]
    pub fn driven_ms(&self, road: &Approach, arrived: Time) -> u32 {
        let rulebook = self.model.network.rulebook().filter(|rulebook| rulebook.varies(road.id));
        rulebook
            .map_or(road.free_flow_ms, |rulebook| rulebook.of(road.id).driven_ms(road.free_flow_ms, arrived))
    }

    /// An exit's places, with the lanes that it has now.
    #[inline(always)]
    pub fn storage(&self, exit: u16) -> i32 {
        if self.model.settings.edition >= Edition::Corrections {
            return self.places(exit);
        }
        let usual = self.exit(exit).storage;
        if let Some(rulebook) = self.model.network.rulebook()
            && let Some(link) = self.lp.constants.ruled_link(self.span, None, exit)
            && rulebook.varies(link)
        {
            // A sample counts the spare places that it has given back as taken.
            let spare = self
                .model
                .network
                .sample()
                .map_or(0, |_| self.lp.constants.spare_places(self.span, exit).into());
            return ((f64::from(usual - spare) * rulebook.of(link).lanes_at(self.now())) as i32)
                .max(1)
                .saturating_add(spare);
        }
        usual
    }

    /// For a trip that ends now, or is cut short by the end of the run.
    #[inline(always)]
    pub fn add_to_class(
        &mut self,
        Vehicle { trip, distance_dm, departed, .. }: Vehicle<N::Route>,
        finished: bool,
    ) {
        if self.model.network.rulebook().is_none() {
            return;
        }
        let (cell, now) = (self.class_cell(self.model.network.class_of(trip)), self.now());
        let travelled: &mut Travelled = cast_mut(self.lp.cell_mut(cell));
        travelled.travel_ms += u64::from(departed.age_at(now));
        travelled.distance_m += (u64::from(distance_dm) + 5) / 10;
        cast_mut::<_, Counted>(self.lp.cell_mut(cell + 1)).trips_finished += u32::from(finished);
    }

    /// `first` is where those of [`ClassTotals::names`] begin.
    pub fn close_classes(&mut self, first: usize) {
        let classes = self.model.network.rulebook().map_or(0, |rulebook| rulebook.rules().classes.len());
        for class in 0..classes {
            let cells = &self.lp.cells()[self.class_cell(class as ClassId)..];
            let (Travelled { travel_ms, distance_m }, Counted { tolls, trips_finished, bans_broken }) =
                (cast(cells[0]), cast(cells[1]));
            let toll_cents = (tolls as f64 / (MONEY_PARTS / 100.0)).round() as u64;
            let totals =
                ClassTotals { trips_finished: trips_finished.into(), travel_ms, distance_m, toll_cents };
            for (total, amount) in totals.amounts(class, bans_broken.into()) {
                self.lp.add_to_total(first + total, amount);
            }
        }
    }

    /// They follow the backlogs.
    #[inline(always)]
    pub fn class_cell(&self, class: ClassId) -> usize {
        3 * usize::from(self.layout.approaches)
            + usize::from(self.layout.exits)
            + CELLS_FOR_A_CLASS * usize::from(class)
    }
}
