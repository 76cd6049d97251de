//! What the machines have said that their disks hold.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_checkpoint::{Address, Group, Manifest, ManifestSummary, Outcome, RunId};
use tidewarp_messages::{AgentHeartbeat, HoldingsUpdate, RunHoldings};

use super::{Machine, Roster};
use crate::spacing::Spacing;
use crate::{Entry, Record};

/// Disks that differ by less count as equally full, so that a study's runs keep to the machines that have its inputs.
const STEP_OF_FULLNESS: u64 = 2 << 30;
/// A run counts for this much beyond its parts, so that many small ones are spread too.
const BYTES_OF_ANY_RUN: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Disk {
    runs: BTreeMap<RunId, RunHoldings>,
    bytes: u64,
    /// How much it has in each, by the last manifest of each run.
    groups: BTreeMap<Group, u64>,
    version: u64,
    /// When they last had all come.
    told_at: Option<Duration>,
    /// Whether more are to come just now.
    is_behind: bool,
    /// See [`HoldingsUpdate::writing`].
    writing: Vec<RunId>,
}

impl Disk {
    pub(super) fn take(&mut self, now: Duration, update: HoldingsUpdate, changed_runs: &mut BTreeSet<RunId>) {
        if update.since > self.version {
            return;
        }
        (self.version, self.writing) = (update.version, update.writing);
        self.is_behind = update.is_partial;
        self.told_at = if update.is_partial { self.told_at } else { Some(now) };
        for (run, mut held) in update.runs {
            changed_runs.insert(run);
            self.forget(run);
            self.bytes = self.bytes.wrapping_add(weight(&held));
            for (group, bytes) in weights(&held) {
                *self.groups.entry(group.clone()).or_default() += bytes;
            }
            for group in held.manifests.iter_mut().flat_map(|it| &mut it.groups) {
                // Thousands of runs then share one list of names.
                self.groups.get_key_value(group).into_iter().for_each(|(known, _)| *group = known.clone());
            }
            self.runs.insert(run, held);
        }
    }

    fn forget(&mut self, run: RunId) {
        let Some(held) = self.runs.remove(&run) else { return };
        self.bytes = self.bytes.wrapping_sub(weight(&held));
        weights(&held).for_each(|(group, bytes)| *self.groups.entry(group.clone()).or_default() -= bytes);
        self.groups.retain(|_, bytes| *bytes > 0);
    }
}

fn weights(held: &RunHoldings) -> impl Iterator<Item = (&Group, u64)> {
    let groups = held.manifests.iter().max_by_key(|it| it.summary.id).map_or(&[][..], |it| &it.groups);
    groups.iter().map(|group| (group, weight(held).min(1 << 40) / groups.len() as u64 + 1))
}

fn weight(held: &RunHoldings) -> u64 {
    if held.bytes == 0 { BYTES_OF_ANY_RUN / 4 } else { held.bytes.saturating_add(BYTES_OF_ANY_RUN) }
}

/// The machines that are up and have a manifest of some run, those with the newest first.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Holders {
    pub machines: Vec<Address>,
    /// Whether every machine that is up has had time to say what it holds.
    pub is_settled: bool,
    /// Whether some of its pieces have been looked for in vain for as long as its patience.
    pub has_lost_pieces: bool,
    /// What it lacks and which machines it waits for, if only they keep it from being stopped.
    pub wait: Option<String>,
}

