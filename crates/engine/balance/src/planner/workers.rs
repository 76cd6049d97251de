//! Sharing a machine's load between its workers. They talk through shared memory, so any may take any tile.

use super::draft::Draft;
use super::draft::Holder::{Machine, Worker};
use super::transfer::Transfer;

/// Relieves the workers that would hold up both their own machine and the run. Where workers share cores, each
/// can do more than its equal part, so this finds little to do.
pub fn even_out(draft: &mut Draft, tolerance: f64) {
    let overall = draft.demand.iter().sum::<f64>() / draft.capacity.machines.iter().sum::<f64>();
    for (machine, workers) in draft.topology.machines.iter().enumerate() {
        let ideal = overall.max(draft.demand_on(Machine(machine)) / draft.capacity.machines[machine]);
        let (goal, limit) = (ideal * (1.0 + tolerance / 3.0), ideal * (1.0 + tolerance));
        let quickest_first = |draft: &Draft| {
            let mut order: Vec<_> = workers.clone().map(Worker).collect();
            order.sort_by(|&one, &other| draft.time(one).total_cmp(&draft.time(other)));
            order
        };
        let mut overloaded = quickest_first(draft);
        overloaded.retain(|&worker| draft.time(worker) > limit);
        for from in overloaded.into_iter().rev() {
            for to in quickest_first(draft) {
                let wanted = draft.room(to, goal).min(-draft.room(from, goal));
                if wanted <= 0.0 {
                    break;
                }
                let most =
                    draft.room(to, limit).min(wanted + draft.room(from, limit) - draft.room(from, goal));
                Transfer { from, to, wanted, most }.make_or_overshoot(draft, limit / goal, |_, _| true);
            }
        }
    }
}

/// Gives a tile to each worker that has none, from the fullest on its machine, or failing that anywhere.
pub fn employ_the_idle(draft: &mut Draft) {
    let everyone = 0..draft.topology.workers();
    for idle in everyone.clone() {
        if !draft.holdings[idle].is_empty() {
            continue;
        }
        let count = |worker: &usize| draft.holdings[*worker].len();
        let circles = [draft.workers(Machine(draft.topology.machine_of[idle])), everyone.clone()];
        let fullest = circles
            .into_iter()
            .find_map(|workers| workers.max_by_key(count).filter(|worker| count(worker) > 1));
        let Some(giver) = fullest else { return };
        draft.give(draft.holdings[giver][0], idle);
    }
}
