//! The invariants of the catalog's copies: a disk has only what some record has held, and never goes back.

use tidewarp_catalog::{Catalog, Item};
use tidewarp_checkpoint::RunId;

use super::World;
use super::machine::{Machine, MachineId};
use super::stops::SETTLING;

impl World<'_> {
    /// A coordinator that has been replaced, or dies next, must not leave a decision half made that its successor refuses.
    /// `before` is what the disk had when the write began.
    pub(super) fn check_catalog_on_disk(&mut self, machine: MachineId, before: &Catalog) {
        let mut now = self.machines[machine].disk.catalog();
        for item in now.items().filter(|&item| before.get(item.run()) != Some(item)) {
            let run = item.run();
            let was_recorded = match item {
                Item::Guest(guest) => self.register.guests.contains(guest),
                Item::Run(entry) => {
                    entry.changed == 0 || self.checker.changes.contains(&(run, entry.changed))
                }
                Item::CalledOff(..) => self.register.called_off.contains(&run),
                Item::Deleted(..) => self.deletions.recorded.contains(&run),
            };
            assert!(was_recorded, "m{machine} has a change to run {run} that no record has held");
            self.machines[machine].items_had.push((item.clone(), None));
        }
        assert!(
            !before.items().any(|item| now.merge(item)),
            "m{machine} has dropped a change from its catalog"
        );
    }

    /// Whether the machine's disk has such an item, or has lost it so lately that the coordinator cannot know.
    pub(super) fn counts_as_shown(
        &self,
        machine: &Machine,
        run: RunId,
        shows: impl Fn(&Item) -> bool,
    ) -> bool {
        let hidden =
            machine.items_had.iter().filter(|(_, ended)| ended.is_none_or(|then| self.now < then + SETTLING));
        let on_disk = machine.disk.catalog();
        hidden.map(|(item, _)| item).filter(|item| item.run() == run).chain(on_disk.get(run)).any(shows)
    }
}
