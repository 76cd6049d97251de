//! Machines that are drained, and destroyed the moment that they are told that they can go.

use std::time::Duration;

use tidewarp_agent::AgentInput;
use tidewarp_checkpoint::manifest_name;
use tidewarp_messages::DrainVerdict;

use super::World;
use super::machine::{Life, Machine, MachineId};
use crate::{Fault, Mark};

impl World<'_> {
    pub(super) fn drain(&mut self, id: MachineId, until: Duration) {
        if let Some(life) = self.machines[id].life() {
            self.tell(Duration::ZERO, life, AgentInput::Drain { voters: Vec::new(), is_for_good: true });
            self.tell(until - self.now, life, AgentInput::Undrain);
        }
    }

    pub(super) fn heed_drain(&mut self, life: Life) {
        match self.agent(life).and_then(|agent| agent.state.drain_verdict()) {
            Some(DrainVerdict::Drained) => {
                self.narrate(format_args!("m{} is drained", life.machine));
                self.mark(Mark::Drained);
                self.check_drained(life.machine);
                self.check_release(life.machine);
                self.lose_disk(life.machine, self.now, true);
                self.note_lost_settings();
            }
            Some(DrainVerdict::Refused(_)) => {
                self.mark(Mark::DrainRefused);
                self.input(life, AgentInput::Undrain);
            }
            Some(DrainVerdict::Waiting(_)) | None => {}
        }
    }

    /// With no real fault, more can be demanded than the ledger does.
    fn check_drained(&self, id: MachineId) {
        use Fault::*;
        let mut struck = self.plan.faults[..self.injector.next].iter().map(|it| it.fault);
        if !struck.all(|it| matches!(it, Drain | NewMachine | OtherRun | Cancel | OtherCancel | KilledWorker))
        {
            return;
        }
        assert!(self.machines[id].workers.is_empty(), "m{id} was drained, but has workers");
        let stays = |it: &&Machine| it.address != self.machines[id].address;
        for entry in self.register.record.iter().flat_map(|record| record.runs.entries()) {
            let Some(manifest) = self.manifest_of(entry) else { continue };
            let pieces = manifest.pieces().map(|piece| piece.id.to_string());
            for name in pieces.chain([manifest_name(entry.run(), manifest.id)]) {
                let copies = self.machines.iter().filter(stays).filter(|it| it.disk.holds(&name)).count();
                assert!(
                    copies >= manifest.settings.copies as usize,
                    "m{id} was drained, but {name} has {copies} copies elsewhere"
                );
            }
        }
    }
}
