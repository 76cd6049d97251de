//! A fingerprint of rows that depends on their order, but not on where parts begin and end.

use serde::{Deserialize, Serialize};
use tidewarp_model::Table;
use tidewarp_model::hash::mix;

/// Odd, and 5 modulo 8, so that its powers take as long as any to repeat.
const BASE: u64 = 0xd134_2543_de82_ef95;

/// The rows' hashes as the digits of one number in a large odd base, modulo 2^64.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowDigest {
    pub rows: u64,
    pub hash: u64,
}

impl RowDigest {
    /// The digest of whole rows of `width` words.
    pub fn of_rows(width: usize, rows: &[u64]) -> Self {
        Self::of_hashes(rows.chunks_exact(width).map(|row| row.iter().copied().fold(0, absorb)))
    }

    /// The digest of these rows followed by those.
    #[must_use]
    pub fn then(self, later: Self) -> Self {
        // An exponent has only 32 bits, so the count is taken in two halves.
        let high = BASE.wrapping_pow(1 << 16).wrapping_pow(1 << 16).wrapping_pow((later.rows >> 32) as u32);
        let shift = high.wrapping_mul(BASE.wrapping_pow(later.rows as u32));
        Self {
            rows: self.rows.wrapping_add(later.rows),
            hash: self.hash.wrapping_mul(shift).wrapping_add(later.hash),
        }
    }

    pub(crate) fn of_columns(columns: &[Vec<u64>]) -> Self {
        let mut hashes = vec![0; columns[0].len()];
        for column in columns {
            hashes.iter_mut().zip(column).for_each(|(hash, &value)| *hash = absorb(*hash, value));
        }
        Self::of_hashes(hashes.into_iter())
    }

    fn of_hashes(hashes: impl ExactSizeIterator<Item = u64>) -> Self {
        let rows = hashes.len() as u64;
        Self { rows, hash: hashes.fold(0, |sum, hash| sum.wrapping_mul(BASE).wrapping_add(mix(hash))) }
    }
}

/// Adds a row's next word to its hash, which starts at 0. One-to-one in each argument.
#[inline]
fn absorb(hash: u64, word: u64) -> u64 {
    let product = (hash ^ word).wrapping_mul(0x9fb2_1c65_1e98_df25);
    product ^ product >> 29
}

/// The summary's `digest`, from the tables' digests in the spec's order.
pub fn digest_without_asides(tables: &[Table], digests: &[RowDigest]) -> u64 {
    run_digest(tables.iter().zip(digests).filter(|(table, _)| !table.is_aside()).map(|(_, &digest)| digest))
}

/// The digest of all these tables.
pub fn run_digest(tables: impl IntoIterator<Item = RowDigest>) -> u64 {
    tables.into_iter().fold(0, |digest, table| mix(mix(digest ^ table.rows) ^ table.hash))
}
