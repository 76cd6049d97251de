//! What an acknowledged command is owed: it is on the disks, and no agent denies or omits its run.

use tidewarp_agent::RunList;
use tidewarp_checkpoint::{
    Address, Contents, Lineage, Manifest, Outcome, PieceStore, Referral, RunId, manifest_name,
};
use tidewarp_coordinator::{Census, NoAnswer, Record};
use tidewarp_messages::{Command, Refusal};

use super::World;
use super::machine::{Machine, MachineId, machine_at};
use super::stops::SETTLING;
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
            Command::Resume { run, .. } | Command::Cancel { run, .. } => run,
            Command::Delete { .. } => unreachable!("a deletion is checked apart"),
        };
        // A submission that is called off before anything is saved leaves no run.
        if matches!(command, Command::Cancel { .. }) && self.checker.manifests_of(run).next().is_none() {
            return;
        }
        let opened = self.checker.manifests_of(run).map(|it| self.checker.epochs_up_to(it.id.epoch));
        let inventory = opened.max().unwrap_or(0);
        let shows_command = |machine: &&Machine| {
            let was_kept =
                |it: &&Manifest| self.counts_as_copy(machine, &manifest_name(run, it.id), inventory);
            let kept = self.checker.manifests_of(run).filter(was_kept);
            let latest = kept.max_by_key(|it| (self.checker.epochs_up_to(it.id.epoch), it.id.sequence));
            latest.is_some_and(|it| {
                !matches!(command, Command::Cancel { .. }) || it.outcome != Outcome::Running
            })
        };
        let copies = self.machines.iter().filter(shows_command).count();
        let wanted = match command {
            Command::Resume { settings: Some(settings), .. } if self.is_running() => settings.copies as usize,
            _ => *self.copies_of(run).start(),
        };
        assert!(copies >= wanted, "a command was confirmed, but is on {copies} disks");
        if matches!(command, Command::Submit { .. }) && !self.checker.acknowledged.contains(&run) {
            self.check_a_host_knows(run);
        }
        if matches!(command, Command::Cancel { .. }) {
            self.note_acknowledged_cancel(run);
        }
        self.checker.taken_on.extend(self.register.record.iter().map(|record| (run, record.lineage())));
        if !self.checker.acknowledged.contains(&run) {
            self.checker.acknowledged.push(run);
        }
    }

    /// A new record may hear nobody but the listed hosts, and those whom they name.
    fn check_a_host_knows(&mut self, run: RunId) {
        let mut names: Vec<_> = self.checker.manifests_of(run).map(|it| manifest_name(run, it.id)).collect();
        let manifests = names.len();
        names.extend(self.machines.iter().map(|it| Referral { run, holder: it.address.clone() }.to_string()));
        let hosts = &self.machines[..self.plan.cluster.machines];
        let has_had =
            |name: &String| hosts.iter().any(|host| host.disk.holds(name) || host.disk.has_lost(name, 0));
        let position = names.iter().position(has_had).expect("a run was taken that no listed host knows of");
        self.mark_times(Mark::HostReferred, (position >= manifests).into());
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

    /// Called as a swap takes effect. A host that a new record has heard must tell it of the guests in its latest manifest.
    pub(super) fn note_named_guests(&mut self, record: &Record) {
        let is_first = self.register.record.as_ref().is_some_and(|old| old.census == Census::NotTaken);
        let unheard = match &record.census {
            Census::Incomplete { unheard } if is_first => &unheard[..],
            Census::Complete if is_first => &[],
            _ => return,
        };
        let born = self.checker.lineages[&record.lineage()];
        let hosts = self.machines[..self.plan.cluster.machines].iter();
        for host in hosts.filter(|host| host.disk_changed_at <= born && !unheard.contains(&host.address)) {
            let name = |manifest: &Manifest| manifest_name(manifest.run(), manifest.id);
            let all = self.checker.manifests.values().chain(self.checker.other_manifests.values());
            let had = all.filter(|it| host.disk.holds(&name(it)) || host.disk.has_lost(&name(it), 0));
            let latest = had.max_by_key(|it| it.id).filter(|it| host.disk.holds(&name(it)));
            let members = latest.into_iter().flat_map(|manifest| &manifest.scenario.holders);
            let Contents { manifests, referrals, .. } =
                PieceStore(&host.disk).contents().expect("it can be listed");
            let referrals = referrals.iter().filter(|it| manifests.iter().all(|&(run, _)| run != it.run));
            let referrals = referrals.filter(|it| {
                !self.deletions.asked.contains(&it.run) && self.checker.acknowledged.contains(&it.run)
            });
            let named = members.chain(referrals.map(|referral| &referral.holder));
            self.checker.named.extend(named.map(|machine| (record.lineage(), machine_at(machine))));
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
            let is_entered_since = record.entry(run).is_none()
                && self.register.record.as_ref().is_some_and(|latest| latest.entry(run).is_some());
            assert!(
                was_true && (is_true || is_entered_since),
                "a list omits run {run}, and does not say why"
            );
            self.mark_times(Mark::CopiedDuringAnswer, (!is_true).into());
        }
    }

    pub(super) fn check_denial(&self, why: &NoAnswer, run: RunId, record: &Record) {
        assert_ne!(*why, NoAnswer::Deleted, "an agent says that run {run} was deleted");
        let is_denied = *why == NoAnswer::UnknownRun && self.witnesses(run, record).next().is_some();
        assert!(!is_denied, "an agent denied run {run}, which it had confirmed or published");
    }

    fn witnesses(&self, run: RunId, record: &Record) -> impl Iterator<Item = &Machine> {
        let lineage = Some(record.lineage());
        self.owed_a_hearing(record).filter(move |machine| {
            self.owed_manifests(run, lineage)
                .any(|manifest| machine.disk.holds(&manifest_name(run, manifest.id)))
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

    /// The machines that this record had to ask, whether or not it can reach them. It cannot know of one that is neither
    /// listed nor named by a host's disk, or that has been given another disk since, until that has had time to speak.
    pub(super) fn owed_a_hearing(&self, record: &Record) -> impl Iterator<Item = &Machine> {
        let born = self.checker.lineages[&record.lineage()];
        let lineage = record.lineage();
        let owed = (0..).zip(&self.machines).filter(move |&(id, machine)| {
            let is_known = id < self.plan.cluster.machines || self.checker.named.contains(&(lineage, id));
            (is_known && machine.disk_changed_at <= born) || self.is_sound(machine)
        });
        owed.map(|(_, machine)| machine)
    }
}
