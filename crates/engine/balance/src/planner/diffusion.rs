//! Sharing load between machines over the links that they already have.
//!
//! The flows are found by successive shortest paths: the slowest machine's excess goes to the nearest machine with
//! room, and each machine on the way passes on as much as it takes. So one plan carries load any number of hops.

use std::collections::{BTreeSet, VecDeque};

use super::draft::Draft;
use super::draft::Holder::Machine;
use super::links::Links;
use super::transfer::Transfer;

/// A machine gets new links only if it is still overloaded by this much after using those that it has.
pub const LINKING_OVERLOAD: f64 = 0.4;
/// A bound on the work of one plan. Whatever is left over waits for the next.
const MOST_PATHS_PER_MACHINE: usize = 20;

/// Relieves the machines that are overloaded by more than the tolerance. One that is then still overloaded by
/// `linking_overload` may give its neighbours new links.
pub fn spread(draft: &mut Draft, links: &mut Links, tolerance: f64, linking_overload: f64) {
    let ideal = draft.ideal_time();
    let times = Times { ideal, goal: ideal * (1.0 + tolerance / 3.0), limit: ideal * (1.0 + tolerance) };
    Diffusion { links, times, may_link: false, blocked: BTreeSet::new() }.relieve(draft, times.limit);

    let dire = times.limit.max(ideal * (1.0 + linking_overload));
    if draft.machine_times().iter().any(|&time| time > dire) {
        Diffusion { links, times, may_link: true, blocked: BTreeSet::new() }.relieve(draft, dire);
        links.note(draft.graph, draft.topology, &draft.owners);
    }
}

/// A machine that passes the limit is brought down to the goal. The gap keeps tiles from being passed back.
#[derive(Clone, Copy)]
struct Times {
    ideal: f64,
    goal: f64,
    limit: f64,
}

struct Diffusion<'a> {
    links: &'a Links,
    times: Times,
    /// Whether the first hop may add links.
    may_link: bool,
    /// The hops that have no more tiles to offer.
    blocked: BTreeSet<[usize; 2]>,
}

impl Diffusion<'_> {
    fn relieve(&mut self, draft: &mut Draft, above: f64) {
        let machines = draft.topology.machines.len();
        let mut sources: Vec<usize> =
            (0..machines).filter(|&machine| draft.time(Machine(machine)) > above).collect();
        for _ in 0..MOST_PATHS_PER_MACHINE * machines {
            let time = |machine: usize| draft.time(Machine(machine));
            let Some(source) =
                sources.iter().copied().max_by(|&one, &other| time(one).total_cmp(&time(other)))
            else {
                return;
            };
            match (time(source) > self.times.goal).then(|| self.path_to_room(draft, source)).flatten() {
                Some(path) => {
                    self.push(draft, &path);
                    // A machine on the way may have been unable to pass on all that it took.
                    let left_with_it = |machine: &&usize| {
                        draft.time(Machine(**machine)) > above && !sources.contains(machine)
                    };
                    sources.extend(path.iter().filter(left_with_it).collect::<Vec<_>>());
                }
                None => sources.retain(|&machine| machine != source),
            }
        }
    }

    /// Of the nearest machines with room, it leads to the one with the most.
    fn path_to_room(&self, draft: &Draft, source: usize) -> Option<Vec<usize>> {
        let room = |machine: usize| draft.room(Machine(machine), self.times.ideal);
        let mut came_from = vec![None; draft.topology.machines.len()];
        let mut front = VecDeque::from([source]);
        while !front.is_empty() {
            for _ in 0..front.len() {
                let from = front.pop_front()?;
                for &to in self.links.of(from) {
                    if to != source && came_from[to].is_none() && !self.blocked.contains(&[from, to]) {
                        came_from[to] = Some(from);
                        front.push_back(to);
                    }
                }
            }
            let roomiest = front.iter().copied().max_by(|&one, &other| room(one).total_cmp(&room(other)));
            if let Some(sink) = roomiest.filter(|&sink| room(sink) > 0.0) {
                let mut path: Vec<usize> =
                    std::iter::successors(Some(sink), |&machine| came_from[machine]).collect();
                path.reverse();
                return Some(path);
            }
        }
        None
    }

    fn push(&mut self, draft: &mut Draft, path: &[usize]) {
        let Times { goal, limit, .. } = self.times;
        let (source, sink) = (Machine(path[0]), Machine(path[path.len() - 1]));
        let mut wanted = draft.room(sink, goal).min(-draft.room(source, goal));
        // Tiles do not divide, so the sink may go past the goal.
        let mut most =
            (wanted + draft.room(source, limit) - draft.room(source, goal)).min(draft.room(sink, limit));
        for (hop, pair) in path.windows(2).enumerate() {
            let (from, to) = (pair[0], pair[1]);
            let is_allowed = |draft: &Draft, tile| {
                let touches = || draft.graph.beside(tile).any(|other| draft.machine(other) == to);
                self.links.allow(draft, tile, to) || (self.may_link && hop == 0 && touches())
            };
            let transfer = Transfer { from: Machine(from), to: Machine(to), wanted, most };
            let moved = transfer.make_or_overshoot(draft, limit / goal, is_allowed);
            if moved < wanted / 2.0 {
                self.blocked.insert([from, to]);
            }
            if moved == 0.0 {
                return;
            }
            (wanted, most) = (moved.min(wanted), most.max(moved));
        }
    }
}
