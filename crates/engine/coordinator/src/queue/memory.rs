//! Reserves the memory of runs that share a machine. A run that has a machine to itself may ask for more than is there.

use std::collections::{BTreeMap, BTreeSet};

use tidewarp_checkpoint::{Address, RunId, Settings};

use super::{Class, Means, Pool, Wish};

/// What a run's workers may take on each of its machines.
#[derive(Clone, Copy)]
pub struct Claim {
    /// `None` is one for each core.
    workers: Option<u32>,
    bytes_each: u64,
    /// Its class, if it takes an allotment. Those of one class lie apart.
    class: Option<Class>,
}

#[derive(Default)]
pub struct Reservations {
    /// With no machines while the run may yet be given any.
    claims: BTreeMap<RunId, (Claim, Vec<Address>)>,
    /// Runs whose workers the system kept killing beside others', though the sums fitted. They share no machine again.
    pub solitary: BTreeSet<RunId>,
}

impl Reservations {
    pub fn claim(&self, run: RunId, demand: Wish, settings: &Settings, machines: usize) -> Claim {
        let workers = settings.workers.map(|all| all.div_ceil(machines.max(1) as u32));
        let bytes_each = if self.solitary.contains(&run) { u64::MAX } else { settings.memory };
        Claim { workers, bytes_each, class: demand.runs_at_once.is_none().then(|| demand.class()) }
    }

    pub fn reserve(&mut self, run: RunId, claim: Claim, machines: Vec<Address>) {
        self.claims.insert(run, (claim, machines));
    }

    /// Gives the machines that it had.
    pub fn release(&mut self, run: RunId) -> Vec<Address> {
        self.claims.remove(&run).map_or(Vec::new(), |(_, machines)| machines)
    }

    pub fn machines_of(&self, run: RunId) -> &[Address] {
        self.claims.get(&run).map_or(&[], |(_, machines)| machines)
    }

    pub fn has_one_worker(&self, run: RunId) -> bool {
        self.claims.get(&run).is_some_and(|(claim, machines)| claim.workers == Some(1) && machines.len() == 1)
    }

    /// The machines on which the run would be alone, or would fit beside the others.
    pub fn with_room<'a>(&self, run: RunId, claim: Claim, pool: &'a Pool) -> BTreeSet<&'a Address> {
        let has_room = |&(machine, &Means { cores, memory_bytes: bytes, .. }): &(&Address, &Means)| {
            let size = |it: Claim| it.bytes_each.saturating_mul(it.workers.unwrap_or(cores).max(1).into());
            let others = self.claims.iter().filter(|&(&other, _)| other != run).map(|(_, it)| it);
            let may_meet = |other: &Claim| other.class.is_none() || other.class != claim.class;
            let here =
                others.filter(|(other, its)| its.contains(machine) || (its.is_empty() && may_meet(other)));
            let taken = here.map(|&(claim, _)| size(claim)).reduce(u64::saturating_add);
            taken.is_none_or(|taken| taken.saturating_add(size(claim)) <= bytes.min(u64::MAX - 1))
        };
        pool.0.iter().filter(has_room).map(|(machine, _)| machine).collect()
    }

    /// The other runs that have workers on this machine.
    pub fn others_on(&self, machine: &Address, run: RunId) -> impl Iterator<Item = RunId> {
        let on_it =
            self.claims.iter().filter(move |&(&other, (_, its))| other != run && its.contains(machine));
        on_it.map(|(&other, _)| other)
    }
}
