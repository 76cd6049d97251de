//! A queue of records with many writers and one reader, and no lock.
//!
//! A writer reserves words by moving the tail, fills them, and writes the record's header last. The reader takes a record
//! once its header is not zero, and zeroes it before moving the head. So a writer that is paused holds up only the reader.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

/// The tail and the head, each on a cache line of its own.
pub(super) const CONTROL_WORDS: usize = 16;
const WORD: usize = size_of::<u64>();

#[derive(Clone, Copy)]
pub(super) struct Ring<'a> {
    /// Both count words since the ring was made.
    tail: &'a AtomicU64,
    head: &'a AtomicU64,
    /// Their number is a power of two.
    words: &'a [AtomicU64],
}

impl<'a> Ring<'a> {
    pub(super) fn new(memory: &'a [AtomicU64]) -> Self {
        Self { tail: &memory[0], head: &memory[CONTROL_WORDS / 2], words: &memory[CONTROL_WORDS..] }
    }

    /// Writes as many of the bytes as fit in one record, and says how many that was.
    pub(super) fn write(self, sender: usize, bytes: &[u8]) -> usize {
        let (capacity, mut length) = (self.words.len() as u64, 0);
        let reserved = self.tail.fetch_update(Relaxed, Relaxed, |tail| {
            let free = (self.head.load(Acquire) + capacity).saturating_sub(tail).min(capacity / 4);
            length = bytes.len().min(free.saturating_sub(1) as usize * WORD);
            (length > 0).then_some(tail + 1 + length.div_ceil(WORD) as u64)
        });
        let Ok(start) = reserved else { return 0 };
        let (whole, rest) = bytes[..length].as_chunks::<WORD>();
        let (first, second) = self.span(start + 1, whole.len());
        for (words, chunks) in [(first, &whole[..first.len()]), (second, &whole[first.len()..])] {
            words
                .iter()
                .zip(chunks)
                .for_each(|(word, chunk)| word.store(u64::from_ne_bytes(*chunk), Relaxed));
        }
        if !rest.is_empty() {
            let mut last = [0; WORD];
            last[..rest.len()].copy_from_slice(rest);
            self.word(start + 1 + whole.len() as u64).store(u64::from_ne_bytes(last), Relaxed);
        }
        self.word(start).store((sender as u64) << 32 | length as u64, Release);
        length
    }

    /// Takes the next record, and gives its sender and its bytes.
    pub(super) fn read(self, buffer: &mut Vec<[u8; WORD]>) -> Option<(usize, &[u8])> {
        let head = self.head.load(Relaxed);
        let header = Some(self.word(head).load(Acquire)).filter(|&header| header != 0)?;
        let length = header as u32 as usize;
        let (first, second) = self.span(head + 1, length.div_ceil(WORD));
        buffer.clear();
        for words in [first, second] {
            buffer.extend(words.iter().map(|word| word.load(Relaxed).to_ne_bytes()));
            words.iter().for_each(|word| word.store(0, Relaxed));
        }
        self.word(head).store(0, Relaxed);
        self.head.store(head + 1 + buffer.len() as u64, Release);
        Some(((header >> 32) as usize, &buffer.as_flattened()[..length]))
    }

    /// Whether the next record has been written.
    pub(super) fn is_readable(self) -> bool {
        self.word(self.head.load(Relaxed)).load(Acquire) != 0
    }

    /// Includes records that are still being written.
    pub(super) fn used_bytes(self) -> usize {
        self.tail.load(Relaxed).saturating_sub(self.head.load(Relaxed)) as usize * WORD
    }

    pub(super) fn capacity_bytes(self) -> usize {
        self.words.len() * WORD
    }

    fn word(self, position: u64) -> &'a AtomicU64 {
        &self.words[position as usize & (self.words.len() - 1)]
    }

    /// A stretch of words, in two pieces if it passes the end.
    fn span(self, position: u64, count: usize) -> (&'a [AtomicU64], &'a [AtomicU64]) {
        let from = &self.words[position as usize & (self.words.len() - 1)..];
        let first = &from[..count.min(from.len())];
        (first, &self.words[..count - first.len()])
    }
}
