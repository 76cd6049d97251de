//! The times that machines have lately died, restarted or paused, and what that foretells of those that are up.
//!
//! A machine is judged by its uptime: how long it has gone without a lapse. It is taken to share the fate of those
//! that lapsed, until it has been up half as long again as they were. So one rule covers a machine that flaps, rented
//! machines that never last long, and a cluster in which any may fail.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewarp_checkpoint::Address;
use tidewarp_messages::timing::{LONGEST_HARMLESS_LATENESS, MEMBER_SILENCE, ONE_CAUSE, SILENCE_MEMORY};

const MOST_KEPT: usize = 64;
/// A lapse says nothing of a machine that has been up so many times as long as the one that lapsed.
const OUTLIVING: f64 = 1.5;
/// Fewer losses than this may fall close together by chance.
const LOSSES_IN_A_TREND: usize = 6;

#[derive(Default)]
pub struct Lapses {
    /// The oldest first.
    recent: VecDeque<Lapse>,
    /// Since when each machine that is up has had none.
    up: BTreeMap<Address, Duration>,
    /// By how much those of them are overdue that may be in the midst of one. That time is no uptime.
    pub overdue: BTreeMap<Address, Duration>,
}

struct Lapse {
    machine: Address,
    /// The last sign of life before it.
    at: Duration,
    uptime: Duration,
    /// How many machines were then as likely to lapse.
    peers: usize,
    /// `None` unless the same process has been heard from since.
    length: Option<Duration>,
}

impl Lapses {
    pub fn note_arrival(&mut self, now: Duration, machine: &Address) {
        self.up.insert(machine.clone(), now);
    }

    /// It does nothing if the machine is known to be away already.
    pub fn note_lapse(&mut self, heard_at: Duration, machine: &Address) {
        let Some(since) = self.up.remove(machine) else { return };
        let uptime = heard_at.saturating_sub(since);
        let is_peer = |since: &&Duration| heard_at.saturating_sub(**since) <= uptime.mul_f64(OUTLIVING);
        let peers = 1 + self.up.values().filter(|&&since| since <= heard_at).filter(is_peer).count();
        let place = self.recent.partition_point(|other| other.at <= heard_at);
        self.recent
            .insert(place, Lapse { machine: machine.clone(), at: heard_at, uptime, peers, length: None });
        if self.recent.len() > MOST_KEPT {
            self.recent.pop_front();
        }
    }

    pub fn note_return(&mut self, now: Duration, machine: &Address, is_same_process: bool) {
        self.up.insert(machine.clone(), now);
        if is_same_process && let Some(lapse) = self.recent.iter_mut().rfind(|it| it.machine == *machine) {
            lapse.length = Some(now.saturating_sub(lapse.at));
        }
    }

    pub fn uptime(&self, now: Duration, machine: &Address) -> Duration {
        let overdue = self.overdue.get(machine).copied().unwrap_or_default();
        self.up.get(machine).map_or(Duration::ZERO, |&since| now.saturating_sub(since + overdue))
    }

    /// How many of the machines that were last heard after this time have not come back as they were.
    pub fn losses_since(&self, then: Duration) -> u32 {
        self.recent.iter().filter(|it| it.at >= then && it.length.is_none()).count() as u32
    }

    /// The longest of the recent pauses that every machine should be allowed, if to bear one takes this `timeout`.
    ///
    /// A pause that is borne saves a recovery, but each longer silence is then noticed later. So the recent ones of both kinds
    /// are weighed, with half a loss for those that have yet to be seen.
    pub fn longest_worth_bearing(&self, now: Duration, timeout: impl Fn(Duration) -> Duration) -> Duration {
        let recent = self.recent.iter().rev().take_while(|it| now < it.at + 2 * SILENCE_MEMORY);
        let mut causes = Vec::from_iter(recent.map(|it| (it.at, it.length.unwrap_or(Duration::MAX))));
        causes.dedup_by(|earlier, later| {
            let is_one = later.0 < earlier.0 + ONE_CAUSE;
            later.1 = if is_one { later.1.max(earlier.1) } else { later.1 };
            is_one
        });
        let mut lengths = Vec::from_iter(causes.into_iter().map(|(_, length)| length));
        lengths.sort_unstable();
        let false_alarm = MEMBER_SILENCE + LONGEST_HARMLESS_LATENESS;
        let (mut saved, mut best) = (Duration::ZERO, (Duration::ZERO, Duration::ZERO));
        for (&pause, borne) in lengths.iter().take_while(|&&it| it < false_alarm).zip(1..) {
            saved += false_alarm - pause;
            let longer = (lengths.len() - borne) as f64 + 0.5;
            let delay = timeout(pause).saturating_sub(MEMBER_SILENCE).mul_f64(longer);
            best = saved.checked_sub(delay).map_or(best, |gain| best.max((gain, pause)));
        }
        best.1
    }

