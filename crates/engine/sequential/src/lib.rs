//! The sequential engine, which defines what a scenario's output is.
//!
//! It takes one event at a time in order of (time, LP, content) and never undoes one. It shares no
//! scheduling code with the kernel, so that the two are unlikely to share a mistake.

mod calendar;

use tidewarp_model::hash::event_fingerprint;
use tidewarp_model::{
    Context, Effects, Journal, LpId, LpSet, Memory, Model, ModelSpec, Phase, Prefetcher, QueueSums, Queues,
    TileId, Time, Zeroable,
};

use crate::calendar::{Calendar, Event};

const FORESEEN_EVENTS: u64 = 64;

/// The model reported an impossible state, or panicked.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("the model failed at time {time} in LP {lp}: {reason}")]
pub struct Fault {
    pub time: Time,
    pub lp: LpId,
    pub reason: String,
}

/// What a run has come to, apart from its rows.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Outcome {
    /// Everything before this time is done. It is `end + 1` once the LPs have closed.
    pub gvt: Time,
    pub events: u64,
    /// The wrapping sum of the fingerprints of the events handled.
    pub event_digest: u64,
    /// In the spec's order. Empty until the end.
    pub totals: Vec<u64>,
}

/// Runs a model to its end, and keeps each table's rows in memory as words.
pub fn run<M: Model>(model: &M) -> Result<(Outcome, Vec<Vec<u64>>), Fault> {
    let mut oracle = Oracle::new(model)?;
    while oracle.advance(u64::MAX)? {}
    Ok((oracle.outcome, oracle.effects.rows))
}

/// A sequential run of any model, for callers that take its rows away as it goes.
pub trait Sequential {
    /// Handles this many events and the rest of the last one's tick, or closes the LPs if none is left.
    /// Says whether to call again.
    fn advance(&mut self, events: u64) -> Result<bool, Fault>;

    /// For each table, the rows not yet taken away: whole rows of words, in (time, LP, emission) order.
    fn rows(&mut self) -> &mut [Vec<u64>];

    fn outcome(&self) -> &Outcome;
}

pub struct Oracle<'a, M: Model> {
    model: &'a M,
    spec: ModelSpec,
    /// `None` while a tile is dormant.
    terrains: Vec<Option<M::TileConstants>>,
    lps: Vec<Lp<M>>,
    cells: Vec<M::Cell>,
    calendar: Calendar<M::Event>,
    journal: Journal<M>,
    effects: Effects<M>,
    now: Time,
    outcome: Outcome,
}

struct Lp<M: Model> {
    state: M::State,
    index: usize,
    cells: std::ops::Range<usize>,
    queues: Queues<M::Item>,
}

impl<'a, M: Model> Oracle<'a, M> {
    /// Builds and starts every LP.
    pub fn new(model: &'a M) -> Result<Self, Fault> {
        Self::with_dormant_tiles(model, |_| false)
    }

    /// The same, but a tile that `is_dormant` is built only once an event comes to it. The caller vouches that its LPs do nothing at the
    /// start, nor at the close unless they have had an event.
    pub fn with_dormant_tiles(model: &'a M, is_dormant: impl Fn(&LpSet) -> bool) -> Result<Self, Fault> {
        let spec = model.spec();
        spec.check().map_err(|error| Fault { time: spec.start, lp: 0, reason: error.0 })?;
        let new_lp = |_| Lp { state: Zeroable::zeroed(), index: 0, cells: 0..0, queues: Queues::default() };
        let mut oracle = Self {
            model,
            lps: (0..spec.lps).map(new_lp).collect(),
            terrains: (0..spec.tiles()).map(|_| None).collect(),
            cells: Vec::new(),
            calendar: Calendar::new(spec.typical_delay),
            journal: Journal::default(),
            effects: Effects::new(&spec),
            now: spec.start,
            outcome: Outcome { gvt: spec.start, ..Outcome::default() },
            spec,
        };
        for tile in 0..oracle.spec.tiles() {
            if !is_dormant(&oracle.spec.lps_of(model, tile)) {
                oracle.build(tile);
            }
        }
        for id in 0..oracle.spec.lps {
            if oracle.terrain(id).is_some() {
                oracle.call(id, Phase::Start, |lp| model.start(lp))?;
            }
        }
        Ok(oracle)
    }

