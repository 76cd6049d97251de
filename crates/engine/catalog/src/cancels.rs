//! The order of a run's cancels and resumptions. No clock has a part in it.
//!
//! A record's revisions order what happened under it, and every other record came before the present one. Nothing else is
//! known, so a cancel holds against any resumption that these two facts do not prove to be later.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewarp_checkpoint::Lineage;

/// Enough for a hundred changes a second for twenty years.
const REVISION_BITS: u32 = 36;

/// A revision of one record, which a client reads before it first sends a command. Clients take it for a number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Date(pub u64);

impl Date {
    pub fn new(lineage: Lineage, revision: u64) -> Self {
        Self(Era::of(lineage).0 << REVISION_BITS | revision.min((1 << REVISION_BITS) - 1))
    }

    pub fn is_of(self, lineage: Lineage) -> bool {
        self.era() == Era::of(lineage)
    }

    /// Whether both are of one record, and this is the later.
    pub fn follows(self, other: Self) -> bool {
        self.era() == other.era() && self.0 > other.0
    }

    /// Whether it is known to be the later, under the `present` record.
    pub fn is_later_than(self, other: Self, present: Lineage) -> bool {
        self.follows(other) || (self.is_of(present) && !other.is_of(present))
    }

    fn era(self) -> Era {
        Era(self.0 >> REVISION_BITS)
    }

    fn revision(self) -> u64 {
        self.0 % (1 << REVISION_BITS)
    }
}

/// As much of a record's lineage as fits in a date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Era(u64);

impl Era {
    /// Of the cancels in version 1 of the catalog, which have stamps for revisions. No record has it.
    const STAMPED: Self = Self(0);
    /// Marks the account of a record's resumptions with settings, which is kept apart from that of its cancels. No date has it.
    const SETTINGS: u64 = 1 << 32;

    fn of(lineage: Lineage) -> Self {
        Self(u64::from(lineage.0) % (u64::MAX >> REVISION_BITS) + 1)
    }

    fn for_settings(self) -> Self {
        Self(self.0 | Self::SETTINGS)
    }

    fn has(self, date: Date) -> bool {
        self.for_settings() == date.era().for_settings()
    }
}

/// What one record did to a run. The first three numbers are its revisions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Account {
    /// The last cancel, with the user's words.
    last: (u64, String),
    lifted: u64,
    /// Cancels up to this one came before one of another record.
    followed: u64,
    /// How often the run has been held under this record, or released from such a hold.
    holds: u32,
}

impl Account {
    /// Whether a client quotes a stamp that it read before an upgrade. Those of the same two years begin alike.
    fn is_stamped_like(&self, era: Era, seen: Date) -> bool {
        era == Era::STAMPED && Date(self.last.0).era() == seen.era()
    }
}

/// A resumption lifts only the cancels that its client had seen. Any other holds, whichever disk shows it and however late.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Cancels(BTreeMap<Era, Account>);

impl Cancels {
    /// The user's words for a cancel that no resumption has lifted.
    pub fn in_force(&self) -> Option<&str> {
        let unlifted = self.0.values().filter(|it| it.last.0 > it.lifted);
        unlifted.max_by_key(|it| it.last.0 > it.followed).map(|it| &*it.last.1)
    }

    /// Whether one is known to have come after the date. Settings that were given under the date's own record do not count.
    pub fn are_newer_than(&self, seen: Date, present: Lineage) -> bool {
        self.0.iter().any(|(&era, it)| match era.has(seen) {
            true => era == seen.era() && it.last.0 > seen.revision(),
            false if it.is_stamped_like(era, seen) => it.last.0 > seen.0,
            false => it.last.0 > 0 && era.has(Date::new(present, 0)),
        })
    }

    /// Whether one, or a resumption with settings, is not known to have come before the date.
    pub fn may_be_newer_than(&self, seen: Date, present: Lineage) -> bool {
        self.0.iter().any(|(&era, it)| match era.has(seen) {
            true => it.last.0 > seen.revision(),
            false if it.is_stamped_like(era, seen) => it.last.0 > seen.0,
            false => it.last.0 > it.followed && !seen.is_of(present),
        })
    }

    /// Whether settings have been given with this very date. An idle record keeps its date, so either may be the later.
    pub fn have_settings_dated(&self, seen: Date) -> bool {
        let account = self.0.get(&seen.era().for_settings());
        account.is_some_and(|it| it.last.0 > 0 && it.last.0 == seen.revision())
    }

    /// Adds one that follows all that are here.
    pub fn add(&mut self, date: Date, words: String) {
        self.add_to(date.era(), date, words);
    }

    fn add_to(&mut self, account: Era, date: Date, words: String) {
        let others = self.0.iter_mut().filter(|(era, _)| !era.has(date));
        others.for_each(|(_, it)| it.followed = it.last.0);
        let account = self.0.entry(account).or_default();
        account.last = account.last.clone().max((date.revision(), words));
    }

