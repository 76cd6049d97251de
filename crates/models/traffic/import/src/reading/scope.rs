//! Which vehicles and hours a column or a label stands for, and so which others it may add up.

use std::collections::BTreeSet;

use super::{Claim, Entry, Meaning, Name, Role, Statement};
use crate::demand::Period;
use crate::problem::Result;

const MINUTE_MS: u32 = 60_000;
const DAY_MS: u32 = 86_400_000;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Hours {
    #[default]
    All,
    Span(Period),
    /// A moment, or a period that nothing defines.
    Other,
}

#[derive(Clone, Default)]
pub struct Scope {
    /// `None` if it names no vehicles, as `trips` and `07:00-08:00` do not.
    pub vehicles: Option<Name>,
    pub hours: Hours,
    /// Tells `am` from `pm` where neither has a span.
    pub period: Option<String>,
    /// Of two that stand for the same trips, the lower is read.
    pub rank: usize,
}

/// A day holds its night, on whichever side of midnight that lies.
fn holds(whole: Period, part: Period) -> bool {
    let fits = |start: u32| whole.start <= start && start + part.length <= whole.start + whole.length;
    fits(part.start)
        || fits(part.start + DAY_MS)
        || (whole.length == DAY_MS && part.start.max(whole.start) < DAY_MS)
}

/// Parts that end in the minute before the next begins fill it too.
fn is_filled(whole: Period, parts: impl Iterator<Item = Hours>) -> bool {
    let spans = parts.filter_map(|hours| if let Hours::Span(part) = hours { Some(part) } else { None });
    // A day's night may lie on either side of it.
    let shifts = [0, DAY_MS, 2 * DAY_MS];
    let spans = BTreeSet::from_iter(spans.flat_map(|it| shifts.map(|shift| (it.start + shift, it.length))));
    let join = |end: u32, (start, length): (u32, u32)| {
        if start <= end + MINUTE_MS { end.max(start + length) } else { end }
    };
    let start = whole.start + DAY_MS;
    spans.into_iter().fold(start, join) + MINUTE_MS >= start + whole.length
}

impl Scope {
    pub fn of_vehicles(name: Name) -> Self {
        Self { vehicles: Some(name), ..Self::default() }
    }

    fn meaning(&self) -> Option<Meaning> {
        self.vehicles.as_ref()?.likely_meaning()
    }

    pub fn is_called_a_total(&self) -> bool {
        self.vehicles.as_ref().is_none_or(Name::is_a_total)
    }

    fn has_the_hours_of(&self, part: &Self) -> bool {
        match (self.hours, part.hours) {
            (Hours::All, _) => true,
            (Hours::Span(whole), Hours::Span(part)) => holds(whole, part),
            _ => self.period.is_some() && self.period == part.period,
        }
    }

    /// Beside `cars`, `am` is some of them, and `total` is not.
    fn has_the_vehicles_of(&self, part: &Self) -> bool {
        match (&self.vehicles, &part.vehicles) {
            (None, _) => true,
            (Some(whole), Some(part)) => whole.includes(part),
            (Some(whole), None) => !part.has_the_hours_of(self) && whole.includes(&Name::default()),
        }
    }

    /// Whether the two have the same vehicles and some of the same hours, though neither holds the other.
    fn straddles(&self, other: &Self) -> bool {
        let (Hours::Span(one), Hours::Span(two)) = (self.hours, other.hours) else { return false };
        one.start < two.start + two.length
            && two.start < one.start + one.length
            && !(holds(one, two) || holds(two, one))
            && self.has_the_vehicles_of(other)
            && other.has_the_vehicles_of(self)
    }

    pub fn includes(&self, part: &Self) -> bool {
        self.has_the_hours_of(part) && self.has_the_vehicles_of(part)
    }
}

/// What each of these entries says of the others, by the statement or else by its scope.
pub fn claims(entries: &[Entry], scopes: &[Scope], statement: &Statement) -> Result<Vec<Claim>> {
    let names = Vec::from_iter(entries.iter().map(|entry| entry.name.clone()));
    let claim = |(whole, entry): (usize, &Entry)| match entry.role.vehicles() {
        Some(stated) if entry.is_stated && !stated.total_of.is_empty() => {
            let parts = stated.total_of.iter().map(|part| statement.find(part, &names));
            let parts: Vec<usize> = parts.collect::<Result<_>>()?;
            if parts.contains(&whole) {
                return Err(statement.error(
                    format!("`{}` is stated as the total of itself", entry.name),
                    "name only its parts",
                ));
            }
            Ok(Claim::Total(vec![parts]))
        }
        Some(_) if !entry.is_stated => Ok(claim_by_scope(whole, entries, scopes)),
        _ => Ok(Claim::Settled),
    };
    entries.iter().enumerate().map(claim).collect()
}