    /// Losses in a second, over the last few, or over the longest uptime if there have been fewer.
    pub fn lasting_rate(&self, now: Duration) -> f64 {
        let is_loss = |it: &&Lapse| it.length.is_none_or(|length| length >= LONGEST_HARMLESS_LATENESS);
        let mut ages = Vec::from_iter(self.recent.iter().rev().filter(is_loss).map(|it| now - it.at));
        ages.dedup_by(|earlier, later| *earlier < *later + ONE_CAUSE);
        let watched = self.up.values().map(|&since| now - since).chain(ages.last().copied()).max();
        let span = ages.get(LOSSES_IN_A_TREND).copied().or(watched).unwrap_or_default();
        ages.len().min(LOSSES_IN_A_TREND) as f64 / span.max(ONE_CAUSE).as_secs_f64()
    }

    /// The share of a run's time that each machine can be expected to waste. `cost` takes the length of a pause that is
    /// waited out, or `None` for a failure.
    pub fn risks(
        &self,
        now: Duration,
        machines: &[&Address],
        cost: impl Fn(Option<Duration>) -> Duration,
    ) -> Vec<f64> {
        let mut uptimes = Vec::from_iter(self.up.keys().map(|machine| self.uptime(now, machine)));
        uptimes.sort_unstable();
        let peers = |it: &Lapse| uptimes.partition_point(|&uptime| uptime <= it.uptime.mul_f64(OUTLIVING));
        let lapses = Vec::from_iter(self.recent.iter().rev().map(|it| (it, peers(it).max(it.peers))));
        let risk = |machine: &&Address| {
            let uptime = self.uptime(now, machine);
            let telling = lapses.iter().filter(|(it, _)| uptime <= it.uptime.mul_f64(OUTLIVING));
            worst_rate(now, &cost, telling.copied())
        };
        machines.iter().map(risk).collect()
    }
}

/// The time lost for each second and each machine at risk, over whichever span up to now is the worst. The lapses come
/// newest first, each with the number of machines at risk. One only opens a span, so a lone lapse foretells nothing.
fn worst_rate<'a>(
    now: Duration,
    cost: impl Fn(Option<Duration>) -> Duration,
    lapses: impl Iterator<Item = (&'a Lapse, usize)>,
) -> f64 {
    let (mut lost, mut at_risk, mut worst, mut later) = (Duration::ZERO, 1, 0.0_f64, Duration::MAX);
    for (lapse, peers) in lapses {
        if later - lapse.at >= ONE_CAUSE {
            at_risk = at_risk.max(peers);
            worst = worst.max(lost.div_duration_f64(now - lapse.at) / at_risk as f64);
            lost += cost(lapse.length.filter(|&length| length < LONGEST_HARMLESS_LATENESS));
            later = lapse.at;
        }
    }
    worst
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn seconds(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    fn cluster(machines: u64) -> Lapses {
        let mut lapses = Lapses::default();
        (0..machines).for_each(|machine| lapses.note_arrival(Duration::ZERO, &name(machine)));
        lapses
    }

    fn name(machine: u64) -> Address {
        machine.to_string().into()
    }

    /// In percent, if a failure costs 2 s.
    fn risk(lapses: &Lapses, at: u64, machine: u64) -> u32 {
        (100.0 * lapses.risks(seconds(at), &[&name(machine)], |pause| pause.unwrap_or(seconds(2)))[0]).round()
            as u32
    }

    #[test]
    fn a_machine_that_flaps_bears_its_own_risk_until_it_has_outlived_its_lapses() {
        let mut lapses = cluster(100);
        for at in [1000, 1004, 1008, 1012] {
            lapses.note_lapse(seconds(at), &name(7));
            lapses.note_return(seconds(at + 1), &name(7), true);
        }
        assert_eq!([7, 8].map(|machine| risk(&lapses, 1014, machine)), [20, 0]);
        assert_eq!(risk(&lapses, 1020, 7), 0);
        lapses.overdue.insert(name(7), seconds(4));
        assert!(risk(&lapses, 1020, 7) > 0);
    }

    #[test]
    fn newcomers_share_the_fate_of_those_that_they_replace() {
        let mut lapses = cluster(6);
        for turn in 0..20 {
            lapses.note_lapse(seconds(2 * turn + 2), &name(3 + turn));
            lapses.note_arrival(seconds(2 * turn + 2), &name(6 + turn));
        }
        assert_eq!([0, 23, 25].map(|machine| risk(&lapses, 40, machine)), [0, 33, 33]);
    }

    #[test]
    fn many_machines_that_are_lost_together_foretell_nothing() {
        let mut lapses = cluster(30);
        (0..10).for_each(|machine| lapses.note_lapse(seconds(50), &name(machine)));
        assert_eq!(risk(&lapses, 51, 20), 0);
    }
}
