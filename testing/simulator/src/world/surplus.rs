//! A copy may be freed only if enough intact ones are elsewhere. That is judged by the disks themselves, and not by what any agent says of them.
//!
//! No proof can foresee a fault that strikes after it was given. So a piece may be removed if enough machines truly had it when they were asked,
//! and that was not much longer ago than each took to answer.
//! But unless enough truly have it after the removal too, it must be put back. A machine that has freed its own never counts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_checkpoint::{PieceId, PieceKind};
use tidewarp_messages::repair::{Gift, Repair, Want};

use super::World;
use super::machine::{Life, MachineId};
use crate::Mark;

/// These two are what the guarantees say, and are not taken from the code that they check.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const SPARE_SCENARIOS: usize = 3;
/// Time to give up on a silent holder, and to write.
const LONGEST_DEBT: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Surplus {
    /// For each machine, and each piece that it has asked about.
    sightings: BTreeMap<(MachineId, PieceId), Sightings>,
    /// When each machine last woke from a long pause that its clock could show.
    woke_at: BTreeMap<MachineId, Duration>,
}

#[derive(Default)]
struct Sightings {
    errand: u64,
    asked_at: Duration,
    /// Those that have had the piece since then, or since its removal.
    holders: BTreeSet<MachineId>,
    /// When each holder was last asked, and when it answered.
    proofs: BTreeMap<MachineId, (Duration, Option<Duration>)>,
    /// The process that has removed it while too few others had it, and when.
    debt: Option<(Life, Duration)>,
}

impl Surplus {
    pub fn note_pause(&mut self, machine: MachineId, now: Duration, until: Duration) {
        self.woke_at.extend((until > now + LONGEST_PAUSE).then_some((machine, until)));
    }

    pub fn has_debts(&self) -> bool {
        self.sightings.values().any(|it| it.debt.is_some())
    }
}

impl World<'_> {
    pub(super) fn observe_proof(&mut self, from: MachineId, to: MachineId, repair: &Repair) {
        let (asker, errand) = match repair {
            Repair::Ask { number, want: Want::Proof(pieces), .. } => {
                for &piece in pieces {
                    let known = self.surplus.sightings.entry((from, piece)).or_default();
                    if known.debt.is_none() {
                        let mut proofs = std::mem::take(&mut known.proofs);
                        // A holder that is asked again by itself leaves the others' proofs as they were.
                        let is_again =
                            known.errand == *number && proofs.get(&to).is_some_and(|it| it.1.is_some());
                        proofs.retain(|_, _| known.errand == *number);
                        proofs.insert(to, (self.now, None));
                        let mut holders = std::mem::take(&mut known.holders);
                        holders.retain(|it| is_again && *it != to && proofs.contains_key(it));
                        *known =
                            Sightings { errand: *number, asked_at: self.now, holders, proofs, debt: None };
                    }
                }
                (from, *number)
            }
            Repair::Give { number, gift: Gift::Proof { .. }, .. } => {
                self.mark(Mark::ProofGiven);
                (to, *number)
            }
            _ => return,
        };
        let asked =
            self.surplus.sightings.iter_mut().filter(|(key, it)| (key.0, it.errand) == (asker, errand));
        for ((_, piece), known) in asked {
            let name = piece.to_string();
            known.proofs.entry(from).and_modify(|it| it.1 = Some(self.now));
            known.holders.extend((0..self.machines.len()).filter(|&it| self.machines[it].disk.holds(&name)));
        }
        self.review_debts();
    }

    pub(super) fn is_surplus(&self, machine: MachineId, piece: PieceId) -> bool {
        let is_fresh = |it: &&Sightings| Some(&it.asked_at) >= self.surplus.woke_at.get(&machine);
        let seen = self.surplus.sightings.get(&(machine, piece)).filter(is_fresh);
        let mut holders = self.holders_of(piece);
        let is_recent = |&(asked, answered): &(Duration, Option<Duration>)| {
            let took = answered.unwrap_or(self.now) - asked;
            self.now <= asked + took + took.max(LONGEST_PAUSE) + 2 * LONGEST_PAUSE
                || self.copies.may_delay_proofs()
        };
        let counted = |it: &Sightings| {
            Vec::from_iter(
                it.holders.iter().filter(|holder| it.proofs.get(holder).is_none_or(is_recent)).copied(),
            )
        };
        holders.extend(seen.into_iter().flat_map(counted));
        self.can_do_without(machine, piece, &holders)
    }

    pub(super) fn holders_of(&self, piece: PieceId) -> BTreeSet<MachineId> {
        (0..self.machines.len()).filter(|&it| self.machines[it].disk.holds(&piece.to_string())).collect()
    }

    /// Whether the other copies are as many as the rule on copies asks, and lie in as many zones as it can have.
    fn can_do_without(&self, machine: MachineId, piece: PieceId, holders: &BTreeSet<MachineId>) -> bool {
        let others = || holders.iter().copied().filter(|&it| it != machine);
        let copies = *self.copies_of(piece.history.run).start();
        let spares = if piece.kind == PieceKind::Scenario { SPARE_SCENARIOS } else { 0 };
        let zones_wanted = self.zones_of(others().chain([machine])).min(copies);
        others().count() >= copies + spares && self.zones_of(others()) >= zones_wanted
    }

    /// `freed` are those among the removed that nothing replaces.
    pub(super) fn note_freed(&mut self, machine: MachineId, removed: &[String], freed: &[PieceId]) {
        for piece in removed.iter().filter_map(|name| PieceId::parse(name)) {
            let (known, holders) = (self.surplus.sightings.remove(&(machine, piece)), self.holders_of(piece));
            if freed.contains(&piece) && !self.can_do_without(machine, piece, &holders) {
                self.mark(Mark::SurplusFreedAfterLoss);
                let debt = self.machines[machine].life().map(|life| (life, self.now));
                let known = Sightings { holders, debt, ..known.unwrap_or_default() };
                self.surplus.sightings.insert((machine, piece), known);
            }
            let others = self.surplus.sightings.iter_mut().filter(|(key, _)| key.1 == piece);
            others.for_each(|(_, known)| _ = known.holders.remove(&machine));
        }
        self.review_debts();
    }

    /// Only the end of the process, a full disk or the run's deletion excuses a piece that is not put back.
    pub(super) fn review_debts(&mut self) {
        let mut paid = Vec::new();
        for (&(id, piece), known) in &self.surplus.sightings {
            let (Some((life, since)), machine) = (known.debt, &self.machines[id]) else { continue };
            let is_back = machine.disk.holds(&piece.to_string());
            if is_back
                || self.can_do_without(id, piece, &known.holders)
                || machine.life() != Some(life)
                || machine.full_until > since
                || self.deletions.asked.contains(&piece.history.run)
            {
                paid.push((id, piece, is_back));
                continue;
            }
            let calm_at = self.machines.iter().map(|it| it.disturbed_until).fold(since, Duration::max);
            assert!(
                self.now < calm_at + LONGEST_DEBT,
                "m{id} did not put back {piece}, which has had too few copies elsewhere since its removal"
            );
        }
        for (id, piece, is_back) in paid {
            self.surplus.sightings.remove(&(id, piece));
            self.mark_times(Mark::SurplusPutBack, is_back.into());
        }
    }
}
