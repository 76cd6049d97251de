//! The machines on which one run keeps failing, though they find nothing wrong with themselves.
//!
//! The fault may as well be the run's, so it is held against them in no other.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_checkpoint::Address;
use tidewarp_messages::timing::{FIRST_RETEST, LONGEST_RETEST};
use tidewarp_messages::{Ailment, TroubleSource};

use crate::roster::Roster;

const MOST_POINTS: u32 = 12;
const STRIKE: u32 = MOST_POINTS / 3;
/// A channel is slow to break, and so counts for more. The machine that found it broken gets half as many.
const BROKEN_CHANNEL: u32 = MOST_POINTS / 2;
/// After this many in a row, there may be many machines to find, and one more failure is enough to shun each.
const MANY_FAILURES: u32 = 6;

#[derive(Default)]
pub struct Suspects {
    by_machine: BTreeMap<Address, Suspect>,
    /// The machines whose workers have died, once for each epoch, since the last checkpoint or [`Self::take_deaths`].
    deaths: Vec<Address>,
    /// The broken channels that have been held against the machines that found them, since the last checkpoint.
    channels: Vec<Channel>,
    failures: u32,
    failures_in_a_row: u32,
}

struct Channel {
    finder: Address,
    peer: Address,
    /// The peer's, at the first look.
    incarnation: Option<u64>,
}

#[derive(Default)]
struct Suspect {
    points: u32,
    /// When it may try again. That is set once the run has saved something without it.
    back_at: Option<Duration>,
    blame: Blame,
    /// Whether it has found itself sick since its last strike, which accounts for them all.
    has_owned_up: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Blame {
    /// The number of the last of the run's failures in which it had a part.
    pub last_failure: u32,
    /// Whether it has failed even as a shunned machine that only keeps copies.
    pub cannot_keep: bool,
}

/// The machines that a run counts as sick.
pub type Shunned = BTreeMap<Address, Blame>;

impl Suspects {
    /// Takes all that the members of an epoch have said was wrong.
    pub fn note_failure(
        &mut self,
        troubles: &[(&Address, &TroubleSource)],
        has_taken_part: impl Fn(&Address) -> bool,
    ) {
        self.failures += 1;
        self.failures_in_a_row += 1;
        let strike = if self.failures_in_a_row > MANY_FAILURES { MOST_POINTS } else { STRIKE };
        for &(machine, source) in troubles {
            match source {
                TroubleSource::Link | TroubleSource::Input | TroubleSource::State => {}
                TroubleSource::Channel(peer) => {
                    self.strike(machine, BROKEN_CHANNEL / 2);
                    self.strike(peer, BROKEN_CHANNEL);
                    self.channels.push(Channel {
                        finder: machine.clone(),
                        peer: peer.clone(),
                        incarnation: None,
                    });
                }
                TroubleSource::WorkerDeath | TroubleSource::Memory => {
                    self.deaths.push(machine.clone());
                    self.strike(machine, if *source == TroubleSource::Memory { STRIKE } else { strike });
                }
                TroubleSource::Machine => {
                    self.by_machine
                        .entry(machine.clone())
                        .and_modify(|it| it.blame.cannot_keep |= it.points >= MOST_POINTS);
                    self.strike(machine, strike);
                }
            }
        }
        self.acquit(has_taken_part);
    }

    /// A shunned machine that the run had to use, and that did well where another failed, is given another chance.
    fn acquit(&mut self, has_taken_part: impl Fn(&Address) -> bool) {
        let is_at_fault = |it: &Suspect| it.blame.last_failure == self.failures;
        if self.by_machine.values().any(is_at_fault) {
            for (machine, suspect) in &mut self.by_machine {
                let is_shunned = suspect.points >= MOST_POINTS && suspect.back_at.is_none();
                if is_shunned && !is_at_fault(suspect) && has_taken_part(machine) {
                    suspect.points = MOST_POINTS - STRIKE;
                }
            }
        }
    }

    /// A machine that has owned up tests itself, so the run holds nothing against it once it is well. Nor is it to
    /// blame for a channel whose other end has turned out to be lost.
    pub fn note_health(&mut self, roster: &Roster) {
        let has_lost_its_peer = |channel: &mut Channel| {
            let present = roster.heartbeat(&channel.peer).map(|it| it.incarnation);
            present.is_none_or(|present| present != *channel.incarnation.get_or_insert(present))
        };
        for Channel { finder, .. } in self.channels.extract_if(.., has_lost_its_peer) {
            self.by_machine
                .entry(finder)
                .and_modify(|it| it.points = it.points.saturating_sub(BROKEN_CHANNEL / 2));
        }
        let suspects = self.by_machine.len();
        self.by_machine.retain(|machine, it| {
            let ailment = roster.heartbeat(machine).map(|heartbeat| heartbeat.ailment);
            it.has_owned_up |= ailment == Some(Some(Ailment::WorkersDie));
            !it.has_owned_up || ailment != Some(None)
        });
        if self.by_machine.len() < suspects {
            self.failures_in_a_row = 0;
        }
    }

