//! Whether a run that is not at work keeps the rule on copies.
//!
//! The run's last manifest lists all that it must keep. Repairs, their metric and drains all go by what is found here.

use std::collections::{BTreeMap, BTreeSet};

use tidewarp_catalog::Entry;
use tidewarp_checkpoint::{
    Address, CheckpointId, CopysetId, Group, Lineage, ManifestSummary, Outcome, RunId,
};
use tidewarp_messages::copysets::Spread;
use tidewarp_messages::{AgentHeartbeat, HeldManifest, RunHoldings};

use super::groups::Keepers;
use super::placement::SPARE_COPIES;
use super::recovery::is_left_unpublished;
use super::roster::Roster;
use super::spacing::Spacing;

pub struct Breach {
    /// Whether each piece has its copies, and there are only spare ones to make, copies to move further apart or a checkpoint to look into.
    pub is_slight: bool,
    /// Of the piece that has the fewest, with those on machines that are draining.
    pub copies: usize,
    pub facts: Facts,
    /// Whether every file is known to be on some machine, and there is nothing else to look into.
    pub is_plain: bool,
}

/// Unless one of these changes, a repair can do no more than the last one did.
#[derive(Clone, Copy, PartialEq)]
pub struct Facts {
    changes_of_machines: u64,
    files_lost: u64,
    is_stopped: bool,
}

impl Breach {
    /// Besides the rule, some disk may show a checkpoint that the run should take up, or an end that is yet to be proved.
    pub fn find(entry: &Entry, present: Lineage, roster: &Roster) -> Option<Self> {
        let is_news = |it: &ManifestSummary| {
            let is_further = it.gvt > entry.gvt && it.id.epoch.lineage != entry.saved.epoch.lineage;
            it.history == entry.history
                && (it.outcome == Outcome::Finished || is_further)
                && !is_left_unpublished(entry, it.id, it.gvt, present, it.id.sequence > 0)
                && (!entry.was_stopped_before(it.id, it.gvt) || has_all_pieces(entry.run(), it.id, roster))
        };
        let has_news = match entry.outcome {
            Outcome::Finished => entry.published_gvt().is_none(),
            _ => roster.manifests(entry.run()).any(is_news),
        };
        let is_stopped = matches!(entry.outcome, Outcome::Stopped { .. });
        let mut facts = Facts { changes_of_machines: roster.detector.changes, files_lost: 0, is_stopped };
        let (mut holders, mut usable, mut copysets) = (BTreeMap::<CopysetId, Vec<_>>::new(), Vec::new(), 1);
        let (mut with_scenario, mut groups, mut fit) = (Vec::new(), BTreeSet::new(), 0);
        let mut layouts = BTreeSet::new();
        for (machine, heartbeat, holdings) in roster.holdings(entry.run()) {
            if let Some(held) = holdings.and_then(|it| whole(it, entry)) {
                held.own_copysets
                    .iter()
                    .for_each(|&it| holders.entry(it).or_default().push((machine, heartbeat)));
                groups.extend(&held.groups);
                layouts.insert(held.layout);
                // An offered checkpoint that it does not account for has no known holder.
                let omits_offer = entry.manifest != entry.saved && !held.owed.contains(&entry.manifest);
                copysets = held.copysets + usize::from(omits_offer);
            }
            if !heartbeat.is_draining() && holdings.is_some_and(|it| has_spares(it, entry)) {
                with_scenario.push(machine);
            }
            usable.extend(heartbeat.can_keep_copies().then(|| heartbeat.site()));
            fit += usize::from(heartbeat.is_fit());
            facts.files_lost += holdings.map_or(0, |holdings| holdings.losses.into());
        }
        let copies = entry.demand.copies as usize;
        let wanted = Spread::of(copies, usable);
        // Copysets of different layouts do not add up, so only a look through the disks can tell.
        let are_all_held = holders.len() == copysets && layouts.len() == 1;
        let fewest = holders.values().map(Vec::len).min().filter(|_| are_all_held);
        let is_met = |holders: &Vec<(_, &AgentHeartbeat)>| {
            let staying = holders.iter().filter(|(_, it)| !it.is_draining()).map(|(_, it)| it.site());
            staying.clone().count() >= copies && Spread::of(copies, staying) >= wanted
        };
        let is_slight = fewest.is_some() && holders.values().all(is_met);
        let lacks_spares = with_scenario.len() < fit.min(copies + SPARE_COPIES);
        (!is_slight || lacks_spares || has_news || lies_too_near(&with_scenario, groups, copies, roster))
            .then(|| Self {
                is_slight,
                copies: fewest.unwrap_or(0),
                facts,
                is_plain: fewest.is_some() && !has_news,
            })
    }
}

/// Whether each is on some machine that the manifest names, and that is up.
fn has_all_pieces(run: RunId, id: CheckpointId, roster: &Roster) -> bool {
    let held = roster.holdings(run).filter_map(|(.., held)| held).flat_map(|it| &it.manifests);
    let held = Vec::from_iter(held.filter(|it| it.summary.id == id));
    let found = BTreeSet::from_iter(held.iter().flat_map(|it| &it.own_copysets));
    held.first().is_some_and(|it| it.copysets == found.len())
}

fn lies_too_near(
    with_scenario: &[&Address],
    mut groups: BTreeSet<&Group>,
    copies: usize,
    roster: &Roster,
) -> bool {
    let spacing = Spacing::of(roster, copies);
    groups.retain(|it| !spacing.are_apart(&***it));
    let can_be_parted = |keepers: Keepers| groups.iter().any(|it| keepers.is_too_near(it, &roster.groups));
    !spacing.are_apart(with_scenario.iter().copied())
        || (!groups.is_empty() && Keepers::of(roster, copies).is_some_and(can_be_parted))
}

/// Whether a machine has the last manifest and the scenario.
pub fn has_spares(holdings: &RunHoldings, entry: &Entry) -> bool {
    let is_unnamed_in = |it: &HeldManifest| it.summary.id == entry.saved && it.summary.has_moved;
    whole(holdings, entry).is_some()
        || (holdings.has_scenario && holdings.manifests.iter().any(is_unnamed_in))
}

pub fn whole<'a>(holdings: &'a RunHoldings, entry: &Entry) -> Option<&'a HeldManifest> {
    holdings.manifests.iter().find(|it| it.summary.id == entry.saved && !it.own_copysets.is_empty())
}
