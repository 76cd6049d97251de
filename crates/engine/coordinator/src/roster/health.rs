//! Puts a name to each machine's condition, from the facts in the heartbeats.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewarp_checkpoint::{Absent, Address};
use tidewarp_messages::AgentHeartbeat;
use tidewarp_telemetry::Health;

use super::Roster;

/// A disk is slow if it takes this long over a read or a write, and so many times as long as the median disk.
const LEAST_SLOW_TIME: Duration = Duration::from_millis(250);
const TIMES_THE_MEDIAN: u32 = 4;

impl Roster {
    /// With what is wrong.
    pub fn health_of(&self, machine: &Address, slow_disks: &BTreeSet<&Address>) -> (Health, Option<String>) {
        let Some(heartbeat) = self.heartbeat(machine) else {
            return (
                Health::Down,
                self.other_builds.contains_key(machine).then(|| "it runs another build".into()),
            );
        };
        let (health, reason) = match (&heartbeat.disk_fault, self.ailment_of(machine)) {
            _ if heartbeat.is_draining() => (Health::Draining, "it is draining".into()),
            (Some(fault), _) => (Health::Sick, format!("disk: {fault}")),
            (_, Some(ailment)) => (Health::Sick, ailment.to_string()),
            _ if heartbeat.fitness.room.is_some_and(|it| it.is_nearly_full) => {
                (Health::Strained, "its disk is nearly full".into())
            }
            _ if slow_disks.contains(machine) => {
                (Health::Strained, "its disk is far slower than the others".into())
            }
            _ => return (Health::Well, None),
        };
        (health, Some(reason))
    }

    /// The machines that cannot take part, each with the reason if it is alive.
    pub fn absent(&self) -> Absent {
        let describe = |address: &Address| match self.health_of(address, &BTreeSet::new()) {
            (Health::Well | Health::Strained, _) => None,
            (_, Some(why)) => Some(format!("{address} ({why})").into()),
            (_, None) => Some(address.clone()),
        };
        Absent(self.known().filter_map(describe).collect())
    }

    pub fn slow_disks(&self) -> BTreeSet<&Address> {
        let time = |it: &AgentHeartbeat| it.fitness.read_time.max(it.fitness.write_time);
        if self.machines.values().all(|it| time(&it.heartbeat) < LEAST_SLOW_TIME) {
            return BTreeSet::new();
        }
        let mut times = Vec::from_iter(self.alive().into_iter().map(|(machine, it)| (time(it), machine)));
        times.sort_unstable();
        let median = times.get(times.len().saturating_sub(1) / 2).map_or(Duration::ZERO, |it| it.0);
        let least = LEAST_SLOW_TIME.max(median.saturating_mul(TIMES_THE_MEDIAN));
        times.into_iter().filter(|it| it.0 >= least).map(|(_, machine)| machine).collect()
    }
}
