//! Gives runs other holders with no epoch of their own, and has their surplus copies freed.
//!
//! A restatement goes in the order of any publication: the pieces, then the manifest on all its holders, and then the record.
//! The machines fetch from each other, so no file passes through the coordinator. All that begin together share one claim of an epoch's number.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewarp_catalog::Entry;
use tidewarp_checkpoint::{Address, CheckpointId, EpochId, Lineage, RunId};
use tidewarp_messages::repair::{Order, Restatement, Step};
use tidewarp_messages::timing;
use tidewarp_model::hash::mix;

use super::layout::{Gainers, Layout, Plan, has_further_checkpoint};
use super::orders::Urgency;
use crate::breach::whole;
use crate::outbox::Outbox;
use crate::placement::SPARE_COPIES;
use crate::roster::Roster;
use crate::{Coordinator, Record};

/// Commands need room in the record too.
const MOST_CHANGES_IN_THE_RECORD: usize = 384;

pub struct Mending {
    phase: Phase,
    urgency: Urgency,
    /// As it was when this began.
    entry: Entry,
    /// The processes that it counts on, and whether each must be able to write.
    machines: BTreeMap<Address, (u64, bool)>,
    gainers: Gainers,
    /// See [`Plan::movers`].
    movers: Gainers,
    pub orders: BTreeSet<u64>,
}

enum Phase {
    Filling(Restating),
    Writing(Restating),
    /// Until their heartbeats show the new manifest, the run would seem to be lost.
    Written(Restating, Duration),
    Freeing,
}

#[derive(Clone)]
struct Restating {
    restatement: Arc<Restatement>,
    source: Address,
    keepers: BTreeSet<Address>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Ending {
    Done,
    /// The run or one of the machines has changed.
    Overtaken,
    Failed,
}

impl Mending {
    pub fn restatement(&self) -> Option<&Restatement> {
        match &self.phase {
            Phase::Filling(it) | Phase::Writing(it) | Phase::Written(it, _) => Some(&it.restatement),
            Phase::Freeing => None,
        }
    }

    /// Whether a new plan would copy the pieces sooner. Those that have arrived are not sent again.
    fn is_held_up(&self, present: Lineage, roster: &Roster, slow: &BTreeSet<&Address>) -> bool {
        let Phase::Filling(Restating { restatement, .. }) = &self.phase else { return false };
        let is_whole =
            |it| roster.held_by(it, self.entry.run()).and_then(|held| whole(held, &self.entry)).is_some();
        let slow_among = |gainers: &Gainers| {
            let machines = gainers.iter().flat_map(|(gainer, source)| [gainer, source]);
            BTreeSet::from_iter(machines.filter(|it| slow.contains(it))).len()
        };
        let does_better = || {
            let layout = Layout::of(&self.entry, present, roster)?;
            let plan = layout.plan(&self.entry, restatement.id, roster, &mut roster.groups.clone())?;
            // A slow disk may be needed for a spare manifest, which is nothing beside a run's parts.
            Some(
                [&plan.movers, &plan.gainers].map(slow_among) < [&self.movers, &self.gainers].map(slow_among),
            )
        };
        !self.gainers.iter().all(|(_, source)| is_whole(source))
            || (slow_among(&self.gainers) > 0 && does_better() == Some(true))
    }

    fn stands(&self, record: &Record, roster: &Roster) -> bool {
        let gist = |it: &Entry| {
            (it.saved, it.manifest, it.outcome.clone(), it.standing, it.turn, it.demand.copies, it.is_held())
        };
        let serves = |(machine, &(incarnation, writes)): (&Address, &(u64, bool))| {
            roster.heartbeat(machine).is_some_and(|it| {
                let is_readable = !it.disk_fault.as_ref().is_some_and(|it| it.voids_copies());
                it.incarnation == incarnation && if writes { it.can_keep_copies() } else { is_readable }
            })
        };
        record.entry(self.entry.run()).map(gist) == Some(gist(&self.entry))
            && self.machines.iter().all(serves)
    }
}

impl Coordinator {
    pub fn take_answer(&mut self, now: Duration, number: u64, has_succeeded: bool, outbox: &mut Outbox) {
        let Some(run) = self.repairs.orders.take_answer(now, number, &self.roster, outbox) else { return };
        let Some(mending) = self.repairs.mendings.get_mut(&run) else { return };
        mending.orders.remove(&number);
        if has_succeeded || matches!(mending.phase, Phase::Freeing) {
            self.go_on_mending(now, run);
        } else {
            self.repairs.end_mending(now, run, Ending::Failed);
        }
    }

