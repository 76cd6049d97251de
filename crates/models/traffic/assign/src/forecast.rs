//! Link times that allow for the trips that have switched so far: a loading's times, plus what a point queue makes of the
//! change in each link's inflow. `journal/forecast.md` has the trials behind the figures.
//!
//! Its floats are only added, multiplied and divided, in a fixed order, so every machine computes the same.

use tidewarp_model::Time;

use crate::claims::Claims;
use crate::loaded::Loaded;
use crate::router::{ArcId, BIN_MS, Router};
use crate::turn_forecast::TurnForecast;

const BIN: f32 = BIN_MS as f32;
/// What a link with no row of volume is taken to use of its capacity.
const QUIET_LOAD: f32 = 0.1;
/// A link with no delays is taken to stay so until its busiest bin and the trips added to any would use this share of it.
const NOTICED_LOAD: f32 = 0.6;
/// A link is taken to respond so many times as much as a point queue would, and this much to trips that it has room for.
const GAIN: f32 = 1.5;
const CHANCE_GAIN: f32 = 0.8;
/// With this delay, half of a link's spare capacity is taken to be lost to what lies beyond it.
const HELD_DELAY_MS: f32 = 10_000.0;
/// A link that is held up from beyond is taken to have no more than so many of its own headways.
const MOST_HEADWAYS: f32 = 8.0;

/// A trip's joining or leaving of a link in a bin.
#[derive(Clone, Copy)]
pub struct Move {
    pub arc: ArcId,
    pub bin: u32,
    pub trips: i16,
}

pub struct Forecast {
    pub turns: TurnForecast,
    claims: Claims,
    /// By arc: one more than its place among those that any switch has touched, or 0.
    places: Vec<u32>,
    /// By that place, and then by bin: the switches that joined it, less those that left.
    added: Vec<i16>,
    /// By arc: one more than the number of its row of `changes`, or 0 if it is as it was.
    rows: Vec<u32>,
    /// For each mark between bins, the first and the last included.
    changes: Vec<Change>,
    /// By arc: one more than [`Self::unnoticed`], or 0 until that is needed.
    room: Vec<u8>,
    /// The arcs whose inflow has changed since the last update; and by row, the first and the last bin in which it has.
    stale: Vec<ArcId>,
    stale_bins: Vec<Option<[u32; 2]>>,
}

#[derive(Clone, Copy, Default)]
pub struct Change {
    /// In the link's time, and the part of that which is a queue, and so lasts.
    pub travel_ms: f32,
    queue_ms: f32,
}

impl Forecast {
    pub fn new(loaded: &Loaded, claims: Claims) -> Self {
        let arcs = loaded.router.graph.arcs();
        Self {
            turns: TurnForecast::default(),
            claims,
            places: vec![0; arcs],
            added: Vec::new(),
            rows: vec![0; arcs],
            changes: Vec::new(),
            room: vec![0; arcs],
            stale: Vec::new(),
            stale_bins: Vec::new(),
        }
    }

    /// As [`Router::warily_after`].
    #[inline]
    pub fn after(&self, loaded: &Loaded, arc: ArcId, depart: Time, elapsed_ms: u32) -> u32 {
        let (entered, after_ms) =
            (depart + Time::from(elapsed_ms), loaded.router.warily_after(arc, depart, elapsed_ms));
        let Some(change_ms) = self.change_ms(loaded, arc, entered) else { return after_ms };
        after_ms
            .saturating_add_signed(change_ms)
            .max(elapsed_ms.saturating_add(loaded.router.graph.alone_ms(arc, entered)))
    }

    /// In a link's time. `None` if it is as it was.
    #[inline]
    pub fn change_ms(&self, loaded: &Loaded, arc: ArcId, entered: Time) -> Option<i32> {
        let (row, bin) = self.row(loaded, arc).zip(loaded.bin(entered))?;
        let [before, after] = [bin, bin + 1].map(|mark| self.changes[row + mark].travel_ms);
        Some((before + (after - before) * (entered % BIN_MS) as f32 / BIN) as i32)
    }

    /// It shows in the times only after the next [`Self::update`]. A link with lines has [a forecast of its own](crate::line_forecast).
    #[inline]
    pub fn add(&mut self, loaded: &Loaded, Move { arc, bin, trips }: Move) {
        if loaded.router.graph.turn_queues.has_lines(arc) {
            return;
        }
        if self.places[arc as usize] == 0 {
            self.added.resize(self.added.len() + loaded.bins, 0);
            self.places[arc as usize] = (self.added.len() / loaded.bins) as u32;
        }
        let added = &mut self.added[(self.places[arc as usize] as usize - 1) * loaded.bins + bin as usize];
        *added = added.saturating_add(trips);
        let added = *added;
        if self.rows[arc as usize] == 0 {
            if self.room[arc as usize] == 0 {
                self.room[arc as usize] = 1 + self.unnoticed(loaded, arc);
            }
            // One that has no room also notices those who leave.
            if added.max(1) < self.room[arc as usize].into() {
                return;
            }
            self.changes.resize(self.changes.len() + loaded.bins + 1, Change::default());
            self.stale_bins.push(None);
            self.rows[arc as usize] = self.stale_bins.len() as u32;
        }
        let stale = &mut self.stale_bins[self.rows[arc as usize] as usize - 1];
        self.stale.extend(stale.is_none().then_some(arc));
        *stale = Some(stale.map_or([bin, bin], |[first, last]| [first.min(bin), last.max(bin)]));
    }

