//! Connections that keep their packets in order, as TCP and pipes do.
//!
//! Only a stream's first packet is in the calendar, so whatever holds that up holds up the rest.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::time::Duration;

use rustc_hash::FxHashMap;

pub struct Streams<Key, Packet>(FxHashMap<Key, VecDeque<(Duration, Packet)>>);

impl<Key: Copy + Hash + Ord, Packet> Streams<Key, Packet> {
    pub fn new() -> Self {
        Self(FxHashMap::default())
    }

    /// Says whether the stream was idle, and so needs a place in the calendar.
    pub fn push(&mut self, key: Key, due: Duration, packet: Packet) -> bool {
        let entry = self.0.entry(key);
        let was_idle = matches!(entry, Entry::Vacant(_));
        entry.or_default().push_back((due, packet));
        was_idle
    }

    /// The first packet, and when it was due.
    pub fn peek(&self, key: Key) -> Option<&(Duration, Packet)> {
        self.0.get(&key)?.front()
    }

    /// The first packet, and when the one behind it is due.
    pub fn pop(&mut self, key: Key) -> (Option<Packet>, Option<Duration>) {
        let Entry::Occupied(mut stream) = self.0.entry(key) else { return (None, None) };
        let packet = stream.get_mut().pop_front().map(|(_, packet)| packet);
        let next = stream.get().front().map(|(due, _)| *due);
        if next.is_none() {
            stream.remove();
        }
        (packet, next)
    }

    /// Loses every packet. The stream keeps its place in the calendar.
    pub fn empty(&mut self, key: Key) {
        self.0.entry(key).and_modify(VecDeque::clear);
    }

    /// The streams that have packets on their way.
    pub fn busy(&self) -> Vec<Key> {
        let mut keys = Vec::from_iter(self.0.keys().copied());
        keys.sort_unstable();
        keys
    }
}
