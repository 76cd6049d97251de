//! A model that uses every part of the kernel, and that panics when it is run out of order.
//!
//! Each withdrawal sets off the next: a deposit goes to some LP by way of a relay, and a withdrawal goes there
//! directly, to fall due no earlier. In a sequential run the deposit is always there first. Under speculation it
//! often is not.

use std::panic::resume_unwind;

use bytemuck::{Pod, Zeroable};
use tidewarp_model::hash::mix;
use tidewarp_model::{
    ColumnKind, Context, LpId, Model, ModelSpec, Scenario, ScenarioError, Table, Time, Total, TotalFormat,
};

const OPEN: u32 = 0;
const RELAY: u32 = 1;
const DEPOSIT: u32 = 2;
const WITHDRAW: u32 = 3;
const ECHO: u32 = 4;
const MURMUR: u32 = 5;
const BURST_ROWS: u64 = 130_000;
const QUEUES: u64 = 2;
const WITHDRAWALS: usize = 0;
const ECHOES: usize = 1;
const BALANCES: usize = 2;

/// `WORDS` is the size of an LP's state. A large one fills a memory budget with little history.
pub struct Stress<const WORDS: usize> {
    seed: u64,
    lps: u32,
    tile_bits: u32,
    start: Time,
    end: Time,
    longest_delay: Time,
    echo_rows: u64,
    /// The rows of one echo in this many are too many to be kept for undoing.
    burst_one_in: u64,
    /// The events, which nobody answers, that such an echo sends as well.
    burst_messages: u64,
    /// The echoes that each LP adds as it closes.
    closing_rows: u64,
    /// From this time on, a withdrawal is a real fault.
    doom: Time,
    /// What each tile claims to take of the memory budget.
    tile_bytes: usize,
    /// Further cells of each LP, which do not compress.
    ballast: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub struct Transfer {
    kind: u32,
    account: LpId,
    token: u64,
}

impl<const WORDS: usize> Model for Stress<WORDS> {
    const NAME: &'static str = "stress";
    type State = [u64; WORDS];
    type Event = Transfer;
    type Cell = u64;
    type Item = u64;
    type TileConstants = usize;

    fn from_scenario(scenario: &Scenario) -> Result<Self, ScenarioError> {
        scenario.read(|root| {
            let number = |key| root.get(key).integer(0..=Time::MAX / 2);
            Ok(Self {
                seed: number("seed")?,
                lps: number("lps")? as u32,
                tile_bits: number("tile_bits")? as u32,
                start: number("start")?,
                end: number("end")?,
                longest_delay: number("longest_delay")?,
                echo_rows: number("echo_rows")?,
                burst_one_in: root.get("burst_one_in").or(0).integer(0..=u32::MAX.into())?,
                burst_messages: root.get("burst_messages").or(0).integer(0..=u32::MAX.into())?,
                closing_rows: root.get("closing_rows").or(0).integer(0..=u32::MAX.into())?,
                doom: number("doom")?,
                tile_bytes: number("tile_bytes")? as usize,
                ballast: root.get("ballast").or(0).integer(0..=u32::MAX as usize)?,
            })
        })
    }

    fn spec(&self) -> ModelSpec {
        use ColumnKind::{Bool, F64, U32, U64};
        ModelSpec {
            tile_bits: self.tile_bits,
            tables: vec![
                Table::new("withdrawals", &[("amount", U64), ("is_odd", Bool)]),
                Table::new("echoes", &[("count", U32)]),
                Table::new("balances", &[("balance", U64), ("waiting", F64)]),
            ],
            totals: vec![Total::new("balance", TotalFormat::Hex)],
            ..ModelSpec::new(self.lps, self.start..self.end, self.longest_delay.div_ceil(2))
        }
    }

    fn constants(&self, _lps: &tidewarp_model::LpSet) -> usize {
        self.tile_bytes
    }

    fn constants_bytes(claimed: &usize) -> usize {
        *claimed
    }

