//! Agents that run on the same cores are one machine, whose capacity they share.
//!
//! Taken apart, whichever had the most work would get the least of a core for it, and would seem slow.

use serde::{Deserialize, Serialize};

use crate::Host;

/// The cores that an agent may run on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoreSet {
    /// Agents have the same if they have the same cores of one computer, and are in the same container or in none.
    pub id: u64,
    pub count: u32,
}

impl Host {
    /// Splits a run's agents into those of each machine. A machine's workers are numbered in a row, so only agents
    /// that follow each other can be one.
    pub fn by_machine(agents: &[Self]) -> impl Iterator<Item = &[Self]> {
        agents.chunk_by(|one, next| {
            one.core_set.is_some() && (one.core_set, one.zone) == (next.core_set, next.zone)
        })
    }

    pub fn machines(agents: &[Self]) -> Vec<Self> {
        Self::by_machine(agents).map(Self::together).collect()
    }

    fn together(agents: &[Self]) -> Self {
        let [first, _, ..] = agents else { return agents[0] };
        let cores = agents.iter().map(|it| it.cores).fold(0, u32::saturating_add);
        let speeds = agents.iter().map(|it| it.speed).filter(|it| it.is_known());
        Self {
            workers: agents.iter().map(|it| it.workers).sum(),
            cores: first.core_set.map_or(cores, |set| set.count.min(cores)),
            speed: speeds.max_by(|one, other| one.seconds.total_cmp(&other.seconds)).unwrap_or_default(),
            ..*first
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_agents_that_are_known_to_share_cores_are_one_machine() {
        let agent =
            |id: Option<u64>| Host { core_set: id.map(|id| CoreSet { id, count: 2 }), ..Host::with(1) };
        let mut agents = [Some(1), Some(1), Some(1), Some(2), None, None, Some(3), Some(3)].map(agent);
        agents[7].zone = 1;
        let machines = Vec::from_iter(Host::machines(&agents).iter().map(|it| (it.workers, it.cores)));
        assert_eq!(machines, [(3, 2), (1, 1), (1, 1), (1, 1), (1, 1), (1, 1)]);
    }
}
