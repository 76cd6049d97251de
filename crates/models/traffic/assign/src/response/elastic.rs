//! Elastic demand: the trips between two places in a period follow a power of their cost.
//!
//! Each of the study's trips is a traveller, who is made `level` times on average. Its own draw rounds that, so the cases differ
//! only by the trips that their costs call for. A copy is worth the cost at which it would just be made.

use serde::{Deserialize, Serialize};
use tidewarp_import::{added_trip, serial_of_added};
use tidewarp_model::ColumnKind::{Bool, U32, U64};
use tidewarp_model::hash::mix;
use tidewarp_model::{Table, Time};

use super::trips::{Figures, Origin, Trip};
use super::{TRAVELLERS, Tally};
use crate::roads::BaseNetwork;

/// Levels are kept in these parts of one.
const WHOLE: f64 = (1 << 20) as f64;
/// No traveller is made more often.
const MOST_COPIES: u32 = 8;
/// A level goes no more than this share of the way to what its costs call for, since routes too are still changing.
const MOST_SHARE: f64 = 2.0 / 3.0;
/// How far the logarithm of a level may move at once. An empty road would otherwise call for trips enough to lock it up.
const MOST_STEP: f64 = 0.3;
/// Behind a queue that has stood for so long, 1% more trips add 1% of this to each one's time.
const QUEUE_MS: f64 = 45.0 * 60_000.0;
/// A copy leaves within so long of its traveller.
const NEAR_MS: Time = 150_000;
/// The multiples of the golden ratio, in 64 bits, fall evenly over any run of consecutive numbers.
const GOLDEN_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Elasticity {
    /// Under 0.
    pub power: f64,
    /// The trips that leave within one period respond together, to their mean cost.
    pub period_ms: Time,
}

type Row = [u64; 8];

/// In the order of their classes, destinations and departures.
pub fn travellers_table() -> Table {
    let of_trip = [("trip", U32), ("depart", U64), ("destination", U32)];
    let usual = [("cost_ms", U32), ("tolls_ms", U32), ("metres", U32)];
    Table::new("travellers", &[&of_trip[..], &usual, &[("level", U32), ("has_overshot", Bool)]].concat())
}

#[derive(Clone, Copy)]
struct Traveller {
    trip: Trip,
    /// What it took before demand responded.
    usual: Figures,
    level: Level,
}

/// How often each traveller of a cell is made, on average.
#[derive(Clone, Copy)]
struct Level {
    parts: u32,
    /// Whether it has ever been further from 1 than its costs called for.
    has_overshot: bool,
}

impl Traveller {
    fn of(row: Row) -> Self {
        let [number, _, destination, cost_ms, tolls_ms, metres, parts, _] = row.map(|word| word as u32);
        Self {
            trip: Trip { number, depart: row[1], destination },
            usual: Figures { cost_ms, tolls_ms, metres },
            level: Level { parts, has_overshot: row[7] != 0 },
        }
    }

    /// That of a copy which would just be made at so many `times` its usual cost.
    fn worth(self, times: f64, rise: Rise, now: Figures) -> Tally {
        let [cost_ms, tolls_ms, metres] =
            [self.usual.cost_ms, self.usual.tolls_ms, self.usual.metres].map(f64::from);
        let (way, tolls) = rise.split(times - 1.0);
        Tally {
            worth_ms: (cost_ms * times) as i64,
            worth_tolls_ms: (tolls_ms + cost_ms * tolls) as i64,
            worth_m: (metres + way * (f64::from(now.metres) - metres)).round() as i64,
            ..Tally::default()
        }
    }

    fn row(self) -> Row {
        let Self { trip, usual: Figures { cost_ms, tolls_ms, metres }, level } = self;
        let Level { parts, has_overshot } = level;
        let mut row =
            [trip.number, 0, trip.destination, cost_ms, tolls_ms, metres, parts, has_overshot.into()]
                .map(u64::from);
        row[1] = trip.depart;
        row
    }
}

impl Elasticity {
    /// The number of the study's trip that this one is, or is a copy of, in a network of so many classes.
    pub fn original_of(trip: u32, classes: usize) -> u32 {
        serial_of_added(trip, classes).map_or(trip, |serial| serial / MOST_COPIES)
    }

