//! Decides which machines a run uses. Nothing else does.
//!
//! [`roles`] sorts the machines by what they are fit for, and the queue chooses among those that can work. [`seat`] then
//! makes members of no more than the run needs, since the loss of any member ends its epoch.

mod cuts;
mod invitation;
mod probation;
mod suspects;
mod triage;

use std::collections::{BTreeMap, BTreeSet};

pub use cuts::Cuts;
pub use invitation::{Invitation, invite, is_on_few};
use probation::Choice;
pub use suspects::{Shunned, Suspects};
use tidewarp_checkpoint::Address;
use tidewarp_messages::Ailment;
use tidewarp_messages::copysets::{Site, Spread};

use super::context::JobContext;
use super::spacing::Spacing;

/// The scenario cannot be computed again, so it and the manifests go to this many machines beyond the copies.
pub const SPARE_COPIES: usize = 3;

/// How far a job can do without sick machines.
#[derive(Clone, Copy)]
pub struct Needs {
    pub least_members: usize,
    /// The most machines that it can have workers on, as far as that is known.
    pub most_working: usize,
    pub copies: usize,
    /// Whether to wait for their inventories, because they may hold what no other machine does.
    pub their_pieces: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// It may be given workers.
    Works,
    /// It is too sick for that, but the copies need its zone, or its place in the list.
    Keeps,
    /// It is sick or draining, or its disk takes no writes. It still hands over what it holds.
    Lends,
}

/// A machine's part in an epoch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Seat {
    Member,
    /// It is sent the scenario and the manifests, but nobody waits for it or misses it.
    Witness,
    None,
}

/// A machine that can keep copies.
pub struct Applicant<'a> {
    pub site: Site<'a>,
    pub has_workers: bool,
    /// See [`Invitation::group`].
    pub is_of_the_group: bool,
    /// How many of the run's files it has already.
    pub files: usize,
    /// See [`crate::roster::Roster::fullness`].
    pub fullness: u64,
}

impl JobContext<'_> {
    /// The positions of the sick among these machines that a run which needs `least` of them is better off without.
    pub fn unwanted<'a>(&self, machines: impl Iterator<Item = &'a Address>, least: usize) -> Vec<usize> {
        let (ailments, shunned): (Vec<_>, Vec<_>) =
            machines.map(|it| (self.ailment_of(it), self.shunned.get(it).map(|it| it.last_failure))).unzip();
        triage::to_leave_out(&ailments, &shunned, least)
    }

    /// See [`crate::roster::Roster::adds_a_zone`].
    pub fn adds_a_zone(&self, machine: &Address, others: &[Address], copies: usize) -> bool {
        !self.shunned.get(machine).is_some_and(|it| it.cannot_keep)
            && self.roster.adds_a_zone(machine, others, copies)
    }

    /// Whether the copies need a machine that is not to work: for its zone, or if it is sick, for its place in the list.
    pub fn is_needed_to_keep(&self, machine: &Address, working: &[Address], copies: usize) -> bool {
        let is_far = || {
            self.roster.heartbeat(machine).is_some_and(|it| it.can_keep_copies())
                && !self.shunned.get(machine).is_some_and(|it| it.cannot_keep)
                && Spacing::of(self.roster, copies).is_widened_by(machine, working)
        };
        self.adds_a_zone(machine, working, copies) || self.ailment_of(machine).is_some() && is_far()
    }

    /// Says which machines need not probe all the others, which takes 20,000 packets on a hundred. They were working
    /// together until one was lost. If that is a mistake, the next epoch probes in full.
    pub fn proven_links(&self) -> impl Fn(&Address) -> bool + use<> {
        let crew = self.outlook.crew.clone();
        let is_plain_loss = self.roster.detector.failures == 1
            && crew.iter().filter(|it| self.roster.heartbeat(it).is_none()).count() == 1;
        move |machine| is_plain_loss && crew.contains(machine)
    }

    pub fn ailment_of(&self, machine: &Address) -> Option<Ailment> {
        self.roster.ailment_of(machine).or(self.shunned.contains_key(machine).then_some(Ailment::Suspect))
    }
}

