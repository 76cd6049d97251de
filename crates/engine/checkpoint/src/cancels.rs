//! The cancels of one run, and which of them a resumption has lifted.
//!
//! Epochs order commands only within one record. So a resumption lifts just the cancels that it is known to follow, and
//! any other cancel wins, whichever disk shows it and however late.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Lineage;

/// It only grows, so any two are reconciled by [`Cancels::merge`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cancels {
    /// Under each record, the revision at which the last cancel was made, and that of the last which is lifted.
    made: BTreeMap<Lineage, u64>,
    lifted: BTreeMap<Lineage, u64>,
    /// The record under which a resumption was last both given and carried out. It follows all that earlier records took.
    resumed_under: Lineage,
}

/// The cancels that a client had seen before it first sent a command. A copy that comes late, or again, is known by it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CancelsSeen {
    /// Of the record that showed them.
    pub lineage: Lineage,
    made: BTreeMap<Lineage, u64>,
}

impl Cancels {
    pub fn is_in_force(&self) -> bool {
        !covers(&self.lifted, &self.made)
    }

    pub fn was_resumed_under(&self, lineage: Lineage) -> bool {
        self.resumed_under == lineage
    }

    pub fn includes(&self, other: &Self) -> bool {
        covers(&self.made, &other.made) && covers(&self.lifted, &other.lifted)
    }

    pub fn add(&mut self, lineage: Lineage, revision: u64) {
        raise(&mut self.made, &[(lineage, revision)].into());
    }

    /// New settings count as a cancel that is lifted at once, so that a late copy of an earlier command cannot undo them.
    /// It is dated as their client saw the record, so their own copies are not late.
    pub fn overtake_all_before(&mut self, seen: &CancelsSeen) {
        seen.made.get(&seen.lineage).into_iter().for_each(|&revision| self.add(seen.lineage, revision));
    }

    /// For a resumption that was given under this record.
    pub fn lift(&mut self, given_under: Lineage, present: Lineage) {
        self.lifted.clone_from(&self.made);
        if given_under == present {
            self.resumed_under = present;
        }
    }

    pub fn lift_those_under(&mut self, lineage: Lineage) {
        self.lifted.extend(self.made.get_key_value(&lineage));
    }

    pub fn merge(&mut self, other: &Self, present: Lineage) {
        raise(&mut self.made, &other.made);
        raise(&mut self.lifted, &other.lifted);
        if self.was_resumed_under(present) || other.was_resumed_under(present) {
            let mut earlier = self.made.clone();
            earlier.remove(&present);
            raise(&mut self.lifted, &earlier);
            self.resumed_under = present;
        }
    }

    /// By one who has read this revision of a record.
    pub fn seen_at(&self, lineage: Lineage, revision: u64) -> CancelsSeen {
        let mut made = self.made.clone();
        made.insert(lineage, revision);
        CancelsSeen { lineage, made }
    }

    /// Whether some cancel is known to have been made since the client looked. Other records may have come before its own.
    pub fn surely_follow(&self, seen: &CancelsSeen, present: Lineage) -> bool {
        [seen.lineage, present].iter().any(|lineage| self.made.get(lineage) > seen.made.get(lineage))
    }

    /// Whether some cancel may have been made since the client looked.
    pub fn are_newer_than(&self, seen: &CancelsSeen, present: Lineage) -> bool {
        if seen.lineage == present {
            self.made.get(&present) > seen.made.get(&present)
        } else {
            !covers(&seen.made, &self.made)
        }
    }
}

impl CancelsSeen {
    /// Nobody can have seen a revision that the record has yet to reach.
    pub fn no_later_than(mut self, lineage: Lineage, revision: u64) -> Self {
        self.made.entry(lineage).and_modify(|seen| *seen = revision.min(*seen));
        self
    }
}

fn covers(own: &BTreeMap<Lineage, u64>, other: &BTreeMap<Lineage, u64>) -> bool {
    other.iter().all(|(lineage, revision)| own.get(lineage) >= Some(revision))
}

fn raise(own: &mut BTreeMap<Lineage, u64>, other: &BTreeMap<Lineage, u64>) {
    for (&lineage, &revision) in other {
        own.entry(lineage).and_modify(|own| *own = revision.max(*own)).or_insert(revision);
    }
}

/// `LINEAGE`, and then `.LINEAGE-REVISION` for it and for each record that took a cancel.
impl fmt::Display for CancelsSeen {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.lineage.fmt(formatter)?;
        self.made.iter().try_for_each(|(lineage, revision)| write!(formatter, ".{lineage}-{revision}"))
    }
}

impl FromStr for CancelsSeen {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let cancel = |field: &str| {
            let (lineage, revision) = field.split_once('-')?;
            Some((lineage.parse().ok()?, revision.parse().ok()?))
        };
        let parse = |mut fields: std::str::Split<char>| {
            Some(Self {
                lineage: fields.next()?.parse().ok()?,
                made: fields.map(cancel).collect::<Option<_>>()?,
            })
        };
        parse(text.split('.')).ok_or("`after` must be an answer to GET /runs/RUN/cancels")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Lineage = Lineage(9);
    const SECOND: Lineage = Lineage(2);
    const THIRD: Lineage = Lineage(5);

    fn cancelled(lineage: Lineage, revision: u64) -> Cancels {
        let mut cancels = Cancels::default();
        cancels.add(lineage, revision);
        cancels
    }

    #[test]
    fn a_resumption_lifts_only_the_cancels_that_it_is_known_to_follow() {
        let mut resumed = cancelled(FIRST, 70);
        resumed.lift(SECOND, SECOND);
        let is_in_force = |other: Cancels, present| {
            let mut all = resumed.clone();
            all.merge(&other, present);
            all.is_in_force()
        };
        assert!(!is_in_force(cancelled(FIRST, 70), THIRD));
        assert!(!is_in_force(cancelled(FIRST, 80), SECOND));
        assert!(is_in_force(cancelled(FIRST, 80), THIRD));
        assert!(is_in_force(cancelled(SECOND, 1), SECOND));
    }

    #[test]
    fn a_command_knows_of_a_later_cancel_under_any_record() {
        let seen: CancelsSeen = cancelled(FIRST, 70).seen_at(SECOND, 0).to_string().parse().unwrap();
        assert!(!cancelled(FIRST, 70).are_newer_than(&seen, THIRD));
        assert!(!cancelled(FIRST, 80).are_newer_than(&seen, SECOND));
        assert!(cancelled(SECOND, 1).are_newer_than(&seen, SECOND));
        assert!(cancelled(SECOND, 1).are_newer_than(&seen, THIRD));
    }
}
