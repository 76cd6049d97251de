//! Whether a run that is not at work keeps the rule on copies, and which machines could mend that.

use std::collections::{BTreeMap, BTreeSet};

use tidewarp_catalog::Entry;
use tidewarp_checkpoint::{Address, CopysetId, ManifestSummary, Outcome};
use tidewarp_messages::copysets::Rule;
use tidewarp_messages::{HeldManifest, RunHoldings};
use tidewarp_model::hash::mix;

use super::roster::Roster;

pub struct Breach {
    /// Whether the rule itself holds, and there is only a checkpoint to look into.
    pub is_slight: bool,
    /// Of the piece that has the fewest.
    pub copies: usize,
    pub facts: Facts,
    /// The machines that have each copyset whole. `None` if that does not show all that a repair would need.
    holders: Option<Vec<Vec<Address>>>,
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
    pub fn find(entry: &Entry, roster: &Roster) -> Option<Self> {
        let is_news = |it: &ManifestSummary| {
            let is_further = it.gvt > entry.gvt && it.id.epoch.lineage != entry.saved.epoch.lineage;
            it.history == entry.history && (it.outcome == Outcome::Finished || is_further)
        };
        let has_news = match entry.outcome {
            Outcome::Finished => entry.published_gvt().is_none(),
            _ => roster.manifests(entry.run()).any(is_news),
        };
        let is_stopped = matches!(entry.outcome, Outcome::Stopped { .. });
        let mut facts = Facts { changes_of_machines: roster.detector.changes, files_lost: 0, is_stopped };
        let (mut holders, mut usable, mut copysets) = (BTreeMap::<CopysetId, Vec<_>>::new(), Vec::new(), 1);
        for (machine, heartbeat, holdings) in roster.holdings(entry.run()) {
            let zone = heartbeat.zone.as_deref();
            if let Some(held) = holdings.and_then(|it| whole(it, entry)).filter(|_| !heartbeat.is_draining())
            {
                held.own_copysets.iter().for_each(|&it| holders.entry(it).or_default().push((machine, zone)));
                copysets = held.copysets;
            }
            usable.extend(heartbeat.can_keep_copies().then_some(zone));
            facts.files_lost += holdings.map_or(0, |holdings| holdings.losses.into());
        }
        let rule = Rule::new(entry.demand.copies as usize, usable);
        let fewest = holders.values().map(Vec::len).min().filter(|_| holders.len() == copysets);
        let is_met =
            |holders: &Vec<(_, _)>| rule.is_met_by(&Vec::from_iter(holders.iter().map(|&(_, zone)| zone)));
        let is_slight = fewest.is_some() && holders.values().all(is_met);
        let names =
            |holders: &Vec<(&Address, _)>| holders.iter().map(|&(machine, _)| machine.clone()).collect();
        (!is_slight || has_news).then(|| Self {
            is_slight,
            copies: fewest.unwrap_or(0),
            facts,
            holders: (fewest.is_some() && !has_news).then(|| holders.values().map(names).collect()),
        })
    }

    /// The few machines that can mend it, unless all must be asked: the holders, those whose files are damaged, and as
    /// many others as it takes for one more than the copies, in every zone. Those differ from run to run.
    pub fn repairers(&self, entry: &Entry, roster: &Roster) -> Option<BTreeSet<Address>> {
        let (copies, mut holders) = (entry.demand.copies as usize, self.holders.clone()?);
        let damaged = roster
            .holdings(entry.run())
            .filter(|(_, _, held)| held.is_some_and(|it| it.losses > 0 && whole(it, entry).is_none()));
        let mut chosen: BTreeSet<_> = damaged.map(|(machine, ..)| machine.clone()).collect();
        // The scenario's copyset is the largest, and any holder of another has that too.
        holders.sort_by_key(Vec::len);
        for holders in holders {
            if holders.len() <= copies || !holders.iter().any(|it| chosen.contains(it)) {
                chosen.extend(holders.into_iter().take(copies));
            }
        }
        let mut able = roster.alive();
        able.retain(|(_, heartbeat)| heartbeat.can_keep_copies());
        let turn = mix(entry.run().0) as usize % able.len().max(1);
        able.rotate_left(turn);
        able.sort_by_key(|(_, heartbeat)| !heartbeat.is_fit());
        for (machine, _) in able {
            let fit = Vec::from_iter(
                chosen.iter().filter(|it| roster.heartbeat(it).is_some_and(|it| it.is_fit())).cloned(),
            );
            if fit.len() <= copies || roster.adds_a_zone(machine, &fit, copies) {
                chosen.insert(machine.clone());
            }
        }
        Some(chosen)
    }
}

fn whole<'a>(holdings: &'a RunHoldings, entry: &Entry) -> Option<&'a HeldManifest> {
    holdings.manifests.iter().find(|it| it.summary.id == entry.saved && !it.own_copysets.is_empty())
}
