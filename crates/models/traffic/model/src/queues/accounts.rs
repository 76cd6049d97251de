//! Keeps the [ledger](crate::LedgerEntry), and counts those who stand on a link. None of it has any effect on the traffic.
//!
//! Once an exit has held up a queue, a second clock tells when each vehicle would have left it otherwise. That runs until
//! the two agree again. `journal/ledger.md` has the reasons.

use bytemuck::{Pod, Zeroable, cast, cast_mut};
use tidewarp_model::Time;

use super::Traffic;
use super::event::{Stamp, Vehicle, Waiting};
use super::intersection::Intersection;
use crate::incident::next_opening;
use crate::{Edition, LedgerEntry, Network};

/// Longer than any headway, and well within the reach of a [`Stamp`].
const LONG_AGO_MS: i64 = 1 << 30;

/// One for each approach, if [`Traffic::keeps_accounts`].
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Account {
    /// When the last vehicle would have left, had no exit held up the queue. It counts only while `is_behind`.
    unheld_exit: Stamp,
    /// When the first vehicle in the lay-by arrived, and when it pulled over. They count only while `has_lay_by`.
    lay_by: [Stamp; 2],
    /// See [`Traffic::counts_booked`].
    booked: u16,
    is_behind: u8,
    has_lay_by: u8,
}

impl<N: Network> Traffic<N> {
    pub(super) fn keeps_accounts(&self) -> bool {
        self.settings.ledger_table.is_some() || self.counts_booked()
    }

    /// Whether vehicles that are booked to leave are counted one by one. In a sample their number does not follow from the clock.
    #[inline(always)]
    pub(super) fn counts_booked(&self) -> bool {
        self.network.sample().is_some() && self.counts_whole_links()
    }

    /// Whether `max_queue` is counted for a link's queues together.
    #[inline(always)]
    pub(super) fn counts_whole_links(&self) -> bool {
        self.settings.link_stats_table.is_some() && self.settings.edition >= Edition::Corrections
    }
}

impl<N: Network> Intersection<'_, '_, N> {
    fn account_cell(&self, approach: u16) -> usize {
        self.model.cells_before_accounts(self.lp.constants, &self.layout) + usize::from(approach)
    }

    fn account(&self, approach: u16) -> Account {
        cast(self.lp.cells()[self.account_cell(approach)])
    }

    fn account_mut(&mut self, approach: u16) -> &mut Account {
        cast_mut(self.lp.cell_mut(self.account_cell(approach)))
    }

    #[inline(always)]
    pub fn count_booked(&mut self, approach: u16, more: i16) {
        if self.model.counts_booked() {
            let account = self.account_mut(approach);
            account.booked = account.booked.wrapping_add_signed(more);
        }
    }

    /// A plain link's one queue sees to its own `max_queue`.
    #[inline(always)]
    pub fn count_standing(&mut self, approach: u16) {
        let network = &self.model.network;
        // A desk also gets vehicles that are on their way to another intersection's approach.
        if (network.sample().is_some() || network.guidance().is_some() || self.ever_split(approach).is_some())
            && self.model.counts_whole_links()
            && approach < self.span.approaches
        {
            self.aside(move |here| here.count_whole_link(approach));
        }
    }

    #[inline(never)]
    fn count_whole_link(&mut self, approach: u16) {
        let standing = |&group: &u16| {
            let aside = self.model.network.guidance().map_or(0, |_| self.lp.queue(self.lay_by(group)).len());
            if self.model.counts_booked() {
                aside + self.lp.queue(group.into()).len() + usize::from(self.account(group).booked)
            } else {
                aside + self.queue_length(group)
            }
        };
        let all = self
            .ever_split(approach)
            .map_or_else(|| standing(&approach), |split| split.approaches.iter().map(standing).sum());
        self.outflow_mut(self.main_approach(approach)).note_queue(all);
    }

    #[inline(always)]
    pub fn keeps_ledger(&self) -> bool {
        self.model.settings.ledger_table.is_some()
    }

    #[inline(always)]
    pub fn record(&mut self, entry: LedgerEntry) {
        if let Some(table) = self.model.settings.ledger_table {
            self.lp.emit(table, &entry.to_row());
        }
    }

    fn beyond_red_ms(&self, approach: u16, waited_ms: u32) -> u32 {
        let road = self.approach(approach);
        waited_ms.saturating_sub(road.red_ms().max(self.lights(road).red_ms(self.now())))
    }

    /// For an approach's first vehicle, which finds its exit full or shut.
    #[inline(always)]
    pub fn record_hold(&mut self, approach: u16, exit: u16, is_shut: bool) {
        if !self.keeps_ledger() {
            return;
        }
        let (now, link) = (self.now(), self.approach(approach).id);
        if self.account(approach).is_behind == 0 {
            let last_exit =
                now.wrapping_add_signed(self.outflow(approach).last_exit_from(now).max(-LONG_AGO_MS));
            let account = self.account_mut(approach);
            (account.is_behind, account.unheld_exit) = (1, Stamp::of(last_exit));
        }
        self.record(LedgerEntry::Held { link, queue: approach.into(), exit, is_shut });
    }

    /// For an approach's first vehicle, which goes into the lay-by.
    pub fn record_pulling_over(&mut self, approach: u16, Waiting { since, exit, .. }: Waiting<N::Route>) {
        if self.keeps_ledger() && self.account(approach).has_lay_by == 0 {
            let (now, link, queue) = (self.now(), self.approach(approach).id, self.lay_by(approach) as u32);
            let account = self.account_mut(approach);
            (account.has_lay_by, account.lay_by) = (1, [since, Stamp::of(now)]);
            self.record(LedgerEntry::Held { link, queue, exit, is_shut: true });
        }
    }

