//! A cluster's record from before the catalog.

use tidewarp_checkpoint::Lineage;
use tidewarp_format::RECORD;
use xxhash_rust::xxh3::xxh3_64;

use crate::format_0;

const LAST_VERSION: u32 = 4;

/// It stands for an empty record of this lineage, since all that it had acknowledged is on the disks too.
pub fn lineage_after(bytes: &[u8]) -> Option<Lineage> {
    let is_earlier = (1..=LAST_VERSION).any(|version| RECORD.only(version).body(bytes).is_ok());
    (is_earlier || format_0::is_record(bytes)).then(|| lineage_for(bytes))
}

/// Every agent must make the same of one old record.
pub fn lineage_for(bytes: &[u8]) -> Lineage {
    Lineage(xxh3_64(bytes) as u32 | 1)
}