    pub fn note_checkpoint(&mut self, now: Duration, has_taken_part: impl Fn(&Address) -> bool) {
        self.deaths.clear();
        self.channels.clear();
        self.failures_in_a_row = 0;
        self.by_machine.retain(|machine, it| it.points >= MOST_POINTS && !has_taken_part(machine));
        for suspect in self.by_machine.values_mut() {
            let relapses = (suspect.points - MOST_POINTS).div_ceil(STRIKE).min(8);
            suspect.back_at.get_or_insert(now + LONGEST_RETEST.min(FIRST_RETEST * (1 << relapses)));
        }
    }

    /// Those that the run is to do without: all, if enough of the `machines` are left for its copies. Otherwise the fault
    /// is more likely its own, and they are the worst, and fewer than half.
    pub fn shunned(&self, now: Duration, copies: usize, machines: impl FnOnce() -> usize) -> Shunned {
        let is_out = |it: &Suspect| it.points >= MOST_POINTS && it.back_at.is_none_or(|then| now < then);
        let mut out: Vec<_> = self.by_machine.iter().filter(|(_, it)| is_out(it)).collect();
        if let Some(machines) = (!out.is_empty()).then(machines).filter(|&all| all < out.len() + copies) {
            out.sort_by_key(|(_, it)| Reverse(it.points));
            out.truncate(machines.saturating_sub(1) / 2);
        }
        out.into_iter().map(|(machine, it)| (machine.clone(), it.blame)).collect()
    }

    /// Whether workers keep dying on more than one machine, as they would for want of memory. It then counts afresh.
    pub fn take_deaths(&mut self) -> bool {
        let are_general = self.deaths.len() >= 3 && self.deaths.iter().any(|it| *it != self.deaths[0]);
        if are_general {
            self.deaths.clear();
        }
        are_general
    }

    fn strike(&mut self, machine: &Address, points: u32) {
        let suspect = self.by_machine.entry(machine.clone()).or_default();
        (suspect.points, suspect.back_at, suspect.has_owned_up) = (suspect.points + points, None, false);
        suspect.blame.last_failure = self.failures;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Suspects {
        fn note(&mut self, machine: &Address, source: &TroubleSource) {
            self.note_failure(&[(machine, source)], |_| false);
        }
    }

    fn shunned_at(suspects: &Suspects, seconds: u64) -> Vec<Address> {
        suspects.shunned(Duration::from_secs(seconds), 2, || 3).into_keys().collect()
    }

    #[test]
    fn a_machine_is_shunned_from_its_third_strike_and_for_longer_after_each_relapse() {
        let (mut suspects, sick) = (Suspects::default(), Address::from("a"));
        (0..3).for_each(|_| suspects.note(&sick, &TroubleSource::WorkerDeath));
        assert_eq!(shunned_at(&suspects, 1000), ["a".into()]);
        suspects.note_checkpoint(Duration::ZERO, |_| false);
        assert_eq!([4, 5].map(|at| shunned_at(&suspects, at).len()), [1, 0]);
        suspects.note(&sick, &TroubleSource::WorkerDeath);
        suspects.note_checkpoint(Duration::from_secs(10), |_| false);
        assert_eq!([19, 20].map(|at| shunned_at(&suspects, at).len()), [1, 0]);
        assert!(!suspects.take_deaths());
    }

    #[test]
    fn a_shunned_machine_that_does_well_beside_a_failing_one_is_acquitted() {
        let mut suspects = Suspects::default();
        for machine in ["a", "b", "c"].into_iter().cycle().take(9) {
            suspects.note(&machine.into(), &TroubleSource::WorkerDeath);
        }
        suspects.note_failure(&[(&"b".into(), &TroubleSource::WorkerDeath)], |it| &**it != "a");
        assert_eq!(Vec::from_iter(suspects.shunned(Duration::ZERO, 2, || 4).into_keys()).join(""), "ab");
    }

    #[test]
    fn deaths_on_several_machines_ask_for_more_room() {
        let mut suspects = Suspects::default();
        let asks = |machine: &str| {
            suspects.note(&machine.into(), &TroubleSource::WorkerDeath);
            suspects.take_deaths()
        };
        assert_eq!(["a", "a", "a", "b", "a"].map(asks), [false, false, false, true, false]);
    }

    #[test]
    fn a_machine_is_not_shunned_for_its_channels_to_machines_that_were_lost() {
        let roster = Roster::new(Duration::ZERO, &tidewarp_fixtures::config(), None);
        let mut suspects = Suspects::default();
        for peer in 0..8 {
            suspects.note(&"a".into(), &TroubleSource::Channel(peer.to_string().into()));
            suspects.note_health(&roster);
        }
        assert!(shunned_at(&suspects, 0).is_empty());
    }

    #[test]
    fn broken_channels_lead_to_the_machine_that_they_have_in_common() {
        let mut suspects = Suspects::default();
        for peer in ["b", "c"].into_iter().cycle().take(8) {
            suspects.note(&"a".into(), &TroubleSource::Channel(peer.into()));
            suspects.note(&"c".into(), &TroubleSource::Channel("a".into()));
        }
        assert_eq!(shunned_at(&suspects, 0), ["a".into()]);
    }
}
