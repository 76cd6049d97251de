//! An agent of another build: it can greet the others but not talk to them, and must not keep them out of office.

use std::time::Duration;

use tidewarp_checkpoint::{Manifest, RunId};
use tidewarp_protocol::AgentInput;

use super::World;
use super::machine::{Life, Machine, MachineId, address_of, machine_at};
use super::stops::SETTLING;
use crate::Mark;

const USUAL_BUILD: u64 = 1;

pub fn is_usual_to_load(manifest: &Manifest) -> bool {
    manifest.build == USUAL_BUILD || manifest.state.is_empty()
}

impl Machine {
    pub fn installed_build(&self, now: Duration) -> u64 {
        if now < self.other_build_until { self.other_build } else { USUAL_BUILD }
    }

    pub fn runs_other_build(&self) -> bool {
        self.life().is_some_and(|life| life.build != USUAL_BUILD)
    }
}

impl World<'_> {
    /// They restart at once, on a build of their own. If one was the coordinator, the record lets it take office unopposed.
    pub(super) fn start_other_build(&mut self, ids: &[MachineId], until: Duration) {
        for &id in ids {
            let machine = &mut self.machines[id];
            machine.other_build = USUAL_BUILD + 1 + ids[0] as u64;
            machine.other_build_until = machine.other_build_until.max(until);
            self.bring_down(id, self.now, true);
        }
    }

    /// What becomes of a message between two builds.
    pub(super) fn exchange_greetings(&mut self, sender: Life, receiver: Life) {
        let greeting =
            |life: Life| AgentInput::OtherBuild { peer: address_of(life.machine), build: life.build };
        self.input(receiver, greeting(sender));
        let delay = self.latency(receiver.machine, sender.machine);
        self.tell(delay, sender, greeting(receiver));
        self.tell(delay, sender, AgentInput::LinkBroken { peer: address_of(receiver.machine) });
    }

    pub(super) fn review_builds(&mut self) {
        let coordinator = self.register.record.as_ref().map(|record| machine_at(&record.coordinator));
        for life in self.living_agents().into_iter().filter(|life| life.build != USUAL_BUILD) {
            self.machines[life.machine].other_build_seen_at = Some(self.now);
            if self.now >= self.machines[life.machine].other_build_until {
                self.bring_down(life.machine, self.now, true);
            } else if coordinator == Some(life.machine) {
                self.mark(Mark::OtherBuildInOffice);
                assert!(!self.should_have_taken_office(), "a minority on another build shuts out the rest");
            }
        }
    }

    /// Whether the usual build surely has more of the listed hosts than any other.
    pub(super) fn is_usual_build_ahead(&self) -> bool {
        // One that is being restarted on that build may still be counted by its fellow.
        self.outnumbers(|it| it.runs_other_build() || (it.agent.is_none() && self.lately_ran_other_build(it)))
    }

    fn lately_ran_other_build(&self, machine: &Machine) -> bool {
        machine.other_build_seen_at.is_some_and(|then| self.now < then + SETTLING)
    }

    fn outnumbers(&self, is_other: impl Fn(&Machine) -> bool) -> bool {
        let hosts = &self.machines[..self.plan.cluster.machines];
        let others = || hosts.iter().filter(|it| is_other(it)).map(|it| it.other_build);
        let rival = others().map(|build| others().filter(|&it| it == build).count()).max().unwrap_or(1);
        hosts.iter().filter(|machine| self.is_sound(machine)).count() > rival
    }

    /// Whether the run has published state that the usual build cannot read, as two agents of another can bring about.
    pub(super) fn is_saved_by_other_build(&self, run: RunId) -> bool {
        let Some(entry) = self.register.entry_of(run) else { return false };
        let mut published = self.checker.manifests_of(run).filter(|it| it.id == entry.manifest);
        published.any(|it| !is_usual_to_load(it))
    }

    pub(super) fn is_other_build_in_office(&self, build: u64) -> bool {
        let coordinator = self.register.record.as_ref().map(|record| machine_at(&record.coordinator));
        build != USUAL_BUILD
            && coordinator.and_then(|id| self.machines[id].life()).is_some_and(|it| it.build == build)
    }

    /// The machines of the coordinator's build, if that is not the usual one and most hosts run it. The others must stand
    /// aside then, however many they are and whatever they hold.
    pub(super) fn ruling_build(&self, coordinator: MachineId) -> Option<Vec<&Machine>> {
        let build = |machine: &Machine| machine.life().map(|life| life.build);
        let is_alike = |it: &&Machine| build(it) == build(&self.machines[coordinator]);
        let hosts = &self.machines[..self.plan.cluster.machines];
        (self.machines[coordinator].runs_other_build()
            && 2 * hosts.iter().filter(is_alike).count() > hosts.len())
        .then(|| self.machines.iter().filter(is_alike).collect())
    }

    pub(super) fn is_ruling_build_short(&self, coordinator: MachineId, run: RunId) -> bool {
        self.ruling_build(coordinator).is_some_and(|machines| machines.len() < *self.copies_of(run).end())
    }

    /// A lead that comes of a machine's leaving the other build has as long to take effect as one that a fault brings.
    fn should_have_taken_office(&self) -> bool {
        self.outnumbers(|it| it.runs_other_build() || self.lately_ran_other_build(it))
            && self.now > self.injector.struck_at.max(self.register.troubled_until()) + SETTLING
    }
}
