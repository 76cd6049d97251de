//! The machines on which one run keeps failing, though they find nothing wrong with themselves.
//!
//! The fault may as well be the run's, so it is held against them in no other.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_checkpoint::Address;

use crate::message::TroubleSource;
use crate::timing::{FIRST_RETEST, LONGEST_RETEST};

const MOST_POINTS: u32 = 12;
const STRIKE: u32 = MOST_POINTS / 3;
/// A channel is slow to break, and so counts for more. The machine that found it broken gets half as many.
const BROKEN_CHANNEL: u32 = MOST_POINTS / 2;

#[derive(Default)]
pub struct Suspects {
    by_machine: BTreeMap<Address, Suspect>,
    /// The machines whose workers have died, once for each epoch, since the last checkpoint or [`Self::take_deaths`].
    deaths: Vec<Address>,
}

#[derive(Default)]
struct Suspect {
    points: u32,
    /// When it may try again. That is set once the run has saved something without it.
    back_at: Option<Duration>,
    /// Whether it has failed even as a shunned machine that only keeps copies.
    cannot_keep: bool,
}

/// The machines that a run counts as sick, each with whether it may still keep copies.
pub type Shunned = BTreeMap<Address, bool>;

impl Suspects {
    pub fn note(&mut self, machine: &Address, source: &TroubleSource) {
        match source {
            TroubleSource::Link | TroubleSource::Input => {}
            TroubleSource::Channel(peer) => {
                self.strike(machine, BROKEN_CHANNEL / 2);
                self.strike(peer, BROKEN_CHANNEL);
            }
            TroubleSource::WorkerDeath | TroubleSource::Memory => {
                self.deaths.push(machine.clone());
                self.strike(machine, STRIKE);
            }
            TroubleSource::Machine => {
                self.by_machine
                    .entry(machine.clone())
                    .and_modify(|it| it.cannot_keep |= it.points >= MOST_POINTS);
                self.strike(machine, STRIKE);
            }
        }
    }

    pub fn note_checkpoint(&mut self, now: Duration, has_taken_part: impl Fn(&Address) -> bool) {
        self.deaths.clear();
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
        out.into_iter().map(|(machine, it)| (machine.clone(), !it.cannot_keep)).collect()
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
        (suspect.points, suspect.back_at) = (suspect.points + points, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
    fn deaths_on_several_machines_ask_for_more_room() {
        let mut suspects = Suspects::default();
        let asks = |machine: &str| {
            suspects.note(&machine.into(), &TroubleSource::WorkerDeath);
            suspects.take_deaths()
        };
        assert_eq!(["a", "a", "a", "b", "a"].map(asks), [false, false, false, true, false]);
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