/// Takes the machines whose disks take writes. Those that it leaves out can only lend.
pub fn roles(usable: &[&Address], needs: Needs, context: &JobContext) -> BTreeMap<Address, Role> {
    let usable = Vec::from_iter(usable.iter().copied().filter(|it| !context.roster.is_draining(it)));
    let sick = context.unwanted(usable.iter().copied(), needs.least_members);
    let able = Vec::from_iter((0..usable.len()).filter(|at| !sick.contains(at)).map(|at| usable[at]));
    let on_probation = weigh(&able, needs, context).map_or(BTreeSet::new(), |it| it.on_probation);
    let working = Vec::from_iter(able.into_iter().filter(|&it| !on_probation.contains(it)).cloned());
    let mut roles = BTreeMap::from_iter(working.iter().map(|machine| (machine.clone(), Role::Works)));
    for machine in usable {
        if !roles.contains_key(machine) && context.is_needed_to_keep(machine, &working, needs.copies) {
            roles.insert(machine.clone(), Role::Keeps);
        }
    }
    roles
}

/// `None` for a run that has lacked something, or that makes do with sick machines, and so takes any that it can get.
pub fn weigh(able: &[&Address], needs: Needs, context: &JobContext) -> Option<Choice> {
    let is_in_need = needs.their_pieces
        || needs.least_members > needs.copies
        || able.iter().any(|it| context.ailment_of(it).is_some());
    (!is_in_need).then(|| probation::choose(able, needs.copies..=needs.most_working, context))
}

/// An epoch with no workers has nothing to lose by a failure, and is over at once, so it has members in place of witnesses.
pub fn seat(applicants: &[Applicant], copies: usize) -> Vec<Seat> {
    let mut line = Vec::from_iter(0..applicants.len());
    line.sort_by_key(|&at| {
        let Applicant { has_workers, is_of_the_group, files, fullness, .. } = applicants[at];
        (!has_workers, !is_of_the_group, std::cmp::Reverse(files), fullness)
    });
    let mut members = applicants.iter().filter(|it| it.has_workers).count();
    let reserve = if members == 0 { Seat::Member } else { Seat::Witness };
    let spread = |places: &[usize], more: Option<usize>| {
        Spread::of(copies, places.iter().copied().chain(more).map(|at| applicants[at].site))
    };
    let wanted = spread(&line, None);
    while spread(&line[..members], None) < wanted {
        let widest = (members..line.len()).rev().max_by_key(|&it| spread(&line[..members], Some(line[it])));
        line[members..=widest.expect("all together have that spread")].rotate_right(1);
        members += 1;
    }
    let mut seats = vec![Seat::None; line.len()];
    for (place, at) in line.into_iter().enumerate() {
        // One that has files must learn when they have been replaced.
        if place < copies + SPARE_COPIES || place < members || applicants[at].files > 0 {
            seats[at] = if place < members.max(copies) { Seat::Member } else { reserve };
        }
    }
    seats
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each machine is its zone's letter, which is a capital if it has workers. A star follows one that has files.
    fn seats(machines: &str) -> String {
        let names = machines.to_lowercase();
        let applicants = machines.split(' ').zip(names.split(' ')).map(|(it, name)| Applicant {
            site: Site { zone: Some(&name[..1]), chassis: 0 },
            has_workers: it != name,
            is_of_the_group: false,
            files: it.len() - 1,
            fullness: 0,
        });
        seat(&Vec::from_iter(applicants), 2).iter().map(|it| format!("{it:?}").remove(0)).collect()
    }

    #[test]
    fn only_the_machines_that_work_or_that_the_copies_need_are_members() {
        assert_eq!(seats("a a a A A a a"), "WWWMMNN");
        assert_eq!(seats("a a a a A a a*"), "WWWNMNM");
        assert_eq!(seats("A A a a a a b"), "MMWWNNM");
        assert_eq!(seats("A A A A A a a*"), "MMMMMNW");
        assert_eq!(seats("a a a a a a a*"), "MMMMNNM");
    }
}