    #[cold]
    fn build(&mut self, tile: TileId) {
        let ids = self.spec.lps_of(self.model, tile);
        let constants = self.model.constants(&ids);
        for id in ids.iter() {
            let (lp, first) = (&mut self.lps[id as usize], self.cells.len());
            self.cells.resize(first + self.model.cells(&constants, id), Zeroable::zeroed());
            (lp.index, lp.cells) = (ids.index(id), first..self.cells.len());
        }
        self.terrains[tile as usize] = Some(constants);
    }

    #[inline]
    fn terrain(&self, id: LpId) -> Option<&M::TileConstants> {
        self.terrains[self.spec.tile_of(self.model, id) as usize].as_ref()
    }

    /// Lets the processor wait for the memory of several events at once. It has no effect on the results.
    fn prefetch(&self) {
        for event in self.calendar.upcoming().take(FORESEEN_EVENTS as usize) {
            let Some(constants) = self.terrain(event.lp) else { continue };
            let lp = &self.lps[event.lp as usize];
            let cells = &self.cells[lp.cells.clone()];
            self.model.prefetch(
                constants,
                lp.index,
                cells.as_ptr(),
                &event.content,
                &mut Prefetcher::default(),
            );
        }
    }

    fn close(&mut self) -> Result<(), Fault> {
        let mut unhandled = vec![Vec::new(); self.lps.len()];
        for event in self.calendar.drain() {
            unhandled[event.lp as usize].push((event.time, event.content));
        }
        let model = self.model;
        self.now = self.spec.end;
        for (id, mut events) in (0..).zip(unhandled) {
            if self.terrain(id).is_some() || !events.is_empty() {
                events.sort_unstable();
                self.call(id, Phase::Close, |lp| model.close(lp, &events))?;
            }
        }
        self.outcome.totals.clone_from(&self.effects.totals);
        Ok(())
    }

    #[inline]
    fn call(&mut self, id: LpId, phase: Phase, method: impl FnOnce(&mut Context<M>)) -> Result<(), Fault> {
        let queue_sums = &mut QueueSums::default();
        let tile = self.spec.tile_of(self.model, id);
        if self.terrains[tile as usize].is_none() {
            self.build(tile);
        }
        let Lp { state, index, cells, queues } = &mut self.lps[id as usize];
        let constants = self.terrains[tile as usize].as_ref().expect("it has been built");
        let memory = Memory {
            id,
            index: *index,
            constants,
            state,
            cells: &mut self.cells[cells.clone()],
            queues,
            queue_sums,
        };
        memory.run(phase, self.now, &mut self.journal, &mut self.effects, method);
        self.journal.clear();
        for sent in self.effects.sent.drain(..) {
            self.calendar.push(Event { time: sent.time, lp: sent.lp, content: sent.payload, sent: self.now });
        }
        self.effects.fault.take().map_or(Ok(()), |reason| Err(Fault { time: self.now, lp: id, reason }))
    }
}

impl<M: Model> Sequential for Oracle<'_, M> {
    fn advance(&mut self, events: u64) -> Result<bool, Fault> {
        let (model, enough) = (self.model, self.outcome.events.saturating_add(events));
        let mut horizon = self.spec.end;
        while let Some(Event { time, lp, content, sent }) = self.calendar.pop_before(horizon) {
            if self.outcome.events.is_multiple_of(FORESEEN_EVENTS) {
                self.prefetch();
            }
            self.now = time;
            self.call(lp, Phase::Event, |lp| model.handle(lp, &content))?;
            let fingerprint = event_fingerprint(time, sent, lp, &content);
            self.outcome.event_digest = self.outcome.event_digest.wrapping_add(fingerprint);
            self.outcome.events += 1;
            if self.outcome.events >= enough {
                horizon = time + 1;
            }
        }
        if horizon == self.spec.end {
            self.close()?;
        }
        self.outcome.gvt = self.now + 1;
        Ok(horizon < self.spec.end)
    }

    fn rows(&mut self) -> &mut [Vec<u64>] {
        &mut self.effects.rows
    }

    fn outcome(&self) -> &Outcome {
        &self.outcome
    }
}
