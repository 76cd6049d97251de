//! The cluster's groups: which machines keep copies together. Disks that are lost together cost data only if they are a group.
//!
//! They are not saved anywhere, but read off what the disks hold, so no coming or going of a machine reshuffles the others.
//! Each machine's heaviest few are *established*. New pieces go to those where they can, and repairs empty the rest, which are *strays*.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewarp_checkpoint::{Address, Group};
use tidewarp_messages::copysets::{self, Site, Spread};

use crate::roster::Roster;
use crate::spacing::Spacing;

/// At most one member in this many keeps a copy more than the rule asks for at present.
const MEMBERS_FOR_AN_EXTRA_COPY: usize = 24;
/// Of each size. With one, the partner of a lost machine could be given no other until a whole group had been moved.
const MOST_ON_A_MACHINE: usize = 3;

#[derive(Clone, Default)]
pub struct Groups {
    /// Heaviest first.
    established: BTreeMap<Address, Vec<Group>>,
    pub strays: BTreeSet<Group>,
}

/// The machines that can keep a run's copies, in the order of the list of hosts.
pub struct Keepers<'a> {
    pub able: Vec<&'a Address>,
    pub copies: usize,
    wanted: Spread,
    pub spacing: Spacing,
    /// Those of the able, in order.
    places: Vec<usize>,
    /// Those that are given pieces only if no other will do, since the repair would go at their pace.
    pub slow: BTreeSet<&'a Address>,
    roster: &'a Roster,
    candidates: OnceCell<Vec<Candidate<'a>>>,
}

/// What is known of an able machine. Each new group weighs them all, and an epoch may need hundreds of new groups.
struct Candidate<'a> {
    machine: &'a Address,
    place: usize,
    site: Site<'a>,
    is_unfit: bool,
    fullness: u64,
}

impl FromIterator<Group> for Groups {
    /// Takes the heaviest first.
    fn from_iter<I: IntoIterator<Item = Group>>(all: I) -> Self {
        let mut groups = Self::default();
        all.into_iter().for_each(|group| groups.add(&group));
        groups
    }
}

impl Groups {
    pub fn add(&mut self, group: &Group) {
        if group.iter().any(|machine| self.of(machine, group.len()).any(|it| it == group)) {
            // It is established already.
        } else if group.iter().any(|machine| self.is_full(machine, group.len())) {
            self.strays.insert(group.clone());
        } else {
            group.iter().for_each(|it| self.established.entry(it.clone()).or_default().push(group.clone()));
        }
    }

    fn of(&self, machine: &Address, size: usize) -> impl Iterator<Item = &Group> + use<'_> {
        self.established.get(machine).into_iter().flatten().filter(move |it| it.len() == size)
    }

    fn is_full(&self, machine: &Address, size: usize) -> bool {
        self.of(machine, size).count() >= MOST_ON_A_MACHINE
    }

    /// The ranks that keep each member's pieces, its own first. Groups that do not overlap are taken first, so that the disks share the work.
    pub fn among(&self, members: &[Address], copies: usize, roster: &Roster) -> Arc<[Vec<u32>]> {
        let sites = Vec::from_iter(members.iter().map(|it| roster.site_of(it)));
        let ranks = BTreeMap::from_iter(members.iter().zip(0..));
        let keepers = Keepers::among(members.iter().collect(), copies, roster);
        let named = |ranks: &[u32]| Vec::from_iter(ranks.iter().map(|&rank| &members[rank as usize]));
        let mut chosen = BTreeMap::<u32, Vec<u32>>::new();
        for may_overlap in [false, true] {
            for (member, rank) in members.iter().zip(0..) {
                let present =
                    |group: &Group| group.iter().map(|it| ranks.get(it).copied()).collect::<Option<Vec<_>>>();
                let is_free = |group: &[u32]| {
                    group.iter().all(|it| !chosen.contains_key(it) || (may_overlap && *it != rank))
                };
                let found = self
                    .of(member, copies)
                    .filter_map(present)
                    .find(|it| is_free(it) && keepers.suffice(named(it)));
                found.iter().flatten().for_each(|&it| {
                    _ = chosen.entry(it).or_insert_with(|| found.clone().unwrap_or_default())
                });
            }
        }
        let everyone = Vec::from_iter(0..members.len() as u32);
        let rest = Vec::from_iter(everyone.iter().copied().filter(|it| !chosen.contains_key(it)));
        let line = if keepers.are_enough(named(&rest)) { rest } else { everyone };
        let new = copysets::choose(&Vec::from_iter(line.iter().map(|&it| sites[it as usize])), copies);
        let (spacing, mut groups) = (&keepers.spacing, None);
        for (&rank, places) in line.iter().zip(&*new) {
            chosen.entry(rank).or_insert_with(|| {
                let group = Vec::from_iter(places.iter().map(|&place| line[place as usize]));
                if spacing.can_complete(&[], &spacing.places_of(named(&group)), spacing.lasting) {
                    return group;
                }
                let (member, groups) = (&members[rank as usize], groups.get_or_insert_with(|| self.clone()));
                let group = keepers.grow(member, &[member], groups);
                groups.add(&group);
                group.iter().map(|it| ranks[it]).collect()
            });
        }
        // If only a few lack the distance of the whole list, they are given it now, so that no host's return need restart the run.
        let whole = spacing.once_all_are_back();
        let lacking = chosen.values().filter(|it| !whole.are_apart(named(it))).count();
        let spacing = if MEMBERS_FOR_AN_EXTRA_COPY * lacking <= members.len() { &whole } else { spacing };
        // A member whose far partners are all sick keeps a copy beside those of some group that is far enough.
        let far = Vec::from_iter(chosen.values().filter(|it| spacing.are_apart(named(it))).cloned());
        let near = chosen.iter_mut().filter(|(_, it)| !spacing.are_apart(named(it)));
        for ((&rank, group), far) in near.zip(far.iter().cycle()) {
            *group = BTreeSet::from_iter(far.iter().copied().chain([rank])).into_iter().collect();
        }
        chosen.iter_mut().for_each(|(rank, group)| group.sort_by_key(|it| it != rank));
        chosen.into_values().collect()
    }
}

