//! What users have asked of a run, and in which order. No clock has a part in it.
//!
//! A command supersedes those that its client had seen. The rest are the run's *heads*. Copies merge by union, so several
//! heads mean that their order is unknown. A cancel then wins, and so do a hold and the most copies.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewarp_checkpoint::{Demand, Settings};

use crate::old_cancels::OldCancels;
use crate::{CommandId, Date, Heads, SavedSettings, Ticket};

/// A run's entry keeps eight bytes for each, and must fit in the record.
pub const MOST_COMMANDS: usize = 10_000;
/// A cancel that is held up for more changes of settings than this is refused, and must be given again.
const MOST_PASSED: usize = 8;
/// Further cancels of a cancelled run go without their words, since the record must stay small.
const MOST_REASONS: usize = 4;
/// A run with so many commands only counts further reminders, so that a client which sends one every minute uses up nothing.
const MOST_FOR_REMINDERS: usize = 1000;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Decisions {
    /// Every command.
    orders: Latest<Order>,
    /// Those that gave settings. No other supersedes them.
    terms: Latest<Terms>,
    old: OldCancels,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Latest<T> {
    /// Oldest id first. A map would take hundreds of bytes for the one that there nearly always is.
    heads: Vec<(CommandId, T)>,
    superseded: Arc<BTreeSet<CommandId>>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Order {
    wish: Wish,
    /// Earlier heads, since which nothing has set the run going again. A cancel that quotes them undoes no command.
    passed: Vec<Heads>,
    /// When it was entered, plus one for each reminder that was only counted. A submission has none, since it undoes nothing.
    date: Option<Date>,
}

/// A command's wish only ever moves down this list.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Wish {
    /// A resumption that has yet to be carried out, with the words of a cancel that holds until then.
    Pending(Option<String>),
    Go,
    Cancel(String),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Terms {
    /// How many it has superseded. Where nothing is at stake, the longer history is the better guess.
    depth: usize,
    copies: u32,
    runs_at_once: Option<u32>,
    patience: Duration,
    is_held: bool,
    has_been_held: bool,
    rest: Tuning,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Tuning {
    Saved(SavedSettings),
    /// The run has finished, and they would make its entry four times as large.
    InManifests,
}

impl<T> Default for Latest<T> {
    fn default() -> Self {
        Self { heads: Vec::new(), superseded: Arc::default() }
    }
}

impl<T: Clone + Ord> Latest<T> {
    fn values(&self) -> impl Iterator<Item = &T> {
        self.heads.iter().map(|(_, value)| value)
    }

    fn has(&self, id: CommandId) -> bool {
        self.superseded.contains(&id) || self.heads.iter().any(|(own, _)| *own == id)
    }

    fn replace(&mut self, old: Option<CommandId>, id: CommandId, value: T) {
        Arc::make_mut(&mut self.superseded).extend(self.heads.drain(..).map(|(id, _)| id).chain(old));
        self.add([(id, value)]);
    }

    fn add(&mut self, new: impl IntoIterator<Item = (CommandId, T)>) {
        let mut all = Vec::from_iter(self.heads.drain(..).chain(new));
        all.retain(|(id, _)| !self.superseded.contains(id));
        all.sort();
        self.heads = BTreeMap::from_iter(all).into_iter().collect();
    }

    fn merge(&mut self, other: &Self) {
        if self.superseded != other.superseded {
            self.superseded = Arc::new(&*self.superseded | &*other.superseded);
        }
        self.add(other.heads.iter().cloned());
    }
}

impl Decisions {
    pub fn heads(&self) -> Heads {
        let old = self.old_cancel().map(|(id, _)| id);
        Heads::of(&Vec::from_iter(self.orders.heads.iter().map(|(id, _)| *id).chain(old)))
    }

    pub fn ticket(&self, random: u32) -> Ticket {
        let dates = self.dates().fold(0, |sum: usize, it| sum.wrapping_add(it.0 as usize));
        let counted = if self.notes_reminders() { 0 } else { dates };
        Ticket::with_tally(self.heads(), self.count().wrapping_add(counted), random)
    }

    /// Whether no command has come since the ticket was made, not even a reminder.
    pub fn were_all_seen_by(&self, ticket: Ticket) -> bool {
        self.ticket(ticket.random()) == ticket
    }

    /// How many commands have been entered, reminders among them.
    pub fn count(&self) -> usize {
        self.orders.heads.len() + self.orders.superseded.len()
    }

    pub fn has(&self, id: CommandId) -> bool {
        self.orders.has(id)
    }

    /// Whether the other has a command that these lack.
    pub fn lack_some_of(&self, other: &Self) -> bool {
        other.orders.heads.iter().any(|(id, _)| !self.has(*id))
    }

    /// The user's words for a cancel that is in force.
    pub fn cancel(&self) -> Option<&str> {
        let words = self.orders.values().filter_map(|it| match &it.wish {
            Wish::Cancel(words) | Wish::Pending(Some(words)) => Some(&**words),
            Wish::Go | Wish::Pending(None) => None,
        });
        words.chain(self.old_cancel().map(|(_, words)| words)).max()
    }

    /// Whether it is the only head, and has been carried out.
    pub fn has_done(&self, id: CommandId) -> bool {
        self.is_last(id) && self.pending().is_none()
    }

    /// Whether it has given the run settings, whatever has come since.
    pub fn has_settings_from(&self, id: CommandId) -> bool {
        self.terms.has(id)
    }

    pub fn is_last(&self, id: CommandId) -> bool {
        self.heads() == Heads::of(&[id])
    }

    /// The last resumption, if it is being carried out or has failed.
    pub fn pending(&self) -> Option<CommandId> {
        self.orders.heads.iter().find(|(_, it)| matches!(it.wish, Wish::Pending(_))).map(|(id, _)| *id)
    }

    /// Whether some command has set the run going, and none stands against that.
    pub fn say_go(&self) -> bool {
        self.cancel().is_none() && self.orders.values().any(|it| it.wish == Wish::Go)
    }

    /// When the heads were entered.
    pub fn dates(&self) -> impl Iterator<Item = Date> {
        self.orders.values().filter_map(|it| it.date)
    }

    /// Enters a cancel, unless that would undo a command that its client had not seen. Says whether the run is left cancelled.
    #[must_use]
    pub fn enter_cancel(&mut self, id: CommandId, seen: Heads, words: &str, date: Date) -> bool {
        let words = if self.orders.heads.len() < MOST_REASONS { words } else { "" };
        let order = Order { wish: Wish::Cancel(words.into()), passed: Vec::new(), date: Some(date) };
        let undoes_none =
            !self.orders.heads.is_empty() && self.orders.values().all(|it| it.passed.contains(&seen));
        if self.has(id) {
            // It is a repeat.
        } else if seen == self.heads() {
            self.supersede(id, order);
        } else if self.cancel().is_some() || undoes_none {
            self.orders.add([(id, order)]);
        }
        self.cancel().is_some()
    }

    /// Enters a resumption that quotes the present heads. It changes nothing for the run until it is carried out.
    pub fn enter_resumption(&mut self, id: CommandId, is_stopped: bool, date: Date) {
        let cancel = self.cancel().map(String::from);
        let passed = if is_stopped || cancel.is_some() { Vec::new() } else { self.passed() };
        self.supersede(id, Order { wish: Wish::Pending(cancel), passed, date: Some(date) });
    }

    /// For the resumption that has just been entered, if it names the hold.
    pub fn enter_wish_to_hold(&mut self, id: CommandId, is_to_be_held: bool) {
        let is_news = if is_to_be_held { self.is_held() != Some(true) } else { self.awaits_hold() };
        if is_news {
            self.file(hold_mark(id, is_to_be_held));
        }
    }

    /// Whether a hold has been asked for, and has neither been carried out nor been withdrawn.
    pub fn awaits_hold(&self) -> bool {
        let is_marked = |id, is_to_be_held| self.orders.superseded.contains(&hold_mark(id, is_to_be_held));
        self.is_held() != Some(true)
            && self.orders.heads.iter().any(|&(id, _)| is_marked(id, true) && !is_marked(id, false))
    }

    /// For a resumption that has been entered, and whose first manifest is saved.
    pub fn carry_out(&mut self, id: CommandId, settings: Option<&Settings>) {
        let Some((_, order)) = self.orders.heads.iter_mut().find(|(own, _)| *own == id) else { return };
        order.wish = Wish::Go;
        if let Some(mark) = order.date.map(resumed_mark)
            && self.orders.superseded.contains(&CommandId::of(&(id, mark)))
        {
            self.file(mark);
        }
        settings.into_iter().for_each(|settings| self.set(id, settings));
    }

    /// For an accepted resumption whose ticket was read under the present record, and so after every other record's commands.
    /// It counts once the run is going. Says whether it is news.
    pub fn enter_precedence(&mut self, now: Date) -> bool {
        let mark = resumed_mark(now);
        match self.pending() {
            _ if self.orders.superseded.contains(&mark) => false,
            Some(id) => self.file(CommandId::of(&(id, mark))),
            None => self.cancel().is_none() && self.file(mark),
        }
    }

    /// For what a late disk has brought. If the run has been resumed under the present record, which had `known` of it, then
    /// that supersedes the cancels of earlier records.
    pub fn give_precedence(&mut self, known: &Self, now: Date) {
        if self.cancel().is_none()
            || ![known, self].iter().any(|it| it.orders.superseded.contains(&resumed_mark(now)))
        {
            return;
        }
        // A cancel whose client had seen the resumption, as in a cluster that had adopted the run, is the later.
        let mut both = known.clone();
        both.merge(self);
        if both.orders.values().all(|it| matches!(it.wish, Wish::Cancel(_) | Wish::Pending(Some(_)))) {
            return;
        }
        let is_earlier = |(id, it): &mut (CommandId, Order)| {
            it.wish != Wish::Go && !known.has(*id) && !it.date.is_some_and(|it| it.shares_record_with(now))
        };
        let old = self.old_cancel().map(|(id, _)| id);
        let earlier =
            Vec::from_iter(self.orders.heads.extract_if(.., is_earlier).map(|(id, _)| id).chain(old));
        Arc::make_mut(&mut self.orders.superseded).extend(earlier);
    }

    /// For a submission whose first manifest is saved. It has the same id under every record.
    pub fn enter_submission(&mut self, settings: &Settings) {
        let id = CommandId::of(&SavedSettings::of(settings));
        if !self.has(id) {
            self.supersede(id, Order { wish: Wish::Go, passed: self.passed(), date: None });
            self.set(id, settings);
        }
    }

    /// For a submission or a resumption that finds nothing to do. It is no head, and so overtakes nothing, but a deletion
    /// that has not seen it does not hold. Says whether it is news.
    pub fn enter_reminder(&mut self, id: CommandId) -> bool {
        if self.has(id) {
            return false;
        }
        // An earlier release's run may have no head to count with.
        let is_counted = !self.notes_reminders();
        let Some((_, order)) = self.orders.heads.first_mut().filter(|_| is_counted) else {
            // The command's own id must stay free, since a later try may find something to do.
            return self.count() < MOST_COMMANDS && self.file(CommandId::of(&id));
        };
        order.date.get_or_insert_default().0 += 1;
        true
    }

    pub(crate) fn notes_reminders(&self) -> bool {
        self.count() < MOST_FOR_REMINDERS
    }

    pub fn merge(&mut self, other: &Self) {
        self.orders.merge(&other.orders);
        self.terms.merge(&other.terms);
        self.old.merge(&other.old);
    }

    /// Those that tune the work. `None` leaves them to the run's manifests.
    pub(crate) fn settings(&self) -> Option<Settings> {
        let Tuning::Saved(settings) = &self.terms.values().max()?.rest else { return None };
        settings.open()
    }

    pub(crate) fn patience(&self) -> Option<Duration> {
        Some(self.terms.values().max()?.patience)
    }

    pub(crate) fn demand(&self, lps: u32) -> Option<Demand> {
        Some(Demand { lps, runs_at_once: self.terms.values().max()?.runs_at_once, copies: self.copies()? })
    }

    /// `None` if no command has said.
    pub(crate) fn is_held(&self) -> Option<bool> {
        self.terms.values().map(|it| it.is_held).chain(self.old_hold().map(|_| true)).max()
    }

    /// Whether it is held, or a hold has been ended.
    pub fn has_been_held(&self) -> bool {
        self.terms.values().any(|it| it.has_been_held) || self.old.has_been_held()
    }

    pub(crate) fn has_tuning(&self) -> bool {
        self.terms.values().max().is_some_and(|it| it.rest != Tuning::InManifests)
    }

    pub(crate) fn leave_tuning_to_manifests(&mut self) {
        self.terms.heads.iter_mut().for_each(|(_, terms)| terms.rest = Tuning::InManifests);
    }

    pub(crate) fn copies(&self) -> Option<u32> {
        self.terms.values().map(|it| it.copies).max()
    }

    /// Among the superseded commands, where it overtakes none. Says whether it is news.
    fn file(&mut self, mark: CommandId) -> bool {
        Arc::make_mut(&mut self.orders.superseded).insert(mark)
    }

    fn passed(&self) -> Vec<Heads> {
        let earlier = if let [(_, only)] = &self.orders.heads[..] { &only.passed[..] } else { &[] };
        [self.heads()].iter().chain(earlier).take(MOST_PASSED).copied().collect()
    }

    fn supersede(&mut self, id: CommandId, order: Order) {
        let awaits_hold = self.awaits_hold();
        self.orders.replace(self.old_cancel().map(|(id, _)| id), id, order);
        if awaits_hold {
            self.enter_wish_to_hold(id, true);
        }
    }

    fn set(&mut self, id: CommandId, settings: &Settings) {
        let terms = Terms {
            depth: self.terms.heads.len() + self.terms.superseded.len(),
            copies: settings.copies,
            runs_at_once: settings.most_runs_at_once(),
            patience: settings.patience,
            is_held: settings.held,
            has_been_held: settings.held || self.has_been_held(),
            rest: Tuning::Saved(SavedSettings::of(settings)),
        };
        if !self.terms.has(id) {
            self.terms.replace(self.old_hold(), id, terms);
        }
    }

    fn old_cancel(&self) -> Option<(CommandId, &str)> {
        self.old.cancel().filter(|(id, _)| !self.orders.has(*id))
    }

    fn old_hold(&self) -> Option<CommandId> {
        self.old.hold().filter(|id| !self.terms.has(*id))
    }
}

/// It is filed among the superseded commands, as a reminder is.
fn hold_mark(id: CommandId, is_to_be_held: bool) -> CommandId {
    CommandId::of(&(id, is_to_be_held))
}

fn resumed_mark(under: Date) -> CommandId {
    CommandId::of(&("resumed", under.record()))
}

/// Version 1 of the catalog has a stamp, words and another stamp. These values of the first say what stands for the last.
const VERSION_2: u64 = 1;
const VERSION_3: u64 = 2;

/// What an earlier version wrote keeps its bytes, since digests and swaps go by them.
impl Serialize for Decisions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.old.as_stamped() {
            _ if self.count() > 0 => {
                (VERSION_3, "", (&self.orders, &self.terms, &self.old)).serialize(serializer)
            }
            Some(stamped) if !matches!(stamped.0, VERSION_2 | VERSION_3) => stamped.serialize(serializer),
            _ => (VERSION_2, "", &self.old).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Decisions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Decisions;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a run's commands")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Decisions, A::Error> {
        let only = |old| Decisions { old, ..Decisions::default() };
        let decisions = match (fields.next_element()?, fields.next_element()?) {
            (Some(VERSION_3), _) => {
                fields.next_element()?.map(|(orders, terms, old)| Decisions { orders, terms, old })
            }
            (Some(VERSION_2), _) => fields.next_element()?.map(only),
            (Some(stamp), Some(words)) => {
                fields.next_element()?.map(|lifted| only(OldCancels::from_stamped((stamp, words, lifted))))
            }
            _ => None,
        };
        decisions.ok_or_else(|| A::Error::custom("a run's commands are cut short"))
    }
}
