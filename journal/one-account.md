# One account of what a run must keep

**The problem.** Drains released last copies in four ways. Repairs, epochs and drains each had their own idea of a run's pieces, and none
covered the checkpoint that is offered during a recomputation.

**The choice.** The last manifest carries any offered checkpoint that it has not passed, so the existing counts of copysets cover everything.
A machine is released if that account is met without it, or an epoch has read its whole inventory and copied what it found.

**Options not built.** Waiting for the rule alone would hang a drain on pieces that are truly lost. Copying the offered manifest as it is
would leave clients asking its old holders. Recording a loss as a cancelled run's reason would hide the cancel.

**A wrong guess.** Counting only the spare copies that a manifest names caused repairs with no fault, since nobody waits for a witness.
Agents now say whether they have the scenario.

**The check.** The simulator keeps its own ledger of offered pieces, and judges every release by the disks. On `9ef12375` it failed one of 300
seeds with many drains, and the scripted failure during a drain. With the fix 1,500 such seeds passed. It does not simulate labels or upgrades.

**What is left.** A run gets no new copies while a new coordinator builds its model. A run at work replaces a lost witness only in its next epoch.
