//! Informed drivers who are not moving. Their vehicles stay where they are, while a question goes to the desk and back.

use std::collections::BTreeMap;

use bytemuck::Zeroable;
use tidewarp_model::{LpId, Time};

use super::event::{Asker, Message, Stamp, TRIP_ENDS, Vehicle, Waiting};
use super::intersection::Intersection;
use super::memory::Head;
use crate::{Departure, Guidance, Intent, Network, Spot};

/// Each way. With less, a desk would often be behind its askers and undo their work.
const ASKING_MS: Time = 8000;
/// Those further back in a queue cannot reach its head before they would ask again.
const NEAR_THE_HEAD_MS: u32 = 180_000;

impl<'a, N: Network> Intersection<'a, '_, N> {
    #[inline(always)]
    fn answering(&self) -> Option<&'a dyn Guidance<N::Route>> {
        self.informing().filter(|_| self.has_corrected_days())
    }

    /// How long before a departure its driver prepares for it.
    #[inline(always)]
    pub fn preparation_ms(&self) -> Time {
        self.answering().map_or(0, |_| 2 * ASKING_MS)
    }

    pub fn prepare_trip(&mut self, index: u32, Departure { time, trip, route }: Departure<N::Route>) {
        let ((exit, route), spot) =
            (self.choose_exit(None, route), self.spot(None, trip, time.max(self.now())));
        let mut intent = Intent { trip, exit, route, is_new: false };
        if let Some(guidance) =
            self.answering().filter(|it| exit != TRIP_ENDS && it.wants_news(spot, Some(exit), route))
        {
            if time == self.now() + self.preparation_ms() {
                return self.ask(guidance, Asker::AtHome { index }, intent);
            }
            // The run has only just begun, so there is no news.
            intent = guidance.advise(spot, intent, 0, None);
        }
        if time > self.now() {
            self.remind_at(time, Message::SetsOut { index, intent })
        } else {
            self.set_out(intent)
        }
    }

    fn ask(&mut self, guidance: &dyn Guidance<N::Route>, asker: Asker, intent: Intent<N::Route>) {
        let at = self.lp.id();
        self.lp.send(guidance.desk_of(at), ASKING_MS, Message::Asks { at, asker, intent }.pack());
    }

    /// For those who wait on an approach, and want news.
    pub fn ask_for_queue(&mut self, approach: u16) {
        let near = 1 + (NEAR_THE_HEAD_MS / self.in_force(approach).headway_ms.max(1)) as usize;
        self.ask_for_first(near, approach.into(), Some(approach));
        self.ask_for_first(usize::MAX, self.lay_by(approach), Some(approach));
    }

    /// Any of those who wait to get on an exit can leave by another.
    pub fn ask_for_origin(&mut self, exit: u16) {
        self.ask_for_first(usize::MAX, self.origin_queue(exit).into(), None);
    }

    fn ask_for_first(&mut self, count: usize, queue: usize, approach: Option<u16>) {
        let Some(guidance) = self.answering() else { return };
        let (length, time) = (self.lp.queue(queue).len(), self.now() + 2 * ASKING_MS);
        let wants_news = |&(_, Waiting { vehicle, exit, .. }): &(usize, Waiting<_>)| {
            let spot = self.spot(approach, vehicle.trip, time);
            exit != TRIP_ENDS && guidance.wants_news(spot, Some(exit), vehicle.route)
        };
        let askers = Vec::from_iter(self.lp.queue(queue).copied().enumerate().take(count).filter(wants_news));
        for (ahead, Waiting { since, vehicle: Vehicle { trip, route, .. }, exit }) in askers {
            let behind = if self.is_refined() { (256 * (length - 1 - ahead) / length) as u8 } else { 0 };
            let asker = Asker::InQueue { link: self.spot(approach, trip, time).came_by, since, behind };
            self.ask(guidance, asker, Intent { trip, exit, route, is_new: false });
        }
    }

    /// At a desk.
    pub fn answer_question(&mut self, at: LpId, asker: Asker, intent: Intent<N::Route>) {
        let Some(guidance) = self.answering() else { return };
        let (came_by, behind) =
            if let Asker::InQueue { link, behind, .. } = asker { (link, behind) } else { (None, 0) };
        let spot = Spot { at, came_by, trip: intent.trip, time: self.now() + ASKING_MS };
        let intent = self.with_news(|news| guidance.advise(spot, intent, behind, news));
        let answer = match asker {
            Asker::AtHome { index } => Message::SetsOut { index, intent },
            Asker::InQueue { since, .. } => Message::Told { since, intent },
        };
        self.lp.send(at, ASKING_MS, answer.pack());
    }

    /// Holds the answers of one moment, so that a queue is gone through once for them all.
    pub fn mailbox(&self) -> usize {
        self.lay_by(self.span.approaches) + 1
    }

    pub fn take_answer(&mut self, since: Stamp, Intent { trip, exit, route, is_new }: Intent<N::Route>) {
        if self.lp.front(self.mailbox()).is_none() {
            self.remind_at(self.now() + 1, Message::AllTold);
        }
        let vehicle = Vehicle { trip, route, links: is_new.into(), ..Vehicle::zeroed() };
        self.lp.push_back(self.mailbox(), Waiting { since, vehicle, exit });
    }

    /// Whoever has driven on meanwhile is still due for a look.
    pub fn heed_answers(&mut self) {
        if self.answering().is_none() {
            return;
        }
        let (mailbox, key) = (self.mailbox(), |it: Waiting<N::Route>| (it.vehicle.trip, it.since));
        let mut answers = BTreeMap::from_iter(self.take_queue(mailbox).into_iter().map(|it| (key(it), it)));
        for approach in 0..self.span.approaches {
            let (mut turned, mut is_new_first) = (Vec::new(), [false; 2]);
            for (queue, is_new_first) in
                [approach.into(), self.lay_by(approach)].into_iter().zip(&mut is_new_first)
            {
                if !self.lp.queue(queue).any(|&waiting| answers.contains_key(&key(waiting))) {
                    continue;
                }
                for (place, mut waiting) in self.take_queue(queue).into_iter().enumerate() {
                    let planned = waiting.exit;
                    let is_parked_until_opening =
                        (queue, place) == (approach.into(), 0) && self.waits_as_usual(planned, self.now());
                    if let Some(Waiting { vehicle, exit, .. }) = answers.remove(&key(waiting))
                        && !is_parked_until_opening
                    {
                        (waiting.exit, waiting.vehicle.route) = (exit, vehicle.route);
                        if vehicle.links > 0 {
                            self.count_diversion(vehicle.trip, self.lp.id());
                        }
                    }
                    *is_new_first |= place == 0 && waiting.exit != planned;
                    if waiting.exit != planned && usize::from(self.lane_of(approach, waiting)) != queue {
                        turned.push(waiting);
                    } else {
                        self.lp.push_back(queue, waiting);
                    }
                }
            }
            if is_new_first[0] {
                // One that is not in line has a wake-up coming.
                let was_in_line = self.head(approach).status == Head::IN_LINE;
                self.clear_refusal(approach);
                if was_in_line {
                    self.advance(approach);
                }
            }
            if is_new_first[1] {
                self.leave_lay_by(approach);
            }
            turned.into_iter().for_each(|waiting| self.rejoin(approach, waiting));
        }
        for exit in 0..self.span.exits {
            let queue = self.origin_queue(exit).into();
            if answers.is_empty() || !self.lp.queue(queue).any(|&it| answers.contains_key(&key(it))) {
                continue;
            }
            let mut turned = Vec::new();
            for mut waiting in self.take_queue(queue) {
                if let Some(Waiting { vehicle, exit, .. }) = answers.remove(&key(waiting)) {
                    (waiting.exit, waiting.vehicle.route) = (exit, vehicle.route);
                    if vehicle.links > 0 {
                        self.count_diversion(vehicle.trip, self.lp.id());
                    }
                }
                if waiting.exit == exit { self.lp.push_back(queue, waiting) } else { turned.push(waiting) }
            }
            if self.lp.front(queue).is_none() {
                self.space_mut(exit).origin_in_line = 0;
            }
            for waiting in turned {
                if !self.stays_at_home(waiting) {
                    self.wait_at_origin(waiting);
                }
            }
        }
    }
}
