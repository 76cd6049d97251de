//! What a loading tells of a few among millions of links. A link with nothing costs two bits, so the index stays in the cache.

use bytemuck::Pod;
use bytes::Bytes;
use tidewarp_model::{Array, Arrays};

/// Some keys, each with its place among them. For each 32 keys it has a bit for each, and how many come before.
#[derive(Clone, Default)]
pub struct Places(Array<[u32; 2]>);

impl Places {
    /// They may come in any order, and repeat.
    pub fn new(keys: impl Iterator<Item = u32>) -> Self {
        let mut blocks = Vec::new();
        for key in keys {
            let block = key as usize / 32;
            if block >= blocks.len() {
                blocks.resize(block + 1, [0_u32; 2]);
            }
            blocks[block][0] |= 1 << (key % 32);
        }
        (1..blocks.len()).for_each(|at| blocks[at][1] = blocks[at - 1][1] + blocks[at - 1][0].count_ones());
        Self(blocks.into())
    }

    #[inline(always)]
    pub fn has(&self, key: u32) -> bool {
        self.0.get(key as usize / 32).is_some_and(|&[bits, _]| bits >> (key % 32) & 1 != 0)
    }

    #[inline(always)]
    pub fn of(&self, key: u32) -> Option<usize> {
        let (&[bits, before], own) = (self.0.get(key as usize / 32)?, 1 << (key % 32));
        (bits & own != 0).then(|| (before + (bits & (own - 1)).count_ones()) as usize)
    }

    fn count(&self) -> usize {
        self.0.last().map_or(0, |&[bits, before]| (before + bits.count_ones()) as usize)
    }

    pub fn keys(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&*self.0).flat_map(|(block, &[mut bits, _]): (u32, _)| {
            std::iter::from_fn(move || {
                let key = (bits != 0).then(|| 32 * block + bits.trailing_zeros())?;
                bits &= bits - 1;
                Some(key)
            })
        })
    }
}

impl Arrays for Places {
    fn into_bytes(self) -> Vec<Bytes> {
        self.0.into_bytes()
    }

    fn from_bytes(arrays: &mut dyn Iterator<Item = Bytes>) -> Self {
        Self(Array::from_bytes(arrays))
    }
}

/// A list for each key. Most are empty.
#[derive(Clone)]
pub struct Lists<T: 'static> {
    /// The keys whose lists are not.
    pub places: Places,
    /// Where each of those begins, and then where the last one ends.
    starts: Array<u32>,
    items: Array<T>,
}

impl<T: Pod + Send> Lists<T> {
    /// Each key's items keep their order.
    pub fn grouped(items: &[(u32, T)]) -> Self {
        let places = Places::new(items.iter().map(|&(key, _)| key));
        let place = |key| places.of(key).expect("it has all their keys");
        let (mut starts, mut sorted) = (vec![0_u32; places.count() + 1], vec![T::zeroed(); items.len()]);
        items.iter().for_each(|&(key, _)| starts[place(key)] += 1);
        (1..starts.len()).for_each(|at| starts[at] += starts[at - 1]);
        for &(key, item) in items.iter().rev() {
            let start = &mut starts[place(key)];
            *start -= 1;
            sorted[*start as usize] = item;
        }
        Self { places, starts: starts.into(), items: sorted.into() }
    }

    /// For the same keys, with the items that `make` appends for each.
    pub fn map<U: Pod + Send>(&self, mut make: impl FnMut(u32, &[T], &mut Vec<U>)) -> Lists<U> {
        let mut draft = Draft::default();
        self.iter().for_each(|(key, own)| draft.add(key, |list| make(key, own, list)));
        draft.into()
    }

    #[inline(always)]
    pub fn of(&self, key: u32) -> &[T] {
        self.places.of(key).map_or(&[], |place| self.at(place))
    }

    /// Those that are not empty, in the order of their keys.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &[T])> {
        self.places.keys().enumerate().map(|(place, key)| (key, self.at(place)))
    }

    #[inline(always)]
    fn at(&self, place: usize) -> &[T] {
        &self.items[self.starts[place] as usize..self.starts[place + 1] as usize]
    }
}

/// Lists that are being made, in the order of their keys.
pub struct Draft<T> {
    /// Each key, and where its list ends.
    ends: Vec<[u32; 2]>,
    items: Vec<T>,
}

impl<T> Draft<T> {
    /// `fill` appends the key's items, if it has any.
    #[inline]
    pub fn add(&mut self, key: u32, fill: impl FnOnce(&mut Vec<T>)) {
        let start = self.items.len();
        fill(&mut self.items);
        self.ends.extend((self.items.len() > start).then_some([key, self.items.len() as u32]));
    }

    pub fn then(mut self, later: Self) -> Self {
        self.ends.extend(later.ends.iter().map(|&[key, end]| [key, self.items.len() as u32 + end]));
        self.items.extend(later.items);
        self
    }
}

impl<T> Default for Draft<T> {
    fn default() -> Self {
        Self { ends: Vec::new(), items: Vec::new() }
    }
}

impl<T: Pod + Send> From<Draft<T>> for Lists<T> {
    fn from(Draft { ends, items }: Draft<T>) -> Self {
        let starts = Vec::from_iter([0].into_iter().chain(ends.iter().map(|&[_, end]| end)));
        Self {
            places: Places::new(ends.iter().map(|&[key, _]| key)),
            starts: starts.into(),
            items: items.into(),
        }
    }
}

impl<T> Default for Lists<T> {
    fn default() -> Self {
        Self { places: Places::default(), starts: Array::default(), items: Array::default() }
    }
}

impl<T: Pod> Arrays for Lists<T> {
    fn into_bytes(self) -> Vec<Bytes> {
        (self.places, self.starts, self.items).into_bytes()
    }

    fn from_bytes(arrays: &mut dyn Iterator<Item = Bytes>) -> Self {
        let (places, starts, items) = Arrays::from_bytes(arrays);
        Self { places, starts, items }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tidewarp_model::hash::mix;

    use super::*;

    #[test]
    fn lists_hold_what_a_map_does() {
        for (count, keys) in [(0, 1), (1, 1), (40, 33), (3000, 64), (300, 5000)] {
            let items = Vec::from_iter((0..count).map(|item| ((mix(item) % keys) as u32, item)));
            let mut map = BTreeMap::<u32, Vec<u64>>::new();
            items.iter().for_each(|&(key, item)| map.entry(key).or_default().push(item));
            let lists = Lists::grouped(&items);
            assert!(lists.iter().eq(map.iter().map(|(&key, own)| (key, &own[..]))));
            let even = lists.map(|_, own, even| even.extend(own.iter().filter(|&it| it % 2 == 0)));
            for key in 0..keys as u32 + 70 {
                let expected =
                    Vec::from_iter(map.remove(&key).into_iter().flatten().filter(|it| it % 2 == 0));
                assert_eq!((even.of(key), even.places.has(key)), (&expected[..], !expected.is_empty()));
            }
        }
    }
}
