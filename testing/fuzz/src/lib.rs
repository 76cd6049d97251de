//! Feeds damaged input to every decoder. None may panic, or take memory out of proportion.
//!
//! `cargo test` runs each of the [`TARGETS`] under a seeded [`Mutator`], and `scripts/fuzz.sh` runs
//! the same targets under libFuzzer. Where a checksum or compression would stop nearly every
//! mutant at the door, the target applies it after the damage.

mod mutator;
mod targets;

pub use mutator::Mutator;
pub use targets::TARGETS;

pub struct Target {
    pub name: &'static str,
    /// Valid inputs to start from.
    pub samples: fn() -> Vec<Vec<u8>>,
    /// Says whether the decoder accepted the input.
    decode: fn(&[u8]) -> bool,
    /// The most that a small input may make it hold at once.
    memory: u64,
    /// How many mutants `cargo test` tries.
    pub rounds: usize,
}

impl Target {
    pub fn named(name: &str) -> Option<&'static Self> {
        TARGETS.iter().find(|target| target.name == name)
    }

    /// Panics if the decoder misbehaves, and otherwise says whether it accepted the input.
    pub fn feed(&self, input: &[u8]) -> bool {
        let mut accepted = false;
        let peak = allocation_counter::measure(|| accepted = (self.decode)(input)).bytes_max;
        assert!(peak <= self.memory, "{} bytes of input took {peak} bytes of memory", input.len());
        accepted
    }
}
