# A list omitted a run that only a guest had

**How it showed.** In the simulator, with a failing register, both hosts came back with old disks and made a new record. Its list left out a guest's run, and named nobody as unheard (H7).

**The cause.** A guest hailed the hosts only while a *read* of the register went unanswered. This one had read it, and was waiting for the answer to its claim.

**The fix.** It hails them while any request is unanswered.

**The test.** `a_guest_hails_the_hosts_while_its_claim_goes_unanswered` in `crates/engine/coordinator/src/election.rs`, and the kept case `guest-claims-in-vain`.

**The cost.** None.

**Tried against it.** 271 variants of six kept cases of cancels, builds and guests had up to three more faults or commands, at `462deb3`. No list omitted a run.