fn claim_by_scope(whole: usize, entries: &[Entry], scopes: &[Scope]) -> Claim {
    let own = &scopes[whole];
    if own.hours == Hours::Other && own.period.is_none() {
        return Claim::Settled;
    }
    let counts = |at: usize| matches!(entries[at].role, Role::Vehicles(_) | Role::NotDriven);
    let within = (0..entries.len()).filter(|&at| at != whole && counts(at) && own.includes(&scopes[at]));
    let is_a_rival = |&at: &usize| {
        let is_a_part =
            entries[at].is_stated && entries[at].role.vehicles().is_none_or(|it| it.total_of.is_empty());
        !is_a_part && scopes[at].is_called_a_total() && scopes[at].includes(own)
    };
    let (rivals, parts): (Vec<_>, Vec<_>) = within.partition(is_a_rival);
    // Such as `car` and `car_count`, or two columns under one heading.
    let is_a_namesake = |&at: &usize| scopes[at].includes(own) && entries[at].role.vehicles().is_some();
    let (namesakes, parts): (Vec<_>, Vec<_>) =
        parts.into_iter().partition(|at| !own.is_called_a_total() && is_a_namesake(at));
    if let Some(&first) = namesakes.iter().find(|&&at| at < whole || entries[at].is_stated) {
        return Claim::Total(vec![vec![first]]);
    }
    // Beside `car_am`, `car` is for the whole day.
    let is_longer = |&at: &usize| !scopes[at].has_the_hours_of(own) && scopes[at].has_the_vehicles_of(own);
    let is_a_total = own.is_called_a_total() || parts.iter().any(is_longer);
    if let Some(&rival) =
        rivals.iter().find(|&&at| parts.is_empty() && (scopes[at].rank, at) < (own.rank, whole))
    {
        return if own.hours == Hours::All {
            Claim::Total(vec![vec![rival]])
        } else {
            Claim::Overlaps(vec![rival])
        };
    }

    // A sum may leave out those who do not drive, or taxis and vans.
    let [is_driven, is_no_taxi]: [&dyn Fn(&usize) -> bool; 2] =
        [&|&at| entries[at].role != Role::NotDriven, &|&at| scopes[at].meaning() != Some(Meaning::SomeCars)];
    let mut choices =
        Vec::from_iter([[false, false], [true, false], [false, true], [true, true]].map(|[one, other]| {
            Vec::from_iter(
                parts.iter().copied().filter(|at| (!one || is_driven(at)) && (!other || is_no_taxi(at))),
            )
        }));
    // Cars are never just vans and taxis, and are just car pools only if they are called a total.
    let is_beside = |&at: &usize| match scopes[at].meaning() {
        Some(Meaning::SomeCars) => true,
        Some(Meaning::Pools(_)) => !is_a_total,
        _ => false,
    };
    choices.retain(|parts| {
        !(parts.is_empty() || own.meaning() == Some(Meaning::Cars) && parts.iter().all(is_beside))
    });
    choices.dedup();
    let overlapped =
        (0..entries.len()).filter(|&at| entries[at].role.vehicles().is_some() && own.straddles(&scopes[at]));
    let overlapped = Vec::from_iter(overlapped);
    match own.meaning() {
        _ if choices.is_empty() && !overlapped.is_empty() => Claim::Overlaps(overlapped),
        _ if let Hours::Span(span) = own.hours
            && !parts.is_empty()
            && parts.iter().all(is_longer) =>
        {
            Claim::Spanning { choices, is_filled: is_filled(span, parts.iter().map(|&at| scopes[at].hours)) }
        }
        _ if is_a_total => Claim::Total(choices),
        Some(_) => Claim::Perhaps(choices),
        None if entries[whole].name.is_empty() => Claim::Suspect,
        None => Claim::Unknown,
    }
}
