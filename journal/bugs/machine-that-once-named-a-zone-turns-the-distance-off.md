# A drained machine's zone turned the distance off

**Who found it.** Independent testing of [the rule on distances](../spacing.md).

**How it showed.** A machine joined six hosts with `--zone`, and was drained. Later runs kept both copies on neighbours.

**The cause.** The distance applies only without zones, and any machine that the coordinator had ever heard counted for that.

**The fix.** Only a machine that can keep copies counts.

**The test.** `a_zone_counts_only_while_its_machine_can_keep_copies`.

**What it cost.** Nothing.
