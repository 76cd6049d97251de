//! The vehicles that came to one lane group's stop line, each in its place. One more of them can cost another a whole cycle, which
//! no mean shows.

use std::ops::Range;

use tidewarp_model::Time;
use tidewarp_traffic::rules::Lights;

#[derive(Clone, Default)]
pub struct Line {
    /// In the order of their arrivals.
    crossings: Vec<Crossing>,
    /// When the loading let no first vehicle out, as for a red or a full exit. They are in order.
    holds: Vec<Range<Time>>,
}

#[derive(Clone, Copy)]
pub struct Crossing {
    pub trip: u32,
    /// How soon the next can follow it.
    pub headway_ms: u32,
    pub arrived: Time,
    pub left: Time,
}

impl Line {
    /// Adds the next that left in the loading.
    pub fn record(&mut self, crossing: Crossing) {
        let ready = self.ready(self.crossings.len(), crossing.arrived);
        self.holds.extend((ready < crossing.left).then_some(ready..crossing.left));
        let Some(last) = self.crossings.last_mut() else { return self.crossings.push(crossing) };
        let (arrived, left) = (crossing.arrived.max(last.arrived), crossing.left.max(last.left));
        last.headway_ms = (left - last.left).min(last.headway_ms.into()) as u32;
        self.crossings.push(Crossing { arrived, left, ..crossing });
    }

    /// When one more vehicle could leave, if its light is green then.
    pub fn clears(&self, arrived: Time) -> Time {
        self.after_hold(self.ready(self.place(arrived), arrived))
    }

    fn place(&self, arrived: Time) -> usize {
        self.crossings.partition_point(|it| it.arrived < arrived)
    }

    fn ready(&self, place: usize, arrived: Time) -> Time {
        self.crossings[..place]
            .last()
            .map_or(0, |ahead| ahead.left + Time::from(ahead.headway_ms))
            .max(arrived)
    }

    fn after_hold(&self, time: Time) -> Time {
        let begun = &self.holds[..self.holds.partition_point(|hold| hold.start <= time)];
        begun.last().map_or(time, |hold| hold.end.max(time))
    }

    /// The place of a trip that arrived at about this time.
    pub fn find(&self, trip: u32, near: Time) -> Option<(usize, Crossing)> {
        let middle = self.place(near);
        let outwards = (0..self.crossings.len()).flat_map(|far| [middle + far, middle.wrapping_sub(far + 1)]);
        outwards.filter_map(|place| Some((place, *self.crossings.get(place)?))).find(|it| it.1.trip == trip)
    }

    /// Takes one out and puts one in, and lets those behind close up or fall back.
    pub fn exchange(&mut self, out: Option<usize>, new: Option<Crossing>, lights: &Lights) {
        if let Some(place) = out {
            self.crossings.remove(place);
        }
        let put = new.map(|new| {
            let place = self.place(new.arrived);
            self.crossings.insert(place, new);
            place
        });
        let Some((one, other)) = out.or(put).zip(put.or(out)) else { return };
        for place in one.min(other)..self.crossings.len() {
            let left = lights.next_green(self.after_hold(self.ready(place, self.crossings[place].arrived)));
            if std::mem::replace(&mut self.crossings[place].left, left) == left && place > one.max(other) {
                return;
            }
        }
    }
}