    /// The level that a change in cost calls for.
    fn wanted(self, usual_ms: f64, cost_ms: f64) -> f64 {
        if usual_ms == 0.0 || cost_ms == 0.0 { 1.0 } else { libm::pow(cost_ms / usual_ms, self.power) }
    }

    /// What the copy that is first made at this level is worth, against its usual cost.
    fn worth(self, level: f64) -> f64 {
        libm::pow(level, 1.0 / self.power)
    }
}

/// How the costs of a cell's trips have changed from their usual ones, over the sum of those.
#[derive(Clone, Copy)]
struct Rise {
    time: f64,
    tolls: f64,
}

impl Rise {
    /// For a trip that is worth `more` than its usual cost, in the same measure. It is just made at some share of the way from the
    /// usual time and tolls to the present ones. Gives that share, and the part of `more` that is tolls.
    fn split(self, more: f64) -> (f64, f64) {
        let (rise, size) = (self.time + self.tolls, self.time.abs() + self.tolls.abs());
        let way = if rise == 0.0 { 0.5 } else { (more / rise).clamp(0.0, 1.0) };
        // While its level has not settled, a trip may lie beyond either end.
        let beyond = if size == 0.0 { 0.0 } else { (more - way * rise) * self.tolls.abs() / size };
        (way, way * self.tolls + beyond)
    }
}

impl Level {
    const USUAL: Self = Self { parts: WHOLE as u32, has_overshot: false };

    fn times(self) -> f64 {
        f64::from(self.parts) / WHOLE
    }

    /// Steps that shrink average out the noise of single loadings. Once one has overshot, none is longer than would be right
    /// behind a queue, where each further trip takes back `stiffness` others.
    fn next(self, wanted: f64, stiffness: f64, earlier: u32) -> Self {
        // In a case's first loading nobody has yet taken a new road, and all who meet a closure take one way round.
        if earlier == 0 {
            return self;
        }
        let lacking = libm::log(wanted / self.times());
        let has_overshot = self.has_overshot || lacking * (self.times() - 1.0) < 0.0;
        let share = (3.0 / f64::from(earlier + 2)).min(MOST_SHARE);
        let share = if has_overshot { share.min(1.0 / (1.0 + stiffness)) } else { share };
        let times = self.times() * libm::exp((share * lacking).clamp(-MOST_STEP, MOST_STEP));
        Self { parts: (WHOLE * times.min(MOST_COPIES.into())).round().max(1.0) as u32, has_overshot }
    }
}

