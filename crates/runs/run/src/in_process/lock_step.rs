//! An engine for a run of a few ticks with heavy events, such as searches for routes. No event can affect another of its own
//! tick, so a tick's tiles go to [spare cores](super::spare_cores), and nothing is ever undone.

use tidewarp_model::{
    Context, Effects, Envelope, Journal, LpId, Memory, Model, ModelSpec, Phase, QueueSums, Queues, TileId,
    Time, Zeroable,
};
use tidewarp_sequential::{Fault, Outcome, Sequential};

use super::spare_cores::share_out;

pub struct LockStep<'a, M: Model> {
    model: &'a M,
    spec: ModelSpec,
    tiles: Vec<Tile<M>>,
    rows: Vec<Vec<u64>>,
    outcome: Outcome,
}

struct Tile<M: Model> {
    first: LpId,
    constants: M::TileConstants,
    lps: Vec<Lp<M>>,
    pending: Vec<Envelope<M::Event>>,
    journal: Journal<M>,
    effects: Effects<M>,
}

struct Lp<M: Model> {
    state: M::State,
    cells: Vec<M::Cell>,
    queues: Queues<M::Item>,
}

/// Its tiles must be ranges, so that their rows are in order one after another.
pub fn suits(spec: &ModelSpec) -> bool {
    spec.typical_delay == 1 && spec.own_tiles.is_none()
}

impl<'a, M: Model> LockStep<'a, M> {
    pub fn new(model: &'a M) -> Result<Self, Fault> {
        let spec = model.spec();
        let tiles = share_out(0..spec.tiles(), |tile| Tile::new(model, &spec, tile));
        Ok(Self {
            model,
            tiles: tiles.into_iter().collect::<Result<_, _>>()?,
            rows: vec![Vec::new(); spec.tables.len()],
            outcome: Outcome { gvt: spec.start, ..Outcome::default() },
            spec,
        })
    }
}

impl<M: Model> Sequential for LockStep<'_, M> {
    /// Takes one tick, however many events it has.
    fn advance(&mut self, _: u64) -> Result<bool, Fault> {
        let Self { model, spec, tiles, rows, outcome } = self;
        let times = tiles.iter().flat_map(|tile| &tile.pending).map(|event| event.time);
        let now = times.fold(spec.end, Time::min);
        if now < spec.end {
            let due = tiles.iter_mut().filter(|tile| tile.pending.iter().any(|event| event.time == now));
            for handled in share_out(due, |tile| tile.handle(model, now)) {
                for event in handled? {
                    outcome.events += 1;
                    outcome.event_digest = outcome.event_digest.wrapping_add(event.fingerprint());
                }
            }
        } else {
            tiles.iter_mut().try_for_each(|tile| tile.close(model, now))?;
            let sum =
                |total: usize| tiles.iter().map(|it| it.effects.totals[total]).fold(0, u64::wrapping_add);
            outcome.totals = (0..spec.totals.len()).map(sum).collect();
        }
        for tile in 0..tiles.len() {
            let effects = &mut tiles[tile].effects;
            rows.iter_mut().zip(&mut effects.rows).for_each(|(all, own)| all.extend(std::mem::take(own)));
            for event in std::mem::take(&mut effects.sent) {
                tiles[spec.tile_of(*model, event.lp) as usize].pending.push(event);
            }
        }
        outcome.gvt = now + 1;
        Ok(now < spec.end)
    }

    fn rows(&mut self) -> &mut [Vec<u64>] {
        &mut self.rows
    }

    fn outcome(&self) -> &Outcome {
        &self.outcome
    }
}

impl<M: Model> Tile<M> {
    fn new(model: &M, spec: &ModelSpec, number: TileId) -> Result<Self, Fault> {
        let ids = spec.lps_of(model, number);
        let constants = model.constants(&ids);
        let new_lp = |id| Lp {
            state: Zeroable::zeroed(),
            cells: vec![Zeroable::zeroed(); model.cells(&constants, id)],
            queues: Queues::default(),
        };
        let mut tile = Self {
            first: ids.span().start,
            lps: ids.iter().map(new_lp).collect(),
            constants,
            pending: Vec::new(),
            journal: Journal::default(),
            effects: Effects::new(spec),
        };
        ids.iter().try_for_each(|id| tile.call(id, Phase::Start, spec.start, |lp| model.start(lp)))?;
        tile.pending = std::mem::take(&mut tile.effects.sent);
        Ok(tile)
    }

