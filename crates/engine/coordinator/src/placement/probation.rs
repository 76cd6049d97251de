//! Which of the healthy machines are worth their risk to a run. The rest are on probation, and get no work.
//!
//! A machine adds its cores, and each of its lapses stops all the others. So a run's goodput is its cores, times the
//! share of the time that none of its machines wastes. A pause that the others can work through stops only its own
//! machine, and the run then goes at the pace of the one that pauses most. `journal/churn.md` has the evidence.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use tidewarp_checkpoint::Address;

use crate::context::JobContext;

/// However bad things are, more cores are better than fewer.
const LEAST_USEFUL_SHARE: f64 = 0.05;
/// A veteran has been up for this share of the time that any machine has.
const VETERAN: f64 = 0.9;
/// To leave out machines that are no worse than the rest gains something once failures waste half of the time, but only if
/// fewer machines then fail less often. From this share, that gain is more than the loss if they do not.
const WASTE_OF_A_STORM: f64 = 2.0 / 3.0;
/// Nor is a storm calmed by leaving out fewer than one machine in this many.
const MACHINES_FOR_A_NEWCOMER: usize = 6;
/// A few lapses cannot tell apart two risks that differ by less than this factor.
const LIKE_RISKS: f64 = 2.0;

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
    /// The shares of the time for which all the machines are stopped, and only one.
    risk: f64,
    delay: f64,
}

impl Worth {
    fn with(self, other: Self) -> Self {
        Self {
            cores: self.cores + other.cores,
            risk: self.risk + other.risk,
            delay: self.delay.max(other.delay),
        }
    }

    fn waste(self) -> f64 {
        self.risk + self.delay
    }

    fn useful_cores(self) -> f64 {
        self.cores * (1.0 - self.waste())
    }

    fn goodput(self) -> f64 {
        self.useful_cores().max(self.cores * LEAST_USEFUL_SHARE)
    }

    fn gains_by(self, other: Self) -> bool {
        other.waste() == 0.0 || self.with(other).useful_cores() >= self.useful_cores()
    }
}

/// `used` is how many the run works on. It keeps the least of that, and all the crew's veterans, which nothing sets apart from each other.
pub fn choose(machines: &[&Address], used: RangeInclusive<usize>, context: &JobContext) -> Choice {
    let &JobContext { now, roster, ref outlook, .. } = context;
    let (failure, reach) = (outlook.cost_of_failure(now), outlook.headroom.slack.reach);
    let risks = roster
        .detector
        .lapses
        .risks(now, machines, |pause| pause.map_or(failure, |it| it.saturating_sub(reach)));
    let delays = roster.detector.lapses.risks(now, machines, |pause| pause.unwrap_or_default().min(reach));
    let cores = |machine| roster.heartbeat(machine).map_or(1, |it| it.cores.max(1)).into();
    let uptime = |machine| roster.detector.lapses.uptime(now, machine);
    let longest_uptime = machines.iter().copied().map(uptime).max().unwrap_or_default();
    // A run on part of the cluster keeps its size, so machines that have been up as long as its own count with those.
    let is_on_a_part = *used.end() < roster.known().count();
    let is_veteran = |machine| {
        (is_on_a_part || outlook.crew.contains(machine)) && uptime(machine) >= longest_uptime.mul_f64(VETERAN)
    };
    let worths = machines
        .iter()
        .zip(risks)
        .zip(delays)
        .map(|((&it, risk), delay)| (it, Worth { cores: cores(it), risk, delay }));
    let mut best_first = Vec::from_iter(worths);
    best_first.sort_by(|&(one, its), &(other, others)| {
        (is_veteran(other).cmp(&is_veteran(one)))
            .then((its.waste() / its.cores).total_cmp(&(others.waste() / others.cores)))
            .then(outlook.crew.contains(other).cmp(&outlook.crew.contains(one)))
    });
    let is_storm = roster.detector.lapses.lasting_rate(now) * failure.as_secs_f64() > WASTE_OF_A_STORM;
    let newcomers = machines.iter().filter(|it| !is_veteran(it)).count();
    let may_shrink = is_storm && MACHINES_FOR_A_NEWCOMER * newcomers >= machines.len();
    let veterans = best_first.iter().filter(|(it, _)| is_veteran(it) && !may_shrink);
    let usual_waste = LIKE_RISKS * veterans.map(|(_, it)| it.waste()).fold(0.0, f64::max);
    // Machines that pause may be worth having together, though none is by itself.
    let totals = best_first.iter().take(*used.end()).scan(Worth::default(), |total, &(_, worth)| {
        *total = total.with(worth);
        Some(total.useful_cores())
    });
    let best_number = totals.zip(1..).max_by(|one, other| one.0.total_cmp(&other.0)).map_or(0, |it| it.1);
    let (mut crew, mut chosen, mut on_probation) = (Worth::default(), Worth::default(), BTreeSet::new());
    for (place, (machine, worth)) in best_first.into_iter().enumerate() {
        if outlook.crew.contains(machine) {
            crew = crew.with(worth);
        }
        let is_usual = is_veteran(machine) || worth.waste() <= usual_waste;
        if place < best_number.max(*used.start()) || is_usual || chosen.gains_by(worth) {
            chosen = if place < *used.end() { chosen.with(worth) } else { chosen };
        } else {
            on_probation.insert(machine.clone());
        }
    }
    let is_crew_clear = crew.risk == 0.0 && !on_probation.is_empty();
    Choice { on_probation, is_crew_clear, gain: 1.0 - crew.goodput() / chosen.goodput() }
}
