//! For engines: an LP's queues. Every change to them is counted here, so their memory is known without a pass over the LPs.

use std::collections::VecDeque;
use std::ops::Deref;

/// About what the allocator adds to each allocation.
const ALLOCATION_BYTES: usize = 16;
/// A full queue grows by a quarter, and by at least this much or one item.
const LEAST_GROWTH_BYTES: usize = 16;

/// Sums over the queues of some LPs. They wrap, so an engine that has no use for them may start afresh at any time.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct QueueSums {
    pub items: usize,
    /// Allocated.
    pub bytes: usize,
}

impl QueueSums {
    fn reallocate<T>(&mut self, from: usize, to: usize) {
        let bytes = |capacity: usize| match capacity * size_of::<T>() {
            0 => 0,
            bytes => bytes + ALLOCATION_BYTES,
        };
        self.bytes = self.bytes.wrapping_add(bytes(to)).wrapping_sub(bytes(from));
    }
}

#[derive(Clone)]
pub struct Queues<Item>(Vec<VecDeque<Item>>);

impl<Item> Queues<Item> {
    #[inline]
    pub fn push_back(&mut self, queue: usize, item: Item, sums: &mut QueueSums) {
        self.admit(queue, sums).push_back(item);
    }

    pub(crate) fn push_front(&mut self, queue: usize, item: Item, sums: &mut QueueSums) {
        self.admit(queue, sums).push_front(item);
    }

    #[inline]
    pub(crate) fn pop_front(&mut self, queue: usize, sums: &mut QueueSums) -> Option<Item> {
        self.0.get_mut(queue)?.pop_front().inspect(|_| sums.items = sums.items.wrapping_sub(1))
    }

    pub(crate) fn pop_back(&mut self, queue: usize, sums: &mut QueueSums) -> Option<Item> {
        self.0[queue].pop_back().inspect(|_| sums.items = sums.items.wrapping_sub(1))
    }

    /// Returns the room that growth alone would not have left.
    pub fn shrink(&mut self, sums: &mut QueueSums) {
        if self.iter().all(VecDeque::is_empty) {
            return self.clear(sums);
        }
        for queue in &mut self.0 {
            let before = queue.capacity();
            queue.shrink_to(queue.len() + growth::<Item>(queue.len()));
            sums.reallocate::<Item>(before, queue.capacity());
        }
    }

    pub(crate) fn clear(&mut self, sums: &mut QueueSums) {
        sums.reallocate::<VecDeque<Item>>(self.0.capacity(), 0);
        for queue in std::mem::take(&mut self.0) {
            sums.items = sums.items.wrapping_sub(queue.len());
            sums.reallocate::<Item>(queue.capacity(), 0);
        }
    }

    /// Counts one more item, and gives its queue, which has room for it.
    #[inline]
    fn admit(&mut self, queue: usize, sums: &mut QueueSums) -> &mut VecDeque<Item> {
        if self.get(queue).is_none_or(|queue| queue.len() == queue.capacity()) {
            self.grow(queue, sums);
        }
        sums.items = sums.items.wrapping_add(1);
        &mut self.0[queue]
    }

    #[cold]
    fn grow(&mut self, queue: usize, sums: &mut QueueSums) {
        let (count, before) = (self.0.len(), self.0.capacity());
        if before <= queue {
            self.0.reserve_exact((queue + 1 - count).max(growth::<VecDeque<Item>>(count)));
            sums.reallocate::<VecDeque<Item>>(before, self.0.capacity());
        }
        self.0.resize_with(count.max(queue + 1), VecDeque::new);
        let queue = &mut self.0[queue];
        if queue.len() == queue.capacity() {
            queue.reserve_exact(growth::<Item>(queue.len()));
            sums.reallocate::<Item>(queue.len(), queue.capacity());
        }
    }
}

/// Queues may be most of a worker's state, so doubling them would waste too much.
fn growth<T>(length: usize) -> usize {
    length.div_ceil(4).max(LEAST_GROWTH_BYTES.div_ceil(size_of::<T>().max(1)))
}

impl<Item> Default for Queues<Item> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<Item> Deref for Queues<Item> {
    type Target = [VecDeque<Item>];

    #[inline]
    fn deref(&self) -> &Self::Target {
        &self.0
    }
}