    /// How many switches can join a link in a bin before it is forecast at all.
    fn unnoticed(&self, loaded: &Loaded, arc: ArcId) -> u8 {
        if loaded.router.times.is_ever_delayed(arc) {
            return 0;
        }
        let capacity = BIN / loaded.router.graph.headway_ms(arc) as f32;
        let room = NOTICED_LOAD * capacity - loaded.volumes.of(arc).most().unwrap_or(QUIET_LOAD * capacity);
        ((room / self.claims.weight(arc)) as u8).min(u8::MAX - 1)
    }

    pub fn update(&mut self, loaded: &Loaded) {
        self.turns.update(loaded, &self.claims);
        let mut stale = std::mem::take(&mut self.stale);
        stale.sort_unstable();
        for arc in stale {
            let row = self.rows[arc as usize] as usize - 1;
            if let Some(bins) = self.stale_bins[row].take() {
                self.queue_anew(loaded, arc, row * (loaded.bins + 1), bins.map(|bin| bin as usize));
            }
        }
    }

    fn row(&self, loaded: &Loaded, arc: ArcId) -> Option<usize> {
        Some(self.rows[arc as usize].checked_sub(1)? as usize * (loaded.bins + 1))
    }

    /// Works out a link's changes again, after those of its inflow in and between these two bins.
    fn queue_anew(&mut self, loaded: &Loaded, arc: ArcId, row: usize, [first, last]: [usize; 2]) {
        let (Router { graph, times }, volumes) = (&loaded.router, loaded.volumes.of(arc));
        let (empty_ms, mut opening_ms) = (graph.arc(arc).empty_ms, loaded.travel_ms(arc, loaded.mark(first)));
        let (weight, first_added) =
            (self.claims.weight(arc), (self.places[arc as usize] as usize - 1) * loaded.bins);
        for bin in first..loaded.bins {
            let (start, end) = (loaded.mark(bin), loaded.mark(bin + 1));
            let closing_ms = loaded.travel_ms(arc, end);
            let headway_ms =
                graph.headway_ms(arc) as f32 / graph.capacity_at(arc, start.midpoint(end)) as f32;
            let volume = volumes.between([start + Time::from(opening_ms), end + Time::from(closing_ms)]);
            let driven = Driven {
                delays_ms: [opening_ms, closing_ms].map(|ms| (ms - empty_ms) as f32),
                origin_wait_ms: if closing_ms > empty_ms {
                    times.origin_wait_ms(arc, end) as f32
                } else {
                    0.0
                },
                headway_ms,
                volume: if volume > 0.0 { volume } else { QUIET_LOAD * BIN / headway_ms },
            };
            let added = weight * f32::from(self.added[first_added + bin]);
            let change = driven.change(self.changes[row + bin], added);
            let old = std::mem::replace(&mut self.changes[row + bin + 1], change);
            if bin >= last && old.queue_ms == change.queue_ms {
                return;
            }
            opening_ms = closing_ms;
        }
    }
}

/// A link or a lane group in one bin of the loading.
pub struct Driven {
    /// For those who entered as it began and as it ended.
    pub delays_ms: [f32; 2],
    pub origin_wait_ms: f32,
    pub headway_ms: f32,
    pub volume: f32,
}

impl Driven {
    /// At the bin's end, given that at its start and the vehicles that are added.
    pub fn change(&self, before: Change, added: f32) -> Change {
        let Self { delays_ms: [opening_ms, closing_ms], origin_wait_ms, headway_ms, volume } = *self;
        // A link with a long delay and capacity to spare is held up from beyond, and its true headway is what it achieved.
        let spare_ms = (BIN + closing_ms - opening_ms - volume * headway_ms).max(0.0);
        let busy = (opening_ms + closing_ms) / 2.0 / HELD_DELAY_MS;
        let idle_ms = spare_ms / (1.0 + busy * busy);
        let headway_ms =
            (headway_ms + (spare_ms - idle_ms) / volume.max(1.0)).min(MOST_HEADWAYS * headway_ms);
        // Work that fits into the idle time leaves no queue, but it makes chance meetings likelier.
        let work_ms = before.queue_ms + GAIN * headway_ms * added;
        let (absorbed_ms, load) =
            (work_ms.clamp(-idle_ms, idle_ms), ((volume + added.max(0.0)) * headway_ms / BIN).min(1.0));
        let queue_ms = (work_ms - absorbed_ms).max(-closing_ms - origin_wait_ms);
        // Entering later never means leaving earlier.
        let least_ms = before.travel_ms + opening_ms - closing_ms - BIN;
        let travel_ms = queue_ms + CHANCE_GAIN * load * load * absorbed_ms;
        Change { travel_ms: travel_ms.max(least_ms), queue_ms }
    }
}
