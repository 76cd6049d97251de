//! Small random damage, with a taste for the values that break lengths and ranges.

/// Enough to hold any sample, and small enough that memory limits mean something.
const LONGEST: usize = 64 << 10;

const EDGES: [u64; 12] =
    [0, 1, 2, 127, 128, 255, 65_535, 1 << 24, 1 << 31, u32::MAX as u64, u64::MAX / 2, u64::MAX];

#[rustfmt::skip]
const WORDS: [&str; 24] = [
    "-1", "0.0", "-0.0", "1e-300", "1e308", "nan", "inf", "true", "null", "\"\"", "[]", "{}", "[[", "\"", "\n", "é",
    "00:00", "99:99", "0s", "1ms", "999999999999h", "0.999999", "18446744073709551616", "../",
];

pub struct Mutator(fastrand::Rng);

impl Mutator {
    pub fn new(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(seed))
    }

    /// One of `parents`, damaged in a few places.
    pub fn mutant(&mut self, parents: &[Vec<u8>]) -> Vec<u8> {
        let mut bytes = parents[self.0.usize(..parents.len())].clone();
        let is_text = str::from_utf8(&bytes).is_ok_and(|text| !text.contains('\0'));
        for _ in 0..[1, 1, 1, 2, 3, 8][self.0.usize(..6)] {
            if is_text && self.0.u8(..4) > 0 {
                self.replace_number(&mut bytes);
            } else {
                let donor = &parents[self.0.usize(..parents.len())];
                self.damage(&mut bytes, donor);
            }
        }
        bytes.truncate(LONGEST);
        bytes
    }

    fn damage(&mut self, bytes: &mut Vec<u8>, donor: &[u8]) {
        // Headers come first, and matter most.
        let reach = if self.0.u8(..4) == 0 { bytes.len().min(32) } else { bytes.len() };
        let at = self.0.usize(..=reach);
        let (removed, inserted) = match self.0.u8(..10) {
            0 => (1, vec![bytes.get(at).unwrap_or(&0) ^ 1 << self.0.u8(..8)]),
            1 => (1, vec![self.0.u8(..)]),
            2 => (1, vec![self.0.u8(..12)]),
            3 => (4, (self.edge() as u32).to_le_bytes().into()),
            4 => (8, self.edge().to_le_bytes().into()),
            5 => (1, postcard::to_stdvec(&self.edge()).expect("a number can be encoded")),
            6 => (if self.0.u8(..4) == 0 { LONGEST } else { self.0.usize(1..32) }, Vec::new()),
            7 => (0, self.word().repeat(1 << self.0.usize(..10)).into()),
            // Turns an empty list into one of blank items.
            8 => (1, [vec![self.0.u8(1..3)], vec![0; self.0.usize(..40)]].concat()),
            _ => {
                let start = self.0.usize(..=donor.len());
                (0, donor[start..].iter().copied().take(self.0.usize(..200)).collect())
            }
        };
        bytes.splice(at..(at + removed).min(bytes.len()), inserted);
    }

    fn replace_number(&mut self, bytes: &mut Vec<u8>) {
        let is_numeric = |byte: &&u8| byte.is_ascii_digit() || b"._".contains(byte);
        let digits: Vec<usize> = (0..bytes.len()).filter(|&at| bytes[at].is_ascii_digit()).collect();
        let Some(at) = self.0.choice(digits) else { return };
        let start = at - bytes[..at].iter().rev().take_while(is_numeric).count();
        let end = at + bytes[at..].iter().take_while(is_numeric).count();
        let number = match self.0.u8(..4) {
            0 => self.word().to_owned(),
            1 => self.edge().to_string(),
            2 => (self.0.u64(..) >> self.0.u32(40..64)).to_string(),
            _ => format!("{:.3}", self.0.f64()),
        };
        bytes.splice(start..end, number.bytes());
    }

    fn edge(&mut self) -> u64 {
        EDGES[self.0.usize(..EDGES.len())]
    }

    fn word(&mut self) -> &'static str {
        WORDS[self.0.usize(..WORDS.len())]
    }
}
