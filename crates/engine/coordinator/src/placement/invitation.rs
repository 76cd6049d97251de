//! Chooses a run's machines before it has an epoch, so that only those are enrolled.
//!
//! To enrol every machine, and have each probe all the others, takes 20,000 messages on a hundred, however small the run. To an
//! epoch, a machine that was not invited is as one that is down, so no promise rests on this choice. If the few are not enough, all are asked.

use std::collections::BTreeSet;

use tidewarp_checkpoint::{Address, Demand, Group, RunId, Settings};
use tidewarp_model::hash::mix;

use super::{Needs, Role, SPARE_COPIES, roles};
use crate::context::JobContext;
use crate::groups::Keepers;
use crate::queue::Pool;

#[derive(Clone, Default)]
pub struct Invitation {
    pub machines: BTreeSet<Address>,
    /// Those that are to have the workers. A run that is only to be queued has none.
    pub working: Vec<Address>,
    /// The group of the first of those, which is to keep the copies if they are too few for that, and the partners of any that lie too near each other.
    pub group: Vec<Address>,
    /// How many others could have worked.
    pub passed_over: usize,
}

/// Whether a run on so many machines leaves most of the cluster alone.
pub fn is_on_few(working: u32, copies: u32, context: &JobContext) -> bool {
    2 * ((working as usize).saturating_add(copies as usize + SPARE_COPIES)) <= context.roster.size()
}

/// `None` if too few machines are fit.
pub fn invite(
    (run, demand, settings): (RunId, Demand, &Settings),
    wanted: usize,
    needs: Needs,
    context: &JobContext,
) -> Option<Invitation> {
    let roster = context.roster;
    let keepers = Keepers::of(roster, needs.copies)?;
    let roles = roles(&keepers.able, Needs { most_working: wanted.max(needs.copies), ..needs }, context);
    let able = Vec::from_iter(keepers.able.iter().copied().filter(|&it| roles.get(it) == Some(&Role::Works)));
    let holders = roster.holdings(run).filter(|(.., held)| held.is_some_and(|it| !it.manifests.is_empty()));
    let holders = BTreeSet::from_iter(holders.map(|(machine, ..)| machine));
    let crew = &context.outlook.crew;
    let own = if crew.is_empty() { holders.clone() } else { crew.iter().collect() };
    let is_chosen = context.queue.choose_among(
        (run, demand, settings),
        &own,
        &able,
        wanted,
        &Pool::spaced(roster, needs.copies),
    );
    let loading = able.iter().position(|it| roster.is_loading(it, run)).filter(|_| wanted == 1);
    let chosen = Vec::from_iter((0..able.len()).filter(|&at| loading.map_or(is_chosen[at], |it| it == at)));
    let first = chosen.first().copied().or((mix(run.0) as usize).checked_rem(able.len()))?;
    let alone = [able[first].clone()];
    let working = Vec::from_iter(chosen.iter().map(|&at| able[at].clone()));
    // Only a machine that has a role can be a member.
    let keepers = Keepers::among(
        Vec::from_iter(keepers.able.iter().copied().filter(|&it| roles.contains_key(it))),
        needs.copies,
        roster,
    );
    let mut group = keepers.regroup(&Group::from_iter(alone.clone()), &alone, &roster.groups).to_vec();
    group.extend(keepers.partners(&Vec::from_iter(&working), &roster.groups));

    let mut machines = BTreeSet::from_iter(working.iter().chain(&group).chain(holders).cloned());
    let mut spares = able[first..].iter().chain(&able[..first]);
    let is_able = |it: &&Address| roles.get(*it) == Some(&Role::Works);
    while machines.iter().filter(is_able).count() < wanted.max(needs.copies) + SPARE_COPIES {
        machines.insert(Address::clone(spares.next()?));
    }
    let passed_over = able.iter().filter(|it| !machines.contains(**it)).count();
    Some(Invitation { machines, working, group, passed_over })
}
