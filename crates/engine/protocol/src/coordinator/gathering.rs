//! The start of an epoch: which machines can all reach each other, what they hold, and the checkpoint to start from.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewarp_checkpoint::{Address, CheckpointId, Manifest, Outcome, PieceRef, RunId};
use tidewarp_model::Scenario;
use tidewarp_model::hash::mix;

use super::Desk;
use super::job::{Base, Intent, Setback};
use crate::agent::{ModelInfo, Task};
use crate::{Doubt, Entry, Inventory, Message, Record, ToAgent, ToCoordinator};

/// A machine is left out if it has not joined the epoch by the first of these after the probe's timeout, or read its
/// files by the second.
const JOINING_TIME: Duration = Duration::from_millis(1500);
const READING_TIME: Duration = Duration::from_secs(120);
const FETCHING_TIME: Duration = Duration::from_secs(20);

pub struct Recovery {
    epoch: u64,
    run: RunId,
    probe: u64,
    timeout: Duration,
    began: Duration,
    /// In the roster's order.
    candidates: Vec<Candidate>,
    /// Set once the candidates are final.
    step: Option<(Step, Duration)>,
    manifest: Option<Arc<Manifest>>,
    scenario: Option<Scenario>,
    survey: Option<Result<ModelInfo, String>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Manifest,
    Scenario,
    ModelInfo,
}

pub struct Candidate {
    pub address: Address,
    pub cores: u32,
    pub inventory: Option<Inventory>,
    incarnation: u64,
    unreachable: Option<BTreeSet<Address>>,
}

pub struct Gathered {
    pub epoch: u64,
    pub run: RunId,
    /// They have all taken inventory, and can all reach each other.
    pub machines: Vec<Candidate>,
    /// `None` for a new run.
    pub manifest: Option<Arc<Manifest>>,
    /// Without it the run must stop, but its manifest still says what it has published.
    pub model: Result<(Scenario, ModelInfo), Setback>,
}

impl Recovery {
    pub(super) fn new(epoch: u64, run: RunId, model: Option<(Scenario, ModelInfo)>, desk: &mut Desk) -> Self {
        let (probe, timeout) = (desk.roster.new_probe(), desk.roster.timeout());
        let alive = desk.roster.alive();
        let machines: Vec<Address> = alive.iter().map(|&(address, _)| address.clone()).collect();
        let mut candidates = Vec::new();
        for (address, hello) in alive {
            desk.outbox.send(address, Message::Gather { epoch, run });
            desk.outbox.send(address, Message::Probe { probe, timeout, machines: machines.clone() });
            let (address, cores, incarnation) = (address.clone(), hello.cores, hello.incarnation);
            candidates.push(Candidate { address, cores, incarnation, inventory: None, unreachable: None });
        }
        let (scenario, survey) = model.map(|(scenario, survey)| (scenario, Ok(survey))).unzip();
        Self {
            epoch,
            run,
            probe,
            timeout,
            began: desk.now,
            candidates,
            step: None,
            manifest: None,
            scenario,
            survey,
        }
    }

    pub fn receive(&mut self, from: &Address, body: ToCoordinator) {
        match body {
            ToCoordinator::Gathered(inventory) if let Some(candidate) = self.candidate(from) => {
                candidate.inventory = Some(inventory)
            }
            ToCoordinator::Manifest(manifest) => self.manifest = Some(manifest),
            ToCoordinator::Scenario(scenario) => self.scenario = Some(scenario),
            _ => {}
        }
    }

    pub fn take_probe(&mut self, from: &Address, probe: u64, unreachable: Vec<Address>) {
        if probe == self.probe
            && let Some(candidate) = self.candidate(from)
        {
            candidate.unreachable = Some(unreachable.into_iter().collect());
        }
    }

    pub fn take_survey(&mut self, survey: Result<ModelInfo, String>) {
        self.survey = Some(survey);
    }

    pub(super) fn advance(&mut self, intent: &Intent, desk: &mut Desk) -> Result<Option<Gathered>, Setback> {
        if self.step.is_none() && !self.settle_candidates(desk) {
            return Ok(None);
        }
        let is_choosing = matches!(self.step, Some((Step::Manifest, _)));
        if is_choosing && let Some(published) = self.fallback(desk) {
            self.manifest = None;
            return self.fetch_manifest(published, desk).map(|()| None);
        }
        // A submission may be a repeat, of a run that only the disks remember.
        let is_new = desk.record.entry(self.run).is_none() && self.ids().next().is_none();
        let submission = intent.submission.as_ref().filter(|_| is_new);
        if self.scenario.is_none() {
            self.scenario = submission.cloned();
        }
        let next = match (&self.manifest, &self.scenario, &self.survey) {
            (None, ..) if submission.is_none() => Step::Manifest,
            (_, None, _) => Step::Scenario,
            (_, Some(_), None) => Step::ModelInfo,
            (_, Some(scenario), Some(survey)) => {
                let model = survey.clone().map(|survey| (scenario.clone(), survey));
                return Ok(Some(self.conclude(model.map_err(Setback::Fatal))));
            }
        };
        let progress = match self.step {
            Some((step, since)) if step == next => self.await_step(step, since, desk),
            _ => self.begin_step(next, desk),
        };
        match progress {
            Err(missing @ Setback::Missing(_)) if next == Step::Scenario => {
                Ok(Some(self.conclude(Err(missing))))
            }
            progress => progress.map(|()| None),
        }
    }