impl<N: BaseNetwork> Origin<'_, N> {
    fn travellers(&self) -> Vec<Traveller> {
        self.tile.earlier_rows(TRAVELLERS, self.here).into_iter().map(Traveller::of).collect()
    }

    pub fn observe(&mut self, earlier: u32) -> Vec<Row> {
        let mut travellers = self.travellers();
        if earlier == 0 {
            // A route that comes back to its origin is bound for a link, which no search can be told of.
            let plans =
                self.tile.driven.from(self.here).iter().filter(|it| it.route.destination != self.here);
            let usual = Figures::default();
            travellers.extend(plans.map(|plan| Traveller {
                trip: Trip::of(plan),
                usual,
                level: Level::USUAL,
            }));
            travellers.sort_by_key(|it| (self.class_of(it.trip.number), it.trip.destination));
        }
        for Traveller { trip, usual, .. } in &mut travellers {
            let Some(now) = self.figures(*trip) else { continue };
            let count = if usual.cost_ms == 0 { 0.0 } else { f64::from(earlier) };
            let mean = |old: u32, new: u32| {
                ((count * f64::from(old) + f64::from(new)) / (count + 1.0)).round() as u32
            };
            *usual = Figures {
                cost_ms: mean(usual.cost_ms, now.cost_ms),
                tolls_ms: mean(usual.tolls_ms, now.tolls_ms),
                metres: mean(usual.metres, now.metres),
            };
        }
        travellers.into_iter().map(Traveller::row).collect()
    }

    /// `None` if a copy can have no number.
    pub fn respond(&mut self, elasticity: Elasticity, earlier: u32) -> Option<Vec<Row>> {
        let (run, mut travellers, mut added) = (self.run, self.travellers(), Vec::new());
        let cell_of = |Traveller { trip, .. }: &Traveller| {
            (run.roads.base.class_of(trip.number), trip.destination, trip.depart / elasticity.period_ms)
        };
        let mut draw = mix(mix(run.draw) ^ u64::from(self.here));
        for cell in travellers.chunk_by_mut(|one, next| cell_of(one) == cell_of(next)) {
            // Those who stay at home count too, or the mean would hang on who they are.
            let figures = Vec::from_iter(cell.iter().map(|it| self.figures(it.trip).unwrap_or(it.usual)));
            let known = cell.iter().zip(&figures).filter(|(it, _)| it.usual.cost_ms > 0);
            let sum = |figure: fn(Figures, Figures) -> f64| {
                known.clone().map(|(it, &now)| figure(it.usual, now)).sum::<f64>()
            };
            let (usual_ms, cost_ms) =
                (sum(|usual, _| usual.cost_ms.into()), sum(|_, now| now.cost_ms.into()));
            let tolls =
                sum(|usual, now| f64::from(now.tolls_ms) - f64::from(usual.tolls_ms)) / usual_ms.max(1.0);
            let rise = Rise { time: (cost_ms - usual_ms) / usual_ms.max(1.0) - tolls, tolls };
            let (level, wanted) = (cell[0].level.times(), elasticity.wanted(usual_ms, cost_ms));
            let stiffness = -elasticity.power * QUEUE_MS * cell.len() as f64 / cost_ms.max(1.0);
            let next = cell[0].level.next(wanted, stiffness, earlier);
            let near_ms = NEAR_MS.min(elasticity.period_ms / (2 * cell.len() as Time));
            for (traveller, now) in cell.iter_mut().zip(figures) {
                draw = draw.wrapping_add(GOLDEN_STEP);
                let luck = ((draw >> 12) as f64 + 0.5) / (1_u64 << 52) as f64;
                let [copies, next_copies] = [level, next.times()].map(|level| (level + luck) as u32);
                let mut tally =
                    Tally { lacking: (1000.0 * (wanted - level)).round() as i64, ..Tally::default() };
                let mut made = 0;
                for copy in 1..=copies.max(next_copies).max(1) {
                    let trip = self.copy_of(traveller.trip, copy, near_ms, elasticity.period_ms)?;
                    let was_made = self.was_driven(trip.number);
                    made += i64::from(was_made);
                    if was_made != (copy == 1) {
                        // A trip that stays at home for want of a way is worth no more than the level says.
                        let first_level = (f64::from(copy) - luck).max(if was_made { 0.0 } else { level });
                        let own = traveller.worth(elasticity.worth(first_level), rise, now);
                        let cost_ms = was_made.then(|| self.figures(trip).unwrap_or(now).cost_ms);
                        let new_ms = cost_ms.map_or(0, |cost_ms| own.worth_ms - i64::from(cost_ms));
                        tally += Tally { new_ms, ..own * if was_made { 1 } else { -1 } };
                    }
                    match (was_made, copy <= next_copies) {
                        (true, false) => self.drop_trip(trip.number),
                        (false, true) => added.push(trip),
                        _ => {}
                    }
                }
                tally.half_ms =
                    (1 + made) * (i64::from(traveller.usual.cost_ms) - i64::from(now.cost_ms)) / 2;
                self.add(0, traveller.trip.number, tally);
                traveller.level = next;
            }
        }
        self.add_trips(&added);
        Some(travellers.into_iter().map(Traveller::row).collect())
    }

    /// The first is the trip itself. The others leave near it, and in its period.
    fn copy_of(&self, trip: Trip, copy: u32, near_ms: Time, period_ms: Time) -> Option<Trip> {
        let Some(extra) = copy.checked_sub(2) else { return Some(trip) };
        let serial = u64::from(trip.number) * u64::from(MOST_COPIES) + u64::from(extra);
        let number = added_trip(serial, self.class_of(trip.number), self.run.classes)?;
        let start = trip.depart - trip.depart % period_ms;
        let first = trip.depart.saturating_sub(near_ms).max(start).max(self.run.roads.span.start);
        let end = (trip.depart + near_ms + 1).min(start + period_ms).min(self.run.until);
        let depart = first + mix(mix(self.run.draw) ^ u64::from(number)) % end.saturating_sub(first).max(1);
        Some(Trip { number, depart, ..trip })
    }
}
