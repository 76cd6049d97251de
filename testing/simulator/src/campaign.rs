//! Many seeds on many threads, and the sum of what they reached.

use std::collections::BTreeMap;
use std::fmt;
use std::panic::catch_unwind;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::script::Unscripted;
use crate::{Mark, Plan, Story, simulate};

const NAMED_SLOW_SEEDS: usize = 5;

#[derive(Debug)]
pub struct Failure {
    pub seed: u64,
    pub reason: String,
}

/// With `narrates`, it prints the plan and all that happens.
pub fn try_seed(seed: u64, narrates: bool) -> Result<Story, Failure> {
    catch_unwind(|| simulate(Plan::draw(seed), &mut Unscripted, narrates)).map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        Failure { seed, reason: text.unwrap_or("a panic").into() }
    })
}

#[derive(Default)]
pub struct Campaign {
    pub passed: u64,
    pub failures: Vec<Failure>,
    /// For each mark, the seeds that reached it and the times that they did.
    pub reached: BTreeMap<Mark, (u64, u64)>,
    slowest: Vec<(Duration, u64)>,
    steps: u64,
    simulated: Duration,
}

impl Campaign {
    /// Gives up once `most_failures` seeds have failed.
    pub fn run(seeds: impl Iterator<Item = u64> + Send, threads: usize, most_failures: usize) -> Self {
        let shared = Mutex::new((seeds, Self::default()));
        let lock = || shared.lock().expect("a seed's panic is caught outside the lock");
        let next_seed = || {
            let (seeds, campaign) = &mut *lock();
            seeds.next().filter(|_| campaign.failures.len() < most_failures)
        };
        std::thread::scope(|scope| {
            for _ in 0..threads {
                scope.spawn(|| {
                    while let Some(seed) = next_seed() {
                        let began = Instant::now();
                        let result = try_seed(seed, false);
                        lock().1.add(seed, result, began.elapsed());
                    }
                });
            }
        });
        let mut campaign = std::mem::take(&mut lock().1);
        campaign.failures.sort_by_key(|failure| failure.seed);
        campaign
    }

    fn add(&mut self, seed: u64, result: Result<Story, Failure>, took: Duration) {
        self.slowest.push((took, seed));
        self.slowest.sort_unstable_by(|one, other| other.cmp(one));
        self.slowest.truncate(NAMED_SLOW_SEEDS);
        let story = match result {
            Ok(story) => story,
            Err(failure) => return self.failures.push(failure),
        };
        self.passed += 1;
        self.steps += story.steps;
        self.simulated += story.lasted;
        for (mark, count) in story.marks {
            let (seeds, times) = self.reached.entry(mark).or_default();
            (*seeds, *times) = (*seeds + 1, *times + count);
        }
    }
}

impl fmt::Display for Campaign {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        writeln!(formatter, "{:<32} {:>8} {:>12}", "path", "seeds", "times")?;
        for (mark, (seeds, times)) in &self.reached {
            writeln!(formatter, "{:<32} {seeds:>8} {times:>12}", format!("{mark:?}"))?;
        }
        let slowest = self.slowest.iter().map(|(took, seed)| format!("{seed} ({took:.1?})"));
        writeln!(formatter, "slowest: {}", Vec::from_iter(slowest).join(", "))?;
        for Failure { seed, reason } in &self.failures {
            writeln!(formatter, "seed {seed} FAILED: {reason}")?;
        }
        let (passed, failed, hours) =
            (self.passed, self.failures.len(), self.simulated.as_secs_f64() / 3600.0);
        write!(formatter, "{passed} seeds passed and {failed} failed: {} steps, {hours:.1} hours", self.steps)
    }
}