    fn cells(&self, _constants: &usize, lp: LpId) -> usize {
        1 + lp as usize % 3 + self.ballast
    }

    fn position(&self, lps: std::ops::Range<LpId>) -> Option<[f32; 2]> {
        let tile = lps.start >> self.tile_bits;
        self.seed.is_multiple_of(2).then_some([(tile % 4) as f32, (tile / 4) as f32])
    }

    fn start(&self, lp: &mut Context<Self>) {
        let token = mix(self.seed ^ mix(lp.id().into()));
        *lp.cell_mut(0) = token;
        (1..=self.ballast).for_each(|cell| *lp.cell_mut(cell) = mix(token ^ cell as u64));
        lp.send(lp.id(), self.delay(token) - 1, Transfer { kind: OPEN, account: lp.id(), token });
    }

    fn handle(&self, lp: &mut Context<Self>, event: &Transfer) {
        let (token, queue) = (event.token, (event.token % QUEUES) as usize);
        let cell = lp.cell_mut(mix(token) as usize % lp.cells().len());
        *cell = mix(*cell ^ token);
        let stirred = *cell;
        lp.state[WORDS - 1] = mix(lp.state[WORDS - 1] ^ stirred);
        match event.kind {
            OPEN => self.transfer(lp),
            RELAY => lp.send(event.account, self.delay(mix(token)), Transfer { kind: DEPOSIT, ..*event }),
            DEPOSIT => lp.push_back(queue, token),
            WITHDRAW => {
                lp.emit(ECHOES, &[0]);
                // Unlike `panic!`, this prints nothing.
                let amount = lp.pop_front(queue).unwrap_or_else(|| resume_unwind(Box::new("overdrawn")));
                if lp.now() >= self.doom {
                    lp.fail("doomed");
                }
                lp.emit(WITHDRAWALS, &[amount, amount % 2]);
                self.transfer(lp);
            }
            MURMUR => {}
            _ if stirred.checked_rem(self.burst_one_in) == Some(0) => {
                (0..BURST_ROWS).for_each(|count| lp.emit(ECHOES, &[count]));
                for token in (0..self.burst_messages).map(|count| mix(stirred ^ count)) {
                    let to = token as LpId % self.lps;
                    lp.send(to, self.delay(token), Transfer { kind: MURMUR, account: to, token });
                }
            }
            _ => (1..=self.echo_rows).for_each(|count| lp.emit(ECHOES, &[count])),
        }
    }

    fn close(&self, lp: &mut Context<Self>, unhandled: &[(Time, Transfer)]) {
        let queued = (0..QUEUES as usize).flat_map(|queue| lp.queue(queue)).chain(lp.cells()).copied();
        let waiting = unhandled.iter().map(|(time, event)| time ^ event.token);
        let balance = queued.chain(waiting).fold(lp.state[WORDS - 1], |sum, word| mix(sum ^ word));
        lp.emit(BALANCES, &[balance, (unhandled.len() as f64).to_bits()]);
        (0..self.closing_rows).for_each(|count| lp.emit(ECHOES, &[count]));
        lp.add_to_total(0, balance);
    }
}

impl<const WORDS: usize> Stress<WORDS> {
    fn delay(&self, token: u64) -> Time {
        1 + (token >> 8) % self.longest_delay
    }

    fn transfer(&self, lp: &mut Context<Self>) {
        let token = lp.state[WORDS - 1];
        let [relay, account, listener] = [1, 2, 3].map(|n| (mix(token ^ n) % u64::from(self.lps)) as LpId);
        let deposited = self.delay(token) + self.delay(mix(token));
        lp.send(relay, self.delay(token), Transfer { kind: RELAY, account, token });
        lp.send(account, deposited + (token >> 60) % 2, Transfer { kind: WITHDRAW, account, token });
        // Echoes have no content of their own, so many are equal, and some are sent again after a rollback.
        for _ in 0..(token >> 56) % 8 / 3 {
            lp.send(listener, self.longest_delay, Transfer { kind: ECHO, account: 0, token: 0 });
        }
    }
}