impl Roster {
    /// Reads the groups off the disks again. Says whether there is a new stray.
    pub fn find_groups<'a>(&mut self, coming: impl Iterator<Item = &'a Group>) -> bool {
        let mut found = BTreeMap::<&Group, (usize, u64)>::new();
        let able =
            self.machines.iter().filter(|(it, _)| self.heartbeat(it).is_some_and(|it| it.can_keep_copies()));
        for (group, bytes) in able.flat_map(|(_, machine)| &machine.disk.groups) {
            let (members, sum) = found.entry(group).or_default();
            (*members, *sum) = (*members + 1, *sum + bytes);
        }
        let mut whole =
            Vec::from_iter(found.into_iter().filter(|(group, (members, _))| *members == group.len()));
        let sizes = BTreeSet::from_iter(whole.iter().map(|(group, _)| group.len()));
        let spacings = BTreeMap::from_iter(sizes.into_iter().map(|it| (it, Spacing::of(self, it))));
        // A group that is too near is about to be parted, and must not keep out the one that replaces it.
        whole.sort_by_cached_key(|&(group, (_, bytes))| {
            (!spacings[&group.len()].are_apart(&**group), std::cmp::Reverse(bytes))
        });
        let all = whole
            .into_iter()
            .map(|(group, _)| group.clone())
            .chain(BTreeSet::from_iter(coming).into_iter().cloned())
            .collect();
        let old = std::mem::replace(&mut self.groups, all);
        !self.groups.strays.is_subset(&old.strays)
    }

    /// How much of all the results a machine has, in coarse steps.
    pub fn fullness(&self, machine: &Address) -> u64 {
        self.machines.get(machine).map_or(0, |it| it.disk.bytes / STEP_OF_FULLNESS)
    }

    /// The machines that keep some pieces together, and on one computer or in one store.
    pub fn in_one_place(&self) -> Vec<Address> {
        let up = self.machines.iter().filter(|(it, _)| self.is_up(it));
        let shares = |(address, machine): &(&Address, &Machine)| {
            let mut partners = machine.disk.groups.keys().flat_map(|it| it.iter()).filter(|it| it != address);
            partners.any(|it| self.heartbeat(it).is_some_and(|it| it.shares_a_place_with(&machine.heartbeat)))
        };
        up.filter(shares).map(|(address, _)| address.clone()).collect()
    }

    /// Every machine that is up has told all that it holds since then.
    pub fn disks_told_by(&self) -> Option<Duration> {
        self.machines.iter().filter(|(it, _)| self.is_up(it)).map(|(_, it)| it.disk.told_at).min()?
    }

    pub fn changed_runs(&self) -> &BTreeSet<RunId> {
        &self.changed_runs
    }

    pub fn take_changed_runs(&mut self) -> BTreeSet<RunId> {
        std::mem::take(&mut self.changed_runs)
    }

    /// Has the census look at every run again.
    pub fn forget_census(&mut self) {
        self.changed_runs.extend(self.machines.values().flat_map(|machine| machine.disk.runs.keys()));
    }

    pub fn runs_on(&self, machine: &Address) -> impl Iterator<Item = (RunId, &RunHoldings)> {
        self.machines.get(machine).into_iter().flat_map(|it| &it.disk.runs).map(|(&run, held)| (run, held))
    }

    /// See [`HoldingsUpdate::writing`].
    pub fn runs_coming_to(&self, machine: &Address) -> impl Iterator<Item = RunId> {
        self.machines.get(machine).into_iter().flat_map(|it| &it.disk.writing).copied()
    }

    pub fn held_by(&self, machine: &Address, run: RunId) -> Option<&RunHoldings> {
        self.machines.get(machine)?.disk.runs.get(&run)
    }

    /// The manifests of a run that machines have said they hold, once for each machine.
    pub fn manifests(&self, run: RunId) -> impl Iterator<Item = &ManifestSummary> {
        self.machines
            .values()
            .filter_map(move |machine| machine.disk.runs.get(&run))
            .flat_map(|held| &held.manifests)
            .map(|held| &held.summary)
    }

    /// Whether a machine has a checkpoint that is further on than this one, from another epoch.
    pub fn is_ahead_of(&self, machine: &Address, saved: &Manifest) -> bool {
        let held = self.machines.get(machine).and_then(|it| it.disk.runs.get(&saved.run()));
        let mut manifests = held.into_iter().flat_map(|it| &it.manifests).map(|it| &it.summary);
        manifests
            .any(|it| it.history == saved.history() && it.gvt > saved.gvt && it.id.epoch != saved.id.epoch)
    }

    /// Whether the checkpoint of a run that was found on the disks is its last.
    pub fn shows_end_of(&self, entry: &Entry) -> bool {
        let is_last = |it: &ManifestSummary| it.id == entry.manifest && it.outcome == Outcome::Finished;
        entry.published_gvt().is_none() && self.manifests(entry.run()).any(is_last)
    }

    pub fn holders(&self, now: Duration, run: RunId) -> Holders {
        let newest =
            |machine: &Machine| machine.disk.runs.get(&run)?.manifests.iter().map(|it| it.summary.id).max();
        let alive = self.machines.iter().filter(|(address, _)| self.is_up(address));
        let mut holders: Vec<_> =
            alive.filter_map(|(address, it)| Some((newest(it)?, address.clone()))).collect();
        holders.sort();
        let machines = holders.into_iter().rev().map(|(_, address)| address).collect();
        let has_said =
            |(address, machine): (&Address, &Machine)| !self.is_up(address) || machine.disk.told_at.is_some();
        Holders {
            machines,
            has_lost_pieces: false,
            wait: None,
            is_settled: self.has_settled(now) && self.machines.iter().all(has_said),
        }
    }

    /// Each machine that is alive, with what it holds of a run.
    pub fn holdings(
        &self,
        run: RunId,
    ) -> impl Iterator<Item = (&Address, &AgentHeartbeat, Option<&RunHoldings>)> {
        let alive = self.machines.iter().filter(|(address, _)| self.is_up(address));
        alive.map(move |(address, machine)| (address, &machine.heartbeat, machine.disk.runs.get(&run)))
    }

    /// The most that any machine holds which counts as alive, but has given no sign of that since then.
    pub fn runs_of_the_silent(&self, since: Duration) -> usize {
        let silent = self.machines.iter().filter(|(it, _)| self.detector.is_silent_since(it, since));
        silent.map(|(_, it)| it.disk.runs.len()).max().unwrap_or(0)
    }

    /// For a run that has been deleted.
    pub fn forget(&mut self, run: RunId) {
        self.machines.values_mut().for_each(|machine| machine.disk.forget(run));
    }

    /// One that has fallen silent since may come back with another disk, so what it said no longer counts.
    pub fn has_holdings_of(&self, machine: &Address) -> bool {
        self.is_up(machine) && self.machines[machine].disk.told_at.is_some()
    }

    /// Whether all that the machine had to say at its last heartbeat has come.
    pub fn has_latest_holdings_of(&self, machine: &Address) -> bool {
        self.has_holdings_of(machine) && !self.machines[machine].disk.is_behind
    }

    /// Those that have yet to say what they hold. One that is writing a manifest of a run which the catalog lacks cannot
    /// yet say, and nor can one that cannot read it.
    pub fn unheard(&self, awaited: &[Address], record: &Record) -> Vec<Address> {
        let has_told_all = |machine: &Machine| {
            let unreadable =
                machine.disk.runs.iter().filter(|(_, held)| held.is_unreadable).map(|(run, _)| run);
            machine.disk.writing.iter().chain(unreadable).all(|&run| record.runs.accounts_for(run))
        };
        let has_said = |it: &Address| self.has_holdings_of(it) && has_told_all(&self.machines[it]);
        awaited.iter().filter(|it| !has_said(it)).cloned().collect()
    }

    /// The machine's incarnation, and the version of its holdings.
    pub fn holdings_version(&self, machine: &Address) -> Option<(u64, u64)> {
        self.machines.get(machine).map(|machine| (machine.heartbeat.incarnation, machine.disk.version))
    }
}
