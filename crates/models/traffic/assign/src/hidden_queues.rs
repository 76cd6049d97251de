//! The queues before full exits, in which both a route through such an exit and one round it must wait.
//!
//! A full link's time stays the same however many want it, since the queue before the fork grows or shrinks in its place. So a
//! slight saving goes on paying until that queue is gone, and decides far more hours than the gap shows.
//! `journal/hidden-queues.md` has the trials.

use bytemuck::{Pod, Zeroable};
use tidewarp_model::{EarlierRun, LpId, Time};
use tidewarp_traffic::choice_tables;

use crate::loaded::Loaded;
use crate::router::{ArcId, BIN_MS, Graph, NEVER, Start};
use crate::sparse::Lists;

/// A link has room to spare if its vehicles use less than this share of its capacity.
const SATURATED: f64 = 0.95;
/// A full exit beyond it may be full only by bunches too, if it holds the link up for less than this.
const BRIEF_HOLD_MS: u32 = 30_000;

/// When a loading's exits held up their forks. It is by fork, and then in order of time.
pub struct FullExits {
    bins: Lists<FullBin>,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct FullBin {
    end: Time,
    arc: ArcId,
    /// The time that the fork lost to the exit in this bin, and in this run of bins so far.
    held_ms: u32,
    run_held_ms: u32,
    unused: u32,
    /// When the run ends.
    clears: Time,
}

/// A route as the loading's times have it.
pub struct Course<'a> {
    loaded: &'a Loaded,
    /// There are none unless it waits for a full exit.
    steps: Vec<Step>,
}

#[derive(Clone, Copy)]
struct Step {
    arc: ArcId,
    entered: Time,
    delay_ms: u32,
    /// The delay on the unbroken run of delayed links before it.
    queued_ms: u32,
}

/// A queue at whose head a route takes a full exit.
pub struct HiddenQueue {
    pub exit: ArcId,
    place: usize,
    pub wait_ms: u32,
    /// The wait at its head for a place, which a driver who takes another exit is spared: the mean, and the longest.
    pub turn_ms: [u32; 2],
    /// For how much longer the exit is full. That is about what one vehicle costs all those behind it.
    pub lasts_ms: Time,
}

impl FullExits {
    pub fn read(loading: &EarlierRun, graph: &Graph) -> Self {
        let bins = graph.shelf.get("full exits", &[loading], || {
            let ([.., table], mut rows) = (choice_tables(), Vec::new());
            if loading.has(&table) {
                loading.read(&table, EarlierRun::ALL_ROWS, |row| {
                    let &[end, fork, exit, held_ms] = row else { unreachable!() };
                    let (arc, held_ms) = (graph.arc_id(fork as LpId, exit as u16), held_ms as u32);
                    rows.push((fork as LpId, FullBin { end, arc, held_ms, ..FullBin::zeroed() }));
                });
            }
            rows.sort_by_key(|(_, bin)| bin.arc);
            for run in
                rows.chunk_by_mut(|(_, one), (_, next)| one.arc == next.arc && next.end <= one.end + BIN_MS)
            {
                let (mut run_held_ms, clears) = (0_u32, run[run.len() - 1].1.end);
                for (_, bin) in run {
                    run_held_ms = run_held_ms.saturating_add(bin.held_ms);
                    *bin = FullBin { run_held_ms, clears, ..*bin };
                }
            }
            rows.sort_by_key(|(_, bin)| bin.end);
            Lists::grouped(&rows)
        });
        Self { bins }
    }

    pub fn has_any_at(&self, fork: LpId) -> bool {
        self.bins.places.has(fork)
    }

    fn of(&self, fork: LpId) -> &[FullBin] {
        self.bins.of(fork)
    }

    fn at(&self, fork: LpId, time: Time) -> impl Iterator<Item = &FullBin> {
        let bins = self.of(fork);
        bins[bins.partition_point(|bin| bin.end <= time)..]
            .iter()
            .take_while(move |bin| bin.end <= time + BIN_MS)
    }
}

impl<'a> Course<'a> {
    pub fn new(loaded: &'a Loaded, start: Start, route: &[ArcId]) -> Self {
        let (router, mut elapsed_ms, mut queued_ms) = (&loaded.router, 0, 0_u32);
        let step = |(place, &arc): (usize, &ArcId)| {
            let (entered, after_ms) =
                (start.depart + Time::from(elapsed_ms), router.after(arc, start.depart, elapsed_ms));
            let (turn, at_end) =
                (router.graph.turn(route, place, start), start.depart + Time::from(after_ms));
            let after_ms = after_ms.saturating_add(router.graph.turn_queues.wait_ms(turn, at_end));
            let delay_ms = (after_ms - elapsed_ms).saturating_sub(router.graph.alone_ms(arc, entered));
            let step = Step { arc, entered, delay_ms, queued_ms };
            (elapsed_ms, queued_ms) =
                (after_ms, if delay_ms > 0 { queued_ms.saturating_add(delay_ms) } else { 0 });
            step
        };
        let may_wait = |arc: &ArcId| {
            router.is_ever_delayed(*arc) && !loaded.full_exits.of(router.graph.arc(*arc).to).is_empty()
        };
        Self {
            loaded,
            steps: if route.iter().any(may_wait) {
                route.iter().enumerate().map(step).collect()
            } else {
                Vec::new()
            },
        }
    }

