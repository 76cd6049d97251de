//! A ring of LPs that tick and chat. One call may be long, in several honest ways, and one may never return.

use std::time::{Duration, Instant};

use tidewarp::hash::mix;
use tidewarp::{ColumnKind, Context, LpId, Model, ModelSpec, Scenario, ScenarioError, Table, Time, Total, TotalFormat};

pub struct Chores {
    lps: u32,
    end: Time,
    /// Messages that each tick sends to other LPs, and the microseconds that it computes.
    chatter: u32,
    tick_us: u64,
    /// Further messages at `long_at`, from each LP that has no long call.
    burst: u32,
    cells: usize,
    /// The LPs before this compute ten times as long.
    hot_lps: u32,
    /// 0 nowhere, 1 `constants`, 2 `start`, 3 `handle`, 4 `close`.
    long_in: u32,
    long_lp: LpId,
    /// So many LPs have such a call, `long_stride` apart.
    long_lps: u32,
    long_stride: u32,
    long_at: Time,
    long_ms: u64,
    /// 0 says nothing, 1 declares long work, 2 notes headway, 3 declares it and computes on two other threads.
    manner: u32,
    hang_lp: LpId,
    hang_at: Time,
}

fn compute(time: Duration, notes_headway: bool) {
    let began = Instant::now();
    while began.elapsed() < time {
        if notes_headway {
            tidewarp::note_headway();
        }
    }
}

impl Chores {
    fn perhaps_long(&self, place: u32, lp: LpId) {
        let is_chosen = lp.checked_sub(self.long_lp).is_some_and(|it| it % self.long_stride == 0 && it / self.long_stride < self.long_lps);
        if place != self.long_in || !is_chosen {
            return;
        }
        let time = Duration::from_millis(self.long_ms);
        if self.manner % 2 == 1 {
            tidewarp::declare_long_work();
        }
        match self.manner {
            3 => std::thread::scope(|scope| (0..2).for_each(|_| drop(scope.spawn(|| compute(time, false))))),
            manner => compute(time, manner == 2),
        }
    }
}

impl Model for Chores {
    const NAME: &'static str = "chores";
    type State = u64;
    type Event = [u64; 8];
    type Item = ();
    type Cell = u64;
    type TileConstants = ();

    fn from_scenario(scenario: &Scenario) -> Result<Self, ScenarioError> {
        scenario.read(|root| {
            let get = |key: &str, usual: u64| root.get(key).or(usual).integer(0..=1u64 << 62);
            Ok(Self {
                lps: get("lps", 1024)? as u32,
                end: get("end", 1000)?,
                chatter: get("chatter", 0)? as u32,
                tick_us: get("tick_us", 0)?,
                burst: get("burst", 0)? as u32,
                cells: get("cells", 0)? as usize,
                hot_lps: get("hot_lps", 0)? as u32,
                long_in: get("long_in", 0)? as u32,
                long_lp: get("long_lp", 0)? as u32,
                long_lps: get("long_lps", 1)? as u32,
                long_stride: get("long_stride", 1)? as u32,
                long_at: get("long_at", 500)?,
                long_ms: get("long_ms", 0)?,
                manner: get("manner", 1)? as u32,
                hang_lp: get("hang_lp", 0)? as u32,
                hang_at: get("hang_at", 1 << 62)?,
            })
        })
    }

    fn spec(&self) -> ModelSpec {
        let tables = vec![Table::new("states", &[("state", ColumnKind::U64)])];
        ModelSpec { tables, totals: vec![Total::new("sum", TotalFormat::Hex)], ..ModelSpec::new(self.lps, 0..self.end, 10) }
    }

    fn constants(&self, lps: &tidewarp_model::LpSet) {
        lps.iter().for_each(|lp| self.perhaps_long(1, lp));
    }

    fn cells(&self, _: &(), _: LpId) -> usize {
        self.cells
    }

    fn start(&self, lp: &mut Context<Self>) {
        self.perhaps_long(2, lp.id());
        *lp.state = mix(u64::from(lp.id()) + 5);
        for cell in 0..self.cells {
            *lp.cell_mut(cell) = mix(*lp.state ^ cell as u64);
        }
        lp.send(lp.id(), 10, [0; 8]);
    }

    fn handle(&self, lp: &mut Context<Self>, &[event, ..]: &[u64; 8]) {
        *lp.state = mix(*lp.state ^ event);
        if event != 0 {
            return;
        }
        if lp.now() == self.long_at {
            self.perhaps_long(3, lp.id());
        }
        if (lp.id(), lp.now()) == (self.hang_lp, self.hang_at) {
            compute(Duration::MAX, false);
        }
        if self.tick_us > 0 {
            compute(Duration::from_micros(self.tick_us * if lp.id() < self.hot_lps { 10 } else { 1 }), false);
        }
        for number in 0..u64::from(self.chatter + if lp.now() == self.long_at && lp.id() != self.long_lp { self.burst } else { 0 }) {
            let draw = mix(mix(lp.now() << 20 | number) ^ u64::from(lp.id()));
            lp.send((draw % u64::from(self.lps)) as u32, 15, std::array::from_fn(|word| mix(draw ^ word as u64) | 1));
        }
        if lp.now() % 100 == 0 {
            let state = *lp.state;
            lp.emit(0, &[state]);
        }
        lp.send(lp.id(), 10, [0; 8]);
    }

    fn close(&self, lp: &mut Context<Self>, _: &[(Time, [u64; 8])]) {
        self.perhaps_long(4, lp.id());
        lp.add_to_total(0, *lp.state);
    }
}