    pub(crate) fn mend(
        &mut self,
        now: Duration,
        is_review_due: bool,
        recorded: &Record,
        outbox: &mut Outbox,
    ) {
        if let Some((epoch, runs)) = self.repairs.claim.take_if(|(epoch, _)| recorded.epoch >= *epoch) {
            runs.into_iter().for_each(|run| self.begin_restating(now, run, epoch));
        } else if !is_review_due {
            return;
        }
        self.review_mendings(now);
        let may_claim = self.may_claim(recorded) && self.roster.is_complete(now, timing::BRIEF_GRACE);
        if may_claim && self.repairs.claim.is_none() {
            let (to_restate, to_free) = self.repairs.take_due(now, &self.record, &self.roster);
            to_free.into_iter().for_each(|(entry, layout)| self.begin_freeing(entry, &layout));
            if !to_restate.is_empty() {
                let epoch = self.record.next_epoch(self.roster.highest_epoch());
                (self.record.change().epoch, self.repairs.claim) = (epoch, Some((epoch, to_restate)));
            }
        }
        self.repairs.orders.send(now, &self.roster, outbox);
    }

    fn review_mendings(&mut self, now: Duration) {
        let (record, roster, repairs) = (&mut self.record, &self.roster, &mut self.repairs);
        let has_changed =
            std::mem::replace(&mut repairs.changes_borne, roster.detector.changes) != roster.detector.changes;
        let (mut ended, has_room) = (Vec::new(), repairs.mendings.is_empty() || record.has_room());
        let slow = (now >= repairs.next_look_at_disks && !repairs.mendings.is_empty()).then(|| {
            repairs.next_look_at_disks = now + timing::REPAIR_GAP;
            let slow = roster.slow_disks();
            // Each plan has allowed for those that were slow already.
            let before = std::mem::replace(&mut repairs.slow_disks, slow.iter().copied().cloned().collect());
            if slow.iter().all(|it| before.contains(*it)) { BTreeSet::new() } else { slow }
        });
        for (&run, mending) in &repairs.mendings {
            let is_written = matches!(mending.phase, Phase::Written(..));
            let is_held_up =
                slow.as_ref().is_some_and(|slow| mending.is_held_up(record.lineage(), roster, slow));
            if is_held_up || (has_changed || is_written) && !mending.stands(record, roster) {
                ended.push((run, Ending::Overtaken));
            } else if let Phase::Written(Restating { restatement, keepers, .. }, deadline) = &mending.phase {
                let (old, id) = (record.entry(run).expect("it stands"), restatement.id);
                let new = Entry { manifest: id, saved: id, settled: old.settled_with(id), ..old.clone() };
                if !keepers
                    .iter()
                    .all(|it| roster.held_by(it, run).and_then(|held| whole(held, &new)).is_some())
                {
                    ended.extend((now > *deadline).then_some((run, Ending::Failed)));
                } else if has_further_checkpoint(old, record.lineage(), roster) {
                    // A machine may have been chosen before it had said what it holds.
                    ended.push((run, Ending::Overtaken));
                } else if has_room && record.recent.len() < MOST_CHANGES_IN_THE_RECORD {
                    record.enter(new);
                    ended.push((run, Ending::Done));
                }
            }
        }
        ended.into_iter().for_each(|(run, ending)| repairs.end_mending(now, run, ending));
    }

