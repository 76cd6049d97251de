//! An agent of another build: it can greet the others but not talk to them. Its runs may stop, but must lose nothing.

use std::time::Duration;

use tidewarp_agent::AgentInput;
use tidewarp_checkpoint::{Manifest, RunId};

use super::World;
use super::machine::{Life, Machine, MachineId, address_of, machine_at};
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
        let delay = self.latency(receiver.machine, sender.machine);
        self.tell(delay, sender, AgentInput::OtherBuild(address_of(receiver.machine)));
        self.tell(Duration::ZERO, receiver, AgentInput::OtherBuild(address_of(sender.machine)));
        self.tell(delay, sender, AgentInput::LinkBroken { peer: address_of(receiver.machine) });
    }

    pub(super) fn review_builds(&mut self) {
        let coordinator = self.register.record.as_ref().map(|record| machine_at(&record.coordinator));
        for life in self.living_agents().into_iter().filter(|life| life.build != USUAL_BUILD) {
            if self.now >= self.machines[life.machine].other_build_until {
                self.bring_down(life.machine, self.now, true);
            } else if coordinator == Some(life.machine) {
                self.mark(Mark::OtherBuildInOffice);
            }
        }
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
}
