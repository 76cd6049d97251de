//! Approaches under a signal plan. Each lane group is an approach of its own, with its own queue, headway and lights, so a
//! vehicle that waits for an arrow holds up nobody who has a green. They all share the link's storage and its rows.

use bytemuck::cast;
use tidewarp_model::Time;

use super::constants::Approach;
use super::in_force::Meter;
use super::intersection::Intersection;
use super::memory::Head;
use super::stop_lines::Split;
use crate::Network;
use crate::rules::Lights;

impl<'b, N: Network> Intersection<'_, 'b, N> {
    /// `None` unless an approach's link ever has several lane groups.
    #[inline(always)]
    pub fn ever_split(&self, approach: u16) -> Option<&'b Split> {
        self.model.network.rulebook().and_then(|_| self.lp.constants.split::<N>(self.span, approach))
    }

    /// `None` unless it has several now.
    #[inline(always)]
    pub fn split(&self, approach: u16) -> Option<&'b Split> {
        self.ever_split(approach).filter(|split| !split.others.at(self.now()).is_empty())
    }

    /// The lane group of an approach's link that a trip now joins for an exit.
    #[inline(always)]
    pub fn lane_for(&self, approach: u16, exit: u16, trip: u32) -> u16 {
        self.ever_split(approach)
            .map_or(approach, |split| split.approach_for(exit, self.model.network.class_of(trip), self.now()))
    }

    /// Its link's place among the approaches.
    #[inline(always)]
    pub fn main_approach(&self, approach: u16) -> u16 {
        self.ever_split(approach).map_or(approach, |split| split.approaches[0])
    }

    /// Whether an approach's first vehicle has joined its lane group by its exit, and so must keep to that.
    #[inline(always)]
    pub fn has_chosen_lane(&self, approach: u16) -> bool {
        let (Some(split), now) = (self.ever_split(approach), self.now()) else { return false };
        let waited_ms = self.lp.front(approach.into()).map_or(0, |first| { first.since }.age_at(now));
        !split.others.at(now).is_empty() || Time::from(waited_ms) > now - split.others.since(now)
    }

    pub fn next_regrouping(&self, approach: u16) -> Time {
        self.ever_split(approach).map_or(Time::MAX, |split| split.others.until(self.now()))
    }

    /// If a link's lane groups change now, those who stand on it join the new ones, in the order in which they came.
    pub fn regroup(&mut self, main: u16) {
        let now = self.now();
        let is_due = |split: &&Split| split.approaches[0] == main && split.others.since(now) == now;
        let Some(split) = self.ever_split(main).filter(is_due) else { return };
        let mut standing = Vec::new();
        for &approach in &split.approaches {
            while let Some(waiting) = self.first_in_queue(approach) {
                standing.push(waiting);
                self.pop_first(approach);
                self.outflow_mut(approach).owed = 0;
            }
            self.clear_refusal(approach);
        }
        standing.sort_by_key(|waiting| std::cmp::Reverse({ waiting.since }.age_at(now)));
        for waiting in standing {
            self.join_queue(self.lane_for(main, waiting.exit, waiting.vehicle.trip), waiting);
        }
    }

    #[inline(always)]
    fn meter(&self, approach: u16) -> Option<(Meter, usize)> {
        Some((self.paces(approach)?.at(self.now()).meter?, self.meter_cell(self.main_approach(approach))))
    }

    /// The first moment at which the link's capacity lets one more vehicle out of any of its lane groups.
    pub fn metered_time(&self, approach: u16) -> Time {
        let Some((meter, cell)) = self.meter(approach) else { return 0 };
        let [due, guests_turn]: [Time; 2] = cast(self.lp.cells()[cell]);
        let headway_ms = (meter.flow * f64::from(self.in_force(approach).headway_ms)) as u32;
        let saved_up_ms = self.model.network.sample().map_or(0, |sample| sample.most_saved_up_ms(headway_ms));
        due.saturating_sub(Time::from(meter.red_ms) + Time::from(saved_up_ms))
            .max(meter.shares.map_or(0, |_| guests_turn))
    }

    /// For a vehicle of this size that leaves now.
    #[inline(always)]
    pub fn pass_meter(&mut self, approach: u16, size: f64) {
        let Some((meter, cell)) = self.meter(approach) else { return };
        let [due, mut guests_turn]: [Time; 2] = cast(self.lp.cells()[cell]);
        let mut whole = *self.approach(approach);
        whole.headway_ms = (size * meter.flow * f64::from(whole.headway_ms)).round() as u32;
        let due = whole.next_crossing(self.incidents(whole.incidents), due.max(self.now()), 0);
        if let Some(((place, part), split)) = meter.shares.zip(self.ever_split(approach)) {
            let (host, used_ms) =
                (split.approaches[place], self.use_green_of(split.approaches[place], part * size));
            // A group that waits for its own green keeps at least half of it.
            if self.outflow(host).is_queued() && self.head(host).status != Head::IN_LINE {
                guests_turn = self.now() + 2 * used_ms;
            }
        }
        *self.lp.cell_mut(cell) = cast([due, guests_turn]);
    }

    /// So many vehicles of another group cross in this one's lanes now. Gives how much of its green they take.
    #[inline(never)]
    fn use_green_of(&mut self, group: u16, vehicles: f64) -> Time {
        let (now, road) = (self.now(), self.for_sample(self.approach(group), self.now()));
        if self.lights(&road).next_green(now) > now {
            return 0;
        }
        let (incidents, last_exit) =
            (self.incidents(road.incidents), self.outflow(group).last_exit_from(now));
        let headway_ms = road.headway_despite(incidents, now);
        let saved_up_ms =
            self.model.network.sample().map_or(0, |it| road.saved_up_ms(incidents, it, now, last_exit));
        let last_exit = last_exit.max(-i64::from(headway_ms) - saved_up_ms as i64);
        let used_ms = (vehicles * f64::from(headway_ms)) as i64;
        self.outflow_mut(group).set_last_exit(now.wrapping_add_signed(last_exit + used_ms));
        used_ms as Time
    }

    #[inline(always)]
    pub fn lights(&self, road: &Approach) -> &'b Lights {
        self.model.network.rulebook().map_or(Lights::NONE, |_| self.lp.constants.lights(road.incidents))
    }

    /// [`Approach::next_crossing`], with the lights of any plan.
    #[inline(always)]
    pub fn next_crossing(&self, road: &Approach, now: Time, last_exit: i64) -> Time {
        if self.lights(road).is_none() {
            return road.next_crossing(self.incidents(road.incidents), now, last_exit);
        }
        self.next_crossing_by_plan(road, now, last_exit)
    }

    #[inline(never)]
    fn next_crossing_by_plan(&self, road: &Approach, now: Time, last_exit: i64) -> Time {
        let (road, mut time) = (self.for_sample(road, now), now);
        loop {
            let crossing =
                road.next_crossing(self.incidents(road.incidents), time, last_exit - (time - now) as i64);
            time = self.lights(&road).next_green(crossing);
            if time == crossing {
                return time;
            }
        }
    }

    /// With the headway and the red that a sample allows for, under the plan of this hour. See [`Link::headway_for`].
    #[inline(always)]
    pub fn for_sample(&self, road: &Approach, time: Time) -> Approach {
        let lights = self.lights(road);
        if self.model.network.sample().is_none() || lights.is_none() {
            return *road;
        }
        road.over_cycle(lights.green_share(time), lights.red_ms(time))
    }

    /// Moves the bin's tallies of a link's lane groups to its main one. Gives the part of their time that routes charge to
    /// turns, and not to the link: each vehicle's mean wait for green.
    pub fn gather_lane_groups(&mut self, main: u16) -> u64 {
        let waits_ms = |here: &Self, approach| {
            let wait_ms =
                here.lights(here.approach(approach)).mean_wait_ms(here.lp.state.bin_end.saturating_sub(1));
            here.outflow(approach).volume() * u64::from(wait_ms)
        };
        let mut total_ms = waits_ms(self, main);
        let split = self.ever_split(main).filter(|split| split.approaches[0] == main);
        for &other in split.map_or(&[][..], |split| &split.approaches[1..]) {
            let (mut outflow, queue) = (self.outflow(other), self.queue_length(other));
            if self.model.counts_whole_links() {
                outflow.max_queue = 0;
            }
            if outflow.volume() > 0 {
                total_ms += waits_ms(self, other);
                self.outflow_mut(main).add_tally(outflow);
                self.outflow_mut(other).begin_bin();
                self.outflow_mut(other).note_queue(queue);
            }
        }
        total_ms
    }
}
