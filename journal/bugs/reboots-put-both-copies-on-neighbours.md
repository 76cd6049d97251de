# After two reboots both copies lay on neighbours in the list

**Who found it.** Independent testing of saved data.

**How it showed.** Of ten hosts without zones, the fourth and then the eighth were rebooted. The pair (2, 7) became (2, 3) for good, and the loss of those two left up to 5 of 22 parts with no copy.

**The cause.** A repair chose the machine in the fewest groups, and used distance only to break ties. A machine that has just been rebooted is in none. Nothing looked at a pair's distance afterwards.

**The fix.** [Distance is part of the rule on copies](../spacing.md). It comes before the load in a repair, and a run whose copies lie too near is in breach until they have been parted.

**The tests.** `copies_stay_apart_through_reboots` and `copies_that_had_to_lie_near_each_other_are_parted` in `sim::distances`. The planted bug is `never-part-neighbours`.

**What it cost.** Copies that were made while many hosts were down may be moved once more when those return.
