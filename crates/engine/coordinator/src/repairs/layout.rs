//! Where the files of a run's last manifest lie, if each is known to be somewhere, and what should change about that.

use std::collections::{BTreeMap, BTreeSet};

use tidewarp_catalog::{Entry, Standing};
use tidewarp_checkpoint::{Address, CheckpointId, Group, Lineage, ManifestSummary, Outcome};
use tidewarp_messages::DiskFault;
use tidewarp_messages::repair::{Move, Restatement};
use tidewarp_model::hash::mix;

use crate::breach::{has_spares, whole};
use crate::groups::{Groups, Keepers};
use crate::placement::SPARE_COPIES;
use crate::recovery::is_left_unpublished;
use crate::roster::Roster;
use crate::spacing::Spacing;

#[derive(Default)]
pub struct Layout {
    /// The machines that have all of each group's pieces.
    groups: BTreeMap<Group, Vec<Address>>,
    /// Those that the manifest names for the scenario, and that have all their files.
    pub keepers: Vec<Address>,
    /// Those that have the manifest and the scenario, named or not.
    with_spares: BTreeSet<Address>,
    /// Those that may have files which the manifest replaces, or does not ask of them.
    pub with_surplus: Vec<Address>,
    /// Whether some disk has a restatement that was never recorded, and so cannot be told what to remove.
    has_later_manifest: bool,
    /// Whether some disk has lost a file that enough others still have. It would go on missing that.
    lacks_a_spare: bool,
}

/// The machines that lack files, once with each machine that is to give them some.
pub type Gainers = BTreeSet<(Address, Address)>;

pub struct Plan {
    pub restatement: Restatement,
    pub gainers: Gainers,
    /// Those of them that lack a group's pieces, and not just a spare manifest.
    pub movers: Gainers,
    /// All that the new manifest names.
    pub keepers: BTreeSet<Address>,
}

/// Whether a machine that is up has one that an epoch might take up.
pub fn has_further_checkpoint(entry: &Entry, present: Lineage, roster: &Roster) -> bool {
    let held = roster.holdings(entry.run()).filter_map(|(.., held)| held).flat_map(|it| &it.manifests);
    let is_further = |it: &&ManifestSummary| it.history == entry.history && it.gvt > entry.gvt;
    held.map(|it| &it.summary)
        .filter(is_further)
        .any(|it| !is_left_unpublished(entry, it.id, it.gvt, present, it.id.sequence > 0))
}

impl Layout {
    /// `None` if an epoch may find a better checkpoint for the run.
    pub fn of(entry: &Entry, present: Lineage, roster: &Roster) -> Option<Self> {
        if entry.manifest != entry.saved || entry.standing == Standing::Recomputing || entry.is_at_work() {
            return None;
        }
        if has_further_checkpoint(entry, present, roster) {
            return None;
        }
        let mut layout = Self::default();
        for (machine, heartbeat, held) in roster.holdings(entry.run()) {
            let Some(held) = held else { continue };
            let manifests =
                || held.manifests.iter().map(|it| &it.summary).filter(|it| it.history == entry.history);
            if let Some(own) = whole(held, entry) {
                own.groups
                    .iter()
                    .for_each(|it| layout.groups.entry(it.clone()).or_default().push(machine.clone()));
                layout.keepers.extend((!own.summary.has_moved).then(|| machine.clone()));
            }
            layout.with_spares.extend(has_spares(held, entry).then(|| machine.clone()));
            let may_remove = !heartbeat.is_draining()
                && matches!(heartbeat.disk_fault, None | Some(DiskFault::Refused(_)));
            layout.lacks_a_spare |= held.flawed == Some(entry.saved) && heartbeat.can_keep_copies();
            let is_stopped = matches!(entry.outcome, Outcome::Stopped { .. });
            // A stopped run may yet have to go on from another checkpoint.
            if may_remove && (!is_stopped || manifests().all(|it| it.gvt == entry.gvt)) {
                let is_needless = held.has_scenario && manifests().next().is_none();
                let has_surplus =
                    held.has_surplus || is_needless || manifests().any(|it| it.id != entry.saved);
                layout.with_surplus.extend(has_surplus.then(|| machine.clone()));
                layout.has_later_manifest |= manifests().any(|it| it.id > entry.saved);
            }
        }
        // The manifest passes over a full disk, but its copies may be the only ones that lie far from the rest.
        let can_keep = |it: &Address| roster.heartbeat(it).is_some_and(|it| it.can_keep_copies());
        if !layout.with_surplus.iter().all(can_keep) {
            let mut spacing = Spacing::of(roster, entry.demand.copies as usize);
            spacing.least = spacing.lasting;
            let widens = |machine| {
                let mut holders = layout.groups.values().chain([&layout.keepers]);
                holders.any(|it| spacing.gap(it.iter().chain([machine])) > spacing.gap(it))
            };
            layout.with_surplus =
                layout.with_surplus.iter().filter(|it| can_keep(it) || !widens(*it)).cloned().collect();
        }
        Some(layout).filter(|it| !it.keepers.is_empty())
    }

