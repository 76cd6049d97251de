//! Which of the healthy machines are worth their risk to a run. The rest are on probation, and get no work.
//!
//! A machine adds its cores, and each of its lapses stops all the others. So a run's goodput is its cores, times the
//! share of the time that none of its machines wastes. `journal/churn.md` has the evidence.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use tidewarp_checkpoint::Address;

use super::context::JobContext;

/// However bad things are, more cores are better than fewer.
const LEAST_USEFUL_SHARE: f64 = 0.05;
/// A veteran has been up for this share of the time that any machine has.
const VETERAN: f64 = 0.9;

pub struct Choice {
    pub on_probation: BTreeSet<Address>,
    /// The share of the time that the others would save, against the run's present crew.
    pub gain: f64,
    /// Whether all the risk that there is lies with machines that the crew is without.
    pub is_crew_clear: bool,
}

#[derive(Clone, Copy, Default)]
struct Worth {
    cores: f64,
    risk: f64,
}

impl Worth {
    fn with(self, other: Self) -> Self {
        Self { cores: self.cores + other.cores, risk: self.risk + other.risk }
    }

    fn goodput(self) -> f64 {
        self.cores * (1.0 - self.risk).max(LEAST_USEFUL_SHARE)
    }

    fn gains_by(self, other: Self) -> bool {
        other.risk * (self.cores + other.cores) <= other.cores * (1.0 - self.risk).max(0.0)
    }
}

/// `used` is how many the run works on. It keeps the least of that, and all the crew's veterans, which nothing sets apart from each other.
pub fn choose(machines: &[&Address], used: RangeInclusive<usize>, context: &JobContext) -> Choice {
    let &JobContext { now, roster, ref outlook, .. } = context;
    let risks = roster.lapses.risks(now, outlook.cost_of_failure(now), machines);
    let cores = |machine| roster.heartbeat(machine).map_or(1, |it| it.cores.max(1)).into();
    let uptime = |machine| roster.lapses.uptime(now, machine);
    let longest_uptime = machines.iter().copied().map(uptime).max().unwrap_or_default();
    let is_veteran =
        |machine| outlook.crew.contains(machine) && uptime(machine) >= longest_uptime.mul_f64(VETERAN);
    let worths = machines.iter().zip(risks).map(|(&it, risk)| (it, Worth { cores: cores(it), risk }));
    let mut best_first = Vec::from_iter(worths);
    best_first.sort_by(|&(one, its), &(other, others)| {
        (is_veteran(other).cmp(&is_veteran(one)))
            .then((its.risk / its.cores).total_cmp(&(others.risk / others.cores)))
            .then(outlook.crew.contains(other).cmp(&outlook.crew.contains(one)))
    });
    let (mut crew, mut chosen, mut on_probation) = (Worth::default(), Worth::default(), BTreeSet::new());
    for (place, (machine, worth)) in best_first.into_iter().enumerate() {
        if outlook.crew.contains(machine) {
            crew = crew.with(worth);
        }
        if place < *used.start() || is_veteran(machine) || chosen.gains_by(worth) {
            chosen = if place < *used.end() { chosen.with(worth) } else { chosen };
        } else {
            on_probation.insert(machine.clone());
        }
    }
    let is_crew_clear = crew.risk == 0.0 && !on_probation.is_empty();
    Choice { on_probation, is_crew_clear, gain: 1.0 - crew.goodput() / chosen.goodput() }
}