impl<'a> Keepers<'a> {
    /// `None` if they are too few.
    pub fn of(roster: &'a Roster, copies: usize) -> Option<Self> {
        let able = roster.alive().into_iter().filter(|(_, it)| it.can_keep_copies());
        let able = Vec::from_iter(able.map(|(machine, _)| machine));
        (able.len() >= copies).then(|| Self::among(able, copies, roster))
    }

    /// For an epoch, which has only these.
    pub fn among(able: Vec<&'a Address>, copies: usize, roster: &'a Roster) -> Self {
        let wanted = Spread::of(copies, able.iter().map(|it| roster.site_of(it)));
        let spacing = Spacing::of(roster, copies);
        let places = spacing.places_of(able.iter().copied());
        Self {
            able,
            copies,
            wanted,
            spacing,
            places,
            slow: roster.slow_disks(),
            roster,
            candidates: OnceCell::new(),
        }
    }

    /// As far as their number, their zones and their computers go.
    pub fn are_enough<'b>(&self, machines: impl IntoIterator<Item = &'b Address>) -> bool {
        self.spread(machines) >= self.wanted
    }

    /// Whether they lie far enough apart in the list as well.
    fn suffice<'b>(&self, machines: impl IntoIterator<Item = &'b Address> + Clone) -> bool {
        self.are_enough(machines.clone()) && self.spacing.are_apart(machines)
    }

    pub fn spread<'b>(&self, machines: impl IntoIterator<Item = &'b Address>) -> Spread {
        Spread::of(self.copies, machines.into_iter().map(|it| self.roster.site_of(it)))
    }

    pub fn is_fit(&self, machine: &Address) -> bool {
        self.roster.heartbeat(machine).is_some_and(|it| it.is_fit())
    }

    fn can_keep(&self, machine: &Address) -> bool {
        self.places.binary_search(&self.spacing.place(machine)).is_ok()
    }

    /// The further machines that these need, if each is to keep its copies far enough from itself.
    pub fn partners(&self, machines: &[&Address], groups: &Groups) -> Vec<Address> {
        let (mut places, mut partners) = (self.spacing.places_of(machines.iter().copied()), Vec::new());
        let is_served = |machine, places: &[usize]| {
            self.spacing.can_complete(&[self.spacing.place(machine)], places, self.spacing.least)
        };
        let first = self.able.iter().copied().min_by_key(|it| self.spacing.place(it));
        for (at, machine) in
            machines.iter().copied().chain(first.filter(|_| !machines.is_empty())).enumerate()
        {
            // If none of them has a partner, they need some other group.
            let is_content = match at < machines.len() {
                true => is_served(machine, &places),
                false => self.spacing.can_complete(&[], &places, self.spacing.least),
            };
            if is_content || !is_served(machine, &self.places) {
                continue;
            }
            let alone = [machine.clone()];
            let group = self.regroup(&alone.clone().into(), &alone, groups);
            for partner in group.iter().filter(|_| self.spacing.are_apart(&*group)) {
                if let Err(at) = places.binary_search(&self.spacing.place(partner)) {
                    places.insert(at, self.spacing.place(partner));
                    partners.push(partner.clone());
                }
            }
        }
        partners
    }

    /// Whether a group's pieces could lie further apart in the list, and should.
    pub fn is_too_near(&self, group: &Group, groups: &Groups) -> bool {
        !self.spacing.are_apart(&**group)
            && self.spacing.gap(&*self.regroup(group, group, groups)) > self.spacing.gap(&**group)
    }

    /// Where a group's pieces belong, given the machines that have them all. That may be where they are.
    ///
    /// Zones and computers come before distance, so a group may have to stay too near. It moves only to a wider gap, and so not for ever.
    pub fn regroup(&self, group: &Group, holders: &[Address], groups: &Groups) -> Group {
        let mut staying = Vec::from_iter(holders.iter().filter(|it| self.can_keep(it)));
        let is_sound = |it: &Group| it.iter().all(|it| self.can_keep(it)) && self.are_enough(it.iter());
        let may_stay = staying.len() == group.len()
            && group.len() == self.copies
            && is_sound(group)
            && !groups.strays.contains(group);
        if may_stay && self.spacing.are_apart(&**group) {
            return group.clone();
        }
        if staying.is_empty() {
            staying.extend(self.able.iter().copied().min_by_key(|it| self.load(it, groups)));
        }
        let overlap = |group: &Group| group.iter().filter(|it| staying.contains(it)).count();
        let is_quick =
            |group: &Group| group.iter().all(|it| staying.contains(&it) || !self.slow.contains(it));
        let is_crowded = staying.iter().any(|it| groups.is_full(it, self.copies));
        // It must need no more new copies than another group would.
        let known = |gap: usize| {
            let places = self.spacing.places_of(staying.iter().copied());
            let most = Spacing::most_apart(&places, gap).min(self.copies);
            let all = staying.iter().flat_map(|it| groups.of(it, self.copies));
            let all = all.filter(|&it| is_sound(it) && is_quick(it) && self.spacing.gap(&**it) >= gap);
            all.min_by_key(|it| Reverse(overlap(it))).filter(|it| is_crowded || overlap(it) >= most).cloned()
        };
        known(self.spacing.least).unwrap_or_else(|| {
            let grown = staying.iter().map(|&first| (first, self.grow(first, &staying, groups)));
            let (_, new) = grown
                .max_by_key(|(first, it)| {
                    (self.spacing.gap(&**it), overlap(it), is_quick(it), Reverse(self.load(first, groups)))
                })
                .expect("some machine stays");
            let gap = self.spacing.gap(&*new);
            if may_stay && gap <= self.spacing.gap(&**group) {
                group.clone()
            } else {
                known(gap).unwrap_or(new)
            }
        })
    }

    /// The best group that has this machine. Those that are `staying` have its pieces already.
    fn grow(&self, first: &Address, staying: &[&Address], groups: &Groups) -> Group {
        let (spacing, mut chosen) = (&self.spacing, BTreeSet::from([first]));
        while !self.are_enough(chosen.iter().copied()) {
            let taken = spacing.places_of(chosen.iter().copied());
            let mut rest = Vec::from_iter(self.candidates().iter().filter(|it| !chosen.contains(it.machine)));
            let leaves_room = |it: &Candidate, gap| {
                spacing.can_complete(&[&taken[..], &[it.place]].concat(), &self.places, gap)
            };
            let mut spreads = BTreeMap::new();
            keep_the_best(&mut rest, |it| {
                *spreads
                    .entry(it.site)
                    .or_insert_with(|| self.spread(chosen.iter().copied().chain([it.machine])))
            });
            keep_the_best(&mut rest, |it| {
                let nearest =
                    taken.iter().map(|other| other.abs_diff(it.place)).fold(spacing.least, usize::min);
                (leaves_room(it, spacing.least), nearest, staying.contains(&it.machine))
            });
            keep_the_best(&mut rest, |it| {
                let (is_slow, in_groups) =
                    (self.slow.contains(it.machine), groups.of(it.machine, self.copies).count());
                (
                    Reverse((it.is_unfit, is_slow, in_groups >= MOST_ON_A_MACHINE)),
                    leaves_room(it, spacing.lasting),
                    Reverse((in_groups, it.fullness)),
                    taken.iter().map(|&other| spacing.distance_round(other, it.place)).min(),
                )
            });
            chosen.insert(rest.last().expect("all together are enough").machine);
        }
        chosen.into_iter().cloned().collect()
    }

    fn candidates(&self) -> &[Candidate<'a>] {
        let candidate = |&machine: &&'a Address| Candidate {
            machine,
            place: self.spacing.place(machine),
            site: self.roster.site_of(machine),
            is_unfit: !self.is_fit(machine),
            fullness: self.roster.fullness(machine),
        };
        self.candidates.get_or_init(|| self.able.iter().map(candidate).collect())
    }

    fn load(&self, machine: &Address, groups: &Groups) -> (bool, bool, usize, u64) {
        let in_groups = groups.of(machine, self.copies).count();
        (!self.is_fit(machine), self.slow.contains(machine), in_groups, self.roster.fullness(machine))
    }
}

fn keep_the_best<T, Merit: Ord>(all: &mut Vec<&T>, mut merit: impl FnMut(&T) -> Merit) {
    let merits = Vec::from_iter(all.iter().map(|it| merit(it)));
    let (best, mut merits) = (merits.iter().max(), merits.iter());
    all.retain(|_| merits.next() == best);
}

#[cfg(test)]
mod tests;
