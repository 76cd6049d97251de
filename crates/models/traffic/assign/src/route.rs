//! Routes in few bits, so that a vehicle can carry its own.
//!
//! A route is a list of legs. A leg is a turn, and then a number of links straight on. The turn is the exit
//! XOR the exit that leads straight on, which needs no knowledge of how many exits there are: a route
//! therefore keeps its meaning when a project adds a link. Bits are read from the lowest.
//!
//! | part | code |
//! |---|---|
//! | a turn from 1 to 3 | its two bits |
//! | any other turn | two zeros, then gamma(turn + 1) |
//! | links straight on | gamma(links + 1) |
//! | the end | nothing but zeros |

use bytemuck::{Pod, Zeroable};
use tidewarp_model::LpId;

/// The longest code that a vehicle carries. A longer one stays in a table that every worker holds.
pub const CARRIED_BITS: u32 = 87;

/// What a vehicle carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub struct Route {
    pub destination: LpId,
    /// What is left of the present leg.
    straight_on: u8,
    /// The later legs: a [`Code`], with its kind in the lowest bit.
    code: [u8; 11],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    Carried(u128),
    /// The position of its first bit among the long routes, each of which ends in a word of zeros.
    Stored(u64),
}

impl Route {
    pub fn new(destination: LpId, code: Code) -> Self {
        let bits = match code {
            Code::Carried(bits) => bits << 1,
            Code::Stored(position) => u128::from(position) << 1 | 1,
        };
        Self { destination, straight_on: 0, code: std::array::from_fn(|byte| bits.to_le_bytes()[byte]) }
    }

    pub fn code(&self) -> Code {
        let mut bytes = [0; 16];
        bytes[..self.code.len()].copy_from_slice(&self.code);
        let bits = u128::from_le_bytes(bytes);
        if bits & 1 == 0 { Code::Carried(bits >> 1) } else { Code::Stored((bits >> 1) as u64) }
    }

    /// Takes a step, given the exit that leads straight on (0 at the origin). `None` at the end.
    #[inline]
    pub fn next_exit(&mut self, straight: u16, long_routes: &[u64]) -> Option<u16> {
        if let Some(left) = self.straight_on.checked_sub(1) {
            self.straight_on = left;
            return Some(straight);
        }
        let (leg, rest) = self.code().next_leg(long_routes)?;
        *self = Self { straight_on: leg.straight_on, ..Self::new(self.destination, rest) };
        Some(straight ^ leg.turn)
    }

    /// For each link of a route that has not been begun, its exit XOR the exit straight on.
    #[inline]
    pub fn add_turns(self, long_routes: &[u64], turns: &mut Vec<u32>) {
        let mut code = self.code();
        while let Some((leg, rest)) = code.next_leg(long_routes) {
            turns.push(leg.turn.into());
            turns.resize(turns.len() + usize::from(leg.straight_on), 0);
            code = rest;
        }
    }
}

impl Code {
    #[inline(always)]
    fn next_leg(self, long_routes: &[u64]) -> Option<(Leg, Self)> {
        Some(match self {
            Code::Carried(bits) => {
                Leg::read(bits as u64).map(|(leg, used)| (leg, Code::Carried(bits >> used)))?
            }
            Code::Stored(position) => {
                let word = |index| {
                    long_routes.get(position as usize / 64 + index).map_or(0, |&word| u128::from(word))
                };
                let (leg, used) = Leg::read(((word(1) << 64 | word(0)) >> (position % 64)) as u64)?;
                (leg, Code::Stored(position + u64::from(used)))
            }
        })
    }
}

/// What a vehicle carries that may turn off at forks: a detour, and its plan from where that ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub struct OpenRoute {
    pub plan: Route,
    detour: Detour,
    turns: u8,
}

impl OpenRoute {
    pub fn is_on_detour(&self) -> bool {
        !self.detour.is_over()
    }

    /// How often the driver has turned off since last being on the plan.
    pub fn turns_in_a_row(&self) -> u8 {
        if self.is_on_detour() { self.turns } else { 0 }
    }

    /// After one more turn. `plan` is what will be left of it at the end of the detour.
    pub fn turned(&self, plan: Route, detour: u64) -> Self {
        Self { plan, detour: Detour::new(detour), turns: self.turns_in_a_row() + 1 }
    }

    /// As [`Route::next_exit`].
    #[inline]
    pub fn next_exit(&mut self, straight: u16, long_routes: &[u64]) -> Option<u16> {
        if self.is_on_detour() {
            self.detour.next_exit(straight)
        } else {
            self.plan.next_exit(straight, long_routes)
        }
    }
}

impl From<Route> for OpenRoute {
    fn from(plan: Route) -> Self {
        Self { plan, detour: Detour::new(0), turns: 0 }
    }
}

/// A route whose code takes no more than so many bytes, up to 16.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C, packed)]
pub struct ShortRoute<const BYTES: usize> {
    straight_on: u8,
    code: [u8; BYTES],
}

/// A short route from a fork.
pub type Detour = ShortRoute<6>;

impl<const BYTES: usize> ShortRoute<BYTES> {
    const BITS: u32 = 8 * BYTES as u32;

    pub fn new(code: u64) -> Self {
        Self::of_bits(code.into())
    }

    /// `None` if it is too long.
    pub fn of(code: &Encoded) -> Option<Self> {
        (code.bits <= Self::BITS).then(|| Self::of_bits(code.low_bits()))
    }

    fn of_bits(code: u128) -> Self {
        Self { straight_on: 0, code: std::array::from_fn(|byte| code.to_le_bytes()[byte]) }
    }

