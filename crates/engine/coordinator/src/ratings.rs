//! What an epoch is told of its machines, and what it tells them in turn. Each agent keeps its own rating and reports it,
//! so the cluster remembers them whichever agent coordinates. None of it can change a result.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewarp_balance::{Host, Speed};
use tidewarp_checkpoint::{Address, EpochId};
use tidewarp_messages::{Ailment, Measurement, Rating, ToAgent, Tree};
use tidewarp_telemetry::share_within_cores;

use super::context::JobContext;
use super::roster::Roster;

const INTERVAL: Duration = Duration::from_secs(2);
/// A shorter epoch shows nothing of its machines.
const LEAST_EPOCH: Duration = Duration::from_secs(1);
/// At most one machine in this many sits out, so that a mistake costs little.
const MACHINES_FOR_A_DRAG: usize = 20;
/// A disk drags if a write takes this long, and this many times as long as on the median machine.
const SLOW_WRITE: Duration = Duration::from_millis(250);
const WRITE_FOR_USUAL: u32 = 5;
/// It is spared the output from this on, since a mistake then costs nothing.
const SLUGGISH_WRITE: Duration = Duration::from_millis(40);
/// A link drags if its long delays hold this share of the critical path, besides this many times its machine's own share.
const DELAY_SHARE: f64 = 0.1;
const DELAY_FOR_SHARE: f64 = 3.0;

#[derive(Default)]
pub struct Ratings {
    /// Both are by rank.
    machines: Vec<Address>,
    pub hosts: Vec<Host>,
    /// See [`Tree::heads`]. By default no machine has siblings.
    pub heads: Arc<[u32]>,
    /// Whether a machine needs the rows of earlier runs for each tile that it is given.
    pub must_fetch_inputs: bool,
    began: Duration,
    told_at: Duration,
}

impl Ratings {
    pub fn new(now: Duration, machines: Vec<Address>, workers: &[u32], roster: &Roster) -> Self {
        let zones = BTreeSet::from_iter(machines.iter().map(|it| roster.zone_of(it)));
        let host = |(machine, &workers): (&Address, &u32)| {
            let (cores, speed) =
                roster.heartbeat(machine).map_or((0, Speed::default()), |it| (it.cores, it.fitness.speed));
            let core_set = roster.heartbeat(machine).and_then(|it| it.core_set);
            Host { workers, cores, speed, core_set, zone: zones.range(..roster.zone_of(machine)).count() }
        };
        let hosts = machines.iter().zip(workers).map(host).collect();
        Self { machines, hosts, heads: Arc::default(), must_fetch_inputs: false, began: now, told_at: now }
    }

    /// Takes those of the machines that have workers. Agents that share a machine get the same.
    pub fn note(&mut self, mut speeds: impl Iterator<Item = Speed>) {
        let sizes = Vec::from_iter(Host::by_machine(&self.hosts).map(<[_]>::len));
        let mut rest = &mut self.hosts[..];
        for agents in sizes.into_iter().filter_map(|size| rest.split_off_mut(..size)) {
            if agents.iter().any(|it| it.workers > 0)
                && let Some(speed) = speeds.next()
            {
                agents.iter_mut().for_each(|it| it.speed = speed);
            }
        }
    }

    /// See [`tidewarp_messages::Work::workers_beside`].
    pub fn workers_beside(&self) -> Vec<u32> {
        let beside = Host::by_machine(&self.hosts).flat_map(|agents| {
            let all: u32 = agents.iter().map(|it| it.workers).sum();
            agents.iter().map(move |it| all - it.workers)
        });
        beside.collect()
    }

    /// Workers that queue for cores have each counted that time as busy, though their machine could work no harder.
    /// There is a measurement from every worker, in order.
    pub fn share_busy_time(&self, mut measurements: &mut [Measurement]) {
        for Host { workers, .. } in Host::machines(&self.hosts) {
            let own = measurements.split_off_mut(..workers as usize).unwrap_or_default();
            if let Some(cores) = own.first().map(|it| it.load.host.cores).filter(|&cores| cores < workers) {
                let share = share_within_cores(own.iter().map(|it| &it.spans), cores);
                own.iter_mut()
                    .for_each(|it| it.load.host.busy_ns = (it.load.host.busy_ns as f64 * share) as u64);
            }
        }
    }

    /// That of each one's core, over the mean.
    pub fn speeds_of_workers(&self) -> impl Iterator<Item = f32> {
        let known = || self.hosts.iter().map(|host| host.speed).filter(|it| it.is_known());
        let mean = known().map(|it| it.of_a_core).sum::<f32>() / known().count() as f32;
        self.hosts.iter().flat_map(move |Host { speed, workers, .. }| {
            std::iter::repeat_n(
                if speed.is_known() { speed.of_a_core / mean } else { 1.0 },
                *workers as usize,
            )
        })
    }