    /// Gives the events that were due.
    fn handle(&mut self, model: &M, now: Time) -> Result<Vec<Envelope<M::Event>>, Fault> {
        let mut due = Vec::from_iter(self.pending.extract_if(.., |event| event.time == now));
        due.sort_unstable();
        for &Envelope { lp, payload, .. } in &due {
            self.call(lp, Phase::Event, now, |lp| model.handle(lp, &payload))?;
        }
        Ok(due)
    }

    fn close(&mut self, model: &M, now: Time) -> Result<(), Fault> {
        self.pending.sort_unstable();
        (self.first..).take(self.lps.len()).try_for_each(|id| {
            let own = self.pending.iter().filter(|event| event.lp == id);
            let unhandled = Vec::from_iter(own.map(|event| (event.time, event.payload)));
            self.call(id, Phase::Close, now, |lp| model.close(lp, &unhandled))
        })
    }

    fn call(
        &mut self,
        id: LpId,
        phase: Phase,
        now: Time,
        method: impl FnOnce(&mut Context<M>),
    ) -> Result<(), Fault> {
        let index = (id - self.first) as usize;
        let queue_sums = &mut QueueSums::default();
        let Lp { state, cells, queues } = &mut self.lps[index];
        let memory = Memory { id, index, constants: &self.constants, state, cells, queues, queue_sums };
        memory.run(phase, now, &mut self.journal, &mut self.effects, method);
        self.journal.clear();
        self.effects.fault.take().map_or(Ok(()), |reason| Err(Fault { time: now, lp: id, reason }))
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_model::hash::mix;
    use tidewarp_model::{ColumnKind, Scenario, ScenarioError, Table, Total, TotalFormat};

    use super::*;

    /// Events meet at a few LPs, whose rows depend on their order. From this tick on, they fail.
    struct Gossip(Time);

    impl Model for Gossip {
        const NAME: &'static str = "gossip";
        type State = u64;
        type Event = u64;
        type Cell = u64;
        type Item = u64;
        type TileConstants = ();

        fn from_scenario(_: &Scenario) -> Result<Self, ScenarioError> {
            Ok(Self(Time::MAX))
        }

        fn spec(&self) -> ModelSpec {
            let tables = vec![Table::new("heard", &[("word", ColumnKind::U64)])];
            ModelSpec {
                tables,
                totals: vec![Total::new("sum", TotalFormat::Hex)],
                ..ModelSpec::new(1500, 2..30, 1)
            }
        }

        fn cells(&self, _: &(), _: LpId) -> usize {
            2
        }

        fn start(&self, lp: &mut Context<Self>) {
            lp.send(lp.id(), (lp.id() % 3).into(), lp.id().into());
        }

        fn handle(&self, lp: &mut Context<Self>, &word: &u64) {
            if lp.now() >= self.0 {
                lp.fail("it is too late");
            }
            lp.push_back(0, word);
            *lp.cell_mut(word as usize % 2) ^= word;
            let old = word.is_multiple_of(3).then(|| lp.pop_front(0)).flatten().unwrap_or(0);
            *lp.state = mix(*lp.state ^ word ^ old ^ lp.cells()[0] ^ lp.index() as u64);
            lp.emit(0, &[*lp.state]);
            lp.send((*lp.state % 1500 / 7 * 7) as LpId, 1 + word % 4, *lp.state);
        }

        fn close(&self, lp: &mut Context<Self>, unhandled: &[(Time, u64)]) {
            unhandled.iter().for_each(|&(time, word)| lp.emit(0, &[time ^ word]));
            lp.add_to_total(0, *lp.state);
        }
    }

    #[test]
    fn it_gives_the_rows_totals_and_faults_of_the_sequential_engine() {
        for model in [Gossip(Time::MAX), Gossip(9)] {
            let ended = LockStep::new(&model).and_then(|mut run| {
                while run.advance(1)? {}
                Ok((run.outcome, run.rows))
            });
            assert_eq!(ended.is_ok(), model.0 == Time::MAX);
            assert!(ended == tidewarp_sequential::run(&model));
        }
    }
}