    fn begin_restating(&mut self, now: Duration, run: RunId, epoch: EpochId) {
        let Some((entry, layout, urgency)) = self.repairs.take_up(now, run, &self.record, &self.roster)
        else {
            return;
        };
        let mut groups = std::mem::take(&mut self.roster.groups);
        let plan = layout.plan(&entry, CheckpointId { epoch, sequence: 0 }, &self.roster, &mut groups);
        self.roster.groups = groups;
        let Some(Plan { restatement, gainers, movers, keepers }) = plan else {
            return self.repairs.end_mending(now, run, Ending::Failed);
        };
        let staying = layout.keepers.iter().find(|it| keepers.contains(*it));
        let source = staying.unwrap_or(&layout.keepers[0]).clone();
        let sources = restatement
            .moves
            .iter()
            .map(|it| &it.source)
            .chain(gainers.iter().map(|it| &it.1))
            .chain([&source]);
        let machines =
            self.processes(sources.map(|it| (it, false)).chain(keepers.iter().map(|it| (it, true))));
        let restatement = Arc::new(restatement);
        let fill = |(machine, source)| {
            self.order(&machine, &entry, source, urgency, Step::Fill(restatement.clone()))
        };
        let orders = gainers.iter().cloned().map(fill).collect();
        let phase = Phase::Filling(Restating { restatement, source, keepers });
        self.repairs
            .mendings
            .insert(run, Mending { phase, urgency, entry, machines, gainers, movers, orders });
        self.go_on_mending(now, run);
    }

    fn begin_freeing(&mut self, entry: Entry, layout: &Layout) {
        // A manifest replaces nothing until the register holds it.
        if self.replication.copy.entry(entry.run()).is_none_or(|it| it.saved != entry.saved) {
            return;
        }
        let (urgency, mut keepers) = (Urgency::Untidy, layout.keepers.clone());
        keepers.retain(|it| !self.roster.is_draining(it));
        keepers.truncate(entry.demand.copies as usize + SPARE_COPIES);
        let step = Step::Free { keepers };
        let free = |machine| self.order(machine, &entry, layout.keepers[0].clone(), urgency, step.clone());
        let orders = layout.with_surplus.iter().map(free).collect();
        let machines = self.processes(layout.with_surplus.iter().map(|it| (it, false)));
        let (phase, gainers, movers) = (Phase::Freeing, Gainers::new(), Gainers::new());
        let mending = Mending { phase, urgency, entry, machines, gainers, movers, orders };
        self.repairs.mendings.insert(mending.entry.run(), mending);
    }

    fn go_on_mending(&mut self, now: Duration, run: RunId) {
        let is_answered = |_: &RunId, it: &mut Mending| it.orders.is_empty();
        let Some((_, mut mending)) = self.repairs.mendings.extract_if(run..=run, is_answered).next() else {
            return;
        };
        mending.phase = match mending.phase {
            Phase::Filling(it) => {
                let (entry, step) = (&mending.entry, Step::Write(it.restatement.clone()));
                let write =
                    |machine| self.order(machine, entry, it.source.clone(), mending.urgency, step.clone());
                mending.orders = it.keepers.iter().map(write).collect();
                Phase::Writing(it)
            }
            Phase::Writing(it) | Phase::Written(it, _) => Phase::Written(it, now + timing::ERRAND_SILENCE),
            Phase::Freeing => return self.repairs.end_mending(now, run, Ending::Done),
        };
        self.repairs.mendings.insert(run, mending);
    }

    fn order(
        &mut self,
        machine: &Address,
        entry: &Entry,
        source: Address,
        urgency: Urgency,
        step: Step,
    ) -> u64 {
        let number = mix(self.record.incarnation ^ self.record.term);
        self.repairs.orders.give(
            machine,
            urgency,
            Order { number, run: entry.run(), manifest: entry.saved, source, step },
        )
    }

    fn processes<'a>(
        &self,
        machines: impl Iterator<Item = (&'a Address, bool)>,
    ) -> BTreeMap<Address, (u64, bool)> {
        machines
            .filter_map(|(it, writes)| Some((it.clone(), (self.roster.heartbeat(it)?.incarnation, writes))))
            .collect()
    }
}
