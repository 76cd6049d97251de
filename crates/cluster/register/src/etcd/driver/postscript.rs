//! What follows a saved voter set. Files from before `ca1633c` have none.

use std::collections::BTreeSet;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewarp_format::{Format, Unreadable, VOTERS_POSTSCRIPT};

use crate::etcd::supervisor::{Handover, HostId, VoterSet};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Postscript {
    dead: BTreeSet<HostId>,
    #[serde(default)]
    handover: Option<Handover>,
}

impl Postscript {
    pub fn of(voter_set: &VoterSet) -> Self {
        Self { dead: voter_set.dead.clone(), handover: voter_set.handover.clone() }
    }

    pub fn add_to(self, voter_set: &mut VoterSet) {
        (voter_set.dead, voter_set.handover) = (self.dead, self.handover);
    }

    pub fn pack_after(&self, format: Format, value: &impl Serialize) -> Vec<u8> {
        format.pack(&(value, VOTERS_POSTSCRIPT.encode(self)))
    }

    pub fn unpack_after<T: DeserializeOwned>(format: Format, bytes: &[u8]) -> Result<(T, Self), Unreadable> {
        match format.unpack::<(T, Vec<u8>)>(bytes) {
            Ok((value, postscript)) => Ok((value, VOTERS_POSTSCRIPT.decode(&postscript).unwrap_or_default())),
            Err(_) => Ok((format.unpack(bytes)?, Self::default())),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_format::VOTERS;

    use super::*;

    #[test]
    fn a_file_is_read_with_it_or_without() {
        let with = Postscript { dead: [3].into(), handover: None }.pack_after(VOTERS, &7u64);
        assert_eq!(VOTERS.unpack(&with), Ok(7u64));
        let dead_in =
            |bytes| Postscript::unpack_after::<u64>(VOTERS, bytes).map(|(value, it)| (value, it.dead));
        assert_eq!(dead_in(&with), Ok((7, [3].into())));
        let without = VOTERS.pack(&7u64);
        assert_eq!(dead_in(&without), Ok((7, [].into())));
    }
}
