# An allotment whose workers were killed for memory was never doubled

**How it showed.** A run that finished alone stopped when it came from the queue with two machines.

**The cause.** Only a worker's own report of no room doubled an allotment, and these were killed as they loaded.

**The fix.** Three deaths of workers with no checkpoint between, on more than one machine, double it too.

**The tests.** `deaths_on_several_machines_ask_for_more_room` in `crates/engine/coordinator/src/placement/suspects.rs`.

**The cost.** A run whose workers die for another reason overlaps its neighbours before it stops.

**Tried against it.** By reading, deaths that all fall on one machine double nothing, and that machine is shunned instead. No variant was
run.