    #[inline]
    fn code(&self) -> u128 {
        let mut bytes = [0; 16];
        bytes[..BYTES].copy_from_slice(&{ self.code });
        u128::from_le_bytes(bytes)
    }

    #[inline]
    pub fn is_over(&self) -> bool {
        self.straight_on == 0 && self.code() == 0
    }

    pub fn next_exit(&mut self, straight: u16) -> Option<u16> {
        if let Some(left) = self.straight_on.checked_sub(1) {
            self.straight_on = left;
            return Some(straight);
        }
        let (leg, used) = Leg::read(self.code() as u64)?;
        *self = Self { straight_on: leg.straight_on, ..Self::of_bits(self.code() >> used) };
        Some(straight ^ leg.turn)
    }
}

#[derive(Clone, Copy)]
struct Leg {
    turn: u16,
    straight_on: u8,
}

impl Leg {
    /// The first leg in these bits, and how many it takes.
    #[inline]
    fn read(bits: u64) -> Option<(Self, u32)> {
        let (turn, turn_bits) = match bits % 4 {
            0 => read_gamma(bits >> 2).map(|(value, used)| (value - 1, used + 2))?,
            turn => (turn, 2),
        };
        let (links, link_bits) = read_gamma(bits >> turn_bits)?;
        Some((Self { turn: turn as u16, straight_on: (links - 1) as u8 }, turn_bits + link_bits))
    }
}

/// Elias's gamma code: `n` zeros, a one, and the `n` bits below the value's leading one.
#[inline]
fn read_gamma(bits: u64) -> Option<(u64, u32)> {
    let width = bits.trailing_zeros();
    (width < u16::BITS).then(|| ((1 << width) + (bits >> (width + 1)) % (1 << width), 2 * width + 1))
}

/// A route's code, as it is written.
#[derive(Default)]
pub struct Encoded {
    words: Vec<u64>,
    bits: u32,
}

impl Encoded {
    /// From the exit taken and the exit straight on, at each intersection but the last.
    pub fn new(steps: impl IntoIterator<Item = (u16, u16)>) -> Self {
        let mut turns = steps.into_iter().map(|(exit, straight)| exit ^ straight).peekable();
        let mut code = Self::default();
        while let Some(turn) = turns.next() {
            if (1..=3).contains(&turn) {
                code.push(turn.into(), 2);
            } else {
                code.push(0, 2);
                code.push_gamma(u64::from(turn) + 1);
            }
            let straight_on = std::iter::from_fn(|| turns.next_if_eq(&0)).take(u8::MAX.into()).count();
            code.push_gamma(straight_on as u64 + 1);
        }
        code
    }

    /// The zeros that end a code need not be kept.
    pub fn of_words(mut words: Vec<u64>) -> Self {
        while words.pop_if(|word| *word == 0).is_some() {}
        Self { bits: words.last().map_or(0, |last| 64 * words.len() as u32 - last.leading_zeros()), words }
    }

    /// The code, if it is short enough for a [`Detour`].
    pub fn detour(&self) -> Option<u64> {
        self.words.first().copied().filter(|_| self.bits <= Detour::BITS)
    }

    /// The code, if it is short enough to carry.
    pub fn carried(&self) -> Option<u128> {
        (self.bits <= CARRIED_BITS).then(|| self.low_bits())
    }

    fn low_bits(&self) -> u128 {
        self.words.iter().rev().fold(0, |bits, &word| bits << 64 | u128::from(word))
    }

    pub fn words(&self) -> &[u64] {
        &self.words
    }

    fn push_gamma(&mut self, value: u64) {
        let width = value.ilog2();
        self.push(((value - (1 << width)) << 1 | 1) << width, 2 * width + 1);
    }

    fn push(&mut self, value: u64, bits: u32) {
        let (word, shifted) = (self.bits as usize / 64, u128::from(value) << (self.bits % 64));
        self.bits += bits;
        self.words.resize(self.bits.div_ceil(64) as usize, 0);
        for (word, part) in self.words[word..].iter_mut().zip([shifted as u64, (shifted >> 64) as u64]) {
            *word |= part;
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_model::hash::mix;

    use super::*;

    #[test]
    fn any_route_reads_back_whether_carried_or_stored() {
        let mut kinds = [0, 0];
        for seed in 0..5000_u64 {
            let exits = [2, 4, 9, 4096][seed as usize % 4];
            let turn_one_in = [1, 3, 20, 1000][seed as usize / 4 % 4];
            let step = |index: u64| {
                let roll = mix(seed << 32 | index);
                let straight = (roll % exits) as u16;
                (
                    if mix(roll).is_multiple_of(turn_one_in) {
                        ((roll >> 32) % exits) as u16
                    } else {
                        straight
                    },
                    straight,
                )
            };
            let steps: Vec<_> = (0..mix(seed) % (12 * turn_one_in)).map(step).collect();
            let encoded = Encoded::new(steps.clone());
            let table = [&[u64::MAX], encoded.words(), &[0, u64::MAX]].concat();
            let code = encoded.carried().map_or(Code::Stored(64), Code::Carried);
            kinds[usize::from(encoded.carried().is_some())] += 1;
            let mut route = Route::new(7, code);
            for &(exit, straight) in &steps {
                assert_eq!(route.next_exit(straight, &table), Some(exit), "seed {seed}");
            }
            assert_eq!((route.next_exit(1, &table), route.destination), (None, 7), "seed {seed}");
        }
        assert!(kinds.iter().all(|&count| count > 500), "{kinds:?}");
    }
}