    /// For a run that keeps the rule on copies. Only what this record has saved is known to replace other files.
    pub fn is_to_be_restated(&self, entry: &Entry, present: Lineage, roster: &Roster) -> bool {
        let copies = entry.demand.copies as usize;
        let is_odd =
            |it: &(&Group, &Vec<Address>)| it.0.len() > copies || roster.groups.strays.contains(it.0);
        let moves = |(group, holders): (&Group, &Vec<Address>)| {
            Keepers::of(roster, copies).is_some_and(|it| it.regroup(group, holders, &roster.groups) != *group)
        };
        self.has_later_manifest
            || self.lacks_a_spare
            || (!self.with_surplus.is_empty() && entry.saved.epoch.lineage != present)
            || self.groups.iter().filter(is_odd).any(moves)
    }

    /// `None` if there are too few machines. New groups are added at once, so that the next run's pieces follow.
    pub fn plan(
        &self,
        entry: &Entry,
        id: CheckpointId,
        roster: &Roster,
        groups: &mut Groups,
    ) -> Option<Plan> {
        let able = Keepers::of(roster, entry.demand.copies as usize)?;
        let (mut moves, mut gainers, mut keepers) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        let turn = mix(entry.run().0) as usize;
        for (group, holders) in &self.groups {
            let to = able.regroup(group, holders, groups);
            groups.add(&to);
            keepers.extend(to.iter().cloned());
            // A draining machine has no work to disturb, so it can send much faster than the other holders.
            let in_turn = holders.iter().cycle().skip(turn % holders.len()).take(holders.len());
            let source = in_turn.min_by_key(|it| (able.slow.contains(it), !roster.is_draining(it)))?;
            gainers
                .extend(to.iter().filter(|it| !holders.contains(it)).map(|it| (it.clone(), source.clone())));
            if to != *group || holders.len() < group.len() {
                moves.push(Move { from: group.clone(), to, source: source.clone() });
            }
        }
        let movers = gainers.clone();
        let spares = self.spares(&able, turn, &mut keepers, groups);
        for spare in spares.iter().filter(|it| !self.with_spares.contains(*it)) {
            gainers.insert((spare.clone(), self.keepers[turn % self.keepers.len()].clone()));
        }
        let restatement = Restatement {
            id,
            moves,
            spares,
            outcome: entry.outcome.clone(),
            copies: entry.demand.copies,
            is_held: entry.is_held(),
            is_catching_up: entry.standing == Standing::CatchingUp,
            submitted: entry.submitted,
        };
        Some(Plan { restatement, gainers, movers, keepers })
    }

    /// Adds as many as the scenario needs. They differ from run to run.
    fn spares(
        &self,
        able: &Keepers,
        turn: usize,
        keepers: &mut BTreeSet<Address>,
        groups: &Groups,
    ) -> Vec<Address> {
        let mut line = able.able.clone();
        line.rotate_left(turn % able.able.len());
        line.sort_by_key(|it| (!able.is_fit(it), !self.with_spares.contains(*it)));
        let mut spares = Vec::new();
        if !able.spacing.are_apart(&*keepers) {
            spares = [vec![line[0].clone()], able.partners(&line[..1], groups)].concat();
            spares.retain(|it| keepers.insert(it.clone()));
        }
        let mut fit = keepers.iter().filter(|it| able.is_fit(it)).count();
        let mut are_enough = able.are_enough(&*keepers);
        for machine in line {
            let widens = || able.spread(keepers.iter().chain([machine])) > able.spread(&*keepers);
            let is_needed =
                (fit < able.copies + SPARE_COPIES && able.is_fit(machine)) || (!are_enough && widens());
            if is_needed && keepers.insert(machine.clone()) {
                spares.push(machine.clone());
                fit += usize::from(able.is_fit(machine));
                are_enough = able.are_enough(&*keepers);
            }
        }
        spares
    }
}