    fn conclude(&mut self, model: Result<(Scenario, ModelInfo), Setback>) -> Gathered {
        let (machines, manifest) = (std::mem::take(&mut self.candidates), self.manifest.clone());
        Gathered { epoch: self.epoch, run: self.run, machines, manifest, model }
    }

    /// Of all the manifests that were found.
    fn ids(&self) -> impl Iterator<Item = CheckpointId> {
        self.candidates
            .iter()
            .flat_map(|it| &it.inventory)
            .flat_map(|inventory| &inventory.manifests)
            .copied()
    }

    fn candidate(&mut self, address: &Address) -> Option<&mut Candidate> {
        self.candidates.iter_mut().find(|candidate| candidate.address == *address)
    }

    /// Leaves out machines that do not answer, and says whether the rest all have.
    fn settle_candidates(&mut self, desk: &mut Desk) -> bool {
        let waited = desk.now - self.began;
        self.candidates.retain(|candidate| {
            let Some(hello) = desk.roster.hello(&candidate.address) else { return false };
            let has_joined =
                hello.epoch == self.epoch && hello.trouble.is_none() && candidate.unreachable.is_some();
            let allowance = if has_joined { READING_TIME } else { self.timeout + JOINING_TIME };
            hello.incarnation == candidate.incarnation && (candidate.has_answered() || waited < allowance)
        });
        if !self.candidates.iter().all(Candidate::has_answered) {
            return false;
        }
        while let Some(position) = self.worst_connected(&desk.outbox.address) {
            self.candidates.remove(position);
        }
        if self.candidates.len() < desk.roster.alive().len() {
            desk.roster.note_exclusion(desk.now);
        }
        true
    }

    /// The machine that is cut off from the most others, if any is. Ties fall differently in each epoch, in case
    /// one choice leaves out the only holder of a piece. It is never the coordinator's, which all must reach.
    fn worst_connected(&self, coordinator: &Address) -> Option<usize> {
        let misses =
            |from: &Candidate, to: &Candidate| from.unreachable.iter().any(|set| set.contains(&to.address));
        let cuts =
            |one| self.candidates.iter().filter(|other| misses(one, other) || misses(other, one)).count();
        let scores = self.candidates.iter().map(cuts).enumerate().filter(|&(_, cuts)| cuts > 0);
        scores
            .filter(|&(position, _)| self.candidates[position].address != *coordinator)
            .max_by_key(|&(position, cuts)| (cuts, mix(mix(self.epoch) ^ position as u64)))
            .map(|(position, _)| position)
    }

    fn begin_step(&mut self, step: Step, desk: &mut Desk) -> Result<(), Setback> {
        self.step = Some((step, desk.now));
        match (step, &self.manifest, &self.scenario) {
            (Step::ModelInfo, _, Some(scenario)) => {
                desk.outbox.push(Task::ModelInfo(scenario.clone()).for_epoch(self.epoch))
            }
            (Step::Scenario, Some(manifest), _) => {
                let piece = manifest.scenario.id;
                let holder = self.holder(|inventory| inventory.pieces.contains(&piece), "the scenario")?;
                desk.outbox.tell(holder, self.epoch, ToAgent::SendScenario(piece));
            }
            _ => {
                let unrecorded = self.ids().filter(|&id| desk.record.is_behind(self.run, id)).max();
                let published = desk.record.entry(self.run).map(|entry| entry.manifest);
                self.fetch_manifest(unrecorded.or(published).unwrap_or_default(), desk)?;
            }
        }
        Ok(())
    }

    fn fetch_manifest(&self, id: CheckpointId, desk: &mut Desk) -> Result<(), Setback> {
        let holder = self.holder(|inventory| inventory.manifests.contains(&id), "the last manifest")?;
        desk.outbox.tell(holder, self.epoch, ToAgent::SendManifest(id));
        Ok(())
    }

    /// The published manifest, if the one that was fetched never got that far, and has lost a piece or is the work of
    /// a coordinator from before etcd was formed afresh.
    fn fallback(&self, desk: &Desk) -> Option<CheckpointId> {
        let Entry { manifest: published, gvt, .. } = *desk.record.entry(self.run)?;
        let manifest = self.manifest.as_ref().filter(|manifest| manifest.id != published)?;
        let stocks = self.candidates.iter().flat_map(|candidate| &candidate.inventory);
        let held: BTreeSet<_> = stocks.flat_map(|inventory| &inventory.pieces).collect();
        let is_usable = manifest.gvt >= gvt && manifest.pieces().all(|piece| held.contains(&piece.id));
        (!is_usable && self.ids().any(|id| id == published)).then_some(published)
    }

