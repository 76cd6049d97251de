//! Every target, on the same mutants each time. `TIDEWARP_FUZZ_SEED` draws others, and `TIDEWARP_TARGET` picks one
//! target.

use std::panic::catch_unwind;
use std::{env, fs, thread};

use tidewarp_fuzz::{Mutator, TARGETS, Target};

/// Accepted mutants breed in every other round, so damage can build up past the first checks.
const MOST_PARENTS: usize = 1000;

fn attack(target: &Target, seed: u64) {
    let mut parents = (target.samples)();
    parents.retain(|sample| target.feed(sample));
    assert!(!parents.is_empty(), "{} accepts none of its samples", target.name);
    let (mut mutator, samples, mut accepted) = (Mutator::new(seed), parents.len(), 0);
    for round in 0..target.rounds {
        let mutant = mutator.mutant(if round % 2 == 0 { &parents[..samples] } else { &parents });
        let Ok(is_accepted) = catch_unwind(|| target.feed(&mutant)) else {
            let path = format!("{}/{}-{seed}.input", env!("CARGO_TARGET_TMPDIR"), target.name);
            fs::write(&path, &mutant).unwrap();
            panic!("{} fails on {path}", target.name);
        };
        if is_accepted {
            match parents.get_mut(samples + accepted % MOST_PARENTS) {
                Some(parent) => *parent = mutant,
                None => parents.push(mutant),
            }
            accepted += 1;
        }
    }
    println!("{}: {accepted} of {} mutants accepted, from {samples} samples", target.name, target.rounds);
    assert!((1..target.rounds).contains(&accepted), "{} shows only one of its two sides", target.name);
}

#[test]
fn no_decoder_panics_or_takes_memory_out_of_proportion() {
    let seed = env::var("TIDEWARP_FUZZ_SEED").map_or(0, |seed| seed.parse().unwrap());
    let chosen = env::var("TIDEWARP_TARGET").ok();
    thread::scope(|scope| {
        for target in TARGETS.iter().filter(|target| chosen.as_ref().is_none_or(|name| name == target.name)) {
            thread::Builder::new()
                .name(target.name.into())
                .spawn_scoped(scope, move || attack(target, seed))
                .unwrap();
        }
    });
}