    pub fn tell_if_due(&mut self, epoch: EpochId, is_last: bool, context: &mut JobContext) {
        let due = if is_last { self.began + LEAST_EPOCH } else { self.told_at + INTERVAL };
        if context.now < due {
            return;
        }
        self.told_at = context.now;
        let drags = drags(&self.machines, context.roster, |it| context.telemetry.share_of_delays(it));
        let mut told = BTreeSet::new();
        for computer in self.heads.chunk_by(PartialEq::eq).filter(|it| it.len() > 1) {
            let (head, speed) = (computer[0] as usize, self.hosts[computer[0] as usize].speed);
            let ranks = head..head + computer.len();
            if speed.is_known() && !self.machines[ranks.clone()].iter().any(|it| drags.contains(&it)) {
                context.outbox.tell(
                    &self.machines[head],
                    epoch,
                    ToAgent::ComputerRated(Rating { speed, drags: false }),
                );
                told.extend(ranks);
            }
        }
        for (_, (machine, host)) in
            self.machines.iter().zip(&self.hosts).enumerate().filter(|(rank, _)| !told.contains(rank))
        {
            let rating = Rating { speed: host.speed, drags: drags.contains(&machine) };
            if rating.drags || host.workers > 0 && host.speed.is_known() {
                context.outbox.tell(machine, epoch, ToAgent::Rated(rating));
            }
        }
    }
}

/// The machines that hold the run back by their disks or their links, which fewer tiles would not mend.
fn drags<'a>(machines: &'a [Address], roster: &Roster, delays: impl Fn(&Address) -> f64) -> Vec<&'a Address> {
    let has_slow_disk = slow_disks(machines, roster, SLOW_WRITE);
    let slow_link = DELAY_SHARE + DELAY_FOR_SHARE / machines.len() as f64;
    let out = roster.alive().iter().filter(|(_, it)| it.ailment == Some(Ailment::Drags)).count();
    let drags = Vec::from_iter(machines.iter().filter(|it| has_slow_disk(it) || delays(it) > slow_link));
    if (out + drags.len()) * MACHINES_FOR_A_DRAG <= out + machines.len() { drags } else { Vec::new() }
}

/// Puts last the ranks whose parts would go to a slow disk, so that they make none.
pub fn spare_slow_disks(ranks: &mut [usize], tree: &Tree, roster: &Roster) {
    let has_slow_disk = slow_disks(&tree.members, roster, SLUGGISH_WRITE);
    ranks.sort_by_cached_key(|&rank| tree.copyset(rank).any(&has_slow_disk));
}

fn slow_disks(machines: &[Address], roster: &Roster, least: Duration) -> impl Fn(&Address) -> bool {
    let write_time = |it: &Address| roster.heartbeat(it).map_or(Duration::ZERO, |it| it.fitness.write_time);
    let mut times = Vec::from_iter(machines.iter().map(write_time));
    times.sort_unstable();
    let usual = times.get(times.len() / 2).copied().unwrap_or_default();
    move |machine| write_time(machine) > least.max(usual.saturating_mul(WRITE_FOR_USUAL))
}

#[cfg(test)]
mod tests {
    use tidewarp_fixtures::{config, heartbeat};

    use super::*;

    fn cluster(write_ms: &[u64]) -> (Vec<Address>, Roster) {
        let machines = Vec::from_iter((0..write_ms.len()).map(|it| Address::from(it.to_string())));
        let mut roster = Roster::new(Duration::ZERO, &config(), None);
        for (machine, &ms) in machines.iter().zip(write_ms) {
            let mut heartbeat = heartbeat();
            heartbeat.fitness.write_time = Duration::from_millis(ms);
            roster.hear(Duration::ZERO, machine, heartbeat, None);
        }
        (machines, roster)
    }

    /// The first machine's link holds this share of the path.
    fn found(write_ms: &[u64], delays: f64) -> Vec<String> {
        let (machines, roster) = cluster(write_ms);
        let drags = drags(&machines, &roster, |it| if *it == machines[0] { delays } else { 0.0 });
        drags.iter().map(ToString::to_string).collect()
    }

    #[test]
    fn a_slow_disk_and_its_partner_are_the_last_to_make_parts() {
        let ((machines, roster), mut ranks) = (cluster(&[5, 5, 90, 5, 30, 5]), [3, 4, 2, 1, 0, 5]);
        let tree = Tree::new(machines.into(), (0..6).map(|rank| vec![rank, rank ^ 1]).collect());
        spare_slow_disks(&mut ranks, &tree, &roster);
        assert_eq!(ranks, [4, 1, 0, 5, 3, 2]);
    }

    #[test]
    fn only_a_few_machines_that_are_far_worse_than_the_rest_drag() {
        let disks = |usual: usize, ms, slow| [vec![ms; usual], vec![400; slow]].concat();
        assert_eq!(found(&disks(39, 20, 1), 0.4), ["0", "39"]);
        assert_eq!(found(&disks(39, 20, 1), 0.1), ["39"]);
        for write_ms in [disks(39, 100, 1), disks(30, 20, 10), disks(5, 20, 1)] {
            assert!(found(&write_ms, 0.0).is_empty());
        }
    }
}