    /// For a vehicle that leaves an approach at `time`, before that has any effect.
    #[cold]
    #[inline(never)]
    pub fn record_leaving(&mut self, approach: u16, exit: u16, trip: u32, waited_ms: u32, time: Time) {
        let (link, class) = (self.approach(approach).id, self.model.network.class_of(trip));
        if self.model.classes().get(usize::from(class)).is_some_and(|class| class.size != 1.0) {
            self.record(LedgerEntry::Sized { link, class, after_ms: (time - self.now()) as u32 });
        }
        if self.is_refined() && self.split(approach).is_some() {
            let road = self.approach(approach);
            let mean = road.over_cycle(self.lights(road).green_share(time), 0);
            let ms = (self.size_of(trip)
                * f64::from(mean.headway_despite(self.incidents(road.incidents), time)))
                as u32;
            self.record(LedgerEntry::Used {
                link,
                queue: approach.into(),
                after_ms: (time - self.now()) as u32,
                ms,
            });
        }
        self.record_lateness(approach, exit, waited_ms, time);
    }

    fn record_lateness(&mut self, approach: u16, exit: u16, waited_ms: u32, time: Time) {
        let (road, mut account) = (self.approach(approach), self.account(approach));
        let (link, queue, arrived) = (road.id, approach.into(), time - Time::from(waited_ms));
        let on_link_ms =
            (self.now().saturating_sub(arrived) as u32).saturating_add(self.driven_ms(road, arrived));
        if account.has_lay_by != 0 && waited_ms >= account.lay_by[0].age_at(time) {
            // Others have passed it meanwhile, so the second clock goes back.
            (account.has_lay_by, account.is_behind, account.unheld_exit) = (0, 1, account.lay_by[1]);
            self.record(LedgerEntry::Left {
                link,
                queue: self.lay_by(approach) as u32,
                on_link_ms,
                queued_ms: 0,
                late_ms: 0,
            });
            self.record(LedgerEntry::Left { link, queue, on_link_ms, queued_ms: 0, late_ms: 0 });
            self.record(LedgerEntry::Held { link, queue, exit, is_shut: true });
        }
        if account.is_behind == 0 {
            return;
        }
        let (incidents, since_last_ms) =
            (self.incidents(road.incidents), i64::from(account.unheld_exit.age_at(time) as i32));
        let last_exit = i64::from(waited_ms) - since_last_ms;
        let unheld = if self.parks(exit) {
            next_opening(incidents, arrived + last_exit.max(0) as Time).min(time)
        } else {
            let behind_ms = (self.outflow(approach).last_exit_from(time) + since_last_ms).max(0);
            let from = arrived.max(self.metered_time(approach).saturating_sub(behind_ms as Time));
            let last_from =
                |moment: Time| last_exit + self.surcharge_ms(approach) - (moment - arrived) as i64;
            let unheld = self.next_crossing(road, from, last_from(from)).min(time);
            let saved_up_ms = self.model.network.sample().map_or(0, |sample| {
                self.for_sample(road, unheld).saved_up_ms(incidents, sample, unheld, last_from(unheld))
            });
            account.unheld_exit = Stamp::of(unheld.wrapping_sub(saved_up_ms));
            unheld
        };
        account.is_behind = (unheld < time).into();
        *self.account_mut(approach) = account;
        let queued_ms = self.beyond_red_ms(approach, (unheld - arrived) as u32);
        self.record(LedgerEntry::Left {
            link,
            queue,
            on_link_ms,
            queued_ms,
            late_ms: (time - unheld) as u32,
        });
    }

    /// For a vehicle that still stands on an approach, or else at its origin, when the run ends.
    pub fn record_still_waiting(&mut self, approach: Option<u16>, exit: u16, waited_ms: u32) {
        if !self.keeps_ledger() {
            return;
        }
        let Some(approach) = approach else {
            return self.record(LedgerEntry::LeftOrigin { exit, waited_ms });
        };
        let road = self.approach(approach);
        let slowed_ms =
            self.driven_ms(road, self.now() - Time::from(waited_ms)).saturating_sub(road.free_flow_ms);
        self.record(LedgerEntry::Unfinished { link: road.id, delay_ms: slowed_ms.saturating_add(waited_ms) });
        self.record_lateness(approach, exit, waited_ms, self.now());
    }

    /// A vehicle as it is when the run ends, on its way to an approach's end. It was given that link's whole delay on entering.
    pub fn cut_short(&mut self, approach: u16, vehicle: Vehicle<N::Route>, due: Time) -> Vehicle<N::Route> {
        // In earlier editions it may be on its way to a desk.
        if approach >= self.span.approaches {
            return vehicle;
        }
        let (road, now) = (self.approach(approach), self.now());
        let driven_ms = self.driven_ms(road, due);
        let left_ms = (due - now).min(driven_ms.into()) as u32;
        let rulebook = self.model.network.rulebook().filter(|rulebook| rulebook.varies(road.id));
        let free_ms =
            rulebook.map_or(left_ms, |it| it.of(road.id).covered_ms(due - Time::from(left_ms)..due));
        let delay_ms = (driven_ms - left_ms + free_ms).saturating_sub(road.free_flow_ms);
        if delay_ms > 0 {
            self.record(LedgerEntry::Unfinished { link: road.id, delay_ms });
        }
        if self.model.settings.edition < Edition::Corrections {
            return vehicle;
        }
        Vehicle {
            delay_ms: vehicle.delay_ms.saturating_sub(((due - now) as u32).saturating_sub(free_ms)),
            ..vehicle
        }
    }
}
