# While one host was too sick to work, a run saved on neighbours

**Who found it.** Independent testing of [the rule on distances](../spacing.md).

**How it showed.** The workers of the last of four hosts kept dying. New parts lay on the second and the third, and were lost with them.

**The cause.** The sick host was the second one's only far partner, and the epoch had left it out.

**The fix.** Such a member keeps its own copy beside those of a group that is far enough. We did not make the sick host a member, as is done for a zone, since its pauses would then end the epochs that left it out to avoid them.
If no members at all lie far enough apart, as when half the list is sick, the copies are still parted only when the run ends or those recover.

**The test.** `a_member_whose_only_partner_is_left_out_keeps_a_copy_beside_a_far_pair`.

**What it cost.** That member's pieces have one copy more until the run ends.
