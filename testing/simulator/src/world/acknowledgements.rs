//! What an acknowledged command is owed: it is on the disks, and no agent denies or omits its run.

use tidewarp_agent::RunList;
use tidewarp_catalog::Item;
use tidewarp_checkpoint::{Address, Lineage, Manifest, RunId, SettingsPatch, manifest_name};
use tidewarp_coordinator::{Census, NoAnswer, Record};
use tidewarp_messages::{Command, Refusal};

use super::machine::{Machine, MachineId, machine_at};
use super::stops::SETTLING;
use super::{RUN, World};
use crate::Mark;

impl World<'_> {
    /// Whether a file is on the machine, or was lost so lately or so quietly that the coordinator cannot know. It must know
    /// of a loss from before the inventory of this epoch, and must soon notice that an agent has ended.
    pub(super) fn counts_as_copy(&self, machine: &Machine, name: &str, epoch: u64) -> bool {
        let is_hidden = machine.disk.loss_exposed_at(name).is_none_or(|then| self.now < then + SETTLING);
        machine.disk.holds(name) || (machine.disk.has_lost(name, epoch) && is_hidden)
    }

    pub(super) fn check_acknowledgement(&mut self, command: &Command) {
        let run = match *command {
            Command::Submit { history, .. } => history.run,
            Command::Resume { run, .. } | Command::Remind { run, .. } | Command::Cancel { run, .. } => run,
            Command::Delete { .. } | Command::AdoptDeletion(_) => unreachable!("a deletion is checked apart"),
            Command::Retire(_) => unreachable!("it is sent until the census shows it"),
        };
        // A submission that is called off before anything is saved leaves no run.
        self.note_acknowledged(command);
        if matches!(command, Command::Cancel { .. }) && self.is_unlisted(run) {
            return self.check_call_off(run);
        }
        let opened = self.checker.manifests_of(run).map(|it| self.checker.epochs_up_to(it.id.epoch));
        let inventory = opened.max().unwrap_or(0);
        let has_manifest = |machine: &Machine| {
            self.checker
                .manifests_of(run)
                .any(|it| self.counts_as_copy(machine, &manifest_name(run, it.id), inventory))
        };
        let shows = |item: &Item| item.tombstone().is_some() || self.shows_command(item, command);
        let mut copies = self.machines.iter().filter(|it| self.counts_as_shown(it, run, shows)).count();
        if !matches!(command, Command::Cancel { .. }) {
            copies = copies.min(self.machines.iter().filter(|it| has_manifest(it)).count());
        }
        let wanted = match command {
            &Command::Resume { settings: SettingsPatch { copies: Some(copies), .. }, .. }
                if self.is_running() =>
            {
                copies as usize
            }
            _ => *self.copies_of(run).start(),
        };
        assert!(copies >= wanted, "a command was confirmed, but is on {copies} disks");
        // A new record may hear nobody but the listed hosts.
        let hosts = &self.machines[..self.plan.cluster.machines];
        // One that is cut off, or runs another build, cannot tell that the others are up.
        let hears_all =
            self.register.record.iter().all(|it| self.is_sound(&self.machines[machine_at(&it.coordinator)]));
        let sound =
            hosts.iter().filter(|it| hears_all && self.is_sound(it) && !self.was_lately_sick(it)).count();
        let least = usize::from(
            matches!(command, Command::Submit { .. }) || hosts.iter().any(|it| self.is_sound(it)),
        );
        let shown = hosts.iter().filter(|it| self.counts_as_shown(it, run, shows)).count();
        assert!(
            shown >= sound.min(hosts.len().min(5).div_ceil(2)).max(least),
            "a command was confirmed that only {shown} listed hosts know of"
        );
        for guest in self.machines[hosts.len()..]
            .iter()
            .filter(|it| hears_all && self.is_settled() && self.is_sound(it))
        {
            let is_named = self.register.record.iter().all(|it| it.runs.guest(&guest.address).belongs());
            assert!(
                is_named || self.ledger.released.contains(&machine_at(&guest.address)),
                "the catalog lacks {}",
                guest.address
            );
        }
        self.mark_times(Mark::CancelConfirmed, matches!(command, Command::Cancel { run: RUN, .. }).into());
        self.checker.taken_on.extend(self.register.record.iter().map(|record| (run, record.lineage())));
        if !self.checker.acknowledged.contains(&run) {
            self.checker.acknowledged.push(run);
        }
    }

    fn is_unlisted(&self, run: RunId) -> bool {
        let item = self.register.record.as_ref().and_then(|it| it.runs.get(run));
        matches!(item, Some(Item::CalledOff(..)))
            || (self.register.entry_of(run).is_none() && !self.checker.acknowledged.contains(&run))
    }

    fn check_call_off(&mut self, run: RunId) {
        let is_kept = self.machines.iter().any(|it| self.counts_as_shown(it, run, |_| true));
        assert!(is_kept, "a call-off was confirmed, but is on no disk");
        let hosts = &self.machines[..self.plan.cluster.machines];
        let is_shown = hosts.iter().any(|it| self.counts_as_shown(it, run, |_| true));
        assert!(
            is_shown || !hosts.iter().all(|it| self.is_sound(it)),
            "a call-off was confirmed, but no host has it"
        );
        self.mark(Mark::CalledOff);
    }

    /// A run that no record has entered may be refused outright only if it has left nothing that could be taken up. A
    /// coordinator that has been replaced cannot know what its successor has done with another try.
    pub(super) fn check_refusal(&mut self, coordinator: MachineId, run: RunId, refusal: &Refusal) {
        let is_in_office =
            self.register.record.iter().any(|it| it.incarnation == self.machines[coordinator].incarnation);
        let was_entered = self.checker.taken_on.iter().any(|&(other, _)| other == run);
        if is_in_office && !was_entered && self.checker.manifests_of(run).next().is_some() {
            assert!(
                !matches!(refusal, Refusal::Stopped(_)),
                "run {run} was refused outright, but may be on a disk"
            );
            self.mark_times(Mark::RefusedHalfSaved, matches!(refusal, Refusal::Unconfirmed(_)).into());
        }
    }

    /// Each acknowledged run that the record lacks, with each machine that should have told of it.
    pub(super) fn unentered_holders(&self, record: &Record) -> Vec<(RunId, Address)> {
        let unentered = self.checker.acknowledged.iter().filter(|&&run| record.entry(run).is_none());
        unentered
            .flat_map(|&run| self.witnesses(run, record).map(move |it| (run, it.address.clone())))
            .collect()
    }

    /// `owed` were acknowledged before the question was asked. The list must account for the `holders` of the moment when
    /// the record was read, and for those of now, unless the run has been entered since and so may have been copied.
    pub(super) fn check_list(
        &mut self,
        list: &RunList,
        record: &Record,
        owed: &[RunId],
        holders: &[(RunId, Address)],
    ) {
        for &run in owed {
            if self.deletions.asked.contains(&run) || list.entries.iter().any(|entry| entry.run() == run) {
                continue;
            }
            let was_true = holders.iter().all(|(of, holder)| *of != run || list.unheard.contains(holder));
            let is_true = self.witnesses(run, record).all(|machine| list.unheard.contains(&machine.address));
            let is_entered_since = self.is_entered_since(run, record);
            assert!(
                was_true && (is_true || is_entered_since),
                "a list omits run {run}, and does not say why"
            );
            self.mark_times(Mark::CopiedDuringAnswer, (!is_true).into());
        }
    }

    fn is_entered_since(&self, run: RunId, record: &Record) -> bool {
        record.entry(run).is_none() && self.register.entry_of(run).is_some()
    }

    /// It is judged as a list is.
    pub(super) fn check_denial(
        &self,
        why: &NoAnswer,
        run: RunId,
        record: &Record,
        holders: &[(RunId, Address)],
    ) {
        assert_ne!(*why, NoAnswer::Deleted, "an agent says that run {run} was deleted");
        let is_held = || self.witnesses(run, record).next().is_some() && !self.is_entered_since(run, record);
        let is_denied = *why == NoAnswer::UnknownRun && (holders.iter().any(|it| it.0 == run) || is_held());
        assert!(!is_denied, "an agent denied run {run}, which it had confirmed or published");
    }

    fn witnesses(&self, run: RunId, record: &Record) -> impl Iterator<Item = &Machine> {
        let lineage = Some(record.lineage());
        self.owed_a_hearing(record).filter(move |machine| {
            let mut manifests = self.owed_manifests(run, lineage);
            manifests.any(|manifest| machine.disk.holds(&manifest_name(run, manifest.id)))
                || machine.disk.catalog_before(self.checker.epochs_before(record.lineage())).accounts_for(run)
        })
    }

    /// If a run has lost every disk and is submitted again in vain, the manifests of that try are owed to nobody.
    pub(super) fn owed_manifests(
        &self,
        run: RunId,
        lineage: Option<Lineage>,
    ) -> impl Iterator<Item = &Manifest> {
        let is_taken_on = lineage.is_some_and(|lineage| self.checker.taken_on.contains(&(run, lineage)));
        self.checker
            .manifests_of(run)
            .filter(move |it| is_taken_on || Some(it.submitted_in.lineage) != lineage)
    }

    /// Whether all their disks did so when the record was made, and it has heard one of them. A drain may since have ended that.
    fn is_named_by_the_hosts(&self, guest: &Machine, record: &Record) -> bool {
        let (hosts, then) =
            (&self.machines[..self.plan.cluster.machines], self.checker.epochs_before(record.lineage()));
        let is_unheard = |host: &Machine| matches!(&record.census, Census::Incomplete { unheard } if unheard.contains(&host.address));
        !self.ledger.released.contains(&machine_at(&guest.address))
            && !hosts.iter().all(is_unheard)
            && hosts.iter().all(|host| {
                host.disk_changed_at <= self.checker.lineages[&record.lineage()]
                    && host.disk.catalog_before(then).guest(&guest.address).belongs()
            })
    }

    pub(super) fn note_speakers(&mut self) {
        let is_led = |it: &Record| self.is_sound(&self.machines[machine_at(&it.coordinator)]);
        if self.register.record.as_ref().is_some_and(is_led)
            && self.now >= self.register.troubled_until() + SETTLING
        {
            let sound = Vec::from_iter(self.sound_machines().map(|it| machine_at(&it.address)));
            sound.into_iter().for_each(|it| self.machines[it].spoke_at = self.now);
        }
    }

    /// The machines that this record had to ask, whether or not it can reach them. It cannot know of one that neither
    /// the list nor the hosts' disks name, or that has been given another disk since, until that has had time to speak, and to a coordinator of its own build.
    pub(super) fn owed_a_hearing(&self, record: &Record) -> impl Iterator<Item = &Machine> {
        let born = self.checker.lineages[&record.lineage()];
        let owed = (0..).zip(&self.machines).filter(move |&(id, machine)| {
            let is_known = id < self.plan.cluster.machines || self.is_named_by_the_hosts(machine, record);
            let deaf_until = self.machines[machine_at(&record.coordinator)].other_build_until;
            let is_deaf = !deaf_until.is_zero() && self.now < deaf_until + SETTLING;
            let can_know = is_known || !is_deaf || record.guests.contains(&machine.address);
            let spoke_before = machine.spoke_at >= born.max(machine.disk_changed_at) + SETTLING;
            let has_spoken = is_known
                || spoke_before
                || record.guests.contains(&machine.address)
                || machine.unled_until.is_none_or(|then| self.now >= then + SETTLING);
            (is_known && machine.disk_changed_at <= born)
                || (self.is_sound(machine) && can_know && has_spoken)
        });
        owed.map(|(_, machine)| machine)
    }
}
