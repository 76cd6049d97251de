//! Agents that share a computer work as one machine, wherever they stand in the list of hosts.
//!
//! Their workers are numbered in a row, and are dealt tiles together. Their head has the one relay, and speaks for them to
//! other computers in rounds and checkpoints. Each still has its own disk, and sends its own heartbeats, so it alone answers
//! for its own death or pause.

use std::collections::BTreeMap;

use tidewarp_checkpoint::{Address, StatePiece};
use tidewarp_messages::validation::MOST_WORKERS_ON_A_MACHINE;
use tidewarp_messages::{CoreSet, Tree};

use crate::roster::Roster;

/// The positions in a list of machines, by computer. Each computer stands where its first agent did.
pub struct Computers(Vec<Vec<usize>>);

impl Computers {
    /// Only machines with workers have siblings. A cluster that lies wholly on one computer is a rehearsal for a real
    /// one, so its agents use the network as they would there.
    pub fn of<'a>(machines: impl Iterator<Item = &'a Address>, workers: &[u32], roster: &Roster) -> Self {
        let mut sets = roster.core_sets();
        let is_rehearsal = sets.next().is_none_or(|first| sets.all(|it| it == first));
        let (mut places, mut computers) = (BTreeMap::new(), Vec::<Vec<usize>>::new());
        for (at, machine) in machines.enumerate() {
            let set = core_set(machine, roster).filter(|_| !is_rehearsal && workers.get(at) > Some(&0));
            let next = computers.len();
            let place =
                set.map_or(next, |it| *places.entry((it.id, roster.zone_of(machine))).or_insert(next));
            computers.resize(next.max(place + 1), Vec::new());
            computers[place].push(at);
        }
        Self(computers)
    }

    /// Gives like computers equally many workers, however many of their agents are left out. Their cores are all still there,
    /// and a machine has few neighbours only if all have the same number. Unless a run asks for its workers, an agent takes
    /// more than it offers only in place of a sibling, so like computers have equally many agents, up or not.
    pub fn even_out(&self, machines: &[&Address], workers: &mut [u32], asked: Option<u32>, roster: &Roster) {
        let working = Vec::from_iter(self.0.iter().filter(|agents| workers[agents[0]] > 0));
        let mut agents = BTreeMap::<u64, u32>::new();
        roster.core_sets().filter(|_| asked.is_none()).for_each(|id| *agents.entry(id).or_default() += 1);
        let size = |&at: &usize| {
            let heartbeat = roster.heartbeat(machines[at])?;
            Some((heartbeat.cores, heartbeat.core_set.map(|it| (it.count, agents.get(&it.id)))))
        };
        let sizes = Vec::from_iter(working.iter().copied().flatten().map(size));
        if sizes.len() == working.len() || sizes.iter().any(|it| *it != sizes[0]) {
            return;
        }
        let (count, planned) = (working.len() as u32, workers.iter().sum::<u32>());
        let all = planned.next_multiple_of(count).min(asked.unwrap_or(u32::MAX).max(planned));
        let share = |all: u32, among: usize, place: usize| {
            all / among as u32 + u32::from(place < all as usize % among)
        };
        let shares =
            working.iter().enumerate().map(|(place, agents)| (agents, share(all, working.len(), place)));
        if shares.clone().all(|(agents, it)| (agents.len() as u32..=MOST_WORKERS_ON_A_MACHINE).contains(&it))
        {
            for (agents, all) in shares {
                agents
                    .iter()
                    .enumerate()
                    .for_each(|(place, &at)| workers[at] = share(all, agents.len(), place));
            }
        }
    }

    /// The same members with the same copysets, by computer, and the rank that each had before.
    ///
    /// In a large run only the first agents make parts, so the head is the one with the emptiest disk, and not the one that coordinates.
    pub fn arrange(mut self, tree: &Tree, coordinator: &Address, roster: &Roster) -> (Tree, Vec<usize>) {
        let mut heads = Vec::new();
        for agents in &mut self.0 {
            agents.sort_by_key(|&it| (tree.members[it] == *coordinator, roster.fullness(&tree.members[it])));
            heads.resize(heads.len() + agents.len(), heads.len() as u32);
        }
        let (order, mut ranks) = (self.0.concat(), vec![0; heads.len()]);
        order.iter().zip(0..).for_each(|(&old, new)| ranks[old] = new);
        let copyset = |&old: &usize| tree.copysets[old].iter().map(|&it| ranks[it as usize]).collect();
        let members = order.iter().map(|&old| tree.members[old].clone()).collect();
        (Tree::by_computer(members, order.iter().map(copyset).collect(), heads.into()), order)
    }
}

fn core_set(machine: &Address, roster: &Roster) -> Option<CoreSet> {
    roster.heartbeat(machine)?.core_set
}

/// A checkpoint's states, as if each tile had been with the agent that is to have it on the same computer. So when an agent
/// is lost or comes back, its siblings take or give up its workers' places, and no tile changes its machine.
pub fn pass_among_siblings(states: &[StatePiece], tree: &Tree, workers: &[u32]) -> Vec<StatePiece> {
    if tree.computers().count() == tree.members.len() {
        return states.to_vec();
    }
    let head_of = |state: &StatePiece| {
        tree.rank(&state.machine).filter(|&it| workers[it] > 0).map(|it| tree.heads[it] as usize)
    };
    let (mut by_head, mut passed) = (BTreeMap::<usize, Vec<&StatePiece>>::new(), Vec::new());
    for (head, state) in states.iter().filter_map(|it| Some((head_of(it)?, it))) {
        by_head.entry(head).or_default().push(state);
    }
    let places = |head: usize| workers[tree.computer_of(head)].iter().sum::<u32>() as usize;
    let taken = |states: &[&StatePiece]| states.iter().map(|it| it.tiles_by_worker.len()).sum::<usize>();
    // Siblings' states follow each other, which is all that shows where a lost agent was.
    for (at, lost) in states.iter().enumerate().filter(|(_, it)| head_of(it).is_none()) {
        let beside = [states[..at].iter().rev().find_map(head_of), states[at..].iter().find_map(head_of)];
        match beside.into_iter().flatten().find(|it| taken(&by_head[it]) + taken(&[lost]) <= places(*it)) {
            Some(head) => by_head.entry(head).or_default().push(lost),
            None => passed.push(lost.clone()),
        }
    }
    for (head, saved) in by_head {
        if taken(&saved) != places(head) {
            passed.extend(saved.into_iter().cloned());
            continue;
        }
        let room = |it: &StatePiece| tree.rank(&it.machine).map_or(0, |rank| workers[rank] as usize);
        let mut left_over = saved.iter().flat_map(|it| it.tiles_by_worker.iter().skip(room(it)));
        for rank in tree.computer_of(head) {
            let machine = tree.members[rank].clone();
            let own = saved.iter().filter(|it| it.machine == machine).flat_map(|it| &it.tiles_by_worker);
            let tiles_by_worker = own.chain(&mut left_over).take(workers[rank] as usize).cloned().collect();
            passed.push(StatePiece { piece: saved[0].piece.clone(), machine, tiles_by_worker });
        }
    }
    passed
}
