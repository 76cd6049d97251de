//! Gives the places of machines that have turned slow to spares. No wall moves, and no other machine's tiles.

use super::Situation;
use super::layout::Grid;

/// A spare's capacity is only what it once had, so it must promise this much more.
const LEAST_ADVANTAGE: f64 = 1.25;

/// `None` if no spare would do better.
pub fn bring_in(grid: &Grid, situation: &Situation, zones: &[usize]) -> Option<Grid> {
    let capacity = |machine: usize| situation.capacities[machine];
    let mut spares = Vec::from_iter((0..zones.len()).filter(|it| !grid.machines.contains(it)));
    spares.sort_by(|&one, &other| capacity(other).total_cmp(&capacity(one)));
    let mut machines = grid.machines.clone();
    let mut slowest_first = Vec::from_iter(&mut machines);
    slowest_first.sort_by(|one, other| capacity(**one).total_cmp(&capacity(**other)));
    for machine in slowest_first {
        let better = spares.partition_point(|&spare| capacity(spare) > LEAST_ADVANTAGE * capacity(*machine));
        let Some(chosen) = (0..better).min_by_key(|&at| zones[spares[at]] != zones[*machine]) else { break };
        *machine = spares.remove(chosen);
    }
    (machines != grid.machines).then(|| Grid { machines, ..grid.clone() })
}