    fn await_step(&self, step: Step, since: Duration, desk: &Desk) -> Result<(), Setback> {
        let has_gone = |it: &Candidate| {
            desk.roster.hello(&it.address).is_none_or(|now| now.incarnation != it.incarnation)
        };
        if step != Step::ModelInfo
            && (desk.now > since + FETCHING_TIME || self.candidates.iter().any(has_gone))
        {
            return Err(Setback::Trouble("the last checkpoint could not be fetched".into()));
        }
        Ok(())
    }

    fn holder(&self, holds: impl Fn(&Inventory) -> bool, what: &str) -> Result<&Address, Setback> {
        let holder =
            self.candidates.iter().find(|candidate| candidate.inventory.as_ref().is_some_and(&holds));
        holder
            .map(|holder| &holder.address)
            .ok_or_else(|| Setback::Missing(format!("no copy is left of {what}")))
    }
}

impl Candidate {
    fn has_answered(&self) -> bool {
        self.inventory.is_some() && self.unreachable.is_some()
    }

    /// A machine whose disk takes no writes is not a member, but still hands over what it holds.
    pub fn is_writable(&self) -> bool {
        self.inventory.as_ref().is_some_and(|inventory| inventory.disk_fault.is_none())
    }
}

impl Gathered {
    pub fn incarnations(&self) -> BTreeMap<Address, u64> {
        let members = self.machines.iter().filter(|machine| machine.is_writable());
        members.map(|machine| (machine.address.clone(), machine.incarnation)).collect()
    }

    /// With no entry in the record, the manifest that was found may not be the last that was published. Says why
    /// not, if the machines that are missing could have got further by themselves.
    pub(super) fn doubt(&self, intent: &Intent, desk: &Desk) -> Option<Doubt> {
        let manifest = self.manifest.as_ref().filter(|_| desk.record.entry(self.run).is_none())?;
        let is_absent = |address: &&Address| self.machines.iter().all(|machine| machine.address != **address);
        let absent: BTreeSet<&Address> =
            desk.roster.known().chain(&manifest.scenario.holders).filter(is_absent).collect();
        // A machine with an empty disk may have gone on with them, and forgotten.
        let is_blank = |it: &&Candidate| it.inventory.iter().all(|inventory| inventory.manifests.is_empty());
        let blank = self.machines.iter().filter(is_blank).map(|machine| &machine.address);
        let suspects: BTreeSet<&Address> = blank.chain(absent.iter().copied()).collect();
        let copies = manifest.settings.copies as usize;
        // A restatement names only its own epoch's members as holders, and may never have been published. Those that
        // it left out may hold the same pieces.
        let hides_holders = manifest.id.sequence == 0 && manifest.outcome == Outcome::Running;
        let is_theirs = |piece: &PieceRef| piece.holders.iter().any(|holder| suspects.contains(holder));
        let could_go_on = suspects.len() >= copies && (hides_holders || manifest.pieces().all(is_theirs));
        let has_later = |&address: &&Address| {
            let mut manifests = desk.roster.hello(address).into_iter().flat_map(|hello| &hello.manifests);
            manifests.any(|&(run, id)| run == self.run && id > manifest.id)
        };
        // An old disk cannot be told from a current one, so too few machines to go on are too few to be believed.
        // How many it takes to go on is for a resume to say.
        let are_too_few =
            self.machines.len() < intent.settings.as_ref().unwrap_or(&manifest.settings).copies as usize;
        let is_unsure = are_too_few || (!intent.resume && (could_go_on || absent.iter().any(has_later)));
        (is_unsure && !absent.is_empty())
            .then(|| Doubt::LaterCheckpoint { run: self.run, absent: absent.into_iter().cloned().collect() })
    }

    pub fn base(&self, intent: &Intent, record: &Record) -> Option<Base> {
        let manifest = self.manifest.as_ref()?;
        let outcome = match record.entry(self.run).map(|entry| &entry.outcome) {
            _ if intent.resume => Outcome::Running,
            // A stop reaches the record before it reaches any disk.
            Some(stopped @ Outcome::Stopped { .. }) => stopped.clone(),
            Some(outcome) if !record.is_behind(self.run, manifest.id) => outcome.clone(),
            _ => manifest.outcome.clone(),
        };
        let stocks = self.machines.iter().flat_map(|machine| &machine.inventory);
        let copies = stocks.filter(|inventory| inventory.manifests.contains(&manifest.id)).count();
        let is_saved = copies >= manifest.settings.copies as usize;
        Some(Base { id: manifest.id, gvt: manifest.gvt, outcome, is_saved })
    }
}
