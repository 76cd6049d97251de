//! How far apart in the list of hosts a piece's copies lie, where no zones say which machines may fail together.
//!
//! Two copies lie at least half the list apart, and three at least a third from each other. The distance is counted in places of the
//! whole list, but only the hosts that can keep copies count towards its length. So every such machine has partners that are
//! far enough, and no pair becomes too near because some other machine has failed or joined.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewarp_checkpoint::Address;

use crate::roster::Roster;

/// Each machine's position: the hosts in their order, and then the others by name.
pub type Places = Arc<BTreeMap<Address, usize>>;

/// By default it asks for nothing.
#[derive(Clone, Default)]
pub struct Spacing {
    places: Places,
    copies: usize,
    /// Between any two of a piece's copies. Any machines are 1 apart.
    pub least: usize,
    /// What that will be once every host is back.
    pub lasting: usize,
}

impl Spacing {
    pub fn of(roster: &Roster, copies: usize) -> Self {
        let can_keep = |it: &&Address| roster.heartbeat(it).is_some_and(|it| it.can_keep_copies());
        let (hosts, has_zones) = (roster.hosts(), roster.has_zones());
        let gap = |hosts: usize| if has_zones || copies < 2 { 1 } else { (hosts / copies).max(1) };
        let (least, lasting) = (gap(hosts.iter().filter(can_keep).count()), gap(hosts.len()));
        Self { places: roster.places.clone(), copies, least, lasting }
    }

    pub fn once_all_are_back(&self) -> Self {
        Self { least: self.lasting, ..self.clone() }
    }

    /// Whether as many of them as there are copies lie far enough from each other.
    pub fn are_apart<'a>(&self, machines: impl IntoIterator<Item = &'a Address>) -> bool {
        self.least <= 1 || Self::most_apart(&self.places_of(machines), self.least) >= self.copies
    }

    /// Whether the others lie too near for all the copies, and this machine would give one more a place.
    pub fn is_widened_by(&self, machine: &Address, others: &[Address]) -> bool {
        let apart = |more: Option<&Address>| {
            Self::most_apart(&self.places_of(others.iter().chain(more)), self.least).min(self.copies)
        };
        self.least > 1 && apart(Some(machine)) > apart(None)
    }

    /// The distance that so many of them keep, up to the least that is asked for.
    pub fn gap<'a>(&self, machines: impl IntoIterator<Item = &'a Address>) -> usize {
        let places = self.places_of(machines);
        (2..=self.least).rev().find(|&gap| Self::most_apart(&places, gap) >= self.copies).unwrap_or(1)
    }

    /// Whether the chosen places keep this gap, and enough of the choices would too. Those are in order.
    pub fn can_complete(&self, chosen: &[usize], choices: &[usize], gap: usize) -> bool {
        let is_clear = |place: usize, others: &[usize]| others.iter().all(|it| it.abs_diff(place) >= gap);
        let next_from = |from: usize| {
            let rest = &choices[choices.partition_point(|&it| it < from)..];
            rest.iter().copied().find(|&it| is_clear(it, chosen))
        };
        let more = || std::iter::successors(next_from(0), |last| next_from(last + gap));
        let lacking = self.copies.saturating_sub(chosen.len());
        gap <= 1
            || (0..chosen.len()).all(|at| is_clear(chosen[at], &chosen[..at]))
                && (lacking == 0 || more().take(lacking).count() == lacking)
    }

    /// How many of these places, which are in order, can keep this gap.
    pub fn most_apart(places: &[usize], gap: usize) -> usize {
        let next = |last: &usize| places.iter().copied().find(|&it| it >= last + gap);
        std::iter::successors(places.first().copied(), next).count()
    }

    pub fn place(&self, machine: &Address) -> usize {
        self.places.get(machine).copied().unwrap_or(self.places.len())
    }

    /// In order.
    pub fn places_of<'a>(&self, machines: impl IntoIterator<Item = &'a Address>) -> Vec<usize> {
        let mut places = Vec::from_iter(machines.into_iter().map(|it| self.place(it)));
        places.sort_unstable();
        places
    }

    /// The way round the list that is shorter. It is greatest between a host and its opposite, and no two hosts have the same opposite.
    pub fn distance_round(&self, one: usize, other: usize) -> usize {
        one.abs_diff(other).min(self.places.len().abs_diff(one.abs_diff(other)))
    }

    /// An order of the machines in which those follow each other that can keep copies together: 0, 5, 1, 6 and so on, of ten.
    pub fn turn(&self, machine: &Address) -> (usize, usize) {
        let place = self.place(machine);
        if place < self.lasting * self.copies { (place % self.lasting, place) } else { (usize::MAX, place) }
    }
}
