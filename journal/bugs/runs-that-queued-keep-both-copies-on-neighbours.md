# Runs that shared the cluster kept both copies on neighbours in the list

**Who found it.** Independent testing of saved data.

**How it showed.** Five runs waited in the queue of ten hosts without zones, and were given the pairs (0, 1), (2, 3) and so on. The loss of two neighbours left a whole run with no copy. `--machines 2` did the same.

**The cause.** The queue gave out consecutive machines, and an epoch paired its members only with each other. The pair then counted as established, so its pieces were never moved.

**The fix.** [Distance is part of the rule on copies](../spacing.md). The queue gives out machines that can keep copies together, an epoch seats a partner for any member that lacks one, and pairs that are too near are parted.

**The tests.** `sim::distances`, and `copies_lie_far_apart_whichever_run_together_and_whichever_are_lost`. Every seed of the simulator checks distances too. The planted bug is `keep-copies-on-neighbours`.

**What it cost.** An allotment's frames cross racks, and an odd allotment may have a member more.