    /// For a cancel that was dated under a lost record, and has left the run cancelled. No later record could tell which of
    /// two lost ones came first, so the cancel is entered just after its own date too, where any copy of it will meet it.
    pub fn note_obeyed(&mut self, seen: Date, present: Lineage) {
        let is_of_lost_record = !seen.is_of(present) && seen.era() != Era::STAMPED;
        if let Some(words) = self.in_force().filter(|_| is_of_lost_record).map(String::from) {
            let (account, revision) = (self.0.entry(seen.era()).or_default(), seen.revision() + 1);
            if account.last.0 < revision {
                (account.last, account.followed) = ((revision, words), revision);
            }
        }
    }

    /// For a resumption, which lifts none unless it follows them all. Its settings are dated,
    /// so that a late copy of an earlier resumption cannot undo them.
    pub fn lift(&mut self, seen: Date, has_settings: bool, present: Lineage) {
        if self.may_be_newer_than(seen, present) {
            return;
        }
        if has_settings {
            self.add_to(seen.era().for_settings(), seen, String::new());
        }
        self.0.values_mut().for_each(|it| it.lifted = it.lifted.max(it.last.0));
        let account = self.0.entry(seen.era()).or_default();
        account.lifted = account.lifted.max(seen.revision());
    }

    /// For a resumption that sets a run going again, just before it lifts the cancels. An earlier cancel would undo that,
    /// so this counts as one, of which any such is then a repeat.
    pub fn note_restart(&mut self, seen: Date, present: Lineage) {
        if !self.may_be_newer_than(seen, present) {
            self.add(seen, String::new());
        }
    }

    /// A resumption's hold lasts as a cancel does: until another resumption that knows of it ends it.
    pub fn is_held(&self) -> bool {
        self.0.values().any(|it| it.holds % 2 == 1)
    }

    /// The same, or such a hold has been ended.
    pub fn has_been_held(&self) -> bool {
        self.0.values().any(|it| it.holds > 0)
    }

    pub fn set_held(&mut self, is_held: bool, present: Lineage) {
        if is_held {
            self.0.entry(Era::of(present)).or_default().holds |= 1;
        } else {
            self.0.values_mut().for_each(|it| it.holds = it.holds.saturating_add(it.holds % 2));
        }
    }

    /// Whether there has been a resumption that was dated under this record.
    pub fn were_lifted_under(&self, lineage: Lineage) -> bool {
        self.0.get(&Era::of(lineage)).is_some_and(|it| it.lifted > 0)
    }

    pub fn merge(&mut self, other: &Self) {
        for (&era, theirs) in &other.0 {
            let own = self.0.entry(era).or_default();
            own.last = (&own.last).max(&theirs.last).clone();
            (own.lifted, own.followed) = (own.lifted.max(theirs.lifted), own.followed.max(theirs.followed));
            own.holds = own.holds.max(theirs.holds);
        }
    }

    /// For the `present` record alone, which knows that its own resumptions follow what any other did.
    pub fn merge_earlier(&mut self, found: &Self, present: Lineage) {
        self.merge(found);
        if self.were_lifted_under(present) {
            let earlier = self.0.iter_mut().filter(|(era, _)| **era != Era::of(present));
            earlier.for_each(|(_, it)| it.lifted = it.lifted.max(it.last.0));
        }
    }
}

/// Version 1 of the catalog has a stamp, words and another stamp. This value of the first says that accounts stand for the last.
const ACCOUNTS_FOLLOW: u64 = 1;

/// What that version wrote keeps its bytes, since digests and swaps go by them.
impl Serialize for Cancels {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0.last_key_value() {
            None => (0u64, "", 0u64).serialize(serializer),
            Some((&Era::STAMPED, Account { last: (stamp, words), lifted, followed: 0, holds: 0 }))
                if *stamp != ACCOUNTS_FOLLOW && stamp.max(lifted) > &0 =>
            {
                (stamp, words, lifted).serialize(serializer)
            }
            Some(_) => (ACCOUNTS_FOLLOW, "", &self.0).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Cancels {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Cancels;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a run's cancels")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Cancels, A::Error> {
        let missing = || A::Error::custom("the cancels are cut short");
        let stamp = fields.next_element()?.ok_or_else(missing)?;
        let words = fields.next_element()?.ok_or_else(missing)?;
        if stamp == ACCOUNTS_FOLLOW {
            return fields.next_element()?.map(Cancels).ok_or_else(missing);
        }
        let lifted = fields.next_element()?.ok_or_else(missing)?;
        let account = Account { last: (stamp, words), lifted, followed: 0, holds: 0 };
        Ok(Cancels((u64::max(stamp, lifted) > 0).then_some((Era::STAMPED, account)).into_iter().collect()))
    }
}