    /// The exits that are full as it comes to this place, if it has had to wait.
    fn full_exits(&self, place: usize) -> impl Iterator<Item = &FullBin> {
        let (Loaded { router, full_exits, .. }, step) = (self.loaded, self.steps[place]);
        let fork = (step.queued_ms > 0).then(|| router.graph.arc(self.steps[place - 1].arc).to);
        fork.into_iter().flat_map(move |fork| full_exits.at(fork, step.entered))
    }

    /// The most that any other route's chance could be raised by: the wait for a full exit of its own, or for how long another
    /// exit stays full. One that is only just full has no queue yet, and still has room for all in it.
    pub fn most_hidden_ms(&self) -> u32 {
        let at_place = |(place, step): (usize, &Step)| {
            let hidden_ms = |exit: &FullBin| match exit.arc == step.arc {
                true => exit.run_held_ms.min(step.queued_ms),
                false => (exit.clears - step.entered) as u32,
            };
            self.full_exits(place).map(hidden_ms).max()
        };
        self.steps.iter().enumerate().filter_map(at_place).max().unwrap_or(0)
    }

    pub fn queues(&self) -> impl Iterator<Item = HiddenQueue> {
        self.steps.iter().enumerate().filter(|(_, step)| step.delay_ms > 0).filter_map(|(place, step)| {
            let full = self.full_exits(place).find(|exit| exit.arc == step.arc)?;
            let interval_ms = self.loaded.interval_ms(step.arc, step.entered);
            let longest_ms =
                interval_ms.saturating_sub(self.loaded.router.graph.headway_ms(self.steps[place - 1].arc));
            let mean_ms = (Time::from(full.held_ms) * Time::from(interval_ms) / BIN_MS) as u32;
            Some(HiddenQueue {
                exit: step.arc,
                place,
                wait_ms: full.run_held_ms.min(step.queued_ms),
                turn_ms: [mean_ms.min(longest_ms), longest_ms],
                lasts_ms: full.clears - step.entered,
            })
        })
    }

    /// Those that the other route waits in too, and leaves by an exit with room. Of two full exits, either starves the other.
    pub fn queues_beside(&self, other: &[ArcId]) -> impl Iterator<Item = HiddenQueue> {
        self.queues().filter(|&HiddenQueue { place, .. }| {
            let turn = other.windows(2).find(|turn| turn[0] == self.steps[place - 1].arc);
            turn.is_some_and(|turn| self.full_exits(place).all(|exit| exit.arc != turn[1]))
        })
    }

    /// A queue's exit and the delayed links after it that the other route avoids, each with the moment of entering it.
    pub fn links_awaited(&self, queue: &HiddenQueue, other: &[ArcId]) -> impl Iterator<Item = (ArcId, Time)> {
        let steps = self.steps[queue.place..].iter();
        steps
            .take_while(|step| step.delay_ms > 0 && !other.contains(&step.arc))
            .map(|step| (step.arc, step.entered))
    }

    /// What it would save on links that the other route avoids, had their vehicles come in the best order. `None` if
    /// one of them has no room to spare.
    pub fn chance_delays_ms(&self, other: &[ArcId]) -> Option<u32> {
        let own = self.steps.iter().filter(|step| step.delay_ms > 0 && !other.contains(&step.arc));
        own.map(|step| chance_delay_ms(self.loaded, step.arc, step.entered, step.delay_ms)).sum()
    }
}

/// As `Router::after`, for a driver with luck who looks for a way round these queues by links that have room to spare.
pub fn hopeful_clock(
    loaded: &Loaded,
    start: Start,
    route: &[ArcId],
    queues: &[HiddenQueue],
) -> impl Fn(ArcId, u32) -> u32 + Copy {
    move |arc, elapsed_ms| {
        let (after_ms, entered) = (
            loaded.router.warily_after(arc, start.depart, elapsed_ms),
            start.depart + Time::from(elapsed_ms),
        );
        match (after_ms - elapsed_ms).saturating_sub(loaded.router.graph.alone_ms(arc, entered)) {
            0 => after_ms,
            _ if route.contains(&arc) => {
                after_ms.saturating_add(queues.iter().find(|it| it.exit == arc).map_or(0, |it| it.turn_ms[1]))
            }
            delay_ms => chance_delay_ms(loaded, arc, entered, delay_ms).map_or(NEVER, |ms| after_ms - ms),
        }
    }
}

/// A link that is idle at times, with nothing beyond to hold it up, delays its vehicles only because they come in bunches.
fn chance_delay_ms(loaded: &Loaded, arc: ArcId, entered: Time, delay_ms: u32) -> Option<u32> {
    let (graph, left) = (&loaded.router.graph, entered + Time::from(loaded.travel_ms(arc, entered)));
    let headway_ms = f64::from(graph.headway_ms(arc)) / graph.capacity_at(arc, left);
    let is_held =
        || delay_ms > BRIEF_HOLD_MS && loaded.full_exits.at(graph.arc(arc).to, left).next().is_some();
    let is_by_chance = headway_ms < SATURATED * f64::from(loaded.interval_ms(arc, left))
        && Time::from(delay_ms) < BIN_MS / 2
        && !is_held();
    is_by_chance.then_some(delay_ms)
}
