//! One thing for each seed, where they become ready in any order.

use std::collections::BTreeMap;
use std::ops::Deref;

/// As a slice it has those of the first seeds, up to one that is lacking.
pub struct BySeed<T> {
    first: Vec<T>,
    later: BTreeMap<usize, T>,
}

impl<T> BySeed<T> {
    pub fn none() -> Self {
        Self { first: Vec::new(), later: BTreeMap::new() }
    }

    pub fn put(&mut self, seed: usize, item: T) {
        self.later.insert(seed, item);
        while let Some(next) = self.later.remove(&self.first.len()) {
            self.first.push(next);
        }
    }

    pub fn has(&self, seed: usize) -> bool {
        seed < self.first.len() || self.later.contains_key(&seed)
    }
}

impl<T> Deref for BySeed<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.first
    }
}
