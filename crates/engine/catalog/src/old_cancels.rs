//! The cancels and holds that versions 1 and 2 of the catalog kept. They are frozen, but for merging.
//!
//! To convert them disk by disk would bring back a cancel that another disk knows to be lifted. So they are merged as they
//! always were, and what is then in force counts as one command.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::CommandId;

/// What one record did to a run. The first three numbers are its revisions, or stamps in version 1.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Account {
    /// The last cancel, with the user's words.
    last: (u64, String),
    lifted: u64,
    /// Cancels up to this one came before one of another record.
    followed: u64,
    /// How often the run was held, or released from such a hold.
    holds: u32,
}

/// By record. Version 1's are under 0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct OldCancels(BTreeMap<u64, Account>);

/// The fields of version 1: the last cancel's stamp and words, and the stamp up to which cancels are lifted.
pub(crate) type Stamped = (u64, String, u64);

impl OldCancels {
    pub fn from_stamped((stamp, words, lifted): Stamped) -> Self {
        let account = Account { last: (stamp, words), lifted, followed: 0, holds: 0 };
        Self((stamp.max(lifted) > 0).then_some((0, account)).into_iter().collect())
    }

    pub fn as_stamped(&self) -> Option<Stamped> {
        match self.0.last_key_value() {
            None => Some(Stamped::default()),
            Some((0, Account { last: (stamp, words), lifted, followed: 0, holds: 0 })) => {
                (stamp.max(lifted) > &0).then(|| (*stamp, words.clone(), *lifted))
            }
            Some(_) => None,
        }
    }

    pub fn cancel(&self) -> Option<(CommandId, &str)> {
        let unlifted = || self.0.iter().filter(|(_, it)| it.last.0 > it.lifted);
        let (_, latest) = unlifted().max_by_key(|(_, it)| it.last.0 > it.followed)?;
        Some((CommandId::of(&Vec::from_iter(unlifted().map(|(of, it)| (of, it.last.0)))), &latest.last.1))
    }

    pub fn hold(&self) -> Option<CommandId> {
        let holds = Vec::from_iter(self.0.iter().map(|(of, it)| (of, it.holds)).filter(|it| it.1 % 2 == 1));
        (!holds.is_empty()).then(|| CommandId::of(&holds))
    }

    pub fn has_been_held(&self) -> bool {
        self.0.values().any(|it| it.holds > 0)
    }

    pub fn merge(&mut self, other: &Self) {
        for (&record, theirs) in &other.0 {
            let own = self.0.entry(record).or_default();
            own.last = (&own.last).max(&theirs.last).clone();
            (own.lifted, own.followed) = (own.lifted.max(theirs.lifted), own.followed.max(theirs.followed));
            own.holds = own.holds.max(theirs.holds);
        }
    }
}
