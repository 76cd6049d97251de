//! A cluster's record, up to version 3.

use serde::de::DeserializeOwned;
use tidewarp_checkpoint::Lineage;
use tidewarp_format::RECORD;
use xxhash_rust::xxh3::xxh3_64;

use crate::format_0;

/// What version 1 has, the count of deletions that version 2 adds, and the cancels that version 3 does.
pub fn fields<Record: DeserializeOwned, Cancels: DeserializeOwned + Default>(
    bytes: &[u8],
) -> Option<(Record, u64, Cancels)> {
    (RECORD.only(1).unpack(bytes).map(|record| (record, 0, Cancels::default())))
        .or_else(|_| RECORD.only(2).unpack(bytes).map(|(record, count)| (record, count, Cancels::default())))
        .or_else(|_| RECORD.only(3).unpack(bytes))
        .ok()
}

/// One of format 0 stands for an empty record of this lineage, since all that is of use in it is on the disks too.
pub fn lineage_after_format_0(bytes: &[u8]) -> Option<Lineage> {
    format_0::is_record(bytes).then(|| Lineage(xxh3_64(bytes) as u32 | 1))
}
