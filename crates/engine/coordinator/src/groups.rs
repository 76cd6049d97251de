//! The cluster's groups: which machines keep copies together. Disks that are lost together cost data only if they are a group.
//!
//! They are not saved anywhere, but read off what the disks hold, so no coming or going of a machine reshuffles the others.
//! Each machine's heaviest few are *established*. New pieces go to those where they can, and repairs empty the rest, which are *strays*.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewarp_checkpoint::{Address, Group};
use tidewarp_messages::copysets::{self, Spread};

use crate::roster::Roster;

/// Of each size. With one, the partner of a lost machine could be given no other until a whole group had been moved.
const MOST_ON_A_MACHINE: usize = 3;

#[derive(Default)]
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
    /// Those that are given pieces only if no other will do, since the repair would go at their pace.
    pub slow: BTreeSet<&'a Address>,
    roster: &'a Roster,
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
        let spread = |ranks: &[u32]| Spread::of(copies, ranks.iter().map(|&rank| sites[rank as usize]));
        let wanted = Spread::of(copies, sites.iter().copied());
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
                    .find(|it| is_free(it) && spread(it) >= wanted);
                found.iter().flatten().for_each(|&it| {
                    _ = chosen.entry(it).or_insert_with(|| found.clone().unwrap_or_default())
                });
            }
        }
        let everyone = Vec::from_iter(0..members.len() as u32);
        let rest = Vec::from_iter(everyone.iter().copied().filter(|it| !chosen.contains_key(it)));
        let line = if spread(&rest) >= wanted { rest } else { everyone };
        let new = copysets::choose(&Vec::from_iter(line.iter().map(|&it| sites[it as usize])), copies);
        for (&rank, places) in line.iter().zip(&*new) {
            chosen.entry(rank).or_insert_with(|| places.iter().map(|&place| line[place as usize]).collect());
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
        let wanted = Spread::of(copies, able.iter().map(|it| roster.site_of(it)));
        (able.len() >= copies).then(|| Self { able, copies, wanted, slow: roster.slow_disks(), roster })
    }

    pub fn are_enough<'b>(&self, machines: impl IntoIterator<Item = &'b Address>) -> bool {
        self.spread(machines) >= self.wanted
    }

    pub fn spread<'b>(&self, machines: impl IntoIterator<Item = &'b Address>) -> Spread {
        Spread::of(self.copies, machines.into_iter().map(|it| self.roster.site_of(it)))
    }

    pub fn is_fit(&self, machine: &Address) -> bool {
        self.roster.heartbeat(machine).is_some_and(|it| it.is_fit())
    }

    /// Where a group's pieces belong, given the machines that have them all. That may be where they are.
    pub fn regroup(&self, group: &Group, holders: &[Address], groups: &Groups) -> Group {
        let can_keep = |it: &Address| self.roster.heartbeat(it).is_some_and(|it| it.can_keep_copies());
        let mut staying = Vec::from_iter(holders.iter().filter(|it| can_keep(it)));
        let is_sound = |it: &Group| it.iter().all(can_keep) && self.are_enough(it.iter());
        if staying.len() == group.len()
            && group.len() == self.copies
            && is_sound(group)
            && !groups.strays.contains(group)
        {
            return group.clone();
        }
        let load = |it: &Address| {
            (
                !self.is_fit(it),
                self.slow.contains(it),
                groups.of(it, self.copies).count(),
                self.roster.fullness(it),
            )
        };
        if staying.is_empty() {
            staying.extend(self.able.iter().copied().min_by_key(|it| load(it)));
        }
        let overlap = |group: &Group| group.iter().filter(|it| staying.contains(it)).count();
        let is_quick =
            |group: &Group| group.iter().all(|it| staying.contains(&it) || !self.slow.contains(it));
        let known = staying
            .iter()
            .flat_map(|it| groups.of(it, self.copies))
            .filter(|it| is_sound(it) && is_quick(it));
        let is_crowded = staying.iter().any(|it| groups.is_full(it, self.copies));
        let best = known.min_by_key(|it| Reverse(overlap(it)));
        if let Some(best) = best.filter(|it| is_crowded || overlap(it) >= staying.len().min(self.copies)) {
            return best.clone();
        }
        // Neighbours in the list of hosts are likely to share a rack.
        let first = self.able.iter().position(|it| *it == staying[0]).unwrap_or(0);
        let distance = |at: usize| at.abs_diff(first).min(self.able.len() - at.abs_diff(first));
        let mut chosen = BTreeSet::new();
        while !self.are_enough(&chosen) {
            let rest = self.able.iter().enumerate().filter(|(_, it)| !chosen.contains(**it));
            let best = rest.max_by_key(|&(at, &it)| {
                (
                    self.spread(chosen.iter().chain([it])),
                    staying.contains(&it),
                    Reverse(load(it)),
                    distance(at),
                )
            });
            chosen.insert(Address::clone(best.expect("all together are enough").1));
        }
        chosen.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewarp_fixtures::{config, heartbeat};
    use tidewarp_messages::{AgentHeartbeat, Draining};
    use tidewarp_model::hash::mix;

    use super::*;

    fn hear(roster: &mut Roster, machine: &Address, can_keep: bool) {
        let draining = (!can_keep).then(Draining::default);
        roster.hear(Duration::ZERO, machine, AgentHeartbeat { draining, ..heartbeat() }, None);
    }

    /// Moves the pieces of every group to where they belong, until none moves.
    fn settle(kept: &mut BTreeMap<Group, u64>, copies: usize, roster: &mut Roster) {
        for _ in 0..10 {
            let mut heaviest =
                Vec::from_iter(kept.iter().filter(|it| !it.0.iter().any(|it| roster.is_draining(it))));
            heaviest.sort_by_key(|it| Reverse(it.1));
            let mut groups = Groups::from_iter(heaviest.into_iter().map(|it| it.0.clone()));
            let (keepers, old) = (Keepers::of(roster, copies).unwrap(), std::mem::take(kept));
            for (group, runs) in &old {
                let new = keepers.regroup(group, group, &groups);
                groups.add(&new);
                *kept.entry(new).or_default() += runs;
            }
            roster.groups = groups;
            if *kept == old {
                return;
            }
        }
        panic!("pieces keep moving");
    }

    #[test]
    fn a_slow_disk_is_given_pieces_only_if_no_other_will_do() {
        let group = |names: [&str; 2]| Group::from_iter(names.map(Address::from));
        let new_holders = |machines: &[&str], read_ms| {
            let mut roster = Roster::new(Duration::ZERO, &config(), None);
            for &machine in machines {
                let mut heartbeat = heartbeat();
                heartbeat.fitness.read_time = Duration::from_millis(if machine == "b" { read_ms } else { 5 });
                roster.hear(Duration::ZERO, &machine.into(), heartbeat, None);
            }
            let groups = Groups::from_iter([group(["a", "b"])]);
            Keepers::of(&roster, 2).unwrap().regroup(&group(["a", "lost"]), &["a".into()], &groups)
        };
        assert_eq!(new_holders(&["a", "b", "c"], 100), group(["a", "b"]));
        assert_eq!(new_holders(&["a", "b", "c"], 1000), group(["a", "c"]));
        assert_eq!(new_holders(&["a", "b"], 1000), group(["a", "b"]));
    }

    #[test]
    fn no_machine_is_in_more_than_three_groups_whichever_run_together_and_whichever_are_lost() {
        let machines = Vec::from_iter((0..60).map(|it| Address::from(format!("m{it}"))));
        for copies in [2, 3] {
            let (mut roster, mut kept) = (Roster::new(Duration::ZERO, &config(), None), BTreeMap::new());
            machines.iter().for_each(|it| hear(&mut roster, it, true));
            for turn in 0..300 {
                let draw = |nth: u64| &machines[(mix(100 * turn + nth) % 60) as usize];
                let members = BTreeSet::from_iter(
                    (0..4 + turn % 40).map(draw).chain(&machines[turn as usize % 57..][..3]),
                );
                let members = Vec::from_iter(members.into_iter().cloned());
                for ranks in &*roster.groups.among(&members, copies, &roster) {
                    let group = BTreeSet::from_iter(ranks.iter().map(|&it| members[it as usize].clone()));
                    *kept.entry(Group::from_iter(group)).or_default() += 1;
                }
                hear(&mut roster, draw(99), false);
                settle(&mut kept, copies, &mut roster);
                assert!(kept.keys().all(|it| it.len() == copies && !it.contains(draw(99))));
                hear(&mut roster, draw(99), true);
                let most =
                    machines.iter().map(|it| kept.keys().filter(|group| group.contains(it)).count()).max();
                assert!(most <= Some(3), "{most:?} groups of {copies} in turn {turn}");
            }
        }
    }
}
